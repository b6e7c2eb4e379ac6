package protocol

import (
	"fmt"

	"github.com/nalora/nalora/protocol/codec"
)

var (
	tagAccountView   = codec.Tag{Domain: "AV", Version: 1}
	tagPeerCommittee = codec.Tag{Domain: "PC", Version: 1}
)

// AccountView is a gateway's response to a balance request.
type AccountView struct {
	Header CertifiedHeader
	// History proves the client's checkpoint in Header.Header.History. It is empty if the checkpoint's
	// height is 0 or the header's own.
	History Proof
	Account AccountProof
}

// Code implements codec.Value.
func (v *AccountView) Code(c *codec.Codec) {
	c.Tag(tagAccountView)
	v.Header.Code(c)
	v.History.Code(c)
	v.Account.Code(c)
}

// PeerCommitteeProof proves the stake document that one shard's state records for another shard.
type PeerCommitteeProof struct {
	Header   CertifiedHeader
	Channel  ChannelProof
	Document StakeDocument
}

// Code implements codec.Value.
func (p *PeerCommitteeProof) Code(c *codec.Codec) {
	c.Tag(tagPeerCommittee)
	p.Header.Code(c)
	p.Channel.Code(c)
	p.Document.Code(c)
}

// VerifyInclusion checks that Document is recorded for peer under Header, which the caller must have verified.
func (p *PeerCommitteeProof) VerifyInclusion(peer ShardID) error {
	if err := p.Channel.Verify(&p.Header.Header, peer); err != nil {
		return err
	}
	if p.Document.Shard != peer || HashValue(&p.Document) != p.Channel.Channel.PeerDocumentHash {
		return fmt.Errorf("%w: shard %d does not record it for shard %d", ErrInvalidDocument, p.Header.Header.Shard, peer)
	}
	return nil
}
