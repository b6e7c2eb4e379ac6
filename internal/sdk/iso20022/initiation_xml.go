package iso20022

import (
	"bufio"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/nalora/nalora/internal/sdk/spreadsheet"
)

const (
	amountPath, currencyPath = "Amt/InstdAmt", "Amt/InstdAmt/@Ccy"
	// maxIgnoredElements bounds Initiation.IgnoredElements.
	maxIgnoredElements = 64
)

// statusReportNames maps each readable message to the report that answers it.
var statusReportNames = map[string]string{"pain.001.001.03": "pain.002.001.03", "pain.001.001.09": "pain.002.001.10"}

// pathNode is an element that is read, or that contains one.
type pathNode struct {
	path     string
	children map[string]*pathNode
}

func buildPathTree(paths string) *pathNode {
	root := &pathNode{children: map[string]*pathNode{}}
	for path := range strings.FieldsSeq(paths) {
		node := root
		for name := range strings.SplitSeq(path, "/") {
			if node.children[name] == nil {
				node.children[name] = &pathNode{path: strings.TrimPrefix(node.path+"/"+name, "/"), children: map[string]*pathNode{}}
			}
			node = node.children[name]
		}
	}
	return root
}

var (
	headerPaths = buildPathTree("MsgId CreDtTm NbOfTxs CtrlSum")
	groupPaths  = buildPathTree(`PmtInfId PmtMtd NbOfTxs CtrlSum ReqdExctnDt/Dt ReqdExctnDt/DtTm
		DbtrAcct/Id/IBAN DbtrAcct/Id/Othr/Id DbtrAcct/Prxy/Id CdtTrfTxInf`)
	transferPaths = buildPathTree(`PmtId/InstrId PmtId/EndToEndId Amt/InstdAmt CdtrAcct/Id/IBAN CdtrAcct/Id/Othr/Id CdtrAcct/Prxy/Id
		RmtInf/Ustrd RmtInf/Strd/CdtrRefInf/Ref RmtInf/Strd/RfrdDocInf/Nb RmtInf/Strd/AddtlRmtInf`)
)

var errTooManyFailures = fmt.Errorf("stopped after %d invalid parts", maxReportedErrors)

// part collects the content of a header, a group or a transfer.
type part struct {
	fields     values
	remittance []string
}

// documentReader walks the elements of a message.
type documentReader struct {
	*initiationReader
	decoder  *xml.Decoder
	transfer part // It is reused for each transfer.
}

