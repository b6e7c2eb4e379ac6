//go:build external

package page

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

// servePage returns the URL of the page of shard 0. The browser test mocks the gateways that it lists.
func servePage(t *testing.T, genesis *protocol.Genesis, gatewaysPerShard int) string {
	mux := http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	var gateways []client.Gateway
	for shard := range protocol.ShardID(len(genesis.Shards)) {
		for index := range gatewaysPerShard {
			gateways = append(gateways, client.Gateway{Shard: shard, URL: fmt.Sprintf("%s/gateway-%d-%d", server.URL, shard, index)})
		}
	}
	RegisterHandlers(mux, genesis, 0, gateways)
	return server.URL
}

func TestExternalPageWithMockGateways(t *testing.T) {
	genesis := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 16}).Genesis
	genesis.Name = "<img src=x>"
	output, err := exec.CommandContext(t.Context(), "node", "../../../web/test/network_page.js",
		servePage(t, genesis, 2), servePage(t, genesis, 0)).CombinedOutput()
	require.NoError(t, err, "this test needs Chromium and web/node_modules, which `make test-external` fetches:\n%s", output)
}
