package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/internal/node/validator"
)

const (
	statusTimeout = 5 * time.Second
	// newVoteTimeout covers an idle shard's next block, the members' next reports, and the detection of a stall.
	newVoteTimeout     = 6 * time.Second
	statusPollInterval = 100 * time.Millisecond
)

func newValidatorStatusCommand() *cobra.Command {
	var requiresPause, requiresStop bool
	command := setNodeAction(&cobra.Command{
		Use: "status", Short: "Print a running validator's state, and whether it can be stopped",
	}, func(command *cobra.Command, settings *config.Node) error {
		status, err := fetchStatus(command.Context(), settings.AdminListen)
		if err == nil && requiresPause {
			status, err = waitForNewVotes(command.Context(), settings.AdminListen, status)
		}
		if err != nil {
			return fmt.Errorf("no validator responds at admin_listen %s: %w", settings.AdminListen, err)
		}
		if err := printResult(command, status, "%s", formatStatus(status)); err != nil {
			return err
		}
		if requiresPause && !status.CanPause {
			return errors.New("stopping this validator now would stall its shard")
		}
		if requiresStop && !status.CanStop {
			return errors.New("this validator may not stop for good yet")
		}
		return nil
	})
	command.Flags().BoolVar(&requiresPause, "can-pause", false, "fail unless the shard keeps its quorum without this validator")
	command.Flags().BoolVar(&requiresStop, "can-stop", false, "fail unless this validator has retired and may stop for good")
	return command
}

// waitForNewVotes returns a status whose CanPause counts only the votes after the first status that permits a pause.
// Older votes may be those of a member that has just stopped.
func waitForNewVotes(ctx context.Context, adminAddress string, status *validator.Status) (_ *validator.Status, err error) {
	if !status.CanPause && health.HasSeverity(status.Conditions, health.SeverityStall) {
		return status, nil
	}
	var minVote health.Position
	for deadline := time.Now().Add(newVoteTimeout); err == nil; status, err = fetchStatus(ctx, adminAddress) {
		if status.CanPause && minVote == (health.Position{}) {
			minVote = health.Position{Epoch: status.Position.Epoch, View: status.Position.View + 1}
		}
		if status.CanPause = status.Summary.CanPause(status.NodeKey, minVote); status.CanPause || time.Now().After(deadline) {
			return status, nil
		}
		time.Sleep(statusPollInterval)
	}
	return nil, err
}

func fetchStatus(ctx context.Context, adminAddress string) (*validator.Status, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+adminAddress+"/status", nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Client{Timeout: statusTimeout, Transport: &http.Transport{DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var status validator.Status
	if response.StatusCode != http.StatusOK || json.NewDecoder(response.Body).Decode(&status) != nil || status.Phase == "" {
		return nil, fmt.Errorf("the response (%s) is not a validator's status", response.Status)
	}
	return &status, nil
}

func formatStatus(status *validator.Status) string {
	var lines []string
	addLine := func(label, format string, arguments ...any) {
		lines = append(lines, fmt.Sprintf("%-18s ", label+":")+fmt.Sprintf(format, arguments...))
	}
	formatStake := status.Currency.FormatAmount
	addLine("Node key", "%s", status.NodeKey)
	addLine("Role", "%s of shard %d, %s", status.Role, status.Shard, status.Phase)
	addLine("Epoch", "%d, ends at %s", status.Epoch, status.EpochEndsAt.Format(time.RFC3339))
	addLine("Newest block", "height %d, %s ago", status.Height, formatAge(status.BlockTime))
	if record := status.Registration; record != nil {
		addLine("Stake", "%s of %s, and %s once a boundary applies its changes; %s locked",
			formatStake(record.Stake), formatStake(status.TotalStake),
			formatStake(record.ComputeTargetStake()), formatStake(record.SumLocked()))
	} else {
		addLine("Stake", "none: its newest block has no record of this node key, and peers refuse a node that has not joined")
	}
	addLine("Committee", "stake %s voting; a quorum is %s",
		formatStake(status.OnlineStake), formatStake(status.TotalStake-(status.TotalStake-1)/3))
	for _, member := range status.Members {
		if member.State != health.MemberVoting {
			addLine("Not voting", "%s", formatMember(&member, formatStake(member.Stake)))
		}
	}
	for _, condition := range status.Conditions {
		addLine("Condition", "%s", condition)
	}
	addLine("Stop for a patch", "%s", explainCanPause(status))
	addLine("Stop for good", "%s", explainCanStop(status))
	return strings.Join(lines, "\n")
}

func formatMember(member *health.Member, stake string) string {
	text := fmt.Sprintf("%s, node key %s, stake %s: %s", member.Name, member.NodeKey, stake, member.State)
	for _, condition := range member.Conditions {
		text += "\n    " + condition.String()
	}
	return text
}

func explainCanPause(status *validator.Status) string {
	switch {
	case !status.CanPause:
		return "NO: the other voting members do not hold more than 2/3 of the stake"
	case status.Role == replica.RoleMember && health.HasSeverity(status.Conditions, health.SeverityError):
		return "yes: it cannot vote as it is"
	case status.Role == replica.RoleCandidate:
		return "yes, but not across the end of the epoch, when it can become a member"
	default:
		return "yes, if no other member stops at the same time"
	}
}

func explainCanStop(status *validator.Status) string {
	switch {
	case status.CanStop:
		return "yes"
	case status.IsErasurePending:
		return "no: it has not erased its consensus key"
	case status.IsRetired:
		return "no: members with a third of the stake have not yet reported that they store its blocks"
	case status.Role == replica.RoleFollower:
		return "no: it has not seen a recent block of the current committee"
	case status.Registration != nil && status.Registration.ComputeTargetStake() == 0:
		return "no: it leaves at the first epoch boundary at which the remaining members and every admitted successor are ready"
	default:
		return "no: run 'nalora validator leave' first"
	}
}
