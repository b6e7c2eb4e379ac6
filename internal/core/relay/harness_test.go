package relay

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
)

const (
	stepDuration     = 50 * time.Millisecond
	sourceShard      = 0
	destinationShard = 1
)

type testChain struct {
	*ledgertest.Chain
}

func (c testChain) State() *ledger.State { return c.Chain.State }

func (c testChain) BuildSlice(destination protocol.ShardID, peerEpoch, firstIndex uint64, maxEntries int) (*protocol.Slice, error) {
	if head := c.State().Head(); head.Header.Height == 0 || peerEpoch > head.Header.Epoch {
		return nil, fmt.Errorf("epoch %d has no block", peerEpoch)
	}
	slice := c.Chain.BuildSlice(destination, peerEpoch, firstIndex, maxEntries)
	return &slice, nil
}

// harness runs a relay for every member of two shards. The members of a shard share one chain, whose
// blocks the last member proposes, and the first leaderCount members are the leaders.
type harness struct {
	t        *testing.T
	now      time.Time
	chains   [2]*ledgertest.Chain
	relays   map[peer.ID]*Relay
	mailbox  peertest.Mailbox
	executor peertest.Executor

	leaderCount          int
	nonLeaders           []peer.ID // Those of the destination that may relay.
	isDestinationStalled bool
	hasDirectStreams     bool // Otherwise a proposer depends on the relayers.
	// filterMessage may alter a message, and returns false to drop it.
	filterMessage func(*peertest.Message) bool
	handleErrors  []error
}

func newHarness(t *testing.T) *harness {
	network := ledgertest.NewNetwork(ledgertest.Options{})
	h := &harness{
		t:             t,
		now:           network.Genesis.Time.Time(),
		leaderCount:   relayerCount,
		relays:        map[peer.ID]*Relay{},
		filterMessage: func(*peertest.Message) bool { return true },
	}
	for index := range h.chains {
		h.chains[index] = network.NewChain(t, protocol.ShardID(index))
	}
	return h
}

func (h *harness) GetCommittee(shard protocol.ShardID) *protocol.Committee {
	return h.chains[shard].State.Head().Committee
}

func (h *harness) listMembers(shard protocol.ShardID) []peer.ID {
	return h.GetCommittee(shard).Directory.NodeKeys
}

func (h *harness) FindShard(id peer.ID) (protocol.ShardID, bool) {
	if slices.Contains(h.listMembers(sourceShard), id) {
		return sourceShard, true
	}
	return destinationShard, slices.Contains(h.listMembers(destinationShard), id)
}

func (*harness) SetRelayPeers([]peer.ID) {}

func (h *harness) getRelay(id peer.ID) *Relay {
	if h.relays[id] == nil {
		shard, _ := h.FindShard(id)
		h.relays[id] = New(Config{
			Self: id, Chain: testChain{h.chains[shard]}, Directory: h, Network: h.mailbox.NewNetwork(id),
			Executor: &h.executor, Logger: slog.New(slog.DiscardHandler),
		})
	}
	return h.relays[id]
}

func (h *harness) appendBlock(chain *ledgertest.Chain, body protocol.Body) {
	result := chain.AppendBlockAt(max(protocol.NewTimestamp(h.now), chain.State.Head().Header.Time+1), body)
	require.Empty(h.t, result.SkippedSlices, "a proposer collects only slices that execute")
	for _, id := range h.listMembers(chain.Shard) {
		h.getRelay(id).RecordFinalizedSlices(h.now, result.Block.Body.Slices)
	}
}

func (h *harness) step() {
	h.now = h.now.Add(stepDuration)
	for _, chain := range h.chains {
		members := h.listMembers(chain.Shard)
		if chain.Shard == sourceShard || !h.isDestinationStalled {
			h.appendBlock(chain, protocol.Body{Slices: h.getRelay(members[3]).CollectSlices(MaxCreditLimit)})
		}
		for _, id := range members {
			h.getRelay(id).UpdateCreditWaits(h.now)
			leaders := Leaders{Online: members[:h.leaderCount], Proposer: members[3], NonLeaders: h.nonLeaders}
			if id == leaders.Proposer && !h.hasDirectStreams {
				leaders.Proposer = peer.ID{}
			}
			h.getRelay(id).Tick(h.now, leaders)
		}
	}
	h.executor.RunAll(h.now)
	for _, sent := range h.mailbox.TakeAll() {
		if _, isMember := h.FindShard(sent.To); isMember && h.filterMessage(&sent) {
			if err := h.getRelay(sent.To).Handle(h.now, sent.From, sent.Payload); err != nil {
				h.handleErrors = append(h.handleErrors, err)
			}
		}
	}
}

func (h *harness) runFor(duration time.Duration) {
	for range duration / stepDuration {
		h.step()
	}
}

// sendTransfers debits count transfers of one unit. Execution does not check their signatures.
func (h *harness) sendTransfers(count int) {
	for ; count > protocol.MaxBlockTransfers; count -= protocol.MaxBlockTransfers {
		h.sendTransfers(protocol.MaxBlockTransfers)
	}
	source := h.chains[sourceShard]
	sender := source.GetAccount(1)
	account, _ := source.State.GetAccount(sender.Address)
	var body protocol.Body
	for index := range uint64(count) {
		body.Transactions = append(body.Transactions, protocol.TransactionContent{
			Network: source.Network.ID, Sender: sender.Address, Key: sender.Key.PublicKey(), Recipient: h.getRecipient(),
			Amount: 1, Nonce: account.Nonces.Highest + 1 + index, ValidUntil: protocol.NewTimestamp(h.now.Add(time.Hour)),
		}.AttachSignature(protocol.Signature{}))
	}
	h.appendBlock(source, body)
}

func (h *harness) getRecipient() protocol.Address {
	return h.chains[destinationShard].GetAccount(100).Address
}

func (h *harness) getCreditedAmount() int {
	return int(h.chains[destinationShard].GetBalance(h.getRecipient()))
}

func (h *harness) getAcknowledgedCount() int {
	return int(h.chains[sourceShard].State.Head().Channels[destinationShard].Acknowledged)
}

// countPendingCredits returns the number of buffered credits beyond the state's head.
func countPendingCredits(r *Relay) (creditCount int) {
	_, head := r.alignInboxes()
	for _, channel := range r.inbound {
		if channel != nil {
			creditCount += int(channel.getEnd().Index - getCursor(head, channel.source).Index)
		}
	}
	return creditCount
}
