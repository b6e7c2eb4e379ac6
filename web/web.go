// Package web serves the wallet page of a development network. The same directory is the npm package
// of the light client: see README.md.
package web

import (
	"embed"
	"encoding/json"
	"net/http"
	"net/url"

	"github.com/nalora/nalora/client"
)

// WalletPath is the URL path of the page.
const WalletPath = "/wallet/"

// dist is committed, so that "go install" needs no JavaScript toolchain. "npm run build" rewrites it.
//
//go:embed page dist/*.js dist/*.gzip
var files embed.FS

// RegisterWallet adds the page to mux. The page trusts the genesis and gateways of network, and expects
// its faucet on the same server.
func RegisterWallet(mux *http.ServeMux, network *client.Network) {
	policy := "default-src 'self'; img-src data:; script-src 'self' 'wasm-unsafe-eval'; frame-ancestors 'none'; connect-src 'self'"
	for _, gateway := range network.Gateways {
		if parsed, err := url.Parse(gateway.URL); err == nil {
			policy += " " + parsed.Scheme + "://" + parsed.Host
		}
	}
	description := map[string]any{"id": network.ID, "genesis": network.Genesis, "gateways": network.Gateways, "faucet": network.Faucet}
	if network.Witnesses != 0 {
		description["witnesses"] = max(0, network.Witnesses)
	}
	mux.Handle("GET "+WalletPath, http.StripPrefix(WalletPath, http.FileServerFS(files)))
	mux.HandleFunc("GET "+WalletPath+"{$}", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", policy)
		http.ServeFileFS(writer, request, files, "page/index.html")
	})
	mux.HandleFunc("GET "+WalletPath+"network.json", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(description) // Fails only if the browser has disconnected.
	})
}
