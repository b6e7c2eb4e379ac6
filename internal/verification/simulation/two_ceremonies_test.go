package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// revertDebitsThatOneNodeHasCredited rolls both shards back, apart from lost and the lagging validators of the second shard. s then
// holds its ceremony, and its outbox grows beyond its former size. The clocks of fastShards are ahead in the lost blocks.
func (s *shard) revertDebitsThatOneNodeHasCredited(
	t *testing.T, fastShards []int, lost *host, lagging ...*host,
) (reconnectNode func()) {
	t.Helper()
	destination := s.shards[1]
	restored := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h == lost || slices.Contains(lagging, h) })
	s.injectIsolation(time.Second)
	s.RunFor(800 * time.Millisecond)
	reconnectLagging := s.disconnectHosts(lagging...)
	s.RunFor(100 * time.Millisecond)
	backUpHosts(restored...)
	for _, index := range fastShards {
		s.shards[index].setClockOffset([]time.Duration{20 * time.Second, time.Hour}[index]) // The first shard's transfers must not expire.
	}
	s.RunFor(4 * time.Second)
	s.setClockOffset(0)
	destination.setClockOffset(0)
	reconnectNode = s.disconnectHosts(lost)
	restoreDisks(restored...)
	for _, h := range lagging {
		h.restartProcess(time.Second)
	}
	reconnectLagging()
	s.RunFor(5 * time.Second)
	require.Greater(t, lost.getChannel(s.id).Inbox.Size, s.validators[0].getChannel(destination.id).Outbox.Size)
	s.startCeremony(destination.id)
	s.RunFor(3 * time.Second)
	s.submitBurst()
	s.RunFor(2 * time.Second)
	require.Less(t, lost.getChannel(s.id).Inbox.Size, s.validators[0].getChannel(destination.id).Outbox.Size)
	return reconnectNode
}

func TestLostNodeThatReturnsBetweenTwoCeremoniesCreatesNoMoney(t *testing.T) {
	for name, selectHosts := range map[string]func(*shard) (lost *host, lagging []*host){
		"ceremony":            func(s *shard) (*host, []*host) { return s.gateways[0], nil },
		"complete logs again": func(s *shard) (*host, []*host) { return s.validators[3], s.validators[2:3] },
	} {
		for _, fastShards := range [][]int{nil, {0}, {1}} {
			t.Run(fmt.Sprint(name, ", clocks ahead in shards ", fastShards), func(t *testing.T) {
				t.Parallel()
				s := startQuietWorld(t, 18, 24*time.Hour)
				destination := s.shards[1]
				if slices.Contains(fastShards, 0) {
					s.plan.maxCatchUpBytes = 1 << 30 // Unlike a snapshot, the returned blocks show the headers that they have credited.
				}
				lost, lagging := selectHosts(destination)
				reconnectNode := s.revertDebitsThatOneNodeHasCredited(t, fastShards, lost, lagging...)
				inbox, lostHeight := s.validators[0].getChannel(destination.id).Inbox, lost.getHeight()
				require.Less(t, inbox.Size, lost.getChannel(s.id).Outbox.Size)
				reconnectNode()
				s.RunFor(4 * time.Second)
				if lagging == nil {
					destination.startCeremony()
				}
				s.RunFor(6 * time.Second)
				first := destination.validators[0]
				assert.Contains(t, first.describeConditions(), "has credited a transfer that shard 0 has reverted")
				assert.LessOrEqual(t, first.getHeight(), lostHeight, "it certifies no further block")
				assert.Equal(t, inbox, s.validators[0].getChannel(destination.id).Inbox, "those blocks may spend the credit")
			})
		}
	}
}

func TestBothShardsContinueIfTheLostNodeReturnsAfterBothCeremonies(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 18, 24*time.Hour)
	destination := s.shards[1]
	reconnectNode := s.revertDebitsThatOneNodeHasCredited(t, nil, destination.validators[3])
	destination.startCeremony()
	s.RunFor(3 * time.Second)
	reconnectNode()
	s.requireProgress(t, destination.validators[:3]...)
	requireCreditedOutbox(t, s, destination, minBurstSize)
	requireCreditedOutbox(t, destination, s, 1)
}

// emptyStalledShardOfAnOldOrder holds a ceremony of s that names the second shard as stalled, and cuts s off. The first emptiedCount
// validators of the second shard then start with only their vote logs, and install snapshots, which hold no credited header.
func (s *shard) emptyStalledShardOfAnOldOrder(t *testing.T, hasOwnCeremony bool, emptiedCount int) {
	t.Helper()
	s.plan.maxCatchUpBytes = 1
	destination := s.shards[1]
	if hasOwnCeremony {
		s.declareLogsRestored()
	} else {
		backUpHosts(s.validators...)
		restoreDisks(s.validators...)
		s.RunFor(5 * time.Second)
	}
	s.startCeremony(destination.id)
	if s.RunFor(4 * time.Second); hasOwnCeremony {
		destination.startCeremony()
	}
	s.requireProgress(t, destination.validators...)
	s.injectIsolation(disasterPeriod)
	s.RunFor(20 * time.Second)
	// A shard must stop if every copy of a notarized block is lost, so the gateway must have the newest one.
	require.True(t, s.RunUntil(certificationLimit, func() bool {
		return !slices.ContainsFunc(destination.validators, func(h *host) bool {
			return h.process.replica.Chain().FindHighestStoredHeight() != destination.gateways[0].getHeight()
		})
	}))
	for _, h := range destination.validators[:emptiedCount] {
		h.restartOrder = nil
		h.restartProcess(time.Second)
		h.loseDisk(diskEmptyData)
		require.NoError(t, h.disk.memory.RemoveAll(mirrorDirectory))
	}
}

func TestStalledShardOfAnOldOrderResumesFromSnapshotsWithoutThatOrdersShard(t *testing.T) {
	for name, emptiedCount := range map[string]int{"own ceremony": 4, "never stalled": 2, "never stalled, with a quorum emptied": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, 18, 24*time.Hour)
			s.emptyStalledShardOfAnOldOrder(t, name == "own ceremony", emptiedCount)
			s.requireProgress(t, s.shards[1].validators...)
		})
	}
}
