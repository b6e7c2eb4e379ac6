package simulation

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
)

// One seed in longRunInterval lasts for two steps of the consensus keys, and to the end of unbonding.
const (
	longRunInterval = 50
	longFaultPeriod = 80 * time.Second
	maxKeySteps     = 4
	// byzantineFaultPeriod leaves time for two rotations of the leaders, and for each to exceed the bound.
	byzantineFaultPeriod = 12 * time.Second
)

// In one seed in loadedRunInterval every block with a transfer counts as full, so the timeouts have their whole load allowance.
const loadedRunInterval = 7

// One seed in byzantineRunInterval has a shard with profileByzantine.
const byzantineRunInterval = 8

// profile selects which faults a shard may suffer. Each is one of the mixes that restart recovery tolerates.
type profile string

const (
	// Byzantine validators and those that lose or roll back a disk together hold less than a third.
	profileMixed profile = "mixed"
	// Less than two thirds lose their disks or restore them with a declaration. Nobody is Byzantine.
	profileEmptyDisks profile = "empty_disks"
	// A third or more stops for the rest of the fault period, and returns with current, old or empty disks.
	profileStall profile = "stall"
	// The shard exchanges no message with other shards for the whole fault period.
	profileIsolated profile = "isolated"
	// Staking transactions replace two fifths of the members again and again. Disks stay current.
	profileTurnover profile = "turnover"
	// The same, with all members at once.
	profileDisjoint profile = "disjoint"
	// Just under a third of the stake, the first leaders, and a gateway collude in one behavior. The only other
	// fault is one short restart of an honest validator, so the liveness promise applies almost throughout.
	profileByzantine profile = "byzantine"
	// Every validator loses its vote log at once, and the restart ceremony follows. There is no other fault.
	profileRollback profile = "rollback"
	// One or two shards are rolled back, and their ceremonies may revert final blocks. It applies to every shard of a run.
	profileReversion profile = "reversion"
	// No event triggers a crash. No seed draws it.
	profileFaultless profile = "faultless"
)

// plan holds the choices that are made before a run starts.
type plan struct {
	hasFirms      bool
	hasCustomers  bool
	hasClients    bool
	hasFullBlocks bool
	seed          uint64
	faultPeriod   time.Duration
	epochDuration time.Duration
	fee           uint64
	maxClockSkew  time.Duration // Between any two hosts.
	roundTrip     time.Duration // The longest within a shard.
	meanBatchGap  time.Duration // Per shard.
	// These two are small in most runs, so that restarts and joins go through checkpoints and snapshots.
	checkpointBlocks, maxCatchUpBytes uint64
	snapshotResponseBytes             uint64 // 1 makes each part of a snapshot a response of its own.
	shards                            []shardPlan
	// hasClosingSnapshots means that profileReversion takes its snapshots between a closing block's notarization and finalization.
	hasClosingSnapshots bool
	upgrade             upgradeDriver // Nil unless the run activates a protocol version.
	fullBlockWork       int           // See replica.Config.FullBlockWork.
	// offsiteWait, unless zero, makes the first gateway of each shard off-site, and is replica.Config.OffsiteWait.
	offsiteWait time.Duration
}

type shardPlan struct {
	profile          profile
	stakes           []uint64
	behaviors        []byzantine.Name // By validator; empty for an honest one.
	gatewayBehaviors []byzantine.Name // By gateway.
	mayLoseDisk      []bool           // By validator.
	meanFaultGap     time.Duration
}

