//go:build external

package page

import (
	"cmp"
	"context"
	"html"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

// fixedStatus is a gateway that answers only GetStatus.
type fixedStatus struct {
	api.UnimplementedGatewayServiceHandler
	status *api.GetStatusResponse
}

func (g fixedStatus) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	return g.status, nil
}

func serveStatus(t *testing.T, status *api.GetStatusResponse) (*http.ServeMux, string) {
	mux := http.NewServeMux()
	mux.Handle(api.NewGatewayServiceHandler(fixedStatus{status: status}))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		mux.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return mux, server.URL
}

// renderDocument returns the document at url after its scripts have run for three seconds of virtual time.
func renderDocument(t *testing.T, url string) string {
	arguments := []string{
		"--headless", "--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--user-data-dir=" + t.TempDir(), "--virtual-time-budget=3000", "--dump-dom",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium does not start as root otherwise.
	}
	output, err := exec.CommandContext(t.Context(), cmp.Or(os.Getenv("CHROMIUM"), "chromium"), append(arguments, url)...).Output()
	require.NoError(t, err, "this test needs Chromium, which `make test-external` fetches")
	return string(output)
}

func listRows(document string) (rows [][]string) {
	for _, row := range regexp.MustCompile(`<tr class.*?</tr>`).FindAllString(document, -1) {
		var cells []string
		for _, text := range regexp.MustCompile(`>([^<]+)</td>`).FindAllStringSubmatch(row, -1) {
			cells = append(cells, html.UnescapeString(text[1]))
		}
		rows = append(rows, cells)
	}
	return rows
}

func TestExternalPageShowsCertifyingStalledAndUnreachableShards(t *testing.T) {
	const nowMicros = 100_000_000
	genesis := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 6}).Genesis
	genesis.Name = "<img src=x>"
	newStatus := func(shard uint32, height uint64, ageMicros int64, channels ...*api.ChannelSummary) *api.GetStatusResponse {
		return &api.GetStatusResponse{
			NetworkId:     genesis.ComputeNetworkID().String(),
			Header:        &api.HeaderSummary{Shard: shard, Epoch: 7, Height: height, TimeUs: nowMicros - ageMicros},
			NowUs:         nowMicros,
			EpochEndsAtUs: nowMicros + 7200e6,
			TotalStake:    100,
			OnlineStake:   100,
			Channels:      channels,
		}
	}
	own := newStatus(0, 1234, 200_000, &api.ChannelSummary{PeerShard: 1, OutboxSize: 9000, Acknowledged: 400},
		&api.ChannelSummary{PeerShard: 3, OutboxSize: 5, Acknowledged: 2})
	own.TransactionsPerSecond, own.LatencyP50Ms, own.LatencyP99Ms = 1560, 80, 140
	stalled := newStatus(1, 50, 17_000_000, &api.ChannelSummary{InboxSize: 500})
	stalled.OnlineStake = 65
	aheadOfClock, cutOff := newStatus(4, 90, -3600e6), newStatus(5, 20, 60_000_000)
	aheadOfClock.Conditions = []*api.Condition{{Code: "stalled", Severity: "stall"}}
	cutOff.Conditions = []*api.Condition{{Code: "cut_off", Severity: "unready"}}
	mux, pageURL := serveStatus(t, own)
	var gateways []client.Gateway
	// Shard 2 has a lagging and a current gateway. The gateway listed for shard 3 follows another shard.
	for _, status := range []*api.GetStatusResponse{stalled, newStatus(2, 10, 60_000_000), newStatus(2, 70, 0), aheadOfClock, cutOff} {
		_, url := serveStatus(t, status)
		gateways = append(gateways, client.Gateway{Shard: protocol.ShardID(status.GetHeader().GetShard()), URL: url})
	}
	RegisterHandlers(mux, genesis, 0, append(gateways, client.Gateway{Shard: 3, URL: pageURL}))

	document := renderDocument(t, pageURL)
	require.Equal(t, [][]string{
		{"0", "certifying", "100.0%", "0.2 s ago", "1,234", "7", "2.0 h", "1,560", "80 / 140", "0"},
		{"1", "stalled", "65.0%", "17.0 s ago", "50", "7", "2.0 h", "0", "–", "8,500"},
		{"2", "certifying", "100.0%", "0.0 s ago", "70", "7", "2.0 h", "0", "–", "0"},
		{"3", "unreachable", "–", "–", "–", "–", "–", "–", "–", "3"},
		{"4", "stalled", "100.0%", "0.0 s ago", "90", "7", "2.0 h", "0", "–", "0"},
		{"5", "unreachable", "–", "–", "–", "–", "–", "–", "–", "0"},
	}, listRows(document))
	require.Contains(t, document, "2 of 6 shards certifying; stalled: shard 1, 4; unreachable: shard 3, 5")
	require.Contains(t, document, `id="backlog-value" class="figure">8,503<`)
	require.Contains(t, document, "&lt;img src=x&gt;", "the network's name stays text")
}
