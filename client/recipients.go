package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// recipientQueryTimeout bounds each request of CheckRecipients, so that an unreachable shard leaves the caller time to pay.
	recipientQueryTimeout = 10 * time.Second
	maxRecipientQueries   = 4 // Concurrent ones per shard.
)

// RecipientStatus is the result of CheckRecipients for one address.
type RecipientStatus uint8

// Recipient statuses. With any but RecipientReady, ask the payer before you sign.
const (
	RecipientUnchecked RecipientStatus = iota // No gateway of its shard has responded.
	RecipientReady                            // It has an account, and its shard certifies blocks.
	RecipientMissing                          // It has never received money. A payment creates its account, and cannot be returned.
	RecipientStalled                          // It has an account, and a payment is credited only once its shard resumes.
)

// GetName returns "unchecked", "ready", "missing" or "stalled".
func (s RecipientStatus) GetName() string {
	return [...]string{"unchecked", "ready", "missing", "stalled"}[s]
}

// String returns a predicate for a sentence about the recipient.
func (s RecipientStatus) String() string {
	switch s {
	case RecipientReady:
		return "has an account"
	case RecipientMissing:
		return "has never received money"
	case RecipientStalled:
		return "is on a shard that does not certify blocks now"
	default:
		return "could not be checked, because no gateway of its shard responded"
	}
}

// CheckRecipients returns the status of each of recipients. It verifies each shard's newest header. Whether an account exists is a
// gateway's statement without a proof, so use it to warn a payer, and not as evidence. It fails only if ctx ends or the network lacks
// a recipient's shard.
func (c *Client) CheckRecipients(ctx context.Context, recipients []protocol.Address) ([]RecipientStatus, error) {
	indexesByShard := map[protocol.ShardID][]int{}
	for index, recipient := range recipients {
		if err := recipient.Shard.Validate(len(c.network.Genesis.Shards)); err != nil {
			return nil, fmt.Errorf("recipient %s: %w", recipient, err)
		}
		indexesByShard[recipient.Shard] = append(indexesByShard[recipient.Shard], index)
	}
	statuses := make([]RecipientStatus, len(recipients))
	var shardChecks sync.WaitGroup
	for shard, indexes := range indexesByShard {
		shardChecks.Go(func() { c.checkShardRecipients(ctx, shard, recipients, indexes, statuses) })
	}
	shardChecks.Wait()
	if ctx.Err() != nil {
		return nil, fmt.Errorf("check the recipients: %w", context.Cause(ctx))
	}
	return statuses, nil
}

// checkShardRecipients sets the statuses at indexes. After a failed request, the remaining ones stay RecipientUnchecked.
func (c *Client) checkShardRecipients(
	ctx context.Context, shard protocol.ShardID, recipients []protocol.Address, indexes []int, statuses []RecipientStatus,
) {
	headerCtx, cancel := context.WithTimeout(ctx, recipientQueryTimeout)
	defer cancel()
	header, err := c.GetNewestHeader(headerCtx, shard)
	if err != nil {
		return
	}
	existingStatus := RecipientReady
	if c.isHeaderOld(header.Time) {
		existingStatus = RecipientStalled
	}
	queries, ctx := errgroup.WithContext(ctx)
	queries.SetLimit(maxRecipientQueries)
	for chunk := range slices.Chunk(indexes, api.MaxRequestElements) {
		queries.Go(func() error {
			var encoder codec.Codec
			for _, index := range chunk {
				recipients[index].Code(&encoder)
			}
			request := &api.FindAccountsRequest{Addresses: encoder.Buffer(), MinHeight: header.Height}
			exists, err := c.findAccounts(ctx, shard, request, len(chunk))
			for offset, flag := range exists {
				if statuses[chunk[offset]] = RecipientMissing; flag == 1 {
					statuses[chunk[offset]] = existingStatus
				}
			}
			return err
		})
	}
	_ = queries.Wait()
}

func (c *Client) findAccounts(ctx context.Context, shard protocol.ShardID, request *api.FindAccountsRequest, count int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, recipientQueryTimeout)
	defer cancel()
	return lightclient.Query(ctx, c.verifier, shard, func(ctx context.Context, source *lightclient.Gateway) ([]byte, error) {
		response, err := getService(source).FindAccounts(ctx, request)
		if err != nil {
			return nil, convertError(err)
		}
		if len(response.GetExists()) != count {
			return nil, fmt.Errorf("exists has %d bytes, expected %d", len(response.GetExists()), count)
		}
		return response.GetExists(), nil
	})
}
