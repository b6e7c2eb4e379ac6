package gatewaylist

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	requestTimeout = 10 * time.Second
	maxErrorBytes  = 512
)

// httpClient follows no redirect, so an untrusted gateway cannot send a request to another host.
var httpClient = &http.Client{
	Timeout: requestTimeout, Transport: &http.Transport{DisableKeepAlives: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// FetchList returns the unverified list of the gateway at baseURL, or nil if its sequence number is at most knownSequence.
func FetchList(ctx context.Context, baseURL string, network protocol.NetworkID, knownSequence uint64) (*protocol.GatewayList, error) {
	return sendRequest(ctx, http.MethodGet, fmt.Sprintf("%s?after=%d", buildURL(baseURL, network), knownSequence), nil)
}

// PublishList sends list to the gateway at baseURL.
func PublishList(ctx context.Context, baseURL string, list *protocol.GatewayList) error {
	_, err := sendRequest(ctx, http.MethodPost, buildURL(baseURL, list.Current.Decision.Network), codec.Encode(list))
	return err
}

func buildURL(baseURL string, network protocol.NetworkID) string {
	return strings.TrimSuffix(baseURL, "/") + protocol.GatewayListPath(network)
}

func sendRequest(ctx context.Context, method, url string, body []byte) (*protocol.GatewayList, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	switch response.StatusCode {
	case http.StatusNoContent:
		return nil, nil
	case http.StatusOK:
		list, err := readList(response.Body)
		if err != nil {
			return nil, fmt.Errorf("%s %s: %w", method, url, err)
		}
		return list, nil
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The text is optional.
	return nil, fmt.Errorf("%s %s: status %d: %q", method, url, response.StatusCode, bytes.TrimSpace(text))
}
