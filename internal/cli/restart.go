package cli

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/ceremony"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/consensus"
	"github.com/nalora/nalora/internal/health"
	"github.com/nalora/nalora/internal/keys"
	"github.com/nalora/nalora/protocol"
)

const restartOrderFileVersion = 1

type restartOrderFile struct {
	Version int `json:"version"`
	ceremony.Order
}

func loadRestartOrder(path string) (*ceremony.Order, error) {
	var file restartOrderFile
	if err := config.DecodeJSONFile(path, restartOrderFileVersion, &file); err != nil {
		return nil, err
	}
	return &file.Order, checkApprovals(path, file.Approvals, &file.Content)
}

// saveRestartOrder also prints everything that an approval signs.
func saveRestartOrder(command *cobra.Command, path string, order *ceremony.Order) error {
	if err := config.EncodeJSONFile(path, restartOrderFile{restartOrderFileVersion, *order}); err != nil {
		return err
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Restart order for shard %d of network %s, issued at %s\n"+
		"  continue epoch %d after block %s, which is or follows that of view %d",
		order.Shard, order.Network, order.IssuedAt.Time().Format(time.RFC3339), order.Epoch, order.BlockHash, order.BlockView)
	for _, shard := range order.StalledShards {
		fmt.Fprintf(&text, "\n  accept a cursor of shard %d from before this order", shard)
	}
	for _, approval := range order.Approvals {
		fmt.Fprintf(&text, "\nApproved by %s", approval.Key)
	}
	return printResult(command, order, "%s", text.String())
}

func newProposeRestartCommand() *cobra.Command {
	var outputPath string
	var stalledShards []protocol.ShardID
	command := setNodeAction(&cobra.Command{
		Use: "propose-restart", Short: "Write the order that restarts a shard whose vote logs are lost",
		Long: "It names the newest block that the running validator stores. The union approves it with 'nalora union approve-restart', " +
			"and validators with more than 2/3 of the stake start with 'nalora node --restart-order'.",
	}, func(command *cobra.Command, settings *config.Node) error {
		status, err := fetchStatus(command.Context(), settings.AdminListen)
		if err != nil {
			return fmt.Errorf("no validator answers at admin_listen %s: %w", settings.AdminListen, err)
		}
		if status.Phase == consensus.PhaseActive.String() || status.Phase == consensus.PhaseRecovered.String() {
			return errors.New("this validator is voting; propose the restart on one that reports vote_logs_lost")
		}
		if index := slices.IndexFunc(status.Conditions, func(condition health.Condition) bool {
			return condition.Code == health.CodeBlocksMissing || condition.Code == health.CodeFork
		}); index >= 0 {
			return fmt.Errorf("the shard cannot restart: %s", status.Conditions[index])
		}
		return saveRestartOrder(command, outputPath, &ceremony.Order{Content: ceremony.Content{
			Network: status.Network, Shard: status.Shard, Epoch: status.Epoch, IssuedAt: protocol.NewTimestamp(time.Now()),
			BlockView: status.NotarizedView, BlockHash: status.RestartBlock, StalledShards: stalledShards,
		}})
	})
	command.Flags().StringVar(&outputPath, "output", "restart.json", "write the order to this `file`")
	command.Flags().Func("stalled-shard", "another `shard` that needs a restart too, so its newest cursor suffices; repeatable",
		func(text string) error {
			shard, err := strconv.ParseUint(text, 10, 16)
			stalledShards = append(stalledShards, protocol.ShardID(shard))
			return err
		})
	return command
}

func newApproveRestartCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "approve-restart FILE", Short: "Add one union key's signature to a restart order, offline", Args: cobra.ExactArgs(1),
	}
	keyPath := command.Flags().String("key", "", "the union key `file`")
	requireFlags(command, "key")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		order, err := loadRestartOrder(arguments[0])
		if err != nil {
			return err
		}
		key, err := keys.ReadFile(vfs.Default, *keyPath)
		if err != nil {
			return err
		}
		order.Approve(key)
		return saveRestartOrder(command, arguments[0], order)
	}
	return command
}
