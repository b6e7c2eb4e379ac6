package payout

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/sdk/payout/journalstore/diskstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func FuzzStateRecord(f *testing.F) {
	state := RowState{rowID: rowID{Payment{Amount: 1, Reference: "a"}, 1}, Nonce: 2, Status: StatusPending, Reason: "reason"}
	codectest.Fuzz(f, &stateRecord{hasKeys: true, states: []RowState{state}})
}

func FuzzRunRecord(f *testing.F) {
	codectest.Fuzz(f, &runRecord{"may", 1, eventCommit, commitment{reference: "payout batch 00", fee: 3}})
}

func FuzzFingerprintRecord(f *testing.F) { codectest.Fuzz(f, &fingerprintRecord{1, 2}) }

func TestVersion1CatalogOpens(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/journal-v1")))
	catalog, err := openCatalog(diskstore.New(vfs.Default, directory))
	require.NoError(t, err)
	defer catalog.log.Close()
	require.Equal(t, []string{"sample"}, catalog.listJournalsSince(0))
	matchKey := Payment{Recipient: protocol.NewAddress(1, protocol.PublicKey{1}), Reference: "1"}
	shared, err := catalog.selectFingerprints("sample", map[uint64]bool{computeFingerprint(matchKey): true})
	require.NoError(t, err)
	require.NotEmpty(t, shared)
}
