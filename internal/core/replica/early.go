package replica

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// A view is an execution, a write and a round trip, and the state is idle during the last two. So a leader with a backlog sends its
// next payload as soon as it has voted, and each member that has voted executes it. That is only a cache for ExecuteProposal:
// nothing is stored or signed, and a leader that then proposes another payload has wasted one execution.

const (
	// defaultMinEarlyTransactions spares blocks that execute quickly the second message, and the longer wait for a finalization.
	defaultMinEarlyTransactions = 2 * minBlockCost
	// maxEarlyPayloadBytes bounds what a leader uploads twice.
	maxEarlyPayloadBytes = 256 << 10
	maxEarlyAge          = consensus.BaseGracePeriod * 3 / 2
	// maxInputTime bounds the wait for an empty input queue. Consecutive executions would otherwise leave no time to decode batches.
	maxInputTime = 20 * time.Millisecond
)

// earlyProposal is the payload that leader will probably propose on top of parentHash.
type earlyProposal struct {
	Proposal
	leader     peer.ID
	parentHash protocol.Hash
	payload    []byte

	result    *ledger.Result
	startedAt time.Time
	duration  time.Duration // Zero until the Tick after the execution.
}

// earlyExecutor holds two proposals, because the next can arrive before the proposal of the executed one.
type earlyExecutor struct {
	next, executed *earlyProposal
	// votedHash is the last consensus.Status.VotedHash that was not zero. One early proposal may execute on it.
	votedHash protocol.Hash
	votedAt   time.Time
	// executedCount exceeds adoptedCount by the executions that were wasted.
	executedCount, adoptedCount uint64
	isUsed                      bool
	hasInput                    bool // The event loop has handled a message since the last attempt, and may have more.
}

func (a *application) handleEarlyProposal(from peer.ID, parentHash protocol.Hash, payload []byte) error {
	if from != a.engine.GetStatus().Leader {
		return nil
	}
	received := &earlyProposal{leader: from, parentHash: parentHash, payload: payload}
	err := codec.Decode(payload, &received.Proposal)
	if err == nil {
		a.early.next = received
	}
	return err
}

// CountEarlyBlocks returns how many early proposals this process has executed, and how many of those results it has used.
func (r *Replica) CountEarlyBlocks() (executedCount, adoptedCount uint64) {
	return r.application.early.executedCount, r.application.early.adoptedCount
}

// recordDuration runs at the start of each Tick.
func (e *earlyExecutor) recordDuration(now time.Time) {
	if e.executed != nil && e.executed.duration == 0 {
		e.executed.duration = max(now.Sub(e.executed.startedAt), 1)
	}
}

// usesEarlyProposals is false on one core, where signature checks already fill the idle time. There they lowered the saturated rate of 25
// separate machines, and once collapsed it: journal/one-shard-on-separate-machines.md.
func (a *application) usesEarlyProposals() bool {
	return a.config.ComputeWorkers > 1 || a.config.MinEarlyTransactions > 0
}

// advanceEarlyProposal runs at the end of each Tick.
func (a *application) advanceEarlyProposal(now time.Time, status *consensus.Status) (tickAt time.Time) {
	if !a.usesEarlyProposals() {
		return time.Time{}
	}
	a.discardStaleExecution(now)
	early, head := &a.early, a.chain.State().Head()
	if status.VotedHash != head.Hash || head.Header.IsClosing() || consensus.IsFirstView(status.View) || status.IsShortOfCPU {
		return time.Time{}
	}
	if early.votedHash != head.Hash {
		early.votedHash, early.votedAt = head.Hash, now
		early.isUsed, early.hasInput = false, true
	}
	hasNext := func() bool {
		return early.next != nil && early.next.parentHash == head.Hash && early.next.leader == status.Leader
	}
	if status.Leader == a.self && !early.isUsed && !hasNext() {
		a.sendEarlyProposal(now, head)
	}
	switch {
	case early.isUsed || !hasNext():
		return time.Time{}
	case early.hasInput && now.Sub(early.votedAt) < maxInputTime:
		early.hasInput = false
		return now
	}
	a.tickAt = time.Time{}
	err := a.executeEarlyProposal(now, early.next)
	if errors.Is(err, consensus.ErrNotReady) {
		return a.tickAt
	} else if err == nil {
		early.executed, early.executedCount = early.next, early.executedCount+1
		a.engine.RecordEarlyExecution(now)
	}
	early.next, early.isUsed = nil, true // The proposal itself reports any error.
	return now
}

// discardStaleExecution rolls an unused block back while the term runs out. The next term's first block has no time for that.
func (a *application) discardStaleExecution(now time.Time) {
	if early := a.early.executed; early != nil && now.Sub(early.startedAt) > maxEarlyAge {
		if a.early.executed = nil; a.chain.IsHead(early.result) {
			_ = a.chain.MoveHead(early.parentHash) // After an error, the next block moves the head.
		}
	}
}

func (a *application) sendEarlyProposal(now time.Time, head *ledger.Version) {
	minCount := cmp.Or(a.config.MinEarlyTransactions, defaultMinEarlyTransactions)
	if a.pool.CountTransactions() < minCount {
		return
	}
	if batchIDs := a.selectBatches(now); a.pool.CountBatchTransactions(batchIDs) < minCount || a.shouldAwaitVerification(batchIDs) {
		return
	}
	payload := a.encodeProposal(now, head.Hash)
	if len(payload) > maxEarlyPayloadBytes || a.handleEarlyProposal(a.self, head.Hash, payload) != nil {
		a.early.isUsed = true
		return
	}
	message := codec.Encode(&FetchMessage{Kind: FetchEarlyProposal, Hash: head.Hash, Payload: payload})
	for _, member := range a.listOtherMembers(head.Committee) {
		a.config.Network.Send(member, peer.TopicFetch, message)
	}
}

func (a *application) executeEarlyProposal(now time.Time, early *earlyProposal) error {
	body := early.Body
	batches, err := a.resolveBatches(now, early.leader, &early.Proposal)
	if err == nil {
		body.Transactions = batches.Transactions
		body.Slices, err = a.resolveSlices(now, early.leader, &early.Proposal)
	}
	if err == nil {
		early.startedAt, a.isExecuting = now, true
		early.result, err = a.chain.ExecuteEarly(early.parentHash, early.Time, &body)
	}
	return err
}

// findOwnEarlyPayload returns what this leader has announced for parentHash, or nil. After a stall its block time is too old.
func (a *application) findOwnEarlyPayload(now time.Time, parentHash protocol.Hash) []byte {
	for _, early := range [...]*earlyProposal{a.early.executed, a.early.next} {
		if early != nil && early.leader == a.self && early.parentHash == parentHash && !consensus.IsFirstView(a.blockLimit.view) &&
			now.Sub(early.Time.Time()) < maxEarlyAge {
			return early.payload
		}
	}
	return nil
}

// executeOrAdopt is chain.Execute for body, which is the content of payload. It also returns the time that the block has taken before.
func (a *application) executeOrAdopt(
	parentHash protocol.Hash, payload []byte, blockTime protocol.Timestamp, body *protocol.Body,
) (result *ledger.Result, earlyDuration time.Duration, err error) {
	early := a.early.executed
	a.early.executed = nil
	isSame := early != nil && early.parentHash == parentHash && bytes.Equal(early.payload, payload)
	if a.blockLimit.isEarly = isSame && a.chain.IsHead(early.result); a.blockLimit.isEarly {
		a.early.adoptedCount++
		return early.result, early.duration, a.chain.AdoptHead(early.result)
	}
	result, err = a.chain.Execute(parentHash, blockTime, body)
	return result, 0, err
}
