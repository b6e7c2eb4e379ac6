package simulation

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
)

// A run with profileReversion rolls the first shard back past final blocks, and follows the recovery guide. One node is absent, and
// returns at a random step. check_branches.go judges the outcome.

const (
	// A seed has profileReversion if it equals reversionRunOffset modulo reversionRunInterval.
	reversionRunInterval = 16
	reversionRunOffset   = 11
	reversionPeriod      = 10 * time.Minute // Longer than any run.
	maxCeremonyAttempts  = 3
	maxOrderClockError   = 365 * 24 * time.Hour
)

// exposure says which nodes of other shards have seen the blocks after the snapshots.
type exposure string

const (
	exposureNone exposure = "none"
	exposureAll  exposure = "all"
	// One validator of the second shard has buffered their slices. It is the absent node.
	exposureBuffer exposure = "buffer"
	// The second shard has credited them, and is rolled back too. The absent node is one of its own.
	exposureStalled exposure = "stalled shard"
)

// returnStep is the point of the procedure at which the absent node returns.
type returnStep int

const (
	stepStart     returnStep = iota
	stepPartOrder            // Less than a quorum has started with an order.
	stepConsent              // Everyone is starting with an order.
	stepCertified            // The order is certified, and no block has followed.
	stepContinued
	stepEnd // Both shards have continued.
	returnStepCount
)

// reversion is the state of one such run.
type reversion struct {
	*world
	exposure      exposure
	absent        *host
	returnStep    returnStep
	reconnectNode func() // Nil once absent has returned.
	isLoadPaused  bool
	// isWitnessAhead means that another shard may hold the certificate of a block that is lost everywhere.
	isWitnessAhead bool
	// clockRandom draws the error of the clock by which each order is written.
	clockRandom *rand.Rand
}

func (p *plan) selectReversion() {
	random := rand.New(rand.NewPCG(p.seed, 4))
	p.faultPeriod, p.maxClockSkew = reversionPeriod, min(p.maxClockSkew, 50*time.Millisecond)
	// The lost blocks pass a key step, several boundaries, one boundary or none.
	p.epochDuration = drawElement(random, time.Second, 2*time.Second, 4*time.Second, 4*time.Second, 24*time.Hour, 24*time.Hour)
	p.shards = slices.Repeat([]shardPlan{{
		profile: profileReversion, stakes: []uint64{25, 25, 25, 25}, behaviors: make([]byzantine.Name, 4),
		gatewayBehaviors: make([]byzantine.Name, 1), mayLoseDisk: make([]bool, 4),
	}}, drawElement(random, 2, 2, 3))
	p.hasClosingSnapshots = random.IntN(2) == 0 && p.epochDuration > time.Second && p.epochDuration < time.Minute
}

func (w *world) runReversion() {
	w.branches = newBranchRecord(len(w.shards))
	w.countEvent("profile " + string(profileReversion))
	r := &reversion{
		world: w, exposure: drawElement(w.random, exposureNone, exposureAll, exposureBuffer, exposureStalled),
		returnStep: returnStep(w.random.IntN(int(returnStepCount))), clockRandom: rand.New(rand.NewPCG(w.plan.seed, 47)),
	}
	for _, h := range w.hosts {
		h.installSigner(true)
		h.startProcess()
	}
	for _, s := range w.shards {
		w.repeatAtRandom(150*time.Millisecond, func() { r.submitTransfer(s) })
	}
	if w.RunFor(2 * time.Second); w.plan.epochDuration == time.Second {
		w.RunFor((keys.KeyStepEpochs - 4) * time.Second)
	}
	r.rollBackShards()
	mayStall := r.recoverShards()
	r.reachStep(stepEnd)
	w.RunFor(3 * time.Second)
	r.isLoadPaused = false
	w.RunFor(2 * time.Second)
	r.isLoadPaused = true
	w.checkBranches(mayStall)
	for _, h := range w.hosts {
		h.killProcess()
	}
}

// submitTransfer bypasses the model of the ledger, so the client does not repeat the transfer.
func (r *reversion) submitTransfer(s *shard) {
	sender := s.accounts[s.random.IntN(accountCount)]
	if content := s.drawTransfer(sender, drawElement(s.random, s.shards...)); !r.isLoadPaused {
		sender.lastNonce++
		s.submitBatch(content.Sign(sender.key))
	}
}

func (s *shard) listHosts() []*host {
	return slices.Concat(s.validators, s.gateways, []*host{s.secondTier})
}

// disconnectHosts cuts hosts off until the result is called.
func (w *world) disconnectHosts(hosts ...*host) (reconnectHosts func()) {
	return w.dropMessages(func(from, to *host) bool { return slices.Contains(hosts, from) || slices.Contains(hosts, to) })
}

