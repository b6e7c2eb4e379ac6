package consensus

import (
	"bytes"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// LogFileName is the name of the vote log in the signer directory.
const LogFileName = "votes.log"

var tagRecord = codec.Tag{Domain: "VL", Version: 1}

// signerState is the newest view in which this validator has signed. Its votes never go back to an
// earlier view, so this is all that is needed to rule out a conflict.
type signerState struct {
	IsComplete bool // The log has recorded every vote above the newest finalization.
	Epoch      uint64
	View       uint64
	KindMask   uint8 // Bit k is set if it signed a vote of protocol.VoteKind k in View.
}

func (s *signerState) hasSigned(view uint64, kind protocol.VoteKind) bool {
	return s.View == view && s.KindMask>>kind&1 == 1
}

// IsSignerRecord reports whether encoded belongs in Config.Records. A vote log of format version 2 also holds blocks.
func IsSignerRecord(encoded []byte) bool {
	return bytes.HasPrefix(encoded, []byte("N"+tagRecord.Domain))
}

// record is one entry of the vote log: the signer state, which replaces that of earlier records, and the
// certificates that have been accepted since the previous record.
type record struct {
	Signer       signerState
	Certificates []*protocol.Certificate
}

// maxRecordCertificates bounds one record. Longer lists are split.
const maxRecordCertificates = 64

// Code implements codec.Value.
func (r *record) Code(c *codec.Codec) {
	c.Tag(tagRecord)
	c.Bool(&r.Signer.IsComplete)
	c.Varint(&r.Signer.Epoch)
	c.Varint(&r.Signer.View)
	c.Uint8(&r.Signer.KindMask)
	codeCertificates(c, &r.Certificates, maxRecordCertificates)
}

func codeCertificates(c *codec.Codec, certificates *[]*protocol.Certificate, limit int) {
	codec.List(c, certificates, limit, func(certificate **protocol.Certificate, c *codec.Codec) {
		if c.IsDecoding() {
			*certificate = new(protocol.Certificate)
		}
		(*certificate).Code(c)
	})
}

// EncodeGenesisRecord returns the only record of a complete vote log for a key that has never signed.
// Write it once, when the key is generated, and never to replace a lost log.
func EncodeGenesisRecord() []byte {
	return codec.Encode(&record{Signer: signerState{IsComplete: true}})
}

// EncodeFinalizeRecord returns the record of a complete vote log whose newest vote finalizes view in epoch.
// It is only for test networks whose history was signed outside an Engine.
func EncodeFinalizeRecord(epoch, view uint64) []byte {
	return codec.Encode(&record{Signer: signerState{IsComplete: true, Epoch: epoch, View: view, KindMask: 1 << protocol.VoteFinalize}})
}
