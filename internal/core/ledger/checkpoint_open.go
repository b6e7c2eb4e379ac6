package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// FooterBytes is the size of the last record of an indexed snapshot or of an increment.
const FooterBytes = 12

// DecodeFooter returns the position of the first summary record, and whether record is a footer.
func DecodeFooter(record []byte) (summaryPosition uint64, isFooter bool) {
	if len(record) != FooterBytes || !hasDomain(record, checkpointio.TagFooter) {
		return 0, false
	}
	return binary.BigEndian.Uint64(record[FooterBytes-8:]), true
}

// CheckpointOpener builds a State whose accounts stay in an indexed checkpoint until they are needed. It reads only the
// summaries. Errors in the records wrap ErrInvalidSnapshot.
type CheckpointOpener struct {
	checkpointDecoder
	table     *PageTable
	order     *addressorder.StoredRun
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
	o.table.GrowTable(newest.version.CountRecords())
	o.order, o.pageRoots = new(addressorder.StoredRun), make([]protocol.Hash, recordstore.CountPages(o.table.Size))
	return o, nil
}

// AddSummaryRecord reads the next record of the summaries, which must arrive in the order of their positions.
func (o *CheckpointOpener) AddSummaryRecord(record []byte) (err error) {
	switch {
	case hasDomain(record, recentkeys.TagSegment):
		o.addKeySegment(record)
	case hasDomain(record, checkpointio.TagOrderBlocks):
		err = codec.Decode(record, o.order)
	case hasDomain(record, checkpointio.TagPrefixes):
		var created prefixList
		err = codec.Decode(record, &created)
		o.prefixes = append(o.prefixes, created...)
	case hasDomain(record, checkpointio.TagPageEntries):
		err = codec.Decode(record, (*pageEntryDecoder)(o))
	}
	return o.wrapError(err)
}

// prefixList is the results of ComputePrefixes for consecutive records.
type prefixList []uint64

// Code implements codec.Value.
func (l *prefixList) Code(c *codec.Codec) {
	c.Tag(checkpointio.TagPrefixes)
	codec.List(c, (*[]uint64)(l), math.MaxInt32, func(prefix *uint64, c *codec.Codec) { c.Uint64(prefix) })
}

type pageEntryDecoder CheckpointOpener

// Code implements codec.Value, only for decoding.
func (d *pageEntryDecoder) Code(c *codec.Codec) {
	var entry accounts.PageEntry
	for c.Tag(checkpointio.TagPageEntries); c.Err() == nil && len(c.Buffer()) > 0; {
		if entry.Code(c); uint64(entry.PageIndex) >= uint64(len(d.pageRoots)) ||
			entry.ByteCount > recordstore.RecordsPerPage*MaxChunkBytes {
			c.Failf("extent of %d bytes of page %d does not fit a state of %d pages", entry.ByteCount, entry.PageIndex, len(d.pageRoots))
			return
		}
		d.table.AddEntry(&entry)
		d.pageRoots[entry.PageIndex] = entry.Root
	}
}

// Finish verifies the roots of all pages against the trusted header, on at most coreCount cores. It returns the state, and the
// page table that the state uses. With shouldReadAll it also verifies everything that the state can later read.
func (o *CheckpointOpener) Finish(coreCount int, shouldReadAll bool) (*State, *PageTable, error) {
	o.table.SetOrder(o.order)
	size := o.table.Size
	if size == 0 || o.table.Order.EndIndex+len(o.prefixes) != size || len(o.order.Blocks) != len(o.order.FirstEntries) {
		return nil, nil, o.wrapError(errors.New("its address order is incomplete"))
	}
	state, err := o.buildState(coreCount, func() (*accounts.Table, error) { return o.buildAccounts(coreCount) })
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

func (o *CheckpointOpener) buildAccounts(coreCount int) (*accounts.Table, error) {
	size, pageCount := o.table.Size, len(o.pageRoots)
	t := &accounts.Table{
		Store: recordstore.Store{
			Shard: o.header.Shard, IsBlinded: true, Size: size,
			Pages: make([]*recordstore.Page, pageCount), Extensions: make([]*recordstore.ExtensionPage, pageCount),
		},
		Index: accounts.NewAccountIndex(new(recordstore.Store), 1), Tree: merkle.NewTreeOfRoots(size, o.pageRoots),
		Pager: accounts.Pager{Table: o.table, AbsentCount: pageCount},
	}
	created := addressorder.SortPrefixes(o.prefixes, coreCount)
	for position := range created {
		created[position].Index += uint32(o.table.Order.EndIndex)
	}
	t.Order = addressorder.NewOrder(created, size)
	t.DirtySet.GrowSet(size)
	for _, pageIndex := range [...]int{0, size / recordstore.RecordsPerPage} {
		if pageIndex < pageCount && t.Pages[pageIndex] == nil {
			read := t.PrepareRead(uint32(pageIndex))
			if err := read.ReadPage(); err != nil {
				return nil, fmt.Errorf("page %d of the accounts: %w", pageIndex, err)
			}
			t.InstallPage(read)
		}
	}
	return t, nil
}

func (o *CheckpointOpener) readAll(accounts *accounts.Table, coreCount int) error {
	const rangeLength = 1024
	errs := make([]error, len(accounts.Pages)/rangeLength+1)
	parallel.RunRanges(coreCount, len(accounts.Pages), rangeLength, func(begin, end int) {
		err := &errs[begin/rangeLength]
		for index := begin; index < end && *err == nil; index++ {
			// There are no more blocks than pages.
			if *err = accounts.PrepareRead(uint32(index)).ReadPage(); *err == nil && index < len(o.order.Blocks) {
				_, *err = o.order.ReadBlock(index, new([]byte))
			}
		}
	})
	return cmp.Or(errs...)
}
