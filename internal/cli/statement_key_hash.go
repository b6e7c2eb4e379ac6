package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/protocol"
)

func newWalletHashKeyCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "hash-key KEY...", Short: "Print the payment_key_hash that a statement shows for each payment key",
		Args: cobra.MinimumNArgs(1),
		Long: "It prints one line for each KEY, and contacts no gateway.",
	}
	payerText := command.Flags().String("address", "", "the payer's `address` (default: the wallet's)")
	command.RunE = func(command *cobra.Command, keys []string) error {
		payer, err := flags.resolveAddress(command, *payerText)
		if err != nil {
			return err
		}
		hashes := make([]string, len(keys))
		for index, key := range keys {
			hash, err := protocol.HashPaymentKey(payer, key)
			if err != nil {
				return err
			}
			hashes[index] = hash.String()
		}
		return printResult(command, map[string]any{"address": payer, "payment_key_hashes": hashes}, "%s", strings.Join(hashes, "\n"))
	}
	return command
}

// resolveAddress parses text, or without one returns the address that the flags select: the delegation's, or else the wallet's.
func (f *walletFlags) resolveAddress(command *cobra.Command, text string) (protocol.Address, error) {
	switch {
	case text != "":
		return protocol.ParseAddress(text)
	case f.delegation != "":
		var delegation protocol.Delegation
		err := delegation.UnmarshalText([]byte(f.delegation))
		return delegation.Address, err
	}
	key, err := f.loadWalletKey(command)
	return key.Address, err
}
