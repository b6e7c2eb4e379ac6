package statesync

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Bounds on the runs that wait for verification. A run beyond them is dropped, and pulled later.
const (
	maxQueuedRuns  = 256
	maxQueuedBytes = 2 * peer.MaxPayloadBytes
)

// mergedBytesPerCore and maxMergedBytes bound the feed messages that become one run, and so its time on the loop.
const (
	mergedBytesPerCore = 2 << 20
	maxMergedBytes     = 8 << 20
)

// importer verifies received runs off the loop and applies them on it, one at a time and in order. While it applies
// one, it verifies the next.
type importer struct {
	queue       []*queuedRun // The first is in progress.
	queuedBytes int
	// provedHeight is the highest imported block that is proved final but has no certificate of its own.
	provedHeight uint64
	isBlocked    bool // The first of queue waits for canImport.
}

type queuedRun struct {
	blockstore.Run
	bytes        int
	earlierErr   error            // Of another run in the same message.
	isAtTip      bool             // Its source pushed it as the newest blocks of the shard.
	feedSource   peer.ID          // Zero unless it ends a feed message.
	sourceHeight uint64           // That its source has claimed in a response to a request, or 0.
	isApplied    bool             // It extended the chain.
	verification *runVerification // Nil until it has started.
	// done receives an error only if the run is invalid or cannot be stored.
	done func(now time.Time, run *queuedRun, err error)
}

// runVerification is one call of blockstore.Run.Verify.
type runVerification struct {
	document  *protocol.StakeDocument
	blocks    []*protocol.Block
	err       error
	isDone    bool
	isAwaited bool // Its run is the first of the queue, and continues when it is done.
}

func (r *queuedRun) containsHeight(height uint64) bool {
	return r.getLastHeight() >= height && r.getLastHeight()-height < uint64(len(r.Blocks))
}

func (r *queuedRun) getLastHeight() uint64 {
	if r.Last.Ancestor != nil {
		return r.Last.Ancestor.Height
	}
	return r.Last.Certified.Header.Height
}

// getFinalHeight returns the height up to which the blocks are stored with a finalization. They may wait for their execution.
func (s *Syncer) getFinalHeight() uint64 {
	if tip := s.chain.GetDeferredTip(); tip != nil {
		return tip.Header.Height
	}
	return s.getHeight()
}

// canImport reports whether the chain has the committee of the next block, and room for a response.
func (s *Syncer) canImport() bool {
	tip := s.chain.GetDeferredTip()
	if tip == nil {
		return true
	}
	// A validator that has reached the tip may have to vote for blocks that it has only stored.
	isFarAhead := s.chain.CountDeferredBytes() >= s.chain.GetMaxAheadBytes() && (s.config.HasUnverified == nil || !s.follower.hasReachedTip)
	return !isFarAhead && tip.Header.Height-s.getHeight() < chain.MaxStoredBlocks/2 && s.chain.GetStoredCommittee() != nil
}

// resumeImport continues with a run that has waited for the execution of earlier ones.
func (s *Syncer) resumeImport(now time.Time) {
	if s.importer.isBlocked {
		s.verifyRun(now, s.importer.queue[0])
	}
}

func (s *Syncer) getNextHeight() uint64 { return max(s.getFinalHeight(), s.importer.provedHeight) + 1 }

// isAdvancedBy reports whether run contains the next block, or the certificate of an imported block that is not committed.
func (s *Syncer) isAdvancedBy(run *queuedRun) bool {
	return run.containsHeight(s.getNextHeight()) ||
		(run.Last.Ancestor == nil && s.getFinalHeight() < run.getLastHeight() && run.getLastHeight() <= s.importer.provedHeight)
}

// enqueueRuns decodes body as a runList, and calls last.done exactly once, after all of its runs. last then
// describes the last run, except that isApplied and the error cover all of them. Merged feed messages share one call.
func (s *Syncer) enqueueRuns(now time.Time, last *queuedRun, body []byte) error {
	i := &s.importer
	var runs RunList
	if err := codec.Decode(body, &runs); err != nil {
		last.done(now, last, err)
		return err
	}
	last.Run, last.bytes = runs[len(runs)-1], len(body)
	if len(i.queue)+len(runs) > maxQueuedRuns || i.queuedBytes+last.bytes > maxQueuedBytes {
		last.done(now, last, nil)
		return nil
	}
	finishEarlier := func(_ time.Time, earlier *queuedRun, err error) {
		last.isApplied = last.isApplied || earlier.isApplied
		last.earlierErr = cmp.Or(last.earlierErr, err)
	}
	wasIdle := len(i.queue) == 0
	if !wasIdle && len(runs) == 1 && s.canMergeRuns(i.queue[len(i.queue)-1], last) {
		previous := i.queue[len(i.queue)-1]
		previous.Blocks, previous.Last, previous.isAtTip = append(previous.Blocks, last.Blocks...), last.Last, last.isAtTip
		previous.bytes, i.queuedBytes = previous.bytes+last.bytes, i.queuedBytes+last.bytes
		return nil
	}
	for _, run := range runs[:len(runs)-1] {
		i.queue = append(i.queue, &queuedRun{Run: run, sourceHeight: last.sourceHeight, done: finishEarlier})
	}
	i.queue = append(i.queue, last)
	i.queuedBytes += last.bytes
	if wasIdle {
		s.verifyRun(now, i.queue[0])
	}
	return nil
}

