package client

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
		windows, inFlight := &submissionQueue{windows: map[protocol.Address]*senderWindow{}}, []*transfer(nil)
		var nonce uint64
		for _, step := range rapid.SliceOfN(rapid.Uint64Range(1, protocol.NonceWindow/3), 1, 60).Draw(t, "nonce steps") {
			nonce += step
			transaction := &protocol.Transaction{TransactionContent: protocol.TransactionContent{Nonce: nonce}}
			windows.pushTransfer(&transfer{Submission: Submission{Transaction: transaction}})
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
