package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
)

// prepareRestart returns the engine's part of Config.RestartOrder, or nil.
func (r *Replica) prepareRestart() (*consensus.Restart, error) {
	order, header := r.config.RestartOrder, &r.chain.GetCommitted().Header
	switch {
	case order == nil:
		return nil, nil //nolint:nilnil // Most starts have no order.
	case order.Network != header.Network || order.Shard != header.Shard:
		return nil, fmt.Errorf("the restart order is for shard %d of network %s, expected shard %d of network %s",
			order.Shard, order.Network, header.Shard, header.Network)
	case order.Counter.Validate() != nil:
		return nil, order.Counter.Validate()
	}
	for _, shard := range order.StalledShards {
		if err := shard.Validate(len(r.chain.GetCommitted().Channels)); err != nil {
			return nil, fmt.Errorf("stalled_shards of the restart order: %w", err)
		}
	}
	r.checker.RequireCursors(order)
	view := order.Counter.GetView()
	return &consensus.Restart{Epoch: order.Epoch, View: view, BlockView: order.BlockView, BlockHash: order.BlockHash}, nil
}

// restoreNotarization passes the engine a stored notarization that its vote log lacks, once the block is stored too. The engine
// would otherwise spread a notarization whose block may be on no disk, and no member could sign a restart order. Until then only
// this validator refuses to sign. If the block is final, more than 2/3 of the stake either spreads the notarization or refuses.
func (r *Replica) restoreNotarization(now time.Time) {
	status := r.engine.GetStatus()
	stored := r.chain.GetNotarizationAbove(status.Epoch, status.NotarizedView)
	if stored != nil && r.application.LoadHeader(now, stored.Vote.HeaderHash, r.self) != nil {
		r.engine.AddStoredNotarization(now, stored)
	}
}

// submitRestartOrder passes the leader an order that no block has executed, as a notice whose omission ends its term.
func (r *Replica) submitRestartOrder(engine *consensus.Status) {
	if engine.IsMember && engine.Phase >= consensus.PhaseActive && !r.notices.contains(noticeKey{sender: r.self, isRestartOrder: true}) {
		if notice, isFound := r.checker.FindUnexecutedOrder(); isFound {
			r.notices.addOwn(notice)
		}
	}
}

// needsCeremony reports whether a restart order may have to be written or signed.
func needsCeremony(engine *consensus.Status) bool {
	return engine.IsMember && (engine.LacksCompleteLogs || (engine.RestartErr != nil && engine.Phase < consensus.PhaseActive))
}

// surveyHolders returns the nodes and archives of the shard that may hold a block above the tip.
func (r *Replica) surveyHolders(now time.Time) (survey ceremony.Survey) {
	survey.AbsentNodes, survey.AbsentArchives = r.checker.ListAbsentHolders(now)
	for _, id := range r.engine.ListSilentMembers() {
		if !slices.Contains(survey.AbsentNodes, id) {
			survey.AbsentNodes = append(survey.AbsentNodes, id)
		}
	}
	return survey
}

// mayConfirmOrder reports false while a node of this shard that order does not name as lost may hold a credit that this validator lacks.
func (r *Replica) mayConfirmOrder(now time.Time, order *ceremony.Order) bool {
	engine := r.engine.GetStatus()
	return engine.Phase >= consensus.PhaseActive || (needsCeremony(&engine) && !engine.LacksCertifiedBlock &&
		!r.fetcher.mirrored.hasCertificates() && order.CheckSurvey(r.surveyHolders(now)) == nil)
}

// CheckRestart implements consensus.Application. It requires the union's approvals, a response from every node that the order does
// not name as lost, and from every other shard a cursor that is within the order's block.
func (a *application) CheckRestart(now time.Time) error {
	order := a.config.RestartOrder
	if err := order.VerifyApprovals(&a.chain.GetCommitted().Registry.Union); err != nil {
		return fmt.Errorf("the union has not approved it: %w", err)
	}
	if a.fetcher.mirrored.hasCertificates() {
		return errors.New("a certified block is missing: the signer directory holds a certificate above this validator's blocks")
	}
	if stored := a.chain.GetNotarizationAbove(order.Epoch, order.BlockView); stored != nil {
		return fmt.Errorf("this validator stores a notarization of view %d without its block %s, which may be final",
			stored.Vote.View, stored.Vote.HeaderHash)
	}
	expected, err := a.chain.FindRestartBlock(a.engine.GetStatus().NotarizedHash)
	if err != nil {
		return err
	}
	if expected != order.BlockHash {
		return fmt.Errorf("the order names block %s, but restart_block of this validator is %s", order.BlockHash, expected)
	}
	if err := a.chain.MoveHead(order.BlockHash); err != nil {
		return err
	}
	head := a.chain.State().Head()
	if err := cmp.Or(a.checker.CheckOwnOrder(head), order.CheckSurvey(a.surveyHolders(now))); err != nil {
		return err
	}
	var firstErr error
	for index := range head.Channels { // The requests to all shards run at once.
		if shard := protocol.ShardID(index); shard != head.Header.Shard {
			firstErr = cmp.Or(firstErr, a.checkChannel(now, head, shard))
		}
	}
	return cmp.Or(a.checkAbandonedBranch(), firstErr)
}

// checkSliceSources refuses a proposal with a slice that a restart order may abandon.
func (a *application) checkSliceSources(proposed []protocol.Slice) error {
	if len(proposed) > 0 && !a.checker.HasOrdersOfQuorum() {
		return consensus.ErrNotReady
	}
	for index := range proposed {
		if source := &proposed[index].Source; a.checker.IsBranchUnconfirmed(source) {
			return consensus.ErrNotReady
		} else if a.checker.IsAbandoned(source) {
			return fmt.Errorf("the slice of shard %d at height %d precedes a restart order", source.Header.Shard, source.Header.Height)
		}
	}
	return nil
}
