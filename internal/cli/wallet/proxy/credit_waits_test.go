package proxy

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

func TestStalledDestinationHoldsAQuarterOfTheSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waits creditWaits
		startWait := func(parent context.Context, destination protocol.ShardID) context.Context {
			ctx, onDebited := waits.limitWait(parent)
			onDebited(client.Result{Receipt: &protocol.Receipt{Counterparty: protocol.Address{Shard: destination}}})
			return ctx
		}
		stallCtx, endStall := context.WithCancel(t.Context())
		var requests []context.Context
		for range maxConcurrentRequests {
			requests = append(requests, startWait(stallCtx, 1))
		}
		hasEnded := func(ctx context.Context) bool { return ctx.Err() != nil }
		require.False(t, slices.ContainsFunc(requests, hasEnded))
		time.Sleep(creditOverdueDelay + time.Millisecond)
		require.Len(t, slices.DeleteFunc(requests, hasEnded), maxConcurrentRequests/4)
		require.Error(t, startWait(stallCtx, 1).Err())
		require.NoError(t, startWait(stallCtx, 2).Err())
		endStall()
		synctest.Wait()
		require.NoError(t, startWait(t.Context(), 1).Err())
	})
}
