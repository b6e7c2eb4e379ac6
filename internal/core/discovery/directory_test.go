package discovery

import (
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const bootstrapTimeout = 5 * time.Second

func startCluster(t testing.TB, shardCount, memberCount int) *cluster {
	c := newCluster(t, shardCount, memberCount)
	c.waitForConvergence(bootstrapTimeout)
	c.runFor(2 * maxPollInterval)
	return c
}

func TestBootstrapFromSeedsThenStaysQuietAndSparse(t *testing.T) {
	const shardCount, memberCount, quietDuration = 8, 10, 30 * time.Second
	c := startCluster(t, shardCount, memberCount)
	c.sentCount = 0
	c.runFor(quietDuration)
	require.LessOrEqual(t, c.sentCount, len(c.nodes)*int(quietDuration/maxPollInterval+1), "only polls, without replies")
	for _, node := range c.nodes {
		remoteCount := 0
		for id, route := range node.routes {
			if route.KeepControlOpen && c.nodesByID[id].config.Shard != node.config.Shard {
				remoteCount++
			}
		}
		require.LessOrEqual(t, remoteCount, contactsPerShardPair*shardCount/memberCount+1)
	}
}

func TestAddressesSpreadSoonAfterAPartitionSinceTheStart(t *testing.T) {
	for duration := 4 * time.Second; duration < 14*time.Second; duration += time.Second {
		c := newCluster(t, 2, 4)
		c.isPartitioned = true
		c.runFor(duration)
		c.isPartitioned = false
		c.waitForConvergence(3 * maxIncompletePollInterval)
	}
}

// Every known member of the other shard has left, so only a seed can respond.
func TestShardsThatWereReplacedDuringAPartitionConvergeAfterOnePoll(t *testing.T) {
	for duration := 4 * time.Second; duration < 6*time.Second; duration += 250 * time.Millisecond {
		c := startCluster(t, 2, 4)
		c.isPartitioned = true
		retired := c.closeEpochsWithNewMembers()
		for _, node := range retired {
			node.stop()
		}
		c.runFor(duration)
		c.isPartitioned = false
		c.waitForConvergence(maxIncompletePollInterval + 6*stepDuration)
	}
}

func TestCandidatesKnowAllAddressesAndConnectBeforeTheBoundary(t *testing.T) {
	c := startCluster(t, 3, 4)
	candidates := c.addCandidates(1, 3)
	c.runFor(bootstrapTimeout)
	require.True(t, c.isConverged())
	for _, candidate := range candidates {
		for _, node := range c.listRunningNodes(1) {
			require.True(t, node == candidate || (node.hasAddressOf(candidate) && node.routes[candidate.id].KeepControlOpen))
		}
		_, isMember := c.committees[1][0].directory.FindShard(candidate.id)
		require.False(t, isMember)
	}
}

func TestMembersOfOtherShardsMayOnlyRelay(t *testing.T) {
	c := startCluster(t, 2, 4)
	routes := c.committees[0][0].routes
	local, remote := routes[c.committees[0][2].id], routes[c.committees[1][2].id]
	require.True(t, local.Permits(peer.TopicConsensus, peer.MaxPayloadBytes))
	require.True(t, remote.Permits(peer.TopicRelay, peer.MaxRemotePayloadBytes))
	require.False(t, remote.Permits(peer.TopicConsensus, 1))
}

func TestOnlyTheNewestTwoCommitteesAreAdmitted(t *testing.T) {
	c := startCluster(t, 2, 4)
	retired, observer := c.committees[1][0], c.gateways[0]
	c.replaceCommittees()
	shard, isMember := observer.directory.FindShard(retired.id)
	require.True(t, isMember && shard == 1 && observer.routes[retired.id].IsKnown)
	c.replaceCommittees()
	_, isMember = observer.directory.FindShard(retired.id)
	require.False(t, isMember || observer.routes[retired.id].IsKnown)
}

func TestChangeSpreadsWhenItsContactsAreStopped(t *testing.T) {
	c := startCluster(t, 3, 7)
	c.runFor(c.genesis.Time.Time().Add(testEpochDuration).Sub(c.now))
	for _, member := range c.committees[0] {
		if member.directory.isContactFor(1) || member.directory.isContactFor(2) {
			member.stop()
		}
	}
	c.closeEpoch(0, c.committees[0])
	c.waitForConvergence(2 * time.Second)
}

func TestMovedValidatorIsFoundWithoutAnyBlock(t *testing.T) {
	for _, hasCache := range []bool{true, false} {
		c := startCluster(t, 3, 4)
		moved := c.committees[2][3]
		moved.config.Address = "moved.invalid:7400"
		if !hasCache {
			moved.config.FS = vfs.NewMem()
		}
		moved.start()
		c.waitForConvergence(2 * maxPollInterval)
	}
}

func TestRecordSignedWithAClockThatWasAheadIsReplaced(t *testing.T) {
	c := startCluster(t, 2, 4)
	moved := c.committees[0][0]
	moved.directory.signRecord(uint64(c.now.Add(time.Hour).UnixMicro()))
	c.runFor(2 * maxPollInterval)
	moved.config.Address, moved.config.FS = "moved.invalid:7400", vfs.NewMem()
	moved.start()
	c.waitForConvergence(2 * maxPollInterval)
}

func TestNodeReturnsAfterEveryValidatorItKnewHasRetired(t *testing.T) {
	c := startCluster(t, 3, 4)
	returning := c.addNodes(0, 1)[0]
	returning.start()
	c.waitForConvergence(bootstrapTimeout)
	c.runFor(2 * minSaveInterval)
	returning.stop()
	for range maxRecentChanges + 2 {
		c.replaceCommittees()
	}
	// The only seed left has no archive of the other shards, so it must refer the node to their members.
	c.gateways[1].stop()
	c.gateways[2].stop()
	returning.start()
	c.waitForConvergence(bootstrapTimeout)
}

func TestRestartNeedsNoSeed(t *testing.T) {
	c := startCluster(t, 2, 4)
	c.replaceCommittees()
	c.runFor(2 * minSaveInterval)
	for shard, gateway := range c.gateways {
		gateway.stop()
		for _, member := range c.committees[shard] {
			member.start()
		}
	}
	require.True(t, c.isConverged())
}

func TestHistoryLongerThanOneMessageIsPaged(t *testing.T) {
	for _, changeCount := range []int{1, maxSectionChanges - 1, maxSectionChanges, maxSectionChanges + 1, 3 * maxSectionChanges} {
		c := startCluster(t, 2, 4)
		for range changeCount {
			c.closeEpoch(1, c.committees[1])
		}
		c.addNodes(0, 1)[0].start()
		c.waitForConvergence(2 * maxPollInterval)
	}
}

func TestTrustedDocumentReplacesTheHistory(t *testing.T) {
	c := startCluster(t, 2, 4)
	for range 2 * maxRecentChanges {
		c.closeEpoch(1, c.committees[1])
	}
	newest := c.changes[1][len(c.changes[1])-1]
	clear(c.changes[1][:maxRecentChanges]) // No archive can supply the early changes.
	for _, node := range c.listRunningNodes(1) {
		node.start()
		node.directory.Observe(newest)
	}
	for _, node := range c.listRunningNodes(0) {
		node.directory.ObserveDocuments([]*protocol.StakeDocument{nil, &newest.Next.Document})
	}
	forged := codec.Encode(&Message{Sections: []Section{{Shard: 1, Document: &protocol.StakeDocument{Epoch: newest.Closing.Header.Epoch}}}})
	require.ErrorIs(t, c.gateways[0].directory.Handle(c.now, c.gateways[1].id, peer.TopicDirectory, forged), protocol.ErrInvalidDocument)
	c.waitForConvergence(2 * maxPollInterval)
	for _, node := range c.listRunningNodes(0) {
		require.Equal(t, newest, node.directory.GetEpochChange(1, newest.Closing.Header.Epoch), "a gateway needs it as a witness")
	}
}

func TestInvalidMessageChangesNothing(t *testing.T) {
	c := startCluster(t, 2, 4)
	target, source := c.committees[0][0], c.committees[1][0]
	change := c.certifyChange(1, c.committees[1][:3])
	source.directory.signRecord(source.directory.getSequence(source.id) + 1)
	valid := codec.Encode(&Message{
		Sections: []Section{
			{Shard: 1, Changes: []*protocol.EpochChange{change}, Records: source.directory.buildOwnRecordSections()[0].Records},
		},
	})
	for _, test := range []struct {
		expected error
		corrupt  func(*Message, *Section)
	}{
		{protocol.ErrInvalidSignature, func(_ *Message, s *Section) { s.Records[0].Address = "other.invalid:1" }},
		{protocol.ErrInvalidSignature, func(_ *Message, s *Section) { s.Changes[0].Closing.Certificate.Signatures[0][0] ^= 1 }},
		{protocol.ErrInvalidDocument, func(_ *Message, s *Section) { s.Changes[0].Next.Directory.NodeKeys[0][0] ^= 1 }},
		{protocol.ErrInvalidCertificate, func(_ *Message, s *Section) { s.Shard = 0 }},
		{codec.ErrMalformed, func(_ *Message, s *Section) { s.Records[0].Address = "line\nbreak" }},
		{ErrInvalidMessage, func(_ *Message, s *Section) { s.Shard = 2 }},
		{ErrInvalidMessage, func(m *Message, s *Section) { m.Sections = append(m.Sections, *s) }},
		{ErrInvalidMessage, func(m *Message, _ *Section) { m.Summaries = make([]Summary, 1) }},
	} {
		var corrupted Message
		require.NoError(t, codec.Decode(valid, &corrupted))
		test.corrupt(&corrupted, &corrupted.Sections[0])
		require.ErrorIs(t, target.directory.Handle(c.now, source.id, peer.TopicDirectory, codec.Encode(&corrupted)), test.expected)
		require.Zero(t, target.directory.GetCommittee(1).Document.Epoch)
		require.Less(t, target.directory.getSequence(source.id), source.directory.getSequence(source.id))
	}
	require.NoError(t, target.directory.Handle(c.now, source.id, peer.TopicDirectory, valid))
	require.Equal(t, change.Next, *target.directory.GetCommittee(1))
	require.Equal(t, change, target.directory.GetEpochChange(1, 0))
	require.Nil(t, target.directory.GetEpochChange(1, 1))
}

func writeCacheFile(t testing.TB, node *testNode, data []byte) {
	file, err := node.config.FS.Create(testCachePath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestCommittedCacheSampleOpensAndDamageFallsBackToGenesis(t *testing.T) {
	sample, err := os.ReadFile("testdata/cache-v1")
	require.NoError(t, err)
	c := newCluster(t, 2, 2)
	node := c.gateways[0]
	writeCacheFile(t, node, sample)
	node.start()
	require.Equal(t, uint64(1), node.directory.GetCommittee(1).Document.Epoch)
	require.True(t, node.hasAddressOf(c.committees[1][0]))
	for offset := range sample {
		damaged := append([]byte{}, sample...)
		damaged[offset] ^= 1
		for _, data := range [][]byte{damaged, sample[:offset]} {
			writeCacheFile(t, node, data)
			node.start()
			require.Zero(t, node.directory.GetCommittee(1).Document.Epoch)
		}
	}
}

func FuzzHandle(f *testing.F) {
	c := startCluster(f, 2, 2)
	target, source := c.committees[0][0], c.committees[1][0]
	f.Add(codec.Encode(&Message{Summaries: make([]Summary, 2), Sections: source.directory.buildOwnRecordSections()}))
	f.Add(codec.Encode(&Message{
		Sections: []Section{{Shard: 1, Epoch: 9, Changes: []*protocol.EpochChange{c.certifyChange(1, c.committees[1])}}},
	}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		c.t, c.inFlight = t, nil
		_ = target.directory.Handle(c.now, source.id, peer.TopicDirectory, payload)
		target.directory.Tick(c.now)
		require.Equal(t, listIDs(c.committees[1]), target.directory.GetCommittee(1).Directory.NodeKeys)
		_ = codec.Decode(payload, new(cache))
	})
}
