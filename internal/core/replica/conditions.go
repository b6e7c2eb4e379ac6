package replica

import (
	"cmp"
	"errors"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/health"
)

// GetNewestVote returns the position of the last block that this process executed and voted for.
func (r *Replica) GetNewestVote() health.Position {
	return health.GetVotePosition(r.engine.GetNewestNotarizeVote())
}

// ListConditions returns what keeps this validator from voting, apart from the conditions of its chain. It runs on the event loop.
func (r *Replica) ListConditions(now time.Time) (conditions []health.Condition) {
	if r.checker.IsHalted() {
		return r.checker.ListConditions()
	}
	engine := r.engine.GetStatus()
	if engine.IsMember {
		conditions = r.offsite.ListConditions(now)
	}
	if r.ejection.isEjected {
		conditions = append(conditions, health.CodeEjected.GetDefinition())
	}
	if r.erasureErr != nil {
		conditions = append(conditions, health.CodeKeyNotErased.NewCondition("%v", r.erasureErr))
	}
	if r.getRole(now, &engine) == RoleFollower {
		height := r.chain.GetCommitted().Header.Height
		if height == 0 { // It may have joined after the genesis.
			return append(conditions, health.CodeRecovering.NewCondition("it has no block yet; peers refuse a node that has not joined"))
		}
		return append(conditions, health.CodeNotRegistered.NewCondition("its newest block has height %d", height))
	}
	if engine.RestartErr != nil {
		conditions = append(conditions, health.CodeRestartPending.NewCondition("%v", engine.RestartErr))
	} else if err := cmp.Or(r.parentErr, r.checkSliceReplay()); err != nil && engine.Phase >= consensus.PhaseActive {
		conditions = append(conditions, health.CodeRestartPending.NewCondition("%v", err))
	}
	if engine.IsDuplicate {
		conditions = append(conditions, health.CodeDuplicateProcess.NewCondition("this one does not vote"))
	}
	switch {
	case engine.LacksCertifiedBlock || r.lacksSignedBlocks(now, &engine):
		conditions = append(conditions, health.CodeBlocksMissing.NewCondition("this node has epoch %d up to height %d",
			engine.Epoch, r.chain.GetCommitted().Header.Height))
	case engine.LacksCompleteLogs && engine.IsCopyUnconfirmed:
		conditions = append(conditions, health.CodeVoteLogsLost.NewCondition("this vote log is a copy, and counts once every gateway and "+
			"every other shard has responded; if it was moved and is current, delete %s and restart", r.getOriginPath()))
	case engine.LacksCompleteLogs:
		conditions = append(conditions, health.CodeVoteLogsLost.GetDefinition())
	}
	if engine.AwaitsGateway {
		conditions = append(conditions, r.describeGatewayWait())
	} else if engine.Phase != consensus.PhaseRecovered {
		conditions = append(conditions, health.CodeRecovering.NewCondition("it is in the phase %q at view %d, is_vote_log_complete is %t",
			engine.Phase, engine.View, engine.IsLogComplete))
	}
	switch {
	// A validator that is catching up has erased the keys of past epochs. With an empty disk, its directory is as old as its chain.
	case engine.IsKeyMissing && r.syncer.HasReachedTip() && engine.Epoch == r.directory.GetCommittee(r.config.Chain.Shard).Document.Epoch:
		conditions = append(conditions, health.CodeKeyMissing.NewCondition("%v", engine.Err))
	case engine.Err != nil && !engine.IsKeyMissing && !errors.Is(engine.Err, chain.ErrForgery):
		conditions = append(conditions, health.CodeWriteFailed.NewCondition("%v", engine.Err))
	case r.isTipRecent(now) && r.lacksNextKey():
		conditions = append(conditions, health.CodeNextKeyMissing.GetDefinition())
	}
	return conditions
}
