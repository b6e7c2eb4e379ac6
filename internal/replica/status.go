package replica

import (
	"cmp"
	"time"

	"github.com/nalora/nalora/internal/consensus"
	"github.com/nalora/nalora/internal/ledger"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
)

// Role is a validator's relation to its shard's committee.
type Role string

// Roles.
const (
	RoleMember    Role = "member"
	RoleCandidate Role = "candidate"
	RoleFollower  Role = "follower" // Retired, or not yet registered.
)

// ChannelStatus describes the handoffs to one other shard.
type ChannelStatus struct {
	Destination protocol.ShardID `json:"destination"`
	Backlog     uint64           `json:"backlog"` // Entries that the destination has not acknowledged.
}

// OfflineMember is a member of the committee that a validator has not heard from recently.
type OfflineMember struct {
	NodeKey peer.ID `json:"node_key"`
	Stake   uint64  `json:"stake,string"`
}

// Status is what a validator reports to its operator.
type Status struct {
	NodeKey         peer.ID          `json:"node_key"`
	Shard           protocol.ShardID `json:"shard"`
	Role            Role             `json:"role"`
	Phase           string           `json:"phase"` // Of restart recovery.
	Epoch           uint64           `json:"epoch"`
	EpochEndsAt     time.Time        `json:"epoch_ends_at"`
	View            uint64           `json:"view"`
	Height          uint64           `json:"height"`
	BlockTime       time.Time        `json:"block_time"`
	IsLogComplete   bool             `json:"is_vote_log_complete"`
	IsHistoryStored bool             `json:"is_history_stored"` // False while a backfill runs.

	// Only a member measures OnlineStake, and ActiveStake, which is the part of it that can vote.
	OwnStake       uint64          `json:"own_stake,string"`
	OnlineStake    uint64          `json:"online_stake,string"`
	ActiveStake    uint64          `json:"active_stake,string"`
	TotalStake     uint64          `json:"total_stake,string"`
	OfflineMembers []OfflineMember `json:"offline_members,omitempty"`
	// Currency is that of the stakes, which count minor units.
	Currency protocol.Currency `json:"currency,omitzero"`
	// Registration is this validator's record in the ledger, or nil.
	Registration *protocol.Validator `json:"registration,omitempty"`
	// CanPause means that the other active members are a quorum, or that this validator is no member.
	CanPause bool `json:"can_pause"`
	// IsRetired means that it is neither a member nor a candidate, and that the committee has finalized a block.
	IsRetired bool `json:"is_retired"`
	// CanStop means that it has retired, and that over a third of the stake has reported that it stores all its blocks.
	CanStop bool `json:"can_stop"`

	PoolTransactions   int             `json:"pool_transactions"`
	NullifiedViewCount uint64          `json:"nullified_views"`
	VoteWriteSeconds   float64         `json:"vote_write_seconds"`
	Channels           []ChannelStatus `json:"channels"`
	// Error is the failure that currently prevents voting.
	Error string `json:"error,omitempty"`
}

// GetStatus runs on the event loop.
func (r *Replica) GetStatus(now time.Time) Status {
	committed, engine := r.chain.State().Committed(), r.engine.GetStatus(now)
	status := Status{
		NodeKey:            r.self,
		Shard:              committed.Header.Shard,
		Role:               RoleFollower,
		Phase:              engine.Phase.String(),
		Epoch:              engine.Epoch,
		EpochEndsAt:        committed.Committee.Document.EndsAt.Time(),
		View:               engine.View,
		Height:             committed.Header.Height,
		BlockTime:          committed.Header.Time.Time(),
		IsLogComplete:      engine.IsLogComplete,
		IsHistoryStored:    r.chain.IsHistoryComplete(),
		OwnStake:           engine.OwnStake,
		OnlineStake:        engine.OnlineStake,
		ActiveStake:        engine.ActiveStake,
		TotalStake:         engine.TotalStake,
		Currency:           committed.Registry.Currency,
		Registration:       committed.Registry.FindValidator(r.self),
		IsRetired:          r.isRetired(now),
		PoolTransactions:   r.pool.CountTransactions(),
		NullifiedViewCount: engine.NullifiedViewCount,
		VoteWriteSeconds:   engine.WriteLatency.Seconds(),
	}
	if status.IsRetired { // Its chain may have ended in an epoch in which it was still a member.
		engine.IsMember, engine.Err = false, nil
	}
	status.CanStop = status.IsRetired && r.syncer.IsHistoryReplicated()
	otherActiveStake := engine.ActiveStake
	if engine.Phase >= consensus.PhaseActive {
		otherActiveStake -= min(otherActiveStake, engine.OwnStake)
	}
	status.CanPause = !engine.IsMember || protocol.IsQuorum(otherActiveStake, engine.TotalStake)
	if engine.IsMember {
		status.Role = RoleMember
	} else if r.directory.IsCandidate(r.self) || (status.Registration != nil && status.Registration.IsCandidate()) {
		status.Role = RoleCandidate
	}
	if committed.Committee.Document.Epoch == engine.Epoch {
		status.OfflineMembers = r.listOfflineMembers(now, committed.Committee)
	}
	status.Channels = listChannelStatuses(committed)
	if err := cmp.Or(r.chain.Err(), engine.Err); err != nil {
		status.Error = err.Error()
	}
	return status
}

// listOfflineMembers requires committee to be that of the engine's epoch.
func (r *Replica) listOfflineMembers(now time.Time, committee *protocol.Committee) (members []OfflineMember) {
	for _, index := range r.engine.ListOfflineMembers(now) {
		members = append(members, OfflineMember{
			NodeKey: committee.Directory.NodeKeys[index],
			Stake:   committee.Document.Members[index].Stake,
		})
	}
	return members
}

func listChannelStatuses(version *ledger.Version) (statuses []ChannelStatus) {
	for index, channel := range version.Channels {
		if destination := protocol.ShardID(index); destination != version.Header.Shard {
			statuses = append(statuses, ChannelStatus{Destination: destination, Backlog: channel.CountBacklog()})
		}
	}
	return statuses
}
