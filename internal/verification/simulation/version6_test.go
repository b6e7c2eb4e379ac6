//go:build version6

package simulation

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/offsite"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/upgrade"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
)

var (
	firstUpgradeSeed   = flag.Uint64("first-upgrade-seed", 1, "the first seed of TestUpgradeSeeds")
	upgradeSeedCount   = flag.Uint64("upgrade-seeds", 40, "the number of seeds of TestUpgradeSeeds")
	shouldTraceUpgrade = flag.Bool("trace-upgrade", false, "print the events of the upgrade tests")
)

const (
	oldVersion, newVersion = protocol.FirstRollingVersion, protocol.Version
	// upgradeResolutionNonce is above those of the resolutions that replace members.
	upgradeResolutionNonce = 500
)

// upgradeRun installs releases on hosts, and checks each activation against them. All hosts run one build, so a host of oldVersion
// differs in what it announces, in its links, and in stopping when it is left behind.
type upgradeRun struct {
	*world
	// operate starts the operators of a shard.
	operate func(run *upgradeRun, s *shard)
	// needsActivation makes the run last until every shard without a Byzantine host has activated newVersion.
	needsActivation bool

	isUpgraded     map[*host]bool
	rolledBackAt   map[*host]time.Duration
	trackers       map[*process]*upgrade.Tracker
	checkedHeights map[*shard]int
	epochStartedAt map[*shard]time.Duration // At most checkInterval early.
	pledgeCounts   map[protocol.Hash]int    // The receipts of the recipients of the executed pledges.
}

func runUpgrade(plan *plan, needsActivation bool, operate func(run *upgradeRun, s *shard)) (*upgradeRun, Result) {
	run := &upgradeRun{
		operate: operate, needsActivation: needsActivation, isUpgraded: map[*host]bool{}, rolledBackAt: map[*host]time.Duration{},
		trackers: map[*process]*upgrade.Tracker{}, checkedHeights: map[*shard]int{}, epochStartedAt: map[*shard]time.Duration{},
		pledgeCounts: map[protocol.Hash]int{},
	}
	plan.upgrade = run
	var trace io.Writer
	if *shouldTraceUpgrade {
		trace = os.Stdout
	}
	return run, runPlan(plan, trace)
}

func (u *upgradeRun) startUpgrade(w *world) {
	u.world = w
	for _, s := range w.shards {
		u.operate(u, s)
	}
	u.repeatChecks()
}

func (u *upgradeRun) getVersion(h *host) uint64 {
	if u.isUpgraded[h] {
		return newVersion
	}
	return oldVersion
}

// versionedLink is the peer.VersionedNetwork of a process.
type versionedLink struct {
	link
	run *upgradeRun
}

func (l versionedLink) SendVariants(to peer.ID, topic peer.Topic, variants []peer.Variant) {
	version := min(l.run.getVersion(l.process.host), l.run.getVersion(l.run.hostsByID[to][0]))
	if payload := peer.SelectPayload(variants, version); payload != nil {
		l.Send(to, topic, payload)
	}
}

func (u *upgradeRun) createTracker(p *process) *upgrade.Tracker {
	h := p.host
	var offsiteGateways []peer.ID
	if u.plan.offsiteWait > 0 {
		offsiteGateways = []peer.ID{h.shard.gateways[0].id}
	}
	tracker := upgrade.NewTracker(upgrade.Config{
		OffsiteGateways: offsiteGateways,
		NetworkID:       u.networkID, Key: h.nodeKey, Name: h.name, Release: "simulation", Version: u.getVersion(h),
		Network: versionedLink{link{p}, u}, Logger: newLogger(p),
		ListFollowers: func() []peer.ID { return p.replica.Directory().ListFollowers() },
	})
	if h.isGateway() {
		tracker.SendStatements(func() []peer.ID {
			return p.replica.Directory().ListSyncSources(p.replica.Chain().GetCommitted().Committee.Document.Epoch)
		})
	}
	u.trackers[p] = tracker
	return tracker
}

// trackedComponent does what package node adds to a role.
type trackedComponent struct {
	peer.Component
	process *process
	run     *upgradeRun
}

func (u *upgradeRun) wrapComponent(p *process) peer.Component {
	return trackedComponent{p.component, p, u}
}

func (c trackedComponent) Handle(now time.Time, from peer.ID, topic peer.Topic, payload []byte) error {
	if topic == peer.TopicHealth && upgrade.IsMessage(payload) {
		return c.run.trackers[c.process].Handle(now, from, topic, payload)
	}
	return c.Component.Handle(now, from, topic, payload)
}

