package outbox

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

// A validator reuses the memory of a batch, to which the references of a block's entries point.
func TestEntriesShareNoMemoryWithTheirTransactions(t *testing.T) {
	reference := []byte("invoice")
	entries := make([]protocol.OutboxEntry, PageEntries+1)
	for index := range entries {
		entries[index].Reference = reference
	}
	var box Outbox
	box.AppendEntries(entries, protocol.HashEach(entries))
	clear(reference)
	for _, entry := range append(box.resident[0].Entries, box.Tail.Entries...) {
		require.Equal(t, "invoice", string(entry.Reference))
	}
}
