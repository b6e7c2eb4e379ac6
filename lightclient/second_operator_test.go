package lightclient_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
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
		"a higher header": {height + 1, protocol.Hash{1}, 1}, "a fork": {height, protocol.Hash{1}, 1}, "no statement": {0, headerHash, 1},
	} {
		second := &tipProvider{height: test.height, headerHash: test.headerHash}
		second.Provider = lightclient.Provider(f.shards[0])
		_, err := f.readBalance(t, f.shards[0], second)
		require.NoError(t, err)
		require.Equal(t, test.expectedCount, second.requestCount.Load(), name)
	}
}
