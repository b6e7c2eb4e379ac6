package payout

import (
	"encoding/csv"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/protocol"
)

// ResultsHeader is the first line of a results file.
const ResultsHeader = "line,recipient,amount,reference,status,iso20022,reason,id,nonce,fee,time"

// Summary counts the rows of a payout, over all its runs.
type Summary struct {
	RowCount      int                   `json:"rows"`
	Total         uint64                `json:"total,string"`
	StatusCounts  map[client.Status]int `json:"statuses"`
	SettledAmount uint64                `json:"settled_amount,string"`
	Fees          uint64                `json:"fees,string"`      // Of the rows and of the commitment.
	BatchFee      uint64                `json:"batch_fee,string"` // Of the commitment.
	// IdenticalRowCount is the number of rows that equal an earlier row of the file. Each is a separate payment.
	IdenticalRowCount int       `json:"identical_rows"`
	LastSettledTime   time.Time `json:"last_settled,omitzero"`
	// MissingReceiptCount is the number of unknown rows whose key is used, so that they cannot be paid any more.
	MissingReceiptCount int `json:"missing_receipts,omitzero"`
	Omissions
}

// Summarize returns the current summary.
func (j *Journal) Summarize() Summary {
	summary := Summary{RowCount: len(j.File.Rows), Total: j.File.Total, StatusCounts: map[client.Status]int{}, Omissions: j.File.Omissions}
	if j.commitment != nil {
		summary.BatchFee = j.commitment.fee + j.resumptionFee
		summary.Fees = summary.BatchFee
	}
	var lastSettledTime protocol.Timestamp
	for _, state := range j.states {
		summary.StatusCounts[state.Status]++
		summary.Fees += state.Fee
		if state.Status == client.StatusSettled {
			summary.SettledAmount += state.Amount
			lastSettledTime = max(lastSettledTime, state.Time)
		}
		if state.Reason == reasonNoReceipt {
			summary.MissingReceiptCount++
		}
		if state.occurrence > 0 {
			summary.IdenticalRowCount++
		}
	}
	if lastSettledTime != 0 {
		summary.LastSettledTime = lastSettledTime.Time()
	}
	return summary
}

func (s *RowState) getISO20022Code() string {
	if s.Status == StatusWithdrawn {
		return "CANC"
	}
	return s.Status.GetISO20022Code()
}

// WriteResults writes one CSV line per row of the file.
func (j *Journal) WriteResults(output io.Writer) error {
	writer := csv.NewWriter(output)
	// The writer keeps its first error for Error.
	_ = writer.Write(strings.Split(spreadsheet.ByteOrderMark+ResultsHeader, ","))
	for index, state := range j.states {
		var id, nonce, blockTime string
		if state.ID != (protocol.Hash{}) {
			id = state.ID.String()
		}
		if state.Nonce != 0 {
			nonce = strconv.FormatUint(state.Nonce, 10)
		}
		if state.Time != 0 {
			blockTime = state.Time.Time().Format(time.RFC3339Nano)
		}
		_ = writer.Write([]string{
			strconv.Itoa(j.File.Rows[index].Line), state.Recipient.String(),
			strconv.FormatUint(state.Amount, 10), spreadsheet.EscapeText(state.Reference),
			string(state.Status), state.getISO20022Code(), state.Reason, id, nonce, strconv.FormatUint(state.Fee, 10), blockTime,
		})
	}
	writer.Flush()
	return writer.Error()
}
