package lightclient_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/clienttest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

// tipProvider states a fixed tip.
type tipProvider struct {
	mockProvider
	height     uint64
	headerHash protocol.Hash
}

func (p *tipProvider) FetchTip(context.Context) (uint64, protocol.Hash) {
	return p.height, p.headerHash
}

func TestSecondOperatorProvesTheAccountUnlessItStatesThatItHasNoOtherHeader(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	for range 2 {
		f.shards[0].Update(func(chain *ledgertest.Chain) { chain.AppendBlock(protocol.Body{}) })
	}
	height, headerHash := f.getTip().Height, protocol.HashValue(f.getTip())
	for name, test := range map[string]struct {
		height        uint64
		headerHash    protocol.Hash
		expectedCount int64
	}{
		"the same header": {height, headerHash, 0}, "a lower header": {height - 1, protocol.Hash{1}, 0},
		"a higher header": {height + 1, protocol.Hash{1}, 1}, "a fork": {height, protocol.Hash{1}, 1},
		"no statement": {0, protocol.Hash{}, 1}, "a withheld header": {height - 1, protocol.Hash{}, 1},
	} {
		f.store = &memoryStore{} // The checkpoint is below every stated height.
		second := &tipProvider{height: test.height, headerHash: test.headerHash}
		second.Provider = lightclient.Provider(f.shards[0])
		_, err := f.readBalance(t, f.shards[0], second)
		require.NoError(t, err)
		require.Equal(t, test.expectedCount, second.requestCount.Load(), name)
	}
}

func TestThirdOperatorProvesTheAccountIfTheSecondStatesATipBelowTheCheckpoint(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	appendBlock := func(chain *ledgertest.Chain) { chain.AppendBlock(protocol.Body{}) }
	f.shards[0].Update(appendBlock)
	f.shards[0].CloseEpochs(1, clienttest.Turnover{})
	f.readHonestBalance(t)
	checkpoint := f.loadCheckpoint()
	f.shards[0].Update(appendBlock)
	replayed, err := f.shards[0].FetchAccount(t.Context(), f.newToken(f.owner), checkpoint.Height, 0)
	require.NoError(t, err)
	f.shards[0].Update(appendBlock)
	lagging := &tipProvider{height: checkpoint.Height - 1, headerHash: protocol.Hash{1}}
	require.Positive(t, lagging.height)
	lagging.fetchAccount = func(uint64) (*protocol.AccountView, error) { return nil, errors.New("the gateway is not caught up") }
	source := &mockProvider{fetchAccount: func(uint64) (*protocol.AccountView, error) { return replayed, nil }}
	for range 20 { // The order of the other operators is random.
		f.store.checkpoints.Store(protocol.ShardID(0), codectest.CloneValue(checkpoint))
		balance, err := f.readBalance(t, source, lagging, f.shards[0])
		require.NoError(t, err)
		require.Equal(t, f.getTip().Height, balance.Header.Height)
	}
}
