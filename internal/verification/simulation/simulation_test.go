package simulation

import (
	"flag"
	"io"
	"log"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	lastSeed = flag.Uint64("last-seed", 40, "TestSeedsKeepEveryPromise runs the seeds from 1 to this one")
	stopTag  = flag.String("stop-tag", "", "TestSeedsKeepEveryPromise stops at the first violation of this tag")
)

// skipIfShort leaves a sweep that takes over 15 core-seconds to `make test-sweeps`.
func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("`make test-sweeps` runs it")
	}
}

// reportViolation fails t if result has one, and adds the counts of result to counts.
func reportViolation(t *testing.T, result Result, counts map[string]int) {
	if result.Violation != nil {
		reportFailure := t.Errorf
		if string(result.Violation.Tag) == *stopTag {
			reportFailure = log.Fatalf // A seeded bug can keep another running seed in an infinite loop.
		}
		reportFailure("seed %d violates %s %s", result.Seed, result.Violation.Tag, result.Violation.Message)
	}
	for name, count := range result.Counts {
		counts[name] += count
	}
}

func TestSeedsKeepEveryPromise(t *testing.T) {
	counts := map[string]int{}
	err := RunSeeds(t.Context(), 1, *lastSeed, "", runtime.GOMAXPROCS(0), func(result Result) { reportViolation(t, result, counts) })
	require.NoError(t, err)
	for _, tag := range []Tag{TagFinality, TagExactlyOnce, TagLiveness, TagThreshold, TagLightClient, TagIsolation} {
		assert.Positive(t, counts[string(tag)], tag)
	}
	for _, name := range []string{"entry issued", "entry redeemed", "entry frozen", "rejection frozen", "rejection daily_limit"} {
		assert.Positive(t, counts["firm "+name], name)
	}
	for _, name := range []string{
		"capture in a later epoch", "capture in a later period", "capture in a reused slot", "release by the payee", "release by the payer",
		"expired authorization", "rejection authorization_reserved",
	} {
		assert.Positive(t, counts[name], name)
	}
	assert.Positive(t, counts["repaired record"])
	assert.Positive(t, counts["restart ceremony"])
}

func TestSeedDeterminesTheTrace(t *testing.T) {
	seeds := []uint64{0, 1, 2, 3, 4}
	if testing.Short() {
		seeds = seeds[1:3] // Seed 0 is a long run.
	}
	var previous Result
	for _, seed := range seeds {
		result := RunSeed(seed, "", nil)
		require.Equal(t, result, RunSeed(seed, "", io.Discard))
		require.NotEqual(t, previous.TraceHash, result.TraceHash)
		previous = result
	}
}
