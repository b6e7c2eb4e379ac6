package cli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nalora/nalora/protocol"
)

// addCurrencyFlags adds --currency and --currency-decimals to flags, and then flags to command.
func addCurrencyFlags(command *cobra.Command, flags *pflag.FlagSet, currency *protocol.Currency) {
	flags.StringVar(&currency.Code, "currency", "", "the currency's `code`, such as EUR, with --currency-decimals")
	flags.Uint8Var(&currency.Decimals, "currency-decimals", 0, "the decimal places of the currency: 2 if a minor unit is a cent")
	command.Flags().AddFlagSet(flags)
	command.MarkFlagsRequiredTogether("currency", "currency-decimals")
}
