// Package coldstore keeps a shard's finalized history in object stores, so that nodes can delete it. The manual calls it the archive.
//
// A segment is a range of heights. It has one immutable object with its blocks and one with its receipts. Both are sorted by account,
// and most receipts point to their transfer in the first.
// Boundaries and content are functions of the chain, so any node can write a segment, and concurrent writers differ only in the
// signers of a certificate. Every node keeps the hash of each header, and verifies what it reads against those. A Recovery serves
// a node that has none: it reads the snapshots, and the few certificates that each segment has.
//
// The Archiver uploads segments, repairs them from another copy or from the node, and releases a segment for deletion only after it
// has downloaded and verified it from two copies. It runs on its own goroutines, and the event loop reads only its atomic results.
package coldstore
