package cli_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestProofConvincesAThirdPartyInLaterEpochs(t *testing.T) {
	user := newTerminal(t)
	network := user.startDevnet("--shards", "2", "--gateways", "1", "--epoch-duration", "1s")
	connection, _ := openDevnetAccount(t, network)
	waitForEpoch := func(epoch uint64) {
		user.waitUntil("the epoch has begun", func() bool {
			header, err := connection.GetHeader(t.Context(), 1)
			return err == nil && header.Epoch >= epoch
		})
	}
	waitForEpoch(2)
	payee := user.createWallet("payee.key", "1")
	id := user.runJSON("wallet", "send", payee, "1250", "--reference", "invoice <1>")["id"].(string)
	localID := user.runJSON("wallet", "send", user.createWallet("local.key", "0"), "7")["id"].(string)
	user.runCommand("proof", "export", id, "-o", "payer.json")
	user.runCommand("proof", "export", id, "-o", "payer.json")
	user.writeFile("payee.json", user.runCommand("proof", "export", id, "--wallet", "payee.key"))
	user.runCommand("proof", "export", localID, "-o", "local.json", "--wallet", "local.key")
	user.requireFailure("is not an output of this command", "proof", "export", id, "-o", "payee.key")
	user.requireFailure("has not paid it", "proof", "export", id, "--wallet", "local.key")
	user.requireFailure("insufficient_funds", "wallet", "send", payee, "8", "--key", "overdraft", "--wallet", "local.key")
	rejectedID := user.runJSON("wallet", "status", "--key", "overdraft", "--wallet", "local.key")["id"].(string)
	user.requireFailure("not a settled transfer", "proof", "export", rejectedID, "--wallet", "local.key")

	file, err := os.ReadFile(user.joinPath("payer.json"))
	require.NoError(t, err)
	genesis := connection.GetNetwork().Genesis
	proof, _, err := jsonview.ParseProof(file, genesis)
	require.NoError(t, err)
	waitForEpoch(proof.Receipt.Header.Certified.Header.Epoch + 2)
	proved := user.runJSON("proof", "verify", "payer.json")
	require.Subset(t, proved, map[string]any{"id": id, "recipient": payee, "amount": "1250", "reference": "invoice <1>"})
	require.Equal(t, proved, user.runJSON("proof", "verify", "payee.json"))
	require.Equal(t, "7", user.runJSON("proof", "verify", "local.json")["amount"])

	for _, edit := range [][2]string{{`"1250"`, `"1251"`}, {`"amount"`, `"amount":"9","amount"`}, {`"amount"`, `"note":"x","amount"`}} {
		user.writeFile("altered.json", strings.Replace(string(file), edit[0], edit[1], 1))
		user.requireFailure("invalid proof", "proof", "verify", "altered.json")
	}
	requireEveryByteIsProved(t, proof, genesis)

	require.NoError(t, network.command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, network.command.Wait())
	user.writeFile("mailed.json", "\ufeff"+strings.ReplaceAll(string(file), ",", ",\r\n  "))
	require.Equal(t, proved, user.runJSON("proof", "verify", "mailed.json", "--offline"))
	user.requireFailure("part of the present history", "proof", "verify", "payer.json", "--timeout", "500ms")
}

func requireEveryByteIsProved(t *testing.T, proof *protocol.PaymentProof, genesis *protocol.Genesis) {
	encoded := codec.Encode(proof)
	for index := range encoded {
		encoded[index] ^= 1
		if altered := (&protocol.PaymentProof{}); codec.Decode(encoded, altered) == nil {
			_, err := altered.Verify(genesis)
			require.Error(t, err, "byte %d of %d", index, len(encoded))
		}
		encoded[index] ^= 1
	}
}
