package simulation

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/discovery"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
)

const (
	dataDirectory   = "/data"
	signerDirectory = "/signer"
)

// host is one machine. It outlives its processes.
type host struct {
	shard        *shard
	index        int // In world.hosts.
	name         string
	id           peer.ID
	nodeKey      *protocol.PrivateKey
	consensusKey *protocol.PrivateKey   // Nil for a gateway.
	steppedKeys  []*protocol.PrivateKey // consensusKey and its successors.
	startCount   uint64
	restartOrder *ceremony.Order
	// isOffsiteGatewayLost is the operator's flag for the next start.
	isOffsiteGatewayLost bool
	abandonedBranch      *chain.Chain
	clockOffset          time.Duration
	behavior             byzantine.Name
	mayLoseDisk          bool

	disk    disk
	process *process // Nil while the host is down.
	// restartAt keeps a host down that a fault has stopped.
	restartAt time.Duration
	isRetired bool // Stopped for good.
	isPaused  bool
	slow      slowState
	// dropsProposals loses every message of this host that carries a proposal.
	dropsProposals bool
	// impairmentCount counts the active faults under which no promise counts on this host.
	impairmentCount int
	healthySince    time.Duration
	cutOffUntil     time.Duration
	// hasInterruptedDownload lasts from a fault that restarts it in a download until it holds the shard's newest block.
	hasInterruptedDownload bool
	// bytesPerSecond limits what it sends and receives, unless it is zero. Its link is busy until linkFreeAt.
	bytesPerSecond int
	linkFreeAt     time.Duration

	newestVotes sentVotes // Those that its disk must still justify.
	// signedViews holds, by epoch, the highest view in which any of its processes has signed or proposed.
	signedViews map[uint64]uint64
	// restartVote is its newest vote for a restart order, or zero. viewBeforeRestart is the entry of signedViews before that vote.
	restartVote       protocol.Vote
	viewBeforeRestart uint64
	// nullifiedViews holds, by epoch, the highest view that any of its processes has voted to nullify.
	nullifiedViews map[uint64]uint64
	// mayEquivocate is set once it has lost its vote log in a shard where that counts as a Byzantine fault.
	mayEquivocate bool
}

func (s *shard) createHost(nodeKey, consensusKey *protocol.PrivateKey) *host {
	h := &host{
		shard:          s,
		index:          len(s.hosts),
		name:           fmt.Sprintf("s%dv%d", s.id, len(s.validators)),
		id:             nodeKey.PublicKey(),
		signedViews:    map[uint64]uint64{},
		nullifiedViews: map[uint64]uint64{},
		nodeKey:        nodeKey,
		consensusKey:   consensusKey,
		clockOffset:    time.Duration(s.random.Int64N(int64(s.plan.maxClockSkew) + 1)),
	}
	if consensusKey == nil {
		h.name = fmt.Sprintf("s%dg%d", s.id, len(s.gateways))
	} else {
		for key := consensusKey; len(h.steppedKeys) < maxKeySteps; key = keys.DeriveNextKey(key) {
			s.consensusKeys[key.PublicKey()] = key
			h.steppedKeys = append(h.steppedKeys, key)
		}
	}
	s.hosts = append(s.hosts, h)
	s.hostsByID[h.id] = append(s.hostsByID[h.id], h)
	return h
}

func (h *host) String() string { return h.name }

func (h *host) getTime() time.Time { return startTime.Add(h.shard.Now() + h.clockOffset) }

// getConsensusKey returns the host's key in epoch, or its first key if it is not known to be a member then.
func (h *host) getConsensusKey(epoch uint64) *protocol.PrivateKey {
	for _, key := range h.steppedKeys {
		if epoch < uint64(len(h.shard.committees)) && h.shard.committees[epoch].Document.FindMember(key.PublicKey()) >= 0 {
			return key
		}
	}
	return h.consensusKey
}

func (h *host) isByzantine() bool { return h.behavior != "" }

// isFaulty reports whether the host counts towards the third of the stake that may sign anything.
func (h *host) isFaulty() bool { return h.isByzantine() || h.mayEquivocate }

// isHealthy reports whether the host counts as online and connected.
func (h *host) isHealthy() bool {
	return h.process != nil && h.impairmentCount == 0 && !h.isByzantine()
}

// listSeeds follows the devnet: the own shard's current nodes, and one stable node of every other shard.
func (h *host) listSeeds() (seeds []discovery.Contact) {
	for _, other := range h.shard.hosts {
		if other.id != h.id && !other.isRetired && other != other.shard.secondTier &&
			(other.shard == h.shard || other == other.shard.gateways[0]) {
			seeds = append(seeds, discovery.Contact{NodeKey: other.id, Address: other.getAddress()})
		}
	}
	return seeds
}

func (h *host) getAddress() string { return h.shard.hostsByID[h.id][0].name + ":1" }

// generateInstanceID returns IDs that are unique and in no useful order. Twins share one, so that they are not detected
// and do equivocate.
func (h *host) generateInstanceID() peer.InstanceID {
	if h.behavior == behaviorTwin {
		return 1
	}
	h.startCount++
	return peer.InstanceID(rand.NewPCG(uint64(h.index), h.startCount).Uint64() | 1)
}

