package byzantine

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/peer"
)

// Name identifies a behavior. The empty name is the honest one.
type Name string

// Names that other packages refer to.
const (
	// All runs each behavior of a role in turn.
	All Name = "all"
	// SilentConnections needs Config.HoldConnections, and ForgedSlices needs Config.ForgeSlice.
	SilentConnections Name = "silent_connections"
	ForgedSlices      Name = "forged_slices"
	// CorruptMessages can turn a request into another kind, and then gets responses that it cannot decode.
	CorruptMessages Name = "corrupt_messages"
)

// Role is a set of kinds of node.
type Role uint8

// Roles.
const (
	RoleValidator Role = 1 << iota
	RoleGateway
)

// A behavior implements one or more of these interfaces.
type (
	// consensusRewriter edits a message for one member, and returns its delay or dropMessage.
	consensusRewriter interface {
		rewriteConsensus(n *Node, to peer.ID, message *consensus.Message) time.Duration
	}
	// outboundFilter sends whatever should replace a message of any topic.
	outboundFilter interface {
		filterOutbound(n *Node, to peer.ID, topic peer.Topic, payload []byte)
	}
	// inboundFilter reports whether the production component receives a message.
	inboundFilter interface {
		filterInbound(n *Node, from peer.ID, topic peer.Topic, payload []byte) bool
	}
	// flooder runs once per Flood.Interval.
	flooder interface{ sendFlood(n *Node) }
)

const dropMessage time.Duration = -1

type definition struct {
	name   Name
	roles  Role
	create func() any
}

func defineBehavior[T any](name Name, roles Role) definition {
	return definition{name: name, roles: roles, create: func() any { return new(T) }}
}

// definitions is in the order of All. Provable misbehavior comes last, because peers ignore its source afterwards.
var definitions = []definition{
	defineBehavior[demoteLeaders]("demote_leaders", RoleValidator),
	defineBehavior[censor]("censor", RoleValidator),
	defineBehavior[forcedStoring]("forced_storing", RoleValidator|RoleGateway),
	defineBehavior[emptyBlocks]("empty_blocks", RoleValidator),
	defineBehavior[lateBlocks]("late_blocks", RoleValidator),
	defineBehavior[partialBlocks]("partial_blocks", RoleValidator),
	defineBehavior[withholdCertificates]("withhold_certificates", RoleValidator),
	defineBehavior[withholdVotes]("withhold_votes", RoleValidator),
	defineBehavior[falseFence]("false_fence", RoleValidator),
	defineBehavior[falseComplaints]("false_complaints", RoleValidator),
	defineBehavior[falseLists]("false_lists", RoleValidator),
	defineBehavior[falseHolders]("false_holders", RoleValidator|RoleGateway),
	defineBehavior[probeFlood]("probe_flood", RoleValidator),
	defineBehavior[lateCredits]("late_credits", RoleValidator),
	defineBehavior[slowSync]("slow_sync", RoleValidator),
	defineBehavior[uncertifiedRuns]("uncertified_runs", RoleValidator),
	defineBehavior[falseBroadcasts]("false_broadcasts", RoleValidator),
	defineBehavior[paddedSlices]("padded_slices", RoleValidator),
	defineBehavior[shortChannelTables]("short_channel_tables", RoleValidator),
	defineBehavior[syncFlood]("sync_flood", RoleValidator|RoleGateway),
	defineBehavior[falseHeights]("false_heights", RoleValidator|RoleGateway),
	defineBehavior[falseReferrals]("false_referrals", RoleValidator|RoleGateway),
	defineBehavior[duplicateBatches]("duplicate_batches", RoleGateway),
	defineBehavior[bypassLeader]("bypass_leader", RoleGateway),
	defineBehavior[silentConnections](SilentConnections, RoleValidator|RoleGateway),
	defineBehavior[falseStatus]("false_status", RoleValidator),
	defineBehavior[missingBatches]("missing_batches", RoleValidator),
	defineBehavior[oversizedBlocks]("oversized_blocks", RoleValidator),
	defineBehavior[futureBlocks]("future_blocks", RoleValidator),
	defineBehavior[siblingBlocks]("sibling_blocks", RoleValidator),
	defineBehavior[equivocate]("equivocate", RoleValidator),
	defineBehavior[emptyBatches]("empty_batches", RoleGateway),
	defineBehavior[oversizedBatches]("oversized_batches", RoleGateway),
	defineBehavior[badSignatures]("bad_signatures", RoleGateway),
	defineBehavior[forgedSlices](ForgedSlices, RoleValidator),
	defineBehavior[version1Blocks]("version_1_blocks", RoleValidator),
	defineBehavior[splitRanges]("split_ranges", RoleValidator),
	defineBehavior[invalidBlocks]("invalid_blocks", RoleValidator),
	defineBehavior[invalidCertificates]("invalid_certificates", RoleValidator),
	defineBehavior[doubleVotes]("double_votes", RoleValidator),
	defineBehavior[corruptMessages](CorruptMessages, RoleValidator|RoleGateway),
}

// ListNames returns the behaviors that a node of any of roles can have, in the order of All.
func ListNames(roles Role) (names []Name) {
	for _, defined := range definitions {
		if defined.roles&roles != 0 {
			names = append(names, defined.name)
		}
	}
	return names
}

// SelectTurn returns what name means for a node of role, at elapsed of a fault that lasts duration. The node stays
// honest under a behavior of another role.
func SelectTurn(name Name, role Role, elapsed, duration time.Duration) Name {
	if name == All {
		names := ListNames(role)
		return names[min(len(names)-1, int(elapsed*time.Duration(len(names))/duration))]
	}
	if slices.ContainsFunc(definitions, func(defined definition) bool { return defined.name == name && defined.roles&role != 0 }) {
		return name
	}
	return ""
}

// createBehavior returns nil for an unknown or empty name.
func createBehavior(name Name) any {
	if index := slices.IndexFunc(definitions, func(defined definition) bool { return defined.name == name }); index >= 0 {
		return definitions[index].create()
	}
	return nil
}
