package accounts

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

// ErrDuplicateAllocation is wrapped by the error for an address with several allocations.
var ErrDuplicateAllocation = errors.New("has more than one allocation")

// genesisWindowSize is the number of records whose successors one pass over the allocations collects, in 20 bytes each. It is a
// multiple of SpanSize.
var genesisWindowSize = 1 << 22

// genesisBuilder computes the records of the genesis, and hashes each for LayoutPlain and for the layout of the next block while it is
// in the processor's cache. The record of allocation n has the index n+1. Apart from the records, it needs 24 bytes for each.
type genesisBuilder struct {
	shard       protocol.ShardID
	allocations protocol.AllocationReader
	size        int
	nextLayout  protocol.StateLayout
	coreCount   int

	secret *protocol.Hash
	sorted []addressorder.Entry
	// previousIndexes holds each record's predecessor in the list of links, which ends at lastIndex.
	previousIndexes []uint32
	lastIndex       uint32
	// nextKeyHashes holds the successor of each record from windowStart on.
	nextKeyHashes [][20]byte
	windowStart   int

	plainRoots, nextRoots []commitment.Roots
}

func newGenesisBuilder(
	shard protocol.ShardID, allocations protocol.AllocationReader, nextLayout protocol.StateLayout, coreCount int,
) (b *genesisBuilder, err error) {
	b = &genesisBuilder{shard: shard, allocations: allocations, size: 1 + allocations.CountAllocations(), nextLayout: nextLayout}
	b.coreCount = max(1, coreCount)
	b.plainRoots, b.nextRoots = make([]commitment.Roots, recordstore.CountPages(b.size)),
		make([]commitment.Roots, recordstore.CountPages(b.size))
	var secretErr error
	parallel.Run(coreCount, func() { err = b.sortAddresses() }, func() { secretErr = b.computeSecret() })
	return b, cmp.Or(err, secretErr)
}

// NewGenesisTable returns the accounts of allocations in LayoutPlain, with a prepared migration to nextLayout. It uses at most
// coreCount cores.
func NewGenesisTable(
	shard protocol.ShardID, allocations protocol.AllocationReader, nextLayout protocol.StateLayout, coreCount int,
) (*Table, error) {
	b, err := newGenesisBuilder(shard, allocations, nextLayout, coreCount)
	if err != nil {
		return nil, err
	}
	t := &Table{Store: recordstore.Store{Shard: shard}, order: addressorder.NewOrder(b.sorted, b.size)}
	t.GrowStore(b.size)
	nodes := merkle.AllocatePages(len(t.Pages))
	err = b.visitWindows(func(end int) error {
		return b.visitSpans(b.windowStart, end, func(span *recordstore.Store) error {
			begin, end := span.FirstLeaf/pageLength, recordstore.CountPages(span.FirstLeaf+span.Size)
			span.Pages, span.Extensions = t.Pages[begin:end], t.Extensions[begin:end]
			return b.buildSpan(span, nodes[begin:end])
		})
	})
	if err != nil {
		return nil, err
	}
	t.tree = commitment.NewTree(commitment.Hasher{Store: &t.Store}, b.plainRoots, make([]*merkle.Page, len(nodes)))
	t.migration, t.index = b.buildMigration(t, nodes), newAccountIndex(&t.Store, coreCount)
	return t, nil
}

// WriteGenesisTable is NewGenesisTable for a table whose accounts stay in the storage of writer until they are needed.
func WriteGenesisTable(
	shard protocol.ShardID, allocations protocol.AllocationReader, nextLayout protocol.StateLayout, coreCount int,
	writer checkpointio.RecordWriter,
) (*Table, error) {
	b, err := newGenesisBuilder(shard, allocations, nextLayout, coreCount)
	if err != nil {
		return nil, err
	}
	order, stored := new(addressorder.StoredRun), pagestore.NewTable(nil)
	if err := order.WriteEntries(b.sorted, writer); err != nil {
		return nil, err
	}
	b.sorted = nil
	stored.GrowTable(b.size)
	err = b.visitWindows(func(end int) (err error) {
		for begin := b.windowStart; begin < end && err == nil; begin += b.coreCount * SpanSize {
			err = b.writeSpans(begin, min(end, begin+b.coreCount*SpanSize), writer, stored)
		}
		return err
	})
	if err == nil {
		stored.Storage, err = writer.OpenStorage()
	}
	if err != nil {
		return nil, err
	}
	stored.SetOrder(order)
	t, err := OpenTable(shard, protocol.LayoutPlain, stored, b.plainRoots, nil)
	if err == nil {
		t.migration = b.buildMigration(t, make([]*merkle.Page, len(t.Pages)))
	}
	return t, err
}

