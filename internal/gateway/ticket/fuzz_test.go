package ticket

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol/codec"
)

// FuzzTicket XORs its input into a valid ticket, so the key's ID often matches. It also decodes the input as a file of keys.
func FuzzTicket(f *testing.F) {
	keyring, err := Open(startTime, filepath.Join(f.TempDir(), "keys"))
	require.NoError(f, err)
	valid := keyring.IssueGrant(startTime, session).Ticket
	f.Add(make([]byte, ticketBytes))
	f.Add(codec.Encode(keyring.keys.Load()))
	f.Fuzz(func(t *testing.T, input []byte) {
		changed := bytes.Clone(input)
		for index := range min(len(changed), len(valid)) {
			changed[index] ^= valid[index]
		}
		_, _, err := keyring.OpenTicket(startTime, changed)
		require.Equal(t, bytes.Equal(changed, valid), err == nil)
		if keys := new(keyList); codec.Decode(input, keys) == nil {
			require.Equal(t, input, codec.Encode(keys))
		}
	})
}
