package atomicfile

import (
	"os"
	"path/filepath"
)

// maxDanglingLinks ends a cycle of links. It is the limit of Linux for one path.
const maxDanglingLinks = 40

// ResolveLinks follows the symbolic links in path, also those whose target does not exist yet. Write replaces a link, so a caller
// resolves a path that a user has chosen first.
func ResolveLinks(path string) string {
	linkCount := 0
	return resolveLinks(path, &linkCount)
}

func resolveLinks(path string, linkCount *int) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	parent := filepath.Dir(path)
	if parent == path {
		return path
	}
	parent = resolveLinks(parent, linkCount)
	path = filepath.Join(parent, filepath.Base(path))
	target, err := os.Readlink(path)
	if err != nil || *linkCount >= maxDanglingLinks {
		return path
	}
	if *linkCount++; !filepath.IsAbs(target) {
		target = filepath.Join(parent, target)
	}
	return resolveLinks(target, linkCount)
}