func (b *genesisBuilder) buildMigration(t *Table, nodes []*merkle.Page) migration {
	return migration{
		tree: commitment.NewTree(commitment.Hasher{Store: &t.Store, Layout: b.nextLayout}, b.nextRoots, nodes), firstSecret: b.secret,
	}
}

// writeSpans stores the records from begin up to end, and adds them to stored.
func (b *genesisBuilder) writeSpans(begin, end int, writer checkpointio.RecordWriter, stored *pagestore.Table) error {
	encoded := make([]pagestore.Encoder, (end-begin+SpanSize-1)/SpanSize)
	err := b.visitSpans(begin, end, func(span *recordstore.Store) error {
		buffer := spanPool.Get().(*recordstore.Store)
		defer spanPool.Put(buffer)
		buffer.AllocatePages(span.Size)
		span.Pages, span.Extensions = buffer.Pages, make([]*recordstore.ExtensionPage, PagesPerSpan)
		encoder, err := &encoded[(span.FirstLeaf-begin)/SpanSize], b.buildSpan(span, nil)
		encoder.Reset(span, true, span.Size)
		encoder.EncodeRange(0, span.Size)
		return err
	})
	for index := 0; index < len(encoded) && err == nil; index++ {
		for position := range encoded[index].Entries {
			encoded[index].Entries[position].Position += writer.GetPosition()
		}
		stored.AddEntries(encoded[index].Entries)
		err = writer.WriteRecord(encoded[index].Output.Buffer())
	}
	return err
}

// visitSpans calls visit concurrently for the spans from begin up to end, as stores without pages.
func (b *genesisBuilder) visitSpans(begin, end int, visit func(span *recordstore.Store) error) error {
	errs := make([]error, (end-begin)/SpanSize+1)
	parallel.RunRanges(b.coreCount, end-begin, SpanSize, func(first, last int) {
		errs[first/SpanSize] = visit(&recordstore.Store{Shard: b.shard, FirstLeaf: begin + first, Size: last - first})
	})
	return cmp.Or(errs...)
}

var allocationPool = sync.Pool{New: func() any { return new([SpanSize]protocol.Allocation) }}

// readSpan calls visit with the allocation of each record in span. That of the list head is zero.
func (b *genesisBuilder) readSpan(span *recordstore.Store, visit func(allocations []protocol.Allocation)) error {
	buffer := allocationPool.Get().(*[SpanSize]protocol.Allocation)
	defer allocationPool.Put(buffer)
	first := max(span.FirstLeaf, listHeadIndex+1)
	buffer[0] = protocol.Allocation{}
	err := b.allocations.ReadAllocations(buffer[first-span.FirstLeaf:span.Size], first-1)
	if err == nil {
		visit(buffer[:span.Size])
	}
	return err
}

func (b *genesisBuilder) computeSecret() error {
	var account protocol.Account
	hasher := newSecretHasher()
	err := protocol.VisitAllocations(b.allocations, func(allocation *protocol.Allocation) error {
		account.Address, account.Balance = allocation.Address, allocation.Balance
		hasher.addAccount(func(output []byte) []byte { return account.AppendHashInput(output, new(protocol.Hash)) })
		return nil
	})
	b.secret = hasher.computeSecret()
	return err
}

// sortAddresses sets sorted, previousIndexes and lastIndex.
func (b *genesisBuilder) sortAddresses() error {
	prefixes := make([]uint64, b.size)
	err := b.visitSpans(0, b.size, func(span *recordstore.Store) error {
		return b.readSpan(span, func(allocations []protocol.Allocation) {
			var hashes [digest.BatchSize]protocol.Hash
			spanPrefixes := prefixes[span.FirstLeaf:][:0]
			for batch := range slices.Chunk(allocations, digest.BatchSize) {
				protocol.HashMessages(hashes[:len(batch)], func(output []byte, position int) []byte {
					return batch[position].Address.AppendEncoding(output)
				})
				for position := range batch {
					spanPrefixes = append(spanPrefixes, binary.BigEndian.Uint64(hashes[position][:]))
				}
			}
		})
	})
	prefixes[listHeadIndex] = 0
	b.sorted = addressorder.SortPrefixes(prefixes, b.coreCount)
	b.previousIndexes = make([]uint32, b.size)
	for remaining := b.sorted[1:]; len(remaining) > 0 && err == nil; {
		equal := remaining[:1]
		for len(equal) < len(remaining) && remaining[len(equal)].GetPrefix() == equal[0].GetPrefix() {
			equal = remaining[:len(equal)+1]
		}
		if remaining = remaining[len(equal):]; len(equal) > 1 {
			equal, err = b.sortEqualPrefixes(equal)
		}
		for _, entry := range equal {
			b.previousIndexes[entry.Index], b.lastIndex = b.lastIndex, entry.Index
		}
	}
	return err
}

