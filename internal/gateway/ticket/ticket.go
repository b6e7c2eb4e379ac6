// Package ticket seals and opens the tickets of the package datagram, in the format that section 6 of RFC 8915 suggests: the ID of a
// master key, a nonce, and the encrypted keys of the client. A gateway therefore stores nothing per client.
//
// The master keys are independent and random. Each seals for an hour, and is erased when its last ticket has expired.
package ticket

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// RotationInterval keeps a master key far below the 2^32 messages that random nonces permit.
	RotationInterval = time.Hour

	maxKeyAge  = datagram.TicketLifetime + RotationInterval
	maxKeys    = int(maxKeyAge/RotationInterval) + 1
	keyIDBytes = 4
	// contentBytes are the client's keys, the address of its first contact, and the time of that contact.
	contentBytes = 2*len(datagram.Key{}) + 16 + 8
	ticketBytes  = keyIDBytes + 12 + contentBytes + 16
)

var tagKeyFile = codec.Tag{Domain: "UK", Version: 1}

// ErrInvalid means that a ticket is forged, has expired, or is from another gateway.
var ErrInvalid = errors.New("invalid ticket")

// Session is what all renewals of a ticket inherit from its first contact.
type Session struct {
	Origin    netip.Addr // The address whose share pays for the session's requests.
	StartedAt protocol.Timestamp
}

type masterKey struct {
	id        [keyIDBytes]byte
	createdAt protocol.Timestamp
	secret    datagram.Key
	aead      cipher.AEAD
}

func (k *masterKey) Code(c *codec.Codec) {
	c.Fixed(k.id[:])
	k.createdAt.Code(c)
	c.Fixed(k.secret[:])
}

// computeAge also counts the time by which the clock has been set back.
func (k *masterKey) computeAge(now time.Time) time.Duration { return now.Sub(k.createdAt.Time()).Abs() }

// keyList is immutable, and holds the newest key first.
type keyList []masterKey

func (l *keyList) Code(c *codec.Codec) {
	c.Tag(tagKeyFile)
	codec.List(c, (*[]masterKey)(l), maxKeys, (*masterKey).Code)
}

// Keyring holds a gateway's master keys. Only Rotate is not safe for concurrent use with itself.
type Keyring struct {
	path    string
	keys    atomic.Pointer[keyList]
	isSaved bool
}

// Open reads the keys in the file at path, and rotates them. The keyring also works after an error, but the tickets from before
// are then invalid, or its own will be after a restart.
func Open(now time.Time, path string) (*Keyring, error) {
	keys, err := readKeys(path)
	keyring := &Keyring{path: path, isSaved: true}
	keyring.keys.Store(&keys)
	return keyring, errors.Join(err, keyring.Rotate(now))
}

func readKeys(path string) (keys keyList, _ error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if content, isValid := codec.CutChecksum(data); !isValid || codec.Decode(content, &keys) != nil {
		return nil, fmt.Errorf("%s is damaged", path)
	}
	for index := range keys {
		keys[index].aead = keys[index].secret.NewAEAD()
	}
	return keys, nil
}

// Rotate erases the expired keys, adds one if that is due, and saves the file if it has changed or could not be saved before.
func (k *Keyring) Rotate(now time.Time) error {
	previous := *k.keys.Load()
	keys := slices.DeleteFunc(slices.Clone(previous), func(key masterKey) bool { return key.computeAge(now) >= maxKeyAge })
	k.isSaved = k.isSaved && len(keys) == len(previous)
	if len(keys) == 0 || keys[0].computeAge(now) >= RotationInterval {
		added := masterKey{createdAt: protocol.NewTimestamp(now)}
		rand.Read(added.id[:])
		rand.Read(added.secret[:])
		added.aead = added.secret.NewAEAD()
		keys, k.isSaved = append(keyList{added}, keys[:min(len(keys), maxKeys-1)]...), false
	}
	if k.keys.Store(&keys); k.isSaved {
		return nil
	}
	err := atomicfile.WriteBytes(k.path, codec.AppendChecksum(codec.Encode(&keys)), 0o600)
	k.isSaved = err == nil
	return err
}

// IssueGrant returns new keys for a client of session, and their ticket.
func (k *Keyring) IssueGrant(now time.Time, session Session) datagram.Grant {
	keys, master, origin := datagram.GenerateKeys(), &(*k.keys.Load())[0], session.Origin.As16()
	content := make([]byte, 0, contentBytes)
	content = append(append(append(content, keys.Request[:]...), keys.Reply[:]...), origin[:]...)
	content = binary.BigEndian.AppendUint64(content, uint64(session.StartedAt))
	sealed := master.aead.Seal(append(make([]byte, 0, ticketBytes), master.id[:]...), nil, content, master.id[:])
	lifetime := min(max(0, datagram.MaxSessionAge-now.Sub(session.StartedAt.Time())), datagram.TicketLifetime)
	return datagram.Grant{Keys: keys, Ticket: sealed, LifetimeSeconds: uint64(lifetime / time.Second)}
}

// OpenTicket returns the content of a ticket of IssueGrant.
func (k *Keyring) OpenTicket(now time.Time, ticket []byte) (keys datagram.Keys, session Session, _ error) {
	if len(ticket) != ticketBytes {
		return keys, session, ErrInvalid
	}
	masters, id := *k.keys.Load(), [keyIDBytes]byte(ticket)
	for index := range masters {
		if masters[index].id != id {
			continue
		}
		content, err := masters[index].aead.Open(nil, nil, ticket[keyIDBytes:], ticket[:keyIDBytes])
		if err != nil {
			continue
		}
		const keyBytes = len(datagram.Key{})
		session.Origin = netip.AddrFrom16([16]byte(content[2*keyBytes:])).Unmap()
		session.StartedAt = protocol.Timestamp(binary.BigEndian.Uint64(content[2*keyBytes+16:]))
		if now.Sub(session.StartedAt.Time()).Abs() < datagram.MaxSessionAge {
			return datagram.Keys{Request: datagram.Key(content), Reply: datagram.Key(content[keyBytes:])}, session, nil
		}
	}
	return keys, Session{}, ErrInvalid
}
