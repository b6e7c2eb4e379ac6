package payout_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout"
)

// suspendedPayer is a host that is suspended for duration when it first sends the row with reference.
type suspendedPayer struct {
	*mockLedger
	reference string
	duration  time.Duration
}

func (p *suspendedPayer) SubmitPayment(ctx context.Context, payment client.Payment, callbacks client.Callbacks) error {
	if duration := p.duration; string(payment.Reference) == p.reference {
		p.duration = 0
		time.Sleep(duration)
	}
	return p.mockLedger.SubmitPayment(ctx, payment, callbacks)
}

func ignoreBatch(id string) payout.Options {
	return payout.Options{IgnoredBatchIDs: []string{id}, SigningLifetime: client.DefaultValidity + time.Second}
}

func TestBatchResumedBeforeItIsIgnoredPaysNoRowAfterTheWait(t *testing.T) {
	for _, reference := range []string{"rent", "water"} {
		synctest.Test(t, func(t *testing.T) {
			ledger, may, resumptionErr := newMockLedger(), buildFile("may", "5 rent", "9 water"), make(chan error)
			options := ignoreBatch(interruptRun(t, may, ledger, payout.Options{}))
			go func() { resumptionErr <- runWithPayer(t, may, &suspendedPayer{ledger, reference, 20 * time.Minute}, 0) }()
			time.Sleep(time.Minute)
			_, err := runPayout(t, vfs.NewMem(), buildFile("june", "9 water"), ledger, options)
			stopErr := <-resumptionErr
			require.Equal(t, 1, ledger.paymentCounts["water"])
			require.NoError(t, err)
			require.ErrorContains(t, stopErr, "may not wait for this one")
		})
	}
}

func TestRunSignsExpiredRowsAgain(t *testing.T) {
	for _, reference := range []string{"rent", "water"} {
		synctest.Test(t, func(t *testing.T) {
			ledger, may := newMockLedger(), buildFile("may", "5 rent", "9 water")
			require.NoError(t, runWithPayer(t, may, &suspendedPayer{ledger, reference, 20 * time.Minute}, 0))
			require.Equal(t, map[string]int{"rent": 1, "water": 1}, ledger.paymentCounts)
		})
	}
}

func TestBatchesThatIgnoreEachOtherPaySharedRowOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger, may, june := newMockLedger(), buildFile("may", "5 rent"), buildFile("june", "5 rent", "2 gas")
		mayID := interruptRun(t, may, ledger, payout.Options{})
		juneID, juneErr := interruptRun(t, june, ledger, payout.Options{AllowDuplicates: true}), make(chan error)
		go func() {
			_, err := runPayout(t, vfs.NewMem(), june, ledger, ignoreBatch(mayID))
			juneErr <- err
		}()
		time.Sleep(time.Minute)
		_, err := runPayout(t, vfs.NewMem(), may, ledger, ignoreBatch(juneID))
		require.ErrorContains(t, <-juneErr, "may not wait for this one")
		require.NoError(t, err)
		require.Equal(t, map[string]int{"rent": 1}, ledger.paymentCounts)
	})
}

func TestIgnoredBatchDoesNotResumeBesideBatchOfVersion3(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger, may, june := newMockLedger(), buildFile("may", "1 power", "5 rent"), buildFile("june", "2 water", "5 rent")
		commitAsVersion3(t, may, ledger)
		juneID := interruptRun(t, june, ledger, payout.Options{AllowDuplicates: true})
		ledger.executePayment(client.Payment{
			Key: payout.DeriveFirstKey(june.Path, june.Rows[0].Payment), Recipient: recipient, Amount: 2, Reference: []byte("water"),
		}, client.StatusSettled)
		mayErr := make(chan error)
		go func() {
			_, err := runPayout(t, vfs.NewMem(), may, ledger, ignoreBatch(juneID))
			mayErr <- err
		}()
		time.Sleep(client.DefaultValidity - time.Minute)
		juneErr := runWithPayer(t, june, &suspendedPayer{ledger, "rent", 2 * time.Minute}, 0)
		require.NoError(t, <-mayErr)
		require.Equal(t, 1, ledger.paymentCounts["rent"])
		require.ErrorIs(t, juneErr, payout.ErrOpenBatch)
	})
}

