package iso20022

import (
	"cmp"
	"encoding/hex"
	"errors"
	"io"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/nalora/nalora/protocol"
)

// Statement is what a camt.053 message states besides its entries.
type Statement struct {
	Address protocol.Address
	// Start is zero for a statement from the account's first entry. End is the first instant after the period.
	Start, End                     time.Time
	OpeningBalance, ClosingBalance uint64
}

// entryTotal counts the credits or the debits.
type entryTotal struct {
	count int
	sum   big.Int // An account's turnover has no limit.
}

// StatementWriter writes one camt.053.001.08 message. The balances precede the entries and are known only after them, so the
// entries wait in a spool.
type StatementWriter struct {
	accounts        Accounts
	currency        protocol.Currency
	start           time.Time
	zone            *time.Location
	spool           spool
	entries         *xmlWriter
	firstTime       time.Time
	credits, debits entryTotal
}

// NewStatementWriter returns a writer for a network with currency, whose dates are in zone and not before that of start,
// which can be zero. The caller must close it.
func NewStatementWriter(accounts Accounts, currency protocol.Currency, start time.Time, zone *time.Location) (*StatementWriter, error) {
	currency, err := SelectCurrency(currency)
	if err != nil {
		return nil, err
	}
	spool, err := openSpool()
	if err != nil {
		return nil, err
	}
	return &StatementWriter{
		accounts: accounts, currency: currency, start: start, zone: zone, spool: spool, entries: newXMLWriter(spool),
	}, nil
}

// localizeTime keeps the first hour of a period in which daylight saving time ends from falling on the day before it.
func (s *StatementWriter) localizeTime(instant time.Time) time.Time {
	if local := instant.In(s.zone); local.Format(time.DateOnly) >= s.start.Format(time.DateOnly) {
		return local
	}
	return instant.In(s.start.Location())
}

// Close releases the spool.
func (s *StatementWriter) Close() error { return s.spool.Close() }

// AddEntry books the change of the balance that receipt causes, its fee included. A receipt without a change is no booking.
func (s *StatementWriter) AddEntry(receipt *protocol.Receipt) error {
	w, change := s.entries, receipt.ComputeBalanceChange()
	amount, indicator, total := uint64(change), "CRDT", &s.credits
	if change == 0 {
		return nil
	} else if change < 0 {
		amount, indicator, total = uint64(-change), "DBIT", &s.debits
	}
	if s.firstTime.IsZero() {
		s.firstTime = receipt.Time.Time()
	}
	total.count++
	total.sum.Add(&total.sum, new(big.Int).SetUint64(amount))
	w.open("Ntry")
	w.writeText("NtryRef", strconv.FormatUint(receipt.Sequence, 10))
	w.writeAmount("Amt", amount, s.currency)
	w.writeText("CdtDbtInd", indicator)
	w.writeText("Sts/Cd", "BOOK")
	w.writeTime("BookgDt/DtTm", s.localizeTime(receipt.Time.Time()))
	w.writeText("ValDt/Dt", s.localizeTime(receipt.Time.Time()).Format(time.DateOnly))
	// Importers skip an entry whose AcctSvcrRef they know, and both sides of a transfer to oneself share its transaction.
	w.writeText("AcctSvcrRef", hex.EncodeToString(receipt.Account.KeyHash[:7])+"-"+strconv.FormatUint(receipt.Sequence, 10))
	s.writeTransactionCode(receipt)
	if change < 0 && receipt.Fee > 0 {
		w.open("Chrgs/Rcrd")
		w.writeAmount("Amt", receipt.Fee, s.currency)
		w.writeRaw("<CdtDbtInd>DBIT</CdtDbtInd><ChrgInclInd>true</ChrgInclInd></Rcrd></Chrgs>")
	}
	if receipt.TransactionID != (protocol.Hash{}) {
		s.writeDetails(receipt, amount, indicator)
	}
	w.writeRaw("</Ntry>\n")
	return w.err
}

func (s *StatementWriter) writeTransactionCode(receipt *protocol.Receipt) {
	domain, family, subfamily := "XTND", "NTAV", "NTAV"
	switch _, isAuthorization := receipt.GetAuthorizationID(); {
	case isAuthorization: // The money stays the account holder's.
	case receipt.IsCaptureLeg() && receipt.Kind == protocol.ReceiptDebit:
		domain, family, subfamily = "PMNT", "RDDT", "PMDD"
	case receipt.IsCaptureLeg():
		domain, family, subfamily = "PMNT", "IDDT", "PMDD"
	case receipt.Kind == protocol.ReceiptDebit:
		domain, family, subfamily = "PMNT", "ICDT", "DMCT"
	case receipt.Kind == protocol.ReceiptCredit:
		domain, family, subfamily = "PMNT", "RCDT", "DMCT"
	case receipt.UsesNonce():
		domain, family, subfamily = "PMNT", "ICDT", "CHRG"
	}
	s.entries.writeRaw("<BkTxCd><Domn><Cd>", domain, "</Cd><Fmly><Cd>", family, "</Cd><SubFmlyCd>", subfamily, "</SubFmlyCd></Fmly></Domn>",
		"<Prtry><Cd>", receipt.GetEntryKind(), "</Cd><Issr>Nalora</Issr></Prtry></BkTxCd>")
}

