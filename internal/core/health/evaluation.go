package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// reporter is a member with a current report.
type reporter struct {
	stake       uint64
	tip         Tip
	clockOffset time.Duration // From this node's clock.
}

func (r *memberRecord) isReporting(now time.Time) bool { return now.Sub(r.reportedAt) <= reportTimeout }

func (r *memberRecord) hasSigned(now time.Time) bool { return now.Sub(r.signedAt) <= reportTimeout }

func (m *Monitor) buildSummary(now time.Time, local *Local) *Summary {
	m.setCommittee(local.Committee)
	summary := &Summary{CreatedAt: now, Conditions: append([]Condition{}, local.Conditions...)}
	summary.TotalStake = m.committee.Document.SumStake()
	reporters := m.listReporters(now)
	for _, member := range reporters {
		summary.ReportingStake += member.stake
	}
	shardTip, committeeOffset := m.recordProgress(now, reporters), findMedianOffset(reporters, summary.ReportingStake, summary.TotalStake)
	summary.Position, summary.ClockOffsetSeconds = shardTip.Position, (-committeeOffset).Seconds()
	summary.Conditions = append(summary.Conditions, m.listPeerConditions(now, shardTip, committeeOffset)...)
	if own := m.records[m.config.Self]; own != nil {
		summary.Conditions = append(summary.Conditions, m.checkOwnVote(now, local.Vote, summary.Conditions)...)
		own.storeReport(now, m.buildReport(now, local.Vote, summary.Conditions))
	} else {
		m.ableSince = time.Time{}
	}
	for index, id := range m.committee.Directory.NodeKeys {
		member := m.describeMember(now, id, committeeOffset)
		member.Stake = m.committee.Document.Members[index].Stake
		if member.State == MemberVoting {
			summary.OnlineStake += member.Stake
		}
		summary.Members = append(summary.Members, member)
	}
	disambiguateNames(summary.Members)
	summary.Upgrade = local.Upgrade.addReports(summary)
	// A node that is cut off knows nothing about its shard.
	if m.isStalled(now) && m.hasPeers(now) {
		summary.Conditions = append(summary.Conditions, explainStall(summary))
	} else {
		summary.Conditions = append(summary.Conditions, m.checkSlowMembers(now, summary, shardTip)...)
	}
	if m.config.IsRelay {
		summary.StallProof = m.buildStallProof(now)
	}
	return summary
}

func (m *Monitor) listReporters(now time.Time) (reporters []reporter) {
	for index, id := range m.committee.Directory.NodeKeys {
		if record, stake := m.records[id], m.committee.Document.Members[index].Stake; id == m.config.Self {
			reporters = append(reporters, reporter{stake: stake, tip: m.tip})
		} else if record.isReporting(now) {
			reporters = append(reporters, reporter{stake: stake, tip: record.report.Tip, clockOffset: slices.Max(record.clockSamples)})
		}
	}
	return reporters
}

// findMedianOffset returns the upper median by stake, so that of two equal groups the slow one is reported: it cannot vote.
// It returns 0 unless reporters are a quorum, because faulty members could otherwise be half of them.
func findMedianOffset(reporters []reporter, reportingStake, totalStake uint64) time.Duration {
	slices.SortFunc(reporters, func(first, second reporter) int { return cmp.Compare(first.clockOffset, second.clockOffset) })
	var stake uint64
	if !protocol.IsQuorum(reportingStake, totalStake) {
		return 0
	}
	for _, member := range reporters {
		if stake += member.stake; stake > reportingStake/2 {
			return member.clockOffset
		}
	}
	return 0
}

// recordProgress returns the shard's tip: this node's, or a later one that members with a third of the stake report,
// of whom one is honest.
func (m *Monitor) recordProgress(now time.Time, reporters []reporter) Tip {
	slices.SortFunc(reporters, func(first, second reporter) int { return second.tip.Position.Compare(first.tip.Position) })
	shardTip, stake, wasInformed := m.tip, uint64(0), m.isInformed
	m.isInformed = false
	for _, member := range reporters {
		if stake += member.stake; protocol.IntersectsQuorums(stake, m.committee.Document.SumStake()) {
			if m.isInformed = true; member.tip.Position.Compare(shardTip.Position) > 0 {
				shardTip = member.tip
			}
			break
		}
	}
	if len(m.progress) == 0 || shardTip.Position.Compare(m.progress[len(m.progress)-1].position) > 0 {
		if m.isInformed && !wasInformed { // The earlier samples may be far behind the shard.
			m.progress = nil
		}
		m.progress = append(m.progress, progressSample{at: now, position: shardTip.Position})
	}
	for len(m.progress) > 1 && now.Sub(m.progress[1].at) >= maxLag {
		m.progress = m.progress[1:]
	}
	return shardTip
}

