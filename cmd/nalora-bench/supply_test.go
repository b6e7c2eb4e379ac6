package main

import "testing"

func TestIssuesAndRedemptionsAddUpThroughAStall(t *testing.T) {
	t.Parallel()
	runScenario(t, "duration=4s", "load.supply_interval=100ms",
		`fault=[{at="1s", duration="1s", type="kill", shards=[1], validators=[0, 2]}]`)
}
