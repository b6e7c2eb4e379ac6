package protocol_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const sampleGenesisTime = protocol.Timestamp(1_800_000_000_000_000)

// deriveSampleKey returns the key whose seed is the SHA-256 hash of name.
func deriveSampleKey(name string) *protocol.PrivateKey {
	return protocol.NewPrivateKey(sha256.Sum256([]byte(name)))
}

func deriveSampleAddress(shard protocol.ShardID, name string) protocol.Address {
	return protocol.NewAddress(shard, deriveSampleKey(name).PublicKey())
}

func deriveSampleLeaves(count int) (leaves []protocol.Hash) {
	for index := range count {
		leaves = append(leaves, sha256.Sum256(fmt.Appendf(nil, "leaf %d", index)))
	}
	return leaves
}

func hashValues[T any, P interface {
	*T
	codec.Value
}](values []T) (hashes []protocol.Hash) {
	for index := range values {
		hashes = append(hashes, protocol.HashValue(P(&values[index])))
	}
	return hashes
}

func proveSampleLeaves(leaves []protocol.Hash, indexes ...uint64) protocol.Proof {
	return protocol.ProveLeaves(uint64(len(leaves)), indexes, protocol.NewLeafReader(leaves))
}

// sampleChain is shard 0 of a network of two shards, at the closing block of epoch 0. Its
// certificates are signed by every member until a test replaces signerIndexes.
type sampleChain struct {
	genesis       *protocol.Genesis
	network       protocol.NetworkID
	committee     *protocol.Committee
	nextCommittee protocol.Committee
	signerIndexes []int
	outbox        []protocol.OutboxEntry
	channels      []protocol.Channel
	receipts      []protocol.Receipt
	history       []protocol.Hash
	ancestor      protocol.Header // At height 2; holds receipts.
	closing       protocol.Header // At height 5.
}

func deriveConsensusKey(shard protocol.ShardID, index int) *protocol.PrivateKey {
	return deriveSampleKey(fmt.Sprintf("consensus %d %d", shard, index))
}

func newSampleGenesis(stakes ...uint64) *protocol.Genesis {
	genesis := &protocol.Genesis{
		Name: "sample", Time: sampleGenesisTime,
		Parameters: protocol.Parameters{Fee: 1, EpochDurationMicros: time.Hour.Microseconds()},
		Union:      protocol.Union{Threshold: 1, Keys: []protocol.PublicKey{deriveSampleKey("union").PublicKey()}},
	}
	for shard := range protocol.ShardID(2) {
		entry := protocol.GenesisShard{
			UnionAccount:    deriveSampleAddress(shard, "union"),
			AllocationsHash: protocol.HashValue(&protocol.Allocations{}),
		}
		for index, stake := range stakes {
			entry.Supply += stake
			entry.Validators = append(entry.Validators, protocol.GenesisValidator{
				Owner:        deriveSampleAddress(shard, fmt.Sprint("owner ", index)),
				Stake:        stake,
				ConsensusKey: deriveConsensusKey(shard, index).PublicKey(),
				NodeKey:      deriveSampleKey(fmt.Sprintf("node %d %d", shard, index)).PublicKey(),
			})
		}
		genesis.Shards = append(genesis.Shards, entry)
	}
	return genesis
}

