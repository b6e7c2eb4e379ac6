package simulation

import (
	"encoding/json"
	"flag"
	"fmt"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var mutationSeeds = flag.String("mutation-seeds", "", "run TestMutationsAreCaught with at most this many seeds per mutation")

// coresPerMutation bounds one mutation's compiler and seeds. Several mutations run at once, because a build is mostly sequential.
const coresPerMutation = 8

// mutateSource returns the absolute path of the mutation's file, and its content with the bug.
func (m mutation) mutateSource(t *testing.T) (path string, mutated []byte) {
	path, err := filepath.Abs(filepath.Join("../../..", m.path))
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), m.original), "occurrences of %q in %s", m.original, m.path)
	return path, []byte(strings.Replace(string(source), m.original, m.replacement, 1))
}

// runTests returns the output of "go test" with arguments, in a build that has the bug.
func (m mutation) runTests(t *testing.T, arguments ...string) string {
	path, source := m.mutateSource(t)
	mutatedPath := filepath.Join(t.TempDir(), "mutated.go")
	overlayPath := filepath.Join(t.TempDir(), "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	require.NoError(t, os.WriteFile(mutatedPath, source, 0o600))
	arguments = append([]string{"test", "-overlay", overlayPath, "-vet=off", "-count=1", "-timeout=0"}, arguments...)
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", coresPerMutation))
	output, _ := command.CombinedOutput()
	return string(output)
}

// TestMutationsMatchTheSource keeps an edit from disabling a mutation between two runs of `make mutations`.
func TestMutationsMatchTheSource(t *testing.T) {
	for _, m := range slices.Concat(mutations, reversionMutations, clientMutations, upgradeMutations,
		slices.Collect(maps.Values(scenarioMutations))) {
		path, source := m.mutateSource(t)
		_, err := parser.ParseFile(token.NewFileSet(), path, source, 0)
		require.NoError(t, err, m.name)
	}
}

// TestMutationsAreCaught shows that the simulator can fail. `make mutations` runs it.
func TestMutationsAreCaught(t *testing.T) {
	if *mutationSeeds == "" {
		t.Skip("it compiles the simulator once per mutation; set -mutation-seeds")
	}
	t.Parallel()
	for _, m := range slices.Concat(mutations, reversionMutations) {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			testName, countFlag := "^TestSeedsKeepEveryPromise$", "-last-seed"
			if slices.Contains(reversionMutations, m) {
				testName, countFlag = "^TestReversionSeeds$", "-reversions"
			}
			output := m.runTests(t, "-run", testName, ".", countFlag, *mutationSeeds, "-stop-tag", string(m.expectedTag))
			violation := regexp.MustCompile(`seed (\d+) violates ` + string(m.expectedTag) + ` .*`).FindStringSubmatch(output)
			require.NotNil(t, violation, "no seed violates %s:\n%s", m.expectedTag, output)
			t.Log(violation[0])
			seed, err := strconv.ParseUint(violation[1], 10, 64)
			require.NoError(t, err)
			require.Nil(t, RunSeed(seed, "", nil).Violation, "the seed also fails without the mutation")
		})
	}
}

func TestScenarioMutationsAreCaught(t *testing.T) {
	if *mutationSeeds == "" {
		t.Skip("it compiles a test once per mutation; set -mutation-seeds")
	}
	t.Parallel()
	for test, m := range scenarioMutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			packagePath, testName := test[0], test[1]
			require.Contains(t, m.runTests(t, "-run", "^"+testName+"$", packagePath), "--- FAIL: "+testName)
		})
	}
}

func TestClientMutationsAreCaught(t *testing.T) {
	if *mutationSeeds == "" {
		t.Skip("it compiles the program once per mutation; set -mutation-seeds")
	}
	t.Parallel()
	for _, m := range clientMutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			output := m.runTests(t, "-run", "^TestProxiesPayEachKeyOnce$", "../../cli")
			violation := regexp.MustCompile(`violation: .*`).FindString(output)
			require.NotEmpty(t, violation, output)
			t.Log(violation)
		})
	}
}
