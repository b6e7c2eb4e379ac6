package lightclient

import (
	"fmt"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var tagEvidence = codec.Tag{Domain: "LE", Version: 1}

// Branch is one of two conflicting histories. Exactly one field is set.
type Branch struct {
	Chain  *protocol.Chain           // From the trusted document.
	Header *protocol.CertifiedHeader // In the trusted document's epoch.
}

// Code implements codec.Value.
func (b *Branch) Code(c *codec.Codec) {
	codec.Optional(c, &b.Chain, (*protocol.Chain).Code)
	codec.Optional(c, &b.Header, (*protocol.CertifiedHeader).Code)
}

// verifyBranch returns the header at which b ends.
func (b *Branch) verifyBranch(network protocol.NetworkID, trusted *protocol.StakeDocument) (*protocol.Header, error) {
	switch {
	case b.Chain == nil && b.Header != nil:
		return &b.Header.Header, b.Header.Verify(network, trusted)
	case b.Header == nil && b.Chain != nil && len(b.Chain.Steps) > 0:
		lastEpoch := b.Chain.Steps[len(b.Chain.Steps)-1].Closing.Header.Epoch + 1
		_, closing, err := b.Chain.Verify(network, trusted, lastEpoch, protocol.ChainHops)
		return closing, err
	}
	return nil, fmt.Errorf("%w: a branch holds either a chain or a header", protocol.ErrInvalidProof)
}

// Evidence proves a fork to anyone who trusts the document Trusted: two different headers that close
// the same epoch or have the same height.
type Evidence struct {
	Trusted       protocol.StakeDocument
	First, Second Branch
}

// Code implements codec.Value.
func (e *Evidence) Code(c *codec.Codec) {
	c.Tag(tagEvidence)
	e.Trusted.Code(c)
	e.First.Code(c)
	e.Second.Code(c)
}

// Verify checks that both branches follow from Trusted and that they conflict.
func (e *Evidence) Verify(network protocol.NetworkID) error {
	if err := e.Trusted.Validate(); err != nil {
		return err
	}
	first, err := e.First.verifyBranch(network, &e.Trusted)
	if err != nil {
		return fmt.Errorf("first branch: %w", err)
	}
	second, err := e.Second.verifyBranch(network, &e.Trusted)
	if err != nil {
		return fmt.Errorf("second branch: %w", err)
	}
	closesSameEpoch := first.IsClosing() && second.IsClosing() && first.Epoch == second.Epoch
	if *first == *second || (first.Height != second.Height && !closesSameEpoch) {
		return fmt.Errorf("%w: the headers at heights %d and %d do not conflict", protocol.ErrInvalidProof, first.Height, second.Height)
	}
	return nil
}
