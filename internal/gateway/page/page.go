// Package page serves the live network page. The browser polls GetStatus of every listed gateway, so
// the page shows only public data, and viewers cost a gateway no outbound requests.
package page

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// The script is type-checked from its JSDoc annotations, so the embedded files need no build step.
//
//go:embed static
var staticFiles embed.FS

// contentSecurityPolicy admits only the page's own script and style. Gateways can be on any origin.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; connect-src *"

// manifest tells the page which gateways to poll.
type manifest struct {
	Name      string             `json:"name"`
	NetworkID protocol.NetworkID `json:"networkId"`
	Shards    []shardSources     `json:"shards"`
}

type shardSources struct {
	Shard protocol.ShardID `json:"shard"`
	URLs  []string         `json:"urls"` // The empty URL is the gateway that served the page.
}

// RegisterHandlers adds the page of a gateway of ownShard to mux. It also shows the shards of gateways.
func RegisterHandlers(mux *http.ServeMux, genesis *protocol.Genesis, ownShard protocol.ShardID, gateways []client.Gateway) {
	urlsByShard := map[protocol.ShardID][]string{ownShard: {""}}
	for _, gateway := range gateways {
		urlsByShard[gateway.Shard] = append(urlsByShard[gateway.Shard], gateway.URL)
	}
	content := manifest{Name: genesis.Name, NetworkID: genesis.ComputeNetworkID()}
	for shard := range protocol.ShardID(len(genesis.Shards)) {
		content.Shards = append(content.Shards, shardSources{shard, append([]string{}, urlsByShard[shard]...)})
	}
	mux.HandleFunc("GET /page/manifest.json", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(content) // Fails only if the client has disconnected.
	})
	files, _ := fs.Sub(staticFiles, "static") // Fails only for an invalid path.
	mux.Handle("GET /page/", http.StripPrefix("/page", http.FileServerFS(files)))
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		http.ServeFileFS(writer, request, files, "network.html")
	})
}
