package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/peer"
)

func TestSeedsListTheOwnShardAsConfiguration(t *testing.T) {
	n := openTestNode(t, writeTestConfig(t))
	n.Network.SetRoutes(peer.Routes{
		{1}: {Addresses: []string{"127.0.0.1:1", "127.0.0.1:2"}, IsKnown: true, KeepControlOpen: true},
		{2}: {Addresses: []string{"127.0.0.1:3"}, IsKnown: true, KeepControlOpen: true, IsRelayOnly: true},
		{3}: {IsKnown: true, KeepControlOpen: true},
	})
	response := httptest.NewRecorder()
	n.Admin.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/seeds", nil))
	var settings config.Node
	require.NoError(t, toml.Unmarshal(response.Body.Bytes(), &settings))
	require.Equal(t, []config.Peer{{NodeKey: peer.ID{1}, Address: "127.0.0.1:1"}}, settings.Seeds)
}
