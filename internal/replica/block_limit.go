package replica

import (
	"time"

	"github.com/nalora/nalora/internal/consensus"
	"github.com/nalora/nalora/internal/mempool"
	"github.com/nalora/nalora/internal/relay"
)

const (
	// minBlockShare admits one full batch.
	minBlockShare = float64(mempool.MaxBatchCost) / mempool.MaxProposalCost
	// targetViewShare is the part of the time until its timeout that a view with a full block should take.
	targetViewShare = 0.6
	maxBlockGrowth  = 2
)

// blockLimit is the congestion control of proposals. A block that the committee cannot receive and
// execute within the view timeout is nullified, and the next leader would propose the same backlog again.
// So every validator times every view, and as a leader proposes what fits the target. Sizes are shares
// of the largest proposal.
type blockLimit struct {
	share         float64
	executedShare float64 // Of the proposal of the current view.
	epoch, view   uint64
	enteredAt     time.Time
	viewDuration  time.Duration // The last consensus.Status.ViewDuration of the current view.
}

func newBlockLimit() blockLimit { return blockLimit{share: minBlockShare} }

func (l *blockLimit) getCostLimit() int {
	return max(mempool.MaxBatchCost, int(l.share*mempool.MaxProposalCost))
}

func (l *blockLimit) getCreditLimit() int { return int(l.share * relay.MaxCreditLimit) }

func (l *blockLimit) recordExecution(batchCost, creditCount int) {
	l.executedShare = max(float64(batchCost)/mempool.MaxProposalCost, float64(creditCount)/relay.MaxCreditLimit)
}

// observeView shrinks the limit after a slow view, such as a stall. After a fast one it grows only as far
// as that view's block has shown to be safe.
func (l *blockLimit) observeView(now time.Time, status *consensus.Status) {
	viewDuration := l.viewDuration
	l.viewDuration = status.ViewDuration
	if status.Epoch == l.epoch && status.View == l.view {
		return
	}
	slack := targetViewShare * viewDuration.Seconds() / max(now.Sub(l.enteredAt), time.Millisecond).Seconds()
	if slack < 1 {
		l.share = max(l.share*slack, minBlockShare)
	} else {
		l.share = min(max(l.share, l.executedShare*min(slack, maxBlockGrowth)), 1)
	}
	l.epoch = status.Epoch
	l.view = status.View
	l.enteredAt = now
	l.executedShare = 0
}
