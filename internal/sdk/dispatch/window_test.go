package dispatch

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/protocol"
)

// Any order of execution of the transfers in flight must void none of them, and all must be released.
func TestSenderWindowNeverVoidsANonceInFlight(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		windows, inFlight := &submissionQueue{windows: map[protocol.Address]*senderWindow{}}, []*Transfer(nil)
		var nonce uint64
		for _, step := range rapid.SliceOfN(rapid.Uint64Range(1, protocol.NonceWindow/3), 1, 60).Draw(t, "nonce steps") {
			nonce += step
			transaction := &protocol.Transaction{TransactionContent: protocol.TransactionContent{Nonce: nonce}}
			windows.pushTransfer(&Transfer{Transaction: transaction})
		}
		inFlight = windows.fillReady(inFlight, math.MaxInt)
		var ledger protocol.Nonces
		for len(inFlight) > 0 {
			index := rapid.IntRange(0, len(inFlight)-1).Draw(t, "next to execute")
			executed := inFlight[index]
			require.True(t, ledger.IsUnused(executed.Transaction.Nonce))
			if !ledger.CanUse(executed.Transaction.Nonce) {
				continue // A gateway refuses it until a lower nonce has executed.
			}
			ledger.Use(executed.Transaction.Nonce)
			inFlight = windows.releaseTransfer(slices.Delete(inFlight, index, index+1), executed)
		}
		require.Equal(t, nonce, ledger.Highest)
		require.Empty(t, windows.windows)
	})
}

func TestBurstUsesAllRoomWithoutDelayingAnotherSender(t *testing.T) {
	const burstCount = 100_000
	submissions := &submissionQueue{windows: map[protocol.Address]*senderWindow{}}
	pushTransfer := func(sender byte, nonce uint64) *Transfer {
		content := protocol.TransactionContent{Sender: protocol.Address{KeyHash: [20]byte{sender}}, Nonce: nonce}
		pending := &Transfer{Transaction: &protocol.Transaction{TransactionContent: content}}
		submissions.pushTransfer(pending)
		return pending
	}
	for nonce := range uint64(burstCount) {
		pushTransfer(1, 1+nonce)
	}
	require.Len(t, submissions.fillReady(nil, maxRouteWindow), maxRouteWindow)
	late := pushTransfer(2, 1)
	require.True(t, slices.Contains(submissions.fillReady(nil, 8), late))
	require.Len(t, submissions.drainTransfers(nil), burstCount+1-maxRouteWindow-8)
}
