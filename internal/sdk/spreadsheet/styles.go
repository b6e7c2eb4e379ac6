package spreadsheet

import (
	"cmp"
	"encoding/xml"
	"errors"
	"strings"
)

// stylesPart is the XML of the styles.
type stylesPart struct {
	Formats       []formatElement `xml:"numFmts>numFmt"`
	IndexedColors []colorElement  `xml:"colors>indexedColors>rgbColor"`
	FontList      struct {
		Fonts []fontElement `xml:"font"`
		Other xml.Name      `xml:",any"`
	} `xml:"fonts"`
	FillList struct {
		Fills []fillElement `xml:"fill"`
		Other xml.Name      `xml:",any"`
	} `xml:"fills"`
	StyleList struct {
		Styles []struct {
			FormatID  int  `xml:"numFmtId,attr"`
			FontIndex uint `xml:"fontId,attr"`
			FillIndex uint `xml:"fillId,attr"`
		} `xml:"xf"`
		Other *struct{} `xml:",any"` // It could hold a style, and shift the indexes of the later ones.
	} `xml:"cellXfs"`
	OverrideList struct {
		Overrides []overrideElement `xml:"dxf"`
		Other     xml.Name          `xml:",any"`
	} `xml:"dxfs"`
}

// overrideElement is the style that a conditional format applies.
type overrideElement struct {
	Format formatElement `xml:"numFmt"`
	Font   fontElement   `xml:"font"`
	Fill   fillElement   `xml:"fill"`
}

func (o *overrideElement) changesContent() bool {
	return o.Font.isStruck() || (o.Format.Code != "" && !strings.EqualFold(o.Format.Code, generalFormat))
}

type fillElement struct {
	Pattern struct {
		Type       string        `xml:"patternType,attr"`
		Foreground *colorElement `xml:"fgColor"`
		Background *colorElement `xml:"bgColor"`
	} `xml:"patternFill"`
	GradientColors []colorElement `xml:"gradientFill>stop>color"`
}

type formatElement struct {
	ID   int    `xml:"numFmtId,attr"`
	Code string `xml:"formatCode,attr"`
}

type valueElement struct {
	Value string `xml:"val,attr"`
}

type fontElement struct {
	Strike   *valueElement `xml:"strike"`
	Size     valueElement  `xml:"sz"`
	Position valueElement  `xml:"vertAlign"`
	Color    *colorElement `xml:"color"`
}

func isFalse(attribute string) bool { return attribute == "0" || attribute == "false" }

func (f fontElement) isStruck() bool { return f.Strike != nil && !isFalse(f.Strike.Value) }

// styleSheet has the styles of a workbook.
type styleSheet struct {
	styles    []*cellStyle // At least one.
	overrides []overrideElement
	palette   palette
	// unknownFeature names an element in a list of fonts, fills or overrides that could shift the indexes of the later ones.
	unknownFeature string
}

// readStyles reads the part name, which is empty if the workbook has no styles.
func readStyles(parts archive, name string) (result styleSheet, err error) {
	var part stylesPart
	if name != "" {
		err = parts.unmarshalPart(name, &part)
	}
	if err == nil && part.StyleList.Other != nil {
		err = errors.New("its list of styles has an element other than <xf>")
	}
	customCodes := map[int]string{}
	for _, format := range part.Formats {
		customCodes[format.ID] = format.Code
	}
	for _, entry := range part.StyleList.Styles {
		style := newCellStyle(entry.FormatID, customCodes[entry.FormatID])
		if fonts := part.FontList.Fonts; entry.FontIndex < uint(len(fonts)) {
			style.font, style.isStruck = fonts[entry.FontIndex], fonts[entry.FontIndex].isStruck()
		}
		if fills := part.FillList.Fills; entry.FillIndex < uint(len(fills)) {
			style.fill = fills[entry.FillIndex]
		}
		result.styles = append(result.styles, style)
	}
	if len(result.styles) == 0 {
		result.styles = append(result.styles, newCellStyle(0, ""))
	}
	result.overrides, result.palette.indexedColors = part.OverrideList.Overrides, part.IndexedColors
	result.unknownFeature = cmp.Or(part.FontList.Other.Local, part.FillList.Other.Local, part.OverrideList.Other.Local)
	return result, err
}
