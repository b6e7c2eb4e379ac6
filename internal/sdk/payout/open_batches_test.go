package payout_test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

const unfinishedBatch = "has not finished"

// pausingPayer is a host that pauses before each row.
type pausingPayer struct{ *mockLedger }

func (p pausingPayer) SubmitPayment(ctx context.Context, payment client.Payment, callbacks client.Callbacks) error {
	time.Sleep(10 * time.Second)
	return p.mockLedger.SubmitPayment(ctx, payment, callbacks)
}

func TestConcurrentFilesPaySharedRowOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchIdleTimeout = 3 * time.Second
		ledger, firstErr := newMockLedger(), make(chan error)
		go func() {
			firstErr <- runWithPayer(t, buildFile("a", "10 rent", "1 a"), pausingPayer{ledger}, batchIdleTimeout)
		}()
		time.Sleep(time.Second)
		require.ErrorIs(t, runWithPayer(t, buildFile("b", "10 rent", "1 b"), ledger, batchIdleTimeout), payout.ErrOpenBatch)
		require.NoError(t, <-firstErr)
		require.Equal(t, map[string]int{"rent": 1, "a": 1}, ledger.paymentCounts)
		require.NoError(t, runWithPayer(t, buildFile("b", "1 b"), ledger, batchIdleTimeout), "the refused file has left no commitment")
	})
}

func TestRowInFlightBlocksDifferentFile(t *testing.T) {
	for _, reference := range []string{"rent", "power"} {
		ledger := newMockLedger()
		scenario := &copyScenario{t: t, ledger: ledger}
		killed := &faultyPayer{mockLedger: ledger, scenario: scenario, isKilledAt: map[string]bool{reference: true}}
		require.NoError(t, runWithPayer(t, buildFile("may", "10 rent", "7 power"), killed, 0))
		require.ErrorIs(t, runWithPayer(t, buildFile("edited", "5 water", "10 "+reference), ledger, 0), payout.ErrOpenBatch)
		scenario.drainPool()
		require.Equal(t, 1, ledger.paymentCounts[reference])
	}
}

func TestUnfinishedBatchBlocksOtherHostsUntilItEnds(t *testing.T) {
	for name, endOptions := range map[string]payout.Options{"paid": {}, "withdrawn": {Withdraw: true}} {
		t.Run(name, func(t *testing.T) {
			disk, ledger, may := vfs.NewMem(), newMockLedger(), buildFile("may", "1 power", "2 lease")
			ledger.setStatus(client.StatusUnknown)
			requireRun(t, disk, may, ledger, payout.Options{}, 0, "")
			ledger.setStatus(client.StatusSettled)
			requireRun(t, disk, buildFile("bonus", "5 bonus"), ledger, payout.Options{}, 1, "") // This host knows the rows of may.
			requireRun(t, disk, buildFile("edited", "2 lease"), ledger, payout.Options{}, 0, `the batch "may" that started`)

			_, err := runPayout(t, vfs.NewMem(), buildFile("rent", "5 rent"), ledger, payout.Options{IsDryRun: true})
			require.ErrorContains(t, err, unfinishedBatch)
			id := regexp.MustCompile(`--ignore-batch (\w+)$`).FindStringSubmatch(err.Error())[1]
			require.NoError(t, payout.ValidateBatchID(id))
			requireRun(t, vfs.NewMem(), buildFile("rent", "5 rent"), ledger, payout.Options{IgnoredBatchIDs: []string{id}}, 1, "")

			requireRun(t, vfs.NewMem(), buildFile("water", "5 water"), ledger, payout.Options{}, 0, unfinishedBatch)
			_, err = runPayout(t, vfs.NewMem(), may, ledger, endOptions)
			require.NoError(t, err)
			requireRun(t, vfs.NewMem(), buildFile("water", "5 water"), ledger, payout.Options{}, 1, "")
		})
	}
}