func (h *host) startProcess() {
	s := h.shard
	if h.process != nil || h.isRetired || s.Now() < h.restartAt {
		return
	}
	s.logEvent("%s starts", h)
	p := &process{host: h, inboundPeers: map[peer.ID]bool{}, inheritedViews: maps.Clone(h.signedViews)}
	p.instanceID = h.generateInstanceID()
	h.process, h.healthySince = p, s.Now()
	p.network = link{p}
	if h.isByzantine() {
		p.byzantine = p.newByzantineNode()
		p.network = p.byzantine
	}
	opened, err := p.openReplica()
	switch {
	case p.isDead:
	case err != nil && h.disk.isFull:
		h.restartProcess(checkInterval)
	case err != nil:
		s.reportViolation(TagRuntime, "%s cannot start: %v", h, err)
	default:
		p.replica, h.disk.needsRestoredFlag = opened, false
		if s.branches != nil {
			opened.Chain().OnCommit(p.recordCommit)
		} else {
			opened.Chain().OnCommit(p.checkCommit)
			p.checkDurability()
		}
		p.assembleComponent()
		p.scheduleTick(0)
	}
}

// assembleComponent puts the pool of a gateway and the behavior of a Byzantine host around the replica.
func (p *process) assembleComponent() {
	p.component = p.replica
	if p.host.isGateway() && p.host != p.host.shard.secondTier {
		p.gateway = newGateway(p)
		p.component = p.gateway
	}
	if p.byzantine != nil {
		p.byzantine.SetComponent(p.component)
		p.component = p.byzantine
	}
	if driver := p.host.shard.plan.upgrade; driver != nil {
		p.component = driver.wrapComponent(p)
	}
}

func (p *process) openReplica() (*replica.Replica, error) {
	defer p.restartIfStateIsUnreadable()
	h, s := p.host, p.host.shard
	fileSystem, logger := p.mountDisk(), newLogger(p)
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	var followers []peer.ID
	for _, follower := range s.gateways {
		followers = append(followers, follower.id)
	}
	var offsiteGateways []peer.ID
	if s.plan.offsiteWait > 0 && !h.isGateway() {
		offsiteGateways = followers[:1]
	}
	var upstreams []discovery.Contact
	if first := s.gateways[0]; h == s.secondTier {
		upstreams = []discovery.Contact{{NodeKey: first.id, Address: first.getAddress()}}
	} else if s.secondTier != nil && (h == first || s.plan.seed/reversionRunInterval%2 == 0) { // The genesis lists it on validators too.
		followers = append(followers, s.secondTier.id)
	}
	signer, err := keys.LoadSigner(fileSystem, signerDirectory)
	if err = errors.Join(err, store.MakeDirectory(fileSystem, dataDirectory)); err != nil {
		return nil, err
	}
	return replica.Open(h.getTime(), replica.Config{
		Chain: chain.Config{
			FS: fileSystem, Directory: dataDirectory, Genesis: s.genesis, Shard: s.id, Executor: p, Logger: logger,
			LowPriority:     lowPriorityExecutor{p},
			LoadAllocations: func() (protocol.AllocationReader, error) { return s.allocations, nil },
			Limits: chain.Limits{
				SegmentBytes: s.plan.getSegmentBytes(), MirrorBytes: s.plan.getMirrorBytes(),
				CheckpointBlocks: s.plan.checkpointBlocks, IncrementBytes: s.plan.getIncrementBytes(), ResidentOutboxPages: 1,
				SnapshotResponseBytes: s.plan.snapshotResponseBytes, ScrubPause: scrubPause,
			},
		},
		Directory: discovery.Config{
			Genesis:   s.genesis,
			Shard:     s.id,
			Key:       h.nodeKey,
			Address:   h.getAddress(),
			Seeds:     h.listSeeds(),
			Upstreams: upstreams,
			Followers: followers,
			FS:        fileSystem,
			Path:      dataDirectory + "/directory",
			Network:   p,
			Executor:  p,
			Random:    random,
			Logger:    logger,
			Publish:   func(routes peer.Routes) { p.routes = routes },
		},
		Signer: signer, SignerDirectory: signerDirectory, IsRestored: h.disk.needsRestoredFlag,
		Upgrades:         p.createUpgradeTracker(),
		ReadCreationTime: func(string) time.Time { return startTime.Add(h.disk.copiedAt) },
		Network:          p, Compute: computeExecutor{p}, Random: random, Logger: logger,
		MaxCatchUpBytes: s.plan.maxCatchUpBytes, Instances: p, RestartOrder: h.restartOrder, AbandonedBranch: h.abandonedBranch,
		FindInvalidSignatures: p.findInvalidSignatures, FullBlockWork: s.plan.fullBlockWork,
		OffsiteGateways: offsiteGateways, OffsiteWait: s.plan.offsiteWait, IsOffsiteGatewayLost: h.isOffsiteGatewayLost,
	})
}

// killProcess ends the process at once, even in the middle of a callback. The disk keeps unsynced writes.
func (h *host) killProcess() {
	if h.process != nil {
		h.shard.logEvent("%s stops", h)
		h.process.countByzantineMessages()
		h.process.countRepairs()
		h.process.isDead, h.process = true, nil
	}
}

// restartProcess kills the process, and starts another after downtime or at the end of the fault period.
func (h *host) restartProcess(downtime time.Duration) {
	s := h.shard
	h.killProcess()
	h.restartAt = max(h.restartAt, s.Now()+s.limitDuration(downtime))
	s.RunAt(h.restartAt, h.startProcess)
}
