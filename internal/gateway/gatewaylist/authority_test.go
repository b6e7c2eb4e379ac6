package gatewaylist_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/gateway/gatewaylist"
	"github.com/nalora/nalora/protocol"
)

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
