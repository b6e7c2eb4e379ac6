package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
)

const maxListedItems = 10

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

// formatList formats the first maxListedItems of items with format, and counts the others.
func formatList[T any](format string, items []T) string {
	var texts []string
	for _, item := range items[:min(len(items), maxListedItems)] {
		texts = append(texts, fmt.Sprintf(format, item))
	}
	if len(items) > maxListedItems {
		texts = append(texts, fmt.Sprintf("and %d more", len(items)-maxListedItems))
	}
	return strings.Join(texts, ", ")
}
