package ledger

import (
	"errors"
	"fmt"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// MaxChunkBytes bounds the encoding of one snapshot chunk.
	MaxChunkBytes = 1 << 20
	// maxChunkLevel limits a chunk to 4,096 accounts.
	maxChunkLevel = 12
	maxChunkCount = 1 << 20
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
// first, and then one chunk for each segment of keyQueue.
type manifest struct {
	version  Version
	chunks   []chunkDescriptor
	keyQueue keyQueue
}

// Code implements codec.Value.
func (m *manifest) Code(c *codec.Codec) {
	version := &m.version
	isExtended := c.ExtensibleTag(tagManifest, !version.isVersion1())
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
	codec.List(c, &m.chunks, maxChunkCount, func(chunk *chunkDescriptor, c *codec.Codec) {
		c.Uint8(&chunk.level)
		chunk.root.Code(c)
	})
	if !isExtended {
		return
	}
	if m.keyQueue.Code(c); c.IsDecoding() {
		version.private = &privateState{recentKeysHash: protocol.HashValue(&m.keyQueue)}
	}
	version.private.secret.Code(c)
}

// verifyVersion checks every decoded field of v against v.Header.
func (v *Version) verifyVersion(shardCount int) error {
	header := &v.Header
	switch {
	case v.Hash != protocol.HashValue(header):
		return fmt.Errorf("it belongs to the header %s", v.Hash)
	case v.Registry == nil || protocol.HashValue(v.Registry) != header.RegistryHash:
		return errors.New("registry does not match the header")
	case v.Committee == nil || protocol.HashValue(&v.Committee.Document) != v.Registry.DocumentHash ||
		protocol.HashValue(&v.Committee.Directory) != v.Committee.Document.DirectoryHash:
		return errors.New("committee does not match the registry")
	case v.History.ComputeTree() != header.History || v.Documents.ComputeTree() != header.Documents:
		return errors.New("history or documents frontier does not match the header")
	case len(v.Channels) != shardCount || len(v.Outboxes) != shardCount || len(v.Inboxes) != shardCount ||
		len(v.PeerDocuments) != shardCount || v.BuildChannelTable().ComputeTree() != header.Channels:
		return errors.New("channel table or private state does not match the header")
	}
	for peer, channel := range v.Channels {
		if peer == int(header.Shard) {
			channel.PeerDocumentHash = v.Registry.DocumentHash
		}
		if v.Outboxes[peer].ComputeTree() != channel.Outbox || v.Inboxes[peer].ComputeTree() != channel.Inbox ||
			protocol.HashValue(v.PeerDocuments[peer]) != channel.PeerDocumentHash {
			return fmt.Errorf("frontiers or stake document of shard %d do not match its channel", peer)
		}
	}
	return nil
}

// placeChunks sets the first indexes of the chunks, and returns the tree that they form.
func (m *manifest) placeChunks() (frontier protocol.Frontier, err error) {
	for index := range m.chunks {
		chunk := &m.chunks[index]
		if chunk.level > maxChunkLevel || frontier.Size%(1<<chunk.level) != 0 {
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
	if tree := frontier.ComputeTree(); tree.Root != m.version.Header.Accounts.Root || int(tree.Size) != m.version.countRecords() {
		return errors.New("chunk roots do not match the header's state tree")
	}
	return nil
}

// newState returns the state that is committed at the manifest's version. The segments of keyQueue must have their keys.
func (m *manifest) newState(genesis *protocol.Genesis, accounts *accountTable) *State {
	return &State{
		genesis: genesis, accounts: accounts, recentKeys: newRecentKeys(genesis, m.keyQueue),
		committed: new(m.version), committedKeys: m.keyQueue,
	}
}

// chunk is the records of one chunkDescriptor.
type chunk struct {
	store      *recordStore
	descriptor *chunkDescriptor
}

// Code implements codec.Value. It decodes a result of Snapshot.encodeAccounts into the store.
func (k *chunk) Code(c *codec.Codec) {
	if c.ExtensibleTag(tagChunk, k.store.isBlinded) != k.store.isBlinded {
		c.Failf("chunk and manifest are of different versions")
	}
	coder := recordCoder{store: k.store}
	for offset := 0; offset < 1<<k.descriptor.level && c.Err() == nil; offset++ {
		coder.codeRecord(uint32(k.descriptor.firstIndex-k.store.firstLeaf+offset), c)
	}
}

// recordCoder codes the records of store. Its other fields spare each record their allocation.
type recordCoder struct {
	store    *recordStore
	account  protocol.Account
	linkHash protocol.Hash
	blind    blind
}

// codeRecord codes a link hash, in version 2 a blind, and except at the list head an account. Decoding writes to the store.
func (r *recordCoder) codeRecord(index uint32, c *codec.Codec) {
	// Decoding must not read the record: a read and then a write of new memory are two page faults.
	if c.IsDecoding() {
		if byteCount := r.decodePlain(index, c.Buffer()); byteCount > 0 {
			c.Alias(new([]byte), byteCount)
			return
		}
		r.account = protocol.Account{}
		r.account.Address.Shard = r.store.shard
	} else {
		stored := r.store.getRecord(index)
		r.linkHash, r.blind, r.account = stored.linkHash, stored.blind, r.store.copyAccount(index)
	}
	if r.linkHash.Code(c); r.store.isBlinded {
		c.Fixed(r.blind[:])
	}
	if !r.store.isListHead(index) {
		r.account.Code(c)
	}
	if r.account.Address.Shard != r.store.shard {
		c.Failf("account %d is on shard %d, expected %d", index, r.account.Address.Shard, r.store.shard)
	}
	if c.IsDecoding() {
		r.store.writeAccount(index, &r.account, r.linkHash)
		r.store.getRecord(index).blind = r.blind
	}
}

// decodePlain applies decodePlainRecord to the record at index.
func (r *recordCoder) decodePlain(index uint32, encoded []byte) (byteCount int) {
	if !r.store.isBlinded || r.store.isListHead(index) {
		return 0
	}
	if byteCount = decodePlainRecord(encoded, r.store.shard, r.store.getRecord(index)); byteCount > 0 {
		r.store.setExtension(index, nil)
	}
	return byteCount
}
