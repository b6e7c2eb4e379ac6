package byzantine

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Flood sizes what behaviors send of their own accord.
type Flood struct {
	Interval         time.Duration
	MessageCount     int // Per interval and honest member.
	TransactionCount int // Per batch.
}

// History reads and proves finalized blocks.
type History interface {
	ReadBlock(height uint64) (*protocol.Block, error)
	ProveHeader(height uint64, under *protocol.CertifiedHeader) (protocol.HeaderProof, error)
}

// Config holds the dependencies of a Node. Its functions are called one at a time, on any goroutine.
type Config struct {
	Network peer.Network
	NodeKey *protocol.PrivateKey
	Address string // The node's own peer address.
	// ColludingNodes are the node keys of the shard's Byzantine nodes, which help each other.
	ColludingNodes []peer.ID
	Flood          Flood
	Random         *rand.Rand
	GetTime        func() time.Time
	// GetBehavior returns the behavior at a time, which is not All.
	GetBehavior func(now time.Time) Name
	// GetCommitted returns the state after the node's newest finalized block.
	GetCommitted func() *ledger.Version
	// GetTip returns that block's header, or nil at height 0.
	GetTip func() *protocol.CertifiedHeader
	// GetHistory returns the node's finalized blocks.
	GetHistory func() History
	// GetConsensusKey returns the node's key in document, or nil.
	GetConsensusKey func(document *protocol.StakeDocument) *protocol.PrivateKey
	// HoldConnections keeps connections to a member's peer port open and silent for a moment. It must not block.
	HoldConnections func(member peer.ID)
	// ForgeSlice returns a slice that must credit nothing, or nil. Without it, ForgedSlices sends an unsigned one.
	ForgeSlice func() *protocol.Slice
}

type delayedMessage struct {
	dueAt   time.Time
	to      peer.ID
	topic   peer.Topic
	payload []byte
}

// Node is the peer.Network of a production component, and the peer.Component that its event loop runs.
type Node struct {
	config    Config
	component peer.Component

	mutex    sync.Mutex
	now      time.Time
	name     Name
	behavior any
	status   consensus.SenderStatus // The newest that the component has sent.
	delayed  []delayedMessage
	floodAt  time.Time
	counts   map[Name]int64
}

// NewNode returns a node that can send at once. Call SetComponent before Handle or Tick.
func NewNode(config Config) *Node { return &Node{config: config, counts: map[Name]int64{}} }

// SetComponent sets the production component.
func (n *Node) SetComponent(component peer.Component) { n.component = component }

// GetCounts returns, by behavior, the number of messages that it has changed, delayed, dropped or added.
func (n *Node) GetCounts() map[Name]int64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return maps.Clone(n.counts)
}

// runBehavior calls step with the mutex held and the current behavior selected.
func (n *Node) runBehavior(step func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.now = n.config.GetTime()
	if name := n.config.GetBehavior(n.now); name != n.name {
		n.name, n.behavior = name, createBehavior(name)
	}
	step()
}

// Send implements peer.Network.
func (n *Node) Send(to peer.ID, topic peer.Topic, payload []byte) {
	n.runBehavior(func() {
		message := decodeConsensus(topic, payload)
		if message != nil {
			n.status = message.Sender
		}
		if filter, isFilter := n.behavior.(outboundFilter); isFilter {
			filter.filterOutbound(n, to, topic, payload)
		} else if rewriter, isRewriter := n.behavior.(consensusRewriter); isRewriter && message != nil {
			delay := rewriter.rewriteConsensus(n, to, message)
			if rewritten := codec.Encode(message); delay != 0 || !slices.Equal(rewritten, payload) {
				n.sendAfter(delay, to, topic, rewritten)
			} else {
				n.config.Network.Send(to, topic, payload)
			}
		} else {
			n.config.Network.Send(to, topic, payload)
		}
	})
}

// Handle implements peer.Component.
func (n *Node) Handle(now time.Time, from peer.ID, topic peer.Topic, payload []byte) error {
	isHidden := false
	n.runBehavior(func() {
		if filter, isFilter := n.behavior.(inboundFilter); isFilter && !filter.filterInbound(n, from, topic, payload) {
			isHidden = true
			n.counts[n.name]++
		}
	})
	if isHidden {
		return nil
	}
	return n.component.Handle(now, from, topic, payload)
}

