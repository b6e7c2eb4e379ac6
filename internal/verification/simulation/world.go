package simulation

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/verification/simulation/scheduler"
	"github.com/nalora/nalora/protocol"
)

const (
	checkInterval = 100 * time.Millisecond
	// convergenceTimeout bounds the time from the end of all faults until every node and transfer has caught up.
	convergenceTimeout = 20 * time.Second
)

// startTime lets every run pass midnight, when daily limits start anew.
var startTime = time.Date(2026, time.December, 31, 23, 59, 57, 0, time.UTC)

// world is one run.
type world struct {
	scheduler.Scheduler
	plan   *plan
	random *rand.Rand
	trace  io.Writer

	genesis       *protocol.Genesis
	networkID     protocol.NetworkID
	unionKey      *protocol.PrivateKey
	consensusKeys map[protocol.PublicKey]*protocol.PrivateKey
	shards        []*shard
	hosts         []*host
	hostsByID     map[peer.ID][]*host // Twins share an ID.
	network       network
	ledger        ledgerModel
	// branches is nil unless the run has profileReversion. It then replaces every checker that assumes one history.
	branches *branchRecord

	counts    map[string]int
	violation *Violation
}

// shard is the hosts of one shard, and what the checkers know about it.
type shard struct {
	*world
	shardPlan
	id          protocol.ShardID
	allocations protocol.Allocations
	accounts    []*account
	firm        *firm     // Nil unless the plan has firms.
	customer    *customer // Nil unless the plan has customers.
	validators  []*host
	// gateways stop only at a damaged checkpoint. The first is honest, and is the other shards' seed.
	gateways []*host
	// secondTier is nil, or a gateway that reaches only the first one. It takes no transactions.
	secondTier *host
	sent       []*protocol.Transaction

	history           []*ledger.Result      // Finalized blocks; height 1 is at index 0.
	committees        []*protocol.Committee // By epoch.
	votes             voteHistory
	votedBlocks       []*votedBlock
	progress          progressState
	wallet            wallet
	turnover          turnoverState
	dropsNullifyUntil time.Duration // Every message with a nullify vote is lost until then.
	payerState
}

func newWorld(plan *plan, trace io.Writer) *world {
	w := &world{
		plan: plan, random: rand.New(rand.NewPCG(plan.seed, 1)), trace: trace, counts: map[string]int{},
		consensusKeys: map[protocol.PublicKey]*protocol.PrivateKey{}, hostsByID: map[peer.ID][]*host{},
		ledger: newLedgerModel(),
	}
	w.network = network{world: w, deliveredAt: map[channelKey]time.Duration{}}
	w.unionKey = w.generateKey()
	w.genesis = &protocol.Genesis{
		Name: "simulation", Time: protocol.NewTimestamp(startTime),
		Parameters: protocol.Parameters{Fee: plan.fee, EpochDurationMicros: plan.epochDuration.Microseconds()},
		Union:      protocol.Union{Threshold: 1, Keys: []protocol.PublicKey{w.unionKey.PublicKey()}},
		RecentKeys: selectRecentKeys(plan.seed), CanFreeze: plan.hasFirms,
	}
	for index := range plan.shards {
		w.shards = append(w.shards, w.createShard(protocol.ShardID(index)))
	}
	w.networkID = w.genesis.ComputeNetworkID()
	return w
}

func (w *world) createShard(id protocol.ShardID) *shard {
	s := &shard{world: w, shardPlan: w.plan.shards[id], id: id, votes: newVoteHistory()}
	s.createAccounts()
	if w.plan.hasFirms {
		s.createFirm()
	}
	if w.plan.hasCustomers {
		s.createCustomer()
	}
	entry := protocol.GenesisShard{UnionAccount: s.getOwner().address, AllocationsHash: protocol.HashValue(&s.allocations)}
	for _, allocation := range s.allocations {
		entry.Supply += allocation.Balance
	}
	for index, stake := range s.stakes {
		validator := s.createHost(w.generateKey(), w.generateKey())
		validator.behavior, validator.mayLoseDisk = s.behaviors[index], s.mayLoseDisk[index]
		s.validators = append(s.validators, validator)
		entry.Supply += stake
		entry.Validators = append(entry.Validators, protocol.GenesisValidator{
			Owner: s.getOwner().address, ConsensusKey: validator.consensusKey.PublicKey(), NodeKey: validator.id, Stake: stake,
		})
	}
	for _, validator := range s.validators {
		if validator.behavior == behaviorTwin {
			twin := s.createHost(validator.nodeKey, validator.consensusKey)
			twin.behavior = behaviorTwin
			s.validators = append(s.validators, twin)
		}
	}
	for _, behavior := range s.gatewayBehaviors {
		created := s.createHost(w.generateKey(), nil)
		created.behavior, s.gateways = behavior, append(s.gateways, created)
	}
	if s.profile == profileReversion {
		s.secondTier = s.createHost(w.generateKey(), nil)
	}
	w.genesis.Shards = append(w.genesis.Shards, entry)
	s.committees = []*protocol.Committee{w.genesis.BuildCommittee(id)}
	return s
}

