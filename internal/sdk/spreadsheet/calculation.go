package spreadsheet

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/xuri/excelize/v2"
)

const (
	// calculationTimeout bounds the confirmation of a workbook's formulas. Each formula adds timeoutPerFormula, so only those
	// that read large ranges exhaust it.
	calculationTimeout = 10 * time.Second
	timeoutPerFormula  = time.Millisecond
)

var (
	// ErrUncalculated marks a formula whose displayed result the file does not hold.
	ErrUncalculated = errors.New("its formula has no current result in the file; " +
		"recalculate the workbook in a spreadsheet program (in LibreOffice: Recalculate Hard) and save it, or write values instead" +
		"; if it can depend on TODAY or NOW, paste its values")
	// ErrCalculationTimeout is an ErrUncalculated that ends VisitRows.
	ErrCalculationTimeout = fmt.Errorf("calculating the workbook takes more than %s, so %w", calculationTimeout, ErrUncalculated)

	volatilePattern = regexp.MustCompile(`\b(TODAY|NOW|RAND|RANDARRAY|RANDBETWEEN)\(`)
)

// calculationElement is the XML of a workbook's calculation settings.
type calculationElement struct {
	CalculatesOnLoad bool   `xml:"fullCalcOnLoad,attr"`
	EngineVersion    string `xml:"calcId,attr"`
	IsCompleted      string `xml:"calcCompleted,attr"`
	Mode             string `xml:"calcMode,attr"`
	CalculatesOnSave string `xml:"calcOnSave,attr"`
}

// isPending reports whether the stored results can be outdated.
func (c calculationElement) isPending() bool {
	return c.CalculatesOnLoad || c.EngineVersion == "0" || isFalse(c.IsCompleted) || (c.Mode == "manual" && isFalse(c.CalculatesOnSave))
}

func requestsCalculation(element xml.StartElement) bool {
	return element.Name.Local == "sheetCalcPr" && !isFalse(cmp.Or(getAttribute(element, "fullCalcOnLoad"), "0"))
}

// hasPendingSheet reports whether sheets have formulas, and any sheet of the workbook requests a calculation.
func (w *workbook) hasPendingSheet(sheets []*sheet) (isPending bool) {
	if !slices.ContainsFunc(sheets, func(s *sheet) bool { return s.hasFormulas }) {
		return false
	}
	for _, entry := range w.Sheets {
		if index := slices.IndexFunc(sheets, func(s *sheet) bool { return s.name == entry.Name }); index >= 0 {
			isPending = isPending || sheets[index].isPending
			continue
		}
		err := w.parts.decodePart(w.getTarget(entry.RelationshipID), func(decoder *xml.Decoder, _ xml.StartElement) error {
			return visitChildren(decoder, func(child xml.StartElement) error {
				isPending = isPending || requestsCalculation(child)
				return decoder.Skip()
			})
		})
		isPending = isPending || err != nil
	}
	return isPending
}

// recordFormula marks cell, which is in the last line and has element with text.
func (s *sheet) recordFormula(cell *sheetCell, element xml.StartElement, text string) {
	s.hasFormulas, cell.isFormula = true, true
	if isSharedCopy := text == "" && getAttribute(element, "si") != ""; s.book.checksDisplay && !isSharedCopy {
		s.formulas = append(s.formulas, newCellFormula(strings.ToLower(s.name), element, text, cell.index, s.lastLine))
	}
}

// calculateCell returns the result of a formula. The library cannot be interrupted, so a calculation outlives its timeout.
func (w *workbook) calculateCell(sheetName, cellName string) (string, error) {
	calculator, err := w.getCalculator()
	if err != nil {
		return "", err
	}
	if w.calculationTime >= calculationTimeout {
		return "", ErrCalculationTimeout
	}
	var result string
	startedAt, done := time.Now(), make(chan error, 1)
	go func() {
		var err error
		result, err = calculator.CalcCellValue(sheetName, cellName, excelize.Options{RawCellValue: true})
		done <- err
	}()
	select {
	case err := <-done:
		w.calculationTime += time.Since(startedAt) - timeoutPerFormula
		return result, err
	case <-time.After(calculationTimeout - w.calculationTime):
		w.calculationTime = calculationTimeout
		return "", ErrCalculationTimeout
	}
}

// checkFormulaResult accepts a stored result that can be outdated only if calculating the formula confirms it.
func (s *sheet) checkFormulaResult(cell sheetCell, line int) error {
	if s.book.unsupportedCells.overlapsRange(strings.ToLower(s.name), cellRange{line, line, cell.index, cell.index}) {
		return ErrUncalculated
	}
	expected := cell.value
	result, err := s.book.calculateCell(s.name, formatCellName(cell.index, line))
	if errors.Is(err, ErrCalculationTimeout) {
		return err
	}
	if err == nil && cell.kind == kindNumber {
		if result, err = parseStoredNumber(result); err == nil {
			expected, err = parseStoredNumber(expected)
		}
	}
	if err != nil || result != expected {
		return ErrUncalculated
	}
	return nil
}
