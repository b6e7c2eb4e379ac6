package discovery

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	stepDuration      = 50 * time.Millisecond // Also the delay of every message.
	testEpochDuration = time.Minute
	testCachePath     = "directory"
)

// cluster runs directories on a simulated network. Like the transport, it delivers a message only if the
// sender has the recipient's current address or the two have exchanged a message since they started.
type cluster struct {
	t             testing.TB
	now           time.Time
	genesis       *protocol.Genesis
	nodes         []*testNode
	nodesByID     map[peer.ID]*testNode
	committees    [][]*testNode // The newest, by shard.
	gateways      []*testNode   // One per shard; they are the seeds.
	changes       [][]*protocol.EpochChange
	inFlight      []func()
	links         map[[2]*Directory]bool
	sentCount     int
	isPartitioned bool // Drops the messages between shards.
}

type testNode struct {
	cluster   *cluster
	config    Config
	id        peer.ID
	directory *Directory // Nil while the node is stopped.
	routes    peer.Routes
}

func newCluster(t testing.TB, shardCount, memberCount int) *cluster {
	c := &cluster{
		t: t, now: time.Unix(1_800_000_000, 0), nodesByID: map[peer.ID]*testNode{}, links: map[[2]*Directory]bool{},
		committees: make([][]*testNode, shardCount), changes: make([][]*protocol.EpochChange, shardCount),
	}
	c.genesis = &protocol.Genesis{
		Time: protocol.NewTimestamp(c.now), Parameters: protocol.Parameters{EpochDurationMicros: testEpochDuration.Microseconds()},
		Shards: make([]protocol.GenesisShard, shardCount),
	}
	for shard := range shardCount {
		c.gateways = append(c.gateways, c.addNodes(shard, 1)...)
		c.committees[shard] = c.addNodes(shard, memberCount)
		for _, member := range c.committees[shard] {
			c.genesis.Shards[shard].Validators = append(c.genesis.Shards[shard].Validators, protocol.GenesisValidator{
				ConsensusKey: member.id,
				NodeKey:      member.id,
				Stake:        1,
			})
		}
	}
	for _, node := range c.nodes {
		node.start()
	}
	return c
}

func (c *cluster) addNodes(shard, count int) (added []*testNode) {
	for range count {
		index := len(c.nodes)
		node := &testNode{cluster: c}
		node.config = Config{
			Genesis:  c.genesis,
			Shard:    protocol.ShardID(shard),
			Key:      protocol.NewPrivateKey([32]byte{byte(index), byte(index >> 8)}),
			Address:  fmt.Sprintf("node%d.invalid:7400", index),
			FS:       vfs.NewMem(),
			Path:     testCachePath,
			Archive:  node,
			Network:  node,
			Executor: node,
			Random:   rand.New(rand.NewPCG(1, uint64(index))),
			Logger:   slog.New(slog.DiscardHandler),
			Publish:  func(routes peer.Routes) { node.routes = routes },
		}
		node.id = node.config.Key.PublicKey()
		c.nodes, c.nodesByID[node.id], added = append(c.nodes, node), node, append(added, node)
	}
	return added
}

func (n *testNode) start() {
	n.config.Seeds, n.config.Followers = nil, []peer.ID{n.cluster.gateways[n.config.Shard].id}
	for _, gateway := range n.cluster.gateways {
		n.config.Seeds = append(n.config.Seeds, Contact{gateway.id, gateway.config.Address})
	}
	var err error
	n.directory, err = Open(n.config)
	require.NoError(n.cluster.t, err)
}

func (n *testNode) stop() { n.directory = nil }

func (n *testNode) ReadEpochChange(epoch uint64) (*protocol.EpochChange, error) {
	if changes := n.cluster.changes[n.config.Shard]; epoch < uint64(len(changes)) {
		return changes[epoch], nil
	}
	return nil, errors.New("epoch has not closed")
}

func (n *testNode) Go(work func(), done func(time.Time)) {
	work()
	n.cluster.inFlight = append(n.cluster.inFlight, func() { done(n.cluster.now) })
}

func (n *testNode) Send(to peer.ID, topic peer.Topic, payload []byte) {
	c, sender, recipient := n.cluster, n.directory, n.cluster.nodesByID[to]
	require.LessOrEqual(c.t, len(payload), peer.MaxDirectoryPayloadBytes)
	c.sentCount++
	c.inFlight = append(c.inFlight, func() {
		if sender == nil || recipient.directory == nil || (c.isPartitioned && n.config.Shard != recipient.config.Shard) ||
			(!c.links[[2]*Directory{sender, recipient.directory}] && !n.hasAddressOf(recipient)) {
			return
		}
		c.links[[2]*Directory{sender, recipient.directory}], c.links[[2]*Directory{recipient.directory, sender}] = true, true
		require.NoError(c.t, recipient.directory.Handle(c.now, n.id, topic, payload))
	})
}

func (n *testNode) hasAddressOf(other *testNode) bool {
	return slices.Contains(n.routes[other.id].Addresses, other.config.Address)
}

func (c *cluster) runStep() {
	c.now = c.now.Add(stepDuration)
	arrivals := c.inFlight
	c.inFlight = nil
	for _, arrive := range arrivals {
		arrive()
	}
	for _, node := range c.nodes {
		if node.directory != nil {
			require.True(c.t, node.directory.Tick(c.now).After(c.now))
		}
	}
}

