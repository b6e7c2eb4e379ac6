package iso20022

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/nalora/nalora/protocol"
)

// maxReportedErrors bounds the invalid parts that one error lists.
const maxReportedErrors = 20

var (
	// decimalPattern matches the type xs:decimal without a minus sign.
	decimalPattern  = regexp.MustCompile(`^\+?(\d*)(?:\.(\d*))?$`)
	xmlStartPattern = regexp.MustCompile(`^\s*<(\?xml|!--|(\w+:)?Document\b)`)
)

// Initiation is a pain.001 message whose counts and control sums are correct.
type Initiation struct {
	MessageName  string // "pain.001.001.03" or "pain.001.001.09".
	MessageID    string
	CreationTime time.Time
	Currency     protocol.Currency
	// HasControlSum states that a control sum covers every transfer.
	HasControlSum bool
	Groups        []Group
	// IgnoredElements has the paths of the elements of groups and transfers that are not read.
	IgnoredElements []string
}

// Group is one PmtInf element.
type Group struct {
	Line   int
	ID     string
	Debtor Account
	// ExecutionTime is the requested one. A date or a time without an offset is in the local zone.
	ExecutionTime time.Time
	Transfers     []Transfer
}

// Transfer is one CdtTrfTxInf element.
type Transfer struct {
	Line                      int
	InstructionID, EndToEndID string
	Amount                    uint64 // In minor units.
	Creditor                  Account
	// Remittance has the unstructured texts, creditor references, document numbers and additional texts, separated by spaces.
	Remittance string
}

// IsXML reports whether a file that starts with prefix is XML, in UTF-8 or UTF-16.
func IsXML(prefix []byte) bool {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), prefix) // The last character can be incomplete.
	return xmlStartPattern.Match(text)
}

// ReadInitiation reads a pain.001 message of version 03 or 09 with at most maxTransfers transfers, which must all be in currency.
func ReadInitiation(input io.Reader, currency protocol.Currency, maxTransfers int) (*Initiation, error) {
	reader := &initiationReader{
		Initiation: Initiation{Currency: currency}, maxTransfers: maxTransfers, endToEndLines: map[string]int{}, hasGroupSums: true,
	}
	readErr := reader.readDocument(input)
	if err := errors.Join(append(reader.failures, readErr)...); err != nil {
		return nil, err
	}
	return &reader.Initiation, nil
}

// values has the texts of the elements of a header, a group or a transfer that are read, by their paths below it.
type values map[string]string

func (v values) getID(path string) (string, error) {
	if !isValidID(v[path]) {
		return "", fmt.Errorf("%s is %.60q, expected 1 to %d characters", path, v[path], maxIDCharacters)
	}
	return v[path], nil
}

func (v values) getAccount(path string) (Account, error) {
	iban, other := v[path+"/Id/IBAN"], v[path+"/Id/Othr/Id"]
	if (iban == "") == (other == "") {
		return Account{}, fmt.Errorf("%s/Id needs exactly one of IBAN and Othr", path)
	}
	return Account{Number: iban + other, Proxy: v[path+"/Prxy/Id"]}, nil
}

// checkControls compares NbOfTxs and CtrlSum, if they are present, with count and sum. Its error states neither of the two.
func (v values) checkControls(count int, sum uint64, currency protocol.Currency) error {
	if text, isPresent := v["NbOfTxs"]; isPresent {
		if statedCount, err := strconv.Atoi(text); err != nil || statedCount != count {
			return fmt.Errorf("NbOfTxs is %.20q, which is not the number of its transfers; export the file again", text)
		}
	}
	if text, isPresent := v["CtrlSum"]; isPresent {
		if statedSum, err := parseDecimal(text, currency); err != nil || statedSum != sum {
			return fmt.Errorf("CtrlSum is %.40q, which is not the sum of its transfers; export the file again", text)
		}
	}
	return nil
}

// parseDecimal returns text in minor units. It never rounds.
func parseDecimal(text string, currency protocol.Currency) (uint64, error) {
	if match := decimalPattern.FindStringSubmatch(text); match != nil {
		fraction := strings.TrimRight(match[2], "0")
		if padding := int(currency.Decimals) - len(fraction); padding >= 0 {
			amount, err := strconv.ParseUint("0"+match[1]+fraction+strings.Repeat("0", padding), 10, 63)
			if err == nil && amount > 0 {
				return amount, nil
			}
		}
	}
	return 0, fmt.Errorf("%w %.40q: expected a positive number with a decimal point and at most %d decimals",
		protocol.ErrInvalidAmount, text, currency.Decimals)
}

