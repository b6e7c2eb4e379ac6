package lightclient

import (
	"context"
	"fmt"
	"time"

	"github.com/nalora/nalora/protocol"
)

// stallRetirementGrace is how long stall proofs are accepted after the end of their epoch, or after witnesses have last confirmed
// that it is open. A stalled shard cannot close its epoch, and a false proof only delays, so it far exceeds retirementGrace.
const stallRetirementGrace = 5 * time.Minute

// VerifyStall checks that proof shows a current stall of the shard of source, and returns the time until it expires.
// If proof is from a later epoch than the checkpoint, it first catches up through source.
func (c *Client) VerifyStall(ctx context.Context, source *Gateway, proof *protocol.StallProof) (time.Duration, error) {
	shard, err := c.openShard(source.Shard)
	if err == nil && proof.Epoch > shard.getCheckpoint().Document.Epoch {
		err = shard.awaitEpoch(ctx, source, proof.Epoch)
	}
	if err != nil {
		return 0, err
	}
	shard.mutex.Lock()
	document, highestHeight, openUntil := &shard.getCheckpoint().Document, shard.highestHeight, shard.openUntil
	shard.mutex.Unlock()
	if proof.Height < highestHeight {
		return 0, fmt.Errorf("%w: stall proof has height %d, expected at least %d", ErrBehind, proof.Height, highestHeight)
	}
	if graceStart := c.config.Now().Add(-stallRetirementGrace); isOverdue(document, graceStart) && graceStart.After(openUntil) {
		if err := shard.confirmOpenEpoch(ctx, source, document.Epoch); err != nil {
			return 0, err
		}
	}
	// The witnesses may have moved the checkpoint to a later epoch.
	return proof.Verify(c.config.Network, &shard.getCheckpoint().Document, c.config.Now())
}
