//go:build external

package cli_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

// The signing stands for one of version 2 in the pool of a gateway that is cut off.
func TestKnownIssueNewProxyRefusesPendingKey(t *testing.T) {
	f := newKeyFixture(t)
	_, account := openDevnetAccount(t, f.network)
	pending, err := account.SignPayment(t.Context(), client.Payment{Key: `"invoice"`, Recipient: account.GetAddress(), Amount: 1})
	require.NoError(t, err)
	response := f.startProxy("--state", t.TempDir()).sendRequest(t, "/v1/payments", `"invoice"`, f.body)
	_, err = account.Execute(t.Context(), pending)
	require.NoError(t, err)
	assert.NotEqual(knownissue.ExpectFailure(t), "invalid_request", response["code"])
}

func TestKnownIssueScriptedWalletIsUnencrypted(t *testing.T) {
	user := newTerminal(t)
	if _, _, err := user.tryCommand("wallet", "new", "--shard", "0", "--wallet", "new.key"); err == nil {
		content, err := os.ReadFile(user.joinPath("new.key"))
		require.NoError(t, err)
		assert.NotContains(knownissue.ExpectFailure(t), string(content), `"seed"`)
	}
}
