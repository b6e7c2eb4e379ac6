package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/node/validator"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
)

const (
	restartOrderFileVersion  = 1
	lostVoteLogsTimeout      = 10 * time.Second
	lostVoteLogsPollInterval = 100 * time.Millisecond
)

type restartOrderFile struct {
	Version int `json:"version"`
	ceremony.Order
}

func loadRestartOrder(path string) (*ceremony.Order, error) {
	var file restartOrderFile
	if err := configfile.DecodeJSONFile(path, restartOrderFileVersion, &file); err != nil {
		return nil, err
	}
	return &file.Order, checkApprovals(path, file.Approvals, &file.Content)
}

// saveRestartOrder also prints everything that an approval signs.
func saveRestartOrder(command *cobra.Command, path string, order *ceremony.Order) error {
	if err := configfile.EncodeJSONFile(path, restartOrderFile{restartOrderFileVersion, *order}); err != nil {
		return err
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Restart order for shard %d of network %s, issued at %s\n"+
		"  continue epoch %d after block %s, notarized in view %d",
		order.Shard, order.Network, order.IssuedAt.Time().Format(time.RFC3339), order.Epoch, order.BlockHash, order.BlockView)
	for _, shard := range order.StalledShards {
		fmt.Fprintf(&text, "\n  accept a cursor of shard %d from before this order", shard)
	}
	for _, approval := range order.Approvals {
		fmt.Fprintf(&text, "\nApproved by %s", approval.Key)
	}
	return printResult(command, order, "%s", text.String())
}

// waitForLostVoteLogs returns the validator's status once it reports vote_logs_lost. Before that, it may not have learned the
// highest notarized block from the other members.
func waitForLostVoteLogs(ctx context.Context, adminListen string) (*validator.Status, error) {
	for deadline := time.Now().Add(lostVoteLogsTimeout); ; time.Sleep(lostVoteLogsPollInterval) {
		status, err := fetchStatus(ctx, adminListen)
		if err != nil {
			return nil, fmt.Errorf("no validator responds at admin_listen %s: %w", adminListen, err)
		}
		if status.Phase == consensus.PhaseActive.String() || status.Phase == consensus.PhaseRecovered.String() {
			return nil, errors.New("this validator is voting; propose the restart on one that reports vote_logs_lost")
		}
		for _, condition := range status.Conditions {
			if condition.Code == health.CodeBlocksMissing || condition.Code == health.CodeFork {
				return nil, fmt.Errorf("the shard cannot restart: %s", condition)
			}
			if condition.Code == health.CodeVoteLogsLost {
				return status, nil
			}
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("this validator has not reported vote_logs_lost within %s; start the other members, and repeat",
				lostVoteLogsTimeout)
		}
	}
}

func newProposeRestartCommand() *cobra.Command {
	var outputPath string
	var stalledShards []protocol.ShardID
	command := setNodeAction(&cobra.Command{
		Use: "propose-restart", Short: "Write the order that restarts a shard whose vote logs are lost",
		Long: "It names the highest notarized block that the members know. The union approves it with 'nalora union approve-restart', " +
			"and validators with more than 2/3 of the stake start with 'nalora node --restart-order'.",
	}, func(command *cobra.Command, settings *config.Node) error {
		status, err := waitForLostVoteLogs(command.Context(), settings.AdminListen)
		if err != nil {
			return err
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
	addApproval := addApprovalFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		order, err := loadRestartOrder(arguments[0])
		if err != nil {
			return err
		}
		if err := addApproval(&order.Approvals, &order.Content); err != nil {
			return err
		}
		return saveRestartOrder(command, arguments[0], order)
	}
	return command
}
