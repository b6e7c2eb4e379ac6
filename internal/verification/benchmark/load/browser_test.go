package load

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/verification/benchmark/authority"
)

func TestEachBrowserSendsHTTP2OverOneConnectionOfItsOwn(t *testing.T) {
	issuer, err := authority.New(1)
	require.NoError(t, err)
	certificatePath, keyPath := filepath.Join(t.TempDir(), "certificate.pem"), filepath.Join(t.TempDir(), "key.pem")
	require.NoError(t, issuer.IssueCertificate("127.0.0.1", certificatePath, keyPath))
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	require.NoError(t, err)
	gateway := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		_, _ = fmt.Fprint(response, request.Proto, " ", request.URL, " ", request.Header.Get("Content-Type"), request.Header.Get("Origin"),
			" ", string(body))
	}))
	gateway.EnableHTTP2, gateway.TLS = true, &tls.Config{Certificates: []tls.Certificate{certificate}}
	gateway.StartTLS()
	defer gateway.Close()
	server := newFetchServer(&client.Network{Gateways: []client.Gateway{{URL: gateway.URL}}}, true)
	defer server.stop()
	var dialCount atomic.Int32
	for range 2 {
		dialPipe, closeBrowser := server.openBrowser(Environment{authority: issuer},
			func(ctx context.Context, _ client.Gateway, address string) (net.Conn, error) {
				dialCount.Add(1)
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			})
		page := http.Client{Transport: &http.Transport{
			DisableKeepAlives: true,
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return dialPipe(ctx, client.Gateway{}, address)
			},
		}}
		for range 3 {
			response, err := page.Post(server.network.Gateways[0].URL+"/pay", "application/connect+proto", strings.NewReader("body"))
			require.NoError(t, err)
			text, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			assert.Equal(t, "HTTP/2.0 /pay?content_type=application%2Fconnect%2Bproto https://wallet.example body", string(text))
		}
		closeBrowser()
	}
	assert.Equal(t, int32(2), dialCount.Load())
}
