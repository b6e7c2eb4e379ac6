//go:build external

package lightclient_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/clienttest"
	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

func TestKnownIssueForkOutrunsSlowWitness(t *testing.T) {
	runWithHistory(t, "round trip of 2 s", func(t *testing.T, f *forkFixture) {
		faulty := evasiveGateway{f.newLongFork(t, trueEpochCount), trueEpochCount}
		honest := &mockProvider{Provider: f.shards[0], roundTrip: 2 * time.Second}
		assert.Error(knownissue.ExpectFailure(t), f.verifyTip(t, newGateways(0, faulty, honest, faulty, faulty)))
	})
}

func TestKnownIssueOneOfThreeOperatorsDown(t *testing.T) {
	runAfterSleep(t, func(t *testing.T, f *fixture) {
		_, err := f.readBalance(t, f.shards[0], f.shards[0], newSilentProvider())
		assert.NotErrorIs(knownissue.ExpectFailure(t), err, lightclient.ErrUnconfirmed)
	})
}

// recentClosings knows the closing hashes from firstEpoch on. A gateway keeps those of the last four epochs of another shard.
type recentClosings struct {
	lightclient.Provider
	firstEpoch uint64
}

func (r recentClosings) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (protocol.Hash, error) {
	if epoch < r.firstEpoch {
		return protocol.Hash{}, errors.New("the epoch is too old")
	}
	return r.Provider.FetchClosingHash(ctx, shard, epoch)
}

func TestKnownIssueSleepingWalletLacksWitnesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // Catch-ups that the test left running time out.
		wakeAfter := func(epochCount uint64) error {
			f := newFixture(t, ledgertest.Options{})
			f.mode = protocol.ChainStrict
			f.shards[0].CloseEpochs(int(epochCount), clienttest.Turnover{})
			foreign := foreignGateway{f.shards[1], recentClosings{f.shards[0], epochCount - 4}}
			gateways := append(newGateways(0, f.shards[0], f.shards[0], newSilentProvider()), newGateways(1, foreign, foreign, foreign)...)
			_, err := f.newClient(t, gateways).GetBalance(t.Context(), f.newToken(f.owner))
			return err
		}
		require.NoError(t, wakeAfter(40))
		assert.NoError(knownissue.ExpectFailure(t), wakeAfter(protocol.ChainStrict.PageEpochs()+40))
	})
}
