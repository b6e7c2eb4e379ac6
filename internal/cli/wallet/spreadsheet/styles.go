package spreadsheet

import (
	"errors"
	"strconv"
	"strings"
)

// stylesPart is the XML of the styles.
type stylesPart struct {
	Formats   []formatElement `xml:"numFmts>numFmt"`
	Fonts     []fontElement   `xml:"fonts>font"`
	StyleList struct {
		Styles []struct {
			FormatID  int  `xml:"numFmtId,attr"`
			FontIndex uint `xml:"fontId,attr"`
		} `xml:"xf"`
		Other *struct{} `xml:",any"` // It could hold a style, and shift the indexes of the later ones.
	} `xml:"cellXfs"`
	Overrides []struct {
		Format formatElement `xml:"numFmt"`
		Font   fontElement   `xml:"font"`
	} `xml:"dxfs>dxf"`
}

type formatElement struct {
	ID   int    `xml:"numFmtId,attr"`
	Code string `xml:"formatCode,attr"`
}

type fontElement struct {
	Strike *struct {
		Value string `xml:"val,attr"`
	} `xml:"strike"`
}

func (f fontElement) isStruck() bool {
	return f.Strike != nil && f.Strike.Value != "0" && f.Strike.Value != "false"
}

// styleSheet has the styles of a workbook.
type styleSheet struct {
	styles []*cellStyle // At least one.
	// contentOverrideIDs name the styles of conditional formats that set a number format or strike through.
	contentOverrideIDs []string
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
		style.isStruck = entry.FontIndex < uint(len(part.Fonts)) && part.Fonts[entry.FontIndex].isStruck()
		result.styles = append(result.styles, style)
	}
	if len(result.styles) == 0 {
		result.styles = append(result.styles, newCellStyle(0, ""))
	}
	for index, override := range part.Overrides {
		if code := override.Format.Code; override.Font.isStruck() || (code != "" && !strings.EqualFold(code, generalFormat)) {
			result.contentOverrideIDs = append(result.contentOverrideIDs, strconv.Itoa(index))
		}
	}
	return result, err
}
