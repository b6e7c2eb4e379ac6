package protocol

import (
	"fmt"
	"time"

	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/signature"
)

const (
	// StallProofLifetime is the age of its oldest statement at which a StallProof expires.
	StallProofLifetime = 20 * time.Second
	// MaxStallClockLead bounds how far the time of a StallStatement may be ahead of the verifier's clock.
	MaxStallClockLead = 5 * time.Second
)

// StallStatement states that at Time a member of Epoch knows no finalized block after Height, and that the members which it can
// reach are no quorum. It is no vote, and no two statements conflict.
type StallStatement struct {
	Network NetworkID
	Shard   ShardID
	Epoch   uint64
	Height  uint64
	Time    Timestamp // Of the member's clock.
}

// NewStallStatement returns the statement of a member of document.
func NewStallStatement(network NetworkID, document *StakeDocument, height uint64, signedAt Timestamp) *StallStatement {
	return &StallStatement{Network: network, Shard: document.Shard, Epoch: document.Epoch, Height: height, Time: signedAt}
}

// Code implements codec.Value. The encoding is the message that the consensus key signs.
func (s *StallStatement) Code(c *codec.Codec) {
	c.Tag(tagStall)
	s.Network.Code(c)
	s.Shard.Code(c)
	c.Varint(&s.Epoch)
	c.Varint(&s.Height)
	s.Time.Code(c)
}

// StallSignature is one member's signature of a StallStatement with Time.
type StallSignature struct {
	MemberIndex uint64
	Time        Timestamp
	Signature   Signature
}

// Code implements codec.Value.
func (s *StallSignature) Code(c *codec.Codec) {
	c.Varint(&s.MemberIndex)
	s.Time.Code(c)
	s.Signature.Code(c)
}

// StallProof holds the StallStatements of members with at least 1/3 of the stake. Every quorum includes one of them, so no proof
// can be created while a quorum of honest members is connected and finalizes blocks.
type StallProof struct {
	Epoch      uint64
	Height     uint64
	Signatures []StallSignature // In member order.
}

// Code implements codec.Value.
func (p *StallProof) Code(c *codec.Codec) {
	c.Varint(&p.Epoch)
	c.Varint(&p.Height)
	codec.List(c, &p.Signatures, MaxCommitteeSize, (*StallSignature).Code)
}

// Verify checks p against the trusted document. It returns the time from now until p expires, at most StallProofLifetime.
func (p *StallProof) Verify(network NetworkID, document *StakeDocument, now time.Time) (time.Duration, error) {
	if p.Epoch != document.Epoch {
		return 0, fmt.Errorf("%w: stall proof is for epoch %d, expected %d", ErrInvalidProof, p.Epoch, document.Epoch)
	}
	var signedStake, minIndex uint64
	remaining, items := StallProofLifetime, make([]signature.Item, len(p.Signatures))
	for index := range p.Signatures {
		signed := &p.Signatures[index]
		if signed.MemberIndex < minIndex || signed.MemberIndex >= uint64(len(document.Members)) {
			return 0, fmt.Errorf("%w: stall proof has member index %d, expected at least %d and below %d",
				ErrInvalidProof, signed.MemberIndex, minIndex, len(document.Members))
		}
		age := now.Sub(signed.Time.Time())
		if age < -MaxStallClockLead || age >= StallProofLifetime {
			return 0, fmt.Errorf("%w: stall statement has age %s, expected at least %s and below %s",
				ErrInvalidProof, age, -MaxStallClockLead, StallProofLifetime)
		}
		member, message := &document.Members[signed.MemberIndex], codec.Encode(NewStallStatement(network, document, p.Height, signed.Time))
		items[index] = member.ConsensusKey.NewBatchItem(message, &signed.Signature)
		signedStake += member.Stake
		minIndex, remaining = signed.MemberIndex+1, min(remaining, StallProofLifetime-age)
	}
	if totalStake := document.SumStake(); !IntersectsQuorums(signedStake, totalStake) {
		return 0, fmt.Errorf("%w: stall proof has stake %d of %d, expected at least 1/3", ErrInvalidProof, signedStake, totalStake)
	}
	if invalidIndexes := signature.FindInvalid(items); len(invalidIndexes) > 0 {
		return 0, fmt.Errorf("%w at index %d of the stall proof", ErrInvalidSignature, invalidIndexes[0])
	}
	return remaining, nil
}
