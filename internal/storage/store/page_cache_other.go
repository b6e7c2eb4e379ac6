//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// evictPages leaves the page cache to the operating system.
func evictPages(vfs.File, uint64) {}
