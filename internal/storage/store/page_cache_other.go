//go:build !linux

package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// evictPages leaves the page cache to the operating system.
func evictPages(vfs.File, uint64) {}

func setDirect(vfs.File, bool) error { return errors.ErrUnsupported }
