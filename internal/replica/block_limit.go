package replica

import (
	"time"

	"github.com/nalora/nalora/internal/consensus"
	"github.com/nalora/nalora/internal/mempool"
	"github.com/nalora/nalora/internal/relay"
)

const (
	maxProposalTransactions = 12288
	// minBlockShare admits one full batch.
	minBlockShare = float64(mempool.MaxBatchTransactions) / maxProposalTransactions
	// targetViewShare is the part of the view timeout that a view with a full block should take.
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
}

func newBlockLimit() blockLimit { return blockLimit{share: minBlockShare} }

func (l *blockLimit) getTransactionLimit() int {
	return max(mempool.MaxBatchTransactions, int(l.share*maxProposalTransactions))
}

func (l *blockLimit) getCreditLimit() int { return int(l.share * relay.MaxCreditLimit) }

func (l *blockLimit) recordExecution(transactionCount, creditCount int) {
	l.executedShare = max(float64(transactionCount)/maxProposalTransactions, float64(creditCount)/relay.MaxCreditLimit)
}

// observeView shrinks the limit after a slow view, such as a stall. After a fast one it grows only as far
// as that view's block has shown to be safe.
func (l *blockLimit) observeView(now time.Time, status *consensus.Status) {
	if status.Epoch == l.epoch && status.View == l.view {
		return
	}
	slack := targetViewShare * status.ViewTimeout.Seconds() / max(now.Sub(l.enteredAt), time.Millisecond).Seconds()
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
