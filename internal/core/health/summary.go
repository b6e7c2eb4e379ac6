package health

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// MemberState is a member's participation, as one node sees it.
type MemberState string

// Member states.
const (
	MemberVoting      MemberState = "voting"
	MemberNotVoting   MemberState = "not_voting" // It reports, but has no recent vote or has a blocking condition.
	MemberUnreachable MemberState = "unreachable"
)

// Member describes one member of the committee. The fields after State are those of its newest report.
type Member struct {
	NodeKey peer.ID     `json:"node_key"`
	Name    string      `json:"name"` // Chosen by its operator; without a report, its address or node key.
	Stake   uint64      `json:"stake,string"`
	State   MemberState `json:"state"`

	Height          uint64   `json:"height,omitzero"`
	Vote            Position `json:"vote,omitzero"`
	Release         string   `json:"release,omitzero"`
	ProtocolVersion uint64   `json:"protocol_version,omitzero"`
	// ClockOffsetSeconds is its clock minus the committee's.
	ClockOffsetSeconds float64     `json:"clock_offset_seconds,omitzero"`
	Conditions         []Condition `json:"conditions,omitzero"`
}

// Summary is the health of a node and of its shard. It is immutable.
type Summary struct {
	CreatedAt  time.Time   `json:"-"`
	Conditions []Condition `json:"conditions"`
	Members    []Member    `json:"members"`
	Upgrade    Upgrade     `json:"upgrade"`
	// Position is that of the shard's newest finalized block, which this node may lack.
	Position Position `json:"position"`
	// OnlineStake belongs to the members in MemberVoting.
	OnlineStake uint64 `json:"online_stake,string"`
	TotalStake  uint64 `json:"total_stake,string"`
	// ClockOffsetSeconds is this node's clock minus the committee's, which is the median by stake.
	ClockOffsetSeconds float64 `json:"clock_offset_seconds"`
	// ReportingStake belongs to the members with a recent report. ClockOffsetSeconds is 0 unless they are a quorum.
	ReportingStake uint64 `json:"-"`
	// StallProof is nil unless the node is a gateway that can prove a stall at its own height.
	StallProof *protocol.StallProof `json:"-"`
}

// GetCommitteeTime returns the median of the members' clocks when this node's shows now. It is zero unless a quorum is reporting.
func (s *Summary) GetCommitteeTime(now time.Time) time.Time {
	if !protocol.IsQuorum(s.ReportingStake, s.TotalStake) {
		return time.Time{}
	}
	return now.Add(-time.Duration(s.ClockOffsetSeconds * float64(time.Second))).UTC()
}

// CheckReadiness returns the blocking conditions as an error, or nil.
func (s *Summary) CheckReadiness() error {
	var lines []string
	for _, condition := range s.Conditions {
		if condition.Severity.IsBlocking() {
			lines = append(lines, condition.String())
		}
	}
	if len(lines) == 0 {
		return nil
	}
	return errors.New(strings.Join(lines, "\n"))
}

// IsReportedByThird reports whether the members with the condition of code hold so much stake that every quorum needs one of them.
func (s *Summary) IsReportedByThird(code Code) bool {
	var stake uint64
	for index := range s.Members {
		if slices.ContainsFunc(s.Members[index].Conditions, func(condition Condition) bool { return condition.Code == code }) {
			stake += s.Members[index].Stake
		}
	}
	return stake > 0 && protocol.IntersectsQuorums(stake, s.TotalStake)
}

// CanPause reports whether stopping self, which is the node of s, stalls nothing. Only reported votes at or after
// minVote count. During a stall it holds only for a member that cannot vote until its operator acts.
func (s *Summary) CanPause(self peer.ID, minVote Position) bool {
	if !slices.ContainsFunc(s.Members, func(member Member) bool { return member.NodeKey == self }) {
		return true
	}
	if HasSeverity(s.Conditions, SeverityStall) {
		return HasSeverity(s.Conditions, SeverityError)
	}
	var otherStake uint64
	for _, member := range s.Members {
		if member.NodeKey != self && member.State == MemberVoting && member.Vote != (Position{}) && member.Vote.Compare(minVote) >= 0 {
			otherStake += member.Stake
		}
	}
	return protocol.IsQuorum(otherStake, s.TotalStake)
}
