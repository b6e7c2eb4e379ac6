package protocol

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/nalora/nalora/protocol/codec"
)

// IsQuorum reports whether stake is more than 2/3 of totalStake.
func IsQuorum(stake, totalStake uint64) bool {
	stakeHigh, stakeLow := bits.Mul64(3, stake)
	totalHigh, totalLow := bits.Mul64(2, totalStake)
	return stakeHigh > totalHigh || (stakeHigh == totalHigh && stakeLow > totalLow)
}

// IntersectsQuorums reports whether stake is at least 1/3 of totalStake, so that the rest is no quorum.
func IntersectsQuorums(stake, totalStake uint64) bool {
	return !IsQuorum(totalStake-min(stake, totalStake), totalStake)
}

// Member is one validator of a committee.
type Member struct {
	ConsensusKey PublicKey
	Stake        uint64
}

// Code implements codec.Value.
func (m *Member) Code(c *codec.Codec) {
	m.ConsensusKey.Code(c)
	c.Varint(&m.Stake)
}

// StakeDocument names the committee of one shard for one epoch. Epochs count from 0.
type StakeDocument struct {
	Shard           ShardID
	Epoch           uint64
	PreviousHash    Hash
	EndsAt          Timestamp // The first block at or after this time closes the epoch.
	ProtocolVersion uint64
	Members         []Member
	DirectoryHash   Hash
}

// Code implements codec.Value.
func (d *StakeDocument) Code(c *codec.Codec) {
	c.Tag(tagDocument)
	d.Shard.Code(c)
	c.Varint(&d.Epoch)
	d.PreviousHash.Code(c)
	d.EndsAt.Code(c)
	c.Varint(&d.ProtocolVersion)
	codec.List(c, &d.Members, MaxCommitteeSize, (*Member).Code)
	d.DirectoryHash.Code(c)
}

// Validate checks that the members have distinct keys and positive stakes whose sum is at most MaxAmount.
func (d *StakeDocument) Validate() error {
	if len(d.Members) == 0 || len(d.Members) > MaxCommitteeSize {
		return fmt.Errorf("%w: %d members, expected 1 to %d", ErrInvalidDocument, len(d.Members), MaxCommitteeSize)
	}
	var totalStake uint64
	for index, member := range d.Members {
		if member.Stake == 0 || member.Stake > MaxAmount-totalStake {
			return fmt.Errorf("%w: stake %d of member %d is zero or overflows the total", ErrInvalidDocument, member.Stake, index)
		}
		if d.FindMember(member.ConsensusKey) != index {
			return fmt.Errorf("%w: consensus key %s is repeated", ErrInvalidDocument, member.ConsensusKey)
		}
		totalStake += member.Stake
	}
	return nil
}

// SumStake returns the total stake of a valid document.
func (d *StakeDocument) SumStake() (totalStake uint64) {
	for index := range d.Members {
		totalStake += d.Members[index].Stake
	}
	return totalStake
}

// FindMember returns the index of the member with consensusKey, or -1.
func (d *StakeDocument) FindMember(consensusKey PublicKey) int {
	return slices.IndexFunc(d.Members, func(member Member) bool { return member.ConsensusKey == consensusKey })
}

// Directory lists the node keys, which authenticate peer links, in the order of a document's members.
type Directory struct {
	NodeKeys []PublicKey
}

// Code implements codec.Value.
func (d *Directory) Code(c *codec.Codec) {
	c.Tag(tagDirectory)
	codec.List(c, &d.NodeKeys, MaxCommitteeSize, (*PublicKey).Code)
}

// Committee is a stake document with the directory that it commits to.
type Committee struct {
	Document  StakeDocument
	Directory Directory
}

// Code implements codec.Value.
func (m *Committee) Code(c *codec.Codec) {
	m.Document.Code(c)
	m.Directory.Code(c)
}
