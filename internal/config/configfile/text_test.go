package configfile_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/nalora/nalora/internal/config/configfile"
)

func TestFilesWithByteOrderMarkDecode(t *testing.T) {
	for _, textEncoding := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		writeFile := func(text string) string {
			encoded, err := textEncoding.NewEncoder().Bytes([]byte(text))
			require.NoError(t, err)
			path := filepath.Join(t.TempDir(), "file")
			require.NoError(t, os.WriteFile(path, encoded, 0o600))
			return path
		}
		var fromTOML, fromJSON struct {
			Version int
			Name    string
		}
		require.NoError(t, configfile.DecodeFile(writeFile("name = 'Zürich'\r\n"), &fromTOML))
		require.NoError(t, configfile.DecodeJSONFile(writeFile(`{"version": 1, "name": "Zürich"}`), 1, &fromJSON))
		require.Equal(t, []string{"Zürich", "Zürich"}, []string{fromTOML.Name, fromJSON.Name})
	}
}

func TestOversizeFileIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, 1<<30))
	require.ErrorContains(t, configfile.DecodeFile(path, &struct{}{}), "exceeds the limit")
}
