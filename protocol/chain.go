package protocol

import (
	"fmt"

	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/signature"
)

// The most epochs that one Chain spans in each mode.
const (
	strictPageEpochs = 256
	hopsPageEpochs   = 1024
)

var tagChain = codec.Tag{Domain: "DC", Version: 1}

// ChainMode selects which steps a Chain may hold. Its value is a segment of ChainPath.
type ChainMode string

// Chain modes.
const (
	ChainHops   ChainMode = "hops"   // Steps may skip epochs.
	ChainStrict ChainMode = "strict" // One step per epoch.
)

// PageEpochs returns the most epochs that one Chain spans in mode m, or 0 if m is unknown.
func (m ChainMode) PageEpochs() uint64 {
	switch m {
	case ChainHops:
		return hopsPageEpochs
	case ChainStrict:
		return strictPageEpochs
	}
	return 0
}

// ChainPath returns the HTTP path of the Chain from the document of firstEpoch to that of lastEpoch.
func ChainPath(network NetworkID, shard ShardID, mode ChainMode, firstEpoch, lastEpoch uint64) string {
	return fmt.Sprintf("/v1/networks/%s/shards/%d/chain/%s/%d/%d", network, shard, mode, firstEpoch, lastEpoch)
}

// ClosingHashPath returns the HTTP path of the hash of the header that closed epoch.
func ClosingHashPath(network NetworkID, shard ShardID, epoch uint64) string {
	return fmt.Sprintf("/v1/networks/%s/shards/%d/closing/%d", network, shard, epoch)
}

// FormatOpenEpoch returns the body of the 404 response to ClosingHashPath with which a gateway states that epoch is
// its current one. A 404 with any other body, such as a reverse proxy's, states nothing.
func FormatOpenEpoch(network NetworkID, shard ShardID, epoch uint64) string {
	return fmt.Sprintf("epoch %d of shard %d of network %s is open\n", epoch, shard, network)
}

// ChainHop extends a step from the trusted document j over the epochs up to k-1.
type ChainHop struct {
	SkippedEpochs uint64        // k-1-j, at least 1.
	PreviousHash  Hash          // Of document k-1.
	Document      DocumentDelta // Document k-1, relative to j.
	Proof         Proof         // Of j and k-1 in the closing header's Documents.
}

// Code implements codec.Value.
func (h *ChainHop) Code(c *codec.Codec) {
	c.Varint(&h.SkippedEpochs)
	h.PreviousHash.Code(c)
	h.Document.Code(c)
	h.Proof.Code(c)
}

// ChainStep leads from a trusted document j to a later document k.
type ChainStep struct {
	Hop     *ChainHop       // Nil if k is j+1.
	Closing CertifiedHeader // Closes epoch k-1.
	Next    DocumentDelta   // Document k, relative to k-1.
}

// Code implements codec.Value.
func (s *ChainStep) Code(c *codec.Codec) {
	codec.Optional(c, &s.Hop, (*ChainHop).Code)
	s.Closing.Code(c)
	s.Next.Code(c)
}

// Chain proves a stake document to a client that trusts an earlier one of the same shard.
type Chain struct {
	Steps []ChainStep
}

// Code implements codec.Value.
func (h *Chain) Code(c *codec.Codec) {
	c.Tag(tagChain)
	codec.List(c, &h.Steps, hopsPageEpochs, (*ChainStep).Code)
}

