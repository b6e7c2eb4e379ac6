package client_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The linter checks only direct imports. This test also sees a node's configuration or the injected delays behind another package.
func TestSDKLinksNoNodeOrTestCode(t *testing.T) {
	const module = "github.com/nalora/nalora/"
	command := exec.CommandContext(t.Context(), "go", "list", "-deps", "./...", "../lightclient/...")
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	packages := strings.Fields(string(output))
	require.Contains(t, packages, module+"lightclient")
	for _, path := range packages {
		assert.NotRegexp(t, `^(testing|github.com/(cockroachdb|prometheus|stretchr)/.*)$`, path)
		if internalPath, isInternal := strings.CutPrefix(path, module+"internal/"); isInternal {
			assert.Regexp(t, `^(sdk/.*|config/(configfile|genesis)|storage/atomicfile)$`, internalPath)
		}
	}
}
