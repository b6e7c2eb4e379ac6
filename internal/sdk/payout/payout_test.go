package payout_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/internal/sdk/payout/journalstore/diskstore"
	"github.com/nalora/nalora/protocol"
)

var errCrash = errors.New("crash")

// buildFile parses rows of the form "AMOUNT REFERENCE", which all pay recipient.
func buildFile(path string, rows ...string) *payout.File {
	file := &payout.File{Path: path, ModificationTime: time.Now()}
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

// runPayout names the batch after the file. The name is explicit unless the file has an absolute path.
func runPayout(t *testing.T, fileSystem vfs.FS, file *payout.File, ledger *mockLedger, options payout.Options) (payout.Summary, error) {
	options.IsBatchExplicit = options.IsBatchExplicit || !strings.HasPrefix(file.Path, "/")
	return runBatch(t, fileSystem, file, filepath.Base(file.Path), ledger, options)
}

func runBatch(t *testing.T, fileSystem vfs.FS, file *payout.File, batchName string, ledger *mockLedger, options payout.Options,
) (payout.Summary, error) {
	journal, err := payout.OpenJournal(diskstore.New(fileSystem, "/state"), file, batchName)
	if err != nil {
		return payout.Summary{}, err
	}
	options.Tariff, options.ProgressTimeout = protocol.Tariff{Fee: ledger.fee, Currency: euro}, time.Hour
	options.OnStart = func(payout.Cost) error { return nil }
	options.OnProgress = func() {}
	err = payout.Run(t.Context(), journal, ledger, options)
	summary := journal.Summarize()
	if err == nil && !options.IsDryRun && summary.StatusCounts[client.StatusSettled] == summary.RowCount {
		err = journal.RecordFinish()
	}
	return summary, errors.Join(err, journal.Close())
}

func requireEachRowPaidOnce(t *testing.T, ledger *mockLedger, rowCount int) {
	t.Helper()
	require.Len(t, ledger.paymentCounts, rowCount)
	require.Len(t, ledger.debits, rowCount)
}

// decideRandomly makes about one attempt in sixteen fail.
func decideRandomly(random *rand.Rand) func() client.Status {
	statuses := append(slices.Repeat([]client.Status{client.StatusSettled}, 30), client.StatusRejected, client.StatusNotExecuted)
	return func() client.Status { return statuses[random.IntN(len(statuses))] }
}

func TestNoStateOfDiskPaysRowTwice(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		ledger, file := newMockLedger(), newFile("payout", 5000)
		ledger.decideStatus = decideRandomly(random)
		copyDisk := func(disk *vfs.MemFS) *vfs.MemFS {
			return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		}
		backups := []*vfs.MemFS{vfs.NewCrashableMem()} // An empty disk, and one from each power loss.
		for runIndex, settledCount := 0, 0; settledCount < len(file.Rows); runIndex++ {
			require.Less(t, runIndex, 30)
			random.Shuffle(len(file.Rows), func(i, j int) { file.Rows[i], file.Rows[j] = file.Rows[j], file.Rows[i] })
			disk := copyDisk(backups[min(random.IntN(2*len(backups)), len(backups)-1)])
			remainingReplies := 1 + random.IntN(1000*(runIndex+1))
			ledger.beforeReply = func() error {
				if remainingReplies--; remainingReplies == 0 {
					backups = append(backups, copyDisk(disk))
				}
				if remainingReplies <= 0 {
					return errCrash
				}
				return nil
			}
			summary, err := runPayout(t, disk, file, ledger, payout.Options{RetryRejected: true})
			if !errors.Is(err, errCrash) {
				require.NoError(t, err)
				require.EqualValues(t, ledger.sumFees(), summary.Fees, "every attempt's fee counts once")
				settledCount = summary.StatusCounts[client.StatusSettled]
			}
		}
		requireEachRowPaidOnce(t, ledger, len(file.Rows))
	}
}

func TestConcurrentHostsPayEachRowOnce(t *testing.T) {
	const rowCount, hostCount = 3000, 4
	ledger := newMockLedger()
	ledger.decideStatus = decideRandomly(rand.New(rand.NewPCG(1, 0)))
	var hosts sync.WaitGroup
	errs := make([]error, hostCount)
	for host := range hostCount {
		file, disk := newFile(fmt.Sprintf("/host-%d/payroll.csv", host), rowCount), vfs.NewMem()
		rand.New(rand.NewPCG(uint64(host), 0)).Shuffle(rowCount, func(i, j int) { file.Rows[i], file.Rows[j] = file.Rows[j], file.Rows[i] })
		hosts.Go(func() {
			for summary := (payout.Summary{}); errs[host] == nil && summary.StatusCounts[client.StatusSettled] < rowCount; {
				summary, errs[host] = runPayout(t, disk, file, ledger, payout.Options{IsBatchExplicit: true, RetryRejected: true})
			}
		})
	}
	hosts.Wait()
	require.NoError(t, errors.Join(errs...))
	requireEachRowPaidOnce(t, ledger, rowCount)
}

