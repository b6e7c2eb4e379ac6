// Package store provides the checksummed file formats under the vote log and the chain.
//
// Segments is an append-only sequence of records, Log a small sequence that can be replaced
// atomically, and Table an array of fixed-size rows. All three buffer writes in memory and touch the
// disk only in Sync, so an event loop can write while another goroutine syncs. A failed Sync keeps
// its data and can be repeated, for instance once a full disk has space again. The package starts no
// goroutine, and its file operations depend only on the calls made to it. A Mirror keeps the end of a
// Segments in a second directory.
//
// After each fsync, Segments writes a sync marker. An invalid record that no marker follows is a torn
// tail and is dropped; one that a marker follows was durable, and is reported as damage. A scan can
// continue after damage, so that the owner loses only the damaged records.
package store

import "errors"

var (
	// ErrDamaged reports that data which had been synced is now missing or fails its checksum.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrNotFound reports a record that was removed or a row that was never written.
	ErrNotFound = errors.New("not stored")
	// ErrBufferFull reports that MaxBufferedBytes are waiting for a successful Sync.
	ErrBufferFull = errors.New("write buffer is full")
)
