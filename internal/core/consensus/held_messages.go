package consensus

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
)

// A member whose execution lags, and whose vote no quorum needs, handles the leader's messages in runs. A run costs the checks of its
// newest two certificates, and one write. The member's periodic work ends a run, and so does any message that awaits a response.

// heldRun holds consecutive messages of one leader.
type heldRun struct {
	leader    peer.ID
	messages  []*Message
	byteCount int
}

// holdMessage adds message to the run if it may wait.
func (e *Engine) holdMessage(from peer.ID, message *Message, byteCount int) (isHeld bool) {
	epoch, run := e.epoch, &e.epoch.heldRun
	awaitsResponse := message.PingTime != 0 || message.Pong != nil || message.ProbeNonce != 0 || message.RequestView != 0 ||
		(message.Result != nil && message.Result.Majority != nil)
	if !epoch.isExecutionLagging || epoch.majorityView+1 >= epoch.view || awaitsResponse || from != epoch.getLeader().id ||
		(len(run.messages) > 0 && from != run.leader) || len(run.messages) == maxHeldMessages || run.byteCount > MaxProposalBytes {
		return false
	}
	run.leader, run.messages, run.byteCount = from, append(run.messages, message), run.byteCount+byteCount
	return true
}

// handleHeldRun applies the newest certificates first, which makes the older ones obsolete.
func (e *Engine) handleHeldRun(now time.Time) {
	run := e.epoch.heldRun
	e.epoch.heldRun = heldRun{}
	if err := e.handleRun(now, &run); err != nil {
		e.config.Logger.Warn("held consensus message is invalid", "from", run.leader, "error", err)
		e.offenders.AddPenalty(now, run.leader)
	}
}

func (e *Engine) handleRun(now time.Time, run *heldRun) error {
	for _, message := range slices.Backward(run.messages) {
		if err := e.verifyAndAddCertificates(now, message.Certificates, run.leader); err != nil {
			return err
		}
	}
	for _, message := range run.messages {
		if err := e.handleMessage(now, run.leader, message); err != nil {
			return err
		}
	}
	return nil
}
