package spreadsheet

import (
	"cmp"
	"encoding/hex"
	"encoding/xml"
	"strings"

	"github.com/xuri/excelize/v2"
)

const (
	black, white = "000000", "FFFFFF"
	// minColorDistance is the least difference in one of red, green and blue at which text is legible on a background.
	minColorDistance = 32
	// systemColorIndex is the first index after the palette. Its color and the later ones are the automatic color.
	systemColorIndex = 64
)

// themeColorNames has the elements of a theme's color scheme, in the order of their indexes.
var themeColorNames = strings.Fields("lt1 dk1 lt2 dk2 accent1 accent2 accent3 accent4 accent5 accent6 hlink folHlink")

type colorElement struct {
	RGB          string  `xml:"rgb,attr"`
	ThemeIndex   *uint   `xml:"theme,attr"`
	PaletteIndex *uint   `xml:"indexed,attr"`
	Tint         float64 `xml:"tint,attr"`
}

type themePart struct {
	Scheme struct {
		Colors []struct {
			XMLName xml.Name
			RGB     valueElement `xml:"srgbClr"`
			System  struct {
				LastColor string `xml:"lastClr,attr"`
			} `xml:"sysClr"`
		} `xml:",any"`
	} `xml:"themeElements>clrScheme"`
}

// palette resolves the colors of a workbook to six hexadecimal digits.
type palette struct {
	themeColors   map[string]string
	indexedColors []colorElement // Replace the default ones.
}

// readThemeColors reads the part name, if it exists.
func readThemeColors(parts archive, name string) (colors map[string]string, err error) {
	var theme themePart
	if parts[normalizePartName(name)] != nil {
		err = parts.unmarshalPart(name, &theme)
	}
	colors = map[string]string{"lt1": white, "dk1": black}
	for _, color := range theme.Scheme.Colors {
		colors[color.XMLName.Local] = cmp.Or(color.RGB.Value, color.System.LastColor, colors[color.XMLName.Local])
	}
	return colors, err
}

// resolveColor returns automatic if color is nil or automatic, and "" if it is undefined.
func (p palette) resolveColor(color *colorElement, automatic string) string {
	var digits string
	switch {
	case color == nil:
		return automatic
	case color.ThemeIndex != nil:
		if *color.ThemeIndex < uint(len(themeColorNames)) {
			digits = p.themeColors[themeColorNames[*color.ThemeIndex]]
		}
	case color.RGB != "":
		digits = color.RGB
	case color.PaletteIndex != nil && *color.PaletteIndex == systemColorIndex+1:
		digits = white // The system's background.
	case color.PaletteIndex == nil || *color.PaletteIndex >= systemColorIndex:
		return automatic
	case *color.PaletteIndex < uint(len(p.indexedColors)):
		digits = p.indexedColors[*color.PaletteIndex].RGB
	default:
		digits = excelize.IndexedColorMapping[*color.PaletteIndex]
	}
	if len(digits) < len(black) {
		return ""
	}
	digits = excelize.ThemeColor(digits[len(digits)-len(black):], color.Tint)
	return digits[len(digits)-len(black):]
}

// hasContrast is false if either color is undefined.
func hasContrast(textColor, backgroundColor string) bool {
	channels, err := hex.DecodeString(textColor + backgroundColor)
	if err != nil || len(channels) != 6 {
		return false
	}
	for index, channel := range channels[:3] {
		if other := channels[3+index]; max(channel, other)-min(channel, other) >= minColorDistance {
			return true
		}
	}
	return false
}
