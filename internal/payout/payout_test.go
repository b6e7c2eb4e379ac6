package payout_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/payout"
	"github.com/nalora/nalora/protocol"
)

var (
	recipient = protocol.NewAddress(1, protocol.PublicKey{1})
	errCrash  = errors.New("crash")
)

// fakeLedger executes each nonce at most once, and decides each signed transaction once.
type fakeLedger struct {
	mutex         sync.Mutex
	balance       uint64
	highestNonce  uint64
	results       map[string]client.Result // By nonce and expiry.
	usedNonces    map[uint64]bool
	paymentCounts map[string]int // By reference.
	debits        []protocol.Receipt
	// decide returns the result of a new transaction. If beforeReply fails, the reply is lost.
	decide      func() client.Result
	beforeReply func() error
}

func newFakeLedger() *fakeLedger {
	return &fakeLedger{
		balance:       1 << 40,
		results:       map[string]client.Result{},
		usedNonces:    map[uint64]bool{},
		paymentCounts: map[string]int{},
		decide:        func() client.Result { return newResult(client.StatusSettled, protocol.ReceiptDebit) },
		beforeReply:   func() error { return nil },
	}
}

func newResult(status client.Status, kind protocol.ReceiptKind) client.Result {
	return client.Result{ID: protocol.Hash{1}, Status: status, Receipt: &protocol.Receipt{Kind: kind, Time: 1, Fee: 3}}
}

func (l *fakeLedger) GetBalance(context.Context) (*client.Balance, error) {
	return &client.Balance{Account: protocol.Account{Balance: l.balance, EntryCount: uint64(len(l.debits))}}, nil
}

func (l *fakeLedger) FollowEntries(_ context.Context, afterSequence uint64, visitEntry func(*protocol.Receipt) error) error {
	for _, debit := range l.debits[afterSequence:] {
		if err := visitEntry(&debit); err != nil {
			return err
		}
	}
	return errors.New("the feed would wait for another entry")
}

func (l *fakeLedger) ReserveNonces(_ context.Context, count uint64) (uint64, error) {
	l.highestNonce += count
	return l.highestNonce - count + 1, nil
}

func (l *fakeLedger) SendPayment(_ context.Context, payment client.Payment, onResult func(client.Result, bool)) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	id := fmt.Sprint(payment.Nonce, payment.ValidUntil.UnixMicro())
	result, isDecided := l.results[id]
	if !isDecided {
		if l.usedNonces[payment.Nonce] {
			return fmt.Errorf("nonce %d was signed again after its use", payment.Nonce)
		}
		result = l.decide()
		l.results[id], l.usedNonces[payment.Nonce] = result, result.Receipt != nil
		if result.Status == client.StatusSettled {
			l.paymentCounts[string(payment.Reference)]++
			l.debits = append(l.debits, protocol.Receipt{
				Kind:         protocol.ReceiptDebit,
				Operation:    protocol.KindTransfer,
				Sequence:     uint64(len(l.debits) + 1),
				Time:         protocol.NewTimestamp(time.Now()),
				Counterparty: payment.Recipient,
				Nonce:        payment.Nonce,
				Amount:       payment.Amount,
				Reference:    payment.Reference,
			})
		}
	}
	if result.Status == client.StatusSettled && payment.Nonce%2 == 0 {
		onResult(newResult(client.StatusDebited, protocol.ReceiptDebit), false)
	}
	if err := l.beforeReply(); err != nil {
		return err
	}
	onResult(result, true)
	return nil
}

// buildFile parses rows of the form "AMOUNT REFERENCE", which all pay recipient.
func buildFile(path string, rows ...string) *payout.File {
	file := &payout.File{Path: path}
	for index, row := range rows {
		amountText, reference, _ := strings.Cut(row, " ")
		amount, _ := strconv.ParseUint(amountText, 10, 64)
		file.Rows = append(file.Rows, payout.Row{
			Line:    index + 2,
			Payment: payout.Payment{Recipient: recipient, Amount: amount, Reference: reference},
		})
		file.Total += amount
	}
	return file
}

func newFile(path string, rowCount int) *payout.File {
	var rows []string
	for index := range rowCount {
		rows = append(rows, fmt.Sprint("1 ", index))
	}
	return buildFile(path, rows...)
}

// runPayout names the batch after the file.
func runPayout(t *testing.T, fileSystem vfs.FS, file *payout.File, ledger *fakeLedger, options payout.Options) (payout.Summary, error) {
	journal, err := payout.OpenJournal(fileSystem, "/state", file, file.Path)
	if err != nil {
		return payout.Summary{}, err
	}
	options.ProgressTimeout = time.Hour
	options.OnStart = func() error { return nil }
	options.OnProgress = func() {}
	err = payout.Run(t.Context(), journal, ledger, options)
	require.NoError(t, journal.Close())
	return journal.Summarize(), err
}