func newSampleChain(stakes ...uint64) *sampleChain {
	s := &sampleChain{genesis: newSampleGenesis(stakes...), history: deriveSampleLeaves(5)}
	s.network = s.genesis.ComputeNetworkID()
	s.committee = s.genesis.BuildCommittee(0)
	s.nextCommittee = *s.genesis.BuildCommittee(0)
	next := &s.nextCommittee.Document
	next.Epoch = 1
	next.PreviousHash = protocol.HashValue(&s.committee.Document)
	next.EndsAt = next.EndsAt.Add(time.Hour)
	for index := range stakes {
		s.signerIndexes = append(s.signerIndexes, index)
	}
	sender, recipient := deriveSampleAddress(0, "sender"), deriveSampleAddress(1, "recipient")
	for index, id := range deriveSampleLeaves(7) {
		nonce := uint64(index + 1)
		s.outbox = append(s.outbox, protocol.OutboxEntry{
			TransactionID: id,
			Sender:        sender,
			Recipient:     recipient,
			Nonce:         nonce,
			Amount:        200,
			Reference:     []byte("invoice"),
		})
		s.receipts = append(s.receipts, protocol.Receipt{
			Kind: protocol.ReceiptDebit, Account: sender, Sequence: nonce, Time: sampleGenesisTime + 2, TransactionID: id,
			Counterparty: recipient, Nonce: nonce, Amount: 200, Fee: 1, OutboxIndex: uint64(index), Reference: []byte("invoice"),
		})
		if index > 0 {
			s.receipts[index].PreviousHash = protocol.HashValue(&s.receipts[index-1])
		}
	}
	s.channels = []protocol.Channel{{}, {
		Outbox:           protocol.NewTree(hashValues(s.outbox)),
		Acknowledged:     1,
		SentAmount:       1400,
		PeerDocumentHash: protocol.HashValue(&s.genesis.BuildCommittee(1).Document),
	}}
	s.ancestor = protocol.Header{
		Network:    s.network,
		Height:     2,
		ParentHash: s.history[1],
		Time:       sampleGenesisTime + 2,
		Receipts:   protocol.NewTree(hashValues(s.receipts)),
		Channels:   protocol.NewTree(hashValues(s.channels)),
		History:    protocol.NewTree(s.history[:2]),
	}
	s.history[2] = protocol.HashValue(&s.ancestor)
	s.closing = protocol.Header{
		Network:          s.network,
		Height:           5,
		ParentHash:       s.history[4],
		Time:             s.committee.Document.EndsAt,
		BodyHash:         (&protocol.Body{Version: protocol.Version1}).ComputeHash(),
		Channels:         s.ancestor.Channels,
		History:          protocol.NewTree(s.history),
		NextDocumentHash: protocol.HashValue(next),
		Documents:        protocol.NewTree([]protocol.Hash{next.PreviousHash, protocol.HashValue(next)}),
	}
	return s
}

func (s *sampleChain) signVote(vote protocol.Vote) protocol.Certificate {
	certificate := protocol.Certificate{Vote: vote}
	for _, index := range s.signerIndexes {
		certificate.AddSignature(index, deriveConsensusKey(0, index).Sign(codec.Encode(&vote)))
	}
	return certificate
}

func (s *sampleChain) certifyHeader(header protocol.Header) *protocol.CertifiedHeader {
	return &protocol.CertifiedHeader{Header: header, Certificate: s.signVote(protocol.Vote{
		Network:    header.Network,
		Shard:      header.Shard,
		Epoch:      header.Epoch,
		View:       300,
		Kind:       protocol.VoteFinalize,
		ParentView: 298,
		HeaderHash: protocol.HashValue(&header),
	})}
}

// buildSlice returns the slice of the entries [begin, end) for shard 1, and the inbox that precedes it.
func (s *sampleChain) buildSlice(begin, end uint64) (*protocol.Slice, *protocol.Frontier) {
	readNode := protocol.NewLeafReader(hashValues(s.outbox))
	slice := &protocol.Slice{
		Source: *s.certifyHeader(s.closing), Channel: (&protocol.ChannelTable{Channels: s.channels}).ProveChannel(1),
		FirstIndex: begin, Entries: s.outbox[begin:end], Remainder: protocol.ProveRange(end, uint64(len(s.outbox)), readNode),
	}
	if end == uint64(len(s.outbox)) {
		slice.NextDocument = &s.nextCommittee.Document
	}
	return slice, &protocol.Frontier{Size: begin, Roots: protocol.ProveRange(0, begin, readNode)}
}

