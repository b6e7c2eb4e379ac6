package spreadsheet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCodePageIsDecodedOnlyWhereItIsUnambiguous(t *testing.T) {
	for data, expected := range map[string]string{
		"Gehalt M\xe4rz, Gr\xf6\xdfe\r\n": "Gehalt März, Größe\r\n",
		"2\xa0450,50\xa0\x80\r\n":         "2\u00a0450,50\u00a0€\r\n",
		"p\xe8re, caf\xe9\r\n":            "p\ufffdre, café\r\n",           // Czech has č there.
		"\xe2 \xec\xe0\xe5\r\n":           "\ufffd \ufffd\ufffd\ufffd\r\n", // Russian.
		"M\x84rz\r\n":                     "M\ufffdrz\r\n",                 // DOS.
		"\x80pfel\r":                      "\ufffdpfel\r",                  // Macintosh.
		"März, M\xe4rz\n":                 "März, M\ufffdrz\n",
		"\xff\xfea\x00\n\x00":             "a\n",
	} {
		decoded, err := decodeText([]byte(data), "")
		require.NoError(t, err)
		require.Equal(t, expected, string(decoded), "%q", data)
	}
}
