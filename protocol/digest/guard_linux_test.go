package digest_test

import (
	"crypto/sha256"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nalora/nalora/protocol/digest"
)

func TestKernelsReadNothingBeyondAMessage(t *testing.T) {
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
	digests, jobs := make([][32]byte, 20), make([]digest.Job, 20)
	for index := range jobs {
		jobs[index] = digest.NewJob(digest.AppendPadding(makeBytes(500), 0), &digests[index])
	}
	copy(pages[pageSize-sha256.BlockSize:pageSize], digest.AppendPadding(nil, 0))
	for _, index := range []int{3, 18} {
		jobs[index] = digest.NewJob(pages[pageSize-sha256.BlockSize:pageSize], &digests[index])
	}
	digest.RunJobs(jobs)
	require.Equal(t, [2][32]byte{sha256.Sum256(nil), sha256.Sum256(nil)}, [2][32]byte{digests[3], digests[18]})
}
