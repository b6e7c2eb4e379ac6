package configfile

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxFileBytes bounds a TOML or JSON file.
const maxFileBytes = 64 << 20

// ReadText returns the file at path as UTF-8 without a byte order mark, which editors and shells on Windows write.
func ReadText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxFileBytes+1))
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", path, maxFileBytes)
	}
	return text, err
}
