package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
)

// Other shards may have paid into the branch of a fork that the union gives up. They then hold its headers, and have deleted the
// entries that it acknowledged. The kept branch takes those entries from the slices in Config.AbandonedBranch.

// sliceReplay is the progress of passing those slices to the relay.
type sliceReplay struct {
	nextHeight uint64 // Zero until the first height is known.
	isReading  bool
	retryAt    time.Time
	err        error
}

func (r *Replica) isOnAbandonedBranch(header *protocol.Header) bool {
	return r.config.AbandonedBranch != nil && r.config.AbandonedBranch.CheckHeaderHash(header) == nil
}

// checkAbandonedBranch checks that the branch conflicts with the tip, and that remote, the cursor of shard, holds none of its transfers.
func (r *Replica) checkAbandonedBranch(head *ledger.Version, shard protocol.ShardID, remote *protocol.Channel) error {
	abandoned, own := r.config.AbandonedBranch, &head.Channels[shard]
	if !errors.Is(abandoned.CheckHeaderHash(&r.chain.GetCommitted().Header), chain.ErrConflict) &&
		!errors.Is(r.chain.CheckHeaderHash(&abandoned.GetCommitted().Header), chain.ErrConflict) {
		return errors.New("the directory of --abandoned-branch does not conflict with this validator's chain")
	}
	isPrefix, err := r.chain.HasOutboxPrefix(shard, remote.Inbox)
	document := &head.Committee.Document
	switch {
	case err != nil:
		return err
	case !isPrefix && remote.Inbox != own.Outbox, remote.PeerEpoch > document.Epoch,
		remote.PeerEpoch == document.Epoch && remote.PeerDocumentHash != protocol.HashValue(document):
		return fmt.Errorf("shard %d has accepted a transfer or an epoch change that this branch lacks", shard)
	case remote.Acknowledged > max(own.Inbox.Size, abandoned.GetCommitted().Channels[shard].Inbox.Size):
		return fmt.Errorf("shard %d has paid into blocks that the directory of --abandoned-branch lacks", shard)
	}
	return nil
}

// checkSliceReplay returns nil once the chain has credited every transfer that Config.AbandonedBranch has.
func (r *Replica) checkSliceReplay() error {
	if r.config.AbandonedBranch == nil {
		return nil
	}
	for shard, channel := range r.config.AbandonedBranch.GetCommitted().Channels {
		if ownSize := r.chain.GetCommitted().Channels[shard].Inbox.Size; ownSize < channel.Inbox.Size {
			return errors.Join(fmt.Errorf("it has yet to credit %d transfers that shard %d has paid into the abandoned branch",
				channel.Inbox.Size-ownSize, shard), r.sliceReplay.err)
		}
	}
	return nil
}

// findForkHeight returns the lowest height at which Config.AbandonedBranch is not known to agree with the chain. It runs off the loop.
func (r *Replica) findForkHeight() (uint64, error) {
	height := min(r.chain.GetCommitted().Header.Height, r.config.AbandonedBranch.GetCommitted().Header.Height)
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

// replayAbandonedSlices reads the next block of Config.AbandonedBranch, once the shard has continued.
func (r *Replica) replayAbandonedSlices(now time.Time, engine *consensus.Status) {
	replay, abandoned := &r.sliceReplay, r.config.AbandonedBranch
	if abandoned == nil || engine.Phase < consensus.PhaseActive || replay.isReading || now.Before(replay.retryAt) ||
		replay.nextHeight > abandoned.GetCommitted().Header.Height {
		return
	}
	replay.isReading = true
	height := replay.nextHeight
	var block *protocol.Block
	var err error
	r.config.Chain.Executor.Go(func() {
		if height == 0 {
			height, err = r.findForkHeight()
		}
		if err == nil {
			block, err = abandoned.ReadBlock(height)
		}
	}, func(now time.Time) {
		isBuffered := false
		if err == nil {
			isBuffered, err = r.relay.AddStoredSlices(block.Body.Slices)
		}
		if isBuffered {
			*replay = sliceReplay{nextHeight: height + 1}
		} else {
			*replay = sliceReplay{nextHeight: height, retryAt: now.Add(retry.MinTimeout), err: err}
		}
	})
}
