package cli

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol"
)

// releaseTimeout bounds the time that a silent gateway adds to the command.
const releaseTimeout = time.Second

// gatewayRelease is what a gateway reports about its program. It has only URL if the gateway has not responded.
type gatewayRelease struct {
	URL             string `json:"url"`
	Release         string `json:"release,omitzero"`
	ProtocolVersion uint64 `json:"protocol_version,omitzero"`
}

func convertUpgrade(upgrade *api.UpgradeStatus) health.Upgrade {
	return health.Upgrade{
		Release: upgrade.GetRelease(), SupportedVersion: upgrade.GetSupportedVersion(), ActiveVersion: upgrade.GetActiveVersion(),
		TargetVersion: upgrade.GetTargetVersion(), SupportingStake: upgrade.GetSupportingStake(),
		AnnouncedStake: upgrade.GetAnnouncedStake(),
		WaitsFor:       health.Prerequisite(upgrade.GetWaitsFor()),
	}
}

func fetchGatewayReleases(ctx context.Context, connection *client.Client, shard protocol.ShardID) []gatewayRelease {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	gateways := slices.DeleteFunc(slices.Clone(connection.ListGateways()),
		func(gateway client.Gateway) bool { return gateway.Shard != shard })
	releases := make([]gatewayRelease, len(gateways))
	var fetches sync.WaitGroup
	for index, gateway := range gateways {
		releases[index].URL = gateway.URL
		fetches.Go(func() {
			if report := fetchReport(ctx, connection.GetNetwork().ID, gateway); report != nil {
				releases[index].Release, releases[index].ProtocolVersion = report.Upgrade.Release, report.Upgrade.SupportedVersion
			}
		})
	}
	fetches.Wait()
	return releases
}

// formatUpgrade groups the nodes by their releases. It returns "" if all that respond run one release and no upgrade is under way.
func (s *shardStatus) formatUpgrade() string {
	if s.Report == nil {
		return ""
	}
	const unknownRelease = "unknown release"
	namesByRelease := map[string][]string{}
	addNode := func(name, release string, version uint64) {
		key := unknownRelease
		if version != 0 {
			key = fmt.Sprintf("supports version %d, release %s", version, release)
		}
		namesByRelease[key] = append(namesByRelease[key], name)
	}
	for _, member := range s.Report.Members {
		addNode(member.Name, member.Release, member.ProtocolVersion)
	}
	for _, gateway := range s.Gateways {
		addNode(gateway.URL, gateway.Release, gateway.ProtocolVersion)
	}
	if knownCount := len(namesByRelease) - min(1, len(namesByRelease[unknownRelease])); knownCount <= 1 && s.Report.Upgrade.WaitsFor == "" {
		return ""
	}
	text := fmt.Sprintf("\nShard %d runs version %d.%s\n", s.Shard, s.Report.Upgrade.ActiveVersion, s.Report.explainUpgrade())
	for _, key := range slices.Sorted(maps.Keys(namesByRelease)) {
		text += fmt.Sprintf("  %s: %s\n", key, strings.Join(namesByRelease[key], ", "))
	}
	return removeControlCharacters(text)
}

func (r *gatewayReport) explainUpgrade() string {
	// It rounds down, so that too little stake never shows as protocol.ActivationPercent.
	computePercent := func(stake uint64) float64 { return math.Floor(1000*float64(stake)/float64(r.TotalStake)) / 10 }
	switch upgrade := &r.Upgrade; upgrade.WaitsFor {
	case health.PrerequisiteResolution:
		return " The members support a newer one, which waits for the union's resolution."
	case health.PrerequisiteMembers:
		return fmt.Sprintf(" Version %d waits for members: %.1f%% of the stake supports it, and it needs %d%%.",
			upgrade.TargetVersion, computePercent(upgrade.SupportingStake), protocol.ActivationPercent)
	case health.PrerequisiteGateways:
		return fmt.Sprintf(" Version %d waits for gateways: two thirds, and an off-site one, must support it.", upgrade.TargetVersion)
	case health.PrerequisiteAnnouncements:
		return fmt.Sprintf(" Version %d waits for the announcements near the end of the epoch: it has %.1f%% of the stake, and needs %d%%.",
			upgrade.TargetVersion, computePercent(upgrade.AnnouncedStake), protocol.ActivationPercent)
	case health.PrerequisiteBoundary:
		return fmt.Sprintf(" Version %d activates when this epoch ends. Roll no node back.", upgrade.TargetVersion)
	}
	return ""
}
