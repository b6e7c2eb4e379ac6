package cli

import (
	"cmp"
	"context"
	"crypto/rand"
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
	// IssuedAt is the name of Counter before version 5.
	IssuedAt ceremony.Counter `json:"issued_at_us,omitempty"`
}

func loadRestartOrder(path string) (*ceremony.Order, error) {
	var file restartOrderFile
	if err := configfile.DecodeJSONFile(path, restartOrderFileVersion, &file); err != nil {
		return nil, err
	}
	file.Counter = cmp.Or(file.Counter, file.IssuedAt)
	if err := checkLostNodeCount(&file.Content); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &file.Order, checkApprovals(path, file.Approvals, &file.Content)
}

func checkLostNodeCount(order *ceremony.Content) error {
	if len(order.LostNodes) > ceremony.MaxLostNodes {
		return fmt.Errorf("the order names %d lost nodes, expected at most %d", len(order.LostNodes), ceremony.MaxLostNodes)
	}
	return nil
}

// checkReplaceableOrder fails unless path is absent, empty or an earlier restart order.
func checkReplaceableOrder(path string) error {
	if order, err := loadRestartOrder(path); err == nil && order.Counter != 0 {
		return nil
	}
	return checkReplaceable(path)
}

// saveRestartOrder also prints everything that an approval signs.
func saveRestartOrder(command *cobra.Command, path string, order *ceremony.Order) error {
	if err := configfile.EncodeJSONFile(path, restartOrderFile{Version: restartOrderFileVersion, Order: *order}); err != nil {
		return err
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Restart order for shard %d of network %s, with the counter %d\n"+
		"  continue epoch %d after block %s, notarized in view %d",
		order.Shard, order.Network, order.Counter, order.Epoch, order.BlockHash, order.BlockView)
	for _, shard := range order.StalledShards {
		fmt.Fprintf(&text, "\n  accept a cursor of shard %d from before this order", shard)
	}
	for _, id := range order.LostNodes {
		fmt.Fprintf(&text, "\n  node %s is lost for good: revert any final block that only it holds", id)
	}
	if order.IsArchiveLost {
		text.WriteString("\n  revert any final block that only the archive holds")
	}
	for _, approval := range order.Approvals {
		fmt.Fprintf(&text, "\nApproved by %s", approval.Key)
	}
	return printResult(command, order, "%s", text.String())
}

// waitForLostVoteLogs returns the validator's status once it reports vote_logs_lost, and has heard all nodes that order does not
// name as lost. Before that, it may not have learned the highest notarized block.
func waitForLostVoteLogs(ctx context.Context, adminListen string, order *ceremony.Content) (*validator.Status, error) {
	for deadline := time.Now().Add(lostVoteLogsTimeout); ; time.Sleep(lostVoteLogsPollInterval) {
		status, err := fetchStatus(ctx, adminListen)
		if err != nil {
			return nil, fmt.Errorf("no validator responds at admin_listen %s: %w", adminListen, err)
		}
		if status.Phase == consensus.PhaseActive.String() || status.Phase == consensus.PhaseRecovered.String() {
			return nil, errors.New("this validator is voting; propose the restart on one that reports vote_logs_lost")
		}
		err = fmt.Errorf("this validator has not reported vote_logs_lost within %s; start the other members, and repeat",
			lostVoteLogsTimeout)
		for _, condition := range status.Conditions {
			if condition.Code == health.CodeBlocksMissing || condition.Code == health.CodeFork {
				return nil, fmt.Errorf("the shard cannot restart: %s", condition)
			}
			if condition.Code == health.CodeVoteLogsLost {
				if err = checkProposerStatus(status, order); err == nil {
					return status, nil
				}
			}
		}
		if time.Now().After(deadline) {
			return nil, err
		}
	}
}

func checkProposerStatus(status *validator.Status, order *ceremony.Content) error {
	if err := order.CheckSurvey(status.Survey); err != nil {
		return fmt.Errorf("the shard cannot restart: %w; bring back what still has a disk, and name the rest with "+
			"--lost-node or --lost-archive", err)
	}
	if status.CommitteeTime.IsZero() {
		return errors.New("members with more than 2/3 of the stake have not reported their clocks; start the other members, and repeat")
	}
	return nil
}

func newProposeRestartCommand() *cobra.Command {
	var outputPath string
	var order ceremony.Order
	var knownCounter ceremony.Counter
	command := setNodeAction(&cobra.Command{
		Use: "propose-restart", Short: "Write the order that restarts a shard whose vote logs are lost",
		Long: "It names the highest notarized block that the members know. Every member, candidate, gateway and archive of the " +
			"shard must have responded, unless the order names it as lost. The union approves it with 'nalora union approve-restart', " +
			"and validators with more than 2/3 of the stake start with 'nalora node --restart-order'.",
	}, func(command *cobra.Command, settings *config.Node) error {
		if err := errors.Join(checkLostNodeCount(&order.Content), checkReplaceableOrder(outputPath)); err != nil {
			return err
		}
		status, err := waitForLostVoteLogs(command.Context(), settings.AdminListen, &order.Content)
		if err != nil {
			return err
		}
		order.Network, order.Shard, order.Epoch = status.Network, status.Shard, status.Epoch
		// A restored host's own clock can be as old as its snapshot.
		order.Counter = max(status.RestartCounter, knownCounter).SelectNext(status.CommitteeTime)
		order.BlockView, order.BlockHash = uint64(status.NotarizedView), status.RestartBlock
		rand.Read(order.Nonce[:])
		return saveRestartOrder(command, outputPath, &order)
	})
	command.Flags().StringVar(&outputPath, "output", "restart.json", "write the order to this `file`")
	command.Flags().Func("stalled-shard", "another `shard` that needs a restart too, so its newest cursor suffices; repeatable",
		func(text string) error {
			shard, err := strconv.ParseUint(text, 10, 16)
			order.StalledShards = append(order.StalledShards, protocol.ShardID(shard))
			return err
		})
	command.Flags().Func("lost-node", "the node `key` of a node that is lost for good, with any final block that only it holds; repeatable",
		func(text string) error {
			var id protocol.PublicKey
			err := id.UnmarshalText([]byte(text))
			order.LostNodes = append(order.LostNodes, id)
			return err
		})
	command.Flags().Int64Var((*int64)(&knownCounter), "above-counter", 0, "exceed this `counter`, which only another shard shows")
	command.Flags().BoolVar(&order.IsArchiveLost, "lost-archive", false, "revert any final block that only the archive holds")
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
