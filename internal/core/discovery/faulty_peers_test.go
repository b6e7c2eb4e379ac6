package discovery

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol/codec"
)

func (n *testNode) signRecord(sequence uint64, address string) Record {
	signed := Record{NodeKey: n.id, Sequence: sequence, Address: address}
	signed.Signature = n.config.Key.Sign(signed.EncodeStatement(n.cluster.genesis.ComputeNetworkID()))
	return signed
}

// The faulty peers claim a later epoch, which makes them poll targets, and refer the node to stopped nodes in every step.
func TestFalseReferralsDoNotDisplaceThoseOfASeed(t *testing.T) {
	c := startCluster(t, 2, 4)
	returning, faultyNodes := c.addNodes(0, 1)[0], c.addNodes(1, maxReferrals)
	returning.start()
	c.waitForConvergence(bootstrapTimeout)
	c.runFor(2 * minSaveInterval)
	returning.stop()
	for range maxRecentChanges + 2 {
		c.replaceCommittees()
	}
	c.gateways[1].stop()
	returning.start()
	offered := Section{Shard: 1, Epoch: 1 << 40}
	for _, node := range faultyNodes {
		offered.Records = append(offered.Records, node.signRecord(1, node.config.Address))
	}
	payload := codec.Encode(&Message{Shard: 1, Summaries: []Summary{{Epoch: 1 << 40}, {Epoch: 1 << 40}}, Sections: []Section{offered}})
	for deadline := c.now.Add(bootstrapTimeout); !c.isConverged(); c.runStep() {
		require.True(t, c.now.Before(deadline), "the directories have not converged")
		for _, faulty := range faultyNodes {
			require.NoError(t, returning.directory.Handle(c.now, faulty.id, peer.TopicDirectory, payload))
		}
	}
}

func TestUnknownPeerDoesNotUseUpTheReversePollOfAMember(t *testing.T) {
	c := startCluster(t, 1, 4)
	node, member := c.committees[0][0], c.committees[0][1]
	claim := codec.Encode(&Message{Summaries: []Summary{{Epoch: 9}}})
	node.directory.poller.recentTargets = nil
	for _, sender := range []peer.ID{{1}, {2}, member.id} {
		require.NoError(t, node.directory.Handle(c.now, sender, peer.TopicDirectory, claim))
	}
	require.Equal(t, []peer.ID{{1}, member.id}, node.directory.poller.recentTargets)
}

func TestMemberCannotFloodTheNetworkWithAddressChanges(t *testing.T) {
	c := startCluster(t, 2, 4)
	faulty, receiver := c.committees[0][0], c.committees[0][1]
	faulty.stop()
	seenAddresses := map[string]bool{}
	for step := range uint64(3 * minRecordInterval / stepDuration) {
		signed := faulty.signRecord(1<<62+step, fmt.Sprintf("moved%d.invalid:7400", step))
		payload := codec.Encode(&Message{Sections: []Section{{Records: []Record{signed}}}})
		require.NoError(t, receiver.directory.Handle(c.now, faulty.id, peer.TopicDirectory, payload))
		c.runStep()
		seenAddresses[receiver.routes[faulty.id].Addresses[0]] = true
	}
	require.Len(t, seenAddresses, 3)
}

func TestHistoryReadsForUnknownPeersLeaveThoseForMembers(t *testing.T) {
	c := startCluster(t, 1, 4)
	for range maxRecentChanges + 2 {
		c.replaceCommittees()
	}
	server, member := c.committees[0][0].directory, c.committees[0][1]
	request := codec.Encode(&Message{Summaries: []Summary{{}}})
	for index := range 2 * unknownReadsPerSecond {
		require.NoError(t, server.Handle(c.now, peer.ID{1, byte(index)}, peer.TopicDirectory, request))
	}
	require.Len(t, server.archiveReaders, unknownReadsPerSecond)
	require.NoError(t, server.Handle(c.now, member.id, peer.TopicDirectory, request))
	require.True(t, server.archiveReaders[member.id])
}

// restartWithoutSeeds restarts node with an empty disk and with only a seed that does not run. It returns the node's log.
func (n *testNode) restartWithoutSeeds() *bytes.Buffer {
	var log bytes.Buffer
	n.stop()
	require.NoError(n.cluster.t, n.config.FS.RemoveAll(testCachePath))
	stopped := n.cluster.addNodes(0, 1)[0]
	n.config.Seeds, n.config.Logger = []Contact{{stopped.id, stopped.config.Address}}, slog.New(slog.NewTextHandler(&log, nil))
	var err error
	n.directory, err = Open(n.config)
	require.NoError(n.cluster.t, err)
	return &log
}

func TestValidatorsFindAFollowerWhoseSeedsAreGone(t *testing.T) {
	c := startCluster(t, 1, 4)
	follower := c.addNodes(0, 1)[0]
	for _, member := range c.committees[0] {
		member.directory.config.Followers = slices.Concat(member.config.Followers, []peer.ID{follower.id})
		member.directory.areRoutesStale = true
	}
	follower.start()
	c.runFor(2 * maxPollInterval)
	follower.restartWithoutSeeds()
	c.waitForConvergence(3 * maxPollInterval)
}

func TestNodeLogsThatNoSeedResponds(t *testing.T) {
	c := startCluster(t, 1, 4)
	log := c.addNodes(0, 1)[0].restartWithoutSeeds()
	c.runFor(silenceWarningInterval + 2*time.Second)
	require.Contains(t, log.String(), "no seed or known peer has responded")
}