func parseTime(path, text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", time.DateOnly, "2006-01-02Z07:00"} {
		if instant, err := time.ParseInLocation(layout, text, time.Local); err == nil {
			return instant, nil
		}
	}
	return time.Time{}, fmt.Errorf("%s is %.40q, expected a date such as 2027-05-31 or a time such as 2027-05-31T09:00:00", path, text)
}

// initiationReader builds an Initiation from the values of each part, when that part ends.
type initiationReader struct {
	Initiation
	maxTransfers  int
	failures      []error
	transfers     []Transfer // Of the current group.
	transferCount int
	sum, groupSum uint64
	hasGroupSums  bool
	endToEndLines map[string]int
}

func (r *initiationReader) addTransfer(line int, fields values, remittance []string) error {
	transfer := Transfer{Line: line, InstructionID: fields["PmtId/InstrId"], Remittance: strings.Join(remittance, " ")}
	var idErr, accountErr, amountErr error
	transfer.EndToEndID, idErr = fields.getID("PmtId/EndToEndId")
	transfer.Creditor, accountErr = fields.getAccount("CdtrAcct")
	transfer.Amount, amountErr = parseDecimal(fields[amountPath], r.Currency)
	earlierLine := r.endToEndLines[transfer.EndToEndID]
	switch code, hasAmount := fields[currencyPath]; {
	case !hasAmount:
		return fmt.Errorf("the transfer has no %s; the ledger converts no currency", amountPath)
	case code != r.Currency.Code:
		return fmt.Errorf("the currency is %.20q, but the network's is %s", code, r.Currency.Code)
	case idErr != nil || accountErr != nil || amountErr != nil:
		return errors.Join(idErr, accountErr, amountErr)
	case transfer.InstructionID != "" && !isValidID(transfer.InstructionID):
		return fmt.Errorf("PmtId/InstrId is %.60q, expected at most %d characters", transfer.InstructionID, maxIDCharacters)
	case strings.Contains(transfer.EndToEndID, referenceSeparator):
		return fmt.Errorf("EndToEndId %q has the character %s, which ends the ID in a reference", transfer.EndToEndID, referenceSeparator)
	case earlierLine != 0 && transfer.EndToEndID != notProvided:
		return fmt.Errorf("the transfer on line %d has the EndToEndId %q too, expected one for each payment",
			earlierLine, transfer.EndToEndID)
	case transfer.Amount > protocol.MaxAmount-r.sum:
		return fmt.Errorf("the amounts add up to more than %d minor units", uint64(protocol.MaxAmount))
	}
	r.endToEndLines[transfer.EndToEndID] = line
	r.transfers, r.sum, r.groupSum = append(r.transfers, transfer), r.sum+transfer.Amount, r.groupSum+transfer.Amount
	return nil
}

func (r *initiationReader) addGroup(line int, fields values) error {
	group, groupSum := Group{Line: line, Transfers: r.transfers}, r.groupSum
	_, hasSum := fields["CtrlSum"]
	r.transfers, r.groupSum, r.hasGroupSums = nil, 0, r.hasGroupSums && hasSum
	var idErr, accountErr, timeErr, otherErr error
	group.ID, idErr = fields.getID("PmtInfId")
	group.Debtor, accountErr = fields.getAccount("DbtrAcct")
	group.ExecutionTime, timeErr = parseTime("ReqdExctnDt", fields["ReqdExctnDt"]+fields["ReqdExctnDt/Dt"]+fields["ReqdExctnDt/DtTm"])
	switch method := fields["PmtMtd"]; {
	case method != "TRF" && method != "TRA":
		otherErr = fmt.Errorf("PmtMtd is %.20q, expected TRF or TRA", method)
	case len(r.failures) > 0: // The sum lacks the invalid transfers.
	case len(group.Transfers) == 0:
		otherErr = errors.New("PmtInf has no CdtTrfTxInf")
	default:
		otherErr = fields.checkControls(len(group.Transfers), groupSum, r.Currency)
	}
	r.Groups = append(r.Groups, group)
	return errors.Join(idErr, accountErr, timeErr, otherErr)
}

func (r *initiationReader) checkHeader(fields values) error {
	var idErr, timeErr, otherErr error
	r.MessageID, idErr = fields.getID("MsgId")
	r.CreationTime, timeErr = parseTime("CreDtTm", fields["CreDtTm"])
	_, hasSum := fields["CtrlSum"]
	switch r.HasControlSum = hasSum || r.hasGroupSums; {
	case len(r.failures) > 0:
	case len(r.Groups) == 0:
		otherErr = errors.New("the message has no PmtInf")
	case fields["NbOfTxs"] == "":
		otherErr = errors.New("NbOfTxs is missing")
	default:
		otherErr = fields.checkControls(r.transferCount, r.sum, r.Currency)
	}
	return errors.Join(idErr, timeErr, otherErr)
}
