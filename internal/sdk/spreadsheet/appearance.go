package spreadsheet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
)

const minFontPoints = 4

var (
	errStruckThrough = errors.New("it is struck through; delete the row, or remove the strikethrough")
	errNoContrast    = errors.New("its text has the color of its background, or an undefined one; delete the row, or make the text legible")
	errHidingRule    = errors.New("a conditional format can change its number format, hide it or strike it through; remove that rule")
)

// conditionalFormat is a rule with its ranges. Its condition is not evaluated, so it can apply to any of their cells.
type conditionalFormat struct {
	overrideElement
	ranges     []cellRange
	hidesValue bool // A data bar or an icon replaces the value.
}

func (r cellRange) containsCell(index, line int) bool {
	return r.firstLine <= line && line <= r.lastLine && r.firstIndex <= index && index <= r.lastIndex
}

func containsCell(ranges []cellRange, index, line int) bool {
	return slices.ContainsFunc(ranges, func(r cellRange) bool { return r.containsCell(index, line) })
}

// listBackgrounds returns the colors that fill can put behind text.
func (p palette) listBackgrounds(fill fillElement) (colors []string) {
	for index := range fill.GradientColors {
		colors = append(colors, p.resolveColor(&fill.GradientColors[index], white))
	}
	switch pattern := fill.Pattern; {
	case len(colors) > 0:
		return colors
	case pattern.Type == "solid":
		return []string{p.resolveColor(pattern.Foreground, black)}
	case pattern.Type == "" || pattern.Type == "none":
		return []string{white}
	}
	return []string{p.resolveColor(fill.Pattern.Background, white)}
}

// checkFont fails unless text in font, in a cell with style, is legible on backgrounds and reads as it is stored.
func (p palette) checkFont(font fontElement, style *cellStyle, backgrounds []string) error {
	color := p.resolveColor(cmp.Or(style.formatColor, font.Color), black)
	points, err := strconv.ParseFloat(font.Size.Value, 64)
	switch {
	case font.isStruck():
		return errStruckThrough
	case slices.ContainsFunc(backgrounds, func(background string) bool { return !hasContrast(color, background) }):
		return errNoContrast
	case err == nil && points < minFontPoints:
		return fmt.Errorf("its font size is %g, expected at least %d; delete the row, or make the text legible", points, minFontPoints)
	}
	return nil
}

// checkRule fails if rule can make a cell with style illegible, or change what it says.
func (p palette) checkRule(rule *conditionalFormat, style *cellStyle) error {
	backgrounds, font := p.listBackgrounds(style.fill), rule.Font
	// The solid fill of a rule is its background color.
	if color := cmp.Or(rule.Fill.Pattern.Background, rule.Fill.Pattern.Foreground); color != nil {
		backgrounds = []string{p.resolveColor(color, white)}
	} else if len(rule.Fill.GradientColors) > 0 {
		backgrounds = p.listBackgrounds(rule.Fill)
	}
	font.Color = cmp.Or(font.Color, style.font.Color)
	if rule.hidesValue || rule.changesContent() || p.checkFont(font, style, backgrounds) != nil {
		return errHidingRule
	}
	return nil
}

// styleAppearance is the result of the checks that depend only on a cell's style.
type styleAppearance struct {
	fontErr      error
	hidingRanges []cellRange
}

// checkAppearance fails if the font, the fill or a conditional format of cell hides its text or marks it as void.
func (s *sheet) checkAppearance(cell sheetCell, line int) error {
	colors, style := s.book.palette, cell.style
	appearance, isKnown := s.appearances[style]
	if !isKnown {
		appearance.fontErr = colors.checkFont(style.font, style, colors.listBackgrounds(style.fill))
		for _, rule := range s.conditionalFormats {
			if colors.checkRule(rule, style) != nil {
				appearance.hidingRanges = append(appearance.hidingRanges, rule.ranges...)
			}
		}
		s.appearances[style] = appearance
	}
	if containsCell(appearance.hidingRanges, cell.index, line) {
		return errHidingRule
	}
	for _, font := range cell.listRunFonts() {
		if position := font.Position.Value; position != "" && position != "baseline" {
			return fmt.Errorf("part of its text is a %.20s; write it as plain text", position)
		}
		if err := colors.checkFont(font, style, colors.listBackgrounds(style.fill)); err != nil {
			return err
		}
	}
	return appearance.fontErr
}

// checkStrikethrough fails if any visible cell of row is struck through, because a row is often cancelled by its name alone.
func (s *sheet) checkStrikethrough(row record) error {
	for _, cell := range row.stored {
		if cell.value == "" || !isFilled(cell.value) || s.isColumnHidden(cell.index) {
			continue
		}
		if cell.style.isStruck || slices.ContainsFunc(cell.listRunFonts(), fontElement.isStruck) {
			return fmt.Errorf("cell %s: %w", formatCellName(cell.index, row.line), errStruckThrough)
		}
		if containsCell(s.struckRanges, cell.index, row.line) {
			return fmt.Errorf("cell %s: %w", formatCellName(cell.index, row.line), errHidingRule)
		}
	}
	return nil
}
