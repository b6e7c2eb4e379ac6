package byzantine

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// maxOversizedTransactions of the largest size fit into one batch.
const maxOversizedTransactions = mempool.MaxBatchBytes / (protocol.MaxPayloadBytes + 256)

const oversizedBlockBatches = 8

func (n *Node) encodeBatch(transactions []*protocol.Transaction) []byte {
	return codec.Encode(&mempool.Batch{Salt: n.config.Random.Uint64(), Transactions: transactions})
}

// buildTransactions returns count distinct transfers from an account without funds.
func (n *Node) buildTransactions(count int, sign func(protocol.TransactionContent) *protocol.Transaction) []*protocol.Transaction {
	header, key := &n.config.GetCommitted().Header, n.config.NodeKey.PublicKey()
	address := protocol.NewAddress(header.Shard, key)
	transactions := make([]*protocol.Transaction, count)
	for index := range transactions {
		transactions[index] = sign(protocol.TransactionContent{
			Network: header.Network, Sender: address, Key: key, Recipient: address, Nonce: uint64(1 + index),
			Amount: 1 + uint64(n.config.Random.Uint32()), ValidUntil: protocol.NewTimestamp(n.now.Add(time.Hour)),
		})
	}
	return transactions
}

// emptyBatches keeps each member's allowance full of empty batches that no other member has.
type emptyBatches struct{ hasStarted bool }

func (b *emptyBatches) sendFlood(n *Node) {
	count := n.config.Flood.MessageCount
	if !b.hasStarted {
		b.hasStarted, count = true, mempool.MaxGatewayBatches
	}
	for _, member := range n.listHonestMembers() {
		for range count {
			n.sendAfter(0, member, peer.TopicBatch, n.encodeBatch(nil))
		}
	}
}

// badSignatures floods the members with transfers whose signatures are well formed and invalid.
type badSignatures struct{}

func (badSignatures) sendFlood(n *Node) {
	unrelated := n.config.NodeKey.Sign(nil)
	transactions := n.buildTransactions(n.config.Flood.TransactionCount, func(content protocol.TransactionContent) *protocol.Transaction {
		return content.AttachSignature(unrelated)
	})
	n.sendToHonestMembers(peer.TopicBatch, n.encodeBatch(transactions), 1)
}

// duplicateBatches floods the members with the same validly signed transfers, none of which can execute.
type duplicateBatches struct{ transactions []*protocol.Transaction }

func (b *duplicateBatches) createBatch(n *Node) []byte { return n.encodeBatch(b.getTransactions(n)) }

func (b *duplicateBatches) getTransactions(n *Node) []*protocol.Transaction {
	if b.transactions == nil {
		count := n.config.Flood.TransactionCount
		b.transactions = n.buildTransactions(count, func(content protocol.TransactionContent) *protocol.Transaction {
			return content.Sign(n.config.NodeKey)
		})
	}
	return b.transactions
}

func (b *duplicateBatches) sendFlood(n *Node) {
	n.sendToHonestMembers(peer.TopicBatch, b.createBatch(n), 1)
}

// bypassLeader sends such batches to every member but the leader, so that the members might remove it for omitting them.
// In every other second they are frequent, and claim that the leader has had them first.
type bypassLeader struct{ source duplicateBatches }

// inlineBatchesPerFlood leaves a member no time without an unproposed batch.
const inlineBatchesPerFlood = 8

func (b *bypassLeader) sendFlood(n *Node) {
	batch, leader := mempool.Batch{Transactions: b.source.getTransactions(n), IsInline: n.now.Unix()%2 == 0}, n.getLeader(0)
	batchCount := 1
	if batch.IsInline {
		batchCount = inlineBatchesPerFlood
	}
	for index := range batchCount {
		batch.Salt = n.config.Random.Uint64()
		payload := codec.Encode(&batch)
		for _, member := range n.getCommittee().Directory.NodeKeys {
			if member != leader {
				n.sendAfter(time.Duration(index)*n.config.Flood.Interval/inlineBatchesPerFlood, member, peer.TopicBatch, payload)
			}
		}
	}
}

