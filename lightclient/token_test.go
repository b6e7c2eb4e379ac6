package lightclient_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

func TestGatewayCannotConfirmAnUnrecordedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, ledgertest.Options{})
		f.shards[0].Update(func(chain *ledgertest.Chain) { chain.AppendTransactions() })
		permissive := &mockProvider{Provider: f.shards[0], fetchAccount: func(checkpointHeight uint64) (*protocol.AccountView, error) {
			return f.shards[0].FetchAccount(t.Context(), f.newToken(f.owner), checkpointHeight, 0)
		}}
		stranger := ledgertest.Account{Address: f.owner.Address, Key: f.network.DeriveKey("stranger")}
		_, err := f.newClient(t, newGateways(0, permissive, permissive, permissive)).GetBalance(t.Context(), f.newToken(stranger))
		require.ErrorIs(t, err, protocol.ErrInvalidToken)
	})
}
