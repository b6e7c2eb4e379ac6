package ledger

import (
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/execution"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var (
	tagManifest = codec.Tag{Domain: "LM", Version: 1}
	tagChunk    = codec.Tag{Domain: "LK", Version: 1}
)

// chunkDescriptor names a perfect subtree of the state tree. Each chunk therefore verifies by itself.
type chunkDescriptor struct {
	level      uint8
	root       protocol.Hash
	firstIndex int // Not encoded: the chunks are consecutive.
}

// manifest is everything in a snapshot except the accounts and the recent keys. The chunks of the accounts come
// first, and then one chunk for each segment of Queue.
type manifest struct {
	version  Version
	chunks   []chunkDescriptor
	keyQueue recentkeys.Queue
}

// Code implements codec.Value.
func (m *manifest) Code(c *codec.Codec) {
	version := &m.version
	isExtended := c.ExtensibleTag(tagManifest, !version.IsVersion1())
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
		chunk.root.Code(c)
	})
	if !isExtended {
		return
	}
	if m.keyQueue.Code(c); c.IsDecoding() {
		version.Private = &execution.PrivateState{RecentKeysHash: protocol.HashValue(&m.keyQueue)}
	}
	version.Private.Secret.Code(c)
}

// placeChunks sets the first indexes of the chunks, and returns the tree that they form.
func (m *manifest) placeChunks() (frontier protocol.Frontier, err error) {
	for index := range m.chunks {
		chunk := &m.chunks[index]
		if chunk.level > checkpointio.MaxChunkLevel || frontier.Size%(1<<chunk.level) != 0 {
			return frontier, fmt.Errorf("chunk %d of level %d is too large or not aligned at leaf %d", index, chunk.level, frontier.Size)
		}
		chunk.firstIndex = int(frontier.Size)
		frontier.AppendSubtree(chunk.level, chunk.root, nil)
	}
	return frontier, nil
}

// verifyChunks places the chunks, and checks that they partition the state tree.
func (m *manifest) verifyChunks() error {
	frontier, err := m.placeChunks()
	if err != nil {
		return err
	}
	if tree := frontier.ComputeTree(); tree.Root != m.version.Header.Accounts.Root || int(tree.Size) != m.version.CountRecords() {
		return errors.New("chunk roots do not match the header's state tree")
	}
	return nil
}

// newState returns the state that is committed at the manifest's version. The segments of Queue must have their keys.
func (m *manifest) newState(genesis *protocol.Genesis, table *accounts.Table) *State {
	return &State{
		genesis: genesis, accounts: table, recentKeys: recentkeys.NewIndex(genesis, m.keyQueue),
		committed: new(m.version), committedKeys: m.keyQueue,
	}
}

// chunk is the records of one chunkDescriptor.
type chunk struct {
	store      *recordstore.Store
	descriptor *chunkDescriptor
}

// Code implements codec.Value. It decodes a result of Snapshot.encodeAccounts into the store.
func (k *chunk) Code(c *codec.Codec) {
	if c.ExtensibleTag(tagChunk, k.store.IsBlinded) != k.store.IsBlinded {
		c.Failf("chunk and manifest are of different versions")
	}
	coder := recordstore.Coder{Store: k.store}
	for offset := 0; offset < 1<<k.descriptor.level && c.Err() == nil; offset++ {
		coder.CodeRecord(uint32(k.descriptor.firstIndex-k.store.FirstLeaf+offset), c)
	}
}
