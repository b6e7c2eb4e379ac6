package offsite

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// minSyncInterval bounds the fsyncs, and the packets to each validator.
	minSyncInterval   = 10 * time.Millisecond
	syncRetryInterval = time.Second
)

// ReporterConfig holds the dependencies of a Reporter.
type ReporterConfig struct {
	Chain    *chain.Chain
	Network  peer.Network
	Executor peer.Executor
	// IsValidator admits the senders of queries.
	IsValidator func(peer.ID) bool
	// ObserveDelay optionally receives, for each sync, the time from the oldest new block's own time until it was durable.
	ObserveDelay func(time.Duration)
}

// Reporter is the gateway's side. It is idle unless a validator names the gateway as off-site.
type Reporter struct {
	config        ReporterConfig
	queriers      []querier
	durableHeight uint64
	oldestTime    protocol.Timestamp // Of the oldest block for which no sync has started, or zero.
	isSyncing     bool
	syncAt        time.Time
}

type querier struct {
	id            peer.ID
	queriedAt     time.Time
	needsEachSync bool
}

// NewReporter returns a reporter that has synced nothing.
func NewReporter(config ReporterConfig) *Reporter {
	r := &Reporter{config: config}
	config.Chain.OnCommit(func(_ time.Time, results []*ledger.Result, _ *protocol.CertifiedHeader) {
		if r.oldestTime == 0 && len(results) > 0 && len(r.queriers) > 0 {
			r.oldestTime = results[0].Block.Header.Time
		}
	})
	return r
}

// Handle processes a payload for which IsMessage holds. It ignores a sender that is no validator, which a gateway that is behind
// cannot tell.
func (r *Reporter) Handle(now time.Time, from peer.ID, payload []byte) error {
	var query message
	if err := codec.Decode(payload, &query); err != nil || !r.config.IsValidator(from) {
		return err
	}
	index := slices.IndexFunc(r.queriers, func(known querier) bool { return known.id == from })
	if index < 0 {
		index, r.queriers = len(r.queriers), append(r.queriers, querier{})
	}
	r.queriers[index] = querier{id: from, queriedAt: now, needsEachSync: query.needsEachSync}
	r.config.Network.Send(from, peer.TopicDirectory, codec.Encode(&message{durableHeight: r.durableHeight}))
	return nil
}

// Tick starts a sync if one is due, and otherwise returns its time, or zero.
func (r *Reporter) Tick(now time.Time) time.Time {
	height := r.config.Chain.GetCommitted().Header.Height
	if r.isSyncing || height == r.durableHeight || len(r.queriers) == 0 {
		return time.Time{}
	} else if now.Before(r.syncAt) {
		return r.syncAt
	}
	r.queriers = slices.DeleteFunc(r.queriers, func(known querier) bool { return now.Sub(known.queriedAt) > queryLifetime })
	oldestTime := r.oldestTime
	r.isSyncing, r.syncAt, r.oldestTime = true, now.Add(minSyncInterval), 0
	var err error
	r.config.Executor.Go(func() { err = r.config.Chain.Sync() }, func(now time.Time) {
		if r.isSyncing = false; err != nil { // The node reports the chain's error.
			r.syncAt = now.Add(syncRetryInterval)
			return
		}
		r.durableHeight = height
		report := codec.Encode(&message{durableHeight: height})
		for _, known := range r.queriers {
			if known.needsEachSync {
				r.config.Network.Send(known.id, peer.TopicDirectory, report)
			}
		}
		if oldestTime != 0 && r.config.ObserveDelay != nil {
			r.config.ObserveDelay(now.Sub(oldestTime.Time()))
		}
	})
	return time.Time{}
}
