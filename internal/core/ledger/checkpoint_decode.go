package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// checkpointDecoder collects and verifies everything in a checkpoint except the accounts.
type checkpointDecoder struct {
	genesis     *protocol.Genesis
	header      protocol.Header
	newest      *manifest
	keySegments map[protocol.Hash][]byte // The encodings of those that newest names, by hash.
}

// CountCheckpointAccounts returns the number of accounts at header. It depends on the layout, which only the checkpoint's last manifest
// states. Errors wrap ErrInvalidSnapshot.
func CountCheckpointAccounts(header *protocol.Header, encodedManifest []byte) (uint64, error) {
	decoder := checkpointDecoder{header: *header}
	decoded, err := decoder.decodeManifest(encodedManifest)
	if err != nil {
		return 0, decoder.wrapError(err)
	}
	return uint64(max(0, decoded.version.CountRecords()-1)), nil
}

func (d *checkpointDecoder) decodeManifest(record []byte) (*manifest, error) {
	decoded := &manifest{version: Version{Header: d.header}}
	return decoded, codec.Decode(record, decoded)
}

func hasDomain(record []byte, tag codec.Tag) bool {
	return bytes.HasPrefix(record, tag.AppendEncoding(nil)[:3])
}

func (d *checkpointDecoder) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: checkpoint at height %d: %w", ErrInvalidSnapshot, d.header.Height, err)
}

func (d *checkpointDecoder) setNewestManifest(newest *manifest) {
	previous := d.keySegments
	d.newest, d.keySegments = newest, map[protocol.Hash][]byte{}
	for _, segment := range newest.keyQueue {
		d.keySegments[segment.Hash] = previous[segment.Hash]
	}
}

func (d *checkpointDecoder) addKeySegment(record []byte) {
	hash := protocol.Hash(sha256.Sum256(record))
	if _, isNamed := d.keySegments[hash]; isNamed {
		d.keySegments[hash] = record
	}
}

// buildState verifies the newest manifest, its recent keys and the result of buildAccounts against the header.
func (d *checkpointDecoder) buildState(coreCount int, buildAccounts func() (*accounts.Table, error)) (*State, error) {
	if err := d.newest.version.VerifyVersion(len(d.genesis.Shards)); err != nil {
		return nil, d.wrapError(err)
	}
	var keys *recentkeys.Index
	var table *accounts.Table
	var keysErr, accountsErr error
	parallel.Run(coreCount, func() { table, accountsErr = buildAccounts() }, func() {
		if keysErr = d.decodeKeySegments(); keysErr == nil {
			keys = d.newest.indexKeys(d.genesis, coreCount)
		}
	})
	if err := cmp.Or(keysErr, accountsErr); err != nil {
		return nil, err
	}
	if tree := table.ComputeTree(); tree != d.header.Accounts {
		return nil, d.wrapError(fmt.Errorf("its accounts have the root %s, expected %s", tree.Root, d.header.Accounts.Root))
	}
	return newState(d.genesis, new(d.newest.version), table, keys), nil
}

func (d *checkpointDecoder) decodeKeySegments() error {
	for index := range d.newest.keyQueue {
		segment := &d.newest.keyQueue[index]
		if err := codec.Decode(d.keySegments[segment.Hash], segment); err != nil {
			return d.wrapError(fmt.Errorf("segment %d of the recent keys: %w", index, err))
		}
	}
	return nil
}