func (c *cluster) runFor(duration time.Duration) {
	for range duration / stepDuration {
		c.runStep()
	}
}

// isConverged reports whether every running node admits, and has the address of, every newest member.
func (c *cluster) isConverged() bool {
	for _, node := range c.nodes {
		for shard, members := range c.committees {
			if node.directory != nil &&
				(node.directory.GetCommittee(protocol.ShardID(shard)).Document.Epoch != uint64(len(c.changes[shard])) ||
					slices.ContainsFunc(members, func(member *testNode) bool {
						return !node.hasAddressOf(member) || !node.routes[member.id].IsKnown
					})) {
				return false
			}
		}
	}
	return true
}

// waitForConvergence fails unless the cluster converges within timeout of simulated time.
func (c *cluster) waitForConvergence(timeout time.Duration) {
	c.t.Helper()
	startedAt, sentCount := c.now, c.sentCount
	for c.runStep(); !c.isConverged(); c.runStep() {
		require.Less(c.t, c.now.Sub(startedAt), timeout, "the directories have not converged")
	}
	c.t.Logf("%d nodes converged in %s with %d messages", len(c.nodes), c.now.Sub(startedAt), c.sentCount-sentCount)
}

func listIDs(nodes []*testNode) (ids []peer.ID) {
	for _, node := range nodes {
		ids = append(ids, node.id)
	}
	return ids
}

func (c *cluster) listRunningNodes(shard int) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool {
		return node.directory == nil || int(node.config.Shard) != shard
	})
}

// addCandidates starts count nodes and registers them as the candidates of shard.
func (c *cluster) addCandidates(shard, count int) []*testNode {
	candidates := c.addNodes(shard, count)
	for _, candidate := range candidates {
		candidate.start()
	}
	for _, node := range c.listRunningNodes(shard) {
		node.directory.SetCandidates(listIDs(candidates))
	}
	return candidates
}

// certifyChange closes the newest epoch of shard with members as the next committee, and tells no node.
func (c *cluster) certifyChange(shard int, members []*testNode) *protocol.EpochChange {
	closed := c.genesis.BuildCommittee(protocol.ShardID(shard)).Document
	if changes := c.changes[shard]; len(changes) > 0 {
		closed = changes[len(changes)-1].Next.Document
	}
	next := protocol.Committee{Directory: protocol.Directory{NodeKeys: listIDs(members)}}
	next.Document = protocol.StakeDocument{
		Shard: closed.Shard, Epoch: closed.Epoch + 1, PreviousHash: protocol.HashValue(&closed),
		EndsAt: closed.EndsAt.Add(testEpochDuration), DirectoryHash: protocol.HashValue(&next.Directory),
	}
	for _, member := range members {
		next.Document.Members = append(next.Document.Members, protocol.Member{ConsensusKey: member.id, Stake: 1})
	}
	header := protocol.Header{
		Network:          c.genesis.ComputeNetworkID(),
		Shard:            closed.Shard,
		Epoch:            closed.Epoch,
		Time:             closed.EndsAt,
		NextDocumentHash: protocol.HashValue(&next.Document),
	}
	certificate := protocol.Certificate{Vote: protocol.Vote{
		Network:    header.Network,
		Shard:      header.Shard,
		Epoch:      header.Epoch,
		View:       1,
		Kind:       protocol.VoteFinalize,
		HeaderHash: protocol.HashValue(&header),
	}}
	for index, signer := range c.committees[shard] {
		certificate.AddSignature(index, signer.config.Key.Sign(codec.Encode(&certificate.Vote)))
	}
	change := &protocol.EpochChange{Closing: protocol.CertifiedHeader{Header: header, Certificate: certificate}, Next: next}
	c.changes[shard], c.committees[shard] = append(c.changes[shard], change), members
	return change
}

// closeEpoch certifies a change, which the running nodes of shard then commit.
func (c *cluster) closeEpoch(shard int, members []*testNode) {
	change := c.certifyChange(shard, members)
	for _, node := range c.listRunningNodes(shard) {
		node.directory.Observe(change)
		node.directory.SetCandidates(nil)
	}
}

// closeEpochsWithNewMembers runs to the next epoch boundary, and replaces every member of every shard.
func (c *cluster) closeEpochsWithNewMembers() (retired []*testNode) {
	retired, candidates := slices.Concat(c.committees...), make([][]*testNode, len(c.committees))
	for shard := range candidates {
		candidates[shard] = c.addCandidates(shard, len(c.committees[shard]))
	}
	c.runFor(c.genesis.Parameters.ComputeEpochEnd(c.genesis.Time, protocol.NewTimestamp(c.now)).Time().Sub(c.now))
	for shard := range candidates {
		c.closeEpoch(shard, candidates[shard])
	}
	return retired
}

// replaceCommittees also waits until all nodes know the new members, and then stops the retired ones.
func (c *cluster) replaceCommittees() {
	retired := c.closeEpochsWithNewMembers()
	c.waitForConvergence(overdueDelay)
	for _, node := range retired {
		node.stop()
	}
}
