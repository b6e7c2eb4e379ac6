package payout

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/client"
)

const (
	// signingClockMargin exceeds the time by which the clock of a signing host can be ahead of block time.
	signingClockMargin = 10 * time.Second
	// batchIdleTimeout exceeds the time between a batch's commitment and its first payment.
	batchIdleTimeout = 10 * time.Second
	// maxClockError is the offset that the client leaves uncorrected, plus the resolution of the dates that reveal it.
	maxClockError    = 4 * time.Second
	dayDuration      = 24 * time.Hour
	maxDuplicateDays = 3660

	// DefaultDuplicateDays is DefaultDuplicateWindow in days.
	DefaultDuplicateDays = int(DefaultDuplicateWindow / dayDuration)
)

// Complete validates the user's options, and sets DuplicateWindow and the durations that suit a real network.
func (o *Options) Complete(duplicateDays int) error {
	if duplicateDays < 1 || duplicateDays > maxDuplicateDays {
		return fmt.Errorf("--duplicate-days is %d, expected 1 to %d", duplicateDays, maxDuplicateDays)
	}
	if o.Withdraw && o.RetryRejected {
		return errors.New("--withdraw and --retry-rejected exclude each other")
	}
	for _, id := range o.IgnoredBatchIDs {
		if err := ValidateBatchID(id); err != nil {
			return fmt.Errorf("--ignore-batch: %w", err)
		}
	}
	o.DuplicateWindow, o.SigningLifetime = time.Duration(duplicateDays)*dayDuration, client.DefaultValidity+signingClockMargin
	o.BatchIdleTimeout, o.MaxClockError = batchIdleTimeout, maxClockError
	return nil
}

// refusalError is the failure of a check that has no error variable of its own.
type refusalError struct{ error }

// IsRefusal reports whether a check has ended a Run with err before it sent a row. Any other error can be that of an outage.
func IsRefusal(err error) bool {
	_, isRefusal := errors.AsType[refusalError](err)
	return cmp.Or(isRefusal, errors.Is(err, ErrBatchConflict), errors.Is(err, ErrDuplicates), errors.Is(err, ErrOpenBatch))
}
