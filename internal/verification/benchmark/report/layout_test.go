//go:build external

package report_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	ideal "github.com/nalora/nalora/internal/verification/benchmark/history/historytest"
)

func TestExternalPageFitsEachViewport(t *testing.T) {
	h, longWord := ideal.New(t), strings.Repeat("x", 200)
	h.Scenario.Path, h.Scenario.Overrides, h.Errors = longWord, []string{longWord}, []string{longWord}
	h.Reads[0].BalanceChange++
	addHosts(h)
	output, err := exec.CommandContext(t.Context(), "node", "../../../../web/test/overflow.js", writePage(t, h)).CombinedOutput()
	require.NoError(t, err, "this test needs Chromium and web/node_modules, which `make test-external` fetches:\n%s", output)
}
