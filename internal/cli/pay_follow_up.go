package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/internal/storage/atomicfile"
)

// writeFollowUp writes the withdrawn rows, names the file in output, and returns a sentence about it. It keeps an existing
// follow-up of the same batch, which may have corrections.
func (o *payOptions) writeFollowUp(journal *payout.Journal, output *payoutOutput) (string, error) {
	if journal.File.Refusal != nil {
		return "\nNo follow-up file was written, because the rows may differ from what the file displays. " +
			"Unless an earlier follow-up file has paid them, " +
			"copy those of its lines that the results list as withdrawn into a new file, and correct them there.", nil
	}
	var workbook bytes.Buffer
	if err := journal.WriteFollowUp(&workbook); err != nil {
		return "", err
	}
	err := atomicfile.Create(o.followUpPath, workbook.Bytes(), 0o600)
	if output.FollowUpPath, output.IsFollowUpKept = o.followUpPath, errors.Is(err, fs.ErrExist); output.IsFollowUpKept {
		return fmt.Sprintf("\n%s already exists and was kept. Delete it to have the withdrawn rows written again.", o.followUpPath),
			journal.CheckFollowUp(o.followUpPath, o.file)
	}
	return fmt.Sprintf("\nThe withdrawn rows are in %s. Correct them there, and pay that file under its own name, "+
		"with its own --total.", o.followUpPath), err
}