func TestRejectedRowMovesToAnotherFileOnlyAfterItsWithdrawal(t *testing.T) {
	disk, ledger, may := vfs.NewMem(), newMockLedger(), buildFile("may", "10 rent", "99 water")
	ledger.setStatus(client.StatusRejected)
	requireRun(t, disk, may, ledger, payout.Options{}, 0, "")
	ledger.setStatus(client.StatusSettled)
	requireRun(t, vfs.NewMem(), buildFile("bonus", "5 bonus"), ledger, payout.Options{}, 1, "")
	for _, host := range []vfs.FS{disk, vfs.NewMem()} {
		requireRun(t, host, buildFile("retry", "10 rent"), ledger, payout.Options{}, 0, "can retry a rejected row")
	}
	requireRun(t, vfs.NewMem(), may, ledger, payout.Options{Withdraw: true}, 0, "")
	requireRun(t, disk, buildFile("retry", "10 rent"), ledger, payout.Options{}, 1, "")
	requireRun(t, vfs.NewMem(), buildFile(payout.BuildFollowUpName("may"), "99 water"), ledger, payout.Options{}, 1, "")
}

// frozenPayer is a ledger whose block time is ahead and does not advance.
type frozenPayer struct {
	*mockLedger
	frozenTime protocol.Timestamp
}

func (p frozenPayer) AwaitBalance(ctx context.Context) (*client.Balance, error) {
	balance, err := p.mockLedger.AwaitBalance(ctx)
	balance.Header.Time = p.frozenTime
	return balance, err
}

func TestWaitsEndWhileBlockTimeStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		ledger := frozenPayer{newMockLedger(), protocol.NewTimestamp(startedAt)}
		ledger.setStatus(client.StatusUnknown)
		require.NoError(t, runWithPayer(t, newFile("may", 2), ledger, time.Second))
		ledger.setStatus(client.StatusSettled)
		require.ErrorIs(t, runWithPayer(t, buildFile("rent", "5 rent"), ledger, time.Second), payout.ErrOpenBatch)
		require.NoError(t, runWithPayer(t, newFile("may", 2), ledger, time.Second))
		require.Len(t, ledger.debits, 2)
		require.Less(t, time.Since(startedAt), 10*time.Second)
	})
}

// commitAsVersion3 records file without an ID, and returns a function that executes its row at index under the next key.
func commitAsVersion3(t *testing.T, file *payout.File, ledger *mockLedger) (executeRow func(index int, status client.Status)) {
	_, err := ledger.Pay(t.Context(), client.Payment{
		Key: payout.DeriveCommitmentKey(file.Path), Recipient: payerAddress, Amount: 1,
		Reference: []byte(payout.ComputeCommitmentReference(file.Rows)), MaxFee: new(uint64(fee)),
	})
	require.NoError(t, err)
	return func(index int, status client.Status) {
		ledger.mutex.Lock()
		defer ledger.mutex.Unlock()
		row := file.Rows[index]
		ledger.executePayment(client.Payment{
			Key: fmt.Sprint(len(ledger.entries)), Recipient: row.Recipient, Amount: row.Amount, Reference: []byte(row.Reference),
		}, status)
	}
}

func TestRunWaitsWhileBatchOfVersion3IsPaying(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := newMockLedger()
		executeRow := commitAsVersion3(t, buildFile("a", "1 power", "1 water", "1 rent"), ledger)
		go func() {
			for index := range 3 {
				time.Sleep(2 * time.Second)
				executeRow(index, client.StatusSettled)
			}
		}()
		require.ErrorIs(t, runWithPayer(t, buildFile("b", "1 rent"), ledger, 3*time.Second), payout.ErrDuplicates)
		require.NoError(t, runWithPayer(t, buildFile("c", "1 bonus"), ledger, 3*time.Second))
	})
}

func TestPausedBatchOfVersion3IsNotOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := newMockLedger()
		executeRow := commitAsVersion3(t, buildFile("a", "1 power", "1 rent"), ledger)
		executeRow(0, client.StatusSettled)
		var err error
		for range 2 {
			err = runWithPayer(t, buildFile("b", "1 rent"), ledger, 10*time.Second)
			require.ErrorIs(t, err, payout.ErrOpenBatch)
			time.Sleep(24 * time.Hour)
		}
		options := payout.Options{IgnoredBatchIDs: regexp.MustCompile(`\w+$`).FindAllString(err.Error(), 1)}
		require.NoError(t, payout.ValidateBatchID(options.IgnoredBatchIDs[0]))
		requireRun(t, vfs.NewMem(), buildFile("c", "1 bonus"), ledger, options, 1, "")
		executeRow(1, client.StatusSettled)
		require.Equal(t, 1, ledger.paymentCounts["rent"])
	})
}

