package checkpoint

import (
	"cmp"
	"errors"
	"io/fs"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/storage/store"
)

const (
	// verificationRequestName is the file that makes Open read all of a checkpoint before it relies on it.
	verificationRequestName = "verify-checkpoint"
	// readersPerCore and maxReaderCount bound the concurrent reads of absent accounts, which mostly wait for the disk.
	readersPerCore = 4
	maxReaderCount = 16
)

// Paged is an indexed checkpoint from which the state can read its idle accounts. It implements ledger.Storage.
type Paged struct {
	store.PayloadReader
	owner *Store
	ID    uint64
	Table *ledger.PageTable
}

// NewPaged returns the checkpoint id without pages. It needs SetSegments before a read.
func (s *Store) NewPaged(id uint64) *Paged {
	paged := &Paged{owner: s, ID: id}
	paged.Table = ledger.NewPageTable(paged)
	return paged
}

// ReportFailure implements ledger.Storage.
func (p *Paged) ReportFailure(err error) {
	s := p.owner
	if !s.config.IsReadOnly {
		// An empty file needs no free block.
		err = errors.Join(err, store.ReplaceFile(s.config.FS, s.getPath(verificationRequestName), nil))
	}
	s.config.Logger.Error("cannot read accounts from the checkpoint; the node opens its data again, and replaces what is damaged",
		"directory", s.GetPath(p.ID), "error", err)
}

// IsVerificationRequested reports whether a read of accounts has failed since ClearVerificationRequest.
func (s *Store) IsVerificationRequested() bool {
	_, err := s.config.FS.Stat(s.getPath(verificationRequestName))
	return !errors.Is(err, fs.ErrNotExist)
}

// OpenIndexedState returns only zero values if stored is not indexed. It is safe off the loop.
func (s *Store) OpenIndexedState(stored Checkpoint) (state *ledger.State, paged *Paged, snapshotBytes uint64, err error) {
	segments, err := s.OpenRecords(&stored)
	if err != nil {
		return nil, nil, 0, s.wrapLoadError(stored.ID, err)
	}
	summaries := listSummaries(segments)
	if len(summaries) == 0 {
		return nil, nil, 0, nil
	}
	paged = s.NewPaged(stored.ID)
	paged.SetSegments(segments)
	if state, err = paged.readSummaries(&stored, segments, summaries); err != nil {
		return nil, nil, 0, s.wrapLoadError(stored.ID, errors.Join(err, paged.Close()))
	}
	return state, paged, segments.GetFirstSegmentEnd(), nil
}

// listSummaries returns the positions of each segment's summary and footer. It returns nil if a segment has no readable
// footer. The checkpoint is then plain or damaged, which LoadState tells apart.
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

func (p *Paged) readSummaries(stored *Checkpoint, segments *store.Segments, summaries []store.Range) (*ledger.State, error) {
	config := &p.owner.config
	newestManifest, err := readNewestManifest(segments)
	if err != nil {
		return nil, err
	}
	opener, err := ledger.NewCheckpointOpener(config.Genesis, &stored.Header, newestManifest, p)
	// The next summary is read and its checksums verified while the opener takes the previous one.
	var records [][]byte
	for index := 0; err == nil && index <= len(summaries); index++ {
		previous := records
		var readErr error
		parallel.Run(config.CoreCount, func() {
			if index > 1 {
				err = opener.AddIncrementSummary(previous, config.CoreCount)
			}
			for position := 0; index == 1 && position < len(previous) && err == nil; position++ {
				err = opener.AddSummaryRecord(previous[position])
			}
		}, func() {
			if index < len(summaries) {
				records, readErr = readRecords(segments, summaries[index])
			}
		})
		err = cmp.Or(err, readErr)
	}
	var state *ledger.State
	if err == nil {
		state, p.Table, err = opener.Finish(config.CoreCount, p.owner.IsVerificationRequested())
	}
	return state, err
}

func readRecords(segments *store.Segments, positions store.Range) (records [][]byte, err error) {
	_, err = segments.Scan(positions.Begin, positions.End, store.Visitor{
		VisitDamage: ReportDamage,
		VisitRecord: func(_ store.Position, record []byte) error {
			records = append(records, record)
			return nil
		},
	})
	return records, err
}

// RunStorage reads the checkpoint while it is unfinished. It implements ledger.Storage.
type RunStorage struct{ store.PayloadReader }

// ReportFailure does nothing, because the importer returns the error.
func (*RunStorage) ReportFailure(error) {}

// ClearVerificationRequest lets the next start rely on the checkpoint without reading all of it.
func (s *Store) ClearVerificationRequest() {
	_ = s.config.FS.Remove(s.getPath(verificationRequestName)) // If it stays, the next start only takes longer.
}
