package main

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var tagPattern = regexp.MustCompile(`codec\.Tag\{Domain: "(..)", Version: (\d+)\}`)

// Two formats with one tag could share an encoding, so that a signature of one would be valid for the other.
func TestTagsAreUniqueAndDocumented(t *testing.T) {
	repository := os.DirFS("../..")
	reference, err := fs.ReadFile(repository, "docs/reference/formats.md")
	require.NoError(t, err)
	pathsByDomain := map[string]string{}
	require.NoError(t, fs.WalkDir(repository, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, path)
		for _, match := range tagPattern.FindAllStringSubmatch(string(source), -1) {
			domain, version := match[1], match[2]
			require.Empty(t, pathsByDomain[domain], "%s also uses the tag %s", path, domain)
			require.True(t, strings.Contains(string(reference), "`"+domain+version+"`"),
				"formats.md lacks `%s%s` of %s", domain, version, path)
			pathsByDomain[domain] = path
		}
		return err
	}))
	require.NotEmpty(t, pathsByDomain)
}