func (s *StatementWriter) writeDetails(receipt *protocol.Receipt, amount uint64, indicator string) {
	w, details := s.entries, []string{"id=" + receipt.TransactionID.String()}
	endToEndID, remittance := notProvided, ""
	// An importer would match a hold, or the fee of a failed payment, with that payment's ID or invoice, and book it as paid.
	authorizationID, isAuthorization := receipt.GetAuthorizationID()
	isPayment := !isAuthorization && (indicator == "CRDT" || receipt.Kind == protocol.ReceiptDebit)
	if isAuthorization {
		details = append(details, "authorization="+authorizationID.String())
	}
	if reference := string(receipt.Reference); isPayment && isXMLText(reference) {
		endToEndID, remittance = parseReference(reference)
	} else if reference != "" {
		details = append(details, "reference_hex="+hex.EncodeToString(receipt.Reference))
	}
	if receipt.Kind == protocol.ReceiptRejected {
		details = append(details, "reason="+receipt.Reason.String())
	}
	w.open("NtryDtls/TxDtls/Refs")
	w.writeText("AcctSvcrRef", formatServicerReference(receipt.TransactionID))
	w.writeText("EndToEndId", endToEndID)
	w.close("Refs")
	w.writeAmount("Amt", amount, s.currency)
	w.writeText("CdtDbtInd", indicator)
	if isPayment {
		w.open("AmtDtls/InstdAmt")
		w.writeAmount("Amt", receipt.Amount, s.currency)
		w.close("AmtDtls/InstdAmt")
	}
	if isPayment && receipt.Counterparty != (protocol.Address{}) {
		path := "RltdPties/CdtrAcct"
		if indicator == "CRDT" {
			path = "RltdPties/DbtrAcct"
		}
		s.accounts.writeAccount(w, path, receipt.Counterparty, "")
	}
	w.writeText("RmtInf/Ustrd", remittance)
	w.writeText("AddtlTxInf", strings.Join(details, " "))
	w.close("NtryDtls/TxDtls")
}

// Finish writes the message with the entries so far.
func (s *StatementWriter) Finish(output io.Writer, statement Statement, now time.Time) error {
	if err := s.entries.flush(); err != nil {
		return err
	}
	lastTime := statement.End.Add(-time.Microsecond) // ToDtTm is inclusive.
	start := cmp.Or(statement.Start, s.firstTime, lastTime)
	w := newXMLWriter(output)
	messageID := w.startDocument(StatementHeader, "camt.053.001.08", "BkToCstmrStmt", now)
	w.open("Stmt")
	w.writeText("Id", messageID)
	w.writeTime("CreDtTm", now.Truncate(time.Second))
	w.open("FrToDt")
	w.writeTime("FrDtTm", s.localizeTime(start))
	w.writeTime("ToDtTm", s.localizeTime(lastTime))
	w.close("FrToDt")
	s.accounts.writeAccount(w, "Acct", statement.Address, s.currency.Code)
	s.writeBalance(w, "OPBD", statement.OpeningBalance, start)
	s.writeBalance(w, "CLBD", statement.ClosingBalance, lastTime)
	w.writeRaw("\n<TxsSummry>")
	w.writeText("TtlNtries/NbOfNtries", strconv.Itoa(s.credits.count+s.debits.count))
	s.writeTotal(w, "TtlCdtNtries", &s.credits)
	s.writeTotal(w, "TtlDbtNtries", &s.debits)
	w.writeRaw("</TxsSummry>\n")
	if w.err != nil {
		return w.err
	}
	_, err := s.spool.WriteTo(w.buffer)
	w.writeRaw("</Stmt>\n</BkToCstmrStmt>\n</Document>\n")
	return errors.Join(err, w.flush())
}

func (s *StatementWriter) writeBalance(w *xmlWriter, code string, balance uint64, instant time.Time) {
	w.writeRaw("\n<Bal>")
	w.writeText("Tp/CdOrPrtry/Cd", code)
	w.writeAmount("Amt", balance, s.currency)
	w.writeText("CdtDbtInd", "CRDT")
	w.writeText("Dt/Dt", s.localizeTime(instant).Format(time.DateOnly))
	w.close("Bal")
}

// writeTotal omits the optional sum if it does not fit.
func (s *StatementWriter) writeTotal(w *xmlWriter, name string, total *entryTotal) {
	w.open(name)
	w.writeText("NbOfNtries", strconv.Itoa(total.count))
	if len(total.sum.String()) <= maxAmountDigits {
		w.writeText("Sum", formatDecimal(total.sum.Uint64(), s.currency))
	}
	w.close(name)
}
