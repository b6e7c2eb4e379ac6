package spreadsheet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// Column describes a column that a header can name.
type Column struct {
	Names      []string // In the form of NormalizeName. Errors use the first.
	IsRequired bool
	// IsSynonym, if not nil, accepts other headings. They count only if the header has none of Names.
	IsSynonym func(heading string) bool
	// IsValue, if not nil, recognizes text that only this column's cells resemble. It selects among several matching
	// headings, and reveals rows that are above the header or inside a quoted cell.
	IsValue func(cell string) bool
}

// NormalizeName returns the letters and digits of name in lower case.
func NormalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// findFields returns the indexes of the cells of header that best name c. below are the first records under header.
func (c Column) findFields(header record, below []record) (bestIndexes []int) {
	const rankSynonym, rankName, rankHasValues = 1, 2, 4
	bestRank := rankSynonym
	for index, heading := range header.cells {
		rank := 0
		if slices.Contains(c.Names, NormalizeName(heading)) {
			rank = rankName
		} else if c.IsSynonym != nil && c.IsSynonym(heading) {
			rank = rankSynonym
		}
		hasValue := func(row record) bool { return c.IsValue(getCell(row.cells, index)) }
		if rank > 0 && c.IsValue != nil && slices.ContainsFunc(below, hasValue) {
			rank += rankHasValues
		}
		if rank > bestRank {
			bestRank, bestIndexes = rank, nil
		}
		if rank == bestRank {
			bestIndexes = append(bestIndexes, index)
		}
	}
	return bestIndexes
}

// headerCandidate is a line of a source, matched against the columns.
type headerCandidate struct {
	Table
	missingNames []string // The required columns that the line does not name.
	ambiguity    error
}

func matchHeader(from source, lineIndex int, columns []Column) *headerCandidate {
	header := from.sample[lineIndex]
	candidate := &headerCandidate{Table: Table{source: from, header: header, isValue: isDigits}}
	for _, column := range columns {
		indexes := append(column.findFields(header, from.sample[lineIndex+1:]), -1)
		candidate.fieldIndexes = append(candidate.fieldIndexes, indexes[0])
		if len(indexes) > 2 {
			candidate.ambiguity = fmt.Errorf("the header has two %s columns, %q and %q; rename one",
				column.Names[0], header.cells[indexes[0]], header.cells[indexes[1]])
		}
		if column.IsRequired && indexes[0] < 0 {
			candidate.missingNames = append(candidate.missingNames, column.Names[0])
		}
		if column.IsValue != nil {
			candidate.isValue = column.IsValue
		}
	}
	for index, heading := range header.cells {
		if isFilled(heading) {
			candidate.namedFieldCount = index + 1
		}
	}
	return candidate
}

// findHeader returns the first line of from that names the most required columns, or nil if from is empty.
func findHeader(from source, columns []Column) (best *headerCandidate) {
	for lineIndex := range min(len(from.sample), maxTitleLines+1) {
		if candidate := matchHeader(from, lineIndex, columns); best == nil || len(candidate.missingNames) < len(best.missingNames) {
			best = candidate
		}
	}
	return best
}

func findTable(sources []source, columns []Column) (*Table, error) {
	var candidates []*headerCandidate
	for _, from := range sources {
		if candidate := findHeader(from, columns); candidate != nil {
			candidates = append(candidates, candidate)
		}
	}
	if len(candidates) == 0 {
		return nil, errors.New("no header: the file is empty")
	}
	slices.SortStableFunc(candidates, func(a, b *headerCandidate) int {
		return cmp.Or(len(a.missingNames)-len(b.missingNames), b.namedFieldCount-a.namedFieldCount)
	})
	best := candidates[0]
	if len(best.missingNames) > 0 {
		return nil, best.describeMissingColumns()
	}
	if best.source.sheetName != "" && len(candidates) > 1 && len(candidates[1].missingNames) == 0 {
		return nil, fmt.Errorf("the sheets %q and %q both have the required columns; select one with --sheet",
			best.source.sheetName, candidates[1].source.sheetName)
	}
	return &best.Table, cmp.Or(best.ambiguity, best.checkTitles(columns))
}

func (c *headerCandidate) describeMissingColumns() error {
	missing := strings.Join(c.missingNames, " and ")
	if slices.Max(c.fieldIndexes) >= 0 {
		return fmt.Errorf("line %d: the header has no %s column among %.40q; rename the right one",
			c.header.line, missing, c.header.cells[:min(c.namedFieldCount, maxReportedErrors)])
	}
	return fmt.Errorf("no header with the columns %s in the first %d lines; add it, or move it above the rows", missing, maxTitleLines+1)
}

// checkTitles fails if a line above the header fills the required columns as a row does.
func (t *Table) checkTitles(columns []Column) error {
	for _, title := range t.source.sample[:t.header.line-1] {
		var cells []string
		for index, column := range columns {
			if column.IsRequired {
				cells = append(cells, getCell(title.cells, t.fieldIndexes[index]))
			}
		}
		if !slices.Contains(cells, "") && slices.ContainsFunc(cells, t.isValue) {
			return fmt.Errorf("line %d is a row, but the header is below it on line %d; move the header to the top",
				title.line, t.header.line)
		}
	}
	return nil
}
