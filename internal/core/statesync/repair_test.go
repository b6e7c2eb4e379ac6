package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
)

// newRepairCluster returns four sources and a follower. Each block is a segment of its own.
func newRepairCluster(t *testing.T) (c *cluster, gateway *testNode) {
	c = newCluster(t, 0, 1)
	c.limits.SegmentBytes = 1
	for range 4 {
		c.sources = append(c.sources, c.addNode(Config{ListFollowers: func() []peer.ID { return listIDs(c.nodes[4:]...) }}))
	}
	gateway = c.addFollower(Config{})
	for range 8 {
		c.appendBlocks(1)
		c.waitForTip(gateway, time.Second)
		for _, node := range c.nodes {
			require.NoError(t, node.Sync())
		}
	}
	return c, gateway
}

func damageBlock(t *testing.T, node *testNode, height int) {
	storetest.FlipBit(t, node.Disk, storetest.ListFiles(t, node.Disk, chaintest.Directory+"/current/blocks")[height-1], 600)
}

func (c *cluster) waitForHealth(expected store.Health, nodes ...*testNode) {
	for _, node := range nodes {
		c.runUntil(30*time.Second, func() bool { return node.GetHealth() == expected })
	}
}

func TestEveryNodeIsRepairedWhileEachBlockHasOneCopy(t *testing.T) {
	for _, responseDelay := range []time.Duration{0, time.Second} {
		c, _ := newRepairCluster(t)
		c.getDelay = func(_ *peertest.Message, header Envelope) time.Duration {
			if header.Kind == KindData {
				return responseDelay
			}
			return 0
		}
		c.filterMessage = func(message *peertest.Message, header Envelope) bool {
			if header.Kind == KindData && c.random.IntN(4) == 0 {
				flipLastBit(message)
			}
			return true
		}
		for index, node := range c.nodes {
			for height := 1; height <= len(c.nodes); height++ {
				if height != index+1 {
					damageBlock(t, node, height)
				}
			}
		}
		c.waitForHealth(store.Health{RepairedRecords: 4}, c.nodes...)
		for _, node := range c.nodes {
			node.RequireHistory()
		}
	}
}

func TestBlockThatIsLostEverywhereIsMissingAndBlocksNoOtherRepair(t *testing.T) {
	c, gateway := newRepairCluster(t)
	gateway.isDown = true
	for _, source := range c.sources {
		damageBlock(t, source, 2)
	}
	damageBlock(t, c.sources[0], 3)
	c.waitForHealth(store.Health{DamagedRecords: 1, MissingRecords: 1, RepairedRecords: 1}, c.sources[0])
	c.waitForHealth(store.Health{DamagedRecords: 1, MissingRecords: 1}, c.sources[1:]...)

	gateway.isDown = false
	c.waitForHealth(store.Health{RepairedRecords: 1}, c.sources[1:]...)
}

func TestBlockIsRepairedIfNoNodeHasBothItAndItsCertificate(t *testing.T) {
	c, _ := newRepairCluster(t)
	for _, node := range c.nodes[1:] {
		damageBlock(t, node, 3)
	}
	path := storetest.ListFiles(t, c.nodes[0].Disk, chaintest.Directory+"/current/blocks")[2]
	storetest.FlipBit(t, c.nodes[0].Disk, path, len(storetest.ReadFile(t, c.nodes[0].Disk, path))-20)
	c.waitForHealth(store.Health{RepairedRecords: 1}, c.nodes...)
	for _, node := range c.nodes {
		node.RequireHistory()
	}
}
