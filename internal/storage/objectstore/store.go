// Package objectstore reads and writes named objects in a directory or in an S3-compatible bucket. It never deletes one.
package objectstore

import "context"

// Store is safe for concurrent use. Names are paths with slashes. An error for a missing object wraps fs.ErrNotExist.
type Store interface {
	// Put atomically and durably creates or replaces an object.
	Put(ctx context.Context, name string, data []byte) error
	GetSize(ctx context.Context, name string) (int64, error)
	// ReadAt fills buffer, which must not be empty.
	ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error
	// List visits the names that begin with prefix, which ends with a slash, and that sort after startAfter.
	List(ctx context.Context, prefix, startAfter string, visit func(name string)) error
	// ListChildren visits the path elements that follow prefix, which ends with a slash, in any name. It may repeat one.
	ListChildren(ctx context.Context, prefix string, visit func(element string)) error
	// String returns the location, without credentials.
	String() string
}