// Verify returns the document of lastEpoch and the closing header that commits to it.
func (h *Chain) Verify(network NetworkID, trusted *StakeDocument, lastEpoch uint64, mode ChainMode) (*StakeDocument, *Header, error) {
	if len(h.Steps) == 0 || uint64(len(h.Steps)) > lastEpoch-trusted.Epoch {
		return nil, nil, fmt.Errorf("%w: %d steps from epoch %d to epoch %d", ErrInvalidProof, len(h.Steps), trusted.Epoch, lastEpoch)
	}
	var signatureCount int
	for index := range h.Steps {
		signatureCount += len(h.Steps[index].Closing.Certificate.Signatures)
	}
	items := make([]signature.Item, 0, signatureCount)
	for index := range h.Steps {
		step := &h.Steps[index]
		if step.Hop != nil && mode != ChainHops {
			return nil, nil, fmt.Errorf("%w: step %d is a hop in %s mode", ErrInvalidProof, index, mode)
		}
		var err error
		if trusted, items, err = step.checkStep(network, trusted, items); err != nil {
			return nil, nil, fmt.Errorf("step %d: %w", index, err)
		}
	}
	if trusted.Epoch != lastEpoch {
		return nil, nil, fmt.Errorf("%w: chain ends at epoch %d, expected %d", ErrInvalidProof, trusted.Epoch, lastEpoch)
	}
	if invalidIndexes := signature.FindInvalid(items); len(invalidIndexes) > 0 {
		return nil, nil, fmt.Errorf("%w at index %d of the chain to epoch %d", ErrInvalidSignature, invalidIndexes[0], lastEpoch)
	}
	return trusted, &h.Steps[len(h.Steps)-1].Closing.Header, nil
}

// checkStep returns document k, and appends the signature checks on which it depends to items.
func (s *ChainStep) checkStep(network NetworkID, trusted *StakeDocument, items []signature.Item) (*StakeDocument, []signature.Item, error) {
	header, signing := &s.Closing.Header, trusted
	err := s.Closing.CheckVote()
	if err != nil {
		return nil, nil, err
	}
	if s.Hop != nil {
		if signing, err = s.Hop.checkHop(trusted, &s.Closing); err != nil {
			return nil, nil, err
		}
	}
	if items, err = s.Closing.Certificate.AppendBatchItems(items, network, signing); err != nil {
		return nil, nil, err
	}
	next, err := s.Next.buildDocument(signing, signing.Epoch+1, HashValue(signing))
	if err != nil {
		return nil, nil, err
	}
	if header.Time < signing.EndsAt || header.Time >= next.EndsAt {
		return nil, nil, fmt.Errorf("%w: closing time %d is outside [%d, %d)", ErrInvalidDocument, header.Time, signing.EndsAt, next.EndsAt)
	}
	return next, items, header.VerifySuccessor(next)
}

// checkHop returns document k-1, after checking that the closing header commits to it and to trusted,
// and that its signers are a quorum of trusted.
func (h *ChainHop) checkHop(trusted *StakeDocument, closing *CertifiedHeader) (*StakeDocument, error) {
	signing, err := h.Document.buildDocument(trusted, trusted.Epoch+h.SkippedEpochs, h.PreviousHash)
	if err != nil {
		return nil, err
	}
	if err := signing.Validate(); err != nil {
		return nil, err
	}
	// The indexes must ascend, which also refuses a SkippedEpochs that is zero or overflows.
	epochs := []uint64{trusted.Epoch, signing.Epoch}
	hashes := []Hash{HashValue(trusted), HashValue(signing)}
	if err := closing.Header.Documents.VerifyLeaves(epochs, hashes, h.Proof); err != nil {
		return nil, err
	}
	if stake := sumTrustedStake(trusted, signing, closing.Certificate.HasSigner); !IsQuorum(stake, trusted.SumStake()) {
		return nil, fmt.Errorf("%w: %d of %d in the trusted epoch %d", ErrNoQuorum, stake, trusted.SumStake(), trusted.Epoch)
	}
	return signing, nil
}

// sumTrustedStake returns the stake in trusted of the keys of those members of signing that isSigner selects.
func sumTrustedStake(trusted, signing *StakeDocument, isSigner func(memberIndex int) bool) (stake uint64) {
	for _, member := range trusted.Members {
		if index := signing.FindMember(member.ConsensusKey); index >= 0 && isSigner(index) {
			stake += member.Stake
		}
	}
	return stake
}
