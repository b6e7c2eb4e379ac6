package chain

import (
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/pacing"
	"github.com/nalora/nalora/internal/storage/store"
)

// snapshotSink verifies the chunks of a Restore, and stores them as its checkpoint.
type snapshotSink interface {
	Version() *ledger.Version
	CountChunks() int
	// prepareChunks precedes the calls of AddChunk for one response, whose remaining parts it receives.
	prepareChunks(parts [][]byte) error
	AddChunk(index int, encoded []byte) error
	// finishState makes the checkpoint durable, and sets Restore.state.
	finishState() error
}

func (r *Restore) newSink(encodedManifest []byte) (snapshotSink, error) {
	c, header := r.chain, &r.tip.Header
	indexed := &indexedSink{restore: r}
	var err error
	indexed.CheckpointImporter, err = ledger.NewCheckpointImporter(c.config.Genesis, header, encodedManifest, indexed, c.getSortRunLength())
	if err != nil {
		return nil, err
	}
	if version := indexed.Version(); version.SupportsIncrements() && c.isLargeState(version.CountAccounts()) {
		// The chain's own accounts stay in memory until the snapshot is installed.
		if indexed.SetCoreCount(c.config.CoreCount); c.countAccounts()+version.CountAccounts() <= uint64(c.checkpoints.GetResidentLimit()) {
			indexed.accounts = indexed.KeepAccounts()
		}
		return indexed, nil
	}
	restorer, err := ledger.NewRestorer(c.config.Genesis, header, encodedManifest)
	return plainSink{restorer, r}, err
}

// getSortRunLength returns the number of addresses that a download sorts at a time. Each takes 1/15 of the memory of a resident account.
func (c *Chain) getSortRunLength() int { return 2 * c.checkpoints.GetResidentLimit() }

// plainSink builds a small state in memory.
type plainSink struct {
	*ledger.Restorer
	restore *Restore
}

func (plainSink) prepareChunks([][]byte) error { return nil }

func (s plainSink) AddChunk(index int, encoded []byte) error {
	if err := s.Restorer.AddChunk(index, encoded); err != nil {
		return err
	}
	return s.restore.writer.WriteRecord(encoded)
}

func (s plainSink) finishState() (err error) {
	if err = s.restore.writer.Segments.Sync(); err == nil {
		s.restore.state, err = s.Finish()
	}
	return err
}

// indexedSink writes an indexed checkpoint of a large state, and keeps its accounts in memory only if they fit.
// It implements ledger.RecordWriter.
type indexedSink struct {
	*ledger.CheckpointImporter
	restore  *Restore
	runs     checkpoint.RunStorage
	accounts *ledger.ImportedPages // Nil if they do not fit.
}

// prepareChunks writes the previous response meanwhile.
func (s *indexedSink) prepareChunks(parts [][]byte) (err error) {
	parallel.Run(s.restore.chain.config.CoreCount, func() { s.PrepareChunks(parts) }, func() { err = s.restore.writer.Segments.Sync() })
	return err
}

func (s *indexedSink) GetPosition() uint64 { return s.restore.writer.Segments.GetPayloadPosition() }

func (s *indexedSink) WriteRecord(record []byte) error {
	return s.restore.writer.BufferRecord(record, 2*pacing.MaxWindowBytes)
}

func (s *indexedSink) OpenStorage() (ledger.Storage, error) {
	if err := s.restore.writer.Segments.Sync(); err != nil {
		return nil, err
	}
	segments, err := s.restore.chain.checkpoints.OpenRecords(new(s.restore.getCheckpoint()))
	if err == nil {
		s.runs.SetSegments(segments)
	}
	return &s.runs, err
}

func (s *indexedSink) finishState() (err error) {
	r := s.restore
	if err := errors.Join(s.Finish(), s.runs.Close(), r.writer.Segments.Sync()); err != nil {
		return err
	}
	s.CheckpointImporter = nil // The state needs as much memory again.
	if r.state, r.paged, _, err = r.chain.checkpoints.OpenIndexedState(r.getCheckpoint()); err == nil && r.state == nil {
		err = fmt.Errorf("%w: checkpoint %d has no footer after it was written", store.ErrDamaged, r.id)
	}
	if err == nil && s.accounts != nil {
		r.state.InstallPages(s.accounts, r.chain.config.CoreCount)
	}
	return err
}
