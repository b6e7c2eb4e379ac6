package coldstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

func TestCapturesOfAReusedSlotAreDecidedByTheArchive(t *testing.T) {
	t.Parallel()
	network := ledgertest.NewNetwork(ledgertest.Options{Fee: 1})
	reference, captureKey := network.NewChain(t, 0), network.DeriveKey("capture")
	payer, expiresAt := reference.GetAccount(1), network.Genesis.Time.Add(time.Minute)
	var ids []protocol.AuthorizationID
	for _, key := range []string{"first", "second", "third"} {
		content := reference.NewKeyedContent(payer, key, payer.Address, 20)
		content.Kind, content.Payload = protocol.KindAuthorize, protocol.NewAuthorizeOperation(&protocol.AuthorizationTerms{
			CaptureKey: captureKey.PublicKey(), Amount: 20, IsReserved: true, ExpiresAt: expiresAt, Reference: []byte(key),
		}).Payload
		id, isCreated := reference.AppendTransactions(content.Sign(payer.Key)).Receipts[0].GetAuthorizationID()
		require.True(t, isCreated)
		capture := protocol.Capture{Authorization: id, IsFinal: key != "third", Legs: []protocol.CaptureLeg{
			{Recipient: payer.Address, Amount: 3}, {Recipient: network.GetAccount(1, 2).Address, Amount: 4},
		}}
		require.Empty(t, reference.AppendTransactions(capture.NewContent(network.ID, 1, 1, expiresAt).Sign(captureKey)).Skipped)
		ids = append(ids, id)
	}
	f, store, heights := archiveAsOneSegment(t, reference) // Its last block has the expiry of the third.
	f.requireSegmentInCopy(store, heights)
	reader := f.archive.NewReader(t.Context(), f.Chain, heights.End)
	for _, id := range ids {
		for number, expected := range map[uint64]protocol.ReceiptKind{1: protocol.ReceiptDebit, 2: protocol.ReceiptVoid} {
			entry, err := reader.FindByNonce(id.ComputeAddress(), id.GetNonce(number))
			require.NoError(t, err)
			require.Equal(t, expected, entry.Receipt.Kind)
			require.True(t, entry.Receipt.Consumes(&protocol.TransactionContent{Sender: id.ComputeAddress(), Nonce: id.GetNonce(number)}))
		}
		entry, err := reader.FindByID(id.ComputeLegID(1, 1))
		require.NoError(t, err)
		require.EqualValues(t, 3, entry.Receipt.Amount)
	}
}
