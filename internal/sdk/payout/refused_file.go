package payout

import (
	"context"
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

// A file that ReadFile refuses may have started a batch under an earlier version. A corrected copy would be a new batch, and pay
// again. So such a file still identifies its batch, which can be reported and withdrawn, but pays no further row.

// ReadRefusedFile returns the rows that earlier versions read from the file at path, for which ReadFile has returned refusal.
// The error is refusal if they refused the file too.
func ReadRefusedFile(path string, options FileOptions, refusal error) (*File, error) {
	if errors.Is(refusal, spreadsheet.ErrCalculationTimeout) {
		return nil, refusal
	}
	if errors.Is(refusal, ErrNoTotal) {
		options.ExpectedTotal = nil
		file, err := readFile(path, options, false)
		if err == nil {
			file.Refusal, file.IsResumable = refusal, true
			return file, nil
		}
	}
	options.SkipsDisplayChecks = true
	file, err := readFile(path, options, false)
	if err != nil {
		return nil, refusal
	}
	file.Refusal = refusal
	return file, nil
}

// HasStarted reports whether the batch is known to have its commitment or a sent row.
func (j *Journal) HasStarted() bool { return j.commitment != nil || j.hasSentRows() }

// acceptResumableFile removes the Refusal of a file whose batch has started, and so has fixed its rows.
func (j *Journal) acceptResumableFile() {
	if j.File.IsResumable && j.HasStarted() {
		j.File.Refusal = nil
	}
}

// checkRefusedFile fails if the file has a Refusal, unless the run withdraws the rows at openIndexes from a batch that has started.
func (r *runner) checkRefusedFile(ctx context.Context, openIndexes []int, account *protocol.Account) error {
	journal := r.journal
	switch refusal, hasStarted := journal.File.Refusal, journal.HasStarted(); {
	case refusal == nil || (hasStarted && r.Withdraw):
		return nil
	case hasStarted:
		return fmt.Errorf("%w\nBatch %q has already started with this file, and %d of its %d rows are unpaid. A corrected copy would pay "+
			"the others again. Run this file with --withdraw, and then pay only the lines that its results list as withdrawn",
			refusal, journal.batchName, len(openIndexes), len(journal.states))
	case errors.Is(r.checkEarlierPayments(ctx, openIndexes, account.EntryCount), ErrDuplicates):
		return fmt.Errorf("%w\nRecent payments resemble its rows as earlier versions read them, so a corrected copy can pay them again. "+
			"Compare it with 'nalora statement' first", refusal)
	default:
		return refusal
	}
}
