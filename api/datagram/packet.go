package datagram

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/nalora/nalora/protocol/codec"
)

const (
	// PacketBytes is the size of every request, and the largest size of a reply's datagram. It fits IPv6's minimum MTU of 1,280.
	PacketBytes = 1232
	// AmplificationFactor times the bytes from an address is what a gateway may send to it before it has echoed an AddressToken.
	AmplificationFactor = 3
	// MaxReplyBytes bounds the encoding of a Reply.
	MaxReplyBytes = maxFragments * fragmentBytes

	maxFragments = 64
	// A datagram starts with its type and its ExchangeID.
	headerBytes = 1 + len(ExchangeID{})
	// sealBytes is the nonce and the tag.
	sealBytes   = 12 + 16
	lengthBytes = 2
	// A fragment starts with its reply's random serial number, its index and the number of fragments.
	serialBytes         = 8
	fragmentHeaderBytes = serialBytes + 2
	fragmentBytes       = PacketBytes - headerBytes - sealBytes - fragmentHeaderBytes
	// maxPartialReplies bounds the replies of which an Assembler holds fragments.
	maxPartialReplies = 4
	// maxCompletedReplies bounds the serial numbers that an Assembler remembers. They cover two hours of a stall.
	maxCompletedReplies = 1024
)

// The first byte of a datagram.
const (
	typeRequest = 0xd1 + iota
	typeReply
	typeRejection
	typeQuery
	typeAttestation
)

var (
	// ErrInvalid means that a datagram is malformed, belongs to another exchange, or is not authentic.
	ErrInvalid = errors.New("invalid datagram")
	// ErrTooLarge means that a request or a reply needs HTTPS.
	ErrTooLarge = errors.New("the message is too large for datagrams")
	// ErrRejected means that the gateway cannot open the ticket.
	ErrRejected = errors.New("the gateway has rejected the ticket")
)

// ExchangeID is random, and names one request with its repetitions and replies.
type ExchangeID [32]byte

// Key is a key of AES-256-GCM.
type Key [32]byte

// NewAEAD returns the cipher of k. It chooses random nonces, and puts them before the ciphertext.
func (k *Key) NewAEAD() cipher.AEAD {
	block, _ := aes.NewCipher(k[:])                // It fails only for another key size.
	aead, _ := cipher.NewGCMWithRandomNonce(block) // It fails only for another cipher.
	return aead
}

// Keys protect the two directions of an exchange.
type Keys struct{ Request, Reply Key }

// GenerateKeys returns random keys.
func GenerateKeys() (keys Keys) {
	var random [2 * len(Key{})]byte
	rand.Read(random[:])
	return Keys{Request: Key(random[:]), Reply: Key(random[len(Key{}):])}
}

// Code implements codec.Value.
func (k *Keys) Code(c *codec.Codec) {
	c.Fixed(k.Request[:])
	c.Fixed(k.Reply[:])
}

func appendHeader(packet []byte, packetType byte, id *ExchangeID) []byte {
	return append(append(packet, packetType), id[:]...)
}

// SealRequest returns the datagram of request.
func SealRequest(grant *Grant, id *ExchangeID, request *Request) ([]byte, error) {
	header := append(append(appendHeader(nil, typeRequest, id), byte(len(grant.Ticket))), grant.Ticket...)
	plaintextBytes := PacketBytes - len(header) - sealBytes
	plaintext := codec.Append(make([]byte, lengthBytes, PacketBytes), request)
	if len(plaintext) > plaintextBytes || len(grant.Ticket) > maxTicketBytes {
		return nil, ErrTooLarge
	}
	binary.BigEndian.PutUint16(plaintext, uint16(len(plaintext)-lengthBytes))
	return grant.Keys.Request.NewAEAD().Seal(append(make([]byte, 0, PacketBytes), header...), nil, plaintext[:plaintextBytes], header), nil
}

// SealedRequest is a request datagram that is not authenticated yet. It aliases that datagram.
type SealedRequest struct {
	ID     ExchangeID
	Ticket []byte

	header, ciphertext []byte
}

// ParseRequest splits a datagram. It does no cryptography, and allocates nothing.
func ParseRequest(packet []byte) (SealedRequest, error) {
	if len(packet) != PacketBytes || packet[0] != typeRequest {
		return SealedRequest{}, ErrInvalid
	}
	end := headerBytes + 1 + int(packet[headerBytes])
	return SealedRequest{
		ID: ExchangeID(packet[1:]), Ticket: packet[headerBytes+1 : end], header: packet[:end], ciphertext: packet[end:],
	}, nil
}

