package proxy

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var tagStoredPayment = codec.Tag{Domain: "PK", Version: 1}

type storedPayment client.Payment

func (p *storedPayment) Code(c *codec.Codec) {
	c.Tag(tagStoredPayment)
	p.Recipient.Code(c)
	c.Varint(&p.Amount)
	c.Bytes(&p.Reference, protocol.MaxReferenceBytes)
	c.Varint(&p.Nonce)
	validUntil := protocol.NewTimestamp(p.ValidUntil)
	validUntil.Code(c)
	if c.IsDecoding() {
		p.ValidUntil = validUntil.Time()
	}
}

// KeyStore binds each idempotency key to one payment and nonce, for ever.
type KeyStore struct {
	database *pebble.DB
	calls    singleflight.Group
}

type errorLogger struct{ pebble.Logger }

func (errorLogger) Infof(string, ...any) {}

// OpenKeyStore opens or creates the store in directory.
func OpenKeyStore(fileSystem vfs.FS, directory string) (*KeyStore, error) {
	// The default format is the oldest that Pebble supports, which its next release can drop.
	options := &pebble.Options{FS: fileSystem, Logger: errorLogger{pebble.DefaultLogger}, FormatMajorVersion: pebble.FormatValueSeparation}
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open the idempotency keys in %s: %w", directory, err)
	}
	return &KeyStore{database: database}, nil
}

// Close releases the store. No request may be in progress.
func (s *KeyStore) Close() error { return s.database.Close() }

// loadOrStorePayment returns the payment of key. For a new key it durably stores that of assignPayment.
func (s *KeyStore) loadOrStorePayment(key string, assignPayment func() (*client.Payment, error)) (*client.Payment, error) {
	payment, err, _ := s.calls.Do(key, func() (any, error) {
		encoded, closer, err := s.database.Get([]byte(key))
		if err == nil {
			var stored storedPayment
			return (*client.Payment)(&stored), errors.Join(codec.Decode(slices.Clone(encoded), &stored), closer.Close())
		} else if !errors.Is(err, pebble.ErrNotFound) {
			return nil, err
		}
		assigned, err := assignPayment()
		if err != nil {
			return nil, err
		}
		return assigned, s.database.Set([]byte(key), codec.Encode((*storedPayment)(assigned)), pebble.Sync)
	})
	if err != nil {
		return nil, err
	}
	return payment.(*client.Payment), nil
}