// dropMessages drops every message for which isDropped holds, until the result is called.
func (w *world) dropMessages(isDropped func(from, to *host) bool) (endRule func()) {
	isActive := true
	w.network.addRule(reversionPeriod, func(from, to *host) time.Duration {
		if isActive && isDropped(from, to) {
			return dropMessage
		}
		return 0
	})
	return func() { isActive = false }
}

// waitForReplica runs until h has started again after an interrupted download.
func (h *host) waitForReplica() *replica.Replica {
	h.shard.RunUntil(reversionPeriod, func() bool { return h.process != nil })
	return h.process.replica
}

func (s *shard) waitForClosingNotarization() {
	first := s.validators[0]
	s.RunUntil(s.plan.epochDuration, func() bool {
		if first.process == nil { // interruptDownload has cut its power.
			return false
		}
		block := first.process.replica.Chain().GetPendingBlock(first.process.replica.GetStatus(first.getTime()).RestartBlock)
		return block != nil && block.Header.IsClosing()
	})
}

func backUpHosts(hosts ...*host) {
	for _, h := range hosts {
		requireSuccess(h.waitForReplica().Chain().Sync())
		h.takeBackup()
	}
}

func (r *reversion) rollBackShards() {
	source, destination := r.shards[0], r.shards[1]
	restored := source.listHosts()
	switch r.absent = drawElement(r.random, source.validators[3], source.gateways[0], source.secondTier); r.exposure {
	case exposureBuffer:
		r.absent = destination.validators[3]
	case exposureStalled:
		restored = append(restored, destination.listHosts()...)
		r.absent = drawElement(r.random, destination.validators[3], destination.gateways[0], destination.secondTier)
	default:
	}
	isInside := func(h *host) bool { return h == r.absent || slices.Contains(restored, h) }
	restored = slices.DeleteFunc(restored, func(h *host) bool { return h == r.absent })
	endPartition := r.dropMessages(func(from, to *host) bool { return r.exposure != exposureAll && isInside(from) != isInside(to) })
	if r.RunFor(500 * time.Millisecond); r.plan.hasClosingSnapshots {
		r.countEvent("snapshots of a notarized closing block")
		source.waitForClosingNotarization()
	}
	backUpHosts(restored...)
	r.RunFor(drawDuration(r.random, 2*time.Second, 4*time.Second))
	r.isLoadPaused = true
	endStall := r.dropMessages(func(from, to *host) bool { // The absent node catches up meanwhile.
		return from.shard == source && to.shard == source && !from.isGateway() && !to.isGateway() && to != r.absent
	})
	r.RunFor(time.Second)
	// An undeclared rollback is safe only if a witness shows a later block in time, or if the validators wait for that witness.
	losses := []diskLoss{diskRestored}
	hasGateway := r.exposure == exposureNone && r.absent.isGateway()
	if r.exposure == exposureAll || (hasGateway && (r.returnStep == stepStart || r.absent == source.gateways[0])) {
		losses = append(losses, diskOld, diskOld, diskCopied)
	} else if hasGateway {
		losses = append(losses, diskCopied)
	}
	loss := drawElement(r.random, losses...)
	r.logEvent("rollback: exposure %s, %s disks, %s returns at step %d", r.exposure, loss, r.absent, r.returnStep)
	r.countEvent("reversion with exposure " + string(r.exposure))
	r.isWitnessAhead = r.exposure == exposureAll && r.absent.isGateway() &&
		r.absent.getHeight() < r.branches.tips[source.id].Version.Header.Height
	r.branches.recordRollback(r.absent, restored)
	for _, h := range restored {
		h.restartProcess(time.Second)
		h.loseDisk(loss)
	}
	if r.exposure == exposureAll && r.random.IntN(2) == 0 { // A restarted witness lacks the closing headers of older epochs.
		for _, h := range destination.validators {
			h.restartProcess(time.Millisecond)
		}
	}
	r.reconnectNode = r.disconnectHosts(r.absent)
	endStall()
	r.RunAfter(500*time.Millisecond, endPartition)
	r.RunFor(500 * time.Millisecond)
	r.reachStep(stepStart)
	r.RunFor(5 * time.Second)
}

// reachStep lets the absent node return if step is not before its own.
func (r *reversion) reachStep(step returnStep) {
	if r.reconnectNode != nil && step >= r.returnStep {
		r.logEvent("%s returns at step %d", r.absent, step)
		if r.mayLoseData() && r.random.IntN(2) == 0 {
			r.countEvent("return with only a vote log")
			r.absent.restartProcess(time.Millisecond)
			r.absent.loseDisk(diskEmptyData)
			requireSuccess(r.absent.disk.memory.RemoveAll(mirrorDirectory))
		}
		r.reconnectNode()
		r.reconnectNode = nil
	}
}

