package health

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	reportInterval = time.Second
	tickInterval   = reportInterval / 2 // Bounds the delay that each tier of gateways adds to a report.
	// minTickInterval bounds how often changes of the members' states cause an early evaluation.
	minTickInterval = 50 * time.Millisecond
	// reportTimeout tolerates two lost reports, or a delay of 1.5 s between attached ones.
	reportTimeout = 3*reportInterval + tickInterval
	// voteWindow is the time within which a voting member has voted. It spans five blocks of an idle shard.
	voteWindow = 5 * time.Second
	// stallTimeout is an idle shard's block interval plus the liveness bound. It is below voteWindow, so a stall is
	// detected before the last votes expire.
	stallTimeout = 4 * time.Second
	// maxLag is the age at which light clients refuse a header.
	maxLag = 10 * time.Second
	// minLagBlocks keeps the first blocks after a stall, whose times jump, from counting as a lag.
	minLagBlocks = 3
	// duplicateWindow is the time for which a member counts as two processes, whose reports alternate.
	duplicateWindow = 10 * time.Second
	// clockSampleCount is the number of reports of which the least delayed one gives a member's clock offset.
	clockSampleCount = 4
)

// Local is the state of the monitor's own node.
type Local struct {
	Committee  *protocol.Committee // The newest that the node knows. It may be ahead of its chain.
	Recipients []peer.ID           // The validators and followers that are sent reports.
	Vote       Position            // Its newest notarize vote.
	Conditions []Condition
	Upgrade    Upgrade // Without the fields that the members' reports determine.
}

// Config holds the dependencies of a Monitor.
type Config struct {
	NetworkID     protocol.NetworkID
	Self          peer.ID
	Name, Release string
	// IsRelay makes the node forward the members' reports to Local.Recipients, and build stall proofs.
	IsRelay   bool
	Upstreams []peer.ID // May forward reports.
	Network   peer.Network
	GetLocal  func(now time.Time) Local
	// GetConsensusKey returns the key with which this node is a member of document, or nil. It is nil for a gateway.
	GetConsensusKey func(document *protocol.StakeDocument) *protocol.PrivateKey
	// IsAttached means that the transport adds EncodeAttachment to the consensus messages, which every member gets at least every 2 s.
	// The report of a member that is able to vote then needs no message of its own to reach the others.
	IsAttached bool
	// GetAddress names a member that has not reported. It returns "" if the address is unknown.
	GetAddress func(peer.ID) string
	// Publish receives a new summary in every tickInterval.
	Publish func(now time.Time, summary *Summary)
}

// memberRecord is the evidence about one member.
type memberRecord struct {
	report       report
	reportedAt   time.Time
	signedAt     time.Time       // When a certificate with its signature was last committed.
	duplicatedAt time.Time       // When a report last had CodeDuplicateProcess.
	clockSamples []time.Duration // Its clock minus this node's, less the delay of each report.
	isForwarded  bool
	stallStatus  signatureStatus // Of report.StallSignature.
}

// datedReport is the node's own report, with the monotonic time of its creation.
type datedReport struct {
	report
	createdAt time.Time
}

// progressSample is the shard's newest finalized position from a time on.
type progressSample struct {
	at       time.Time
	position Position
}

// Monitor is the peer.Component for peer.TopicHealth.
type Monitor struct {
	config    Config
	committee *protocol.Committee
	tip       Tip
	records   map[peer.ID]*memberRecord
	// progress ascends, and starts with the last sample that is older than maxLag, if there is one.
	progress   []progressSample
	isInformed bool // Members with a third of the stake were reporting at the last evaluation.
	// ableSince is the time since which this node has been a member that nothing keeps from voting, or zero.
	ableSince                          time.Time
	tickedAt, nextTickAt, nextReportAt time.Time
	wasAble                            bool                        // Its last sent report was that of a member that is able to vote.
	hadStallEvidence                   bool                        // When it sent that report.
	attachment                         atomic.Pointer[datedReport] // Nil unless that report was routine.
}

// NewMonitor returns a monitor whose node has tip, which is nil at height 0.
func NewMonitor(config Config, tip *protocol.CertifiedHeader) *Monitor {
	return &Monitor{config: config, tip: describeTip(tip), records: map[peer.ID]*memberRecord{}}
}

func describeTip(tip *protocol.CertifiedHeader) Tip {
	if tip == nil {
		return Tip{}
	}
	return Tip{Position: GetVotePosition(&tip.Certificate.Vote), Height: tip.Header.Height, Time: tip.Header.Time}
}

// ObserveCommit records the node's new tip, and the signers of its certificate if that is recent.
func (m *Monitor) ObserveCommit(now time.Time, tip *protocol.CertifiedHeader) {
	m.tip = describeTip(tip)
	if m.records[m.config.Self] != nil && !m.wasAble {
		m.advanceTick()
	}
	if m.committee != nil && m.isStalled(now) { // Nobody may see the new block together with the stall.
		m.config.Publish(now, m.GetSummary(now))
	}
	if m.committee == nil || m.committee.Document.Epoch != tip.Header.Epoch || now.Sub(tip.Header.Time.Time()) > reportTimeout {
		return
	}
	for index, id := range m.committee.Directory.NodeKeys {
		if tip.Certificate.HasSigner(index) {
			m.records[id].signedAt = now
		}
	}
}

