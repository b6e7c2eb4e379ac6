package cli

import (
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/payout"
)

// addInputFlags adds the flags that state how a payout file is read.
func addInputFlags(command *cobra.Command, options *payout.FileOptions) {
	flags := command.Flags()
	flags.IntVar(&options.Decimals, "decimals", 0,
		"read amounts as major units with this many decimals (default: whole minor units)")
	flags.StringVar(&options.DecimalSeparator, "decimal-separator", "",
		`"." or ",", for amounts such as 1,234 that are otherwise ambiguous`)
	flags.StringVar(&options.Encoding, "encoding", "",
		"the `name` of a CSV file's encoding, such as windows-1252, where its text is ambiguous")
	flags.StringVar(&options.SheetName, "sheet", "", "the `name` of the sheet to pay, if several sheets of a workbook have payments")
}

// printOmissions tells a person what the file contains besides its payments.
func printOmissions(command *cobra.Command, omissions payout.Omissions) {
	if isJSON(command) {
		return
	}
	if len(omissions.IgnoredColumns) > 0 {
		command.PrintErrf("Ignored columns: %s.\n", formatList("%.40q", omissions.IgnoredColumns))
	}
	printLines := func(description string, lines []int) {
		if len(lines) > 0 {
			command.PrintErrf("Lines %s: %s.\n", description, formatList("%d", lines))
		}
	}
	printLines("that are skipped because their amount is 0", omissions.ZeroLines)
	printLines("that are skipped because they have neither an address nor an amount", omissions.NoteLines)
	printLines("with a total, which adds up", omissions.TotalLines)
}
