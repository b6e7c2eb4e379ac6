package lightclient_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/clienttest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

type overloadError struct{}

func (overloadError) Error() string                { return "overloaded" }
func (overloadError) GetRetryAfter() time.Duration { return 500 * time.Millisecond }

// busyWitness refuses requests for a closing hash until availableAt.
type busyWitness struct {
	lightclient.Provider
	availableAt  time.Time
	requestCount atomic.Int64
}

func (w *busyWitness) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (protocol.Hash, error) {
	if w.requestCount.Add(1); time.Now().Before(w.availableAt) {
		return protocol.Hash{}, overloadError{}
	}
	return w.Provider.FetchClosingHash(ctx, shard, epoch)
}

func TestReceiptOutlastsAnOverloadedWitnessAndKeepsItsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, ledgertest.Options{})
		shard := f.shards[0]
		shard.CloseEpochs(2, clienttest.Turnover{})
		var proof *protocol.ReceiptProof
		shard.Update(func(chain *ledgertest.Chain) {
			result := chain.AppendTransactions(chain.SignTransfer(chain.GetAccount(2), f.owner.Address, 500))
			proof = chain.ProveReceipts(result.Version.Header.Height, 0)
		})
		source, idle := &mockProvider{Provider: shard}, &busyWitness{Provider: shard}
		busy := &busyWitness{Provider: shard, availableAt: time.Now().Add(time.Minute)}
		gateways := newGateways(0, source, idle, busy)
		require.NoError(t, f.newClient(t, gateways).AwaitReceipts(t.Context(), gateways[0], proof, f.getTip().Time.Time()))
		require.Equal(t, []int64{1, 1}, []int64{source.chainCount.Load(), idle.requestCount.Load()})
		require.Less(t, busy.requestCount.Load(), int64(60))
	})
}
