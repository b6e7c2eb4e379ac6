package consensus

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/verification/simulation/scheduler"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/signature"
)

var (
	testNetworkID = protocol.NetworkID{1}
	testStart     = time.Unix(1_800_000_000, 0)
	stallStakes   = []uint64{20, 15, 13, 13, 13, 13, 13} // The first two hold 35%.
)

// testCluster runs engines over an application whose blocks are bare headers.
type testCluster struct {
	scheduler.Scheduler
	t     *testing.T
	nodes []*testNode
	// stakesByEpoch has one stake per node, zero for a non-member. The last row repeats.
	stakesByEpoch [][]uint64
	epochDuration time.Duration
	random        *rand.Rand

	// getDelay returns the delay of a message, or a negative value to drop it.
	getDelay         func(from, to *testNode, message *Message) time.Duration
	hasWork          bool
	skipsAllWork     bool
	storesProposals  bool // Otherwise every member must execute, as one whose batches differ from the leader's.
	hasSilentWitness bool
	hasOverdueNotice bool
	syncDelay        time.Duration
	// blockCost is the time that a block with work takes to process. Unless it is zero, the gateways have a permanent backlog.
	blockCost time.Duration
	fillShare float64 // Of every block.
	// postponeExecution returns the error, if any, by which node postpones a proposal.
	postponeExecution func(node *testNode, payload []byte) error

	finalized         []*protocol.CertifiedHeader // The newest certified header of each commit, without repeats.
	finalizedHashes   map[uint64]protocol.Hash    // By height.
	finalizedAt       []time.Duration
	servedAt          []time.Duration // When each block with work was first committed.
	messageCount      int
	startCount        uint64
	evidence          []*protocol.Evidence
	signatureValidity map[string]bool
}

func newTestCluster(t *testing.T, stakesByEpoch ...[]uint64) *testCluster {
	t.Helper()
	c := &testCluster{
		t: t, stakesByEpoch: stakesByEpoch, epochDuration: 24 * time.Hour, random: rand.New(rand.NewPCG(1, 2)),
		getDelay: fixDelay(time.Millisecond), hasWork: true, syncDelay: time.Millisecond,
		postponeExecution: func(*testNode, []byte) error { return nil },
		finalizedHashes:   map[uint64]protocol.Hash{}, signatureValidity: map[string]bool{},
	}
	for index := range stakesByEpoch[0] {
		key := protocol.NewPrivateKey([32]byte{byte(index), 1})
		c.nodes = append(c.nodes, &testNode{cluster: c, index: index, key: key, id: key.PublicKey()})
	}
	for _, node := range c.nodes {
		node.wipeDisk()
		node.records = [][]byte{EncodeGenesisRecord()}
	}
	return c
}

// startTestCluster returns a cluster in which every node has recovered.
func startTestCluster(t *testing.T, stakesByEpoch ...[]uint64) *testCluster {
	t.Helper()
	c := newTestCluster(t, stakesByEpoch...)
	c.startNodes(c.nodes...)
	c.requireRecovery(time.Second, c.nodes...)
	return c
}

func fixDelay(delay time.Duration) func(_, _ *testNode, _ *Message) time.Duration {
	return func(_, _ *testNode, _ *Message) time.Duration { return delay }
}

// dropMessages drops the messages that satisfy predicate, and delivers the others in 1 ms.
func (c *testCluster) dropMessages(predicate func(from, to *testNode, message *Message) bool) {
	c.getDelay = func(from, to *testNode, message *Message) time.Duration {
		if predicate(from, to, message) {
			return -1
		}
		return time.Millisecond
	}
}

func (c *testCluster) getTime() time.Time { return testStart.Add(c.Now()) }

func (c *testCluster) buildCommittee(epoch uint64) *protocol.Committee {
	committee := &protocol.Committee{Document: protocol.StakeDocument{Epoch: epoch}}
	for index, stake := range c.stakesByEpoch[min(int(epoch), len(c.stakesByEpoch)-1)] {
		if id := c.nodes[index].id; stake > 0 {
			committee.Document.Members = append(committee.Document.Members, protocol.Member{ConsensusKey: id, Stake: stake})
			committee.Directory.NodeKeys = append(committee.Directory.NodeKeys, id)
		}
	}
	return committee
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.start(false)
	}
}

func (c *testCluster) killNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.engine = nil
	}
}

// requireBlocks waits for count more commits, and returns the longest time between two.
func (c *testCluster) requireBlocks(count int, timeout time.Duration) (maxGap time.Duration) {
	c.t.Helper()
	firstIndex, previous := len(c.finalizedAt), c.Now()
	require.True(c.t, c.RunUntil(timeout, func() bool { return len(c.finalizedAt) >= firstIndex+count }),
		"%d of %d blocks within %s", len(c.finalizedAt)-firstIndex, count, timeout)
	for _, instant := range c.finalizedAt[firstIndex:] {
		maxGap, previous = max(maxGap, instant-previous), instant
	}
	return maxGap
}

