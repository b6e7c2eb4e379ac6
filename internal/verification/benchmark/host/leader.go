package host

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/verification/benchmark"
)

// leaderQueryAdvance precedes a fault of the leader. It exceeds the hosts' clock offsets, so that no successor is killed too.
const leaderQueryAdvance = 300 * time.Millisecond

// validatorStatus is the part of a validator's status that its host uses.
type validatorStatus struct {
	NodeKey   peer.ID `json:"node_key"`
	Leader    peer.ID `json:"leader"`
	IsRetired bool    `json:"is_retired"`
	CanStop   bool    `json:"can_stop"` // It may stop for good.
}

// fetchStatus returns the zero value if the validator does not respond.
func (n *nodeRunner) fetchStatus(ctx context.Context) (status validatorStatus) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	if body, err := n.callAdmin(ctx, http.MethodGet, "/status", nil); err != nil || json.Unmarshal(body, &status) != nil {
		return validatorStatus{}
	}
	return status
}

func (s validatorStatus) isLeader() bool { return s.NodeKey == s.Leader && s.NodeKey != peer.ID{} }

// sampleLeadership records each sampleInterval of the load period in the middle of which the validator leads.
func (n *nodeRunner) sampleLeadership(ctx context.Context) {
	for offset := sampleInterval / 2; n.process.IsValidator() && offset < n.Scenario.Duration.Duration; offset += sampleInterval {
		if offset.Microseconds() >= n.clock.Now() && n.clock.WaitUntil(ctx, offset.Microseconds()) && n.fetchStatus(ctx).isLeader() {
			n.journal.appendEntry(journalEntry{Process: n.process, IsLeader: true})
		}
	}
}

// applyLeaderFault applies fault to the node if it leads just before that.
func (n *nodeRunner) applyLeaderFault(ctx context.Context, fault *benchmark.Fault) {
	if !fault.Leader || !n.process.IsValidator() || !slices.Contains(fault.Shards, n.process.Shard) ||
		!n.clock.WaitUntil(ctx, (fault.At.Duration-leaderQueryAdvance).Microseconds()) || !n.fetchStatus(ctx).isLeader() {
		return
	}
	n.leaderFault.Store(fault)
	for _, offset := range []time.Duration{fault.At.Duration, fault.ComputeEnd()} {
		if n.clock.WaitUntil(ctx, offset.Microseconds()) {
			n.recordError(n.reconcileState(offset))
		}
	}
}
