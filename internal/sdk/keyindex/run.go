package keyindex

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"math"
	"math/bits"
	"sync/atomic"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// A run is a page with its header, followed by pages of ascending entries. An entry is on its home page, or on the
// first later one that is not full. Each page ends with the number of its entries and a CRC-32C.
const (
	pageBytes      = 1024
	entryBytes     = 16
	pageEntries    = pageBytes/entryBytes - 1
	countOffset    = pageEntries * entryBytes
	checksumOffset = pageBytes - 4
	// meanPageEntries leaves about one page in nine full.
	meanPageEntries = 52
	bufferBytes     = 64 << 10
)

var (
	tagRun        = codec.Tag{Domain: "KR", Version: 1}
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// entry is a one-to-one image of a payment key. It is evenly distributed also if a payer counts its keys instead of hashing them.
type entry struct{ high, low uint64 }

func newEntry(key *protocol.PaymentKey) entry {
	const goldenRatio = 0x9e3779b97f4a7c15
	low := binary.BigEndian.Uint64(key[8:])
	return entry{high: (binary.BigEndian.Uint64(key[:]) + low) * goldenRatio, low: low}
}

func compareEntries(left, right entry) int {
	if left.high != right.high {
		return cmp.Compare(left.high, right.high)
	}
	return cmp.Compare(left.low, right.low)
}

// runHeader states that a run holds the keys of account that extend start to end.
type runHeader struct {
	network    protocol.NetworkID
	account    protocol.Address
	start, end protocol.KeyChain
}

// Code implements codec.Value.
func (h *runHeader) Code(c *codec.Codec) {
	c.Tag(tagRun)
	h.network.Code(c)
	h.account.Code(c)
	h.start.Code(c)
	h.end.Code(c)
}

func (h *runHeader) countKeys() uint64 { return h.end.Count - h.start.Count }

// findHomePage returns a page number from 1 on, which does not decrease with target.
func (h *runHeader) findHomePage(target entry) uint64 {
	offset, _ := bits.Mul64(target.high, h.countKeys()/meanPageEntries+1)
	return 1 + offset
}

// computeSeed returns the seed of the pages' checksums, which makes a page of another run invalid.
func (h *runHeader) computeSeed() uint32 { return crc32.Checksum(codec.Encode(h), checksumTable) }

type page [pageBytes]byte

func (p *page) computeChecksum(seed uint32, pageNumber uint64) uint32 {
	return crc32.Update(seed^uint32(pageNumber), checksumTable, p[:checksumOffset])
}

func (p *page) isIntact(seed uint32, pageNumber uint64) bool {
	return p.computeChecksum(seed, pageNumber) == binary.BigEndian.Uint32(p[checksumOffset:])
}

func (p *page) countEntries() int { return min(pageEntries, int(p[countOffset])) }

func (p *page) getEntry(slot int) entry {
	field := p[slot*entryBytes:][:entryBytes]
	return entry{high: binary.BigEndian.Uint64(field), low: binary.BigEndian.Uint64(field[8:])}
}

func (p *page) appendEntry(added entry) {
	field := p[p.countEntries()*entryBytes:][:entryBytes]
	binary.BigEndian.PutUint64(field, added.high)
	binary.BigEndian.PutUint64(field[8:], added.low)
	p[countOffset]++
}

// writeRun writes the run with header, whose entries must ascend. It stops at the first error of entries.
func writeRun(output io.Writer, header *runHeader, entries iter.Seq2[entry, error]) error {
	buffered, seed := bufio.NewWriterSize(output, int(min(bufferBytes, pageBytes+header.countKeys()*entryBytes))), header.computeSeed()
	var current page
	var pageNumber uint64
	finishPage := func() {
		binary.BigEndian.PutUint32(current[checksumOffset:], current.computeChecksum(seed, pageNumber))
		_, _ = buffered.Write(current[:]) // Flush returns the first error.
		current, pageNumber = page{}, pageNumber+1
	}
	current[countOffset] = byte(copy(current[:], codec.Encode(header)))
	finishPage()
	for next, err := range entries {
		if err != nil {
			return err
		}
		for homePage := header.findHomePage(next); pageNumber < homePage; {
			finishPage()
		}
		if current.appendEntry(next); current.countEntries() == pageEntries {
			finishPage()
		}
	}
	// The last page is not full, so no lookup passes it.
	for lastPage := max(pageNumber, header.findHomePage(entry{high: math.MaxUint64})); pageNumber <= lastPage; {
		finishPage()
	}
	return buffered.Flush()
}

// readHeader returns the header of the run in content, and whether it is intact.
func readHeader(content io.ReaderAt) (header runHeader, isIntact bool) {
	var first page
	if _, err := content.ReadAt(first[:], 0); err != nil || codec.Decode(first[:first[countOffset]], &header) != nil {
		return header, false
	}
	return header, first.isIntact(header.computeSeed(), 0) && header.start.Count < header.end.Count
}

// run is an immutable set of entries, in memory or in a file. It is safe for concurrent use.
type run struct {
	runHeader
	content   io.ReaderAt
	seed      uint32
	filters   []pageFilter // By page number. Later pages have none.
	path      string       // Empty unless the run is a file of the cache.
	close     func()
	isDamaged atomic.Bool
}

func newRun(header *runHeader, content io.ReaderAt, closeContent func()) *run {
	return &run{runHeader: *header, content: content, seed: header.computeSeed(), close: closeContent}
}

// addFilters returns r, which must not be shared yet. Temporary runs get none, because their number is not bounded.
func (r *run) addFilters() *run {
	if r.countKeys() < maxFilteredKeys {
		r.filters = make([]pageFilter, 1+r.findHomePage(entry{high: math.MaxUint64}))
	}
	return r
}

func closeRuns(runs []*run) {
	for _, closed := range runs {
		closed.close()
	}
}

// checkPage returns an error that wraps ErrDamaged, and marks the run, if reading loaded failed or gave other bytes than were written.
func (r *run) checkPage(loaded *page, pageNumber uint64, readErr error) error {
	if readErr == nil && loaded.isIntact(r.seed, pageNumber) {
		return nil
	}
	r.isDamaged.Store(true)
	return fmt.Errorf("%w: page %d of %s is unreadable or fails its checksum", ErrDamaged, pageNumber, cmp.Or(r.path, "a temporary run"))
}

// containsEntry reports whether the run holds target.
func (r *run) containsEntry(target entry) (bool, error) {
	for pageNumber := r.findHomePage(target); ; pageNumber++ {
		var filter *pageFilter
		if pageNumber < uint64(len(r.filters)) {
			filter = &r.filters[pageNumber]
		}
		if isExcluded, isFull := filter.excludesEntry(target); isExcluded && isFull {
			continue
		} else if isExcluded {
			return false, nil
		}
		buffer := new(page)
		_, readErr := r.content.ReadAt(buffer[:], int64(pageNumber*pageBytes))
		if err := r.checkPage(buffer, pageNumber, readErr); err != nil {
			return false, err
		}
		filter.fillFrom(buffer)
		for slot := range buffer.countEntries() {
			if order := compareEntries(buffer.getEntry(slot), target); order >= 0 {
				return order == 0, nil
			}
		}
		if buffer.countEntries() < pageEntries {
			return false, nil
		}
	}
}
