package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// States of a shard.
const (
	shardCertifying  = "certifying"
	shardStale       = "stale"
	shardStalled     = "stalled" // A gateway reports a stall, or that no quorum votes.
	shardUnavailable = "unavailable"
)

const (
	// quorumTimeout exceeds the delay with which a gateway learns that a member votes.
	quorumTimeout      = 2 * time.Second
	quorumPollInterval = 250 * time.Millisecond
)

// shardStatus is the newest verified header and committee of one shard.
type shardStatus struct {
	Shard           protocol.ShardID `json:"shard"`
	State           string           `json:"state"`
	Height          uint64           `json:"height,omitzero"`
	BlockTime       time.Time        `json:"block_time,omitzero"`
	Epoch           uint64           `json:"epoch"`
	EpochEndsAt     time.Time        `json:"epoch_ends_at,omitzero"`
	MemberCount     int              `json:"members,omitzero"`
	TotalStake      uint64           `json:"total_stake,string,omitzero"`
	ProtocolVersion uint64           `json:"protocol_version,omitzero"`
	Gateways        []gatewayRelease `json:"gateways"`
	Error           string           `json:"error,omitzero"`
	Report          *gatewayReport   `json:"gateway_report,omitzero"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "status", Short: "Print each shard's newest verified block and committee", Args: cobra.NoArgs,
		Long: "Print each shard's newest verified block and committee.\n\n" +
			"The voting stake, the members that do not vote and the conditions are one gateway's report, which is not verified.\n" +
			"During an upgrade it also prints the release of each member and gateway, and what the activation waits for.\n" +
			"It needs no wallet. The exit code is 0 only if every shard with a gateway in the network file has a recent block,\n" +
			"and that report does not show it without a voting quorum.",
	}
	flags := &networkFlags{}
	flags.addFlags(command)
	startTimeout := addTimeoutFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		network, err := flags.loadNetwork()
		if err != nil {
			return err
		}
		connection, err := flags.newClient(network, client.Options{})
		if err != nil {
			return err
		}
		defer connection.Close()
		ctx, cancel := startTimeout()
		defer cancel()
		return reportShardStatuses(command, network.ID, fetchShardStatuses(ctx, connection))
	}
	return command
}

// fetchShardStatuses omits the shards without a gateway.
func fetchShardStatuses(ctx context.Context, connection *client.Client) (statuses []*shardStatus) {
	network := connection.GetNetwork()
	hasGateway := map[protocol.ShardID]bool{}
	for _, gateway := range network.Gateways {
		hasGateway[gateway.Shard] = true
	}
	var fetches sync.WaitGroup
	for shard := range protocol.ShardID(len(network.Genesis.Shards)) {
		if hasGateway[shard] {
			status := &shardStatus{Shard: shard, State: shardUnavailable}
			statuses = append(statuses, status)
			fetches.Go(func() { status.fetchState(ctx, connection) })
			fetches.Go(func() { status.Gateways = fetchGatewayReleases(ctx, connection, shard) })
		}
	}
	fetches.Wait()
	return statuses
}

// fetchState repeats its requests while the newest block is recent but the report shows no voting quorum. Either the
// report lags a shard that has just resumed, or the shard has just stopped and no gateway has detected that yet.
// Without a report, only a new block shows a quorum.
func (s *shardStatus) fetchState(ctx context.Context, connection *client.Client) {
	for deadline, firstHeight := time.Now().Add(quorumTimeout), uint64(0); ; time.Sleep(quorumPollInterval) {
		isLastAttempt := time.Now().After(deadline)
		s.fetchHeader(ctx, connection)
		firstHeight = cmp.Or(firstHeight, s.Height)
		// A stall can end, or use up the timeout, while the header is fetched.
		s.Report = fetchBestReport(context.WithoutCancel(ctx), connection, s.Shard)
		switch {
		case s.Report.showsStall(s.Height):
			s.State, s.Error = shardStalled, cmp.Or(s.Error, "a gateway reports a stall")
		case s.State != shardCertifying:
		case s.Report == nil && s.Height > firstHeight, s.Report != nil && !s.Report.lacksQuorum(s.Height):
		case !isLastAttempt && ctx.Err() == nil:
			continue
		case s.Report == nil:
			s.State, s.Error = shardStale, fmt.Sprintf("no gateway returned its report, and no new block arrived in %s", quorumTimeout)
		case s.Report.isReady():
			s.State, s.Error = shardStalled, "a gateway reports that at most 2/3 of the stake is voting"
		default:
			s.State, s.Error = shardStale, "no gateway receives the shard's blocks"
		}
		return
	}
}

func (s *shardStatus) fetchHeader(ctx context.Context, connection *client.Client) {
	header, err := connection.GetNewestHeader(ctx, s.Shard)
	if err != nil {
		s.Error = err.Error()
		return
	}
	checkpoint, err := connection.GetCheckpoint(s.Shard)
	if err != nil {
		s.Error = err.Error()
		return
	}
	document := &checkpoint.Document
	s.State, s.Error = shardCertifying, ""
	s.Height = header.Height
	s.BlockTime = header.Time.Time()
	s.Epoch = document.Epoch
	s.EpochEndsAt = document.EndsAt.Time()
	s.ProtocolVersion = document.GetActiveVersion()
	s.MemberCount = len(document.Members)
	s.TotalStake = document.SumStake()
	if time.Since(s.BlockTime) > lightclient.DefaultMaxHeaderAge {
		s.State = shardStale
		s.Error = fmt.Sprintf("the newest verified block is %s old", formatAge(s.BlockTime))
		if clockErr := connection.CheckClock(); clockErr != nil {
			s.Error += "; " + clockErr.Error()
		}
	}
}

// reportShardStatuses prints statuses, and returns an error unless every shard is certifying.
func reportShardStatuses(command *cobra.Command, network protocol.NetworkID, statuses []*shardStatus) error {
	var text strings.Builder
	var failures []error
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "shard\tstate\theight\tblock age\tepoch\tends at\tmembers\tstake\tvoting\tversion")
	for _, status := range statuses {
		if status.Error != "" {
			failures = append(failures, fmt.Errorf("shard %d: %s", status.Shard, status.Error))
		}
		if status.Height == 0 {
			fmt.Fprintf(table, "%d\t%s\t\t\t\t\t\t\t\t\n", status.Shard, status.State)
			continue
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\t%d\t%s\t%d\t%d\t%s\t%d\n", status.Shard, status.State, status.Height,
			formatAge(status.BlockTime),
			status.Epoch, status.EpochEndsAt.Format(time.RFC3339), status.MemberCount, status.TotalStake, status.Report.formatVotingShare(),
			status.ProtocolVersion)
	}
	_ = table.Flush() // A strings.Builder cannot fail.
	for _, status := range statuses {
		text.WriteString(status.Report.formatFindings(status.Shard) + status.formatUpgrade())
	}
	err := printResult(command, map[string]any{"network": network, "shards": statuses},
		"Network %s\n%s", network, strings.TrimSpace(text.String()))
	return errors.Join(append(failures, err)...)
}

func formatAge(blockTime time.Time) string {
	return time.Since(blockTime).Round(100 * time.Millisecond).String()
}
