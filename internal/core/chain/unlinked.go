package chain

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/protocol"
)

const (
	// maxUnlinkedBlocks bounds the blocks that Open keeps after a lost one. It is four checkpoint intervals.
	maxUnlinkedBlocks = 1 << 14
	// unlinkedTimeout is the time after which the block that no peer has supplied counts as missing.
	unlinkedTimeout = 10 * time.Second
)

// unlinkedCommits holds the finalizations that Open could not replay, because the block log lacks an earlier record.
// Sync supplies the lost block, and the chain then continues with its own.
type unlinkedCommits struct {
	task
	commits      []*protocol.CertifiedHeader // In the order of the log.
	isLogDamaged bool                        // Otherwise they follow a snapshot whose manifest was never saved.
	blockedAt    time.Time

	lostHeight atomic.Uint64 // The height at which damage blocks the replay, or zero.
	isMissing  atomic.Bool
}

// HasUnlinkedBlocks reports whether the block log holds finalizations that a lost block has kept from being replayed.
func (c *Chain) HasUnlinkedBlocks() bool {
	return c.unlinked.isLogDamaged && len(c.unlinked.commits) > 0
}

// IsReplayingUnlinked reports whether the chain is advancing through such finalizations.
func (c *Chain) IsReplayingUnlinked() bool { return c.unlinked.isRunning }

// findUnlinkedCommit returns the oldest finalization above the tip if all its blocks are present.
func (c *Chain) findUnlinkedCommit(now time.Time) *protocol.CertifiedHeader {
	s, committed := &c.unlinked, c.state.Committed()
	for len(s.commits) > 0 && s.commits[0].Header.Height <= committed.Header.Height {
		s.commits = s.commits[1:]
	}
	if lostHeight := s.lostHeight.Load(); lostHeight != 0 && lostHeight <= committed.Header.Height {
		s.lostHeight.Store(0)
		s.blockedAt = time.Time{}
		c.damage.UpdateState(func(next *damage.State) { next.RepairedCount++ })
	}
	if len(s.commits) == 0 {
		s.commits = nil
		return nil
	}
	next := s.commits[0]
	_, err := c.findPath(next.Certificate.Vote.HeaderHash)
	if _, isMissing := errors.AsType[*MissingBlockError](err); !isMissing && next.Header.Epoch == committed.Committee.Document.Epoch {
		return next
	}
	if s.isLogDamaged {
		if s.blockedAt.IsZero() {
			s.blockedAt = now
		}
		s.isMissing.Store(now.Sub(s.blockedAt) >= unlinkedTimeout)
		s.lostHeight.Store(committed.Header.Height + 1)
	}
	return nil
}

// resumeReplay finalizes the next unlinked blocks. It verifies their certificate, because a scan that continues after
// damage can mistake the content of a block for records.
func (c *Chain) resumeReplay(now time.Time) {
	s := &c.unlinked
	if !s.isIdle(now) {
		return
	}
	next, document := c.findUnlinkedCommit(now), &c.state.Committed().Committee.Document
	if next == nil {
		return
	}
	s.isRunning = true
	c.startJob(func() error { return next.Verify(c.store.Network, document) }, func(now time.Time, err error) {
		if err == nil {
			err = c.Finalize(now, &next.Certificate)
		}
		if err != nil {
			c.config.Logger.Warn("cannot replay a stored block; sync will fetch it", "height", next.Header.Height, "error", err)
		}
		s.isRunning, s.commits = false, s.commits[1:]
		c.Maintain(now)
	})
}
