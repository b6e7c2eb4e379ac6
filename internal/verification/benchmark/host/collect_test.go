package host

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/node/commitlog"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/protocol"
)

// The samples are those of a gateway whose host lost power 11 s after the Unix epoch, in the middle of a line.
var (
	sampleClock   = record.Clock{Start: time.Unix(10, 0)}
	sampleGateway = benchmark.Process{Role: benchmark.RoleGateway}
)

func TestJournalSampleYieldsTheOutage(t *testing.T) {
	directory := t.TempDir()
	text, err := os.ReadFile(filepath.Join("testdata", journalFileName))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, journalFileName), text, 0o600))
	reopened, err := openJournal(directory)
	require.NoError(t, err)
	defer reopened.close()
	entries, err := reopened.readEntries()
	require.NoError(t, err)
	node := &record.Node{Process: sampleGateway}
	addJournalEntries(node, entries, sampleClock)
	assert.Equal(t, []record.Event{
		{Micros: -1e6, Kind: record.EventStarted}, {Micros: 2e6, Kind: record.EventStopped},
		{Micros: 6e6, Kind: record.EventStarted}, {Micros: 8e6, Kind: record.EventStopped},
	}, node.Events)
	assert.Equal(t, record.Table[record.Sample]{{Micros: 1e6, CPUMicros: 300, RSSBytes: 7}, {Micros: 7e6, CPUMicros: 350, RSSBytes: 4}},
		node.Samples)
	assert.Equal(t, int64(9), node.MaxRSSBytes)
}

func TestCommitLogSampleCountsReplayedCreditsOnce(t *testing.T) {
	entries, err := commitlog.ReadFile("testdata/gateway-v1.commits")
	require.NoError(t, err)
	node := &record.Node{Process: sampleGateway}
	validator := benchmark.Process{Role: benchmark.RoleValidator, Index: 3}
	for index := range entries {
		addCommit(node, &entries[index], sampleClock, map[protocol.PublicKey]benchmark.Process{{1}: validator})
	}
	require.Len(t, node.Commits, 2)
	assert.Equal(t, record.Commit{
		Height:         4,
		Epoch:          2,
		BlockMicros:    5e5,
		ObservedMicros: 6e5,
		HashPrefix:     255,
		SignedStake:    5,
		TotalStake:     5,
	}, node.Commits[0])
	assert.Equal(t, record.Table[record.Credit]{{Height: 4, Source: 1, SourceEpoch: 1, Count: 6}}, node.Credits)
	assert.Equal(t, []record.Committee{{Epoch: 2, Members: []record.Member{{Process: validator, Stake: 5}}}}, node.Committees)
}
