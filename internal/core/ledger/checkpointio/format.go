package checkpointio

import "github.com/nalora/nalora/protocol/codec"

// A checkpoint is a list of records. A plain one is the manifest and the chunks of a Snapshot. An indexed one is a snapshot
// followed by any number of increments, and each of these parts consists of:
//
//   - a manifest, which in an increment names no account chunks;
//   - the account chunks and the sorted address order, or in an increment the modified accounts, most as partial records.
//     A downloaded snapshot also has sorted runs between its chunks, which nothing reads once it is complete;
//   - a summary: the new segments of recent keys, the locations of the order's blocks or in an increment the prefixes
//     of the created accounts, and a PageEntry for each extent;
//   - a footer with the position of the summary.
var (
	TagModifiedRecords = codec.Tag{Domain: "LI", Version: 1}
	TagOrderEntries    = codec.Tag{Domain: "LO", Version: 1}
	TagOrderBlocks     = codec.Tag{Domain: "LX", Version: 1}
	TagPrefixes        = codec.Tag{Domain: "LY", Version: 1}
	TagPageEntries     = codec.Tag{Domain: "LG", Version: 1}
	TagFooter          = codec.Tag{Domain: "LZ", Version: 1}
)

const (
	// MaxChunkBytes bounds the encoding of one snapshot chunk.
	MaxChunkBytes = 1 << 20
	// MaxChunkLevel limits a chunk to 4,096 accounts.
	MaxChunkLevel = 12
	// MaxChunkCount bounds the chunks of one snapshot.
	MaxChunkCount = 1 << 20
)
