package health

import (
	"slices"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// Conditions of an upgrade.
var (
	CodeUpgradePending = defineCode("upgrade_pending", SeverityWarning, "the union has resolved a protocol version that this release lacks",
		"Install the current release. The node stops when that version activates.")
	CodeGatewaysOutdated = defineCode("gateways_outdated", SeverityWarning,
		"the resolved protocol version lacks the support of 2/3 of the validator's gateways, or of an off-site one",
		"Upgrade or start the gateways that the details name, or remove retired ones from followers.")
)

// Prerequisite is what the activation of a protocol version waits for.
type Prerequisite string

// Prerequisites, in the order in which an upgrade meets them.
const (
	PrerequisiteResolution    Prerequisite = "resolution"    // The members support a newer version, which the union has not resolved.
	PrerequisiteMembers       Prerequisite = "members"       // Too little stake supports the resolved version.
	PrerequisiteGateways      Prerequisite = "gateways"      // Too much stake has CodeGatewaysOutdated.
	PrerequisiteAnnouncements Prerequisite = "announcements" // Members send them near the end of each epoch.
	PrerequisiteBoundary      Prerequisite = "boundary"      // The version activates when this epoch ends.
)

// Prerequisites lists every Prerequisite.
var Prerequisites = []Prerequisite{
	PrerequisiteResolution, PrerequisiteMembers, PrerequisiteGateways, PrerequisiteAnnouncements, PrerequisiteBoundary,
}

// Gateway describes one follower of a node. Release and ProtocolVersion are zero while it is silent.
type Gateway struct {
	NodeKey         peer.ID `json:"node_key"`
	Name            string  `json:"name"`
	Release         string  `json:"release,omitzero"`
	ProtocolVersion uint64  `json:"protocol_version,omitzero"`
}

// Upgrade is a shard's progress towards its next protocol version.
type Upgrade struct {
	// Release and SupportedVersion are those of this node.
	Release          string `json:"release"`
	SupportedVersion uint64 `json:"supported_version"`
	ActiveVersion    uint64 `json:"active_version"`
	// TargetVersion is the one that the union has resolved, or else ActiveVersion.
	TargetVersion uint64 `json:"target_version"`
	// AnnouncedStake has announced a higher TargetVersion on the ledger in this epoch.
	AnnouncedStake uint64 `json:"announced_stake,string"`
	// SupportingStake reports a release with a higher TargetVersion, or without one, with any version above ActiveVersion.
	SupportingStake uint64       `json:"supporting_stake,string"`
	WaitsFor        Prerequisite `json:"waits_for,omitzero"` // Empty if no upgrade is under way.
	Gateways        []Gateway    `json:"gateways,omitzero"`
}

// addReports returns u with the fields that the members of summary determine.
func (u Upgrade) addReports(summary *Summary) Upgrade {
	var stakeWithGateways uint64
	for _, member := range summary.Members {
		if member.ProtocolVersion >= max(u.TargetVersion, u.ActiveVersion+1) {
			u.SupportingStake += member.Stake
			if !slices.ContainsFunc(member.Conditions, func(condition Condition) bool { return condition.Code == CodeGatewaysOutdated }) {
				stakeWithGateways += member.Stake
			}
		}
	}
	switch isSupported := protocol.IsActivationStake(u.SupportingStake, summary.TotalStake); {
	case u.TargetVersion == u.ActiveVersion:
		if isSupported {
			u.WaitsFor = PrerequisiteResolution
		}
	case protocol.IsActivationStake(u.AnnouncedStake, summary.TotalStake):
		u.WaitsFor = PrerequisiteBoundary
	case !isSupported:
		u.WaitsFor = PrerequisiteMembers
	case !protocol.IsActivationStake(stakeWithGateways, summary.TotalStake):
		u.WaitsFor = PrerequisiteGateways
	default:
		u.WaitsFor = PrerequisiteAnnouncements
	}
	return u
}
