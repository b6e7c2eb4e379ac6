package webhook

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"time"

	"github.com/gofrs/flock"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/protocol/codec"
)

// cursorSaveInterval bounds what a crash repeats. Saving after each entry would limit the rate to that of the disk's syncs.
const cursorSaveInterval = 200 * time.Millisecond

var tagCursor = codec.Tag{Domain: "WH", Version: 1}

// cursor is the content of the cursor file, before its checksum.
type cursor struct{ sequence uint64 }

// Code implements codec.Value.
func (k *cursor) Code(c *codec.Codec) {
	c.Tag(tagCursor)
	c.Uint64(&k.sequence)
}

// loadCursor returns 0 if the file is absent, and with an error.
func loadCursor(path string) (uint64, error) {
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var loaded cursor
	if content, isValid := codec.CutChecksum(file); !isValid || codec.Decode(content, &loaded) != nil {
		return 0, errors.New(strconv.Quote(path) + " is damaged")
	}
	return loaded.sequence, nil
}

// acquireCursor locks and loads the cursor, and saves it until releaseCursor. It fails only when ctx ends.
func (s *Sender) acquireCursor(ctx context.Context) (releaseCursor func(), isAcquired bool) {
	lock := flock.New(s.config.CursorPath + ".lock")
	for !isAcquired {
		var err error
		if isAcquired, err = lock.TryLockContext(ctx, cursorSaveInterval); ctx.Err() != nil {
			_ = lock.Close()
			return nil, false
		} else if err != nil {
			s.reportFailure(fmt.Errorf("lock the cursor: %w", err))
			failover.Sleep(ctx, maxRetryDelay)
		}
	}
	saved, err := loadCursor(s.config.CursorPath)
	if err != nil {
		s.reportFailure(fmt.Errorf("starting again after sequence %d, because the cursor is unreadable: %w", s.config.AfterSequence, err))
	}
	saved = max(saved, s.config.AfterSequence)
	s.delivered.Store(saved)
	saveCursor := func() error {
		sequence := s.delivered.Load()
		if sequence == saved {
			return nil
		}
		if err := atomicfile.WriteBytes(s.config.CursorPath, codec.AppendChecksum(codec.Encode(&cursor{sequence})), 0o600); err != nil {
			s.reportFailure(fmt.Errorf("save the cursor: %w", err))
			return err
		}
		saved = sequence
		return nil
	}
	savingCtx, stopSaving := context.WithCancel(ctx)
	hasStopped := make(chan struct{})
	go func() {
		defer close(hasStopped)
		for failover.Sleep(savingCtx, cursorSaveInterval) {
			if saveCursor() != nil {
				failover.Sleep(savingCtx, maxRetryDelay)
			}
		}
	}()
	return func() {
		stopSaving()
		<-hasStopped
		_ = saveCursor() // It has reported its error.
		_ = lock.Close()
	}, true
}
