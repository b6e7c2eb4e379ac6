package record

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/verification/benchmark"
)

const samplePath = "testdata/host-v2.record"

var updatesSample = flag.Bool("update-sample", false, "rewrite "+samplePath)

func newSampleHost() *Host {
	return &Host{
		Name: "sample", Start: 1_800_000_000_000_000, FalsifiedCounts: map[benchmark.FalsifyMode]int64{benchmark.FalsifyStale: 3},
		Nodes: []*Node{
			{
				Process: benchmark.Process{Role: benchmark.RoleGateway, Shard: 2},
				Commits: Table[Commit]{{Height: 1, BlockMicros: -5}, {Height: 2, HashPrefix: 9}},
			},
		},
		Loads: []*Load{{Index: 1, Outcomes: Table[Outcome]{NewOutcome(), {Result: ResultSettled, DebitedMicros: 7, FinalMicros: 9}}}},
	}
}

func TestCommittedSampleLoads(t *testing.T) {
	if *updatesSample {
		require.NoError(t, WriteFile(samplePath, newSampleHost()))
	}
	host, err := ReadFile(samplePath)
	require.NoError(t, err)
	assert.Equal(t, newSampleHost(), host)
}

func TestDamagedFilesAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "host.record")
	require.NoError(t, WriteFile(path, newSampleHost()))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for length := range data {
		_, err := decodeHost(data[:length])
		require.Error(t, err, "length %d", length)
	}
	data[len(data)/2] ^= 1
	_, err = decodeHost(data)
	assert.Error(t, err)
}

func TestTablesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := rapid.Make[Table[Outcome]]().Draw(t, "table")
		data, err := table.MarshalBinary()
		require.NoError(t, err)
		var decoded Table[Outcome]
		require.NoError(t, decoded.UnmarshalBinary(data))
		assert.Equal(t, table, decoded)
	})
}

func FuzzTable(f *testing.F) {
	data, _ := newSampleHost().Loads[0].Outcomes.MarshalBinary()
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var table Table[Outcome]
		if table.UnmarshalBinary(data) == nil {
			assert.LessOrEqual(t, len(table), len(data))
		}
	})
}
