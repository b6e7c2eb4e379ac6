//go:build external

package cli_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const exitStatusMarker = "\nexit status of the step: "

var (
	consoleBlockPattern  = regexp.MustCompile("(?s)```console\n(.*?)```")
	devnetCommandPattern = regexp.MustCompile(`(?m)^nalora devnet --dir net (.*)$`)
)

// documentedStep is one command of a page, with the lines of its output that the page shows.
type documentedStep struct {
	command       string
	expectedLines []string
}

func listDocumentedSteps(page string) (steps []documentedStep) {
	for _, block := range consoleBlockPattern.FindAllStringSubmatch(page, -1) {
		for line := range strings.Lines(strings.ReplaceAll(block[1], "\\\n", "")) {
			if command, isCommand := strings.CutPrefix(strings.TrimSuffix(line, "\n"), "$ "); isCommand {
				steps = append(steps, documentedStep{command: command})
			} else {
				steps[len(steps)-1].expectedLines = append(steps[len(steps)-1].expectedLines, command)
			}
		}
	}
	return steps
}

// A step must fail exactly if the page shows an error for it.
func TestExternalSharedControlWalkThrough(t *testing.T) {
	page, err := os.ReadFile("../../docs/integrate/shared-control.md")
	require.NoError(t, err)
	if untilMidnight := time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)); untilMidnight < waitTimeout {
		time.Sleep(untilMidnight) // The daily limit would renew during the test.
	}
	user := newTerminal(t)
	user.startDevnet(strings.Fields(devnetCommandPattern.FindStringSubmatch(string(page))[1])...)
	program, programDirectory := user.buildCommand(), t.TempDir()
	require.NoError(t, os.Symlink(program.Path, filepath.Join(programDirectory, "nalora")))

	steps := listDocumentedSteps(string(page))
	script := "set -o pipefail; exec 2>&1; PATH=$0:$PATH\n"
	for _, step := range steps {
		if strings.HasPrefix(step.command, "nalora audit") { // It reads stored blocks, which can lag behind the gateway's.
			script += fmt.Sprintf("for _ in {1..300}; do %s | grep 'redeemed [1-9]' >/dev/null && break; sleep 0.1; done\n", step.command)
		}
		script += fmt.Sprintf("%s\necho \"%s$?\"\n", step.command, exitStatusMarker)
	}
	// The agent sets SSH_AUTH_SOCK to a new socket of its own, and ends with the shell.
	shell := exec.CommandContext(t.Context(), "ssh-agent", "-a", filepath.Join(programDirectory, "a"), "bash", "-c", script,
		programDirectory)
	shell.Dir, shell.Env = program.Dir, program.Env
	transcript, err := shell.Output()
	require.NoError(t, err)

	remaining := string(transcript)
	for _, step := range steps {
		var output, exitStatus string
		output, remaining, _ = strings.Cut(remaining, exitStatusMarker)
		exitStatus, remaining, _ = strings.Cut(remaining, "\n")
		expectedStatus := "0"
		for _, line := range step.expectedLines {
			require.Regexp(t, "(?m)^"+strings.ReplaceAll(regexp.QuoteMeta(line), "…", ".*")+"$", output, step.command)
			if strings.HasPrefix(line, "nalora: ") {
				expectedStatus = "1"
			}
		}
		require.Equal(t, expectedStatus, exitStatus, "%s\n%s", step.command, output)
	}
}
