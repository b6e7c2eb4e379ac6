package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/core/blockdelta"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// ResultDetails is the content of consensus.Result.Details.
type ResultDetails struct {
	Delta blockdelta.Delta
	// Slices replace those of a proposal that omits entries, because a member that trails has no room for the newest ones.
	Slices []protocol.Slice
	// Successor is the next committee if the block closes its epoch, and otherwise nil.
	Successor *protocol.Committee
}

// Code implements codec.Value.
func (d *ResultDetails) Code(c *codec.Codec) {
	d.Delta.Code(c)
	codec.List(c, &d.Slices, protocol.MaxBlockSlices, (*protocol.Slice).Code)
	codec.Optional(c, &d.Successor, (*protocol.Committee).Code)
}

// newDetailsEncoder returns consensus.Execution.EncodeDetails. It keeps no transaction, since later batches reuse their memory.
func newDetailsEncoder(proposed *Proposal, candidates *protocol.Body, result *ledger.Result) func() []byte {
	details := &ResultDetails{Delta: *blockdelta.Compute(candidates, &result.Block.Body)}
	if len(proposed.OmittedEntries) > 0 {
		details.Slices = candidates.Slices
	}
	if result.Block.Header.IsClosing() {
		details.Successor = result.Version.Committee
	}
	return func() []byte { return codec.Encode(details) }
}

// StoreProposal implements consensus.Application. The chain verifies the transactions' signatures once the block is final.
func (a *application) StoreProposal(
	now time.Time, leader peer.ID, payload []byte, result *consensus.Result, isVoting bool,
) (fillShare float64, _ error) {
	header, details := &result.Header, new(ResultDetails)
	if header.ParentHash != a.chain.GetCommitted().Hash && !a.chain.HasPendingBlock(header.ParentHash) {
		return 0, consensus.ErrNotReady
	}
	proposed, err := a.decodeProposal(payload)
	if err == nil {
		err = a.addInlineBatches(now, leader, proposed)
	}
	if err != nil {
		return 0, err
	}
	body := proposed.Body
	if body.Transactions, err = a.pool.ResolveUnverified(now, body.BatchIDs); err != nil {
		return 0, a.fetchMissingBatches(now, leader, err)
	}
	if err := codec.Decode(result.Details, details); err != nil {
		return 0, err
	}
	if len(proposed.OmittedEntries) > 0 {
		body.Slices = details.Slices
	}
	block, err := details.Delta.BuildBlock(header, &body)
	if err == nil && isVoting {
		err = a.checkStoredBlock(now, leader, proposed, block)
	}
	if err == nil {
		err = a.chain.StoreBlock(now, block, a.pool.HasUnverified(&block.Body))
	}
	if errors.Is(err, chain.ErrExecutionBehind) {
		return 0, consensus.ErrNotReady
	} else if err != nil {
		return 0, err
	}
	a.isExecuting = true
	if isVoting {
		peer.NeededAt = now
	}
	if details.Successor != nil {
		err = a.chain.SetSuccessor(protocol.HashValue(header), details.Successor)
	}
	return a.computeFillShare(countBlockSize(block)), err
}

// checkStoredBlock applies the checks of ExecuteProposal that rest on this validator's own knowledge. They apply to block, and not to
// the candidates, because the leader chooses the proposal that it shows to this validator.
func (a *application) checkStoredBlock(now time.Time, leader peer.ID, proposed *Proposal, block *protocol.Block) error {
	if block.Header.Time != proposed.Time {
		return fmt.Errorf("the result has time %d, expected the proposal's time %d", block.Header.Time, proposed.Time)
	}
	return a.checkContent(now, leader, block.Header.ParentHash, proposed.Time, &block.Body)
}

// handleDeferral releases the batches of blocks that are final and not executed, which would otherwise count as waiting.
func (r *Replica) handleDeferral(now time.Time, batchIDs [][]protocol.Hash) {
	for _, ids := range batchIDs {
		r.pool.Consume(now, ids)
	}
	r.recycleBatches(nil)
	r.application.updateStoredTip(now)
}

// updateStoredTip lets the engine continue from a finalization that waits for execution, also into the next epoch. A validator that is
// recovering executes first. So does one that has stored a restart notice, whose execution sets the first view of later epochs.
func (a *application) updateStoredTip(now time.Time) {
	deferred := a.chain.GetDeferredTip()
	if a.isExecutionLagging = deferred != nil && now.Sub(a.chain.GetDeferredSince()) > consensus.BaseGracePeriod; deferred == nil {
		return
	}
	hash := deferred.Certificate.Vote.HeaderHash
	if known := a.directory.GetCommittee(deferred.Header.Shard); a.chain.GetStoredCommittee() == nil &&
		known.Document.Epoch == deferred.Header.Epoch+1 {
		_ = a.chain.SetSuccessor(hash, known) // After an error the execution supplies it.
	}
	committee, previous := a.chain.GetStoredCommittee(), a.storedTip.Certified
	if committee == nil || (previous != nil && previous.Header.Height >= deferred.Header.Height) {
		return
	}
	if (!deferred.Header.IsClosing() || a.engine.HasNextEpochStarted(committee)) &&
		a.engine.GetStatus().Phase == consensus.PhaseRecovered && !a.chain.HasUnexecutedRestart() {
		a.storedTip = consensus.Tip{Hash: hash, Certified: deferred, Committee: committee}
	}
}
