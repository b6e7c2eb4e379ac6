package statesync

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/internal/storage/store"
)

// stepDuration is the one-way delay of every message.
const stepDuration = 5 * time.Millisecond

// cluster runs Syncers on a virtual clock. Its sources finalize the reference's blocks directly.
type cluster struct {
	coreCount int // Of the nodes that are added next.
	t         testing.TB
	now       time.Time
	reference *ledgertest.Chain
	mailbox   peertest.Mailbox
	nodes     []*testNode
	sources   []*testNode
	random    *rand.Rand
	// limits, archive and budget are those of the nodes that are added from now on.
	limits  chain.Limits
	archive chain.Archive
	budget  store.Budget
	// filterMessage may alter a message in flight, and returns false to drop it.
	filterMessage func(message *peertest.Message, header Envelope) bool
	// getDelay returns the extra time that a message is in flight.
	getDelay func(message *peertest.Message, header Envelope) time.Duration
	inFlight []heldMessage
	// sentCounts counts the messages by sender and kind.
	sentCounts map[peer.ID]map[Kind]int
}

type heldMessage struct {
	peertest.Message
	dueAt time.Time
}

type testNode struct {
	*chaintest.Node
	*Syncer
	id                    peer.ID
	isDown, areJobsPaused bool
	tickAt                time.Time
	log                   bytes.Buffer
}

// Tick is that of a node's event loop.
func (n *testNode) Tick(now time.Time) time.Time {
	return peer.PickEarliest(n.Node.Tick(now), n.Syncer.Tick(now))
}

func newCluster(t testing.TB, sourceCount int, seed uint64) *cluster {
	return newClusterWithAccounts(t, sourceCount, seed, 0)
}

// newClusterWithAccounts takes ledgertest's default for an accountCount of zero.
func newClusterWithAccounts(t testing.TB, sourceCount int, seed uint64, accountCount int) *cluster {
	reference := ledgertest.NewNetwork(ledgertest.Options{Balance: 1 << 40, AccountCount: accountCount}).NewChain(t, 0)
	c := &cluster{t: t, now: reference.Network.Genesis.Time.Time(), reference: reference, random: rand.New(rand.NewPCG(seed, 0))}
	c.sentCounts = map[peer.ID]map[Kind]int{}
	c.limits.SnapshotResponseBytes = 1 // Each part is one response, so that a fault can interrupt a small snapshot.
	for range sourceCount {
		c.sources = append(c.sources, c.addNode(Config{}))
	}
	return c
}

func (c *cluster) addNode(config Config) *testNode {
	chainConfig := chain.Config{Limits: c.limits, Archive: c.archive, Budget: c.budget, CoreCount: c.coreCount}
	node := &testNode{Node: chaintest.NewNode(c.t, c.reference, chainConfig), id: peer.ID{byte(len(c.nodes) + 1)}}
	c.nodes, c.sentCounts[node.id] = append(c.nodes, node), map[Kind]int{}
	c.startSyncer(node, config)
	return node
}

// restartNode replaces the chain and the Syncer of node by those of a new process with the same disk.
func (c *cluster) restartNode(node *testNode) {
	node.Node, node.tickAt = node.OpenDisk(node.Disk.Crash(100, 0)), c.now
	c.startSyncer(node, node.config)
}

func (c *cluster) startSyncer(node *testNode, config Config) {
	config.Chain = node.Chain
	config.Network = c.mailbox.NewNetwork(node.id)
	config.Executor = node.Executor
	config.Random, config.Logger = c.random, slog.New(slog.NewTextHandler(&node.log, nil))
	config.MayServe = func(id peer.ID) bool { return id[0] > 0 }
	if config.ListSources == nil {
		config.ListSources = func() []peer.ID {
			return slices.DeleteFunc(listIDs(c.sources...), func(id peer.ID) bool { return id == node.id })
		}
	}
	node.Syncer = New(config)
}

func (c *cluster) addFollower(config Config) *testNode {
	node := c.addNode(config)
	node.SetFollowing(true)
	return node
}

func listIDs(nodes ...*testNode) (ids []peer.ID) {
	for _, node := range nodes {
		ids = append(ids, node.id)
	}
	return ids
}

