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
//
// Integers are big-endian, and checksums are CRC-32C, seeded with the position or row index.
//
// Segments are files named POSITION.v1, where POSITION is the offset of their first byte in the whole log, in 16 hexadecimal digits. A
// record is its length (4 bytes), its checksum (4 bytes) and its payload. A log is a directory of segments whose entries either add
// records or replace all earlier ones. A table is an array of 32-byte rows, each followed by its checksum.
//
// A sync marker is a record header with the length NSM\x01. After a restart, the first Sync also rewrites whatever follows the last
// marker, because a failed fsync leaves its pages readable but clean.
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
