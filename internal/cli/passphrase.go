package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/nalora/nalora/internal/sdk/walletfile"
	"github.com/nalora/nalora/internal/storage/atomicfile"
)

const (
	minPassphraseLength    = 12
	maxPassphraseFileBytes = 4096
	passphraseFlag         = "passphrase-file"
	encryptVariable        = "NALORA_ENCRYPT"
)

// passphraseFlags take a file, because other users can see a process's arguments, and its children inherit its environment.
type passphraseFlags struct{ passphrasePath string }

func (f *passphraseFlags) addPassphraseFlag(command *cobra.Command) {
	command.PersistentFlags().StringVar(&f.passphrasePath, passphraseFlag, os.Getenv("NALORA_PASSPHRASE_FILE"),
		"read the wallet's passphrase from this `file` instead of the terminal ($NALORA_PASSPHRASE_FILE)")
}

func (f *passphraseFlags) loadWalletFile(command *cobra.Command, path string) (walletfile.Wallet, error) {
	return walletfile.Load(path, func() (string, error) {
		return readPassphrase(command, passphraseFlag, f.passphrasePath, "Passphrase of "+path)
	})
}

// loadSecretWallet is loadWalletKey for a command that needs the private key itself.
func (f *walletFlags) loadSecretWallet(command *cobra.Command) (walletfile.Wallet, error) {
	wallet, err := f.loadWalletKey(command)
	if err == nil && wallet.Key == nil {
		err = fmt.Errorf("%s has no private key, because an SSH agent holds it", f.walletPath)
	}
	return wallet, err
}

// addEncryptFlag adds --encrypt, and returns the function that creates the wallet file and prints its address.
func (f *walletFlags) addEncryptFlag(command *cobra.Command) func(walletfile.Wallet) error {
	shouldEncrypt := command.Flags().Bool("encrypt", true, "encrypt the wallet file with a passphrase from the terminal or "+
		"--passphrase-file; --encrypt=false or "+encryptVariable+"=false stores the key in plaintext")
	return func(wallet walletfile.Wallet) (err error) {
		if !command.Flags().Changed("encrypt") && os.Getenv(encryptVariable) == "false" {
			*shouldEncrypt = false
		}
		var passphrase string
		if wallet.Key != nil && (*shouldEncrypt || f.passphrasePath != "") {
			if passphrase, err = readNewPassphrase(command, passphraseFlag, f.passphrasePath); err != nil {
				return fmt.Errorf("%s was not created: %w. To store its key in plaintext, pass --encrypt=false", f.walletPath, err)
			}
		}
		if err := walletfile.Create(f.walletPath, wallet, passphrase); err != nil {
			return err
		}
		return printWalletKey(command, wallet)
	}
}

func newWalletEncryptCommand(flags *walletFlags) *cobra.Command {
	const newPassphraseFlag = "new-passphrase-file"
	command := &cobra.Command{Use: "encrypt", Short: "Encrypt the wallet file, or change its passphrase", Args: cobra.NoArgs}
	newPath := command.Flags().String(newPassphraseFlag, "", "read the new passphrase from this `file` (default: --passphrase-file)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		wallet, err := flags.loadSecretWallet(command)
		if err != nil {
			return err
		}
		passphrase, err := readNewPassphrase(command, newPassphraseFlag, cmp.Or(*newPath, flags.passphrasePath))
		if err != nil {
			return err
		}
		if err := walletfile.Replace(flags.walletPath, wallet, passphrase); err != nil {
			return err
		}
		command.PrintErrf("Encrypted %s. Its earlier copies and backups are unchanged.\n", flags.walletPath)
		return printWalletKey(command, wallet)
	}
	return command
}

// readNewPassphrase asks twice at a terminal.
func readNewPassphrase(command *cobra.Command, flagName, path string) (string, error) {
	passphrase, err := readPassphrase(command, flagName, path, "New passphrase")
	if err != nil {
		return "", err
	}
	if utf8.RuneCountInString(passphrase) < minPassphraseLength {
		return "", fmt.Errorf("the new passphrase is too short, expected at least %d characters", minPassphraseLength)
	}
	if path == "" {
		if repeated, err := promptSecret(command, "Repeat it"); err != nil || repeated != passphrase {
			return "", cmp.Or(err, errors.New("the two passphrases differ"))
		}
	}
	return passphrase, nil
}

// readPassphrase reads the file at path, which is the value of the flag flagName, or the terminal if path is empty.
func readPassphrase(command *cobra.Command, flagName, path, prompt string) (string, error) {
	if path == "" {
		if !isInputTerminal() {
			return "", fmt.Errorf("standard input is not a terminal, so pass the passphrase with --%s", flagName)
		}
		return promptSecret(command, prompt)
	}
	if err := atomicfile.CheckPrivate(path, 0o640); err != nil {
		return "", fmt.Errorf("--%s: %w", flagName, err)
	}
	content, err := readTextFile(path, maxPassphraseFileBytes)
	if err != nil {
		return "", fmt.Errorf("--%s: %w", flagName, err)
	}
	passphrase := strings.TrimRight(content, "\r\n")
	if passphrase == "" || strings.ContainsAny(passphrase, "\r\n\x00\uFFFD") {
		return "", fmt.Errorf("--%s: expected one line of UTF-8 text in %s", flagName, path)
	}
	return passphrase, nil
}

// readTextFile decodes UTF-8, or the encoding that a byte order mark names. Invalid bytes become U+FFFD.
func readTextFile(path string, maxBytes int64) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(unicode.UTF8.NewDecoder())), maxBytes+1))
	if err == nil && int64(len(data)) > maxBytes {
		err = fmt.Errorf("%s has more than %d bytes", path, maxBytes)
	}
	return string(data), err
}

func isInputTerminal() bool { return term.IsTerminal(int(os.Stdin.Fd())) }

// isInteractive reports whether a person runs command. A program captures its output or requests JSON.
func isInteractive(command *cobra.Command) bool {
	return isInputTerminal() && term.IsTerminal(int(os.Stdout.Fd())) && !isJSON(command)
}

// promptSecret reads one line from the terminal without echo, and restores the echo after an interrupt too.
func promptSecret(command *cobra.Command, prompt string) (string, error) {
	descriptor := int(os.Stdin.Fd())
	state, err := term.GetState(descriptor)
	if err != nil {
		return "", err
	}
	command.PrintErrf("%s (not shown): ", prompt)
	defer command.PrintErrln()
	var line []byte
	readResult := make(chan error, 1)
	go func() {
		var err error
		line, err = term.ReadPassword(descriptor)
		readResult <- err
	}()
	select {
	case err := <-readResult:
		return string(line), err
	case <-command.Context().Done():
		return "", errors.Join(context.Cause(command.Context()), term.Restore(descriptor, state))
	}
}
