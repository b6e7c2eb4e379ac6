package host

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
)

// adminClient ignores any proxy that the environment names.
var adminClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// callAdmin sends a request to the node's admin endpoint on loopback, and returns the response's body.
func (n *nodeRunner) callAdmin(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, n.node.AdminURL()+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := adminClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if body, err = io.ReadAll(response.Body); err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s: %s: %.200s", method, path, response.Status, body)
	}
	return body, err
}
