package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/internal/sdk/keyindex"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	paymentKeyBytes = len(protocol.PaymentKey{})
	// prefetchedKeyPages is the number of pages that are requested ahead, so that round trips do not limit a download.
	prefetchedKeyPages = 2
	// minKeysPerSecond is the rate below which one more gateway is asked for the same keys.
	minKeysPerSecond  = 250_000
	historyIncomplete = api.RefusalCode_REFUSAL_CODE_HISTORY_INCOMPLETE
)

// keyDownload fetches the payment keys that extend start to target. Only the last key shows whether all are true, so
// each gateway that is asked supplies all of them.
type keyDownload struct {
	keys          *keyindex.Index
	account       *Account // It issues a token for each page, because a download can outlast one.
	minHeight     uint64   // The account has all the keys at this height.
	start, target protocol.KeyChain

	receivedCount atomic.Uint64 // From all gateways, since the last check of the rate.
	scheduler     downloadScheduler
}

// fetchFromAny returns the keys of the first gateway that supplies the true ones.
func (d *keyDownload) fetchFromAny(ctx context.Context, connections []*connection) (*keyindex.Builder, error) {
	checkedAt := time.Now()
	return failover.Plan[*lightclient.Gateway, *keyindex.Builder]{
		Endpoints: listSources(connections), HedgeDelay: lightclient.DefaultHedgeDelay,
		IsProgressing: func() bool {
			elapsed := time.Since(checkedAt)
			checkedAt = time.Now()
			return float64(d.receivedCount.Swap(0)) >= minKeysPerSecond*elapsed.Seconds()
		},
		SendRequest: func(ctx context.Context, source *lightclient.Gateway) (*keyindex.Builder, error) {
			builder := d.keys.NewBuilder(d.start, d.target)
			if err := d.fetchPages(ctx, source, builder); err != nil {
				builder.Discard()
				return nil, err
			}
			return builder, nil
		},
	}.RequestFirst(ctx)
}

type keyPage struct {
	keys    []protocol.PaymentKey
	latency time.Duration
	err     error
}

func (d *keyDownload) fetchPages(ctx context.Context, source *lightclient.Gateway, builder *keyindex.Builder) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempt := d.scheduler.addAttempt(d.target.Count - d.start.Count)
	defer d.scheduler.removeAttempt(attempt)
	var requested []chan keyPage
	for nextCount := d.start.Count; nextCount < d.target.Count || len(requested) > 0; {
		for nextCount < d.target.Count && len(requested) <= prefetchedKeyPages && d.scheduler.canRequestPage(attempt) {
			result, afterCount, count := make(chan keyPage, 1), nextCount, min(attempt.pageKeyCount, d.target.Count-nextCount)
			requested, nextCount = append(requested, result), nextCount+count
			go func() {
				startedAt := time.Now()
				keys, err := d.fetchPage(ctx, source, afterCount, int(count))
				result <- keyPage{keys, time.Since(startedAt), err}
			}()
		}
		if len(requested) == 0 {
			if !failover.Sleep(ctx, pausedAttemptInterval) {
				return context.Cause(ctx)
			}
			continue
		}
		page := <-requested[0]
		if requested = requested[1:]; page.err != nil {
			return page.err
		}
		if err := builder.AddKeys(page.keys); err != nil {
			return err
		}
		d.receivedCount.Add(uint64(len(page.keys)))
		d.scheduler.recordPage(attempt, uint64(len(page.keys)), page.latency)
	}
	return nil
}

// fetchPage continues a page that the gateway reads from the archive, in parts.
func (d *keyDownload) fetchPage(
	ctx context.Context, source *lightclient.Gateway, afterCount uint64, count int,
) (keys []protocol.PaymentKey, _ error) {
	for len(keys) < count {
		part, err := repeatWhilePending(ctx, func(recordError func(error) error) ([]protocol.PaymentKey, error) {
			return d.fetchPart(ctx, source, afterCount+uint64(len(keys)), count-len(keys), recordError)
		})
		if err != nil {
			return nil, err
		}
		keys = append(keys, part...)
	}
	return keys, nil
}

// fetchPart returns 1 to count keys. It repeats a request that a busy gateway refused, so that a long download does not start again.
func (d *keyDownload) fetchPart(
	ctx context.Context, source *lightclient.Gateway, afterCount uint64, count int, recordError func(error) error,
) ([]protocol.PaymentKey, error) {
	ctx, cancel := context.WithTimeout(ctx, lightclient.DefaultQueryTimeout)
	defer cancel()
	token, err := d.account.IssueToken(ctx, protocol.ScopeHistory)
	if err != nil {
		return nil, err
	}
	request := &api.ListPaymentKeysRequest{
		Token: codec.Encode(token), AfterCount: afterCount, Count: uint32(count), MinHeight: d.minHeight, AllowShortPage: true,
	}
	return failover.RetryTransient(ctx, func() ([]protocol.PaymentKey, error) {
		response, err := getService(source).ListPaymentKeys(ctx, request)
		if err != nil {
			err = recordError(convertError(err))
			if refusal, isRefusal := errors.AsType[*RefusalError](err); isRefusal && refusal.Code == historyIncomplete {
				refusal.RetryAfter = 0 // A gap does not close within this request's timeout.
			}
			return nil, err
		}
		data := response.GetPaymentKeys()
		if len(data) == 0 || len(data) > count*paymentKeyBytes || len(data)%paymentKeyBytes != 0 {
			return nil, fmt.Errorf("%w: %d bytes for %d payment keys", lightclient.ErrIncomplete, len(data), count)
		}
		keys := make([]protocol.PaymentKey, len(data)/paymentKeyBytes)
		for index := range keys {
			keys[index] = protocol.PaymentKey(data[index*paymentKeyBytes:])
		}
		return keys, nil
	})
}
