package iso20022

import (
	"bufio"
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/nalora/nalora/protocol"
)

// The starts of the files that this package writes.
const (
	StatusReportHeader = xml.Header + "<!-- Nalora status report -->\n"
	StatementHeader    = xml.Header + "<!-- Nalora statement -->\n"
)

const (
	namespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"
	bufferBytes     = 64 << 10
	// maxAmountDigits and maxAmountDecimals are the limits of the standard's type for amounts.
	maxAmountDigits, maxAmountDecimals = 18, 5
)

// xmlWriter writes elements in the order of its calls. A path such as Id/IBAN stands for nested elements. It keeps its first error
// for flush.
type xmlWriter struct {
	buffer *bufio.Writer
	err    error
}

func newXMLWriter(output io.Writer) *xmlWriter {
	return &xmlWriter{buffer: bufio.NewWriterSize(output, bufferBytes)}
}

func (w *xmlWriter) writeRaw(parts ...string) {
	for _, part := range parts {
		_, _ = w.buffer.WriteString(part)
	}
}

// startDocument writes header, and the start of a message of the type messageName up to the end of its group header.
func (w *xmlWriter) startDocument(header, messageName, rootName string, now time.Time) (messageID string) {
	messageID = rand.Text()
	w.writeRaw(header, `<Document xmlns="`, namespacePrefix, messageName, "\">\n<", rootName, ">\n<GrpHdr>")
	w.writeText("MsgId", messageID)
	w.writeTime("CreDtTm", now.Truncate(time.Second))
	w.writeRaw("</GrpHdr>\n")
	return messageID
}

func (w *xmlWriter) open(path string) {
	for name := range strings.SplitSeq(path, "/") {
		w.writeRaw("<", name, ">")
	}
}

func (w *xmlWriter) close(path string) {
	for end := len(path); end > 0; {
		start := strings.LastIndexByte(path[:end], '/')
		w.writeRaw("</", path[start+1:end], ">")
		end = start
	}
}

// writeText omits the element if text is empty, which no type of the standard admits.
func (w *xmlWriter) writeText(path, text string) {
	if text != "" {
		w.open(path)
		_ = xml.EscapeText(w.buffer, []byte(text))
		w.close(path)
	}
}

func (w *xmlWriter) writeTime(path string, instant time.Time) {
	w.writeText(path, instant.Format(time.RFC3339Nano))
}

// writeAmount writes the single element name.
func (w *xmlWriter) writeAmount(name string, minorUnits uint64, currency protocol.Currency) {
	number := formatDecimal(minorUnits, currency)
	if digitCount := len(strings.Replace(number, ".", "", 1)); digitCount > maxAmountDigits && w.err == nil {
		w.err = fmt.Errorf("the amount %s has %d digits, and ISO 20022 admits %d", number, digitCount, maxAmountDigits)
	}
	w.writeRaw("<", name, ` Ccy="`, currency.Code, `">`, number, "</", name, ">")
}

func (w *xmlWriter) flush() error {
	if w.err != nil {
		return w.err
	}
	return w.buffer.Flush()
}

func formatDecimal(minorUnits uint64, currency protocol.Currency) string {
	number, _, _ := strings.Cut(currency.FormatAmount(minorUnits), " ")
	return number
}

// isXMLText reports whether XML 1.0 can hold text.
func isXMLText(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool {
		return (character < ' ' && !strings.ContainsRune("\t\n\r", character)) || character == 0xfffe || character == 0xffff
	})
}

// SelectCurrency returns the currency of a message on a network with currency. XXX is the standard's code for none.
func SelectCurrency(currency protocol.Currency) (protocol.Currency, error) {
	if currency.IsZero() {
		return protocol.Currency{Code: "XXX"}, nil
	}
	if len(currency.Code) != len("XXX") || currency.Decimals > maxAmountDecimals {
		return currency, fmt.Errorf("the network's currency is %s with %d decimals, and ISO 20022 admits 3 letters and at most %d decimals",
			currency.Code, currency.Decimals, maxAmountDecimals)
	}
	return currency, nil
}