// Tick implements peer.Component.
func (n *Node) Tick(now time.Time) time.Time {
	deadline := n.component.Tick(now)
	n.runBehavior(func() {
		if !now.Before(n.floodAt) {
			n.floodAt = now.Add(n.config.Flood.Interval)
			if active, isFlooder := n.behavior.(flooder); isFlooder {
				active.sendFlood(n)
			}
		}
		deadline = peer.PickEarliest(deadline, n.floodAt)
		n.delayed = slices.DeleteFunc(n.delayed, func(message delayedMessage) bool {
			if message.dueAt.After(now) {
				deadline = peer.PickEarliest(deadline, message.dueAt)
				return false
			}
			n.config.Network.Send(message.to, message.topic, message.payload)
			return true
		})
	})
	return deadline
}

// sendAfter sends a message that deviates from the protocol. A delay of dropMessage only counts it.
func (n *Node) sendAfter(delay time.Duration, to peer.ID, topic peer.Topic, payload []byte) {
	n.counts[n.name]++
	if delay == 0 {
		n.config.Network.Send(to, topic, payload)
	} else if delay > 0 {
		n.delayed = append(n.delayed, delayedMessage{dueAt: n.now.Add(delay), to: to, topic: topic, payload: payload})
	}
}

// sendToHonestMembers sends payload repeatCount times to each honest member.
func (n *Node) sendToHonestMembers(topic peer.Topic, payload []byte, repeatCount int) {
	for _, member := range n.listHonestMembers() {
		for range repeatCount {
			n.sendAfter(0, member, topic, payload)
		}
	}
}

func (n *Node) getCommittee() *protocol.Committee { return n.config.GetCommitted().Committee }

// getLeader returns the leader of view, or of the newest finalized block if view is zero, as for a gateway.
func (n *Node) getLeader(view uint64) peer.ID {
	if tip := n.config.GetTip(); view == 0 && tip != nil {
		view = tip.Certificate.Vote.View
	}
	committee := n.getCommittee()
	leaderIndexes := consensus.ListLeaderIndexes(&committee.Document)
	return committee.Directory.NodeKeys[leaderIndexes[consensus.GetTerm(max(view, 1))%uint64(len(leaderIndexes))]]
}

func (n *Node) isHonest(id peer.ID) bool { return !slices.Contains(n.config.ColludingNodes, id) }

func (n *Node) listHonestMembers() []peer.ID {
	return slices.DeleteFunc(slices.Clone(n.getCommittee().Directory.NodeKeys), func(id peer.ID) bool { return !n.isHonest(id) })
}

// isInMinority reports whether id is one of the first honest members that together hold less than a third of the
// stake. The others can form a quorum, and this minority with the colluding nodes cannot.
func (n *Node) isInMinority(id peer.ID) bool {
	committee := n.getCommittee()
	var stake uint64
	for index, member := range committee.Directory.NodeKeys {
		sum := stake + committee.Document.Members[index].Stake
		if n.isHonest(member) && !protocol.IntersectsQuorums(sum, committee.Document.SumStake()) {
			if stake = sum; member == id {
				return true
			}
		}
	}
	return false
}

// newVote returns a vote of the current committee without a block.
func (n *Node) newVote(view uint64, kind protocol.VoteKind) protocol.Vote {
	committed := n.config.GetCommitted()
	return protocol.Vote{
		Network: committed.Header.Network, Shard: committed.Header.Shard, Epoch: committed.Committee.Document.Epoch, View: view, Kind: kind,
	}
}

// signVote signs with the node key if the node is not in the current committee.
func (n *Node) signVote(vote protocol.Vote) consensus.SignedVote {
	key := n.config.GetConsensusKey(&n.getCommittee().Document)
	if key == nil {
		key = n.config.NodeKey
	}
	return consensus.SignedVote{Vote: vote, Signature: key.Sign(codec.Encode(&vote))}
}

// decodeConsensus returns nil unless payload is a well-formed consensus message.
func decodeConsensus(topic peer.Topic, payload []byte) *consensus.Message {
	message := new(consensus.Message)
	if topic != peer.TopicConsensus || codec.Decode(payload, message) != nil {
		return nil
	}
	return message
}
