package gatewaylist_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/gateway/gatewaylist"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestGatewayThatMissedAListTakesTheHandoverFromTwoOperators(t *testing.T) {
	for _, operators := range [][]string{{"first", "first"}, {"first", "second"}} {
		ledger := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 1})
		current := &protocol.Union{Threshold: 1, Keys: []protocol.PublicKey{ledger.DeriveKey("current union").PublicKey()}}
		gateways := protocol.Gateways{{URL: "https://other.invalid", Operator: "other"}}
		handover := protocol.NewGatewayList(ledger.ID, protocol.NewGatewayList(ledger.ID, nil, gateways, nil), gateways, current)
		handover.Approve(ledger.UnionKeys[0])
		handover.Approve(ledger.UnionKeys[1])
		var configured []client.Gateway
		for _, operator := range operators {
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				_, _ = writer.Write(codec.Encode(handover))
			}))
			defer server.Close()
			configured = append(configured, client.Gateway{URL: server.URL, Operator: operator})
		}
		network, err := client.NewNetwork(ledger.Genesis, configured)
		require.NoError(t, err)
		isAdopted := false
		holder := gatewaylist.Open(gatewaylist.Config{
			Network: network, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
			OnChange: func(*protocol.GatewayList) { isAdopted = true }, GetUnion: func() *protocol.Union { return current },
		})
		for _, gateway := range configured {
			require.False(t, isAdopted)
			_ = holder.PollGateway(t.Context(), gateway)
		}
		require.Equal(t, operators[0] != operators[1], isAdopted)
		if isAdopted { // The first poll asks the other gateways at once.
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			gatewaylist.Open(gatewaylist.Config{
				Network: network, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
				OnChange: func(*protocol.GatewayList) { cancel() }, GetUnion: func() *protocol.Union { return current },
			}).PollGateways(ctx)
			require.ErrorIs(t, ctx.Err(), context.Canceled)
		}
	}
}

func TestRetiredUnionKeysCanOnlyHandOver(t *testing.T) {
	ledger, mux := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 1}), http.NewServeMux()
	server := httptest.NewServer(mux)
	defer server.Close()
	network, err := client.NewNetwork(ledger.Genesis, []client.Gateway{{URL: server.URL, Operator: "operator"}})
	require.NoError(t, err)
	currentKey, thiefKey := ledger.DeriveKey("current union"), ledger.DeriveKey("thief")
	current := &protocol.Union{Threshold: 1, Keys: []protocol.PublicKey{currentKey.PublicKey()}}
	gatewaylist.Open(gatewaylist.Config{
		Network: network, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler), OnChange: func(*protocol.GatewayList) {},
		GetUnion: func() *protocol.Union { return current },
	}).RegisterHandlers(mux)
	signList := func(
		previous *protocol.GatewayList, gateways protocol.Gateways, next *protocol.Union, keys ...*protocol.PrivateKey,
	) *protocol.GatewayList {
		list := protocol.NewGatewayList(network.ID, previous, gateways, next)
		for _, key := range keys {
			list.Approve(key)
		}
		return list
	}
	others, retiredKeys := protocol.Gateways{{URL: "https://other.invalid", Operator: "other"}}, ledger.UnionKeys[:2]
	thieves := &protocol.Union{Threshold: 1, Keys: []protocol.PublicKey{thiefKey.PublicKey()}}
	takeover := signList(nil, network.Gateways, thieves, retiredKeys...)
	for _, list := range []*protocol.GatewayList{
		signList(nil, others, nil, retiredKeys...), signList(nil, others, current, retiredKeys...), takeover,
		signList(takeover, others, nil, thiefKey),
	} {
		require.ErrorContains(t, gatewaylist.PublishList(t.Context(), server.URL, list), "a resolution has replaced the union keys")
	}
	handover := signList(nil, network.Gateways, current, retiredKeys...)
	require.NoError(t, gatewaylist.PublishList(t.Context(), server.URL, handover))
	require.NoError(t, gatewaylist.PublishList(t.Context(), server.URL, signList(handover, others, nil, currentKey)))
}
