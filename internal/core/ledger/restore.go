package ledger

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Restorer rebuilds a State in memory from an untrusted snapshot. It is not safe for concurrent use.
type Restorer struct {
	genesis  *protocol.Genesis
	manifest *manifest
	store    recordstore.Store
	hasChunk []bool
}

// NewRestorer verifies a result of Snapshot.EncodeManifest against the trusted header. Errors in the
// manifest wrap ErrInvalidSnapshot.
func NewRestorer(genesis *protocol.Genesis, trustedHeader *protocol.Header, encodedManifest []byte) (*Restorer, error) {
	verified, err := verifyManifest(genesis, trustedHeader, encodedManifest)
	if err != nil {
		return nil, err
	}
	r := &Restorer{genesis: genesis, manifest: verified, store: recordstore.Store{Shard: trustedHeader.Shard}}
	r.store.GrowStore(verified.version.CountRecords())
	r.hasChunk = make([]bool, verified.countChunks())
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

func verifyManifest(genesis *protocol.Genesis, trustedHeader *protocol.Header, encoded []byte) (*manifest, error) {
	if err := validateHeader(genesis, trustedHeader); err != nil {
		return nil, err
	}
	decoded := &manifest{version: Version{Header: *trustedHeader}}
	err := codec.Decode(encoded, decoded)
	if err == nil {
		err = decoded.version.VerifyVersion(len(genesis.Shards))
	}
	if err == nil {
		err = decoded.verifyChunks()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: manifest for height %d: %w", ErrInvalidSnapshot, trustedHeader.Height, err)
	}
	return decoded, nil
}

func (m *manifest) countChunks() int { return len(m.chunks) + len(m.keyQueue) }

// Version returns the verified version that the snapshot holds.
func (r *Restorer) Version() *Version { return &r.manifest.version }

// CountChunks returns the number of chunks that Finish needs.
func (r *Restorer) CountChunks() int { return len(r.hasChunk) }

// AddChunk verifies and stores the chunk at index. Chunks may arrive in any order, and only the first
// valid copy of each is read. After an error, which wraps ErrInvalidSnapshot, another copy can be added.
func (r *Restorer) AddChunk(index int, encoded []byte) error {
	if index >= 0 && index < len(r.hasChunk) && r.hasChunk[index] {
		return nil
	}
	_, err := r.manifest.decodeChunk(index, encoded, &r.store)
	if err == nil {
		r.hasChunk[index] = true
	}
	return err
}

// decodeChunk verifies the chunk at index. It decodes recent keys into m, and accounts into store, as chunk.decodeRecords does.
func (m *manifest) decodeChunk(index int, encoded []byte, store *recordstore.Store) (pageRoots []commitment.Roots, err error) {
	if index < 0 || index >= m.countChunks() || len(encoded) > MaxChunkBytes {
		return nil, fmt.Errorf("%w: chunk %d has %d bytes, expected an index below %d and at most %d bytes",
			ErrInvalidSnapshot, index, len(encoded), m.countChunks(), MaxChunkBytes)
	}
	if segmentIndex := index - len(m.chunks); segmentIndex >= 0 {
		err = addKeySegment(&m.keyQueue[segmentIndex], encoded)
	} else {
		pageRoots, err = (&chunk{store, m.version.Layout, &m.chunks[index]}).decodeRecords(encoded, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: chunk %d: %w", ErrInvalidSnapshot, index, err)
	}
	return pageRoots, nil
}

func addKeySegment(segment *recentkeys.Segment, encoded []byte) error {
	if hash := protocol.Hash(sha256.Sum256(encoded)); hash != segment.Hash {
		return fmt.Errorf("its recent keys have the hash %s, expected %s", hash, segment.Hash)
	}
	return codec.Decode(encoded, segment)
}

// Finish returns the state, committed at the trusted header. It fails if a chunk is missing. The
// Restorer must not be used after a success.
func (r *Restorer) Finish() (*State, error) {
	if index := slices.Index(r.hasChunk, false); index >= 0 {
		return nil, fmt.Errorf("%w: chunk %d of %d is missing", ErrInvalidSnapshot, index, len(r.hasChunk))
	}
	table := accounts.NewTable(r.store, r.manifest.version.Layout, 1)
	return newState(r.genesis, new(r.manifest.version), table, r.manifest.indexKeys(r.genesis, 1)), nil
}
