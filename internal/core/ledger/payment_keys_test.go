package ledger_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

// requireSkip checks that a block skips transaction for expectedErr, and that CheckTransaction says so.
func requireSkip(t *testing.T, chain *ledgertest.Chain, transaction *protocol.Transaction, expectedErr error) {
	t.Helper()
	result := chain.AppendTransactions(transaction)
	require.Equal(t, []ledger.Skip{{ID: transaction.ID, Err: expectedErr}}, result.Skipped)
	require.Empty(t, result.Receipts)
	require.Equal(t, expectedErr, chain.State.CheckTransaction(transaction, result.Block.Header.Time))
}

// useKeys commits a block in which sender uses count new payment keys.
func useKeys(t *testing.T, chain *ledgertest.Chain, sender ledgertest.Account, count int) {
	t.Helper()
	transactions := make([]*protocol.Transaction, count)
	for index := range transactions {
		content := chain.NewKeyedContent(sender, fmt.Sprint(len(chain.Results), "/", index), sender.Address, 1)
		content.Key = sender.Key.PublicKey()
		transactions[index] = content.AttachSignature(protocol.Signature{})
	}
	require.Empty(t, chain.AppendTransactions(transactions...).Skipped)
}

func TestKeyedTransferGetsItsNonceFromTheLedger(t *testing.T) {
	source, destination := newChains(t, ledgertest.Options{Fee: 2})
	sender := source.GetAccount(1)
	local := source.SignKeyedTransfer(sender, "local", source.GetAccount(2).Address, 5)
	remote := source.SignKeyedTransfer(sender, "remote", destination.GetAccount(2).Address, 5)
	receipts := source.AppendTransactions(local, remote).Receipts
	receipts = append(receipts[:3:3], destination.ReceiveFrom(source).Receipts...)
	for index, expected := range []struct {
		key    protocol.PaymentKey
		number uint64
	}{{local.PaymentKey, 1}, {number: 1}, {remote.PaymentKey, 2}, {number: 2}} {
		require.Equal(t, expected.key, receipts[index].PaymentKey)
		require.Equal(t, protocol.KeyedNonceBase+expected.number, receipts[index].Nonce)
	}
	account, _ := source.State.GetAccount(sender.Address)
	require.Equal(t, protocol.KeyChain{}.Extend(local.PaymentKey, remote.PaymentKey), account.PaymentKeys)
	require.Zero(t, account.Nonces)
	requireSupply(t, source, destination)
}

func TestEveryResultUsesTheKeyUp(t *testing.T) {
	for expectedKind, editContent := range map[protocol.ReceiptKind]func(*protocol.TransactionContent){
		protocol.ReceiptDebit:     func(*protocol.TransactionContent) {},
		protocol.ReceiptRejected:  func(content *protocol.TransactionContent) { content.Amount = protocol.MaxAmount },
		protocol.ReceiptCancelled: func(content *protocol.TransactionContent) { content.Kind, content.Amount = protocol.KindCancel, 0 },
		protocol.ReceiptImported:  func(content *protocol.TransactionContent) { content.Kind, content.Nonce = protocol.KindImport, 7 },
	} {
		chain, _ := newChains(t, ledgertest.Options{Fee: 1})
		sender, other := chain.GetAccount(1), chain.GetAccount(2)
		content := chain.NewKeyedContent(sender, "invoice", sender.Address, 5)
		editContent(&content)
		require.Equal(t, expectedKind, chain.AppendTransactions(content.Sign(sender.Key)).Receipts[0].Kind)
		requireSkip(t, chain, chain.SignKeyedTransfer(sender, "invoice", other.Address, 6), ledger.ErrKeyUsed)

		// The same 16 bytes are another key in another account.
		otherContent := chain.NewKeyedContent(other, "invoice", sender.Address, 5)
		otherContent.PaymentKey = content.PaymentKey
		require.Empty(t, chain.AppendTransactions(otherContent.Sign(other.Key)).Skipped)
	}
}

func TestReplayIsSkippedAfterItsKeyIsForgottenAndAfterItExpires(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{RecentKeys: 4, EpochDuration: 48 * time.Hour})
	sender := chain.GetAccount(1)
	paid := chain.SignKeyedTransfer(sender, "invoice", sender.Address, 1)
	chain.AppendTransactions(paid)
	useKeys(t, chain, chain.GetAccount(2), 3)
	requireSkip(t, chain, paid, ledger.ErrKeyUsed)
	useKeys(t, chain, chain.GetAccount(2), 1)
	requireSkip(t, chain, paid, ledger.ErrStalePoint)
	chain.AppendBlockAt(paid.ValidUntil+1, protocol.Body{})
	requireSkip(t, chain, paid, ledger.ErrStalePoint)
}

