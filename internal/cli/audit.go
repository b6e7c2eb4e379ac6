package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/cli/operator/audit"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/crosscheck"
	"github.com/nalora/nalora/internal/gateway"
	"github.com/nalora/nalora/internal/node"
	"github.com/nalora/nalora/protocol"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit CONFIG...",
		Short: "Re-execute stored blocks and prove that the shards add up to the supply",
		Long: "Takes the configuration file of one validator or gateway per shard, and verifies every certificate, signature and\n" +
			"state root in its data directory. It trusts only the genesis that your own --network file names. It only reads, so\n" +
			"the nodes can keep running. With every shard given, it proves that balances, bonds and money in flight add up to the supply.",
		Args: cobra.MinimumNArgs(1),
	}
	flags := &networkFlags{}
	flags.addNetworkFlag(command)
	exportFlags := &auditExportFlags{}
	exportFlags.addFlags(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		network, err := flags.loadNetwork()
		if err != nil {
			return err
		}
		export, err := exportFlags.buildConfig(command, len(network.Genesis.Shards))
		if err != nil {
			return err
		}
		return runAudit(command, network.Genesis, paths, export)
	}
	return command
}

// runAudit accepts a nil export.
func runAudit(command *cobra.Command, trusted *protocol.Genesis, paths []string, export *audit.ExportConfig) error {
	scratchDirectory := filepath.Join(os.TempDir(), "nalora-audit-"+rand.Text())
	defer os.RemoveAll(scratchDirectory) // It exists only if a state has exceeded the memory limit.
	var configs []chain.Config
	var forkedShards []protocol.ShardID
	for _, path := range paths {
		settings, err := config.Load(path)
		if err != nil {
			return err
		}
		claimed, err := genesis.Load(settings.Genesis)
		if err != nil {
			return fmt.Errorf(`%s: key "genesis": %w`, path, err)
		}
		if id, expected := claimed.ComputeNetworkID(), trusted.ComputeNetworkID(); id != expected {
			return fmt.Errorf("%s: %w: the node belongs to %s, and --network names %s", path, protocol.ErrWrongNetwork, id, expected)
		}
		evidence, err := crosscheck.ReadEvidence(vfs.Default, settings.SignerDirectory)
		if err != nil && !errors.Is(err, os.ErrPermission) { // An auditor need not have access to the signer directory.
			return err
		} else if evidence != nil {
			forkedShards = append(forkedShards, settings.Shard)
		}
		chainConfig := node.NewChainConfig(settings, trusted)
		chainConfig.ScratchDirectory = filepath.Join(scratchDirectory, strconv.Itoa(int(settings.Shard)))
		if archive, err := node.OpenArchive(command.Context(), settings, trusted); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		} else if archive != nil {
			chainConfig.Archive = archive
		}
		configs = append(configs, chainConfig)
	}
	report, err := verifyAuditedChains(command, configs, forkedShards, export)
	if err != nil {
		return err
	}
	return printResult(command, report, "%s", formatAuditReport(report))
}

func verifyAuditedChains(
	command *cobra.Command, configs []chain.Config, forkedShards []protocol.ShardID, export *audit.ExportConfig,
) (*audit.Report, error) {
	bar := newProgressBar(command, 1, "Verifying blocks")
	defer func() { _ = bar.Clear() }()
	var setTotal sync.Once
	reportProgress := func(blockCount, totalBlockCount uint64) {
		setTotal.Do(func() { bar.ChangeMax64(int64(totalBlockCount)) })
		_ = bar.Add64(int64(blockCount))
	}
	checkForks := func(report *audit.Report) (err error) {
		for _, shard := range forkedShards {
			err = errors.Join(err, report.CheckForkedShard(shard))
		}
		return err
	}
	if export != nil {
		export.CheckReport = checkForks
		return audit.ExportChains(command.Context(), configs, *export, reportProgress, gateway.VerifyReceipts)
	}
	report, err := audit.VerifyChains(command.Context(), configs, reportProgress, gateway.VerifyReceipts)
	if err != nil {
		return nil, err
	}
	return report, checkForks(report)
}

func formatAuditReport(report *audit.Report) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Network %s, named %q\n", report.Network, report.NetworkName)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "shard\theight\tepoch\tblocks\ttransactions\texecuted from\theld\t")
	for _, shard := range report.Shards {
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%d\t%d\t%d\t\n",
			shard.Shard, shard.Height, shard.Epoch, shard.BlockCount, shard.TransactionCount, shard.ExecutedFrom, shard.Held)
	}
	_ = table.Flush() // A strings.Builder cannot fail.
	for _, unchecked := range report.Unchecked {
		fmt.Fprintf(&text, "Not checked in %s.\n", unchecked)
	}
	fmt.Fprintf(&text, "\nheld %d + in flight %d", report.Held, report.InFlight)
	if report.CreditedLater > 0 {
		fmt.Fprintf(&text, " - credited after the source's last block %d", report.CreditedLater)
	}
	var origin string
	if report.Issued > 0 || report.Redeemed > 0 {
		origin = fmt.Sprintf(" = genesis %d + issued %d - redeemed %d", report.GenesisSupply, report.Issued, report.Redeemed)
	}
	if report.IsComplete {
		fmt.Fprintf(&text, " = supply %d%s\nThe audit passed.", report.Supply, origin)
	} else {
		fmt.Fprintf(
			&text,
			" + net exports %d = supply of these shards %d%s\n"+
				"These shards passed. Give one node of every shard to prove the whole supply.",
			report.NetExported, report.Supply, origin,
		)
	}
	if export := report.Export; export != nil {
		fmt.Fprintf(&text, "\nExported %d entries before %s, with %d payments, of which %d are in flight.",
			export.EntryCount, export.Before.Format(time.RFC3339Nano), export.PaymentCount, export.InFlightCount)
	}
	return text.String()
}