func (p *shardPlan) replacesMembers() bool {
	return p.profile == profileTurnover || p.profile == profileDisjoint
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// drawDuration draws from a log-uniform distribution, so that every time scale is exercised.
func drawDuration(random *rand.Rand, shortest, longest time.Duration) time.Duration {
	return time.Duration(float64(shortest) * math.Pow(float64(longest)/float64(shortest), random.Float64()))
}

// getIncrementBytes makes the few accounts of every fifth seed a large state, whose checkpoints get increments.
func (p *plan) getIncrementBytes() uint64 {
	if p.seed%5 == 2 {
		return 1
	}
	return 0
}

func drawPlan(seed uint64) *plan {
	random := rand.New(rand.NewPCG(seed, 0))
	p := &plan{
		seed: seed, faultPeriod: drawDuration(random, 4*time.Second, 10*time.Second),
		epochDuration:         drawElement(random, 1500*time.Millisecond, 2*time.Second, 3*time.Second, 5*time.Second, 24*time.Hour),
		fee:                   drawElement[uint64](random, 0, 3),
		maxClockSkew:          drawElement(random, 0, 50*time.Millisecond, protocol.MaxClockDrift),
		roundTrip:             drawElement(random, 8*time.Millisecond, 50*time.Millisecond),
		meanBatchGap:          drawDuration(random, 150*time.Millisecond, time.Second),
		checkpointBlocks:      drawElement[uint64](random, 4, 16, 4096),
		maxCatchUpBytes:       drawElement[uint64](random, 16<<10, 64<<10, 64<<20),
		snapshotResponseBytes: drawElement[uint64](random, 1, 1, 1<<20),
	}
	for range drawElement(random, 1, 2, 2, 2, 3) {
		shard := drawShardPlan(random, drawElement(random,
			profileMixed, profileMixed, profileMixed, profileEmptyDisks, profileStall, profileIsolated, profileTurnover, profileDisjoint))
		if shard.replacesMembers() {
			p.epochDuration = min(p.epochDuration, 2*time.Second)
		}
		p.shards = append(p.shards, shard)
	}
	if seed%longRunInterval == 0 {
		p.faultPeriod, p.epochDuration = longFaultPeriod, time.Second
	}
	if seed%rollbackRunInterval == 3 {
		p.selectRollback()
	}
	if seed%byzantineRunInterval == 1 {
		p.selectBehavior(drawElement(random, ListBehaviors(byzantine.RoleValidator|byzantine.RoleGateway)...))
	}
	return p
}

// selectBehavior gives the first shard profileByzantine with name, and keeps at most one other shard.
func (p *plan) selectBehavior(name byzantine.Name) {
	random := rand.New(rand.NewPCG(p.seed, 3))
	memberCount := drawElement(random, 4, 7, 7, 10, 16)
	if random.IntN(8) == 0 {
		memberCount = 25 // The largest that the bound covers.
	}
	shard := shardPlan{
		profile: profileByzantine, stakes: slices.Repeat([]uint64{10}, memberCount), gatewayBehaviors: make([]byzantine.Name, 2),
		behaviors: make([]byzantine.Name, memberCount), mayLoseDisk: make([]bool, memberCount),
	}
	if slices.Contains(ListBehaviors(byzantine.RoleValidator), name) {
		copy(shard.behaviors, slices.Repeat([]byzantine.Name{name}, (memberCount-1)/3))
	}
	if slices.Contains(ListBehaviors(byzantine.RoleGateway), name) {
		shard.gatewayBehaviors = append(shard.gatewayBehaviors, name)
	}
	p.faultPeriod, p.shards = byzantineFaultPeriod, p.shards[:min(2, len(p.shards))]
	p.shards[0] = shard
	if name == byzantine.All {
		p.faultPeriod *= 3
	}
}

func drawShardPlan(random *rand.Rand, profile profile) shardPlan {
	p := shardPlan{profile: profile, meanFaultGap: drawDuration(random, 300*time.Millisecond, 4*time.Second)}
	p.gatewayBehaviors = make([]byzantine.Name, drawElement(random, 1, 1, 2))
	// In the first three no member holds a third, which a member that joins by staking must not.
	stakeSets := [][]uint64{
		{25, 25, 25, 25}, {20, 20, 20, 20, 20}, {32, 23, 23, 22}, {20, 15, 13, 13, 13, 13, 13}, {35, 32, 31, 2}, {10, 10, 10, 10, 10, 10},
	}
	if p.replacesMembers() {
		stakeSets = stakeSets[:3]
	}
	p.stakes = drawElement(random, stakeSets...)
	p.behaviors = make([]byzantine.Name, len(p.stakes))
	p.mayLoseDisk = make([]bool, len(p.stakes))
	var totalStake, faultyStake uint64
	for _, stake := range p.stakes {
		totalStake += stake
	}
	order := random.Perm(len(p.stakes))
	if random.IntN(2) == 0 {
		// Validator 0 is a leader, and most behaviors need one.
		position := slices.Index(order, 0)
		order[0], order[position] = order[position], order[0]
	}
	for _, index := range order {
		switch stake := faultyStake + p.stakes[index]; {
		case profile == profileEmptyDisks && 3*stake < 2*totalStake:
			p.mayLoseDisk[index], faultyStake = true, stake
		case (profile == profileMixed || profile == profileIsolated) && 3*stake < totalStake:
			faultyStake = stake
			if random.IntN(3) == 0 {
				p.mayLoseDisk[index] = true
			} else {
				p.behaviors[index] = drawElement(random, ListBehaviors(byzantine.RoleValidator)...)
			}
		}
	}
	return p
}
