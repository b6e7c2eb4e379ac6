package atomicfile

import "path/filepath"

// ResolveLinks follows the symbolic links in the longest prefix of path that exists. Write replaces a link, so a caller
// resolves a path that a user has chosen first.
func ResolveLinks(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(ResolveLinks(parent), filepath.Base(path))
	}
	return path
}
