package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// maxRedemptionSearchEntries bounds the account's entries in which an earlier execution of a redemption is searched.
const maxRedemptionSearchEntries = 10_000

// canFollowExecution reports whether result rejects a resolution for a reason that the ledger checks before it finds the nonce unused.
func canFollowExecution(result client.Result) bool {
	reasons := []protocol.RejectionReason{
		protocol.ReasonInsufficientFunds, protocol.ReasonDailyLimit, protocol.ReasonSupplyLimit, protocol.ReasonResolutionNonce,
	}
	return result.Status == client.StatusRejected && slices.Contains(reasons, result.Receipt.Reason) &&
		(result.Receipt.Operation == protocol.KindResolution || result.Receipt.Operation == protocol.KindRedeem)
}

// explainUndecidedResolution returns the error for a rejection that canFollowExecution accepts.
func explainUndecidedResolution(ctx context.Context, run walletRun, operation protocol.Operation, rejection *protocol.Receipt) error {
	err := fmt.Errorf("this submission is rejected (%s): %s; an earlier one may have executed, so check that before you propose it again",
		rejection.Reason, rejectionCauses[rejection.Reason])
	var resolution protocol.Resolution
	if operation.Kind != protocol.KindRedeem || codec.Decode(operation.Payload, &resolution) != nil {
		return err
	}
	afterSequence := rejection.Sequence - min(rejection.Sequence, maxRedemptionSearchEntries)
	// After a failed search, the general message holds.
	_ = run.account.ReadStoredEntries(ctx, afterSequence, rejection.Sequence, func(entry *protocol.Receipt) {
		if entry.Kind == protocol.ReceiptDebit && entry.Operation == protocol.KindRedeem &&
			entry.Amount == operation.Amount && string(entry.Reference) == resolution.Action.Reference {
			err = fmt.Errorf("this submission executed nothing: transaction %s has already redeemed this amount with the reference %q",
				entry.TransactionID, entry.Reference)
		}
	})
	return err
}