func (r *initiationReader) readDocument(input io.Reader) error {
	buffered := bufio.NewReader(input)
	prefix, _ := buffered.Peek(len(spreadsheet.ByteOrderMark)) // A later read repeats the error.
	hasByteOrderMark := slices.ContainsFunc([]string{spreadsheet.ByteOrderMark, "\xff\xfe", "\xfe\xff"},
		func(mark string) bool { return strings.HasPrefix(string(prefix), mark) })
	decoder := xml.NewDecoder(transform.NewReader(buffered, unicode.BOMOverride(transform.Nop)))
	decoder.CharsetReader = func(label string, input io.Reader) (io.Reader, error) {
		encoding, err := htmlindex.Get(label)
		// A byte order mark has selected the encoding. An editor that converts a file leaves its declaration unchanged.
		if err != nil || hasByteOrderMark || strings.HasPrefix(strings.ToLower(label), "utf-16") {
			return input, err
		}
		return encoding.NewDecoder().Reader(input), nil
	}
	reader := &documentReader{initiationReader: r, decoder: decoder, transfer: part{fields: values{}}}
	_, err := reader.visitChildren(reader.readRoot)
	if errors.Is(err, io.EOF) && r.MessageName == "" {
		return errors.New("the file has no XML element, expected a pain.001 message")
	} else if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// visitChildren consumes the current element, and returns its text. visitChild must consume each child.
func (r *documentReader) visitChildren(visitChild func(xml.StartElement) error) (string, error) {
	var text strings.Builder
	for {
		token, err := r.decoder.Token()
		switch token := token.(type) {
		case xml.StartElement:
			err = visitChild(token)
		case xml.CharData:
			if text.Len() > 0 || slices.ContainsFunc(token, func(character byte) bool { return character > ' ' }) {
				text.Write(token)
			}
		case xml.EndElement:
			return strings.Trim(text.String(), " \t\r\n"), nil
		}
		if err != nil {
			return "", err
		}
	}
}

func (r *documentReader) getLine() int {
	line, _ := r.decoder.InputPos()
	return line
}

func (r *documentReader) recordFailure(line int, err error) error {
	if err != nil {
		r.failures = append(r.failures, fmt.Errorf("line %d: %w", line, err))
	}
	if len(r.failures) >= maxReportedErrors {
		return errTooManyFailures
	}
	return nil
}

func (r *documentReader) readRoot(root xml.StartElement) error {
	if r.MessageName != "" {
		return fmt.Errorf("line %d: a second root element, expected one message in a file", r.getLine())
	}
	for name := range statusReportNames {
		if strings.Contains(root.Name.Space, name) && root.Name.Local == "Document" { // National profiles extend the name.
			r.MessageName = name
		}
	}
	if r.MessageName == "" {
		return fmt.Errorf("the root element is <%.40s> in the namespace %.100q, expected a <Document> of pain.001.001.03 or .09",
			root.Name.Local, root.Name.Space)
	}
	header, headerLine := part{fields: values{}}, r.getLine()
	var visitChild func(xml.StartElement) error
	isInMessage := false
	visitChild = func(child xml.StartElement) (err error) {
		switch line, name := r.getLine(), child.Name.Local; {
		case name == "CstmrCdtTrfInitn" && !isInMessage:
			isInMessage = true
			_, err = r.visitChildren(visitChild)
		case name == "GrpHdr":
			headerLine, err = line, r.readElement(&header, headerPaths, child)
		case name == "SplmtryData":
			r.recordIgnored(groupPaths, name)
			err = r.decoder.Skip()
		case name == "PmtInf":
			group := part{fields: values{}}
			if err = r.readElement(&group, groupPaths, child); err == nil {
				err = r.recordFailure(line, r.addGroup(line, group.fields))
			}
		default:
			err = fmt.Errorf("line %d: element <%.40s>, expected <GrpHdr> or <PmtInf> in one <CstmrCdtTrfInitn>", line, name)
		}
		return err
	}
	if _, err := r.visitChildren(visitChild); err != nil {
		return err
	}
	return r.recordFailure(headerLine, r.checkHeader(header.fields))
}

// readElement consumes element, which node describes, into target.
func (r *documentReader) readElement(target *part, node *pathNode, element xml.StartElement) error {
	if node.path == amountPath {
		target.fields[currencyPath] = ""
		for _, attribute := range element.Attr {
			if attribute.Name.Local == "Ccy" {
				target.fields[currencyPath] = attribute.Value
			}
		}
	}
	text, err := r.visitChildren(func(child xml.StartElement) error {
		next := node.children[child.Name.Local]
		switch {
		case next == nil && len(node.children) == 0:
			return fmt.Errorf("line %d: element <%.40s> inside the text of %s", r.getLine(), child.Name.Local, node.path)
		case next == nil:
			r.recordIgnored(node, child.Name.Local)
			return r.decoder.Skip()
		case next.path == "CdtTrfTxInf":
			return r.readTransfer(child)
		}
		return r.readElement(target, next, child)
	})
	_, isRepeated := target.fields[node.path]
	switch {
	case err != nil || (text == "" && len(node.children) > 0):
	case strings.HasPrefix(node.path, "RmtInf"):
		if text != "" {
			target.remittance = append(target.remittance, text)
		}
	case isRepeated:
		return fmt.Errorf("line %d: a second %s, expected one", r.getLine(), node.path)
	default:
		target.fields[node.path] = text
	}
	return err
}

func (r *documentReader) recordIgnored(parent *pathNode, name string) {
	if parent.path != "" {
		name = parent.path + "/" + name
	}
	if parent != headerPaths && len(r.IgnoredElements) < maxIgnoredElements && !slices.Contains(r.IgnoredElements, name) {
		r.IgnoredElements = append(r.IgnoredElements, name)
	}
}

func (r *documentReader) readTransfer(element xml.StartElement) error {
	line := r.getLine()
	if r.transferCount++; r.transferCount > r.maxTransfers {
		return fmt.Errorf("line %d: the limit is %d transfers, so split the message", line, r.maxTransfers)
	}
	clear(r.transfer.fields)
	r.transfer.remittance = r.transfer.remittance[:0]
	if err := r.readElement(&r.transfer, transferPaths, element); err != nil {
		return err
	}
	return r.recordFailure(line, r.addTransfer(line, r.transfer.fields, r.transfer.remittance))
}
