package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/nalora/nalora/internal/sdk/spreadsheet"
	"github.com/nalora/nalora/internal/storage/atomicfile"
)

// checkReplaceable fails unless path is absent, empty, or an earlier output of the same command, which
// starts with one of headers. A mistyped --output therefore destroys no key and no input.
func checkReplaceable(path string, headers ...string) error {
	return checkFlagReplaceable("--output", path, headers...)
}

// checkFlagReplaceable is checkReplaceable for the path that the flag flagName sets.
func checkFlagReplaceable(flagName, path string, headers ...string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; pass another %s", path, flagName)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	firstLine, err := spreadsheet.ReadFirstLine(file)
	startsFile := func(header string) bool { return strings.HasPrefix(firstLine, header) }
	if err != nil || info.Size() == 0 || slices.ContainsFunc(headers, startsFile) {
		return err
	}
	return fmt.Errorf("%s exists and is not an output of this command; move it, or pass another %s", path, flagName)
}

// replaceFile atomically creates or replaces the file at path, with mode 0600, unless writeContent fails.
func replaceFile(path string, writeContent func(io.Writer) error) error {
	return atomicfile.Write(atomicfile.ResolveLinks(path), 0o600, writeContent)
}
