// Package sshagent signs with an Ed25519 key that SSH agents hold, so that the key never enters the paying process.
package sshagent

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

// Signer is a client.Signer. It connects on demand, so it outlasts the restart of an agent.
type Signer struct {
	publicKey protocol.PublicKey
	sshKey    ssh.PublicKey
	pools     []*connectionPool
}

// NewSigner returns the signer of publicKey, which the agent at each of the Unix sockets holds. It spreads requests over
// the agents, and avoids one that fails or does not respond. It performs no I/O.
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
func (s *Signer) Sign(ctx context.Context, message []byte) (protocol.Signature, error) {
	return callAnyAgent(ctx, s.pools, func(client agent.Agent) (signature protocol.Signature, _ error) {
		response, err := client.Sign(s.sshKey, message)
		if err != nil {
			return signature, fmt.Errorf("it is locked, lacks the key %s, or declined: %w", ssh.FingerprintSHA256(s.sshKey), err)
		}
		if copy(signature[:], response.Blob); !s.publicKey.Verify(message, &signature) {
			return signature, protocol.ErrInvalidSignature
		}
		return signature, nil
	})
}

// CheckKey returns nil if one of the agents lists the key. It asks for no signature.
func (s *Signer) CheckKey(ctx context.Context) error {
	_, err := callAnyAgent(ctx, s.pools, func(client agent.Agent) ([]*agent.Key, error) {
		keys, err := client.List()
		if err == nil && !slices.ContainsFunc(keys, func(key *agent.Key) bool { return slices.Equal(key.Blob, s.sshKey.Marshal()) }) {
			return nil, fmt.Errorf("it is locked, or lacks the key %s", ssh.FingerprintSHA256(s.sshKey))
		}
		return keys, err
	})
	return err
}

// Close waits for the requests in progress and closes the connections. A later request connects again.
func (s *Signer) Close() {
	for _, pool := range s.pools {
		pool.closeConnections()
	}
}

// callAnyAgent can run sendRequest at several agents concurrently.
func callAnyAgent[T any](ctx context.Context, pools []*connectionPool, sendRequest func(agent.Agent) (T, error)) (T, error) {
	return failover.Plan[*connectionPool, T]{
		Endpoints: pools, HedgeDelay: hedgeDelay,
		SendRequest: func(ctx context.Context, pool *connectionPool) (response T, err error) {
			err = pool.callAgent(ctx, func(client agent.Agent) (err error) {
				response, err = sendRequest(client)
				return err
			})
			return response, err
		},
	}.RequestFirst(ctx)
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
