package coldstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// buildMixedReference has blocks of both versions with credits, cross-shard debits, references, fees, a rejection, a rotated key and
// voided nonces. One block fills two packs.
func buildMixedReference(t testing.TB) *ledgertest.Chain {
	network := ledgertest.NewNetwork(ledgertest.Options{AccountCount: 40, Fee: 3})
	reference, peer := network.NewChain(t, 0), network.NewChain(t, 1)
	getAddress := func(index int) protocol.Address { return reference.GetAccount(index).Address }
	reference.Version = protocol.Version1
	reference.AppendTransactions(reference.SignTransfer(reference.GetAccount(1), getAddress(2), 5))
	reference.Version = 0

	peer.AppendTransactions(peer.SignTransfer(peer.GetAccount(1), getAddress(3), 6),
		peer.SignKeyedTransfer(peer.GetAccount(2), "a", getAddress(4), 7))
	reference.ReceiveFrom(peer)

	withReference := reference.NewKeyedContent(reference.GetAccount(5), "b", getAddress(6), 8)
	withReference.Payload = []byte("invoice")
	rotated := ledgertest.Account{Address: getAddress(12), Key: network.DeriveKey("rotated")}
	rotation := protocol.NewSetAccountKeysOperation(protocol.AccountKeys{Key: rotated.Key.PublicKey()})
	validUntil := reference.State.Head().Header.Time.Add(time.Hour)
	result := reference.AppendTransactions(
		withReference.Sign(reference.GetAccount(5).Key),
		reference.SignTransfer(reference.GetAccount(8), peer.GetAccount(1).Address, 9),
		reference.SignKeyedTransfer(reference.GetAccount(8), "c", peer.GetAccount(1).Address, 10),
		reference.SignTransfer(reference.GetAccount(9), getAddress(10), protocol.MaxAmount),
		reference.SignTransfer(reference.GetAccount(11), getAddress(11), 1),
		reference.SignOperation(reference.GetAccount(12), rotation),
		network.SignTransfer(reference.GetAccount(13), getAddress(14), 1, protocol.NonceWindow, validUntil),
		network.SignTransfer(reference.GetAccount(13), getAddress(14), 1, protocol.NonceWindow+5, validUntil),
	)
	require.Empty(t, result.Skipped)
	require.Empty(t, reference.AppendTransactions(reference.SignTransfer(rotated, getAddress(15), 1)).Skipped)
	chaintest.AppendTransfers(reference, 1, 2*packTransfers)
	reference.AppendTransactions(reference.SignTransfer(reference.GetAccount(16), getAddress(17), 1))
	return reference
}

// archiveAsOneSegment returns a node that has archived and deleted the blocks of reference, its first copy and their segment.
func archiveAsOneSegment(t *testing.T, reference *ledgertest.Chain) (*fixture, *faultyStore, segment) {
	heights := segment{Begin: 1, End: uint64(len(reference.Results))}
	reference.AppendBlockAt(reference.State.Head().Header.Time.Add(time.Hour), protocol.Body{})
	heights.End++
	for range 8 {
		reference.AppendTransactions()
	}
	f := &fixture{Node: chaintest.NewNode(t, reference, chain.Config{Limits: chain.Limits{CheckpointBlocks: 2, SegmentBytes: 4096}}), t: t}
	f.AdvanceToTip()
	require.NoError(t, f.Sync())
	store := newStore(t)
	f.archive = New(t.Context(), Config{Copies: []objectstore.Store{store, newStore(t)}})
	f.restartNode()
	require.NoError(t, f.runArchiver())
	require.Equal(t, heights.End, f.GetFirstHeight())
	return f, store, heights
}

func TestEveryKindOfEntryIsServedFromTheArchiveAlone(t *testing.T) {
	t.Parallel()
	reference := buildMixedReference(t)
	f, _, heights := archiveAsOneSegment(t, reference)
	reader, linkedCount := f.archive.NewReader(t.Context(), f.Chain, tipHeight), 0
	for _, result := range reference.Results[1:heights.End] {
		block, err := f.ReadAnyBlock(result.Block.Header.Height)
		require.NoError(t, err)
		require.Equal(t, codec.Encode(result.Block), codec.Encode(block))
		for _, receipt := range result.Receipts[:min(len(result.Receipts), 30)] {
			entries, err := reader.ListEntries(receipt.Account, receipt.Sequence, 1)
			require.NoError(t, err)
			require.Equal(t, codec.Encode(&receipt), entries[0].Encoded)
			if isFoundByID(&receipt) {
				entry, err := reader.FindByID(receipt.TransactionID)
				require.NoError(t, err)
				require.Equal(t, entries[0].Encoded, entry.Encoded)
			}
		}
	}
	busyPrefix := getAccountPrefix(new(reference.GetAccount(7).Address))
	for _, pack := range f.archive.entryPacks.Values() {
		for index := range pack {
			if pack[index].flags&isLinked != 0 && pack[index].accountPrefix != busyPrefix {
				linkedCount++
			}
			require.True(t, pack[index].flags&isLinked != 0 || pack[index].accountPrefix != busyPrefix, "it owns its transfers")
		}
	}
	require.Equal(t, 18, linkedCount, "every receipt of a successful transfer of an account with few entries")
}
