package upgrade

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol"
)

// computeVersion returns the newest version that this node, two thirds of its followers and an off-site one support, and at least
// activeVersion. A follower without a current statement counts as silentVersion.
func (t *Tracker) computeVersion(now time.Time, activeVersion, silentVersion uint64) uint64 {
	if t.config.Version <= activeVersion {
		return t.config.Version
	}
	var versions, offsiteVersions []uint64
	for _, gateway := range t.ListGateways(now) {
		versions = append(versions, cmp.Or(gateway.ProtocolVersion, silentVersion))
		if slices.Contains(t.config.OffsiteGateways, gateway.NodeKey) {
			offsiteVersions = append(offsiteVersions, versions[len(versions)-1])
		}
	}
	version := t.config.Version
	if slices.Sort(versions); len(versions) > 0 {
		version = min(version, versions[len(versions)/3])
	}
	if len(offsiteVersions) > 0 {
		version = min(version, slices.Max(offsiteVersions))
	}
	return max(activeVersion, version)
}

// SelectReadyVersion returns the version of the validator's Ready notice in the epoch of document, and whether registry awaits that
// notice now. A silent gateway prevents an announcement, but only a statement makes the validator withdraw one.
func (t *Tracker) SelectReadyVersion(
	now time.Time, document *protocol.StakeDocument, registry *protocol.Registry,
) (version uint64, isDue bool) {
	if t.config.Version < document.GetActiveVersion() {
		return 0, false // The node is about to stop.
	}
	possibleVersion := t.computeVersion(now, document.GetActiveVersion(), t.config.Version)
	if !registry.NeedsReady(t.self) {
		return possibleVersion, registry.IsWithdrawal(t.self, possibleVersion)
	}
	if !t.isMember(registry) {
		return t.config.Version, true // Gateways report only to members.
	}
	version = t.computeVersion(now, document.GetActiveVersion(), 0)
	hasWaited := !t.startedAt.IsZero() && now.Sub(t.startedAt) >= startupTimeout
	return version, version == possibleVersion || hasWaited
}

func (t *Tracker) isMember(registry *protocol.Registry) bool {
	validator := registry.FindValidator(t.self)
	return validator != nil && validator.Stake > 0 && validator.NodeKey == t.self
}

// IsLeftBehind reports whether the next epoch will run a version that the node lacks, unless members withdraw their announcements.
func (t *Tracker) IsLeftBehind(document *protocol.StakeDocument, registry *protocol.Registry) bool {
	return registry.TargetVersion > t.config.Version && protocol.IsActivationStake(registry.SumAnnouncedStake(), document.SumStake())
}

// ListConditions returns what keeps the node from announcing the version that the union has resolved.
func (t *Tracker) ListConditions(now time.Time, document *protocol.StakeDocument, registry *protocol.Registry) []health.Condition {
	target := registry.TargetVersion
	if target > t.config.Version {
		return []health.Condition{health.CodeUpgradePending.NewCondition("it supports version %d of %d", t.config.Version, target)}
	}
	if t.computeVersion(now, document.GetActiveVersion(), 0) >= target || !t.isMember(registry) {
		return nil
	}
	var descriptions []string
	for _, gateway := range t.ListGateways(now) {
		if gateway.ProtocolVersion == 0 {
			descriptions = append(descriptions, gateway.Name+" is silent")
		} else if gateway.ProtocolVersion < target {
			descriptions = append(descriptions, fmt.Sprintf("%s supports version %d", gateway.Name, gateway.ProtocolVersion))
		}
	}
	return []health.Condition{health.CodeGatewaysOutdated.NewCondition("%s", strings.Join(descriptions, ", "))}
}

// GetProgress returns health.Local.Upgrade.
func (t *Tracker) GetProgress(now time.Time, document *protocol.StakeDocument, registry *protocol.Registry) health.Upgrade {
	progress := health.Upgrade{
		Release: t.config.Release, SupportedVersion: t.config.Version, Gateways: t.ListGateways(now),
		ActiveVersion: document.GetActiveVersion(), TargetVersion: document.GetActiveVersion(),
	}
	if registry.TargetVersion > progress.ActiveVersion {
		progress.TargetVersion, progress.AnnouncedStake = registry.TargetVersion, registry.SumAnnouncedStake()
	}
	return progress
}
