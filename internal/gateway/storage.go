package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/nalora/nalora/internal/chain"
	"github.com/nalora/nalora/internal/gateway/archive"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/ledger"
	"github.com/nalora/nalora/internal/store"
)

const archiveDirectory = "archive"

// storage is the content of a gateway's data directory. The archive is durable up to the chain's
// checkpoint, and the chain supplies every later block again, so a crash leaves no gap in the archive.
type storage struct {
	chain         *chain.Chain
	archive       *archive.Archive
	chainConfig   chain.Config
	archiveConfig archive.Config
}

func openStorage(chainConfig chain.Config) (_ *storage, err error) {
	s := &storage{chainConfig: chainConfig}
	s.archiveConfig = archive.Config{
		FS: s.chainConfig.FS, Directory: filepath.Join(s.chainConfig.Directory, archiveDirectory),
		GetFirstHeight: func() uint64 { return s.chain.GetFirstHeight() },
	}
	s.archive, err = archive.Open(s.archiveConfig)
	// Damage in the receipts can hide damage in the key log, which the first attempt keeps.
	for attempt := 0; attempt < 2 && errors.Is(err, store.ErrDamaged); attempt++ {
		chainConfig.Logger.Error("discarding the damaged receipt archive", "error", err)
		if err = s.discardData(err); err == nil {
			s.archive, err = archive.Open(s.archiveConfig)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open the data directory: %w", err)
	}
	var replayErr error
	s.chainConfig.OnBackfill = func(result *ledger.Result) error { return follower.ArchiveResult(s.archive, result) }
	s.chainConfig.OnReplay = func(result *ledger.Result) { replayErr = cmp.Or(replayErr, follower.ArchiveResult(s.archive, result)) }
	s.chainConfig.BeforeCheckpoint = s.archive.Sync
	if s.chain, err = chain.Open(s.chainConfig); err != nil {
		return nil, errors.Join(fmt.Errorf("open the data directory: %w", err), s.archive.Close())
	}
	if replayErr != nil {
		return nil, errors.Join(replayErr, s.close())
	}
	return s, nil
}

// discardData removes the chain with the archive, because only executing the blocks again restores receipts.
func (s *storage) discardData(damage error) error {
	if err := chain.Quarantine(s.chainConfig); err != nil {
		return err
	}
	return archive.Discard(s.archiveConfig, damage)
}

// checkDamage returns an error that wraps store.ErrDamaged if the data must be replaced.
func (s *storage) checkDamage() error {
	if err := s.chain.Err(); errors.Is(err, store.ErrDamaged) {
		return err
	}
	return s.archive.CheckDamage()
}

func (s *storage) close() error {
	err := errors.Join(s.chain.Close(), s.archive.Close())
	if damage := s.archive.CheckDamage(); damage != nil {
		err = errors.Join(err, s.discardData(damage))
	}
	return err
}
