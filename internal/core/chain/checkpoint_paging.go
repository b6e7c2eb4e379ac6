package chain

import (
	"errors"
	"io/fs"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store"
)

const (
	// verificationRequestName is the file that makes Open read all of a checkpoint before it relies on it.
	verificationRequestName = "verify-checkpoint"
	// readersPerCore and maxReaderCount bound the concurrent reads of absent accounts, which mostly wait for the disk.
	readersPerCore = 4
	maxReaderCount = 16
)

// pagedCheckpoint is an indexed checkpoint from which the state can read its idle accounts. It implements ledger.Storage.
type pagedCheckpoint struct {
	store.PayloadReader
	chain *Chain
	id    uint64
	table *ledger.PageTable
}

func (c *Chain) newPagedCheckpoint(id uint64) *pagedCheckpoint {
	paged := &pagedCheckpoint{chain: c, id: id}
	paged.table = ledger.NewPageTable(paged)
	return paged
}

// ReportFailure implements ledger.Storage.
func (p *pagedCheckpoint) ReportFailure(err error) {
	c := p.chain
	if !c.config.isReadOnly {
		// An empty file needs no free block.
		err = errors.Join(err, store.ReplaceFile(c.config.FS, c.files.getPath(verificationRequestName), nil))
	}
	c.config.Logger.Error("cannot read accounts from the checkpoint; the node opens its data again, and replaces what is damaged",
		"directory", c.files.getCheckpointPath(p.id), "error", err)
}

func (c *Chain) isVerificationRequested() bool {
	_, err := c.config.FS.Stat(c.files.getPath(verificationRequestName))
	return !errors.Is(err, fs.ErrNotExist)
}

// setPagedCheckpoint records that the state reads from paged, which can be nil.
func (c *Chain) setPagedCheckpoint(paged *pagedCheckpoint) {
	if previous := c.files.accounts; previous != nil && previous != paged {
		_ = previous.Close() // Nothing was written.
	}
	c.files.accounts = paged
}

// openState is loadState, except that it leaves the accounts of an indexed checkpoint on disk.
func (c *Chain) openState(stored checkpoint) (state *ledger.State, snapshotBytes uint64, err error) {
	state, paged, snapshotBytes, err := c.openIndexedState(stored)
	if err == nil && paged == nil {
		return c.loadState(stored)
	}
	c.setPagedCheckpoint(paged)
	return state, snapshotBytes, err
}

// openIndexedState returns only zero values if stored is not indexed. It is safe off the loop.
func (c *Chain) openIndexedState(stored checkpoint) (state *ledger.State, paged *pagedCheckpoint, snapshotBytes uint64, err error) {
	segments, err := c.openCheckpoint(&stored)
	if err != nil {
		return nil, nil, 0, c.wrapLoadError(stored.id, err)
	}
	summaries := listSummaries(segments)
	if len(summaries) == 0 {
		return nil, nil, 0, nil
	}
	paged = c.newPagedCheckpoint(stored.id)
	paged.SetSegments(segments)
	if state, err = paged.readSummaries(&stored, segments, summaries); err != nil {
		return nil, nil, 0, c.wrapLoadError(stored.id, errors.Join(err, paged.Close()))
	}
	return state, paged, segments.GetFirstSegmentEnd(), nil
}

// listSummaries returns the positions of each segment's summary and footer. It returns nil if a segment has no readable
// footer. The checkpoint is then plain or damaged, which loadState tells apart.
func listSummaries(segments *store.Segments) []store.Range {
	summaries := segments.ListSegmentRanges()
	for index, segment := range summaries {
		footer, _ := segments.ReadLastRecord(segment, ledger.FooterBytes)
		payloadPosition, isFooter := ledger.DecodeFooter(footer)
		if !isFooter {
			return nil
		}
		summaries[index].Begin = store.GetRecordPosition(payloadPosition)
	}
	return summaries
}

func (p *pagedCheckpoint) readSummaries(stored *checkpoint, segments *store.Segments, summaries []store.Range) (*ledger.State, error) {
	config := &p.chain.config
	newestManifest, err := segments.Read(segments.ListSegmentRanges()[len(summaries)-1].Begin)
	if err != nil {
		return nil, err
	}
	opener, err := ledger.NewCheckpointOpener(config.Genesis, &stored.header, newestManifest, p)
	visitor := store.Visitor{VisitDamage: reportCheckpointDamage, VisitRecord: func(_ store.Position, record []byte) error {
		return opener.AddSummaryRecord(record)
	}}
	for index := 0; err == nil && index < len(summaries); index++ {
		_, err = segments.Scan(summaries[index].Begin, summaries[index].End, visitor)
	}
	var state *ledger.State
	if err == nil {
		state, p.table, err = opener.Finish(config.CoreCount, p.chain.isVerificationRequested())
	}
	return state, err
}
