package simulation

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/health"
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
		h.takeBackup()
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
	s.runWhen(checkInterval, func() bool {
		s.checkNothingIsSigned("before the restart ceremony")
		return !slices.ContainsFunc(s.validators, s.isUnreadyForCeremony)
	}, func() { s.RunAfter(time.Second, s.startCeremonies) })
}

// startCeremonies sometimes lets less than a quorum start with an order that the others never use, before the real ceremony.
func (s *shard) startCeremonies() {
	var participants []*host
	committee := s.getCommittee()
	for _, index := range s.random.Perm(len(s.validators)) {
		extended := append(slices.Clone(participants), s.validators[index])
		if !hasQuorum(&committee.Document, func(memberIndex int) bool {
			return slices.ContainsFunc(extended, func(h *host) bool { return h.id == committee.Directory.NodeKeys[memberIndex] })
		}) {
			participants = extended
		}
	}
	if s.random.IntN(3) > 0 {
		s.holdCeremony()
		return
	}
	s.countEvent("unused restart order")
	order := s.proposeRestart()
	order.Approve(s.unionKey)
	s.restartWithOrder(order, participants...)
	s.RunAfter(2*time.Second, func() {
		s.checkNothingIsSigned("without the consent of a quorum")
		s.runWhen(checkInterval, func() bool { return !slices.ContainsFunc(s.validators, s.isUnreadyForCeremony) }, s.holdCeremony)
	})
}

func (s *shard) isUnreadyForCeremony(h *host) bool {
	return h.process == nil || h.getHeight() < uint64(len(s.history)) || !slices.Contains(h.listConditionCodes(), health.CodeVoteLogsLost)
}

// injectAbsentNode cuts off one node until some step of the ceremony. In half of the runs order names it as lost.
func (s *shard) injectAbsentNode(order *ceremony.Order) {
	absent := drawElement(s.random, slices.Concat(s.validators, s.gateways)...)
	duration := drawDuration(s.random, time.Millisecond, 5*time.Second)
	s.impairHosts(duration, absent)
	s.cutOffHost(absent, duration)
	if s.random.IntN(2) == 0 {
		order.LostNodes = append(order.LostNodes, absent.id)
	}
}

func (s *shard) cutOffHost(h *host, duration time.Duration) {
	h.cutOffUntil = max(h.cutOffUntil, s.Now()+duration)
	s.network.addRule(duration, func(from, to *host) time.Duration {
		if from == h || to == h {
			return dropMessage
		}
		return 0
	})
}

// holdCeremony restarts the validators with an order while the other shards are cut off.
func (s *shard) holdCeremony() {
	s.countEvent("restart ceremony")
	order := s.proposeRestart()
	s.injectAbsentNode(order)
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
	s, status := h.shard, h.waitForReplica().GetStatus(h.getTime())
	return &ceremony.Order{Content: ceremony.Content{
		Network: s.networkID, Shard: s.id, Epoch: status.Epoch, Counter: status.RestartCounter.SelectNext(h.getTime()),
		BlockView: uint64(status.NotarizedView), BlockHash: status.RestartBlock, LostNodes: status.AbsentNodes,
		Nonce: sha256.Sum256(fmt.Append(nil, s.Now())),
	}}
}

func (h *host) getHighestCounter() ceremony.Counter {
	return h.waitForReplica().GetStatus(h.getTime()).RestartCounter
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
	for _, condition := range h.waitForReplica().ListConditions(h.getTime()) {
		codes = append(codes, condition.Code)
	}
	return codes
}

func (h *host) getHeight() uint64 { return h.process.replica.Chain().GetCommitted().Header.Height }
