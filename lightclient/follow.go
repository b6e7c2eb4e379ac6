package lightclient

import (
	"context"
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

const (
	// prefetchLead is how long before a boundary the client requests the next document. Gateways hold
	// such a request until the epoch closes, so the response arrives with the epoch's first receipts.
	prefetchLead = time.Second
	// followRetryDelay separates attempts while a shard's epoch is overdue or its gateways fail.
	followRetryDelay = time.Second
)

// AdoptPeerCommittee moves the checkpoint of peer forward to the stake document that the state of ownShard
// records for it, if the checkpoint's epoch is overdue. This replaces a download of peer's chain.
func (c *Client) AdoptPeerCommittee(ctx context.Context, ownShard, peer protocol.ShardID) error {
	shard, err := c.openShard(peer)
	if err != nil || ownShard == peer || !isOverdue(&shard.getCheckpoint().Document, c.config.Now()) {
		return err
	}
	_, err = Query(ctx, c, ownShard, func(ctx context.Context, source *Gateway) (any, error) {
		proof, err := source.Provider.FetchPeerCommittee(ctx, peer)
		if err != nil {
			return nil, err
		}
		return nil, c.AcceptPeerCommittee(ctx, source, peer, proof)
	})
	return err
}

// AcceptPeerCommittee is AdoptPeerCommittee for a proof that source has already sent.
func (c *Client) AcceptPeerCommittee(
	ctx context.Context, source *Gateway, peer protocol.ShardID, proof *protocol.PeerCommitteeProof,
) error {
	shard, err := c.openShard(peer)
	if err != nil || !isOverdue(&shard.getCheckpoint().Document, c.config.Now()) {
		return err
	}
	if err := proof.VerifyInclusion(peer); err != nil {
		return err
	}
	if err := c.VerifyHeader(ctx, source, &proof.Header); err != nil {
		return err
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.trustDocument(&proof.Document, nil)
}

// FollowShard keeps the checkpoint of shard at the current epoch, so that no result waits for an epoch
// change. It returns when ctx ends or the client halts. Verification does not depend on it.
func (c *Client) FollowShard(ctx context.Context, shard protocol.ShardID) error {
	state, err := c.openShard(shard)
	for ; err == nil && ctx.Err() == nil; err = state.checkHalted() {
		document := &state.getCheckpoint().Document
		// Failures need no handling: the next round repeats the request.
		if isOverdue(document, c.config.Now()) {
			_, _ = c.GetHeader(ctx, shard)
		} else if failover.Sleep(ctx, document.EndsAt.Time().Sub(c.config.Now())-prefetchLead) {
			_, _ = failover.Plan[*Gateway, struct{}]{
				Endpoints: c.gateways.Load().byShard[shard], HedgeDelay: witnessHedgeDelay,
				SendRequest: func(ctx context.Context, source *Gateway) (struct{}, error) {
					return struct{}{}, state.awaitEpoch(ctx, source, document.Epoch+1)
				},
			}.RequestFirst(ctx)
		}
		if state.getCheckpoint().Document.Epoch == document.Epoch {
			failover.Sleep(ctx, followRetryDelay)
		}
	}
	return err
}
