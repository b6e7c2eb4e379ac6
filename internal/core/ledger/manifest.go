package ledger

import (
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/execution"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var (
	tagManifest = codec.Tag{Domain: "LM", Version: 1}
	tagChunk    = codec.Tag{Domain: "LK", Version: 1}
)

// chunkDescriptor names an aligned range of 1<<level records. Each chunk therefore verifies by itself.
type chunkDescriptor struct {
	level      uint8
	roots      commitment.Roots
	firstIndex int // Not encoded: the chunks are consecutive.
}

// manifest is everything in a snapshot except the accounts and the recent keys. The chunks of the accounts come
// first, and then one chunk for each segment of keyQueue.
type manifest struct {
	version  Version
	chunks   []chunkDescriptor
	keyQueue recentkeys.Queue
}

// Code implements codec.Value.
func (m *manifest) Code(c *codec.Codec) {
	version := &m.version
	extensionCount := c.VersionedTag(tagManifest, version.Layout >= protocol.LayoutPaired, version.Layout >= protocol.LayoutSplit)
	version.Layout = protocol.StateLayout(extensionCount)
	version.Hash.Code(c)
	codec.Optional(c, &version.Committee, (*protocol.Committee).Code)
	codec.Optional(c, &version.Registry, (*protocol.Registry).Code)
	version.History.Code(c)
	version.Documents.Code(c)
	codec.List(c, &version.Channels, protocol.MaxShards, (*protocol.Channel).Code)
	codec.List(c, &version.Outboxes, protocol.MaxShards, (*protocol.Frontier).Code)
	codec.List(c, &version.Inboxes, protocol.MaxShards, (*protocol.Frontier).Code)
	codec.List(c, &version.PeerDocuments, protocol.MaxShards, func(document **protocol.StakeDocument, c *codec.Codec) {
		if c.IsDecoding() {
			*document = new(protocol.StakeDocument)
		}
		(*document).Code(c)
	})
	codec.List(c, &m.chunks, checkpointio.MaxChunkCount, func(chunk *chunkDescriptor, c *codec.Codec) {
		c.Uint8(&chunk.level)
		if chunk.roots.Accounts.Code(c); version.Layout == protocol.LayoutSplit {
			chunk.roots.Links.Code(c)
		}
	})
	if version.Layout == protocol.LayoutPlain {
		return
	}
	if m.keyQueue.Code(c); c.IsDecoding() {
		version.Private = &execution.PrivateState{RecentKeysHash: protocol.HashValue(&m.keyQueue)}
	}
	version.Private.Secret.Code(c)
}

// assignChunkOffsets sets the first indexes of the chunks, and returns the tree that they form.
func (m *manifest) assignChunkOffsets() (frontier commitment.Frontier, err error) {
	for index := range m.chunks {
		chunk := &m.chunks[index]
		if chunk.level > checkpointio.MaxChunkLevel || frontier.CountRecords()%(1<<chunk.level) != 0 {
			return frontier, fmt.Errorf("chunk %d of level %d is too large or not aligned at leaf %d", index, chunk.level,
				frontier.CountRecords())
		}
		chunk.firstIndex = frontier.CountRecords()
		frontier.AppendSubtree(chunk.level, chunk.roots)
	}
	return frontier, nil
}

// verifyChunks assigns the offsets of the chunks, and checks that they partition the state tree.
func (m *manifest) verifyChunks() error {
	frontier, err := m.assignChunkOffsets()
	if err != nil {
		return err
	}
	if frontier.ComputeTree(m.version.Layout) != m.version.Header.Accounts {
		return errors.New("chunk roots do not match the header's state tree")
	}
	return nil
}

// indexKeys returns the index of keyQueue, whose segments must have their keys.
func (m *manifest) indexKeys(genesis *protocol.Genesis, coreCount int) *recentkeys.Index {
	return recentkeys.NewIndex(genesis, m.keyQueue, coreCount)
}