func (c *cluster) findNode(id peer.ID) *testNode { return c.nodes[id[0]-1] }

func (c *cluster) getTipHeight() uint64 { return uint64(len(c.reference.Results) - 1) }

// appendBlocks extends the reference, and finalizes all its blocks on the sources that are up.
func (c *cluster) appendBlocks(blockCount int) {
	for range blockCount {
		chaintest.AppendTransfers(c.reference, 1, 3)
	}
	for _, source := range c.sources {
		if !source.isDown {
			source.Now = c.now
			source.AdvanceToTip()
		}
	}
}

// appendEpochs is appendBlocks for whole epochs, each of which replaces two of the four validators.
func (c *cluster) appendEpochs(epochCount int) {
	for range epochCount {
		c.reference.ReplaceMembers(0, 1)
		c.appendBlocks(5)
	}
}

// takeArrivals returns the messages whose delay has passed.
func (c *cluster) takeArrivals() (arrivals []peertest.Message) {
	for _, message := range c.mailbox.TakeAll() {
		header, _, err := DecodeMessage(message.Topic, message.Payload)
		require.NoError(c.t, err)
		c.sentCounts[message.From][header.Kind]++
		held := heldMessage{message, c.now}
		if c.getDelay != nil {
			held.dueAt = c.now.Add(c.getDelay(&message, header))
		}
		c.inFlight = append(c.inFlight, held)
	}
	c.inFlight = slices.DeleteFunc(c.inFlight, func(held heldMessage) bool {
		if !c.now.Before(held.dueAt) {
			arrivals = append(arrivals, held.Message)
		}
		return !c.now.Before(held.dueAt)
	})
	return arrivals
}

// advanceStep delivers the messages of the previous step. It ticks a node only when its event loop would.
func (c *cluster) advanceStep() {
	c.now = c.now.Add(stepDuration)
	for _, message := range c.takeArrivals() {
		header, _, err := DecodeMessage(message.Topic, message.Payload)
		require.NoError(c.t, err)
		target, original := c.findNode(message.To), message.Payload
		if target.isDown || (c.filterMessage != nil && !c.filterMessage(&message, header)) {
			continue
		}
		err = target.Handle(c.now, message.From, message.Topic, message.Payload)
		require.True(c.t, err == nil || !bytes.Equal(original, message.Payload), "a valid message was refused: %v", err)
		target.tickAt = c.now
	}
	for _, node := range c.nodes {
		if !node.isDown && !c.now.Before(node.tickAt) {
			node.Tick(c.now)
			if !node.areJobsPaused {
				node.Executor.RunAll(c.now)
			}
			node.tickAt = node.Tick(c.now)
			require.True(c.t, node.tickAt.After(c.now), "Tick would make the loop spin")
		}
	}
}

func (c *cluster) runFor(duration time.Duration) {
	for range duration / stepDuration {
		c.advanceStep()
	}
}

// runUntil fails the test unless isDone holds within timeout of virtual time.
func (c *cluster) runUntil(timeout time.Duration, isDone func() bool) {
	c.t.Helper()
	for deadline := c.now.Add(timeout); !isDone(); c.advanceStep() {
		require.True(c.t, c.now.Before(deadline), "timeout of %s; log of the last node:\n%s", timeout, &c.nodes[len(c.nodes)-1].log)
	}
}

func (c *cluster) waitForTip(node *testNode, timeout time.Duration) {
	c.t.Helper()
	c.runUntil(timeout, func() bool { return node.GetHeight() == c.getTipHeight() })
}

// runLoad appends a block every 50 ms, and returns the largest number of blocks by which node lagged.
func (c *cluster) runLoad(duration time.Duration, node *testNode) (maxLag uint64) {
	const blockInterval = 50 * time.Millisecond
	for range duration / blockInterval {
		c.appendBlocks(1)
		c.runFor(blockInterval)
		maxLag = max(maxLag, c.getTipHeight()-node.GetHeight())
	}
	return maxLag
}

// flipLastBit alters a copy of the message's payload.
func flipLastBit(message *peertest.Message) {
	message.Payload = slices.Clone(message.Payload)
	message.Payload[len(message.Payload)-1] ^= 1
}