// sortEqualPrefixes returns a copy of entries in the order of their whole address hashes.
func (b *genesisBuilder) sortEqualPrefixes(entries []addressorder.Entry) ([]addressorder.Entry, error) {
	hashes, isSeen := map[uint32]protocol.Hash{}, map[protocol.Address]bool{}
	for _, entry := range entries {
		var read [1]protocol.Allocation
		if err := b.allocations.ReadAllocations(read[:], int(entry.Index)-1); err != nil {
			return nil, err
		} else if isSeen[read[0].Address] {
			return nil, fmt.Errorf("address %s %w", read[0].Address, ErrDuplicateAllocation)
		}
		hashes[entry.Index], isSeen[read[0].Address] = protocol.HashValue(&read[0].Address), true
	}
	return slices.SortedFunc(slices.Values(entries), func(first, second addressorder.Entry) int {
		return bytes.Compare(new(hashes[first.Index])[:], new(hashes[second.Index])[:])
	}), nil
}

// visitWindows calls visit with the end of each window in turn, once it has set nextKeyHashes.
func (b *genesisBuilder) visitWindows(visit func(end int) error) (err error) {
	b.nextKeyHashes = make([][20]byte, min(b.size, genesisWindowSize))
	for b.windowStart = 0; b.windowStart < b.size && err == nil; b.windowStart += genesisWindowSize {
		err = b.visitSpans(0, b.size, func(span *recordstore.Store) error {
			return b.readSpan(span, func(allocations []protocol.Allocation) {
				for offset, previousIndex := range b.previousIndexes[span.FirstLeaf:][:span.Size] {
					position := int(previousIndex) - b.windowStart
					if uint(position) < uint(len(b.nextKeyHashes)) && !span.IsListHead(uint32(offset)) {
						b.nextKeyHashes[position] = allocations[offset].Address.KeyHash
					}
				}
			})
		})
		if err == nil {
			err = visit(min(b.size, b.windowStart+genesisWindowSize))
		}
	}
	return err
}

// buildSpan writes the records of span, and sets the roots of its pages. nodes can be nil.
func (b *genesisBuilder) buildSpan(span *recordstore.Store, nodes []*merkle.Page) error {
	return b.readSpan(span, func(allocations []protocol.Allocation) {
		var indexes [digest.BatchSize]uint32
		for begin := 0; begin < span.Size; begin += len(indexes) {
			batch := indexes[:min(len(indexes), span.Size-begin)]
			for position := range batch {
				batch[position] = uint32(begin + position)
				allocation := &allocations[begin+position]
				*span.GetRecord(batch[position]) = recordstore.Record{
					KeyHash: allocation.Address.KeyHash, Balance: allocation.Balance, Flags: recordstore.NeedsBlind,
				}
			}
			b.linkRecords(span, batch)
			commitment.DeriveBlinds(span, b.secret, batch)
		}
		begin, end := span.FirstLeaf/pageLength, recordstore.CountPages(span.FirstLeaf+span.Size)
		commitment.Hasher{Store: span}.HashPages(b.plainRoots[begin:end], 0, nil)
		commitment.Hasher{Store: span, Layout: b.nextLayout}.HashPages(b.nextRoots[begin:end], 0, nodes)
	})
}

// linkRecords sets the link hashes of at most digest.BatchSize records of span.
func (b *genesisBuilder) linkRecords(span *recordstore.Store, indexes []uint32) {
	var hashes, nextHashes [digest.BatchSize]protocol.Hash
	span.HashAddresses(hashes[:], indexes)
	protocol.HashMessages(nextHashes[:len(indexes)], func(output []byte, position int) []byte {
		address := protocol.Address{Shard: b.shard, KeyHash: b.nextKeyHashes[span.FirstLeaf+int(indexes[position])-b.windowStart]}
		return address.AppendEncoding(output)
	})
	var links [digest.BatchSize]protocol.AccountLink
	for position, index := range indexes {
		if !span.IsListHead(index) {
			links[position].AddressHash = hashes[position]
		}
		if span.FirstLeaf+int(index) != int(b.lastIndex) {
			links[position].NextHash = nextHashes[position]
		}
	}
	protocol.HashMessages(hashes[:len(indexes)], func(output []byte, position int) []byte { return links[position].AppendEncoding(output) })
	for position, index := range indexes {
		span.GetRecord(index).LinkHash = hashes[position]
	}
}
