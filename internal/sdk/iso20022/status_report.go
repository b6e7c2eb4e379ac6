package iso20022

import (
	"cmp"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/nalora/nalora/protocol"
)

// The status codes of a transfer, and of several.
const (
	StatusCredited = "ACCC"
	StatusDebited  = "ACSC"
	StatusRejected = "RJCT"
	StatusPending  = "PDNG"
	statusPartial  = "PART"
)

// version03Codes replaces the codes of a report of version 03. That lacks ACCC, so its final code is ACSC.
var version03Codes = map[string]string{StatusCredited: StatusDebited, StatusDebited: "ACSP"}

// reasonCodes maps the reasons that the standard has a code for. NARR refers to the reason's text.
var reasonCodes = map[string]string{
	"insufficient_funds": "AM04", "frozen": "AC06", "daily_limit": "AM14", "cancelled": "DS02",
}

// TransferStatus is the state of one transfer of an Initiation.
type TransferStatus struct {
	Code          string
	Reason        string
	TransactionID protocol.Hash // Zero if it has none.
	Time          time.Time     // Of its settlement or rejection, or zero.
	// OmitsRemittance states that the payment's reference has only the end-to-end ID.
	OmitsRemittance bool
}

// combineStatuses returns the code of a group or a message. It is PART only once every transfer has its last status.
func combineStatuses(statuses []TransferStatus) string {
	counts := map[string]int{}
	for _, status := range statuses {
		counts[status.Code]++
	}
	switch {
	case len(counts) == 1:
		return statuses[0].Code
	case counts[StatusPending] > 0:
		return StatusPending
	case counts[StatusRejected] > 0:
		return statusPartial
	}
	return StatusDebited
}

type statusReportWriter struct {
	*xmlWriter
	message *Initiation
}

// WriteStatusReport writes the pain.002 message that answers message. statuses has one element for each of its transfers, in order.
func WriteStatusReport(output io.Writer, message *Initiation, statuses []TransferStatus, now time.Time) error {
	w := statusReportWriter{newXMLWriter(output), message}
	w.startDocument(StatusReportHeader, statusReportNames[message.MessageName], "CstmrPmtStsRpt", now)
	w.open("OrgnlGrpInfAndSts")
	w.writeText("OrgnlMsgId", message.MessageID)
	w.writeText("OrgnlMsgNmId", message.MessageName)
	w.writeControls(message.Groups...)
	w.writeStatus("GrpSts", combineStatuses(statuses))
	w.writeRaw("</OrgnlGrpInfAndSts>\n")
	for _, group := range message.Groups {
		w.open("OrgnlPmtInfAndSts")
		w.writeText("OrgnlPmtInfId", group.ID)
		w.writeControls(group)
		w.writeStatus("PmtInfSts", combineStatuses(statuses[:len(group.Transfers)]))
		for index, transfer := range group.Transfers {
			w.writeTransfer(transfer, statuses[index])
		}
		statuses = statuses[len(group.Transfers):]
		w.writeRaw("\n</OrgnlPmtInfAndSts>\n")
	}
	w.writeRaw("</CstmrPmtStsRpt>\n</Document>\n")
	return w.flush()
}

func (w statusReportWriter) writeControls(groups ...Group) {
	count, sum := 0, uint64(0)
	for _, group := range groups {
		for _, transfer := range group.Transfers {
			count, sum = count+1, sum+transfer.Amount
		}
	}
	w.writeText("OrgnlNbOfTxs", strconv.Itoa(count))
	w.writeText("OrgnlCtrlSum", formatDecimal(sum, w.message.Currency))
}

func (w statusReportWriter) writeStatus(name, code string) {
	if replacement, isReplaced := version03Codes[code]; isReplaced && w.message.MessageName == "pain.001.001.03" {
		code = replacement
	}
	w.writeText(name, code)
}

func (w statusReportWriter) writeTransfer(transfer Transfer, status TransferStatus) {
	w.writeRaw("\n<TxInfAndSts>")
	w.writeText("OrgnlInstrId", transfer.InstructionID)
	w.writeText("OrgnlEndToEndId", transfer.EndToEndID)
	w.writeStatus("TxSts", status.Code)
	if status.Reason != "" {
		w.open("StsRsnInf")
		w.writeText("Rsn/Cd", cmp.Or(reasonCodes[status.Reason], "NARR"))
		w.writeText("AddtlInf", status.Reason)
		w.close("StsRsnInf")
	}
	if status.OmitsRemittance {
		w.writeText("StsRsnInf/AddtlInf", "The reference for the creditor has only the end-to-end ID, without the remittance information")
	}
	if status.Code == StatusCredited && !status.Time.IsZero() {
		w.writeTime("AccptncDtTm", status.Time)
	}
	if status.TransactionID != (protocol.Hash{}) {
		w.writeText("AcctSvcrRef", formatServicerReference(status.TransactionID))
	}
	w.open("OrgnlTxRef/Amt")
	w.writeAmount("InstdAmt", transfer.Amount, w.message.Currency)
	w.close("Amt")
	if transfer.Remittance != "" {
		w.open("RmtInf")
		for text := range slices.Chunk([]rune(transfer.Remittance), maxTextCharacters) {
			w.writeText("Ustrd", string(text))
		}
		w.close("RmtInf")
	}
	w.close("TxInfAndSts/OrgnlTxRef")
}
