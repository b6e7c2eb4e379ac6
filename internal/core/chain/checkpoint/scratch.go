package checkpoint

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store"
)

// genesisScratchName is the entry of Config.Directory from which the chain's state reads the accounts of a large genesis, until
// its first checkpoint.
const genesisScratchName = "genesis-accounts"

// Scratch holds accounts that exceed the memory limit. No manifest names it, and it ends with its process. It implements
// ledger.RecordWriter.
type Scratch struct {
	RunStorage
	owner  *Store
	path   string
	writer Writer
	// table is nil for the accounts of the genesis, which take no increment.
	table                *ledger.PageTable
	snapshotBytes, bytes uint64
}

func (s *Store) newScratch() *Scratch {
	return &Scratch{owner: s, path: s.config.FS.PathJoin(s.config.ScratchDirectory, strconv.FormatUint(s.scratchCount.Add(1), 10))}
}

// appendRecords calls write, which must end with OpenStorage.
func (s *Scratch) appendRecords(write func() error) (err error) {
	if s.writer.Segments, err = store.OpenPrefix(s.owner.config.FS, s.path, s.bytes); err != nil {
		return err
	}
	if err = write(); err != nil {
		_ = s.writer.Segments.Close() // The caller deletes it.
	}
	return err
}

// GetPosition implements ledger.RecordWriter.
func (s *Scratch) GetPosition() uint64 { return s.writer.Segments.GetPayloadPosition() }

// WriteRecord implements ledger.RecordWriter.
func (s *Scratch) WriteRecord(record []byte) error {
	if s.owner.config.IsClosed() {
		return ErrClosed
	}
	return s.wrapError(s.writer.WriteRecord(record))
}

// OpenStorage implements ledger.RecordWriter. No record may follow it.
func (s *Scratch) OpenStorage() (ledger.Storage, error) {
	segments := s.writer.Segments
	err := errors.Join(segments.Sync(), segments.Close())
	s.bytes = segments.GetEnd()
	s.SetSegments(segments)
	return s, s.wrapError(err)
}

func (s *Scratch) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("write the accounts that exceed the memory limit to %s: %w", s.path, err)
}

// Delete removes the files. s may be nil.
func (s *Scratch) Delete() {
	if s != nil {
		_ = errors.Join(s.Close(), s.owner.config.FS.RemoveAll(s.path)) // The next Open deletes what remains.
	}
}

// OpenGenesisState returns the chain's state at height 0. If its accounts exceed the resident limit, it reads them from scratch, which
// the caller must delete once the state uses another page table.
func (s *Store) OpenGenesisState() (state *ledger.State, scratch *Scratch, err error) {
	if s.config.IsReadOnly {
		return s.buildGenesisState(s.newScratch(), s.getSecondStateLimit)
	}
	s.DeleteGenesisScratch()
	return s.buildGenesisState(&Scratch{owner: s, path: s.getPath(genesisScratchName)}, s.GetResidentLimit)
}

// DeleteGenesisScratch removes what an earlier process has left of OpenGenesisState.
func (s *Store) DeleteGenesisScratch() {
	if _, err := s.config.FS.Stat(s.getPath(genesisScratchName)); err == nil {
		(&Scratch{owner: s, path: s.getPath(genesisScratchName)}).Delete()
	}
}

// buildGenesisState returns scratch if it has used it.
func (s *Store) buildGenesisState(scratch *Scratch, getLimit func() int) (state *ledger.State, _ *Scratch, err error) {
	config, accountCount := &s.config, s.config.CountAllocations()
	isPaged := config.ScratchDirectory != "" && accountCount > uint64(getLimit())
	if isPaged {
		err = s.checkMemory(accountCount, bytesPerPagedAllocation)
	} else {
		err = s.CheckResidentState(accountCount)
	}
	if err != nil {
		return nil, nil, err
	}
	allocations, err := config.LoadAllocations()
	if err != nil {
		return nil, nil, err
	} else if !isPaged {
		state, err = ledger.NewState(config.Genesis, config.Shard, allocations, config.CoreCount)
		return state, nil, err
	}
	err = scratch.appendRecords(func() (err error) {
		state, err = ledger.NewPagedState(config.Genesis, config.Shard, allocations, config.CoreCount, scratch)
		return err
	})
	if err != nil {
		scratch.Delete()
		return nil, nil, err
	}
	state.SetReaderCount(s.GetReaderCount())
	state.SetResidentLimit(getLimit())
	return state, scratch, nil
}
