package offsite

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// DefaultMaxWait is half of the second by which a cross-shard transfer may be slower than another.
	DefaultMaxWait = 500 * time.Millisecond
	// maxLag is the lag above which a validator reports a condition. It outlasts a restart of the gateway's process.
	maxLag = 3 * time.Second
	// maxPendingCommits bounds the commits that a Tracker tells apart. The last one then stands for all later ones.
	maxPendingCommits = 4096
)

// TrackerConfig holds the dependencies of a Tracker.
type TrackerConfig struct {
	Chain    *chain.Chain
	Network  peer.Network
	Gateways []peer.ID // A block is off-site once any of them has it. Without any, the Tracker holds nothing back.
	// MaxWait is the lag from which slices no longer wait, until it has fallen to half of that.
	MaxWait time.Duration
}

// Tracker is the validator's side.
type Tracker struct {
	config        TrackerConfig
	durableHeight uint64
	pending       []pendingCommit  // Those above durableHeight, oldest first.
	exportable    *blockstore.View // The newest that is durable, or that was committed while isBypassed. It is nil before the first.
	reportedLag   time.Duration    // When the last report arrived.
	isBypassed    bool
	needsEachSync bool
	servingSince  time.Time
	queryAt       time.Time
}

type pendingCommit struct {
	height      uint64
	committedAt time.Time
	view        *blockstore.View // Nil if exportable is as new.
}

// NewTracker returns a tracker for which the tip has been committed at now.
func NewTracker(now time.Time, config TrackerConfig) *Tracker {
	t := &Tracker{config: config, isBypassed: len(config.Gateways) == 0 || config.MaxWait == 0}
	t.recordCommit(now)
	config.Chain.OnCommit(func(now time.Time, _ []*ledger.Result, _ *protocol.CertifiedHeader) { t.recordCommit(now) })
	return t
}

func (t *Tracker) recordCommit(now time.Time) {
	view := t.config.Chain.GetView()
	added := pendingCommit{height: view.Version.Header.Height, committedAt: now, view: view}
	if t.isBypassed || added.height <= t.durableHeight {
		t.exportable, added.view = view, nil
	}
	if added.height <= t.durableHeight || len(t.config.Gateways) == 0 {
		return
	}
	if last := len(t.pending) - 1; last+1 == maxPendingCommits {
		added.committedAt, t.pending = t.pending[last].committedAt, t.pending[:last]
	}
	t.pending = append(t.pending, added)
}

// Handle processes a payload for which IsMessage holds. It ignores a sender that is no off-site gateway.
func (t *Tracker) Handle(now time.Time, from peer.ID, payload []byte) error {
	var report message
	if err := codec.Decode(payload, &report); err != nil || !slices.Contains(t.config.Gateways, from) {
		return err
	}
	// A gateway can be ahead of this validator. Its next report replaces that claim, since it may have lost its disk.
	t.durableHeight = report.durableHeight
	for len(t.pending) > 0 && t.pending[0].height <= t.durableHeight {
		if view := t.pending[0].view; view != nil {
			t.exportable = view
		}
		t.pending[0].view, t.pending = nil, t.pending[1:]
	}
	t.reportedLag = t.computePendingTime(now)
	t.isBypassed = t.isBypassed && t.reportedLag >= t.config.MaxWait/2
	return nil
}

func (t *Tracker) computePendingTime(now time.Time) time.Duration {
	if len(t.pending) == 0 {
		return 0
	}
	return now.Sub(t.pending[0].committedAt)
}

// GetLag returns for how long the oldest block that no off-site gateway has synced was final when the last report arrived, which
// includes that report's delay. It grows while reports are missing.
func (t *Tracker) GetLag(now time.Time) time.Duration {
	return max(t.reportedLag, t.computePendingTime(now)-queryInterval)
}

// GetDurableHeight returns the height of the last report.
func (t *Tracker) GetDurableHeight() uint64 { return t.durableHeight }

// IsBypassed reports whether slices leave the shard before their blocks are off-site.
func (t *Tracker) IsBypassed() bool { return t.isBypassed }

// ListConditions returns at most one.
func (t *Tracker) ListConditions(now time.Time) []health.Condition {
	if lag := t.GetLag(now); lag > maxLag {
		return []health.Condition{health.CodeOffsiteGatewayBehind.NewCondition("by %s", lag.Round(time.Second))}
	}
	return nil
}

// GetExportableView returns the newest commit whose slices may leave the shard, or nil. The caller states whether it serves any, and
// must repeat the call at least every queryInterval.
func (t *Tracker) GetExportableView(now time.Time, isServing bool) *blockstore.View {
	if isServing && !t.needsEachSync {
		t.queryAt, t.servingSince = now, now
	}
	t.needsEachSync = isServing
	if deadline := t.getDeadline(); !deadline.IsZero() && !now.Before(deadline) {
		t.isBypassed, t.exportable = true, t.config.Chain.GetView()
		for index := range t.pending {
			t.pending[index].view = nil
		}
	}
	return t.exportable
}

// getDeadline returns when the wait ends, or zero. Without slices to serve, a validator gets a report only once per queryInterval.
func (t *Tracker) getDeadline() time.Time {
	switch {
	case t.isBypassed || len(t.pending) == 0:
		return time.Time{}
	case t.needsEachSync:
		return peer.PickLatest(t.pending[0].committedAt, t.servingSince).Add(t.config.MaxWait)
	}
	return t.pending[0].committedAt.Add(t.config.MaxWait + queryInterval)
}

// Tick sends the queries that are due, and returns the time of the next work.
func (t *Tracker) Tick(now time.Time) time.Time {
	if len(t.config.Gateways) == 0 {
		return time.Time{}
	}
	if !now.Before(t.queryAt) {
		t.queryAt = now.Add(queryInterval)
		query := codec.Encode(&message{needsEachSync: t.needsEachSync && t.config.MaxWait > 0})
		for _, id := range t.config.Gateways {
			t.config.Network.Send(id, peer.TopicDirectory, query)
		}
	}
	return peer.PickEarliest(t.queryAt, t.getDeadline())
}
