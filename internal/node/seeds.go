package node

import (
	"fmt"
	"net/http"
	"slices"
)

// serveSeeds writes the current addresses of the other members and candidates of this node's shard, as the seeds of a
// configuration file.
func (n *Node) serveSeeds(writer http.ResponseWriter, _ *http.Request) {
	var entries []string
	for id, route := range n.Network.GetRoutes() {
		if route.KeepControlOpen && !route.IsRelayOnly && len(route.Addresses) > 0 {
			entries = append(entries, fmt.Sprintf("[[seeds]]\nnode_key = %q\naddress = %q\n", id, route.Addresses[0]))
		}
	}
	slices.Sort(entries)
	writer.Header().Set("Content-Type", "application/toml")
	for _, entry := range entries {
		fmt.Fprintln(writer, entry)
	}
}
