package digest_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSumMessagesReadsNothingBeyondAMessage(t *testing.T) {
	pageSize := os.Getpagesize()
	pages, err := unix.Mmap(-1, 0, 2*pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(pages)) }()
	require.NoError(t, unix.Mprotect(pages[pageSize:], unix.PROT_NONE))
	copy(pages, makeBytes(pageSize))
	var messages [][]byte
	for index := range 200 {
		messages = append(messages, pages[pageSize-index*37%200:pageSize])
	}
	requireDigests(t, messages)
}
