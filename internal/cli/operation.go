package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli/wallet/jsonview"
	"github.com/nalora/nalora/protocol"
)

// rejectionCauses explains the reasons for which the ledger rejects an operation.
var rejectionCauses = map[protocol.RejectionReason]string{
	protocol.ReasonInsufficientFunds: "the account's balance is below the amount plus the fee",
	protocol.ReasonUnknownValidator:  "the union has not admitted this node key on this shard",
	protocol.ReasonNotOwner:          "--wallet is not the owner of this validator",
	protocol.ReasonNotAdmitted:       "the validator has left, or was removed or ejected, and needs a new admission",
	protocol.ReasonNotRegistered:     "run 'nalora validator join' first",
	protocol.ReasonAlreadyMember:     "the validator has joined; 'nalora validator bond' raises its stake",
	protocol.ReasonKeyInUse:          "another validator has this node key or consensus key",
	protocol.ReasonInvalidKeyProof:   "the key proof is not signed for this owner and network",
	protocol.ReasonStakeLimit:        "the validator would hold 1/3 of the shard's stake or more",
	protocol.ReasonInsufficientBond:  "no bond would remain; 'nalora validator leave' unbonds everything",
	protocol.ReasonRegistryFull:      "the shard has the maximum number of validator records",
	protocol.ReasonNotApproved:       "it needs the threshold of approvals, all by keys of the current union or quorum",
	protocol.ReasonResolutionExpired: "propose it again",
	protocol.ReasonResolutionNonce:   "a resolution with this --nonce has executed, or the number is out of range",
	protocol.ReasonVersionDowngrade:  "a higher protocol version is in force",
	protocol.ReasonChannelFull:       "the recipient's shard has too many payments waiting",
	protocol.ReasonDailyLimit:        "the amount exceeds what remains of the operating key's daily limit, so it takes an order",
	protocol.ReasonOrderNonce: "an earlier order is outstanding, or one with this --nonce has executed; " +
		"read the statement before you propose it again",
	protocol.ReasonOrderExpired:     "propose it again with the same --nonce",
	protocol.ReasonFrozen:           "the union has frozen the account, so only a quorum or a recovery key can act, and only on its keys",
	protocol.ReasonFreezingDisabled: "the genesis does not give the union the power to freeze accounts",
	protocol.ReasonSupplyLimit:      "the shard's totals of issues and redemptions would exceed their limit",
}

// executeOperation prints the result of operation, and returns an error unless it is settled.
func executeOperation(ctx context.Context, run walletRun, operation protocol.Operation, nextStep string) error {
	result, err := run.account.ExecuteOperation(ctx, operation)
	output := jsonview.NewResult(result)
	switch {
	case result.Status == client.StatusSettled:
		currency := run.readCurrency(ctx)
		cost := "a fee of " + currency.FormatAmount(result.Receipt.Fee)
		if operation.Amount > 0 {
			cost = fmt.Sprintf("an amount of %s and %s", currency.FormatAmount(operation.Amount), cost)
		}
		return printResult(run.command, output, "Transaction %s is final, with %s. %s", result.ID, cost, nextStep)
	case result.ID == protocol.Hash{}:
		return err // Nothing was signed.
	case result.Status == client.StatusRejected:
		err = fmt.Errorf("final result is %s (%s): %s", result.Status, output.Reason, rejectionCauses[result.Receipt.Reason])
	case output.IsFinal:
		err = fmt.Errorf("final result is %s (%s)", result.Status, output.Reason)
	default:
		err = fmt.Errorf("no final result, so it may still execute; run 'nalora wallet cancel --key %s' before you repeat it: %w",
			result.Key, err)
	}
	return errors.Join(printResult(run.command, output, "Transaction %s is %s.", result.ID, result.Status), err)
}
