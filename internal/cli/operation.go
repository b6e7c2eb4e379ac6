package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/jsonview"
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
	protocol.ReasonKeyInUse: "another validator has or had one of these keys, or the proof names the consensus key " +
		"with which this one left, and must be made again",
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
	protocol.ReasonNodeKeyLimit:     "the validator has changed its node key 64 times; leave, and have a new validator admitted",
	protocol.ReasonReferenceUsed:    "another resolution of this shard has already booked this --reference",
	protocol.ReasonUnpayableFee:     "the new fee exceeds the balance of --wallet, and a correction would cost that fee; check --fee",
}

// executeOperation prints the result of operation, and returns an error unless it is settled. Without a --key, it resumes an equal
// operation that has no reported result.
func executeOperation(ctx context.Context, run walletRun, operation protocol.Operation, nextStep string) error {
	ctx = run.account.StartCall(ctx)
	var key string
	if flag := run.command.Flags().Lookup("key"); flag != nil && flag.Changed {
		key = flag.Value.String()
		if err := checkNamedKey(ctx, run, key); err != nil {
			return err
		}
	} else {
		pending, err := openPendingPayment(ctx, run,
			protocol.TransactionContent{Kind: operation.Kind, Amount: operation.Amount, Payload: operation.Payload})
		if err != nil {
			return err
		}
		defer pending.close()
		key = pending.Key
	}
	// With the key, a command that is killed can be repeated or cancelled on another host.
	identity := formatIdentityFlag(client.Result{Key: key})
	if _, err := fmt.Fprintf(run.command.ErrOrStderr(), "Sending the %s as %s.\n", operation.Kind, identity); err != nil {
		return err
	}
	result, err := run.account.ExecuteKeyedOperation(ctx, key, operation)
	output := jsonview.NewResult(result)
	reportResult := func(format string, values ...any) error {
		if err := printResult(run.command, output, format, values...); err != nil {
			return err
		}
		return removePendingRecord(run, result)
	}
	switch {
	case canFollowExecution(result):
		err, result.Status = explainUndecidedResolution(ctx, run, operation, result.Receipt), client.StatusUnknown
		output.Status, output.IsFinal, output.ISO20022 = result.Status, false, result.Status.GetISO20022Code()
	case result.Status == client.StatusSettled:
		currency := run.readCurrency(ctx)
		cost := "a fee of " + currency.FormatAmount(result.Receipt.Fee)
		if operation.Amount > 0 {
			cost = fmt.Sprintf("an amount of %s and %s", currency.FormatAmount(operation.Amount), cost)
		}
		return reportResult("Transaction %s is final, with %s. %s", result.ID, cost, nextStep)
	case result.ID == protocol.Hash{}:
		return err // Nothing was signed.
	case errors.Is(err, client.ErrUnknownPayload), result.Status == client.StatusConflict:
		err = fmt.Errorf("this command executed nothing: %w", err)
	case result.Status == client.StatusRejected:
		err = fmt.Errorf("final result is %s (%s): %s", result.Status, output.Reason, rejectionCauses[result.Receipt.Reason])
	case output.IsFinal:
		err = fmt.Errorf("final result is %s (%s)", result.Status, output.Reason)
	default:
		err = fmt.Errorf("no final result, so it may still execute; run 'nalora wallet cancel --key %s' before you repeat it: %w",
			result.Key, err)
	}
	return errors.Join(reportResult("Transaction %s is %s.", result.ID, result.Status), err)
}