func TestFinishedBatchesOfVersion3BlockNoPayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := newMockLedger()
		executeRow := commitAsVersion3(t, buildFile("retried", "1 power", "2 lease", "2 lease", "3 water"), ledger)
		executeRow(1, client.StatusSettled)
		executeRow(0, client.StatusRejected)
		executeRow(0, client.StatusSettled)
		executeRow(3, client.StatusRejected)
		executeRow(2, client.StatusSettled)
		large := newFile("large", 3000)
		executeRow = commitAsVersion3(t, large, ledger)
		for index := range slices.Backward(large.Rows) {
			executeRow(index, client.StatusSettled)
		}
		time.Sleep(time.Millisecond)
		requireRun(t, vfs.NewMem(), buildFile("bonus", "5 bonus"), ledger, payout.Options{}, 1, "")
		requireRun(t, vfs.NewMem(), buildFile("rent", "5 rent"), ledger, payout.Options{}, 1, "")
		requireRun(t, vfs.NewMem(), buildFile("water", "3 water"), ledger, payout.Options{}, 0, "can retry a rejected row")
	})
}

func TestIgnoredBatchIsPassedOnlyAfterItsSigningsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger, waitCount := newMockLedger(), 0
		options := payout.Options{
			IgnoredBatchIDs: []string{interruptRun(t, buildFile("may", "5 rent", "9 water"), ledger, payout.Options{})},
			SigningLifetime: client.DefaultValidity, OnWait: func() { waitCount++ },
		}
		time.AfterFunc(client.DefaultValidity-time.Second, func() { // A frozen gateway resumes.
			_, _ = ledger.Pay(t.Context(),
				client.Payment{Key: "held", Recipient: recipient, Amount: 5, Reference: []byte("rent"), MaxFee: new(uint64(fee))})
		})
		requireRun(t, vfs.NewMem(), buildFile("june", "5 rent"), ledger, options, 1, resemblance)
		require.Equal(t, map[string]int{"rent": 1}, ledger.paymentCounts)
		require.Equal(t, 1, waitCount)
	})
}

func TestIgnoredBatchDoesNotResumeDuringTheWaitForItsSignings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger, may, resumptionErr := newMockLedger(), buildFile("may", "5 rent", "9 water"), make(chan error, 1)
		options := payout.Options{
			IgnoredBatchIDs: []string{interruptRun(t, may, ledger, payout.Options{})}, SigningLifetime: client.DefaultValidity,
		}
		startedAt := time.Now()
		time.AfterFunc(client.DefaultValidity-10*time.Second, func() { resumptionErr <- runWithPayer(t, may, pausingPayer{ledger}, 0) })
		requireRun(t, vfs.NewMem(), buildFile("june", "9 water"), ledger, options, 1, "")
		require.InDelta(t, client.DefaultValidity, time.Since(startedAt), float64(5*time.Second))
		require.ErrorIs(t, <-resumptionErr, payout.ErrOpenBatch)
		require.Equal(t, map[string]int{"water": 1}, ledger.paymentCounts)
	})
}

func TestIgnoredBatchDoesNotResumeBesideTheLaterOne(t *testing.T) {
	ledger, may, june := newMockLedger(), buildFile("may", "1 power", "5 rent"), buildFile("june", "2 water", "5 rent")
	ledger.beforeReply = func() error { return errCrash }
	requireRun(t, vfs.NewMem(), may, ledger, payout.Options{}, 1, "crash")
	_, err := runPayout(t, vfs.NewMem(), june, ledger, payout.Options{})
	options := payout.Options{IgnoredBatchIDs: regexp.MustCompile(`\w+$`).FindAllString(err.Error(), 1)}
	requireRun(t, vfs.NewMem(), june, ledger, options, 1, "crash")
	ledger.beforeReply = func() error { return nil }
	requireRun(t, vfs.NewMem(), may, ledger, payout.Options{}, 0, unfinishedBatch)
	requireRun(t, vfs.NewMem(), june, ledger, payout.Options{}, 1, "")
	requireRun(t, vfs.NewMem(), may, ledger, payout.Options{}, 0, resemblance)
}

// interruptRun leaves the batch of file with its record and without a receipt of a row, and returns its ID.
func interruptRun(t *testing.T, file *payout.File, ledger *mockLedger, options payout.Options) (batchID string) {
	ledger.setStatus(client.StatusUnknown)
	requireRun(t, vfs.NewMem(), file, ledger, options, 0, "")
	ledger.setStatus(client.StatusSettled)
	return regexp.MustCompile(` (\w{16})( [+=])?$`).FindStringSubmatch(string(ledger.entries[len(ledger.entries)-1].Reference))[1]
}

