package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/cli/operator/audit"
	"github.com/nalora/nalora/internal/sdk/statement"
)

type auditExportFlags struct {
	directory, from, before, timeZone, accountsPath string
}

func (f *auditExportFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.directory, "export", "", "write the verified entries of a period to this new `directory`; it needs every shard")
	flags.StringVar(&f.from, "from", "", "start the export at this `date` or RFC 3339 time (default: the genesis)")
	flags.StringVar(&f.before, "before", "", "end the export before this `date` or time (default: where the first shard's data ends)")
	flags.StringVar(&f.timeZone, "time-zone", "UTC", "the `zone` of the export's dates and days, such as Europe/Berlin")
	flags.StringVar(&f.accountsPath, "accounts", "", "also export the net positions of the firms in this `table` of address and firm")
}

// buildConfig returns nil without --export.
func (f *auditExportFlags) buildConfig(command *cobra.Command, shardCount int) (_ *audit.ExportConfig, err error) {
	if f.directory == "" {
		if slices.ContainsFunc([]string{"from", "before", "time-zone", "accounts"}, command.Flags().Changed) {
			return nil, errors.New("--from, --before, --time-zone and --accounts need --export")
		}
		return nil, nil
	}
	config := &audit.ExportConfig{Directory: f.directory}
	if config.Location, err = time.LoadLocation(f.timeZone); err != nil {
		return nil, fmt.Errorf("--time-zone: %w", err)
	}
	from, before := resolveDate(f.from, config.Location), resolveDate(f.before, config.Location)
	if config.Period, err = statement.ParsePeriod(from, before); err != nil {
		return nil, err
	}
	if f.accountsPath == "" {
		return config, nil
	}
	file, err := os.Open(f.accountsPath)
	if err != nil {
		return nil, fmt.Errorf("--accounts: %w", err)
	}
	defer file.Close()
	if config.Firms, err = audit.ReadFirmTable(file, shardCount); err != nil {
		return nil, fmt.Errorf("%s: %w", f.accountsPath, err)
	}
	return config, nil
}

// resolveDate replaces a date with its first instant in location, and returns any other text unchanged.
func resolveDate(text string, location *time.Location) string {
	start, err := time.ParseInLocation(time.DateOnly, text, location)
	if err != nil {
		return text
	}
	if start.Format(time.DateOnly) != text { // Daylight saving time has skipped midnight.
		_, start = start.ZoneBounds()
	}
	return start.Format(time.RFC3339)
}
