package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"sync/atomic"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/addressorder"
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/paged"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// FooterBytes is the size of the last record of an indexed snapshot or of an increment.
const FooterBytes = 12

// A shard was busy if its newest increment has modified one in busyPageDivisor pages. Within a few seconds, its reads on demand would then
// take longer than reading all pages in order.
const busyPageDivisor = 16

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
	pageRoots []commitment.Roots
	prefixes  []uint64 // Of the accounts that the increments have created.
	// modifiedPageCount is the number of entries in the newest increment.
	modifiedPageCount atomic.Int64
	hasIncrement      bool
}

// NewCheckpointOpener returns an opener of the state at trustedHeader, given the checkpoint's last manifest.
func NewCheckpointOpener(
	genesis *protocol.Genesis, trustedHeader *protocol.Header, encodedManifest []byte, storage Storage,
) (*CheckpointOpener, error) {
	if err := validateHeader(genesis, trustedHeader); err != nil {
		return nil, err
	}
	o := &CheckpointOpener{checkpointDecoder: checkpointDecoder{genesis: genesis, header: *trustedHeader}, table: NewPageTable(storage)}
	newest, err := o.decodeManifest(encodedManifest)
	if err != nil {
		return nil, o.wrapError(err)
	}
	o.setNewestManifest(newest)
	o.table.GrowTable(newest.version.CountRecords())
	o.order, o.pageRoots = new(addressorder.StoredRun), paged.MakeSlice[commitment.Roots](recordstore.CountPages(o.table.Size))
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

// AddIncrementSummary is AddSummaryRecord for all records of the summary of one increment, on at most coreCount cores. An increment
// has at most one entry for each page, so its records of entries are independent.
func (o *CheckpointOpener) AddIncrementSummary(records [][]byte, coreCount int) error {
	var entryRecords, otherRecords [][]byte
	for _, record := range records {
		if hasDomain(record, checkpointio.TagPageEntries) {
			entryRecords = append(entryRecords, record)
		} else {
			otherRecords = append(otherRecords, record)
		}
	}
	o.hasIncrement = true
	o.modifiedPageCount.Store(0)
	errs := make([]error, 1+len(entryRecords))
	parallel.RunIndexes(coreCount, len(errs), func(index int) {
		if index > 0 {
			errs[index] = o.AddSummaryRecord(entryRecords[index-1])
		}
		for position := 0; index == 0 && position < len(otherRecords) && errs[0] == nil; position++ {
			errs[0] = o.AddSummaryRecord(otherRecords[position])
		}
	})
	return cmp.Or(errs...)
}

// prefixList is the results of ComputePrefixes for consecutive records.
type prefixList []uint64

// Code implements codec.Value.
func (l *prefixList) Code(c *codec.Codec) {
	c.Tag(checkpointio.TagPrefixes)
	codec.List(c, (*[]uint64)(l), math.MaxInt32, func(prefix *uint64, c *codec.Codec) { c.Uint64(prefix) })
}

type pageEntryDecoder CheckpointOpener

// entryBatchLength is the number of page entries whose cache misses overlap.
const entryBatchLength = 256

// Code implements codec.Value, only for decoding. It adds the entries to the opener.
func (d *pageEntryDecoder) Code(c *codec.Codec) {
	coder := pagestore.EntryCoder{IsRelative: c.VersionedTag(checkpointio.TagPageEntries, false, false) == 2}
	var entries [entryBatchLength]pagestore.Entry
	var roots [entryBatchLength]commitment.Roots
	for rest, err := c.Buffer(), c.Err(); len(rest) > 0 && err == nil; {
		count := 0
		for ; count < len(entries) && len(rest) > 0; count++ {
			entry := &entries[count]
			if rest, err = coder.DecodeEntry(rest, entry, &roots[count]); err != nil {
				c.Failf("%w", err)
				return
			} else if uint64(entry.PageIndex) >= uint64(len(d.pageRoots)) || entry.CountBytes() > pageLength*MaxChunkBytes {
				c.Failf("extent of %d bytes of page %d does not fit a state of %d pages",
					entry.CountBytes(), entry.PageIndex, len(d.pageRoots))
				return
			}
			prefetch.Value(&d.pageRoots[entry.PageIndex])
		}
		d.table.AddEntries(entries[:count])
		if d.hasIncrement {
			d.modifiedPageCount.Add(int64(count))
		}
		for position := range count {
			stored := &d.pageRoots[entries[position].PageIndex]
			if stored.Accounts = roots[position].Accounts; !roots[position].Links.IsZero() {
				stored.Links = roots[position].Links
			}
		}
	}
	c.SkipRest()
}

// Finish verifies the roots of all pages against the trusted header, on at most coreCount cores. It returns the state, and the
// page table that the state uses. With shouldReadAll it also verifies everything that the state can later read.
func (o *CheckpointOpener) Finish(coreCount int, shouldReadAll bool) (*State, *PageTable, error) {
	if o.table.SetOrder(o.order); o.table.Size == 0 || o.table.Order.EndIndex+len(o.prefixes) != o.table.Size {
		return nil, nil, o.wrapError(errors.New("its address order is incomplete"))
	}
	state, err := o.buildState(coreCount, func() (*accounts.Table, error) {
		return accounts.OpenTable(o.header.Shard, o.newest.version.Layout, o.table, o.pageRoots, o.prefixes)
	})
	if err == nil && shouldReadAll {
		err = cmp.Or(state.accounts.VerifyPages(coreCount), o.order.VerifyBlocks())
	}
	if err != nil {
		return nil, nil, err
	}
	state.wasBusy = busyPageDivisor*int(o.modifiedPageCount.Load()) >= len(o.pageRoots)
	return state, o.table, nil
}
