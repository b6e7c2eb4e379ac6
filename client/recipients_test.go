package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func (g *mockGateway) FindAccounts(ctx context.Context, request *api.FindAccountsRequest) (*api.FindAccountsResponse, error) {
	response := &api.FindAccountsResponse{}
	g.runLocked(ctx, func() {
		for encoded := range slices.Chunk(request.GetAddresses(), len(codec.Encode(&protocol.Address{}))) {
			var address protocol.Address
			if codec.Decode(encoded, &address) == nil && g.shard.Chain.State.HasAccount(address) {
				response.Exists = append(response.Exists, 1)
			} else {
				response.Exists = append(response.Exists, 0)
			}
		}
	})
	return response, nil
}

func TestCheckRecipientsReportsMissingAccountsAndStalledShards(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, network *mockNetwork) {
		connected := network.newClient(client.Options{})
		recipients := []protocol.Address{network.GetAccount(0, 1).Address, {Shard: 0}, network.GetAccount(1, 1).Address, {Shard: 1}}
		requireStatuses := func(expected ...client.RecipientStatus) {
			statuses, err := connected.CheckRecipients(t.Context(), slices.Repeat(recipients, api.MaxRequestElements))
			require.NoError(t, err)
			require.Equal(t, slices.Repeat(expected, api.MaxRequestElements), statuses)
		}
		requireStatuses(client.RecipientReady, client.RecipientMissing, client.RecipientReady, client.RecipientMissing)

		network.shards[1].isStalled.Store(true)
		time.Sleep(15 * time.Second)
		requireStatuses(client.RecipientReady, client.RecipientMissing, client.RecipientStalled, client.RecipientMissing)

		for _, gateway := range network.shards[1].gateways {
			gateway.fault.Store(&gatewayFault{isPaused: true})
		}
		requireStatuses(client.RecipientReady, client.RecipientMissing, client.RecipientUnchecked, client.RecipientUnchecked)

		_, err := connected.CheckRecipients(t.Context(), []protocol.Address{{Shard: 99}})
		require.ErrorIs(t, err, protocol.ErrUnknownShard)
	})
}
