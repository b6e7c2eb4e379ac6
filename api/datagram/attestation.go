package datagram

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// A datagram of an attestation starts with its type, its query's ID, its index and the number of datagrams.
	attestationHeaderBytes   = headerBytes + 2
	attestationFragmentBytes = PacketBytes - attestationHeaderBytes
	// maxAttestationBytes keeps an attestation within AmplificationFactor times its query.
	maxAttestationBytes = AmplificationFactor * attestationFragmentBytes
	maxCertificates     = 8
)

// signedPrefix separates an attestation from every message that TLS signs with the same key, as in section 4.4.3 of RFC 8446.
var signedPrefix = strings.Repeat(" ", 64) + "Nalora gateway attestation\x00"

var (
	tagQuery       = codec.Tag{Domain: "UW", Version: 1}
	tagStatement   = codec.Tag{Domain: "US", Version: 1}
	tagAttestation = codec.Tag{Domain: "UA", Version: 1}
)

// Query asks a gateway about the end of one epoch. It needs no ticket, and is not encrypted.
type Query struct {
	ID    ExchangeID // The nonce that makes the Statement fresh.
	Shard protocol.ShardID
	Epoch uint64
}

// Code implements codec.Value.
func (q *Query) Code(c *codec.Codec) {
	c.Fixed(q.ID[:])
	c.Tag(tagQuery)
	q.Shard.Code(c)
	c.Uint64(&q.Epoch)
}

var queryBytes = 1 + len(codec.Encode(&Query{}))

// FormatQuery returns the padded datagram of query.
func FormatQuery(query *Query) []byte {
	return codec.Append(append(make([]byte, 0, PacketBytes), typeQuery), query)[:PacketBytes]
}

// HasQueryType tells a query from a request without parsing it.
func HasQueryType(packet []byte) bool { return len(packet) == PacketBytes && packet[0] == typeQuery }

// ParseQuery reports false unless packet is a query.
func ParseQuery(packet []byte) (_ Query, isQuery bool) {
	if !HasQueryType(packet) {
		return Query{}, false
	}
	var query Query
	err := codec.Decode(packet[1:queryBytes], &query)
	return query, err == nil
}

// Statement is a gateway's response to a Query.
type Statement struct {
	Query Query
	// The rest describes the gateway. Its Height is 0 until it has caught up.
	Network       protocol.NetworkID
	Shard         protocol.ShardID
	Epoch, Height uint64        // Its open epoch, and its newest header.
	HeaderHash    protocol.Hash // Zero while it refuses balance reads under that header, which only looks current.
	ListSequence  uint64
	// ClosingHash is the hash of the header that has closed the epoch of Query, or nil if the gateway knows none.
	ClosingHash *protocol.Hash
}

// Code implements codec.Value.
func (s *Statement) Code(c *codec.Codec) {
	c.Tag(tagStatement)
	s.Query.Code(c)
	s.Network.Code(c)
	s.Shard.Code(c)
	c.Varint(&s.Epoch)
	c.Varint(&s.Height)
	s.HeaderHash.Code(c)
	c.Varint(&s.ListSequence)
	codec.Optional(c, &s.ClosingHash, (*protocol.Hash).Code)
}

// attestation is one statement of a signed tree.
type attestation struct {
	statement    Statement
	tree         protocol.Tree
	index        uint64
	proof        protocol.Proof
	signature    []byte
	certificates [][]byte // As in a TLS handshake, the leaf first.
}

func (a *attestation) Code(c *codec.Codec) {
	c.Tag(tagAttestation)
	a.statement.Code(c)
	a.tree.Code(c)
	c.Varint(&a.index)
	a.proof.Code(c)
	c.Bytes(&a.signature, maxAttestationBytes)
	codec.List(c, &a.certificates, maxCertificates, func(encoded *[]byte, c *codec.Codec) { c.Bytes(encoded, maxAttestationBytes) })
}

func (a *attestation) buildSignedMessage() []byte { return codec.Append([]byte(signedPrefix), &a.tree) }

