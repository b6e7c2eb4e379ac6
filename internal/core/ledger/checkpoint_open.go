package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// FooterBytes is the size of the last record of an indexed snapshot or of an increment.
const FooterBytes = 12

// DecodeFooter returns the position of the first summary record, and whether record is a footer.
func DecodeFooter(record []byte) (summaryPosition uint64, isFooter bool) {
	if len(record) != FooterBytes || !hasDomain(record, tagFooter) {
		return 0, false
	}
	return binary.BigEndian.Uint64(record[FooterBytes-8:]), true
}

// CheckpointOpener builds a State whose accounts stay in an indexed checkpoint until they are needed. It reads only the
// summaries. Errors in the records wrap ErrInvalidSnapshot.
type CheckpointOpener struct {
	checkpointDecoder
	table     *PageTable
	order     *storedRun
	pageRoots []protocol.Hash
	prefixes  []uint64 // Of the accounts that the increments have created.
}

// NewCheckpointOpener returns an opener of the state at trustedHeader, given the checkpoint's last manifest.
func NewCheckpointOpener(
	genesis *protocol.Genesis, trustedHeader *protocol.Header, encodedManifest []byte, storage Storage,
) (*CheckpointOpener, error) {
	if err := validateHeader(genesis, trustedHeader); err != nil {
		return nil, err
	}
	o := &CheckpointOpener{checkpointDecoder: checkpointDecoder{genesis: genesis, header: *trustedHeader}, table: NewPageTable(storage)}
	newest := &manifest{version: Version{Header: o.header}}
	if err := codec.Decode(encodedManifest, newest); err != nil {
		return nil, o.wrapError(err)
	}
	o.setNewestManifest(newest)
	o.table.growTable(newest.version.countRecords())
	o.order, o.pageRoots = new(storedRun), make([]protocol.Hash, countPages(o.table.size))
	return o, nil
}

// AddSummaryRecord reads the next record of the summaries, which must arrive in the order of their positions.
func (o *CheckpointOpener) AddSummaryRecord(record []byte) (err error) {
	switch {
	case hasDomain(record, tagKeySegment):
		o.addKeySegment(record)
	case hasDomain(record, tagOrderBlocks):
		err = codec.Decode(record, o.order)
	case hasDomain(record, tagPrefixes):
		var created prefixList
		err = codec.Decode(record, &created)
		o.prefixes = append(o.prefixes, created...)
	case hasDomain(record, tagPageEntries):
		err = codec.Decode(record, (*pageEntryDecoder)(o))
	}
	return o.wrapError(err)
}

// prefixList is the results of computePrefixes for consecutive records.
type prefixList []uint64

// Code implements codec.Value.
func (l *prefixList) Code(c *codec.Codec) {
	c.Tag(tagPrefixes)
	codec.List(c, (*[]uint64)(l), math.MaxInt32, func(prefix *uint64, c *codec.Codec) { c.Uint64(prefix) })
}

type pageEntryDecoder CheckpointOpener

// Code implements codec.Value, only for decoding.
func (d *pageEntryDecoder) Code(c *codec.Codec) {
	var entry pageEntry
	for c.Tag(tagPageEntries); c.Err() == nil && len(c.Buffer()) > 0; {
		if entry.Code(c); uint64(entry.pageIndex) >= uint64(len(d.pageRoots)) || entry.byteCount > recordsPerPage*MaxChunkBytes {
			c.Failf("extent of %d bytes of page %d does not fit a state of %d pages", entry.byteCount, entry.pageIndex, len(d.pageRoots))
			return
		}
		d.table.addEntry(&entry)
		d.pageRoots[entry.pageIndex] = entry.root
	}
}

// Finish verifies the roots of all pages against the trusted header, on at most coreCount cores. It returns the state, and the
// page table that the state uses. With shouldReadAll it also verifies everything that the state can later read.
func (o *CheckpointOpener) Finish(coreCount int, shouldReadAll bool) (*State, *PageTable, error) {
	o.table.setOrder(o.order)
	size := o.table.size
	if size == 0 || o.table.order.endIndex+len(o.prefixes) != size || len(o.order.blocks) != len(o.order.firstEntries) {
		return nil, nil, o.wrapError(errors.New("its address order is incomplete"))
	}
	state, err := o.buildState(coreCount, func() (*accountTable, error) { return o.buildAccounts(coreCount) })
	if err == nil && shouldReadAll {
		err = o.readAll(state.accounts, coreCount)
	}
	if err != nil {
		return nil, nil, err
	}
	changes := state.TrackChanges()
	defer changes.Release()
	state.UsePageTable(o.table, changes)
	return state, o.table, nil
}

func (o *CheckpointOpener) buildAccounts(coreCount int) (*accountTable, error) {
	size, pageCount := o.table.size, len(o.pageRoots)
	t := &accountTable{
		recordStore: recordStore{
			shard: o.header.Shard, isBlinded: true, size: size,
			pages: make([]*page, pageCount), extensions: make([]*extensionPage, pageCount),
		},
		index: newAccountIndex(new(recordStore), 1), tree: merkle.NewTreeOfRoots(size, o.pageRoots),
		pager: pager{table: o.table, absentCount: pageCount},
	}
	created := sortPrefixes(o.prefixes, coreCount)
	for position := range created {
		created[position].index += uint32(o.table.order.endIndex)
	}
	t.order = newAddressOrder(created, size)
	t.dirtySet.growSet(size)
	for _, pageIndex := range [...]int{0, size / recordsPerPage} {
		if pageIndex < pageCount && t.pages[pageIndex] == nil {
			read := t.prepareRead(uint32(pageIndex))
			if err := read.readPage(); err != nil {
				return nil, fmt.Errorf("page %d of the accounts: %w", pageIndex, err)
			}
			t.installPage(read)
		}
	}
	return t, nil
}

func (o *CheckpointOpener) readAll(accounts *accountTable, coreCount int) error {
	const rangeLength = 1024
	errs := make([]error, len(accounts.pages)/rangeLength+1)
	parallel.RunRanges(coreCount, len(accounts.pages), rangeLength, func(begin, end int) {
		err := &errs[begin/rangeLength]
		for index := begin; index < end && *err == nil; index++ {
			// There are no more blocks than pages.
			if *err = accounts.prepareRead(uint32(index)).readPage(); *err == nil && index < len(o.order.blocks) {
				_, *err = o.order.readBlock(index, new([]byte))
			}
		}
	})
	return cmp.Or(errs...)
}
