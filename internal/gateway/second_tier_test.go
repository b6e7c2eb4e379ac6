package gateway_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/protocol"
)

func TestShardFetchesItsLostBlocksFromASecondTierGateway(t *testing.T) {
	c := newCluster(t, func(c *cluster) {
		upstream, follower := c.gateways[0], c.gateways[1]
		for _, node := range c.ListNodes(devnet.RoleValidator)[:4] {
			node.Config.Followers = []protocol.PublicKey{upstream.Keys.Node.PublicKey()}
		}
		upstream.Config.Followers, follower.Config.Followers = []protocol.PublicKey{follower.Keys.Node.PublicKey()}, nil
		follower.Config.Upstreams = []config.Peer{{NodeKey: upstream.Keys.Node.PublicKey(), Address: upstream.Config.Advertise}}
	})
	const minHeight = 3
	hasBlocks := func(status *api.GetStatusResponse) bool { return status.GetHeader().GetHeight() >= minHeight }
	c.startNodes(c.gateways[:2]...)
	c.waitForStatus(c.gateways[1], hasBlocks)
	wiped := slices.Concat(c.ListNodes(devnet.RoleValidator)[:4], c.gateways[:1])
	c.stopNodes(wiped...)
	for _, node := range wiped {
		require.NoError(t, os.RemoveAll(node.Config.DataDirectory))
		for _, name := range []string{consensus.LogFileName, replica.MirrorDirectoryName} {
			require.NoError(t, os.RemoveAll(filepath.Join(node.Config.SignerDirectory, name)))
		}
	}
	c.startNodes(wiped...)
	c.waitForStatus(c.gateways[0], hasBlocks)
}