// AttestStatements signs statements once with the key of certificate, and passes the datagrams of each to send. Each but the last has
// PacketBytes. It passes a rejection instead if the certificates are too large.
func AttestStatements(certificate *tls.Certificate, statements []Statement, send func(index int, packets []byte)) (err error) {
	leaves := protocol.HashEach(statements)
	shared := attestation{tree: protocol.NewTree(leaves), certificates: certificate.Certificate}
	if shared.signature, err = signMessage(certificate.PrivateKey, shared.buildSignedMessage()); err != nil {
		return err
	}
	var encoded, packets []byte
	for index, statement := range statements {
		shared.statement, shared.index = statement, uint64(index)
		shared.proof = protocol.ProveLeaves(shared.tree.Size, []uint64{shared.index}, protocol.NewLeafReader(leaves))
		if encoded, packets = codec.Append(encoded[:0], &shared), packets[:0]; len(encoded) > maxAttestationBytes {
			send(index, FormatRejection(&statement.Query.ID))
			continue
		}
		count := (len(encoded) + attestationFragmentBytes - 1) / attestationFragmentBytes
		for fragment := range slices.Chunk(encoded, attestationFragmentBytes) {
			fragmentIndex := len(packets) / PacketBytes
			packets = append(appendHeader(packets, typeAttestation, &statement.Query.ID), byte(fragmentIndex), byte(count))
			packets = append(packets, fragment...)
		}
		send(index, packets)
	}
	return nil
}

func signMessage(key crypto.PrivateKey, message []byte) ([]byte, error) {
	digest := sha256.Sum256(message)
	switch key := key.(type) {
	case *ecdsa.PrivateKey:
		return ecdsa.SignASN1(rand.Reader, key, digest[:])
	case *rsa.PrivateKey:
		return rsa.SignPSS(rand.Reader, key, crypto.SHA256, digest[:], &rsa.PSSOptions{SaltLength: rsa.PSSSaltLengthEqualsHash})
	case ed25519.PrivateKey:
		return ed25519.Sign(key, message), nil
	}
	return nil, fmt.Errorf("the certificate's key has the type %T, expected ECDSA, RSA or Ed25519", key)
}

var signatureAlgorithms = map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{
	x509.ECDSA: x509.ECDSAWithSHA256, x509.RSA: x509.SHA256WithRSAPSS, x509.Ed25519: x509.PureEd25519,
}

// StatementVerifier joins and verifies the datagrams that respond to Query.
type StatementVerifier struct {
	Query Query
	// Options verify the gateway's certificate. Their DNSName must be set, and their Intermediates are replaced.
	Options x509.VerifyOptions

	fragments [AmplificationFactor][]byte
}

// AddPacket returns the authentic statement that packet completes, or nil if fragments are missing or packet has another ID. The
// fragments of two attestations do not match, so a query is sent only once.
func (v *StatementVerifier) AddPacket(packet []byte) (*Statement, error) {
	switch {
	case len(packet) < headerBytes || ExchangeID(packet[1:]) != v.Query.ID:
		return nil, nil //nolint:nilnil // The datagram is ignored.
	case packet[0] == typeRejection:
		return nil, ErrRejected
	case packet[0] != typeAttestation || len(packet) <= attestationHeaderBytes:
		return nil, ErrInvalid
	}
	index, count := int(packet[headerBytes]), int(packet[headerBytes+1])
	if index >= count || count > len(v.fragments) {
		return nil, ErrInvalid
	}
	v.fragments[index] = bytes.Clone(packet[attestationHeaderBytes:])
	if slices.ContainsFunc(v.fragments[:count], func(fragment []byte) bool { return fragment == nil }) {
		return nil, nil //nolint:nilnil // Fragments are missing.
	}
	var received attestation
	err := codec.Decode(bytes.Join(v.fragments[:count], nil), &received)
	if err == nil {
		err = v.verifyAttestation(&received)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return &received.statement, nil
}

func (v *StatementVerifier) verifyAttestation(received *attestation) error {
	if received.statement.Query != v.Query || len(received.certificates) == 0 || v.Options.DNSName == "" {
		return fmt.Errorf("the attestation of %q has %d certificates, or responds to another query",
			v.Options.DNSName, len(received.certificates))
	}
	if err := received.tree.VerifyLeaf(received.index, protocol.HashValue(&received.statement), received.proof); err != nil {
		return err
	}
	chain := make([]*x509.Certificate, len(received.certificates))
	options := v.Options
	options.Intermediates = x509.NewCertPool()
	for index, encoded := range received.certificates {
		var err error
		if chain[index], err = x509.ParseCertificate(encoded); err != nil {
			return err
		} else if index > 0 {
			options.Intermediates.AddCert(chain[index])
		}
	}
	if _, err := chain[0].Verify(options); err != nil {
		return err
	}
	return chain[0].CheckSignature(signatureAlgorithms[chain[0].PublicKeyAlgorithm], received.buildSignedMessage(), received.signature)
}
