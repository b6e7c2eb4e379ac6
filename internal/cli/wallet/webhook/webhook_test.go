package webhook

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// followEntries serves three entries, and fails after each, as a feed does whose gateways refuse it.
func followEntries(ctx context.Context, afterSequence uint64, callbacks client.FeedCallbacks) error {
	if afterSequence == 3 {
		<-ctx.Done()
		return ctx.Err()
	}
	return errors.Join(callbacks.OnEntry(&protocol.Receipt{Kind: protocol.ReceiptCredit, Sequence: afterSequence + 1}), io.EOF)
}

// startSender returns the sender and the function that stops it. No request leaves the process.
func startSender(t *testing.T, cursorPath string, transport transportFunc) (*Sender, func()) {
	secrets, err := ParseSecrets(GenerateSecret() + "\r\n" + GenerateSecret())
	require.NoError(t, err)
	sender := NewSender(Config{
		FollowFeed: followEntries, URL: "http://127.0.0.1/?token=credential", Secrets: secrets, CursorPath: cursorPath,
		Metrics: prometheus.NewRegistry(), ReportError: func(err error) { assert.NotContains(t, err.Error(), "credential") },
		Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
			body, _ := io.ReadAll(request.Body)
			for _, secret := range secrets {
				assert.NoError(t, secret.Verify(body, request.Header), "each attempt has a current timestamp")
			}
			return transport(request)
		}),
	})
	ctx, cancel := context.WithCancel(t.Context())
	hasStopped := make(chan struct{})
	go func() { sender.DeliverEntries(ctx); close(hasStopped) }()
	return sender, func() { cancel(); <-hasStopped }
}

func newResponse(status int, header http.Header) (*http.Response, error) {
	return &http.Response{StatusCode: status, Header: header, Body: http.NoBody}, nil
}

func TestOnlyASuccessAcknowledgesAnEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var messageIDs []string
		var times []time.Time
		sender, stop := startSender(t, filepath.Join(t.TempDir(), "cursor"), func(request *http.Request) (*http.Response, error) {
			switch messageIDs, times = append(messageIDs, request.Header.Get("Webhook-Id")), append(times, time.Now()); len(times) {
			case 1:
				return newResponse(http.StatusFound, http.Header{"Location": {"/login"}})
			case 2:
				return newResponse(http.StatusTooManyRequests, http.Header{"Retry-After": {"600"}})
			case 3:
				<-request.Context().Done()
				return nil, request.Context().Err()
			case 4:
				return newResponse(http.StatusGone, nil)
			}
			return newResponse(http.StatusNoContent, nil)
		})
		time.Sleep(20 * time.Minute)
		stop()
		require.EqualValues(t, 3, sender.delivered.Load())
		require.Len(t, messageIDs, 7)
		for index, id := range messageIDs {
			require.Equal(t, index < 5, id == messageIDs[0])
		}
		require.Positive(t, times[1].Sub(times[0]), "the redirect was not followed")
		require.Equal(t, 10*time.Minute, times[2].Sub(times[1]))
	})
}

func TestOneSenderHoldsTheCursorAndDamageOnlyRepeatsEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cursorPath, requestCount := filepath.Join(t.TempDir(), "cursor"), 0
		accept := func(*http.Request) (*http.Response, error) { requestCount++; return newResponse(http.StatusOK, nil) }
		_, stopFirst := startSender(t, cursorPath, accept)
		synctest.Wait()
		standby, stopStandby := startSender(t, cursorPath, accept)
		time.Sleep(time.Minute)
		require.Zero(t, standby.delivered.Load())
		stopFirst()
		time.Sleep(time.Minute)
		stopStandby()
		require.EqualValues(t, 3, standby.delivered.Load())
		require.Equal(t, 3, requestCount)

		file, err := os.ReadFile(cursorPath)
		require.NoError(t, err)
		file[10] ^= 1
		require.NoError(t, os.WriteFile(cursorPath, file, 0o600))
		_, stop := startSender(t, cursorPath, accept)
		time.Sleep(time.Minute)
		stop()
		require.Equal(t, 6, requestCount)
	})
}

func TestEndpointValidation(t *testing.T) {
	for url, isValid := range map[string]bool{
		"https://shop.example/hook": true, "http://localhost:8080": true, "http://[::1]/": true, "http://10.0.0.7/": true,
		"http://shop.example/": false, "http://192.0.2.1/": false, "shop.example": false, "https:///": false,
	} {
		require.Equal(t, isValid, ValidateURL(url) == nil, url)
	}
	for _, text := range []string{"", "whsec_AAAA", strings.TrimPrefix(GenerateSecret(), secretPrefix), GenerateSecret() + "\nx"} {
		_, err := ParseSecrets(text)
		require.Error(t, err, text)
	}
}