// findProgress returns the sample that was current at instant, or else the oldest.
func (m *Monitor) findProgress(instant time.Time) progressSample {
	for _, sample := range slices.Backward(m.progress) {
		if !sample.at.After(instant) {
			return sample
		}
	}
	return m.progress[0]
}

// isStalled ignores block times, which may be ahead of the clock.
func (m *Monitor) isStalled(now time.Time) bool {
	return now.Sub(m.progress[len(m.progress)-1].at) > stallTimeout
}

func (m *Monitor) isVoteRecent(now time.Time, vote Position) bool {
	return vote != Position{} && vote.Compare(m.findProgress(now.Add(-voteWindow)).position) >= 0
}

// hasPeers reports whether there is evidence of another member, or this member is a quorum by itself.
func (m *Monitor) hasPeers(now time.Time) bool {
	nodeKeys := m.committee.Directory.NodeKeys
	document, ownIndex := &m.committee.Document, slices.Index(nodeKeys, m.config.Self)
	isQuorum := ownIndex >= 0 && protocol.IsQuorum(document.Members[ownIndex].Stake, document.SumStake())
	return isQuorum || slices.ContainsFunc(nodeKeys, func(id peer.ID) bool {
		return id != m.config.Self && (m.records[id].isReporting(now) || m.records[id].hasSigned(now))
	})
}

func (m *Monitor) listPeerConditions(now time.Time, shardTip Tip, committeeOffset time.Duration) (conditions []Condition) {
	if !m.hasPeers(now) {
		conditions = append(conditions, CodeCutOff.NewCondition("it is at height %d", m.tip.Height))
	}
	// Block times show a lag at once, and samples show it even while block time hardly advances.
	lacksOldBlock := shardTip.Height >= m.tip.Height+minLagBlocks && shardTip.Time.Time().Sub(m.tip.Time.Time()) > maxLag
	lacksOldPosition := now.Sub(m.progress[0].at) >= maxLag && m.tip.Position.Compare(m.progress[0].position) < 0
	// A closing block can have certificates of several views, so a lower position alone is no lag.
	if lacksOldBlock || (lacksOldPosition && shardTip.Height > m.tip.Height) {
		conditions = append(conditions, CodeBehind.NewCondition("it is at height %d of %d", m.tip.Height, shardTip.Height))
	}
	if committeeOffset.Abs() > protocol.MaxClockDrift {
		code := CodeClockOffset
		if committeeOffset > 0 && m.records[m.config.Self] != nil {
			code = CodeClockBehind
		}
		conditions = append(conditions, code.NewCondition("the offset is %s", (-committeeOffset).Round(time.Millisecond)))
	}
	return conditions
}

// checkOwnVote reports a member that does not vote although none of conditions explains it.
func (m *Monitor) checkOwnVote(now time.Time, vote Position, conditions []Condition) []Condition {
	if m.isStalled(now) || HasSeverity(conditions, SeverityUnready, SeverityError) {
		m.ableSince = time.Time{}
		return nil
	}
	m.ableSince = peer.PickEarliest(m.ableSince, now)
	if now.Sub(m.ableSince) < voteWindow || m.isVoteRecent(now, vote) {
		return nil
	}
	return []Condition{CodeNotVoting.NewCondition("its newest vote is for view %d of epoch %d", vote.View, vote.Epoch)}
}

func (m *Monitor) buildReport(now time.Time, vote Position, conditions []Condition) *report {
	own := &report{
		NodeKey: m.config.Self, Name: m.config.Name, Release: m.config.Release, ProtocolVersion: protocol.Version,
		CreatedAt: now.UnixMicro(), Tip: m.tip, Vote: vote, IsBlocked: HasSeverity(conditions, SeverityUnready, SeverityError),
	}
	for _, condition := range conditions[:min(len(conditions), maxReportCodes)] {
		own.Codes = append(own.Codes, condition.Code)
	}
	return own
}