func (c trackedComponent) Tick(now time.Time) time.Time {
	h, u := c.process.host, c.run
	if ledger.CheckSupport(&c.process.replica.Directory().GetCommittee(h.shard.id).Document, u.getVersion(h)) != nil {
		u.countEvent("node left behind")
		u.installRelease(h, true, u.drawDowntime())
		return time.Time{}
	}
	return peer.PickEarliest(u.trackers[c.process].Tick(now), c.Component.Tick(now))
}

// installRelease restarts the host's process, if it has one. The checkers assume that a gateway returns at once.
func (u *upgradeRun) installRelease(h *host, isUpgraded bool, downtime time.Duration) {
	u.checkBlocks() // An activation must be checked against the releases that preceded it.
	u.logEvent("%s installs a release, upgraded=%t", h, isUpgraded)
	if u.isUpgraded[h] && !isUpgraded {
		u.countEvent("rollback")
		u.rolledBackAt[h] = u.Now()
	}
	if u.isUpgraded[h] = isUpgraded; h.isGateway() {
		downtime = 0
	}
	if h.process != nil {
		h.restartProcess(downtime)
	}
}

// replaceRelease is installRelease after the handover that a SIGTERM starts.
func (u *upgradeRun) replaceRelease(h *host, isUpgraded bool, downtime, timeout time.Duration) {
	isDone := h.process == nil || h.isGateway() || timeout <= 0
	if !isDone && !h.isPaused {
		stopping := h.process
		stopping.handleInput(func(now time.Time) { isDone = stopping.replica.HandOver(now) })
	}
	if isDone {
		u.installRelease(h, isUpgraded, downtime)
	} else {
		u.RunAfter(10*time.Millisecond, func() { u.replaceRelease(h, isUpgraded, downtime, timeout-10*time.Millisecond) })
	}
}

func (u *upgradeRun) listHosts(s *shard) []*host {
	return slices.DeleteFunc(slices.Clone(u.hosts), func(h *host) bool { return h.shard != s || h.isRetired })
}

func (u *upgradeRun) resolveVersion(s *shard) {
	resolution := &protocol.Resolution{ResolutionContent: protocol.ResolutionContent{
		Network: s.networkID, Shard: s.id, Nonce: upgradeResolutionNonce, ValidUntil: s.getExpiry(), ProtocolVersion: newVersion,
	}}
	resolution.Approve(s.unionKey)
	s.submitBatch(s.signOperation(protocol.NewResolutionOperation(resolution)))
}

// submitPledge pays with the owner's account, which receives the fee, so that no balance of the model changes.
func (u *upgradeRun) submitPledge(s *shard) {
	owner := s.getOwner()
	content := s.drawTransfer(owner, drawElement(u.random, u.shards...))
	content.Kind, content.Amount, content.Payload = protocol.KindPledge, 0, binary.BigEndian.AppendUint64(nil, content.Amount)
	owner.lastNonce = content.Nonce
	s.submitBatch(content.Sign(owner.key))
}

// operateAtRandom upgrades and rolls back hosts in any order. Where the shard's profile permits no restart, they start upgraded.
func operateAtRandom(u *upgradeRun, s *shard) {
	areGatewaysLast := u.random.IntN(4) == 0
	for _, h := range u.listHosts(s) {
		u.isUpgraded[h] = !s.allowsCrash() || h.isByzantine() || (areGatewaysLast && (!h.isGateway() || h == s.gateways[0]))
	}
	u.RunAfter(drawDuration(u.random, 500*time.Millisecond, u.plan.faultPeriod/2), func() { u.resolveVersion(s) })
	u.repeatAtRandom(300*time.Millisecond, func() { u.submitPledge(s) })
	u.repeatAtRandom(drawDuration(u.random, 150*time.Millisecond, time.Second), func() {
		h := drawElement(u.random, u.listHosts(s)...)
		mayRollBack := !isActivated(s) && u.random.IntN(8) == 0
		isPostponed := areGatewaysLast && h.isGateway() && u.Now() < u.plan.faultPeriod*3/4
		if s.allowsCrash() && !h.isByzantine() && !isPostponed && (!u.isUpgraded[h] || mayRollBack) {
			u.replaceRelease(h, !u.isUpgraded[h], drawDuration(u.random, time.Millisecond, time.Second), time.Second)
		}
	})
	u.RunAt(u.plan.faultPeriod+time.Second+checkInterval, func() { // The last replaceRelease has ended.
		for _, h := range u.listHosts(s) {
			if !u.isUpgraded[h] {
				u.installRelease(h, true, 0)
			}
		}
	})
}

