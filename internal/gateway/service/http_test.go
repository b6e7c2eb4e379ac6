package service

import (
	"bytes"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/protocol"
)

// unknownLengthClient sends requests without Content-Length, as gRPC libraries do.
type unknownLengthClient struct{ *http.Client }

func (c unknownLengthClient) Do(request *http.Request) (*http.Response, error) {
	request.ContentLength = -1
	return c.Client.Do(request)
}

func TestOversizeRequestOfUnknownLengthCarriesItsRefusal(t *testing.T) {
	f := newFixture(t)
	for _, options := range [][]connect.ClientOption{nil, {connect.WithGRPC()}, {connect.WithGRPCWeb()}} {
		_, err := api.NewGatewayServiceClient(unknownLengthClient{f.httpClient}, f.url, options...).
			SubmitOne(f.ctx, &api.SubmitOneRequest{Transaction: make([]byte, api.MaxRequestBytes+1024)})
		requireRefusal(t, "TOO_LARGE", err)
	}
}

func TestExpiredDeadlineIsAGatewayTimeout(t *testing.T) {
	f := newFixture(t)
	body, err := protojson.Marshal(&api.GetAccountRequest{Token: f.newToken(1), MinHeight: 100})
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, f.url+api.GatewayServiceGetAccountProcedure, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Connect-Timeout-Ms", "100")
	response, err := f.httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusGatewayTimeout, response.StatusCode)
}

func TestStreamsDisableTheBufferingOfAReverseProxy(t *testing.T) {
	f := newFixture(t)
	stream, err := f.StreamEntries(f.ctx, &api.StreamEntriesRequest{Token: f.newToken(7), Follow: true})
	require.NoError(t, err)
	require.Equal(t, "no", stream.ResponseHeader().Get("X-Accel-Buffering"))
}

func TestCommitWakesOnlyTheFeedsOfItsAccounts(t *testing.T) {
	f := newFixture(t)
	watcher := f.service.accounts
	idle, stopIdle := watcher.watchAccount(f.source.GetAccount(3).Address)
	credited, stopCredited := watcher.watchAccount(f.source.GetAccount(7).Address)
	f.commitTransactions(f.signTransfer(1, 1), f.signTransfer(1, 2))
	require.Equal(t, []int{0, 1}, []int{len(idle), len(credited)})
	stopIdle()
	stopCredited()
	require.Equal(t, map[protocol.Address]map[chan struct{}]struct{}{}, watcher.signals)
}
