package cli_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
)

// startVersion1Proxies puts the changelog's reverse proxy for wallets of version 1 before each gateway. It returns the path of a
// network file that lists the proxies.
func (s *terminal) startVersion1Proxies() string {
	path := s.joinPath("net", "network.toml")
	network, err := client.LoadNetwork(path)
	require.NoError(s.t, err)
	content, err := os.ReadFile(path)
	require.NoError(s.t, err)
	var replacements []string
	for _, gateway := range network.Gateways {
		target, err := url.Parse(gateway.URL)
		require.NoError(s.t, err)
		server := httptest.NewUnstartedServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(target)
			request.Out.URL.Path = strings.Replace(request.In.URL.Path, "/v1/shards/", "/v1/networks/"+network.ID.String()+"/shards/", 1)
		}})
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetHTTP1(true)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		s.t.Cleanup(server.Close)
		replacements = append(replacements, gateway.URL, server.URL)
	}
	s.writeFile("net/proxied.toml", strings.NewReplacer(replacements...).Replace(string(content)))
	return s.joinPath("net", "proxied.toml")
}
