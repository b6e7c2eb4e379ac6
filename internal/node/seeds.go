package node

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/discovery"
	"github.com/nalora/nalora/internal/storage/atomicfile"
)

const seedsRefreshInterval = time.Second

func convertPeers(peers []config.Peer) (contacts []discovery.Contact) {
	for _, configured := range peers {
		contacts = append(contacts, discovery.Contact(configured))
	}
	return contacts
}

func (n *Node) listSeeds(settings *config.Node) []discovery.Contact {
	seeds, err := settings.LoadSeeds()
	if err != nil {
		n.Logger.Warn("ignoring the saved seeds", "error", err)
	}
	return convertPeers(seeds)
}

// formatSeeds returns the other members and candidates of this node's shard as the seeds of a configuration file.
func (n *Node) formatSeeds() []byte {
	var entries []string
	for id, route := range n.Network.GetRoutes() {
		if route.KeepControlOpen && !route.IsRelayOnly && len(route.Addresses) > 0 && config.CheckDialAddress(route.Addresses[0]) == nil {
			entries = append(entries, fmt.Sprintf("[[seeds]]\nnode_key = %q\naddress = %q\n\n", id, route.Addresses[0]))
		}
	}
	slices.Sort(entries)
	return []byte(strings.Join(entries, ""))
}

func (n *Node) serveSeeds(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/toml")
	_, _ = writer.Write(n.formatSeeds()) // An error means that the client has disconnected.
}

// refreshSeeds saves the current seeds whenever they change, until ctx ends. A node that is not ready may know only
// old addresses, so it keeps the file.
func (n *Node) refreshSeeds(ctx context.Context) {
	var savedSeeds []byte
	errorLog := rate.Sometimes{Interval: conditionLogInterval}
	RepeatUntilDone(ctx, seedsRefreshInterval, func() {
		seeds, summary := n.formatSeeds(), n.GetHealth()
		if summary == nil || summary.CheckReadiness() != nil || len(seeds) == 0 || bytes.Equal(seeds, savedSeeds) {
			return
		}
		if err := atomicfile.WriteBytes(n.Config.GetSeedsPath(), seeds, 0o600); err != nil {
			errorLog.Do(func() { n.Logger.Warn("cannot save the seeds", "error", err) })
		} else {
			savedSeeds = seeds
		}
	})
}
