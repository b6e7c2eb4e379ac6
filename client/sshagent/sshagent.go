// Package sshagent signs with an Ed25519 key that SSH agents hold, so that the key never enters the paying process.
package sshagent

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/nalora/nalora/protocol"
)

// Signer is a client.Signer. It connects on demand, so it outlasts the restart of an agent.
type Signer struct {
	publicKey    protocol.PublicKey
	sshKey       ssh.PublicKey
	pools        []*connectionPool
	requestCount atomic.Uint64
}

// NewSigner returns the signer of publicKey, which the agent at each of the Unix sockets holds. It uses the agents in turn, and
// skips one that fails. It performs no I/O.
func NewSigner(publicKey protocol.PublicKey, sockets ...string) (*Signer, error) {
	if len(sockets) == 0 {
		return nil, errors.New("expected the socket of at least one SSH agent")
	}
	sshKey, err := ssh.NewPublicKey(ed25519.PublicKey(publicKey[:]))
	if err != nil {
		return nil, err
	}
	signer := &Signer{publicKey: publicKey, sshKey: sshKey}
	for _, socket := range sockets {
		signer.pools = append(signer.pools, newConnectionPool(socket))
	}
	return signer, nil
}

// PublicKey implements client.Signer.
func (s *Signer) PublicKey() protocol.PublicKey { return s.publicKey }

// Sign implements client.Signer. It verifies the agent's signature.
func (s *Signer) Sign(ctx context.Context, message []byte) (signature protocol.Signature, err error) {
	err = s.callAnyAgent(ctx, func(client agent.Agent) error {
		response, err := client.Sign(s.sshKey, message)
		if err != nil {
			return fmt.Errorf("it is locked, lacks the key %s, or declined: %w", ssh.FingerprintSHA256(s.sshKey), err)
		}
		if copy(signature[:], response.Blob); !s.publicKey.Verify(message, &signature) {
			return protocol.ErrInvalidSignature
		}
		return nil
	})
	return signature, err
}

// CheckKey returns nil if one of the agents lists the key. It asks for no signature.
func (s *Signer) CheckKey(ctx context.Context) error {
	return s.callAnyAgent(ctx, func(client agent.Agent) error {
		keys, err := client.List()
		if err == nil && !slices.ContainsFunc(keys, func(key *agent.Key) bool { return slices.Equal(key.Blob, s.sshKey.Marshal()) }) {
			return fmt.Errorf("it is locked, or lacks the key %s", ssh.FingerprintSHA256(s.sshKey))
		}
		return err
	})
}

// Close waits for the requests in progress and closes the connections. A later request connects again.
func (s *Signer) Close() {
	for _, pool := range s.pools {
		pool.closeConnections()
	}
}

func (s *Signer) callAnyAgent(ctx context.Context, sendRequest func(agent.Agent) error) (failures error) {
	firstIndex := s.requestCount.Add(1)
	for offset := range uint64(len(s.pools)) {
		pool := s.pools[(firstIndex+offset)%uint64(len(s.pools))]
		err := pool.callAgent(ctx, sendRequest)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, fmt.Errorf("SSH agent at %s: %w", pool.socket, err))
	}
	return failures
}

// AddKey gives key to the agent at socket, which forgets it after lifetime unless that is 0.
func AddKey(ctx context.Context, socket string, key *protocol.PrivateKey, comment string, lifetime time.Duration) error {
	pool, seed := newConnectionPool(socket), key.Seed()
	defer pool.closeConnections()
	added := agent.AddedKey{
		PrivateKey: ed25519.NewKeyFromSeed(seed[:]), Comment: comment,
		LifetimeSecs: uint32(min(math.Ceil(lifetime.Seconds()), math.MaxInt32)),
	}
	if err := pool.callAgent(ctx, func(client agent.Agent) error { return client.Add(added) }); err != nil {
		return fmt.Errorf("add the key to the SSH agent at %s: %w", socket, err)
	}
	return nil
}

// ParsePublicKey reads an Ed25519 key in the format of OpenSSH's .pub files. Its errors quote nothing from data, which may be a
// private key by mistake.
func ParsePublicKey(data []byte) (protocol.PublicKey, error) {
	key, _, _, rest, err := ssh.ParseAuthorizedKey(data)
	if err != nil {
		return protocol.PublicKey{}, errors.New("expected an OpenSSH public key, as in a .pub file")
	}
	if _, _, _, _, err := ssh.ParseAuthorizedKey(rest); err == nil {
		return protocol.PublicKey{}, errors.New("found several OpenSSH public keys, expected one")
	}
	if key.Type() != ssh.KeyAlgoED25519 {
		return protocol.PublicKey{}, fmt.Errorf("the key has the type %s, expected %s", key.Type(), ssh.KeyAlgoED25519)
	}
	return protocol.PublicKey(key.(ssh.CryptoPublicKey).CryptoPublicKey().(ed25519.PublicKey)), nil
}
