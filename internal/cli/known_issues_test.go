//go:build external

package cli_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/node/validator"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueAuditIgnoresReceipts(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "1", "--gateways", "1")
	require.NoError(t, errors.Join(network.command.Process.Signal(syscall.SIGTERM), network.command.Wait()))
	user.runCommand("audit", "net/gateway-0-0/config.toml")
	damagedCount := 0
	require.NoError(t, filepath.WalkDir(user.joinPath("net/gateway-0-0/data"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.Contains(path, "/receipts/") {
			return err
		}
		damagedCount++
		return os.WriteFile(path, []byte("damaged"), 0o600)
	}))
	require.Positive(t, damagedCount)
	_, _, err := user.tryCommand("audit", "net/gateway-0-0/config.toml")
	assert.Error(knownissue.ExpectFailure(t), err)
}

// A restart ceremony derives its first view from the time.
func TestKnownIssueLargeViewsRoundInJSON(t *testing.T) {
	var status validator.Status
	status.NotarizedView = 1<<53 + 1
	encoded, err := json.Marshal(status)
	require.NoError(t, err)
	var decoded map[string]any // Numbers become float64, as in jq and JavaScript.
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	reencoded, err := json.Marshal(decoded["notarized_view"])
	require.NoError(t, err)
	assert.Contains(knownissue.ExpectFailure(t), string(reencoded), fmt.Sprint(status.NotarizedView))
}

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