func isActivated(s *shard) bool { return s.getCommittee().Document.ProtocolVersion == newVersion }

func (u *upgradeRun) checkReceipt(s *shard, result *ledger.Result, receipt *protocol.Receipt) (isPledge bool) {
	switch {
	case receipt.Kind == protocol.ReceiptPledged:
		u.pledgeCounts[receipt.TransactionID]++
		u.checkFact(TagExactlyOnce, u.pledgeCounts[receipt.TransactionID] == 1, "shard %d repeats a pledge", s.id)
		u.countEvent("pledge delivered")
	case receipt.Operation != protocol.KindPledge:
		return false
	case receipt.Kind == protocol.ReceiptRejected:
		u.countEvent("pledge rejected for its destination")
	default:
		u.pledgeCounts[receipt.TransactionID] = 0
		u.checkFact(TagIsolation, isActivated(u.shards[receipt.Counterparty.Shard]),
			"shard %d sends a pledge to shard %d, which could not decode it", s.id, receipt.Counterparty.Shard)
	}
	u.checkFact(TagFinality, s.committees[result.Version.Header.Epoch].Document.ProtocolVersion == newVersion,
		"shard %d executes a pledge before its activation", s.id)
	return true
}

func (u *upgradeRun) checkBlocks() {
	for _, s := range u.shards {
		for _, result := range s.history[u.checkedHeights[s]:] {
			if version := result.Version; version.Header.IsClosing() {
				previous := s.committees[version.Header.Epoch]
				if previous.Document.ProtocolVersion != version.Committee.Document.ProtocolVersion {
					u.checkActivation(s, previous)
					u.checkActivation(s, version.Committee)
					u.countEvent("activation")
				}
				u.epochStartedAt[s] = u.Now() - checkInterval
			}
		}
		u.checkedHeights[s] = len(s.history)
	}
}

func (u *upgradeRun) repeatChecks() {
	u.checkBlocks()
	u.RunAfter(checkInterval, u.repeatChecks)
}

// checkActivation requires that 90% of committee had the new release in the closing epoch, and two thirds of the gateways at some time.
func (u *upgradeRun) checkActivation(s *shard, committee *protocol.Committee) {
	var stake uint64
	for index, id := range committee.Directory.NodeKeys {
		if h := u.hostsByID[id][0]; u.isUpgraded[h] || u.rolledBackAt[h] > u.epochStartedAt[s] {
			stake += committee.Document.Members[index].Stake
		}
	}
	u.checkFact(TagThreshold, 10*stake >= 9*committee.Document.SumStake(),
		"shard %d activates with %d of %d stake upgraded", s.id, stake, committee.Document.SumStake())
	outdated := slices.DeleteFunc(slices.Clone(s.gateways), func(h *host) bool { return u.isUpgraded[h] || u.rolledBackAt[h] > 0 })
	u.checkFact(TagThreshold, 3*len(outdated) <= len(s.gateways) && (u.plan.offsiteWait == 0 || !slices.Contains(outdated, s.gateways[0])),
		"shard %d activates with the outdated gateways %v", s.id, outdated)
}

func (u *upgradeRun) findUnconverged() (reason string) {
	for _, s := range u.shards {
		// A tenth of the stake, or more than a third of the gateways, can prevent an activation.
		if u.needsActivation && !isActivated(s) && !s.isHalted() && !slices.ContainsFunc(u.listHosts(s), (*host).isByzantine) {
			return fmt.Sprintf("shard %d has not activated version %d", s.id, newVersion)
		}
	}
	if !slices.ContainsFunc(u.shards, (*shard).isHalted) {
		for _, count := range u.pledgeCounts {
			if count == 0 {
				return "a pledge has not reached its recipient"
			}
		}
	}
	return ""
}

