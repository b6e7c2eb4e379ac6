package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/crosscheck"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/relay"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
)

// Other shards may have paid into the branch of a fork that the union gives up. They then hold its headers, and have deleted the
// entries that it acknowledged. The kept branch takes those entries from the slices in Config.AbandonedBranch.
//
// A restart order of the paying shard voids the certificates of those slices, and may have reverted some of their entries. They
// are then proved again under a header that the order keeps.

// sliceReplay is the progress of passing those slices to the relay.
type sliceReplay struct {
	channels   []abandonedChannel // By source shard. It is nil until the branch is indexed.
	isIndexing bool
	indexAt    time.Time // The earliest time of the next attempt.
	err        error
}

// proveRemainder is abandonedChannel.proveRemainder, also without an index.
func (s *sliceReplay) proveRemainder(source protocol.ShardID, begin uint64, proof *crosscheck.OutboxProof) (protocol.Proof, bool) {
	if s.channels == nil {
		return new(abandonedChannel).proveRemainder(begin, proof)
	}
	return s.channels[source].proveRemainder(begin, proof)
}

// checkAbandonedBranch checks that Config.AbandonedBranch is nil, or conflicts with the tip.
func (r *Replica) checkAbandonedBranch() error {
	abandoned := r.config.AbandonedBranch
	if abandoned != nil && !errors.Is(abandoned.CheckHeaderHash(&r.chain.GetCommitted().Header), chain.ErrConflict) &&
		!errors.Is(r.chain.CheckHeaderHash(&abandoned.GetCommitted().Header), chain.ErrConflict) {
		return errors.New("the directory of --abandoned-branch does not conflict with this validator's chain")
	}
	return nil
}

// needsReplay reports whether the chain lacks a transfer of source that Config.AbandonedBranch has credited, and source has kept.
func (r *Replica) needsReplay(source protocol.ShardID) bool {
	own := relay.GetCursor(r.chain.GetCommitted(), source)
	if relay.ComparePositions(own, relay.GetCursor(r.config.AbandonedBranch.GetCommitted(), source)) >= 0 {
		return false
	}
	channels, proof := r.sliceReplay.channels, r.checker.GetOutboxProof(source)
	if channels == nil || proof == nil || proof.Source.Header.IsClosing() || proof.Source.Header.Epoch != own.Epoch {
		return true
	}
	// The outbox of a header that an order keeps has every entry that it has kept from earlier slices.
	return own.Index < proof.Channel.Channel.Outbox.Size || r.checker.IsAbandoned(&proof.Source) ||
		!r.checker.IsAbandoned(&channels[source].lastSource)
}

// checkSliceReplay returns nil once no channel needs Config.AbandonedBranch.
func (r *Replica) checkSliceReplay() error {
	for index := range r.chain.GetCommitted().Channels {
		if source := protocol.ShardID(index); r.config.AbandonedBranch != nil && r.needsReplay(source) {
			return errors.Join(fmt.Errorf("it has yet to credit transfers that shard %d has paid into the abandoned branch", source),
				r.sliceReplay.err)
		}
	}
	return nil
}

// findForkHeight returns the lowest height at which Config.AbandonedBranch is not known to agree with kept. It runs off the loop.
func (r *Replica) findForkHeight(kept *ledger.Version) (uint64, error) {
	height := min(kept.Header.Height, r.config.AbandonedBranch.GetCommitted().Header.Height)
	for ; height > 0; height-- {
		own, ownErr := r.chain.ReadHeaderHash(height)
		other, otherErr := r.config.AbandonedBranch.ReadHeaderHash(height)
		if err := errors.Join(ownErr, otherErr); err != nil {
			return 0, err
		} else if own == other {
			break
		}
	}
	return height + 1, nil
}

// readAbandonedChannels indexes the slices of Config.AbandonedBranch beyond the inboxes of kept. It runs off the loop.
func (r *Replica) readAbandonedChannels(kept *ledger.Version) ([]abandonedChannel, error) {
	channels := make([]abandonedChannel, len(kept.Inboxes))
	for source, inbox := range kept.Inboxes {
		channels[source] = abandonedChannel{firstIndex: inbox.Size, frontier: inbox.Clone()}
	}
	height, err := r.findForkHeight(kept)
	for ; err == nil && height <= r.config.AbandonedBranch.GetCommitted().Header.Height; height++ {
		var block *protocol.Block
		block, err = r.config.AbandonedBranch.ReadAnyBlock(height)
		for index := 0; err == nil && index < len(block.Body.Slices); index++ {
			slice := &block.Body.Slices[index]
			err = channels[slice.Source.Header.Shard].addSlice(slice, height, index)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read the directory of --abandoned-branch: %w", err)
	}
	return channels, nil
}

// indexAbandonedBranch starts readAbandonedChannels, unless it has succeeded or is running. The chain must have caught up.
func (r *Replica) indexAbandonedBranch(now time.Time) {
	replay, kept := &r.sliceReplay, r.chain.GetCommitted()
	if r.config.AbandonedBranch == nil || replay.channels != nil || replay.isIndexing || now.Before(replay.indexAt) {
		return
	}
	replay.isIndexing = true
	var channels []abandonedChannel
	var err error
	r.config.Chain.Executor.Go(func() { channels, err = r.readAbandonedChannels(kept) }, func(now time.Time) {
		*replay = sliceReplay{channels: channels, indexAt: now.Add(retry.MaxTimeout), err: err}
	})
}

// replayAbandonedSlices reads the slice of Config.AbandonedBranch that follows each channel's buffer, once the shard has continued.
func (r *Replica) replayAbandonedSlices(now time.Time, engine *consensus.Status) {
	if r.config.AbandonedBranch == nil || engine.Phase < consensus.PhaseActive {
		return
	}
	r.indexAbandonedBranch(now)
	for index := range r.sliceReplay.channels {
		source, channel := protocol.ShardID(index), &r.sliceReplay.channels[index]
		if channel.isReading || now.Before(channel.retryAt) || !r.needsReplay(source) {
			continue
		}
		bufferEnd := r.relay.GetBufferEnd(source)
		stored := channel.findSlice(bufferEnd)
		if stored == nil {
			continue
		}
		channel.isReading = true
		var block *protocol.Block
		var err error
		r.config.Chain.Executor.Go(func() { block, err = r.config.AbandonedBranch.ReadAnyBlock(stored.height) }, func(now time.Time) {
			if err == nil {
				err = r.replaySlice(now, channel, &block.Body.Slices[stored.index])
			}
			if channel.isReading, r.sliceReplay.err = false, err; r.relay.GetBufferEnd(source) == bufferEnd {
				channel.retryAt = now.Add(retry.MinTimeout)
			}
		})
	}
}

// replaySlice passes stored to the relay, under a newer header if a restart order has voided its own.
func (r *Replica) replaySlice(now time.Time, channel *abandonedChannel, stored *protocol.Slice) error {
	source := stored.Source.Header.Shard
	if !r.checker.IsAbandoned(&stored.Source) {
		return r.relay.AddStoredSlice(*stored)
	}
	r.checker.RequestOutboxProof(now, r.chain.State().Head(), source)
	if proof := r.checker.GetOutboxProof(source); proof != nil && !r.checker.IsAbandoned(&proof.Source) {
		if moved, isProved := channel.moveSlice(stored, proof); isProved {
			return r.relay.AddStoredSlice(moved)
		}
	}
	return nil
}
