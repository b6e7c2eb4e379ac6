// Package web serves the wallet page of a development network. The same directory is the npm package
// of the light client: see README.md.
package web

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzhttp"

	"github.com/nalora/nalora/client"
)

// WalletPath is the URL path of the page.
const WalletPath = "/wallet/"

// dist is committed, so that "go install" needs no JavaScript toolchain. "npm run build" rewrites it.
//
//go:embed dist/*.html dist/*.css dist/*.js dist/*.xz
var files embed.FS

// RegisterWallet adds the page to mux. The page trusts the genesis and gateways of network, and expects
// its faucet on the same server.
func RegisterWallet(mux *http.ServeMux, network *client.Network) {
	policy := "default-src 'self'; img-src data:; script-src 'self' 'wasm-unsafe-eval'; frame-ancestors 'none'; form-action 'none'; " +
		"connect-src 'self' https:" // The union's gateway list can name any host.
	if slices.ContainsFunc(network.Gateways, func(gateway client.Gateway) bool { return strings.HasPrefix(gateway.URL, "http:") }) {
		policy += " http:"
	}
	description := map[string]any{"id": network.ID, "genesis": network.Genesis, "gateways": network.Gateways, "faucet": network.Faucet}
	description["gatewayList"], description["pinGateways"] = network.GatewayList, network.PinGateways
	if network.Witnesses != 0 {
		description["witnesses"] = max(0, network.Witnesses)
	}
	handlePath := func(pattern string, handler http.HandlerFunc) {
		mux.Handle("GET "+WalletPath+pattern, gzhttp.GzipHandler(handler))
	}
	handlePath("{$}", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", policy)
		serveFile(writer, request, "page.html")
	})
	// A service worker controls only its own directory.
	handlePath("worker.js", func(writer http.ResponseWriter, request *http.Request) { serveFile(writer, request, "page_worker.js") })
	handlePath("dist/{name}", func(writer http.ResponseWriter, request *http.Request) {
		serveFile(writer, request, request.PathValue("name"))
	})
	handlePath("network.json", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(description) // Fails only if the browser has disconnected.
	})
}

// serveFile lets browsers keep a file for ever if its name has a hyphen, which build.js puts before a hash.
func serveFile(writer http.ResponseWriter, request *http.Request, name string) {
	filePath, header := path.Join("dist", name), writer.Header()
	header.Set("Cache-Control", "no-cache")
	if _, err := fs.Stat(files, filePath); err == nil && strings.Contains(name, "-") {
		header.Set("Cache-Control", "public, max-age=31536000, immutable")
		header.Set("ETag", strconv.Quote(name)) // With it, a browser resumes an interrupted download.
	}
	if path.Ext(name) == ".xz" {
		header.Set("Content-Type", "application/x-xz")
		header.Set(gzhttp.HeaderNoCompression, "1")
	}
	http.ServeFileFS(writer, request, files, filePath)
}