// A payout that is repeated after an upgrade must derive the same keys.
func TestPaymentKeysAreStable(t *testing.T) {
	const commitmentKey = "payout-batch-6434c147e609eba2528a4bb355c76ef4"
	ledger := newMockLedger()
	ledger.setStatus(client.StatusRejected)
	for range 2 {
		_, err := runPayout(t, vfs.NewMem(), buildFile("/any/may.csv", "10 rent", "10 rent"), ledger, payout.Options{RetryRejected: true})
		require.NoError(t, err)
	}
	require.Equal(t, []string{
		"payout-44a5ca770c5254e2b98ca4cf8de03eea", "payout-6a4f23086b2301502cc06e584c1536c0",
		"payout-846ed15c2003794d1e09e5088d5f8b6f", commitmentKey, "payout-fbd7cb36086a54e8e22b7e3701a006c7",
	}, slices.Sorted(maps.Keys(ledger.keyResults)))
	require.Equal(t, "payout batch 1e6e41b9740569e24d0e3c8d6a223d7b 5fce02138be4c90a",
		string(ledger.keyResults[commitmentKey].Receipt.Reference))

	ledger = newMockLedger()
	ledger.executePayment(client.Payment{ // The commitment of format version 3.
		Key: commitmentKey, Recipient: payerAddress, Amount: 1,
		Reference: []byte("payout batch 1e6e41b9740569e24d0e3c8d6a223d7ba1de2daba90757cc"),
	}, client.StatusSettled)
	requireRun(t, vfs.NewMem(), buildFile("copy.csv", "10 rent", "10 rent"), ledger, payout.Options{}, 0, "a batch with those rows")
	requireRun(t, vfs.NewMem(), buildFile("/any/may.csv", "10 rent", "10 rent"), ledger, payout.Options{}, 2, "")
}

func TestBalanceMustCoverAmountsAndFees(t *testing.T) {
	fileSystem, ledger := vfs.NewMem(), newMockLedger()
	ledger.balance = 3*(1+fee) + fee - 1
	_, err := runPayout(t, fileSystem, newFile("payout", 3), ledger, payout.Options{})
	require.ErrorContains(t, err, "need 0.03 EUR and 4 fees of 0.03 EUR, but the balance is 0.14 EUR")
	require.Empty(t, ledger.keyResults)
	ledger.balance = 2*(1+fee) + fee
	_, err = runPayout(t, fileSystem, newFile("payout", 2), ledger, payout.Options{})
	require.NoError(t, err, "the file can still be edited")
	ledger.balance = 0
	_, err = runPayout(t, vfs.NewMem(), newFile("payout", 2), ledger, payout.Options{})
	require.NoError(t, err, "paid rows need no balance")
}

func TestRejectedRowsAreRetriedOnlyOnRequest(t *testing.T) {
	ledger, file, firstDisk := newMockLedger(), newFile("payout", 3), vfs.NewMem()
	ledger.setStatus(client.StatusRejected)
	for runIndex, run := range []struct {
		disk           vfs.FS
		expectedStatus client.Status
		expectedFees   uint64
	}{
		{firstDisk, client.StatusRejected, 12},
		{vfs.NewMem(), client.StatusRejected, 12},
		{vfs.NewMem(), client.StatusSettled, 21},
		{firstDisk, client.StatusSettled, 21}, // Its journal still has the rejections.
	} {
		summary, err := runPayout(t, run.disk, file, ledger, payout.Options{RetryRejected: runIndex == 2})
		require.NoError(t, err)
		require.Equal(t, map[client.Status]int{run.expectedStatus: 3}, summary.StatusCounts)
		require.Equal(t, run.expectedFees, summary.Fees, "a rejected attempt also paid its fee")
		ledger.setStatus(client.StatusSettled)
	}
}

func TestRefusedRowKeepsItsKey(t *testing.T) {
	fileSystem, ledger, file := vfs.NewMem(), newMockLedger(), newFile("payout", 1)
	for _, status := range []client.Status{client.StatusRefused, client.StatusSettled} {
		ledger.setStatus(status)
		_, err := runPayout(t, fileSystem, file, ledger, payout.Options{RetryRejected: true})
		require.NoError(t, err)
	}
	_, err := runPayout(t, vfs.NewMem(), file, ledger, payout.Options{AllowDuplicates: true})
	require.NoError(t, err)
	require.Len(t, ledger.keyResults, 2, "a refusal is not final, so the row has not moved to a key that other hosts would not find")
}

func TestDryRunReadsLedgerAndChangesNothing(t *testing.T) {
	ledger, file := newMockLedger(), newFile("payout", 2)
	requireRun(t, vfs.NewMem(), newFile("payout", 3), ledger, payout.Options{IsDryRun: true}, 0, "")
	require.Empty(t, ledger.entries, "a dry run commits to no rows")
	ledger.beforeReply = func() error {
		ledger.setStatus(client.StatusRefused)
		return nil
	}
	requireRun(t, vfs.NewMem(), file, ledger, payout.Options{}, 1, "")
	ledger.setStatus(client.StatusSettled)
	summary := requireRun(t, vfs.NewMem(), file, ledger, payout.Options{IsDryRun: true}, 0, "")
	require.Equal(t, map[client.Status]int{client.StatusSettled: 1, payout.StatusPending: 1}, summary.StatusCounts)
}

func TestProgressTimeoutAppliesOnlyToNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := newMockLedger()
		ledger.beforeReply = func() error {
			time.Sleep(time.Minute)
			return context.Canceled
		}
		journal, err := payout.OpenJournal(diskstore.New(vfs.NewMem(), "/state"), newFile("payout.csv", 1), "batch")
		require.NoError(t, err)
		defer journal.Close()
		err = payout.Run(t.Context(), journal, ledger, payout.Options{
			Tariff: protocol.Tariff{Fee: fee}, ProgressTimeout: time.Second, OnStart: func(payout.Cost) error {
				time.Sleep(time.Minute)
				return nil
			},
		})
		require.EqualError(t, err, "no result for 1s")
		require.Len(t, ledger.debits, 1, "a slow start does not count towards the timeout")
	})
}
