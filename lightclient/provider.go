package lightclient

import (
	"context"
	"sync/atomic"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

// Provider fetches unverified data from one gateway. Its methods are called concurrently. If an error
// has a method GetRetryAfter() time.Duration with a positive result, the request may be repeated.
type Provider interface {
	// FetchHeader returns the newest certified header of the gateway's shard.
	FetchHeader(ctx context.Context) (*protocol.CertifiedHeader, error)
	// FetchChain returns the chain between two stake documents of the gateway's shard. If the epoch before
	// lastEpoch is the current one, the gateway waits a short time for it to close.
	FetchChain(ctx context.Context, mode protocol.ChainMode, firstEpoch, lastEpoch uint64) (*protocol.Chain, error)
	// FetchClosingHash returns the hash of the header that closed epoch on shard. It does not wait. The error is
	// ErrEpochOpen only if the gateway itself states that epoch is its current one.
	FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (protocol.Hash, error)
	// FetchAccount returns the account of token under a header no lower than minHeight.
	FetchAccount(ctx context.Context, token *protocol.ReadToken, checkpointHeight, minHeight uint64) (*protocol.AccountView, error)
	// FetchPeerCommittee returns the stake document that the gateway's shard records for peer.
	FetchPeerCommittee(ctx context.Context, peer protocol.ShardID) (*protocol.PeerCommitteeProof, error)
}

// TipProvider is an optional extension of Provider, for a gateway that can state its newest header more cheaply than it proves an account.
type TipProvider interface {
	// FetchTip returns the gateway's own statement. headerHash is zero without one, or if FetchAccount would refuse that header.
	FetchTip(ctx context.Context) (height uint64, headerHash protocol.Hash)
}

// Gateway is a source of data and a witness. Its fields come from the application's configuration
// or from a list that the union has signed, never from a server's claim or from the chain.
type Gateway struct {
	Name     string // Identifies the gateway in errors.
	Operator string // Gateways of one operator count as one witness.
	Shard    protocol.ShardID
	Provider Provider

	health        failover.Health
	hasConflicted atomic.Bool
	confirmation  atomic.Pointer[confirmation] // Its newest as a witness.
	catchUp       *catchUp                     // The running catch-up from this gateway. The mutex of its shard guards it.
}

// GetHealth returns the record of the gateway's failed requests.
func (g *Gateway) GetHealth() *failover.Health { return &g.health }

func (g *Gateway) String() string { return g.Name }
