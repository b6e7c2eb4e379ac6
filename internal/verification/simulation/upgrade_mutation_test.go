package simulation

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// upgradeMutations fail the tests of version6_test.go.
var upgradeMutations = []mutation{
	{
		"activation by a quorum", TagThreshold, "internal/core/ledger/staking/activation.go",
		"if !t.rules.RequiresActivationStake {", "if true {",
	},
	{"one gateway suffices", TagThreshold, "internal/core/upgrade/announcement.go", "versions[len(versions)/3]",
		"versions[len(versions)-1]"},
	{
		"destination's version ignored", TagIsolation, "internal/core/ledger/execution/rules.go",
		"v.PeerDocuments[destination].GetActiveVersion()", "protocol.Version",
	},
}

func TestUpgradeMutationsAreCaught(t *testing.T) {
	if *mutationSeeds == "" {
		t.Skip("it compiles the simulator once per mutation; set -mutation-seeds")
	}
	t.Parallel()
	for _, m := range upgradeMutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			output := m.runTests(t, "-tags", "version6", "-run", "^TestUpgradeSeeds$", ".",
				"-upgrade-seeds", *mutationSeeds, "-stop-tag", string(m.expectedTag))
			violation := regexp.MustCompile(`seed \d+ violates ` + string(m.expectedTag) + ` .*(activates|pledge).*`).FindString(output)
			require.NotEmpty(t, violation, output)
			t.Log(violation)
		})
	}
}
