package spreadsheet

import (
	"cmp"
	"fmt"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// decodeText converts data to UTF-8. A byte order mark overrides encodingName, which is UTF-8 if it is empty. Each invalid
// byte becomes utf8.RuneError.
func decodeText(data []byte, encodingName string) ([]byte, error) {
	encoding, err := htmlindex.Get(cmp.Or(encodingName, "utf-8"))
	if err != nil {
		return nil, fmt.Errorf("--encoding is %.40q, expected a name such as windows-1252, windows-1251 or utf-16le", encodingName)
	}
	decoded, _, err := transform.Bytes(unicode.BOMOverride(encoding.NewDecoder()), data)
	return decoded, err
}