func (s *sampleChain) buildReceiptProof() *protocol.ReceiptProof {
	return &protocol.ReceiptProof{
		Header: protocol.HeaderProof{
			Certified: *s.certifyHeader(s.closing),
			Ancestor:  &s.ancestor,
			Proof:     proveSampleLeaves(s.history, 2),
		},
		Indexes:  []uint64{1, 4},
		Receipts: []protocol.Receipt{s.receipts[1], s.receipts[4]},
		Proof:    proveSampleLeaves(hashValues(s.receipts), 1, 4),
	}
}

func (s *sampleChain) buildEpochChange() *protocol.EpochChange {
	return &protocol.EpochChange{Closing: *s.certifyHeader(s.closing), Next: s.nextCommittee}
}

func (s *sampleChain) buildStrictChain() *protocol.Chain {
	next := protocol.DocumentDelta{EndsAt: s.nextCommittee.Document.EndsAt, ProtocolVersion: 1}
	for index := range s.nextCommittee.Document.Members {
		next.Members = append(next.Members, protocol.MemberDelta{BaseNumber: uint64(index + 1)})
	}
	return &protocol.Chain{Steps: []protocol.ChainStep{{Closing: *s.certifyHeader(s.closing), Next: next}}}
}

// buildHopChain leads from epoch 0 to epoch 3 in one step. Member 2 is replaced in epoch 2.
func (s *sampleChain) buildHopChain() *protocol.Chain {
	first, second := &s.committee.Document, &s.nextCommittee.Document
	signing := *second
	signing.Epoch = 2
	signing.PreviousHash = protocol.HashValue(second)
	signing.EndsAt = second.EndsAt.Add(time.Hour)
	signing.Members, signing.DirectoryHash = slices.Clone(second.Members), protocol.Hash{2}
	signing.Members[2].ConsensusKey = deriveSampleKey("joiner").PublicKey()
	last := signing
	last.Epoch = 3
	last.PreviousHash = protocol.HashValue(&signing)
	last.EndsAt = signing.EndsAt.Add(time.Hour)
	documentHashes := hashValues([]protocol.StakeDocument{*first, *second, signing, last})
	closing := s.closing
	closing.Epoch = 2
	closing.Time = signing.EndsAt
	closing.Documents = protocol.NewTree(documentHashes)
	closing.NextDocumentHash = documentHashes[3]

	unchanged := s.buildStrictChain().Steps[0].Next.Members
	hop := &protocol.ChainHop{SkippedEpochs: 2, PreviousHash: signing.PreviousHash, Proof: proveSampleLeaves(documentHashes, 0, 2)}
	hop.Document = protocol.DocumentDelta{
		EndsAt:          signing.EndsAt,
		ProtocolVersion: 1,
		Members:         slices.Clone(unchanged),
		DirectoryHash:   &signing.DirectoryHash,
	}
	hop.Document.Members[2] = protocol.MemberDelta{Literal: signing.Members[2]}
	next := protocol.DocumentDelta{EndsAt: last.EndsAt, ProtocolVersion: 1, Members: unchanged}
	return &protocol.Chain{Steps: []protocol.ChainStep{{Hop: hop, Closing: *s.certifyHeader(closing), Next: next}}}
}

func (s *sampleChain) signTransfer() *protocol.Transaction {
	return protocol.TransactionContent{
		Network: s.network, Sender: deriveSampleAddress(0, "sender"), Recipient: deriveSampleAddress(1, "recipient"),
		Amount: 200, Nonce: 1, ValidUntil: sampleGenesisTime.Add(time.Minute), Payload: []byte("invoice"),
	}.Sign(deriveSampleKey("sender"))
}

func (s *sampleChain) verifySlice(slice *protocol.Slice, inbox *protocol.Frontier) error {
	_, err := slice.Verify(s.network, &s.committee.Document, 1, inbox)
	return err
}

func (s *sampleChain) verifyReceiptProof(proof *protocol.ReceiptProof) error {
	if err := proof.VerifyInclusion(); err != nil {
		return err
	}
	return proof.Header.Certified.Verify(s.network, &s.committee.Document)
}
