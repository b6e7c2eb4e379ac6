package protocol

import (
	"crypto/sha256"

	"github.com/nalora/nalora/protocol/codec"
)

// maxAttachmentBytes fits the largest Reserve.
const maxAttachmentBytes = reserveSlotsOffset + 4*MaxOpenAuthorizations

var tagAttachment = codec.Tag{Domain: "AT", Version: 1}

// codeAttachment codes a prefix of the account's encoding, which is empty for an account without an Attachment.
func (a *Account) codeAttachment(c *codec.Codec) {
	isPresent := len(a.Attachment) > 0
	if input := c.Buffer(); c.IsDecoding() {
		a.Attachment, isPresent = nil, len(input) >= 3 && string(input[1:3]) == tagAttachment.Domain
	}
	if isPresent {
		c.Tag(tagAttachment)
		if c.Bytes(&a.Attachment, maxAttachmentBytes); len(a.Attachment) == 0 {
			c.Failf("attachment is empty")
		}
	}
}

// appendAttachmentHash appends the prefix of the hash input of an account whose Attachment has attachmentHash.
func appendAttachmentHash(output []byte, attachmentHash Hash) []byte {
	return append(tagAttachment.AppendEncoding(output), attachmentHash[:]...)
}

// RecordProof is an AccountProof that can withhold the account's Attachment.
type RecordProof struct {
	AccountProof
	// WithheldHash is the hash of an Attachment that Account lacks, or zero.
	WithheldHash Hash
}

// Code implements codec.Value.
func (p *RecordProof) Code(c *codec.Codec) {
	p.AccountProof.Code(c)
	if (*PublicKey)(&p.WithheldHash).codeOptional(c); !p.WithheldHash.IsZero() && (p.Account == nil || len(p.Account.Attachment) > 0) {
		c.Failf("proof withholds an attachment that it has, or that of no account")
	}
}

// WithholdAttachment replaces the Attachment of Account, if it has one, by its hash.
func (p *RecordProof) WithholdAttachment() {
	if p.Account != nil && len(p.Account.Attachment) > 0 {
		p.WithheldHash, p.Account.Attachment = sha256.Sum256(p.Account.Attachment), nil
	}
}

// Verify is AccountProof.Verify.
func (p *RecordProof) Verify(header *Header, address Address) (*Account, error) {
	var prefix []byte
	if !p.WithheldHash.IsZero() {
		prefix = appendAttachmentHash(nil, p.WithheldHash)
	}
	return p.verifyWithPrefix(header, address, prefix)
}
