package ledger

import (
	"fmt"

	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// chunk is the records of one chunkDescriptor.
type chunk struct {
	store      *recordstore.Store
	layout     protocol.StateLayout
	descriptor *chunkDescriptor
}

func (k *chunk) hasBlinds() bool { return k.layout != protocol.LayoutPlain }

// getRange returns the indexes of the chunk's records in store.
func (k *chunk) getRange() (begin, end int) {
	begin = k.descriptor.firstIndex - k.store.FirstLeaf
	return begin, begin + 1<<k.descriptor.level
}

func (k *chunk) encodeRecords(encoder *pagestore.Encoder) {
	encoder.Reset(k.store, k.hasBlinds(), 1<<k.descriptor.level)
	encoder.Output.ExtensibleTag(tagChunk, k.hasBlinds())
	encoder.EncodeRange(k.getRange())
}

// Code implements codec.Value. It decodes a result of encodeRecords into the store.
func (k *chunk) Code(c *codec.Codec) {
	if c.ExtensibleTag(tagChunk, k.hasBlinds()) != k.hasBlinds() {
		c.Failf("chunk and manifest are of different versions")
	}
	coder := recordstore.Coder{Store: k.store, HasBlinds: k.hasBlinds()}
	for index, end := k.getRange(); index < end && c.Err() == nil; index++ {
		coder.CodeRecord(uint32(index), c)
	}
}

// decodeRecords overwrites the chunk's records in the store and verifies them. It returns the roots of the pages that lie within it,
// and stores their nodes in nodes unless that is nil.
func (k *chunk) decodeRecords(encoded []byte, nodes []*merkle.Page) (pageRoots []commitment.Roots, err error) {
	begin, end := k.getRange()
	if err = codec.Decode(encoded, k); err == nil {
		var roots commitment.Roots
		roots, pageRoots = commitment.Hasher{Store: k.store, Layout: k.layout}.HashSubtree(begin, k.descriptor.level, nodes)
		if roots != k.descriptor.roots {
			err = fmt.Errorf("its accounts have the roots %s, expected %s", roots, k.descriptor.roots)
		}
	}
	for index := begin; err != nil && index < end; index++ { // This frees what an invalid chunk has allocated.
		k.store.WriteAccount(uint32(index), &protocol.Account{}, protocol.Hash{})
	}
	return pageRoots, err
}

// computePrefixes returns the results of recordstore.Store.ComputePrefixes for the chunk's records.
func (k *chunk) computePrefixes() []uint64 {
	begin, end := k.getRange()
	prefixes := make([]uint64, end-begin)
	k.store.ComputePrefixes(prefixes, begin)
	return prefixes
}