// measureWorkGap runs for duration, and returns the longest time without a finalized block that holds work, and their count.
func (c *testCluster) measureWorkGap(duration time.Duration) (maxGap time.Duration, blockCount int) {
	firstIndex, previous := len(c.servedAt), c.Now()
	c.RunFor(duration)
	for _, instant := range c.servedAt[firstIndex:] {
		maxGap, previous = max(maxGap, instant-previous), instant
	}
	maxGap, blockCount = max(maxGap, c.Now()-previous), len(c.servedAt)-firstIndex
	c.t.Logf("%d blocks with work in %s, longest gap %s", blockCount, duration, maxGap)
	return maxGap, blockCount
}

// startTerm ends terms until the last node has just entered one of leader.
func (c *testCluster) startTerm(leader *testNode) {
	c.t.Helper()
	observer := c.nodes[len(c.nodes)-1]
	for term := observer.getTerm(); ; term = observer.getTerm() {
		require.True(c.t, c.RunUntil(time.Minute, func() bool {
			for _, node := range c.nodes {
				if node.engine != nil && node.getTerm() == term && !node.engine.epoch.round.isRejected {
					node.engine.epoch.round.isRejected = true
					node.runOnLoop(0, func(time.Time) {})
				}
			}
			return observer.getTerm() != term
		}))
		if observer.getStatus().Leader == leader.id {
			break
		}
	}
	for _, node := range c.nodes { // The time of those terms does not count against leader.
		node.servedAt, node.executedAt = c.getTime(), c.getTime()
		if node.engine != nil {
			node.engine.epoch.unfinalizedSince = c.getTime()
		}
	}
}

// establishLeader returns once leader has finalized the first blocks of a term.
func (c *testCluster) establishLeader(leader *testNode) {
	c.t.Helper()
	c.startTerm(leader)
	c.requireBlocks(2, 3*time.Second)
}

// getLeader returns the leader of the last node's view.
func (c *testCluster) getLeader() *testNode {
	epoch := c.nodes[len(c.nodes)-1].engine.epoch
	return c.nodes[epoch.getLeaderIndex(epoch.view)]
}

// hasVote reports whether message carries a vote of kind.
func hasVote(message *Message, kind protocol.VoteKind) bool {
	return slices.ContainsFunc(message.Votes, func(signed SignedVote) bool { return signed.Vote.Kind == kind })
}

// dropVotes removes the votes that satisfy predicate from what every node sends, and keeps the rest of their messages.
func (c *testCluster) dropVotes(predicate func(vote *protocol.Vote) bool) {
	for _, node := range c.nodes {
		node.modifyMessage = func(message *Message) {
			message.Votes = slices.DeleteFunc(message.Votes, func(signed SignedVote) bool { return predicate(&signed.Vote) })
		}
	}
}

// requireStall lets votes in flight arrive, and then expects no commit for duration.
func (c *testCluster) requireStall(duration time.Duration) {
	c.t.Helper()
	c.RunFor(100 * time.Millisecond)
	commitCount := len(c.finalized)
	c.RunFor(duration)
	require.Len(c.t, c.finalized, commitCount)
}

func (c *testCluster) requireRecovery(timeout time.Duration, nodes ...*testNode) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(timeout, func() bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool { return node.getStatus().Phase != PhaseRecovered })
	}))
}

// findInvalidSignatures verifies each distinct signature once for the whole cluster.
func (c *testCluster) findInvalidSignatures(items []signature.Item) (invalidIndexes []int) {
	for index, item := range items {
		key := string(item.PublicKey[:]) + string(item.Signature[:]) + string(item.Message)
		if _, isKnown := c.signatureValidity[key]; !isKnown {
			c.signatureValidity[key] = signature.Verify(item)
		}
		if !c.signatureValidity[key] {
			invalidIndexes = append(invalidIndexes, index)
		}
	}
	return invalidIndexes
}

// testNode is the process, network endpoint and vote log of one validator.
type testNode struct {
	testChain
	cluster *testCluster
	index   int
	id      peer.ID
	key     *protocol.PrivateKey
	engine  *Engine // Nil while the process is down.

	instanceID      peer.InstanceID
	fixedInstanceID peer.InstanceID // Unless zero, replaces the random instanceID.
	// hasStaleConnections keeps the connections of its ended processes open, as after a power loss.
	hasStaleConnections bool

	records, unsyncedRecords [][]byte
	diskErr                  error
	diskDelay                time.Duration // Added to the syncDelay of the cluster.
	blockLogDelay            time.Duration // Added to diskDelay for the block log.
	jobStartedAt, wakeAt     time.Duration
	schedulingDelay          time.Duration // Added to every event of this node.
	pausedUntil              time.Duration // Its events wait until then.
	restart                  *Restart
	withholdsVotes           bool
	modifyMessage            func(message *Message) // Unless nil, changes what it sends.
	sentVotes                []protocol.Vote
}