// TestUpgradeSeeds adds an upgrade to the faults of ordinary seeds.
func TestUpgradeSeeds(t *testing.T) {
	var group errgroup.Group
	var mutex sync.Mutex
	group.SetLimit(runtime.GOMAXPROCS(0))
	counts := map[string]int{}
	for index := range *upgradeSeedCount {
		group.Go(func() error {
			plan := drawPlan(*firstUpgradeSeed + index)
			random := rand.New(rand.NewPCG(plan.seed, 6))
			if plan.shards[0].profile != profileRollback { // Its ceremony follows the times of the plan.
				plan.faultPeriod = 12 * time.Second
			}
			if plan.seed%3 != 0 {
				plan.offsiteWait = offsite.DefaultMaxWait
			}
			plan.epochDuration = min(plan.epochDuration, 3*time.Second)
			for index := range plan.shards {
				shard := &plan.shards[index]
				shard.gatewayBehaviors = append(shard.gatewayBehaviors, make([]byzantine.Name, random.IntN(2))...)
			}
			_, result := runUpgrade(plan, true, operateAtRandom)
			mutex.Lock()
			defer mutex.Unlock()
			reportViolation(t, result, counts)
			return nil
		})
	}
	assert.NoError(t, group.Wait())
	for _, name := range []string{"activation", "rollback", "node left behind", "pledge delivered", "pledge rejected for its destination"} {
		assert.Positive(t, counts[name], name)
		t.Log(name, counts[name])
	}
}

// newFaultlessPlan returns a plan of one shard with memberCount equal stakes, and a transfer about every 10 ms.
func newFaultlessPlan(seed uint64, memberCount int, duration, epochDuration time.Duration) *plan {
	return &plan{
		seed: seed, faultPeriod: duration, epochDuration: epochDuration, roundTrip: 8 * time.Millisecond,
		meanBatchGap:     20 * time.Millisecond,
		checkpointBlocks: 4096, maxCatchUpBytes: 64 << 20, snapshotResponseBytes: 1 << 20,
		shards: []shardPlan{{
			profile: profileFaultless, stakes: slices.Repeat([]uint64{10}, memberCount), meanFaultGap: 1000 * time.Hour,
			behaviors: make([]byzantine.Name, memberCount), mayLoseDisk: make([]bool, memberCount),
			gatewayBehaviors: make([]byzantine.Name, 3),
		}},
	}
}

func TestUpgradeRollbackAfterTheAnnouncementPreventsActivation(t *testing.T) {
	for name, listVictims := range map[string]func(s *shard) []*host{
		"validator": func(s *shard) []*host { return s.validators[3:] },
		"gateways":  func(s *shard) []*host { return s.gateways[1:] },
	} {
		plan := newFaultlessPlan(1, 4, 41*time.Second, 40*time.Second)
		plan.meanBatchGap = time.Second
		run, result := runUpgrade(plan, false, func(u *upgradeRun, s *shard) {
			for _, h := range u.listHosts(s) {
				u.isUpgraded[h] = true
			}
			u.RunAt(time.Second, func() { u.resolveVersion(s) })
			u.RunAt(37*time.Second, func() {
				u.checkFact(TagRuntime, s.getFinalizedVersion().Registry.SumAnnouncedStake() == 40, "the members have not announced")
				for _, h := range listVictims(s) {
					u.replaceRelease(h, false, 0, time.Second)
				}
			})
		})
		require.Nil(t, result.Violation, name)
		require.Len(t, run.shards[0].committees, 2, name)
		require.False(t, isActivated(run.shards[0]), name)
	}
}

// measureRestartGap restarts the leader three times under load, and returns the longest time between blocks.
func measureRestartGap(t *testing.T, seed uint64, handoverTimeout time.Duration) (longestGap time.Duration) {
	plan := newFaultlessPlan(seed, 4, 10*time.Second, time.Hour)
	plan.meanBatchGap = 10 * time.Millisecond
	run, result := runUpgrade(plan, false, func(u *upgradeRun, s *shard) {
		for _, at := range []time.Duration{2 * time.Second, 5 * time.Second, 8 * time.Second} {
			u.RunAt(at, func() {
				observer := s.validators[3]
				leader := u.hostsByID[observer.process.replica.GetStatus(observer.getTime()).Leader][0]
				u.replaceRelease(leader, true, time.Second, handoverTimeout)
			})
		}
	})
	require.Nil(t, result.Violation)
	for index, finalizedAt := range run.shards[0].wallet.finalizedAt {
		if finalizedAt > 2*time.Second && finalizedAt < plan.faultPeriod {
			longestGap = max(longestGap, finalizedAt-run.shards[0].wallet.finalizedAt[index-1])
		}
	}
	return longestGap
}

func TestUpgradeOfALeaderHandsOverWithoutATimeout(t *testing.T) {
	for seed := range uint64(2) {
		gap, gapAfterKill := measureRestartGap(t, 4*seed+1, time.Second), measureRestartGap(t, 4*seed+1, 0)
		t.Logf("the longest gap is %s with a handover, and %s without", gap, gapAfterKill)
		require.Less(t, gap, 150*time.Millisecond)
		require.Greater(t, gapAfterKill, 250*time.Millisecond)
	}
}