// falseLists lists the waiting batches only to a minority, so that a block is due there first. To every member it also lists
// batches that do not exist, the same ones as the colluding nodes.
type falseLists struct{ waiting mempool.WaitingList }

func (b *falseLists) filterOutbound(n *Node, to peer.ID, topic peer.Topic, payload []byte) {
	if topic != peer.TopicNotice || !mempool.IsWaitingList(payload) || codec.Decode(payload, &b.waiting) != nil {
		n.config.Network.Send(to, topic, payload)
	}
}

func (b *falseLists) sendFlood(n *Node) {
	invented := make([]mempool.ListedBatch, mempool.MaxGatewayBatches)
	for index := range invented {
		invented[index].Gateway[0], invented[index].ID = byte(index), sha256.Sum256(fmt.Append(nil, n.now.Unix(), index))
	}
	forMinority := slices.Concat(b.waiting.Batches, invented)[:len(invented)]
	payloads := map[bool][]byte{
		true: codec.Encode(&mempool.WaitingList{Batches: forMinority}), false: codec.Encode(&mempool.WaitingList{Batches: invented}),
	}
	for _, member := range n.listHonestMembers() {
		n.sendAfter(0, member, peer.TopicNotice, payloads[n.isInMinority(member)])
	}
}

// oversizedBatches gives the leader alone a megabyte of validly signed transactions that cannot execute. If it
// proposes them, every other member must fetch them.
type oversizedBatches struct{ transactions []*protocol.Transaction }

func (b *oversizedBatches) createBatch(n *Node) *mempool.Batch {
	if b.transactions == nil {
		count := min(n.config.Flood.TransactionCount, maxOversizedTransactions)
		b.transactions = n.buildTransactions(count, func(content protocol.TransactionContent) *protocol.Transaction {
			content.Kind, content.Amount, content.Payload = protocol.KindSetAccountKeys, 0, make([]byte, protocol.MaxPayloadBytes)
			return content.Sign(n.config.NodeKey)
		})
	}
	return &mempool.Batch{Salt: n.config.Random.Uint64(), Transactions: b.transactions}
}

func (b *oversizedBatches) sendFlood(n *Node) {
	n.sendAfter(0, n.getLeader(0), peer.TopicBatch, codec.Encode(b.createBatch(n)))
}

// oversizedBlocks adds such batches to its own proposals, and serves them to the members that fetch them.
type oversizedBlocks struct {
	source  oversizedBatches
	view    uint64
	ids     []protocol.Hash
	replies map[protocol.Hash][]byte
}

func (b *oversizedBlocks) rewriteConsensus(n *Node, _ peer.ID, message *consensus.Message) time.Duration {
	editProposal(message, func(proposal *replica.Proposal) {
		if b.view != message.Sender.View {
			b.view, b.ids, b.replies = message.Sender.View, nil, map[protocol.Hash][]byte{}
			for range oversizedBlockBatches {
				batch := b.source.createBatch(n)
				id := batch.ComputeID()
				b.ids = append(b.ids, id)
				b.replies[id] = codec.Encode(&replica.FetchMessage{Kind: replica.FetchBatchReply, Batch: codec.Encode(batch)})
			}
		}
		ids := slices.Concat(b.ids, proposal.Body.BatchIDs)
		proposal.Body.BatchIDs = ids[:min(len(ids), protocol.MaxBlockBatches)]
	})
	return 0
}

func (b *oversizedBlocks) filterInbound(n *Node, from peer.ID, topic peer.Topic, payload []byte) bool {
	var request replica.FetchMessage
	if topic == peer.TopicFetch && codec.Decode(payload, &request) == nil {
		for _, id := range request.BatchIDs {
			if reply := b.replies[id]; reply != nil {
				n.sendAfter(0, from, topic, reply)
			}
		}
	}
	return true
}
