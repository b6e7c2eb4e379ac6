package lightclient_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// Under a fast clock, witnesses must confirm that each epoch is open, and it can close before they do.
func TestFastClockGetsABalanceWithEpochsOfSeconds(t *testing.T) {
	const epochDuration, blockInterval, clockOffset = 2 * time.Second, 100 * time.Millisecond, 6 * time.Second
	for _, roundTrip := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond} {
		for delay := time.Duration(0); delay < epochDuration; delay += 100 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // Catch-ups that the test left running time out.
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				f := newFixture(t, ledgertest.Options{EpochDuration: epochDuration, Time: protocol.NewTimestamp(time.Now())})
				go func() {
					for failover.Sleep(ctx, blockInterval) {
						f.shards[0].Update(func(chain *ledgertest.Chain) {
							chain.AppendBlockAt(protocol.NewTimestamp(time.Now()), protocol.Body{})
						})
					}
				}()
				var providers []lightclient.Provider
				for range 3 {
					providers = append(providers, &distantGateway{f.shards[0], roundTrip})
				}
				wallet, err := lightclient.New(lightclient.Config{
					Genesis: f.network.Genesis, Gateways: newGateways(0, providers...),
					Now: func() time.Time { return time.Now().Add(clockOffset) },
				})
				require.NoError(t, err)
				time.Sleep(epochDuration + delay)
				_, err = wallet.GetBalance(ctx, f.newToken(f.owner))
				require.NoError(t, err, "round trip %s, delay %s", roundTrip, delay)
			})
		}
	}
}

// distantGateway delays each request and each response by half of roundTrip.
type distantGateway struct {
	lightclient.Provider
	roundTrip time.Duration
}

func (g *distantGateway) FetchAccount(
	ctx context.Context, token *protocol.ReadToken, height, minHeight uint64,
) (*protocol.AccountView, error) {
	time.Sleep(g.roundTrip / 2)
	defer time.Sleep(g.roundTrip / 2)
	return g.Provider.FetchAccount(ctx, token, height, minHeight)
}

func (g *distantGateway) FetchChain(ctx context.Context, mode protocol.ChainMode, first, last uint64) (*protocol.Chain, error) {
	time.Sleep(g.roundTrip / 2)
	defer time.Sleep(g.roundTrip / 2)
	return g.Provider.FetchChain(ctx, mode, first, last)
}

func (g *distantGateway) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (protocol.Hash, error) {
	time.Sleep(g.roundTrip / 2)
	defer time.Sleep(g.roundTrip / 2)
	return g.Provider.FetchClosingHash(ctx, shard, epoch)
}
