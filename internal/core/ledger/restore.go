package ledger

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Restorer rebuilds a State from an untrusted snapshot. It is not safe for concurrent use.
type Restorer struct {
	genesis  *protocol.Genesis
	manifest manifest
	store    recordStore
	leaves   []protocol.Hash
	hasChunk []bool
}

// NewRestorer verifies a result of Snapshot.EncodeManifest against the trusted header. Errors in the
// manifest wrap ErrInvalidSnapshot.
func NewRestorer(genesis *protocol.Genesis, trustedHeader *protocol.Header, encodedManifest []byte) (*Restorer, error) {
	if err := validateHeader(genesis, trustedHeader); err != nil {
		return nil, err
	}
	r := &Restorer{genesis: genesis, store: recordStore{shard: trustedHeader.Shard}}
	r.manifest.version.Header = *trustedHeader
	if err := r.loadManifest(encodedManifest); err != nil {
		return nil, fmt.Errorf("%w: manifest for height %d: %w", ErrInvalidSnapshot, trustedHeader.Height, err)
	}
	r.store.isBlinded = !r.manifest.version.isVersion1()
	r.store.growStore(r.manifest.version.countRecords())
	r.leaves, r.hasChunk = make([]protocol.Hash, r.store.size), make([]bool, len(r.manifest.chunks)+len(r.manifest.keyQueue))
	return r, nil
}

func validateHeader(genesis *protocol.Genesis, header *protocol.Header) error {
	if err := validateShard(genesis, header.Shard); err != nil {
		return err
	}
	if network := genesis.ComputeNetworkID(); header.Network != network {
		return fmt.Errorf("%w: header is for %s, expected %s", protocol.ErrWrongNetwork, header.Network, network)
	}
	return nil
}

func (r *Restorer) loadManifest(encoded []byte) error {
	if err := codec.Decode(encoded, &r.manifest); err != nil {
		return err
	}
	if err := r.manifest.version.verifyVersion(len(r.genesis.Shards)); err != nil {
		return err
	}
	return r.manifest.verifyChunks()
}

// Version returns the verified version that the snapshot holds.
func (r *Restorer) Version() *Version { return &r.manifest.version }

// CountChunks returns the number of chunks that Finish needs.
func (r *Restorer) CountChunks() int { return len(r.hasChunk) }

// AddChunk verifies and stores the chunk at index. Chunks may arrive in any order, and only the first
// valid copy of each is read. After an error, which wraps ErrInvalidSnapshot, another copy can be added.
func (r *Restorer) AddChunk(index int, encoded []byte) error {
	if index < 0 || index >= len(r.hasChunk) || len(encoded) > MaxChunkBytes {
		return fmt.Errorf("%w: chunk %d has %d bytes, expected an index below %d and at most %d bytes",
			ErrInvalidSnapshot, index, len(encoded), len(r.hasChunk), MaxChunkBytes)
	}
	if r.hasChunk[index] {
		return nil
	}
	var err error
	if segmentIndex := index - len(r.manifest.chunks); segmentIndex >= 0 {
		err = addKeySegment(&r.manifest.keyQueue[segmentIndex], encoded)
	} else if err = r.addRecords(&r.manifest.chunks[index], encoded); err != nil {
		r.clearChunk(&r.manifest.chunks[index])
	}
	if err != nil {
		return fmt.Errorf("%w: chunk %d: %w", ErrInvalidSnapshot, index, err)
	}
	r.hasChunk[index] = true
	return nil
}

func addKeySegment(segment *keySegment, encoded []byte) error {
	if hash := protocol.Hash(sha256.Sum256(encoded)); hash != segment.hash {
		return fmt.Errorf("its recent keys have the hash %s, expected %s", hash, segment.hash)
	}
	return codec.Decode(encoded, segment)
}

func (r *Restorer) addRecords(descriptor *chunkDescriptor, encoded []byte) error {
	if err := codec.Decode(encoded, &chunk{&r.store, descriptor}); err != nil {
		return err
	}
	leaves := r.leaves[descriptor.firstIndex:][:1<<descriptor.level]
	r.store.hashRange(leaves, descriptor.firstIndex)
	if root := protocol.NewTree(leaves).Root; root != descriptor.root {
		return fmt.Errorf("its accounts have the root %s, expected %s", root, descriptor.root)
	}
	return nil
}

func (r *Restorer) clearChunk(descriptor *chunkDescriptor) {
	for offset := range 1 << descriptor.level {
		r.store.writeAccount(uint32(descriptor.firstIndex+offset), &protocol.Account{}, protocol.Hash{})
	}
}

// Finish returns the state, committed at the trusted header. It fails if a chunk is missing. The
// Restorer must not be used after a success.
func (r *Restorer) Finish() (*State, error) {
	if index := slices.Index(r.hasChunk, false); index >= 0 {
		return nil, fmt.Errorf("%w: chunk %d of %d is missing", ErrInvalidSnapshot, index, len(r.hasChunk))
	}
	prefixes := make([]uint64, r.store.size)
	r.store.computePrefixes(prefixes, 0)
	accounts := newAccountTable(r.store, r.leaves, 1, func() []orderEntry { return sortPrefixes(prefixes, 1) })
	return r.manifest.newState(r.genesis, accounts), nil
}