// Open authenticates and decodes the request. It overwrites the ciphertext. The result does not alias the datagram.
func (s *SealedRequest) Open(key *Key) (*Request, error) {
	plaintext, err := key.NewAEAD().Open(s.ciphertext[:0], nil, s.ciphertext, s.header)
	if err != nil {
		return nil, ErrInvalid
	}
	end := lengthBytes + int(binary.BigEndian.Uint16(plaintext))
	if end > len(plaintext) {
		return nil, ErrInvalid
	}
	request := &Request{}
	if err := codec.Decode(bytes.Clone(plaintext[lengthBytes:end]), request); err != nil { // A waiting request keeps no padding.
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return request, nil
}

// FormatRejection returns the response to a request whose ticket the gateway cannot open.
func FormatRejection(id *ExchangeID) []byte { return appendHeader(nil, typeRejection, id) }

var encodingBuffers = sync.Pool{New: func() any { return new([4 * fragmentBytes]byte) }}

// SealReply appends the datagrams of reply to packets. Each but the last has PacketBytes.
func SealReply(packets []byte, key *Key, id *ExchangeID, reply *Reply) ([]byte, error) {
	buffer := encodingBuffers.Get().(*[4 * fragmentBytes]byte)
	defer encodingBuffers.Put(buffer)
	encoded := codec.Append(buffer[fragmentBytes+fragmentHeaderBytes:][:0], reply)
	if len(encoded) > MaxReplyBytes {
		return nil, ErrTooLarge
	}
	count := (len(encoded) + fragmentBytes - 1) / fragmentBytes
	packets = slices.Grow(packets, len(encoded)+count*(PacketBytes-fragmentBytes))
	plaintext := buffer[:fragmentHeaderBytes]
	rand.Read(plaintext[:serialBytes])
	plaintext[serialBytes], plaintext[serialBytes+1] = 0, byte(count)
	aead, header := key.NewAEAD(), appendHeader(make([]byte, 0, headerBytes), typeReply, id)
	for fragment := range slices.Chunk(encoded, fragmentBytes) {
		packets = aead.Seal(append(packets, header...), nil, append(plaintext, fragment...), header)
		plaintext[serialBytes]++
	}
	return packets, nil
}

// Assembler authenticates the datagrams of one exchange, and joins them into replies.
type Assembler struct {
	id        ExchangeID
	aead      cipher.AEAD
	partial   []*partialReply     // Oldest first.
	completed [][serialBytes]byte // The serial numbers of the returned replies, oldest first.
}

type partialReply struct {
	serial       [serialBytes]byte
	fragments    [][]byte
	missingCount int
}

// NewAssembler returns the assembler for the exchange id, whose replies key protects.
func NewAssembler(key *Key, id ExchangeID) *Assembler { return &Assembler{id: id, aead: key.NewAEAD()} }

// AddPacket returns the reply that packet completes, or nil if fragments are missing. A datagram can arrive in any order, and repeatedly.
// One of a completed reply is invalid, because an observer could replay it as a sign that the gateway still replies.
func (a *Assembler) AddPacket(packet []byte) (*Reply, error) {
	switch {
	case len(packet) < headerBytes || len(packet) > PacketBytes || ExchangeID(packet[1:]) != a.id:
		return nil, ErrInvalid
	case packet[0] == typeRejection && len(packet) == headerBytes:
		return nil, ErrRejected
	}
	plaintext, err := a.aead.Open(nil, nil, packet[headerBytes:], packet[:headerBytes])
	if err != nil || packet[0] != typeReply || len(plaintext) <= fragmentHeaderBytes {
		return nil, ErrInvalid
	}
	index, count := int(plaintext[serialBytes]), int(plaintext[serialBytes+1])
	if index >= count || count > maxFragments || slices.Contains(a.completed, [serialBytes]byte(plaintext)) {
		return nil, ErrInvalid
	}
	partial := a.findPartial([serialBytes]byte(plaintext), count)
	if count != len(partial.fragments) {
		return nil, ErrInvalid
	}
	if partial.fragments[index] == nil {
		partial.fragments[index] = plaintext[fragmentHeaderBytes:]
		partial.missingCount--
	}
	if partial.missingCount > 0 {
		return nil, nil //nolint:nilnil // Fragments are missing.
	}
	a.partial = slices.DeleteFunc(a.partial, func(other *partialReply) bool { return other == partial })
	a.completed = append(a.completed[max(0, len(a.completed)+1-maxCompletedReplies):], partial.serial)
	reply := &Reply{}
	if err := codec.Decode(bytes.Join(partial.fragments, nil), reply); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return reply, nil
}

func (a *Assembler) findPartial(serial [serialBytes]byte, count int) *partialReply {
	for _, partial := range a.partial {
		if partial.serial == serial {
			return partial
		}
	}
	added := &partialReply{serial: serial, fragments: make([][]byte, count), missingCount: count}
	a.partial = append(a.partial[max(0, len(a.partial)+1-maxPartialReplies):], added)
	return added
}
