package spreadsheet

// EscapeText returns a cell that a spreadsheet keeps as text. A non-empty value gets a leading
// apostrophe, because formulas, numbers and dates (=1+1, 007, MAR1, TRUE) have no common shape.
// Removing the first character restores the value.
func EscapeText(value string) string {
	if value == "" {
		return ""
	}
	return "'" + value
}
