package cli

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"
	"unicode"

	"connectrpc.com/connect"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol"
)

const (
	reportTimeout  = 2 * time.Second
	maxReportBytes = 1 << 20
)

// directHTTPClient connects as the SDK does: without a proxy from the environment, and without following a redirect.
var directHTTPClient = &http.Client{
	Transport:     &http.Transport{},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// gatewayReport is one gateway's view of its shard. No signature covers it.
type gatewayReport struct {
	URL         string             `json:"url"`
	Height      uint64             `json:"height"`
	OnlineStake uint64             `json:"online_stake,string"`
	TotalStake  uint64             `json:"total_stake,string"`
	Conditions  []health.Condition `json:"conditions,omitzero"`
	Members     []health.Member    `json:"members"`
	Upgrade     health.Upgrade     `json:"upgrade,omitzero"`
}

// fetchBestReport returns the first report of a ready gateway of shard, or else of any. It returns nil if none responds.
func fetchBestReport(ctx context.Context, connection *client.Client, shard protocol.ShardID) (best *gatewayReport) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	network, gateways := connection.GetNetwork(), connection.ListGateways()
	reports, requestCount := make(chan *gatewayReport, len(gateways)), 0
	for _, gateway := range gateways {
		if gateway.Shard == shard {
			requestCount++
			go func() { reports <- fetchReport(ctx, network.ID, gateway) }()
		}
	}
	for range requestCount {
		if report := <-reports; report != nil {
			if best = report; report.isReady() {
				break
			}
		}
	}
	return best
}

func fetchReport(ctx context.Context, network protocol.NetworkID, gateway client.Gateway) *gatewayReport {
	service := api.NewGatewayServiceClient(directHTTPClient, gateway.URL, connect.WithReadMaxBytes(maxReportBytes))
	status, err := service.GetStatus(ctx, &api.GetStatusRequest{IncludeMembers: true})
	if err != nil || status.GetNetworkId() != network.String() || status.GetHeader().GetShard() != uint32(gateway.Shard) {
		return nil
	}
	report := &gatewayReport{
		URL: gateway.URL, Height: status.GetHeader().GetHeight(),
		OnlineStake: status.GetOnlineStake(), TotalStake: status.GetTotalStake(),
		Conditions: convertConditions(status.GetConditions()), Upgrade: convertUpgrade(status.GetUpgrade()),
	}
	for _, member := range status.GetMembers() {
		var nodeKey protocol.PublicKey
		if nodeKey.UnmarshalText([]byte(member.GetNodeKey())) != nil {
			return nil
		}
		report.Members = append(report.Members, health.Member{
			NodeKey: nodeKey, Name: member.GetName(), Stake: member.GetStake(), State: health.MemberState(member.GetState()),
			Height: member.GetHeight(), Release: member.GetRelease(), ProtocolVersion: member.GetProtocolVersion(),
			ClockOffsetSeconds: member.GetClockOffsetSeconds(), Conditions: convertConditions(member.GetConditions()),
		})
	}
	return report
}

func convertConditions(conditions []*api.Condition) (converted []health.Condition) {
	for _, condition := range conditions {
		converted = append(converted, health.Condition{
			Code: health.Code(condition.GetCode()), Severity: health.Severity(condition.GetSeverity()),
			Message: condition.GetMessage(), NextStep: condition.GetNextStep(),
		})
	}
	return converted
}

// showsStall accepts a nil report. A verified block above the report's height disproves its stall.
func (r *gatewayReport) showsStall(verifiedHeight uint64) bool {
	return r != nil && r.Height >= verifiedHeight && health.HasSeverity(r.Conditions, health.SeverityStall)
}

// lacksQuorum reports whether at most 2/3 of the stake votes. A verified block above the report's height proves a quorum.
func (r *gatewayReport) lacksQuorum(verifiedHeight uint64) bool {
	return r.Height >= verifiedHeight && !protocol.IsQuorum(r.OnlineStake, r.TotalStake)
}

func (r *gatewayReport) isReady() bool {
	return !health.HasSeverity(r.Conditions, health.SeverityUnready)
}

// formatVotingShare accepts a nil report.
func (r *gatewayReport) formatVotingShare() string {
	if r == nil || r.TotalStake == 0 || !r.isReady() {
		return "unknown"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(r.OnlineStake)/float64(r.TotalStake))
}

// formatFindings returns the conditions and the members that do not vote, if there are any. It accepts a nil report.
func (r *gatewayReport) formatFindings(shard protocol.ShardID) string {
	if r == nil {
		return ""
	}
	var findings string
	for _, condition := range r.Conditions {
		findings += fmt.Sprintf("  %s\n", condition)
	}
	for _, member := range r.Members {
		if member.State != health.MemberVoting || len(member.Conditions) > 0 {
			findings += fmt.Sprintf("  %s\n", formatMember(&member, fmt.Sprint(member.Stake)))
		}
	}
	if findings == "" {
		return ""
	}
	return fmt.Sprintf("\nShard %d, as reported by %s:\n%s", shard, r.URL, removeControlCharacters(findings))
}

// removeControlCharacters keeps line breaks.
func removeControlCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if character != '\n' && !unicode.IsPrint(character) {
			return -1
		}
		return character
	}, text)
}