func (n *testNode) wipeDisk() {
	n.records, n.testChain = nil, newTestChain(n)
}

func (n *testNode) start(isRestored bool) {
	c := n.cluster
	n.unsyncedRecords, n.servedAt = nil, c.getTime()
	c.startCount++
	n.instanceID = cmp.Or(n.fixedInstanceID, peer.InstanceID(rand.NewPCG(c.startCount, 0).Uint64()|1))
	engine, err := New(c.getTime(), Config{
		NetworkID: testNetworkID, Self: n.id, Application: &n.testChain, Network: n, Executor: n, Log: n,
		Random: rand.New(rand.NewPCG(c.random.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler),
		GetConsensusKey:       func(*protocol.StakeDocument) *protocol.PrivateKey { return n.key },
		FindInvalidSignatures: c.findInvalidSignatures, Records: n.records, IsRestored: isRestored,
		Instances: n, Restart: n.restart,
	})
	require.NoError(c.t, err)
	n.engine, n.wakeAt = engine, 0
	n.runOnLoop(0, func(time.Time) {})
}

func (n *testNode) getStatus() Status { return n.engine.GetStatus() }

func (n *testNode) getTerm() uint64 { return GetTerm(n.engine.epoch.view) }

// runOnLoop runs callback and then Tick after delay, unless the process has ended by then.
func (n *testNode) runOnLoop(delay time.Duration, callback func(now time.Time)) {
	c, engine := n.cluster, n.engine
	c.RunAfter(delay+n.schedulingDelay, func() {
		if engine == nil || n.engine != engine {
			return
		}
		if c.Now() < n.pausedUntil {
			n.runOnLoop(n.pausedUntil-c.Now(), callback)
			return
		}
		callback(c.getTime())
		n.wakeAfter(engine.Tick(c.getTime()).Sub(c.getTime()))
	})
}

// wakeAfter schedules a Tick, unless an earlier one is pending.
func (n *testNode) wakeAfter(delay time.Duration) {
	c := n.cluster
	wakeAt := c.Now() + delay
	if n.wakeAt != 0 && n.wakeAt <= wakeAt {
		return
	}
	n.wakeAt = wakeAt
	n.runOnLoop(delay, func(time.Time) {
		if n.wakeAt == wakeAt {
			n.wakeAt = 0
		}
	})
}

func (n *testNode) Send(to peer.ID, topic peer.Topic, payload []byte) {
	c, message := n.cluster, new(Message)
	require.NoError(c.t, codec.Decode(payload, message))
	if n.withholdsVotes {
		message.Votes = nil
	}
	if n.modifyMessage != nil {
		n.modifyMessage(message)
	}
	payload = codec.Encode(message)
	c.messageCount++
	for _, signed := range message.Votes {
		if !slices.Contains(n.sentVotes[max(0, len(n.sentVotes)-4):], signed.Vote) {
			n.sentVotes = append(n.sentVotes, signed.Vote)
		}
	}
	for _, receiver := range c.nodes {
		if receiver.id != to || receiver.engine == nil {
			continue
		}
		if delay := c.getDelay(n, receiver, message); delay >= 0 {
			receiver.runOnLoop(delay, func(now time.Time) { require.NoError(c.t, receiver.engine.Handle(now, n.id, topic, payload)) })
		}
	}
}

func (n *testNode) GetInstanceID() peer.InstanceID { return n.instanceID }

func (n *testNode) IsInstanceConnected(id peer.ID, instanceID peer.InstanceID) bool {
	return slices.ContainsFunc(n.cluster.nodes, func(other *testNode) bool {
		return other.id == id && (other.hasStaleConnections || (other.engine != nil && other.instanceID == instanceID))
	})
}

func (n *testNode) Go(work func(), done func(now time.Time)) {
	delay := n.cluster.syncDelay + n.diskDelay
	if n.jobStartedAt == n.cluster.Now() { // The second job of a write syncs the block log.
		delay += n.blockLogDelay
	}
	n.jobStartedAt = n.cluster.Now()
	n.runOnLoop(delay, func(now time.Time) {
		work()
		done(now)
	})
}

func (n *testNode) Append(record []byte) error {
	n.unsyncedRecords = append(n.unsyncedRecords, record)
	return nil
}

func (n *testNode) Sync() error { return n.Rewrite(slices.Concat(n.records, n.unsyncedRecords)) }

func (n *testNode) Rewrite(records [][]byte) error {
	if n.diskErr == nil {
		n.records, n.unsyncedRecords = records, nil
	}
	return n.diskErr
}
