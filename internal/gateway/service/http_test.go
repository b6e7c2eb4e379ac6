package service

import (
	"bytes"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/nalora/nalora/api"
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

func TestReflectionRespondsBeforeItsRequestEnds(t *testing.T) {
	f := newFixture(t)
	stream := grpcreflect.NewClient(f.httpClient, f.url, connect.WithGRPC()).NewStream(f.ctx)
	defer stream.Close()
	services, err := stream.ListServices()
	require.NoError(t, err)
	require.EqualValues(t, api.GatewayServiceName, services[0])
	files, err := stream.FileContainingSymbol(services[0])
	require.NoError(t, err)
	require.Equal(t, "nalora/v1/gateway.proto", files[0].GetName())
}

func TestStreamsDisableTheBufferingOfAReverseProxy(t *testing.T) {
	f := newFixture(t)
	stream, err := f.StreamEntries(f.ctx, &api.StreamEntriesRequest{Token: f.newToken(7), Follow: true})
	require.NoError(t, err)
	require.Equal(t, "no", stream.ResponseHeader().Get("X-Accel-Buffering"))
}
