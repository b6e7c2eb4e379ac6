//go:build external

package gateway_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// requireSubset checks that actual has every field of expected. The string "…" matches any value.
func requireSubset(t *testing.T, expected, actual any, path string) {
	require.NotNil(t, actual, path)
	switch expected := expected.(type) {
	case map[string]any:
		require.IsType(t, expected, actual, path)
		for name, value := range expected {
			requireSubset(t, value, actual.(map[string]any)[name], path+"."+name)
		}
	case []any:
		require.Len(t, actual, len(expected), path)
		for index, value := range expected {
			requireSubset(t, value, actual.([]any)[index], fmt.Sprintf("%s[%d]", path, index))
		}
	default:
		if expected != "…" {
			require.Equal(t, expected, actual, path)
		}
	}
}

func TestExternalCurlExamplesOfTheReference(t *testing.T) {
	c := newCluster(t, func(*cluster) {})
	c.startNodes(c.gateways[0])
	account := c.openAccount(c.gateways[0], client.Options{})
	_, recipient := c.Spec.DeriveAccount(2)
	transaction, err := account.SignPayment(c.ctx, client.Payment{Recipient: recipient, Amount: 250, Reference: []byte("invoice 7")})
	require.NoError(t, err)
	token, err := account.SignToken(c.ctx, protocol.ScopeHistory, time.Now().Add(time.Hour))
	require.NoError(t, err)
	tokenText, err := token.MarshalText()
	require.NoError(t, err)

	c.waitForAllVotes(c.gateways[0])
	reference := readReference(t)
	examples := regexp.MustCompile("(?s)```sh\n(.*?)```\n\n```json\n(.*?)```").FindAllStringSubmatch(reference, -1)
	require.Len(t, examples, strings.Count(reference, "curl -s"))
	for _, example := range examples {
		command := exec.CommandContext(c.ctx, "sh", "-c", example[1])
		command.Env = []string{
			"PATH=" + os.Getenv("PATH"), "GATEWAY=" + c.gateways[0].APIURL(), "TOKEN=" + string(tokenText),
			"TRANSACTION=" + base64.StdEncoding.EncodeToString(transaction.Bytes()), "TRANSACTION_ID=" + transaction.ID.String(),
			"PAYMENT_KEY=" + transaction.PaymentKey.String(),
		}
		output, err := command.Output()
		require.NoError(t, err, example[1])
		var expected, actual any
		require.NoError(t, json.Unmarshal([]byte(example[2]), &expected))
		require.NoError(t, json.Unmarshal(output, &actual))
		requireSubset(t, expected, actual, string(output))
	}
}
