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
	case order.IssuedAt <= 0 || order.IssuedAt > consensus.MaxRestartTime:
		return nil, fmt.Errorf("issued_at_us of the restart order is %d, expected 1 to %d", order.IssuedAt, int64(consensus.MaxRestartTime))
	}
	r.checker.RequireCursors(order)
	view := consensus.GetRestartView(order.IssuedAt)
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
	if err := cmp.Or(a.checker.CheckOwnOrder(), order.CheckSurvey(a.surveyHolders(now))); err != nil {
		return err
	}
	if err := a.chain.MoveHead(order.BlockHash); err != nil {
		return err
	}
	head := a.chain.State().Head()
	for index, own := range head.Channels {
		switch shard := protocol.ShardID(index); {
		case shard == head.Header.Shard:
		case a.checker.GetCursor(shard) == nil:
			return fmt.Errorf("it waits for shard %d to prove its cursor in a block after the order, and to record the order", shard)
		case own.Inbox.Size > a.checker.GetCursor(shard).Outbox.Size:
			return fmt.Errorf("it waits for shard %d, which lacks a block whose transfers this shard has credited", shard)
		case a.config.AbandonedBranch != nil:
			if err := a.checkAbandonedBranch(head, shard, a.checker.GetCursor(shard)); err != nil {
				return err
			}
		case isCursorAhead(a.checker.GetCursor(shard), &own, head.Committee.Document.Epoch):
			return fmt.Errorf("shard %d has accepted a certified block that is missing, and the shard does not continue without it", shard)
		}
	}
	return nil
}

// checkSliceSources refuses a proposal with a slice that a restart order of its shard may abandon.
func (a *application) checkSliceSources(proposed []protocol.Slice) error {
	for index := range proposed {
		if source := &proposed[index].Source; a.checker.IsAbandoned(source) {
			return fmt.Errorf("the slice of shard %d at height %d precedes a restart order", source.Header.Shard, source.Header.Height)
		}
	}
	return nil
}

// isCursorAhead reports whether another shard's record of a channel rests on anything beyond this shard's own record and epoch.
func isCursorAhead(remote, own *protocol.Channel, epoch uint64) bool {
	hasOtherEntries := remote.Inbox.Size > own.Outbox.Size || (remote.Inbox.Size == own.Outbox.Size && remote.Inbox != own.Outbox)
	return hasOtherEntries || remote.Acknowledged > own.Inbox.Size || remote.PeerEpoch > epoch
}
