package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#]*)#?([^):]*)\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern  = regexp.MustCompile(`[^\p{L}\p{N} _-]`)
)

// listAnchors returns the fragment identifiers that GitHub derives from the headings of page.
func listAnchors(page []byte) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(string(page), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	repository := os.DirFS("../..")
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "web/*.md", "journal/*.md"} {
		pagePaths, err := fs.Glob(repository, pattern)
		require.NoError(t, err)
		for _, pagePath := range pagePaths {
			page, err := fs.ReadFile(repository, pagePath)
			require.NoError(t, err)
			for _, link := range relativeLinkPattern.FindAllStringSubmatch(string(page), -1) {
				targetPath, anchor := pagePath, link[2]
				if link[1] != "" {
					targetPath = path.Join(path.Dir(pagePath), link[1])
				}
				_, err := fs.Stat(repository, targetPath)
				if assert.NoError(t, err, "link in %s", pagePath) && anchor != "" {
					target, err := fs.ReadFile(repository, targetPath)
					require.NoError(t, err)
					assert.Contains(t, listAnchors(target), anchor, "link in %s to %s", pagePath, targetPath)
				}
			}
		}
	}
}
