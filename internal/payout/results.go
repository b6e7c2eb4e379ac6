package payout

import (
	"encoding/csv"
	"fmt"
	"strconv"
	"time"

	"github.com/google/renameio/v2"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

// Summary counts the rows of a payout, over all its runs.
type Summary struct {
	RowCount      int                   `json:"rows"`
	Total         uint64                `json:"total,string"`
	StatusCounts  map[client.Status]int `json:"statuses"`
	SettledAmount uint64                `json:"settled_amount,string"`
	Fees          uint64                `json:"fees,string"`
}

// Summarize returns the current summary.
func (j *Journal) Summarize() Summary {
	summary := Summary{RowCount: len(j.States), Total: j.File.Total, StatusCounts: map[client.Status]int{}}
	for index, state := range j.States {
		summary.StatusCounts[state.Status]++
		summary.Fees += state.Fee
		if state.Status == client.StatusSettled {
			summary.SettledAmount += j.File.Rows[index].Amount
		}
	}
	return summary
}

// WriteResults atomically replaces the CSV file at path with one result per row.
func (j *Journal) WriteResults(path string) error {
	output, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600))
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer func() { _ = output.Cleanup() }() // Does nothing after the rename.
	writer := csv.NewWriter(output)
	// The writer keeps its first error for Error.
	_ = writer.Write([]string{"line", "recipient", "amount", "reference", "status", "iso20022", "reason", "id", "nonce", "fee", "time"})
	for index, state := range j.States {
		row := &j.File.Rows[index]
		var id, nonce, fee, blockTime string
		if state.ID != (protocol.Hash{}) {
			id = state.ID.String()
		}
		if state.Nonce != 0 {
			nonce = strconv.FormatUint(state.Nonce, 10)
		}
		if state.Time != 0 {
			fee, blockTime = strconv.FormatUint(state.Fee, 10), state.Time.Time().Format(time.RFC3339Nano)
		}
		_ = writer.Write([]string{
			strconv.Itoa(row.Line), row.Recipient.String(), strconv.FormatUint(row.Amount, 10), spreadsheet.EscapeText(string(row.Reference)),
			string(state.Status), state.Status.GetISO20022Code(), state.Reason, id, nonce, fee, blockTime,
		})
	}
	if writer.Flush(); writer.Error() != nil {
		return fmt.Errorf("write %s: %w", path, writer.Error())
	}
	return output.CloseAtomicallyReplace()
}