func (w *world) generateKey() *protocol.PrivateKey {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], w.random.Uint64())
	return protocol.NewPrivateKey(seed)
}

func (w *world) runScenario() {
	if w.plan.upgrade != nil {
		w.plan.upgrade.startUpgrade(w)
	}
	for _, created := range w.hosts {
		created.installSigner(true)
		if created.isGateway() {
			created.startProcess()
		} else {
			w.RunAfter(drawDuration(w.random, time.Millisecond, 100*time.Millisecond), created.startProcess)
		}
	}
	for _, s := range w.shards {
		w.logEvent("shard %d: %+v, epochs of %s, faults until %s", s.id, s.shardPlan, w.plan.epochDuration, w.plan.faultPeriod)
		w.countEvent("profile " + string(s.profile))
		s.startLoad()
		s.startFaults()
	}
	for w.violation == nil {
		w.RunUntil(checkInterval, func() bool { return w.violation != nil })
		for _, s := range w.shards {
			s.detectDestroyedBlock()
		}
		for _, s := range w.shards {
			s.advanceTurnover()
			s.checkLiveness()
			s.checkTransferWaits()
			s.checkLightClient()
		}
		w.checkSettlementTimes()
		if w.Now() < w.plan.faultPeriod {
			continue
		}
		tag, reason := w.findUnconverged()
		if reason == "" {
			break
		}
		if w.Now() > w.plan.faultPeriod+convergenceTimeout {
			w.reportViolation(tag, "%s after the last fault, %s", convergenceTimeout, reason)
		}
	}
	for _, s := range w.shards {
		s.checkVoteHistory()
		if !s.isHalted() {
			s.checkFinalBalances()
		}
	}
	for _, h := range w.hosts {
		h.killProcess()
	}
}

// isFaultPeriod reports whether new faults and new load may start.
func (w *world) isFaultPeriod() bool { return w.Now() < w.plan.faultPeriod }

// repeatAtRandom runs action after exponentially distributed gaps until the fault period ends.
func (w *world) repeatAtRandom(meanGap time.Duration, action func()) {
	w.RunAfter(time.Duration(w.random.ExpFloat64()*float64(meanGap)), func() {
		if w.isFaultPeriod() {
			action()
			w.repeatAtRandom(meanGap, action)
		}
	})
}

func (w *world) logEvent(format string, arguments ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%10.6f %s\n", w.Now().Seconds(), fmt.Sprintf(format, arguments...)) // A trace is best effort.
	}
}

func (w *world) countEvent(name string) { w.counts[name]++ }

// reportViolation ends the run. Only the first violation is kept.
func (w *world) reportViolation(tag Tag, format string, arguments ...any) {
	if w.violation == nil {
		w.violation = &Violation{
			Tag:     tag,
			Message: fmt.Sprintf("at %s: %s", w.Now().Round(time.Microsecond), fmt.Sprintf(format, arguments...)),
		}
		w.logEvent("VIOLATION of %s %s", tag, w.violation.Message)
	}
}

// checkFact counts one check under tag, and reports a violation unless it holds.
func (w *world) checkFact(tag Tag, isTrue bool, format string, arguments ...any) {
	w.countEvent(string(tag))
	if !isTrue {
		w.reportViolation(tag, format, arguments...)
	}
}

// getCommittee returns the committee that certifies the shard's next block.
func (s *shard) getCommittee() *protocol.Committee { return s.committees[len(s.committees)-1] }

// getFinalizedVersion returns the state after the shard's newest finalized block, which must exist.
func (s *shard) getFinalizedVersion() *ledger.Version { return s.history[len(s.history)-1].Version }