func (m *Monitor) describeMember(now time.Time, id peer.ID, committeeOffset time.Duration) Member {
	record := m.records[id]
	member := Member{NodeKey: id, Name: record.report.Name, State: MemberUnreachable}
	if member.Name == "" {
		member.Name = cmp.Or(m.config.GetAddress(id), id.String())
	}
	if !record.isReporting(now) {
		if record.hasSigned(now) { // It does not list this gateway as a follower.
			member.State = MemberVoting
		}
		return member
	}
	newest := &record.report
	member.Height, member.Vote = newest.Tip.Height, newest.Vote
	member.Release, member.ProtocolVersion = newest.Release, newest.ProtocolVersion
	member.ClockOffsetSeconds = slices.Max(record.clockSamples).Seconds() - committeeOffset.Seconds()
	for _, code := range newest.Codes {
		member.Conditions = append(member.Conditions, code.GetDefinition())
	}
	// A stalled shard offers no block to vote for, so a member's conditions decide.
	if member.State = MemberNotVoting; !newest.IsBlocked && (m.isStalled(now) || m.isVoteRecent(now, newest.Vote)) {
		member.State = MemberVoting
	}
	if slices.Contains(newest.Codes, CodeDuplicateProcess) {
		if record.hasSigned(now) { // The other process votes.
			member.State = MemberVoting
		}
	} else if now.Sub(record.duplicatedAt) <= duplicateWindow {
		member.Conditions = append(member.Conditions, CodeDuplicateProcess.GetDefinition())
	}
	return member
}

// checkSlowMembers reports the members that trail shardTip by voteWindow, if one failure among the others would make the quorum need them.
func (m *Monitor) checkSlowMembers(now time.Time, summary *Summary, shardTip Tip) []Condition {
	var names []string
	var currentStake, slowStake, largestStake uint64
	for _, member := range summary.Members {
		record := m.records[member.NodeKey]
		if tip := &record.report.Tip; record.isReporting(now) && record.report.Vote != (Position{}) &&
			!HasSeverity(member.Conditions, SeverityError) &&
			shardTip.Height >= tip.Height+minLagBlocks && shardTip.Time.Time().Sub(tip.Time.Time()) > voteWindow {
			names, slowStake = append(names, member.Name), slowStake+member.Stake
		} else if member.State == MemberVoting {
			currentStake, largestStake = currentStake+member.Stake, max(largestStake, member.Stake)
		}
	}
	if slowStake == 0 || protocol.IsQuorum(currentStake-largestStake, summary.TotalStake) {
		return nil
	}
	return []Condition{CodeSlowMembers.NewCondition("over %s behind: %s", voteWindow, strings.Join(names, ", "))}
}

// disambiguateNames adds the node key to each name that several members have. A member chooses its name, so it could otherwise
// report its own state as another's. A reported name has no space, so it cannot imitate the result.
func disambiguateNames(members []Member) {
	counts := map[string]int{}
	for index := range members {
		counts[members[index].Name]++
	}
	for index := range members {
		if member := &members[index]; counts[member.Name] > 1 {
			member.Name = member.Name + " " + member.NodeKey.String()
		}
	}
}

func explainStall(summary *Summary) Condition {
	if protocol.IsQuorum(summary.OnlineStake, summary.TotalStake) {
		return CodeStalled.GetDefinition()
	}
	var descriptions []string
	for _, member := range summary.Members {
		if member.State != MemberVoting {
			cause := string(member.State)
			isCause := func(condition Condition) bool { return condition.Severity != SeverityWarning }
			if index := slices.IndexFunc(member.Conditions, isCause); index >= 0 {
				cause = string(member.Conditions[index].Code)
			}
			descriptions = append(descriptions, fmt.Sprintf("%s (%s)", member.Name, cause))
		}
	}
	detail := "it lacks " + strings.Join(descriptions, ", ")
	if !protocol.IntersectsQuorums(summary.ReportingStake, summary.TotalStake) { // The silent members could be a quorum.
		detail += "; or this node is cut off from them, and the shard certifies"
	}
	return CodeQuorumLost.NewCondition("%s", detail)
}
