package cli

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

// isJSON reports whether the user passed --json.
func isJSON(command *cobra.Command) bool {
	isSet, _ := command.Flags().GetBool(jsonFlag)
	return isSet
}

// printResult writes result to standard output as one line of JSON under --json, and otherwise the
// formatted text and a newline.
func printResult(command *cobra.Command, result any, format string, arguments ...any) error {
	if isJSON(command) {
		return writeJSON(command.OutOrStdout(), result)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), format+"\n", arguments...)
	return err
}

func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// formatCount returns count and noun, which must have a regular plural.
func formatCount(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