func TestOtherAccountsCannotMakeAPointStale(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{RecentKeys: 4})
	sender := chain.GetAccount(1)
	useKeys(t, chain, sender, 2)
	signedOffline := chain.SignKeyedTransfer(sender, "invoice", sender.Address, 1)
	useKeys(t, chain, chain.GetAccount(2), 100)
	require.Empty(t, chain.AppendTransactions(signedOffline).Skipped)
}

func TestFuturePointAndFeeLimitAreSkipsThatCanEnd(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{Fee: 10})
	sender := chain.GetAccount(1)
	content := chain.NewKeyedContent(sender, "invoice", sender.Address, 1)
	content.KeyPoint, content.MaxFee = 1, 9
	requireSkip(t, chain, content.Sign(sender.Key), ledger.ErrFuturePoint)
	useKeys(t, chain, sender, 1)
	requireSkip(t, chain, content.Sign(sender.Key), ledger.ErrFeeAboveLimit)
	content.MaxFee = 11
	require.EqualValues(t, 10, chain.AppendTransactions(content.Sign(sender.Key)).Receipts[0].Fee)
}

func TestImportsAreFreeUpToTheNumberOfEntriesWithoutAKey(t *testing.T) {
	chain, other := newChains(t, ledgertest.Options{Fee: 10})
	sender, recipient := chain.GetAccount(1), other.GetAccount(1).Address
	chain.AppendTransactions(chain.SignTransfer(sender, recipient, 5), chain.SignTransfer(sender, recipient, 5))
	balance := chain.GetBalance(sender.Address)
	for index, expectedFee := range []uint64{0, 0, 10} {
		content := chain.NewKeyedContent(sender, fmt.Sprint(index), recipient, 5)
		content.Kind, content.Nonce, content.Payload, content.MaxFee = protocol.KindImport, uint64(1+index), []byte("rent"), expectedFee
		result := chain.AppendTransactions(content.Sign(sender.Key))
		receipt := result.Receipts[0]
		require.Equal(t, []any{protocol.ReceiptImported, content.Nonce, content.Amount, recipient, content.Payload, expectedFee},
			[]any{receipt.Kind, receipt.ImportedNonce, receipt.Amount, receipt.Counterparty, receipt.Reference, receipt.Fee})
		require.Empty(t, result.Outbox[1])
	}
	require.Equal(t, balance-10, chain.GetBalance(sender.Address))
	require.Empty(t, chain.AppendTransactions(chain.SignTransfer(sender, recipient, 5)).Skipped, "an import uses no nonce")
}

func TestRecentKeysStayBoundedAndSurviveRollbackAndRestore(t *testing.T) {
	const capacity = 1024 // In segments of 8.
	chain, _ := newChains(t, ledgertest.Options{RecentKeys: capacity})
	sender := chain.GetAccount(1)
	var paid []*protocol.Transaction
	for _, count := range []int{3, 700, 1, 3000, 13} {
		useKeys(t, chain, sender, count)
		paid = append(paid, chain.Results[len(chain.Results)-1].Block.Body.Transactions...)
	}
	countRemembered := func(state *ledger.State) (count int) {
		for _, transaction := range paid {
			if err := state.CheckTransaction(transaction, state.Head().Header.Time); errors.Is(err, ledger.ErrKeyUsed) {
				count++
			} else {
				require.Equal(t, ledger.ErrStalePoint, err)
			}
		}
		return count
	}
	expectedCount := capacity - 8 + len(paid)%8
	require.Equal(t, expectedCount, countRemembered(chain.State))

	var speculative protocol.Body
	for index := range 100 {
		speculative.Transactions = append(speculative.Transactions, chain.SignKeyedTransfer(sender, fmt.Sprint(index), sender.Address, 1))
	}
	first, err := chain.State.Execute(chain.State.Head().Header.Time+1, &speculative)
	require.NoError(t, err)
	require.Less(t, countRemembered(chain.State), expectedCount)
	restored := restoreSnapshot(t, chain.Network.Genesis, chain.State.Snapshot())
	chain.State.Rollback()
	for _, state := range []*ledger.State{chain.State, restored} {
		require.Equal(t, expectedCount, countRemembered(state))
		_, err := state.Replay(first.Block)
		require.NoError(t, err)
	}
}