func TestPowerLossNeverPaysRowTwice(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		ledger := newFakeLedger()
		fileSystem := vfs.NewCrashableMem()
		file := newFile("payout.csv", 5000)
		outcomes := []client.Result{
			{Status: client.StatusNotExecuted}, newResult(client.StatusNotExecuted, protocol.ReceiptVoid),
			newResult(client.StatusRejected, protocol.ReceiptRejected),
		}
		for range 30 {
			outcomes = append(outcomes, newResult(client.StatusSettled, protocol.ReceiptDebit))
		}
		ledger.decide = func() client.Result { return outcomes[random.IntN(len(outcomes))] }
		for runIndex, settledCount := 0, 0; settledCount < len(file.Rows); runIndex++ {
			require.Less(t, runIndex, 30)
			random.Shuffle(len(file.Rows), func(i, j int) { file.Rows[i], file.Rows[j] = file.Rows[j], file.Rows[i] })
			diskAfterRun, remainingReplies := fileSystem, 1+random.IntN(1000*(runIndex+1))
			ledger.beforeReply = func() error {
				remainingReplies--
				if remainingReplies == 0 {
					diskAfterRun = fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
				}
				if remainingReplies <= 0 {
					return errCrash
				}
				return nil
			}
			summary, err := runPayout(t, fileSystem, file, ledger, payout.Options{RetryRejected: true})
			fileSystem = diskAfterRun
			if !errors.Is(err, errCrash) {
				require.NoError(t, err)
				settledCount = summary.StatusCounts[client.StatusSettled]
			}
		}
		require.Len(t, ledger.paymentCounts, len(file.Rows))
		for reference, count := range ledger.paymentCounts {
			require.Equal(t, 1, count, "row %s with seed %d", reference, seed)
		}
	}
}

func TestInsufficientBalanceStartsNothing(t *testing.T) {
	fileSystem, ledger := vfs.NewMem(), newFakeLedger()
	ledger.balance = 2
	_, err := runPayout(t, fileSystem, newFile("payout.csv", 3), ledger, payout.Options{})
	require.ErrorContains(t, err, "need 3 before fees, and the balance is 2")
	require.Zero(t, ledger.highestNonce)
	_, err = runPayout(t, fileSystem, newFile("payout.csv", 2), ledger, payout.Options{})
	require.NoError(t, err, "the file can still be edited")
}

func TestRejectedRowsAreRetriedOnlyOnRequest(t *testing.T) {
	fileSystem, ledger, file := vfs.NewMem(), newFakeLedger(), newFile("payout.csv", 3)
	settle := ledger.decide
	ledger.decide = func() client.Result { return newResult(client.StatusRejected, protocol.ReceiptRejected) }
	for runIndex, expected := range []client.Status{client.StatusRejected, client.StatusRejected, client.StatusSettled} {
		summary, err := runPayout(t, fileSystem, file, ledger, payout.Options{RetryRejected: runIndex == 2})
		require.NoError(t, err)
		require.Equal(t, map[client.Status]int{expected: 3}, summary.StatusCounts)
		require.Equal(t, []uint64{9, 9, 18}[runIndex], summary.Fees, "a rejected attempt also paid its fee")
		ledger.decide = settle
	}
}

func TestRefusedRowKeepsItsTransaction(t *testing.T) {
	fileSystem, ledger, file := vfs.NewMem(), newFakeLedger(), newFile("payout.csv", 1)
	ledger.decide = func() client.Result { return client.Result{Status: client.StatusRefused} }
	for range 2 {
		_, err := runPayout(t, fileSystem, file, ledger, payout.Options{RetryRejected: true})
		require.NoError(t, err)
	}
	require.Len(t, ledger.results, 1, "a refusal is not final, so the transaction may still execute")
}

func TestVersion1JournalOpens(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/journal-v1")))
	journal, err := payout.OpenJournal(vfs.Default, directory, newFile("payout.csv", 2), "sample")
	require.NoError(t, err)
	var results strings.Builder
	require.NoError(t, errors.Join(journal.WriteResults(&results), journal.Close()))
	require.Contains(t, results.String(),
		fmt.Sprintf("\n3,%s,1,'1,settled,ACCC,,%s,2,3,1970-01-01T00:00:00.000001Z\n", recipient, protocol.Hash{1}))
}

func TestProgressTimeoutAppliesOnlyToNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := newFakeLedger()
		ledger.beforeReply = func() error {
			time.Sleep(time.Minute)
			return context.Canceled
		}
		journal, err := payout.OpenJournal(vfs.NewMem(), "/state", newFile("payout.csv", 1), "batch")
		require.NoError(t, err)
		defer journal.Close()
		err = payout.Run(t.Context(), journal, ledger, payout.Options{ProgressTimeout: time.Second, OnStart: func() error {
			time.Sleep(time.Minute)
			return nil
		}})
		require.EqualError(t, err, "no result for 1s")
		require.Len(t, ledger.debits, 1, "a slow start does not count towards the timeout")
	})
}