func TestRetryOfOldBatchBlocksOthersOnlyWhileItCanPay(t *testing.T) {
	for age, isOutsideWindow := range map[time.Duration]bool{24 * time.Hour: false, payout.DefaultDuplicateWindow + time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			disk, ledger, may, bonus := vfs.NewMem(), newMockLedger(), buildFile("may", "5 rent", "9 water"), buildFile("bonus", "3 bonus")
			ledger.setStatus(client.StatusRejected)
			requireRun(t, vfs.NewMem(), may, ledger, payout.Options{}, 0, "")
			ledger.setStatus(client.StatusSettled)
			time.Sleep(age)
			summary := requireRun(t, disk, may, ledger, payout.Options{RetryRejected: true}, 2, "")
			require.Equal(t, ledger.sumFees(), summary.Fees)
			requireRun(t, disk, buildFile("gas", "4 gas"), ledger, payout.Options{}, 1, "") // This host knows the rows of may.
			if isOutsideWindow {
				requireRun(t, vfs.NewMem(), bonus, ledger, payout.Options{}, 0, "another batch may still pay rows")
				time.Sleep(31 * time.Minute)
			}
			requireRun(t, vfs.NewMem(), bonus, ledger, payout.Options{}, 1, "")
		})
	}
}

func TestRetryAfterAClosedResumptionDoesNotRunBesideAnotherBatch(t *testing.T) {
	for _, isRetryFirst := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			ledger, may, urgent := newMockLedger(), buildFile("may", "5 rent", "9 water"), buildFile("urgent", "5 rent")
			ledger.decideStatus = func() client.Status {
				ledger.setStatus(client.StatusRefused)
				return client.StatusRejected
			}
			requireRun(t, vfs.NewMem(), may, ledger, payout.Options{}, 0, "")
			time.Sleep(payout.DefaultDuplicateWindow + time.Hour)
			ledger.setStatus(client.StatusSettled)
			requireRun(t, vfs.NewMem(), may, ledger, payout.Options{}, 1, "")

			runs := []func(expectedError string){
				func(expectedError string) {
					requireRun(t, vfs.NewMem(), may, ledger, payout.Options{RetryRejected: true}, 0, expectedError)
				},
				func(expectedError string) {
					requireRun(t, vfs.NewMem(), urgent, ledger, payout.Options{}, 0, expectedError)
				},
			}
			if !isRetryFirst {
				slices.Reverse(runs)
			}
			ledger.setStatus(client.StatusUnknown)
			runs[0]("")
			runs[1]("another batch may still pay rows")
		})
	}
}

func TestAnotherHostDoesNotEndTheRecordOfARetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger, may := newMockLedger(), buildFile("may", "5 rent", "9 water")
		ledger.decideStatus = func() client.Status {
			ledger.setStatus(client.StatusRefused)
			return client.StatusRejected
		}
		requireRun(t, vfs.NewMem(), may, ledger, payout.Options{}, 0, "")
		time.Sleep(payout.DefaultDuplicateWindow + time.Hour)
		ledger.setStatus(client.StatusUnknown)
		requireRun(t, vfs.NewMem(), may, ledger, payout.Options{RetryRejected: true}, 0, "")
		ledger.setStatus(client.StatusSettled)
		requireRun(t, vfs.NewMem(), may, ledger, payout.Options{}, 1, "")
		requireRun(t, vfs.NewMem(), buildFile("urgent", "5 rent"), ledger, payout.Options{}, 0, "can pay rows until")
	})
}