// recoverShards returns, by shard, whether a witness may prove that the shard must not continue.
func (r *reversion) recoverShards() (mayStall []bool) {
	source, destination := r.shards[0], r.shards[1]
	mayStall = make([]bool, len(r.shards))
	mayStall[source.id] = (r.absent.shard != source && r.returnStep < stepCertified) || r.isWitnessAhead
	if r.exposure != exposureStalled {
		r.recoverShard(source, nil)
		return mayStall
	}
	mayStall[destination.id] = r.returnStep < stepEnd
	r.recoverShard(source, destination)
	r.isLoadPaused = r.random.IntN(4) == 0 // The outbox grows past its former size.
	r.RunFor(8 * time.Second)
	r.isLoadPaused = true
	r.recoverShard(destination, nil)
	return mayStall
}

// recoverShard writes orders until s continues. The absent node returns early if the first has not worked.
func (r *reversion) recoverShard(s, stalled *shard) {
	participants := slices.DeleteFunc(slices.Clone(s.validators), func(h *host) bool { return h == r.absent && r.reconnectNode != nil })
	writeOrder := func() *ceremony.Order {
		order := participants[0].proposeRestart()
		clockError := drawElement(r.clockRandom, 0, 0, time.Minute, -time.Minute, maxOrderClockError, -maxOrderClockError)
		order.Counter = participants[0].getHighestCounter().SelectNext(participants[0].getTime().Add(clockError))
		if stalled != nil {
			order.StalledShards = []protocol.ShardID{stalled.id}
			order.LostNodes = append(order.LostNodes, stalled.validators[0].proposeRestart().LostNodes...)
		} else if r.exposure == exposureNone && r.random.IntN(2) == 0 {
			order.LostNodes = nil
		}
		order.Approve(r.unionKey)
		return order
	}
	for attempt := 0; attempt < maxCeremonyAttempts && !r.branches.hasContinued(s); attempt++ {
		if attempt > 0 || slices.Contains(participants[0].listConditionCodes(), health.CodeBlocksMissing) {
			r.reachStep(stepEnd)
			participants = s.validators
			r.RunFor(5 * time.Second)
		}
		if r.random.IntN(3) == 0 {
			r.countEvent("unused restart order")
			s.restartWithOrder(writeOrder(), participants[:2]...)
			r.RunFor(time.Second)
		} else if r.random.IntN(3) == 0 {
			r.interruptCeremony(s, writeOrder(), participants)
		}
		r.reachStep(stepPartOrder)
		r.RunFor(2 * time.Second)
		if !r.branches.hasContinued(s) {
			r.holdCeremony(s, writeOrder(), participants)
		}
	}
}

// interruptCeremony restarts the other participants without order as soon as one has signed it.
func (r *reversion) interruptCeremony(s *shard, order *ceremony.Order, participants []*host) {
	r.branches.orders[s.id] = append(r.branches.orders[s.id], order)
	s.restartWithOrder(order, participants...)
	isSignature := func(condition health.Condition) bool {
		return strings.Contains(condition.Message, "has signed, and waits")
	}
	hasSigned := func(h *host) bool {
		return h.process != nil && slices.ContainsFunc(h.process.replica.ListConditions(h.getTime()), isSignature)
	}
	if r.RunUntil(5*time.Second, func() bool { return slices.ContainsFunc(participants, hasSigned) }) {
		r.countEvent("partly signed restart order")
		s.restartWithOrder(nil, slices.DeleteFunc(slices.Clone(participants), hasSigned)...)
		r.RunFor(2 * time.Second)
	}
}

// mayLoseData reports whether the absent node can return with nothing but its vote log.
func (r *reversion) mayLoseData() bool {
	return r.branches.certifiedOrders[r.absent.shard.id] != nil && !r.absent.isGateway()
}

func (r *reversion) holdCeremony(s *shard, order *ceremony.Order, participants []*host) {
	r.branches.orders[s.id] = append(r.branches.orders[s.id], order)
	s.restartWithOrder(order, participants...)
	r.RunAfter(drawDuration(r.random, 100*time.Millisecond, 2*time.Second), func() { r.reachStep(stepConsent) })
	if r.RunUntil(5*time.Second, func() bool {
		p := participants[0].process
		return p != nil && uint64(p.replica.GetStatus(p.host.getTime()).View) > order.Counter.GetView()
	}) && r.returnStep == stepCertified && r.reconnectNode != nil {
		r.reachStep(stepCertified)
		r.RunAfter(2*time.Second, r.dropMessages(func(from, to *host) bool {
			return slices.Contains(participants, from) && slices.Contains(participants, to)
		}))
	}
	if r.RunUntil(5*time.Second, func() bool { return r.branches.hasContinued(s) }) {
		r.countEvent("restart ceremony")
		r.reachStep(stepContinued)
	}
}
