package spreadsheet

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"slices"
)

// formulaRange is the cells of an array formula or a data table. Only the first holds the formula, and the others look like values.
type formulaRange struct {
	cellRange
	isOutdated bool
}

// recordFormulaRange notes the range of formula, the element of a cell, if it has one.
func (s *sheet) recordFormulaRange(formula xml.StartElement, hasResult bool) error {
	kind, cells := getAttribute(formula, "t"), getAttribute(formula, "ref")
	if (kind != "array" && kind != "dataTable") || cells == "" {
		return nil
	}
	results, err := parseRange(cells)
	if results.firstLine < results.lastLine || results.firstIndex < results.lastIndex {
		s.formulaRanges = append(s.formulaRanges, formulaRange{results, s.book.isPending || !hasResult})
	}
	return err
}

// checkSheet fails if a spreadsheet program may display other values than the sheet stores in the columns at fieldIndexes, although
// their cells do not show it.
func (s *sheet) checkSheet(fieldIndexes []int) error {
	const advice = "paste the values into a new workbook, or save the sheet as CSV UTF-8"
	if s.unknownFeature != "" {
		return fmt.Errorf("sheet %.40q has the element <%.40s>, whose effect on its cells is unknown; %s", s.name, s.unknownFeature, advice)
	}
	if s.isRefreshedOnLoad() {
		return fmt.Errorf("sheet %.40q has a pivot table or a query that is refreshed when the workbook opens; %s", s.name, advice)
	}
	for _, results := range s.formulaRanges {
		coversColumn := func(index int) bool { return results.containsCell(index, results.lastLine) }
		if (results.isOutdated || s.isVolatile(results.cellRange)) && slices.ContainsFunc(fieldIndexes, coversColumn) {
			return fmt.Errorf("the range from cell %s: %w", formatCellName(results.firstIndex, results.firstLine), ErrUncalculated)
		}
	}
	for _, empty := range s.emptyResults {
		if !slices.Contains(fieldIndexes, empty.firstIndex) || !s.isVolatile(empty) {
			continue
		}
		if err := s.checkFormulaResult(sheetCell{index: empty.firstIndex}, empty.firstLine); err != nil {
			return fmt.Errorf("cell %s: %w", formatCellName(empty.firstIndex, empty.firstLine), err)
		}
	}
	return nil
}

// isRefreshedOnLoad reports whether the sheet has a pivot table or a query, and the workbook refreshes any when it opens.
func (s *sheet) isRefreshedOnLoad() (isRefreshed bool) {
	parts := s.book.parts
	links, _ := parts.readRelationships(s.partName) // Most parts have none.
	for _, link := range links {
		if link.Type == "table" {
			tableLinks, _ := parts.readRelationships(link.Target)
			links = append(links, tableLinks...)
		}
	}
	if parts.findPart(links, "pivotTable", "") == "" && parts.findPart(links, "queryTable", "") == "" {
		return false
	}
	var visitElement func(*xml.Decoder, xml.StartElement) error
	visitElement = func(decoder *xml.Decoder, element xml.StartElement) error {
		isRefreshed = isRefreshed || !isFalse(cmp.Or(getAttribute(element, "refreshOnLoad"), "0"))
		if element.Name.Local != "connections" {
			return decoder.Skip()
		}
		return visitChildren(decoder, func(child xml.StartElement) error { return visitElement(decoder, child) })
	}
	for _, link := range slices.Concat(links, s.book.links) {
		if slices.Contains([]string{"queryTable", "pivotCacheDefinition", "connections"}, link.Type) &&
			parts.decodePart(link.Target, visitElement) != nil {
			return true
		}
	}
	return isRefreshed
}