func TestBatchThatIgnoresAnotherAfterItsRecordIsAwaited(t *testing.T) {
	ledger, may, june := newMockLedger(), buildFile("may", "1 power", "5 rent"), buildFile("june", "2 water", "5 rent")
	options := payout.Options{IgnoredBatchIDs: []string{interruptRun(t, may, ledger, payout.Options{})}}
	interruptRun(t, june, ledger, payout.Options{AllowDuplicates: true}) // Its record has no mark, as after a race with may.
	for range 2 {
		interruptRun(t, june, ledger, options)
	}
	requireRun(t, vfs.NewMem(), may, ledger, payout.Options{}, 0, unfinishedBatch)
	require.Len(t, ledger.entries, 3, "june repeats its record once")
	requireRun(t, vfs.NewMem(), june, ledger, options, 2, "")
	requireRun(t, vfs.NewMem(), may, ledger, payout.Options{}, 0, resemblance)
}

func TestCopyThatAllowsDuplicatesIsAwaited(t *testing.T) {
	may, mayCopy, rent := buildFile("may", "5 rent", "9 water"), buildFile("copy", "5 rent", "9 water"), buildFile("rent", "5 rent")
	t.Run("the original is ignored", func(t *testing.T) {
		ledger := newMockLedger()
		options := payout.Options{IgnoredBatchIDs: []string{interruptRun(t, may, ledger, payout.Options{})}}
		interruptRun(t, mayCopy, ledger, payout.Options{AllowDuplicates: true})
		requireRun(t, vfs.NewMem(), rent, ledger, options, 0, unfinishedBatch)
	})
	t.Run("the original has withdrawn the row", func(t *testing.T) {
		disk, ledger := vfs.NewMem(), newMockLedger()
		ledger.decideStatus = func() client.Status {
			ledger.setStatus(client.StatusSettled)
			return client.StatusRejected
		}
		requireRun(t, disk, may, ledger, payout.Options{}, 1, "")
		requireRun(t, disk, may, ledger, payout.Options{Withdraw: true}, 0, "")
		interruptRun(t, mayCopy, ledger, payout.Options{AllowDuplicates: true})
		requireRun(t, disk, rent, ledger, payout.Options{}, 0, unfinishedBatch)
	})
}

func TestBatchOlderThanTheWindowDoesNotRunBesideAnother(t *testing.T) {
	may, july := buildFile("may", "1 power", "5 rent"), buildFile("july", "2 water", "5 rent")
	for _, files := range [][2]*payout.File{{may, july}, {july, may}} {
		synctest.Test(t, func(t *testing.T) {
			ledger, options := newMockLedger(), payout.Options{IsBatchExplicit: true}
			interruptRun(t, may, ledger, options)
			time.Sleep(payout.DefaultDuplicateWindow + time.Hour)
			interruptRun(t, files[0], ledger, options)
			requireRun(t, vfs.NewMem(), files[1], ledger, options, 0, unfinishedBatch)
			requireRun(t, vfs.NewMem(), files[0], ledger, options, 2, "")
			requireRun(t, vfs.NewMem(), files[1], ledger, options, 0, resemblance)
		})
	}
}

func TestResumedBatchOfEarlierVersionWaitsForRunningBatch(t *testing.T) {
	for _, hasCommitment := range []bool{true, false} {
		ledger, may, options := newMockLedger(), buildFile("may", "1 power", "5 rent"), payout.Options{}
		if hasCommitment {
			commitAsVersion3(t, may, ledger)
			options.IgnoredBatchIDs = []string{string(ledger.entries[0].Reference[len("payout batch "):][:16])}
		}
		ledger.executePayment(client.Payment{
			Key: payout.DeriveFirstKey(may.Path, may.Rows[0].Payment), Recipient: recipient, Amount: 1, Reference: []byte("power"),
		}, client.StatusSettled)
		interruptRun(t, buildFile("june", "2 water", "5 rent"), ledger, options)
		requireRun(t, vfs.NewMem(), may, ledger, payout.Options{}, 0, unfinishedBatch)
	}
}