// canMergeRuns reports whether next continues previous, which still waits, and is from the same feed. Each run costs a certificate, two
// waits for the scheduler, an update of the state tree and a commit. So a follower that trails catches up with fewer, longer ones.
func (s *Syncer) canMergeRuns(previous, next *queuedRun) bool {
	return previous.verification == nil && next.feedSource != peer.ID{} && previous.feedSource == next.feedSource &&
		previous.Last.Ancestor == nil && next.Last.Ancestor == nil && !previous.Last.Certified.Header.IsClosing() &&
		len(next.Blocks) > 0 && next.getLastHeight() == previous.getLastHeight()+uint64(len(next.Blocks)) &&
		len(previous.Blocks)+len(next.Blocks) <= blockstore.MaxRunBlocks &&
		previous.bytes+next.bytes <= min(mergedBytesPerCore*s.chain.GetCoreCount(), maxMergedBytes)
}

func (s *Syncer) finishRun(now time.Time, err error) {
	i := &s.importer
	run := i.queue[0]
	i.queue = slices.Delete(i.queue, 0, 1)
	i.queuedBytes -= run.bytes
	run.done(now, run, cmp.Or(run.earlierErr, err))
	if len(i.queue) > 0 {
		s.verifyRun(now, i.queue[0])
	}
}

// verifyRun skips a run that does not advance the chain.
func (s *Syncer) verifyRun(now time.Time, run *queuedRun) {
	if s.importer.isBlocked = !s.canImport(); s.importer.isBlocked {
		return
	}
	if !s.isAdvancedBy(run) {
		s.finishRun(now, nil)
		return
	}
	s.startVerification(run)
	if run.verification.isAwaited = true; run.verification.isDone {
		s.finishVerification(now, run)
	}
}

// startVerification verifies run against the document of the next block's epoch, unless that has started. It requires canImport.
func (s *Syncer) startVerification(run *queuedRun) {
	document := &s.chain.GetStoredCommittee().Document
	if run.verification != nil && run.verification.document == document {
		return
	}
	// A source that repeats stored blocks could otherwise keep the queue busy, and no other source would be asked meanwhile.
	newCount := run.getLastHeight() - min(run.getLastHeight(), s.getNextHeight()) + 1
	run.Blocks = run.Blocks[uint64(len(run.Blocks))-min(uint64(len(run.Blocks)), newCount):]
	started, verified := &runVerification{document: document}, run.Run
	run.verification = started
	s.config.Executor.Go(func() {
		started.blocks, started.err = verified.VerifyOnCores(s.network, document, s.chain.GetCoreCount())
	}, func(now time.Time) {
		if started.isDone = true; started.isAwaited {
			s.finishVerification(now, run)
		}
	})
}

func (s *Syncer) finishVerification(now time.Time, run *queuedRun) {
	if run.verification.err != nil {
		s.finishRun(now, run.verification.err)
		return
	}
	queue := s.importer.queue
	if len(queue) > 1 && queue[1].containsHeight(run.getLastHeight()+1) && !run.Last.Certified.Header.IsClosing() && s.canImport() {
		s.startVerification(queue[1])
	}
	s.finishRun(now, s.applyRun(now, run, run.verification.blocks))
}

func (s *Syncer) applyRun(now time.Time, run *queuedRun, blocks []*protocol.Block) error {
	if run.getLastHeight() <= s.getHeight() {
		return nil // Consensus has finalized the blocks meanwhile.
	}
	if err := s.chain.ImportRun(&run.Run, blocks, s.config.HasUnverified); err != nil {
		return err
	}
	if run.isApplied = true; s.config.HasUnverified != nil && !s.follower.isEnabled && s.follower.hasReachedTip {
		s.chain.YieldExecution(now) // A member can vote again as soon as it has stored the newest block.
	}
	if run.Last.Ancestor != nil {
		s.importer.provedHeight = run.getLastHeight()
		return nil
	}
	// The next response then arrives and is verified during the execution. After a closing block it needs the resulting committee.
	if run.sourceHeight > run.getLastHeight() && !run.Last.Certified.Header.IsClosing() {
		return s.chain.DeferFinalization(now, &run.Last.Certified.Certificate)
	}
	return s.chain.Finalize(now, &run.Last.Certified.Certificate)
}
