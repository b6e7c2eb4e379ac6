package spreadsheet

import (
	"cmp"
	"encoding/xml"
	"slices"
	"strings"
)

var (
	// inertElements are the parts of a sheet, and of its extensions, that do not change what a cell displays.
	inertElements = strings.Fields(`sheetPr dimension sheetViews sheetFormatPr sheetProtection protectedRanges scenarios autoFilter
		sortState dataConsolidate customSheetViews phoneticPr dataValidations hyperlinks printOptions pageMargins pageSetup
		rowBreaks colBreaks customProperties cellWatches ignoredErrors smartTags drawing legacyDrawing legacyDrawingHF drawingHF picture
		oleObjects controls webPublishItems tableParts sparklineGroups slicerList timelineRefs webExtensions PLV`)
	// containerElements hold further parts.
	containerElements = []string{"extLst", "ext", "AlternateContent", "Choice", "Fallback", "conditionalFormattings"}
)

// conditionalFormattingElement has both forms of a list of rules. That of an extension has its styles and ranges as elements.
type conditionalFormattingElement struct {
	Ranges          string `xml:"sqref,attr"`
	ExtensionRanges string `xml:"sqref"`
	Rules           []struct {
		OverrideIndex *uint           `xml:"dxfId,attr"`
		Override      overrideElement `xml:"dxf"`
		DataBar       graphicElement  `xml:"dataBar"`
		IconSet       graphicElement  `xml:"iconSet"`
	} `xml:"cfRule"`
}

type graphicElement struct {
	ShowsValue string `xml:"showValue,attr"`
}

// decodeFeature consumes a part of the sheet other than its cells, and records it if its effect on them is unknown.
func (s *sheet) decodeFeature(decoder *xml.Decoder, element xml.StartElement) error {
	switch name := element.Name.Local; {
	case name == "conditionalFormatting":
		return s.decodeConditionalFormat(decoder, element)
	case slices.Contains(containerElements, name):
		return visitChildren(decoder, func(child xml.StartElement) error { return s.decodeFeature(decoder, child) })
	case name == "headerFooter":
		return visitChildren(decoder, func(xml.StartElement) error {
			text, err := readText(decoder)
			s.pageText += text + "\t"
			return err
		})
	case name == "sheetCalcPr":
		s.isPending = requestsCalculation(element)
	case !slices.Contains(inertElements, name):
		s.unknownFeature = name
	}
	return decoder.Skip()
}

func (s *sheet) decodeConditionalFormat(decoder *xml.Decoder, element xml.StartElement) error {
	var list conditionalFormattingElement
	if err := decoder.DecodeElement(&list, &element); err != nil {
		return err
	}
	var ranges []cellRange
	for text := range strings.FieldsSeq(cmp.Or(list.Ranges, list.ExtensionRanges)) {
		conditional, err := parseRange(strings.ReplaceAll(text, "$", ""))
		if err != nil {
			return err
		}
		ranges = append(ranges, conditional)
	}
	for _, entry := range list.Rules {
		rule := &conditionalFormat{
			overrideElement: entry.Override, ranges: ranges,
			hidesValue: isFalse(entry.DataBar.ShowsValue) || isFalse(entry.IconSet.ShowsValue),
		}
		if index := entry.OverrideIndex; index != nil && *index < uint(len(s.book.overrides)) {
			rule.overrideElement = s.book.overrides[*index]
		}
		if s.conditionalFormats = append(s.conditionalFormats, rule); rule.Font.isStruck() {
			s.struckRanges = append(s.struckRanges, ranges...)
		}
	}
	return nil
}
