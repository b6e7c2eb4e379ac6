package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
)

const (
	// One seed in rollbackRunInterval has a shard with profileRollback.
	rollbackRunInterval = 16
	rollbackFaultPeriod = 16 * time.Second
	drainPeriod         = 2 * time.Second
	// minRolledBackBlocks makes the newest certificate hold signatures that every copy lacks.
	minRolledBackBlocks = 4
)

// selectRollback gives the first shard profileRollback.
func (p *plan) selectRollback() {
	first := &p.shards[0]
	first.profile, p.faultPeriod = profileRollback, rollbackFaultPeriod
	clear(first.behaviors)
	clear(first.mayLoseDisk)
}

// runWhen polls isReady at interval, and then runs action.
func (s *shard) runWhen(interval time.Duration, isReady func() bool, action func()) {
	if isReady() {
		action()
		return
	}
	s.RunAfter(interval, func() { s.runWhen(interval, isReady, action) })
}

func (s *shard) backUpDisks() {
	for _, h := range s.validators {
		h.disk.backup = cloneDisk(h.disk.memory, false)
	}
}

func (s *shard) startRollback() {
	s.RunAfter(drawDuration(s.random, time.Second, 3*time.Second), func() {
		s.backUpDisks()
		height := len(s.history) + minRolledBackBlocks + s.random.IntN(4*minRolledBackBlocks)
		s.runWhen(checkInterval, func() bool { return len(s.history) >= height }, s.drainBlocks)
	})
}

// drainBlocks cuts the validators off from each other, and rolls them back once a gateway has the last block. One that no witness
// has would be lost, whatever the protocol.
func (s *shard) drainBlocks() {
	s.impairHosts(drainPeriod, s.validators...)
	s.network.addRule(drainPeriod, func(from, to *host) time.Duration {
		if from.shard == s && to.shard == s && !from.isGateway() && !to.isGateway() {
			return dropMessage
		}
		return 0
	})
	s.RunAfter(drainPeriod-time.Millisecond, func() {
		if s.gateways[0].getHeight() < uint64(len(s.history)) {
			s.drainBlocks()
		} else {
			s.injectRollback()
		}
	})
}

// injectRollback restarts every validator with an old or empty disk, or with a false declaration of a restore.
func (s *shard) injectRollback() {
	loss := drawElement(s.random, diskOld, diskOld, diskRestored, diskEmpty, "")
	s.countEvent("fault rollback")
	for _, h := range s.validators {
		h.restartProcess(s.drawDowntime())
		if loss == "" {
			h.disk.isIntact, h.disk.needsRestoredFlag = false, true
		} else {
			h.loseDisk(loss)
		}
	}
	isWaiting := func(h *host) bool {
		return h.process == nil || h.getHeight() < uint64(len(s.history)) ||
			!slices.Contains(h.listConditionCodes(), health.CodeVoteLogsLost)
	}
	s.runWhen(checkInterval, func() bool {
		s.checkNothingIsSigned("before the restart ceremony")
		return !slices.ContainsFunc(s.validators, isWaiting)
	}, func() { s.RunAfter(time.Second, s.holdCeremony) })
}

// holdCeremony restarts the validators with an order while the other shards are cut off.
func (s *shard) holdCeremony() {
	s.countEvent("restart ceremony")
	order := s.proposeRestart()
	order.Approve(s.unionKey)
	// The order abandons these views. The checks of the commits still cover every block that was final in them.
	maps.DeleteFunc(s.votes.votes, func(key viewKey, _ []*signedVote) bool {
		return compareViews(key, viewKey{order.Epoch, order.BlockView}) > 0
	})
	s.restartWithOrder(order, s.validators...)
	if len(s.shards) > 1 {
		duration := drawDuration(s.random, 2*time.Second, 3*time.Second)
		s.injectIsolation(duration)
		s.RunAfter(duration, func() { s.checkNothingIsSigned("without the cursors of the other shards") })
	}
}

// proposeRestart returns the order of a random validator.
func (s *shard) proposeRestart() *ceremony.Order {
	return drawElement(s.random, s.validators...).proposeRestart()
}

// proposeRestart returns an order that names the nodes that h does not hear as lost.
func (h *host) proposeRestart() *ceremony.Order {
	s, status := h.shard, h.process.replica.GetStatus(h.getTime())
	return &ceremony.Order{Content: ceremony.Content{
		Network: s.networkID, Shard: s.id, Epoch: status.Epoch, IssuedAt: protocol.NewTimestamp(h.getTime()),
		BlockView: status.NotarizedView, BlockHash: status.RestartBlock, LostNodes: status.AbsentNodes,
	}}
}

func (s *shard) restartWithOrder(order *ceremony.Order, hosts ...*host) {
	for _, h := range hosts {
		h.restartOrder = order
		h.restartProcess(drawDuration(s.random, time.Millisecond, 500*time.Millisecond))
	}
}

func (s *shard) checkNothingIsSigned(circumstance string) {
	for _, h := range s.validators {
		s.checkFact(TagFinality, h.process == nil || h.process.newestVotes == sentVotes{}, "%s signs %s", h, circumstance)
	}
}

func (h *host) listConditionCodes() (codes []health.Code) {
	for _, condition := range h.process.replica.ListConditions(h.getTime()) {
		codes = append(codes, condition.Code)
	}
	return codes
}

func (h *host) getHeight() uint64 { return h.process.replica.Chain().GetCommitted().Header.Height }