func TestRowInFlightThatAnotherHostHasWithdrawnIsNoDuplicate(t *testing.T) {
	for _, status := range []client.Status{client.StatusUnknown, client.StatusRefused} {
		disk, ledger, may := vfs.NewMem(), newMockLedger(), buildFile("may", "1 power", "5 rent")
		followUp := buildFile(payout.BuildFollowUpName("may"), "1 power", "5 rent")
		ledger.setStatus(status)
		requireRun(t, disk, may, ledger, payout.Options{}, 0, "")
		ledger.setStatus(client.StatusSettled)
		requireRun(t, disk, followUp, ledger, payout.Options{}, 0, `in batch "may"`)
		requireRun(t, vfs.NewMem(), may, ledger, payout.Options{Withdraw: true}, 0, "")
		requireRun(t, disk, followUp, ledger, payout.Options{}, 2, "")
	}
}

func TestPartlyWithdrawnBatchOfVersion3IsNotPassed(t *testing.T) {
	disk, ledger, may := vfs.NewMem(), newMockLedger(), buildFile("may", "1 power", "2 water", "5 rent")
	commitAsVersion3(t, may, ledger)
	ledger.beforeReply = func() error {
		ledger.fee = 1000 // The ledger refuses every further cancellation.
		return nil
	}
	requireRun(t, disk, may, ledger, payout.Options{Withdraw: true}, 0, "")
	ledger.fee, ledger.beforeReply = fee, func() error { return nil }
	requireRun(t, disk, buildFile("june", "1 power", "2 water", "5 rent", "3 gas"), ledger, payout.Options{}, 0, "format version 3")
	requireRun(t, disk, may, ledger, payout.Options{Withdraw: true}, 0, "")
	requireRun(t, disk, buildFile("june", "1 power", "2 water", "5 rent", "3 gas"), ledger, payout.Options{}, 4, "")
}

// stallingPayer has only a stale balance for the minute after stalledAt.
type stallingPayer struct {
	*mockLedger
	stalledAt time.Time
}

func (p stallingPayer) AwaitBalance(ctx context.Context) (*client.Balance, error) {
	balance, err := p.mockLedger.AwaitBalance(ctx)
	if elapsed := time.Since(p.stalledAt); elapsed > 0 && elapsed < time.Minute {
		return nil, &lightclient.StaleError{Balance: balance}
	}
	return balance, err
}

func TestWaitForAnotherBatchOutlastsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := newMockLedger()
		executeRow := commitAsVersion3(t, buildFile("may", "1 power"), ledger)
		time.AfterFunc(30*time.Second, func() { executeRow(0, client.StatusSettled) })
		require.NoError(t, runWithPayer(t, buildFile("june", "5 rent"), stallingPayer{ledger, time.Now().Add(time.Second)}, time.Hour))
	})
}

func TestUnfinishedBatchesDoNotRefuseEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, ledger := vfs.NewMem(), newMockLedger()
		monday, tuesday := buildFile("monday", "1 power", "2 water"), buildFile("tuesday", "3 rent", "4 gas")
		for index, file := range []*payout.File{monday, tuesday, monday} {
			ledger.setStatus([]client.Status{client.StatusSettled, client.StatusRefused}[index/2])
			ledger.beforeReply = func() error {
				ledger.setStatus(client.StatusRefused)
				return nil
			}
			requireRun(t, disk, file, ledger, payout.Options{}, 1-index/2, "")
			time.Sleep(24 * time.Hour)
		}
		ledger.beforeReply = func() error { return nil }
		ledger.setStatus(client.StatusSettled)
		requireRun(t, vfs.NewMem(), monday, ledger, payout.Options{}, 0, unfinishedBatch)
		requireRun(t, vfs.NewMem(), tuesday, ledger, payout.Options{}, 1, "")
		requireRun(t, vfs.NewMem(), monday, ledger, payout.Options{}, 1, "")
	})
}

func TestOldBatchThatIgnoresALaterOneIsAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger, may, june := newMockLedger(), buildFile("may", "1 power", "5 rent"), buildFile("june", "2 water", "5 rent")
		interruptRun(t, may, ledger, payout.Options{})
		time.Sleep(24 * time.Hour)
		ledger.beforeReply = func() error { return errCrash }
		requireRun(t, vfs.NewMem(), june, ledger, payout.Options{AllowDuplicates: true}, 1, "crash")
		ledger.beforeReply = func() error { return nil }
		juneID := regexp.MustCompile(`\w+$`).FindString(string(ledger.entries[1].Reference))
		interruptRun(t, may, ledger, payout.Options{IgnoredBatchIDs: []string{juneID}})
		requireRun(t, vfs.NewMem(), june, ledger, payout.Options{}, 0, unfinishedBatch)
	})
}
