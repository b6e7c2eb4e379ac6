package simulation

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// forgeCertificate certifies header for a verifier that trusts trusted, with keys that must not convince it:
// at most two thirds of trusted, or a whole retired committee that names its own epoch or the trusted one.
func (s *shard) forgeCertificate(header protocol.Header, trusted *protocol.StakeDocument) protocol.CertifiedHeader {
	signing, stakeLimit := trusted, 2*trusted.SumStake()/3
	if trusted.Epoch > 0 && s.random.IntN(2) == 0 {
		signing = &s.committees[s.random.IntN(int(trusted.Epoch))].Document
		stakeLimit = signing.SumStake()
		s.countEvent("forgery by a retired quorum")
	}
	header.Epoch = signing.Epoch
	header.Time = signing.EndsAt - 1
	header.NextDocumentHash = protocol.Hash{}
	if signing != trusted && trusted.FindMember(signing.Members[0].ConsensusKey) < 0 && s.random.IntN(2) == 0 {
		header.Epoch, header.Time = trusted.Epoch, trusted.EndsAt-1
	}
	certified := protocol.CertifiedHeader{Header: header, Certificate: protocol.Certificate{Vote: protocol.Vote{
		Network:    s.networkID,
		Shard:      s.id,
		Epoch:      header.Epoch,
		View:       1,
		Kind:       protocol.VoteFinalize,
		HeaderHash: protocol.HashValue(&header),
	}}}
	message := codec.Encode(&certified.Certificate.Vote)
	var signedStake uint64
	for index, member := range signing.Members {
		if signedStake+member.Stake <= stakeLimit {
			signedStake += member.Stake
			certified.Certificate.AddSignature(index, s.consensusKeys[member.ConsensusKey].Sign(message))
		}
	}
	return certified
}

// forgeSlice returns a slice for this shard that must credit nothing on top of head, or nil if there is no
// other shard. It repeats credited entries, or invents one under a forged certificate.
func (s *shard) forgeSlice(head *ledger.Version) *protocol.Slice {
	if len(s.shards) == 1 {
		return nil
	}
	source := s.shards[(int(s.id)+1+s.random.IntN(len(s.shards)-1))%len(s.shards)]
	inbox := head.Inboxes[source.id].Clone()
	for _, result := range slices.Backward(s.history[:min(len(s.history), int(head.Header.Height))]) {
		for _, credited := range result.Block.Body.Slices {
			if credited.Source.Header.Shard == source.id && len(credited.Entries) > 0 && s.random.IntN(3) == 0 {
				credited.FirstIndex = drawElement(s.random, credited.FirstIndex, inbox.Size)
				s.countEvent("replayed slice")
				return &credited
			}
		}
	}
	forged := &protocol.Slice{FirstIndex: inbox.Size, Entries: []protocol.OutboxEntry{{
		Sender: source.accounts[0].address, Recipient: s.accounts[0].address, Nonce: 1, Amount: 1000,
	}}}
	inbox.AppendLeaf(protocol.HashValue(&forged.Entries[0]))
	table := protocol.ChannelTable{Channels: make([]protocol.Channel, len(s.shards))}
	table.Channels[s.id].Outbox = inbox.ComputeTree()
	forged.Channel = table.ProveChannel(s.id)
	header := protocol.Header{Network: s.networkID, Shard: source.id, Height: 1, Channels: table.ComputeTree()}
	forged.Source = source.forgeCertificate(header, head.PeerDocuments[source.id])
	s.countEvent("forged slice")
	return forged
}