// setCommittee keeps the records of the members that stay.
func (m *Monitor) setCommittee(committee *protocol.Committee) {
	if committee == m.committee {
		return
	}
	m.committee = committee
	maps.DeleteFunc(m.records, func(id peer.ID, _ *memberRecord) bool { return !slices.Contains(committee.Directory.NodeKeys, id) })
	for _, id := range committee.Directory.NodeKeys {
		if m.records[id] == nil {
			m.records[id] = &memberRecord{isForwarded: true}
		}
		m.records[id].stallStatus = signatureUnchecked // A statement names its epoch.
	}
}

// Handle implements peer.Component. It ignores reports of non-members, which are normal around an epoch boundary.
func (m *Monitor) Handle(now time.Time, from peer.ID, _ peer.Topic, payload []byte) error {
	isUpstream := slices.Contains(m.config.Upstreams, from)
	if !isUpstream && m.records[from] == nil {
		return nil
	}
	var received message
	if err := codec.Decode(payload, &received); err != nil {
		return err
	}
	if !isUpstream && (len(received.Reports) != 1 || received.Reports[0].NodeKey != from) {
		return fmt.Errorf("member %s sent %d health reports, expected only its own", from, len(received.Reports))
	}
	for _, entry := range received.Reports {
		record := m.records[entry.NodeKey]
		if record == nil || entry.HeldMicroseconds > uint64(maxLag.Microseconds()) {
			continue
		}
		// Several upstreams forward each report. The timeout admits a member whose clock was set back.
		if !isUpstream || entry.CreatedAt > record.report.CreatedAt || now.Sub(record.reportedAt) > reportTimeout-reportInterval {
			if !record.isReporting(now) || entry.isAble() != record.report.isAble() {
				m.advanceTick()
			}
			record.storeReport(now, &entry)
		}
	}
	return nil
}

func (r *memberRecord) storeReport(now time.Time, received *report) {
	r.report, r.reportedAt, r.isForwarded, r.stallStatus = *received, now, false, signatureUnchecked
	if slices.Contains(received.Codes, CodeDuplicateProcess) {
		r.duplicatedAt = now
	}
	sample := time.UnixMicro(received.CreatedAt).Add(time.Duration(received.HeldMicroseconds) * time.Microsecond).Sub(now)
	r.clockSamples = append(r.clockSamples[max(0, len(r.clockSamples)-clockSampleCount+1):], sample)
}

func (m *Monitor) advanceTick() { m.nextTickAt = m.tickedAt.Add(minTickInterval) }

// Tick implements peer.Component.
func (m *Monitor) Tick(now time.Time) time.Time {
	if now.Before(m.nextTickAt) {
		return m.nextTickAt
	}
	m.tickedAt, m.nextTickAt = now, now.Add(tickInterval)
	local := m.config.GetLocal(now)
	summary := m.buildSummary(now, &local)
	m.config.Publish(now, summary)
	var reports []report
	own, hasStallEvidence := m.records[m.config.Self], m.config.GetConsensusKey != nil && m.hasStallEvidence(now, summary)
	isRoutine := m.config.IsAttached && own != nil && own.report.isAble() && m.wasAble && !hasStallEvidence && !m.hadStallEvidence
	if isRoutine {
		m.attachment.Store(&datedReport{own.report, now})
	} else {
		m.attachment.Store(nil)
	}
	if own != nil && (!now.Before(m.nextReportAt) || own.report.isAble() != m.wasAble || hasStallEvidence != m.hadStallEvidence) {
		reports, m.nextReportAt, m.wasAble = []report{own.report}, now.Add(reportInterval), own.report.isAble()
		if m.hadStallEvidence = hasStallEvidence; hasStallEvidence {
			reports[0].StallSignature = m.signStallStatement(&own.report)
		}
	} else if m.config.IsRelay {
		reports = m.takeUnforwardedReports(now)
	}
	if len(reports) > 0 {
		payload := codec.Encode(&message{Reports: reports})
		for _, recipient := range local.Recipients {
			if !isRoutine || m.records[recipient] == nil {
				m.config.Network.Send(recipient, peer.TopicHealth, payload)
			}
		}
	}
	return m.nextTickAt
}

// EncodeAttachment returns a payload of peer.TopicHealth with the node's newest report, or nil if that is sent by itself. It is safe
// for concurrent use.
func (m *Monitor) EncodeAttachment(now time.Time) []byte {
	own := m.attachment.Load()
	if own == nil {
		return nil
	}
	attached := own.report
	attached.HeldMicroseconds = uint64(max(0, now.Sub(own.createdAt).Microseconds()))
	return codec.Encode(&message{Reports: []report{attached}})
}

func (m *Monitor) takeUnforwardedReports(now time.Time) (reports []report) {
	for _, id := range m.committee.Directory.NodeKeys {
		if record := m.records[id]; !record.isForwarded {
			forwarded := record.report
			forwarded.HeldMicroseconds += uint64(now.Sub(record.reportedAt).Microseconds())
			reports, record.isForwarded = append(reports, forwarded), true
		}
	}
	return reports
}

// GetSummary returns the current summary.
func (m *Monitor) GetSummary(now time.Time) *Summary {
	local := m.config.GetLocal(now)
	return m.buildSummary(now, &local)
}
