package statesync

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/nalora/nalora/internal/chain"
	"github.com/nalora/nalora/internal/ledger"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
)

// Defaults of Config.MaxCatchUpBytes. Verifying signatures makes a block several times more expensive.
const (
	defaultCatchUpBytesWithSignatures = 64 << 20
	defaultCatchUpBytes               = 512 << 20
)

// maxTickInterval is how often the chain's background jobs are checked on an idle node.
const maxTickInterval = time.Second

// ErrNotPermitted reports a request from a peer for which Config.MayServe is false.
var ErrNotPermitted = errors.New("peer may not read this shard's blocks")

// Config holds the arguments of New.
type Config struct {
	Chain    *chain.Chain
	Network  peer.Network
	Executor peer.Executor
	Random   *rand.Rand
	Logger   *slog.Logger
	// ListSources returns the nodes to sync from, without this node, in a deterministic order.
	ListSources func() []peer.ID
	// ListFormerSources optionally returns further nodes that may hold old blocks, such as the previous committee.
	ListFormerSources func() []peer.ID
	// MayServe reports whether a peer may read blocks and snapshots.
	MayServe func(peer.ID) bool
	// ListUnverified returns the transactions of a received block whose signatures must be verified. If
	// it is nil, the block's certificate is trusted for them.
	ListUnverified func(*protocol.Body) []*protocol.Transaction
	// MaxCatchUpBytes is the lag above which a snapshot replaces block sync. Each block counts 4 KiB
	// more than its size. Zero selects 64 MiB, or 512 MiB without ListUnverified.
	MaxCatchUpBytes uint64
}

// Syncer is the peer.Component for peer.TopicFeed and peer.TopicSync, as both server and client.
type Syncer struct {
	config  Config
	chain   *chain.Chain
	network protocol.NetworkID

	server   server
	sources  sources
	follower follower
	importer importer
	download download
	backfill backfill
	handover handover

	lastRequestID uint64
}

// New returns a Syncer that serves at once and does not follow.
func New(config Config) *Syncer {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.MaxCatchUpBytes == 0 {
		config.MaxCatchUpBytes = defaultCatchUpBytes
		if config.ListUnverified != nil {
			config.MaxCatchUpBytes = defaultCatchUpBytesWithSignatures
		}
	}
	s := &Syncer{
		config: config, chain: config.Chain, network: config.Chain.GetCommitted().Header.Network,
		sources: sources{list: config.ListSources, cursor: config.Random.Uint32()},
		// A restarted node must not reuse the IDs of requests whose answers are still in flight.
		lastRequestID: config.Random.Uint64() >> 1,
	}
	s.chain.OnCommit(func(now time.Time, results []*ledger.Result, tip *protocol.CertifiedHeader) {
		s.publishBlocks(now, results, tip)
		s.recordProgress(now, len(results) > 0)
	})
	return s
}

func (s *Syncer) getHeight() uint64 { return s.chain.GetCommitted().Header.Height }

// Handle implements peer.Component.
func (s *Syncer) Handle(now time.Time, from peer.ID, topic peer.Topic, payload []byte) error {
	header, body, err := DecodeMessage(topic, payload)
	if err != nil {
		return err
	}
	switch header.Kind {
	case KindStatus:
		s.handleStatus(now, from, header)
	case KindGetInventory: // It discloses no account data, so a peer that may no longer read the chain can ask too.
		s.sendInventory(from)
	case KindInventory:
		return s.handleInventory(from, header.Height, body)
	case KindOfferBlocks:
		s.handleBlocksOffer(now, from, header.Height)
	case KindOfferBackfill:
		s.backfill.offeringSource = from
	case KindWorking:
		s.handleWorking(now, request{from, header.RequestID})
	case KindFeed:
		return s.handleFeed(now, from, header, body)
	case KindData, KindRefusal, KindBusy:
		switch answered := (request{from, header.RequestID}); {
		case s.download.acceptAnswer(answered):
			return s.handleDownload(now, header, body)
		case s.backfill.acceptAnswer(answered):
			return s.handleBackfill(now, header, body)
		default:
			return s.handleLateAnswer(now, answered, header, body)
		}
	default:
		return s.handleRequest(now, from, header, body)
	}
	return nil
}

// Tick implements peer.Component.
func (s *Syncer) Tick(now time.Time) time.Time {
	s.chain.Maintain(now)
	if s.download.checkTimeout(now) {
		s.abandonRequest(now)
	}
	dueAt := peer.PickEarliest(
		now.Add(maxTickInterval), s.tickPartRequest(now), s.tickClaim(now), s.tickSubscription(now), s.tickPolling(now),
		s.tickBackfill(now), s.tickHandover(now),
	)
	return peer.PickEarliest(dueAt, s.download.deadline)
}
