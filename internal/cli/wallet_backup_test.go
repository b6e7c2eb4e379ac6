package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// restoreWallet returns the combined output of a restore into path.
func (s *terminal) restoreWallet(phrase, path string, flags ...string) (string, error) {
	command := s.buildCommand(append([]string{"wallet", "restore", "--wallet", path}, flags...)...)
	command.Stdin = strings.NewReader(phrase)
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestBackupRestoresTheAccount(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	requireRestored := func(expectedAddress, phrase, path string, flags ...string) {
		t.Helper()
		output, err := user.restoreWallet(phrase, path, flags...)
		require.NoError(t, err, output)
		require.Equal(t, expectedAddress+"\n", output)
	}
	requireRefused := func(expectedMessage, phrase string, flags ...string) {
		t.Helper()
		output, err := user.restoreWallet(phrase, "refused.key", flags...)
		require.Error(t, err)
		require.Contains(t, output, expectedMessage)
		require.NoFileExists(t, user.joinPath("refused.key"))
	}
	alice := user.createWallet("alice.key", "1")
	phrase := user.runCommand("wallet", "backup", "--wallet", "alice.key")
	words := strings.Fields(phrase)
	var numbered string
	for index, word := range words {
		numbered += fmt.Sprintf("%d. %s\r\n", index+1, strings.ToUpper(word))
	}
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(numbered)
	require.NoError(t, err)
	requireRestored(alice, utf16Text, "offline.key", "--address", alice)
	requireRefused("has 23 words, expected 24", strings.Join(words[1:], " "))
	requireRefused("word 24 of the recovery phrase is not in", strings.Join(words[:23], " ")+" nalora")
	requireRefused("checksum", strings.Repeat("abandon ", 24))
	requireRefused("got 24 arguments", "", words...)

	user.startDevnet("--shards=2", "--validators=1")
	requireRefused("has received money on this network; pass --address", phrase)
	user.runCommand("wallet", "fund", "1000", "--wallet", "alice.key")
	requireRestored(alice, phrase, "found.key")
	require.Equal(t, "1000", user.readBalance("found.key"))
	output, _ := user.restoreWallet(phrase, "found.key")
	require.Contains(t, output, "file exists")

	user.runCommand("wallet", "new", "--address", alice, "--wallet", "next.key")
	nextPhrase := user.runCommand("wallet", "backup", "--wallet", "next.key")
	requireRefused("does not confirm that the words are a key of", nextPhrase, "--address", alice)
	user.runCommand("wallet", "rotate-key", "next.key", "--wallet", "found.key")
	requireRestored(alice, nextPhrase, "rotated.key", "--address", alice)
	user.runCommand("wallet", "send", user.createWallet("bob.key", "0"), "1", "--wallet", "rotated.key")
}

func TestScriptStoresAKeyInPlaintextOnlyOnRequest(t *testing.T) {
	user := newTerminal(t)
	user.environment = []string{"NALORA_ENCRYPT="}
	user.requireFailure("--encrypt=false", "wallet", "new", "--wallet", "new.key")
	require.NoFileExists(t, user.joinPath("new.key"))

	address := user.runJSON("wallet", "new", "--wallet", "plain.key", "--encrypt=false")["address"].(string)
	restore := user.buildCommand("wallet", "restore", "--wallet", "new.key", "--address", address)
	restore.Stdin = strings.NewReader(user.runCommand("wallet", "backup", "--wallet", "plain.key"))
	output, err := restore.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "--encrypt=false")
	require.NoFileExists(t, user.joinPath("new.key"))

	user.environment = []string{"NALORA_ENCRYPT=false"}
	user.requireFailure("--passphrase-file", "wallet", "new", "--wallet", "new.key", "--encrypt")
	require.NoFileExists(t, user.joinPath("new.key"))
}
