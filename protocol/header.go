package protocol

import (
	"fmt"

	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/signature"
)

// Header commits to a block and to the state after executing it. Height 0 is derived from the genesis
// and has no certificate.
type Header struct {
	Network      NetworkID
	Shard        ShardID
	Epoch        uint64
	Height       uint64
	ParentHash   Hash
	Time         Timestamp
	BodyHash     Hash
	Accounts     Tree // See AccountLink.
	Receipts     Tree // The receipts of this block.
	Channels     Tree // See ChannelTable.
	History      Tree // The hashes of the headers at heights 0 to Height-1.
	Documents    Tree // The stake documents of epochs 0 to Epoch, and of Epoch+1 in a closing block.
	RegistryHash Hash // Commits to the staking state and the parameters.
	// NextDocumentHash is the hash of the stake document of Epoch+1 in a closing block, and otherwise zero.
	NextDocumentHash Hash
}

// Code implements codec.Value.
func (h *Header) Code(c *codec.Codec) {
	c.Tag(tagHeader)
	h.Network.Code(c)
	h.Shard.Code(c)
	c.Varint(&h.Epoch)
	c.Varint(&h.Height)
	h.ParentHash.Code(c)
	h.Time.Code(c)
	h.BodyHash.Code(c)
	for _, tree := range [...]*Tree{&h.Accounts, &h.Receipts, &h.Channels, &h.History, &h.Documents} {
		tree.Code(c)
	}
	h.RegistryHash.Code(c)
	h.NextDocumentHash.Code(c)
}

// IsClosing reports whether this is the last block of its epoch.
func (h *Header) IsClosing() bool { return h.NextDocumentHash != Hash{} }

// CertifiedHeader is a header with its own finalization.
type CertifiedHeader struct {
	Header      Header
	Certificate Certificate
}

// Code implements codec.Value.
func (h *CertifiedHeader) Code(c *codec.Codec) {
	h.Header.Code(c)
	h.Certificate.Code(c)
}

// CheckVote checks that the certificate's vote finalizes the header. It checks no signer.
func (h *CertifiedHeader) CheckVote() error {
	header, vote := &h.Header, &h.Certificate.Vote
	if vote.Kind != VoteFinalize || vote.Network != header.Network || vote.Shard != header.Shard ||
		vote.Epoch != header.Epoch || vote.HeaderHash != HashValue(header) {
		return fmt.Errorf("%w: it does not finalize the header of shard %d at height %d",
			ErrInvalidCertificate, header.Shard, header.Height)
	}
	return nil
}

// AppendBatchItems performs every check of Verify but those of the signatures, which it appends to items.
func (h *CertifiedHeader) AppendBatchItems(items []signature.Item, network NetworkID, document *StakeDocument) ([]signature.Item, error) {
	if err := h.CheckVote(); err != nil {
		return nil, err
	}
	items, err := h.Certificate.AppendBatchItems(items, network, document)
	if err != nil {
		return nil, err
	}
	if h.Header.IsClosing() != (h.Header.Time >= document.EndsAt) {
		return nil, fmt.Errorf("%w: header time %d contradicts the end of epoch %d at %d",
			ErrInvalidCertificate, h.Header.Time, document.Epoch, document.EndsAt)
	}
	return items, nil
}

// Verify checks that a quorum of the trusted document finalized the header within that document's epoch.
func (h *CertifiedHeader) Verify(network NetworkID, document *StakeDocument) error {
	items, err := h.AppendBatchItems(make([]signature.Item, 0, len(h.Certificate.Signatures)), network, document)
	if err != nil {
		return err
	}
	return h.Certificate.verifyItems(items)
}

// VerifySuccessor checks that next is the valid document that the verified header closes its epoch with.
func (h *Header) VerifySuccessor(next *StakeDocument) error {
	if h.NextDocumentHash != HashValue(next) || next.Shard != h.Shard || next.Epoch != h.Epoch+1 {
		return fmt.Errorf("%w: the header of shard %d at height %d does not commit to it", ErrInvalidDocument, h.Shard, h.Height)
	}
	return next.Validate()
}

// HeaderProof proves a header by its own finalization, or as an ancestor of a certified header.
type HeaderProof struct {
	Certified CertifiedHeader
	Ancestor  *Header // Nil if Certified is the proved header.
	Proof     Proof   // Of Ancestor in Certified.Header.History.
}

// Code implements codec.Value.
func (p *HeaderProof) Code(c *codec.Codec) {
	p.Certified.Code(c)
	codec.Optional(c, &p.Ancestor, (*Header).Code)
	if p.Ancestor != nil {
		p.Proof.Code(c)
	}
}

// VerifyInclusion returns the proved header, given that the caller has verified Certified.
func (p *HeaderProof) VerifyInclusion() (*Header, error) {
	if p.Ancestor == nil {
		return &p.Certified.Header, nil
	}
	if err := p.Certified.Header.History.VerifyLeaf(p.Ancestor.Height, HashValue(p.Ancestor), p.Proof); err != nil {
		return nil, err
	}
	return p.Ancestor, nil
}

// EpochChange is the public, self-verifying record of the end of an epoch.
type EpochChange struct {
	Closing CertifiedHeader
	Next    Committee
}

// Code implements codec.Value.
func (e *EpochChange) Code(c *codec.Codec) {
	e.Closing.Code(c)
	e.Next.Code(c)
}

// Verify checks that a quorum of the trusted document closed its epoch with Next.
func (e *EpochChange) Verify(network NetworkID, document *StakeDocument) error {
	if err := e.Closing.Verify(network, document); err != nil {
		return err
	}
	next := &e.Next
	if HashValue(&next.Directory) != next.Document.DirectoryHash || len(next.Directory.NodeKeys) != len(next.Document.Members) {
		return fmt.Errorf("%w: the directory does not belong to epoch %d", ErrInvalidDocument, next.Document.Epoch)
	}
	return e.Closing.Header.VerifySuccessor(&e.Next.Document)
}
