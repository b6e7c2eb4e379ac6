package gatewaylist_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/gateway/gatewaylist"
	"github.com/nalora/nalora/protocol"
)

func TestGatewayWithADamagedListObtainsItFromAnother(t *testing.T) {
	ledger := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 1})
	mux := http.NewServeMux()
	server := httptest.NewServer(mux)
	defer server.Close()
	network, err := client.NewNetwork(ledger.Genesis, []client.Gateway{{URL: server.URL, Operator: "operator"}})
	require.NoError(t, err)
	openHolder := func(directory string, onChange func(*protocol.GatewayList)) *gatewaylist.Holder {
		return gatewaylist.Open(gatewaylist.Config{
			Network: network, Directory: directory, Logger: slog.New(slog.DiscardHandler), OnChange: onChange,
		})
	}
	missingDirectory := filepath.Join(t.TempDir(), "data")
	openHolder(missingDirectory, func(*protocol.GatewayList) {}).RegisterHandlers(mux)
	list := protocol.NewGatewayList(network.ID, nil, network.Gateways, nil)
	list.Approve(ledger.UnionKeys[0])
	list.Approve(ledger.UnionKeys[1])
	for range 2 {
		require.ErrorContains(t, gatewaylist.PublishList(t.Context(), server.URL, list), "is not saved")
	}
	require.NoError(t, os.Mkdir(missingDirectory, 0o700))
	require.NoError(t, gatewaylist.PublishList(t.Context(), server.URL, list))
	require.FileExists(t, filepath.Join(missingDirectory, "gateways.list"))

	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "gateways.list"), []byte("damaged"), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	openHolder(directory, func(*protocol.GatewayList) { cancel() }).PollGateways(ctx)
	var reloaded *protocol.GatewayList
	openHolder(directory, func(adopted *protocol.GatewayList) { reloaded = adopted })
	require.Equal(t, list.Current, reloaded.Current)

	for expected, body := range map[string]string{"exceeds": strings.Repeat("x", protocol.MaxGatewayListBytes+1), "malformed": "x"} {
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, httptest.NewRequestWithContext(
			t.Context(), http.MethodPost, protocol.GatewayListPath(network.ID), strings.NewReader(body)))
		require.Equal(t, http.StatusBadRequest, response.Code)
		require.Contains(t, response.Body.String(), expected)
	}
}
