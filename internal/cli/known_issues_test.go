//go:build external

package cli_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueScriptedWalletIsUnencrypted(t *testing.T) {
	user := newTerminal(t)
	if _, _, err := user.tryCommand("wallet", "new", "--shard", "0", "--wallet", "new.key"); err == nil {
		content, err := os.ReadFile(user.joinPath("new.key"))
		require.NoError(t, err)
		assert.NotContains(knownissue.ExpectFailure(t), string(content), `"seed"`)
	}
}
