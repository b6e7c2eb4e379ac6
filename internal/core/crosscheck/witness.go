package crosscheck

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Directory knows the committees of all shards, and this node's followers.
type Directory interface {
	GetCommittee(shard protocol.ShardID) *protocol.Committee
	GetEpochChange(shard protocol.ShardID, closedEpoch uint64) *protocol.EpochChange
	FindShard(id peer.ID) (shard protocol.ShardID, isMember bool)
	ListFollowers() []peer.ID
}

// Config holds the dependencies of a Witness.
type Config struct {
	Self      peer.ID
	Chain     *chain.Chain
	Directory Directory
	Network   peer.Network
	Executor  peer.Executor
	Random    *rand.Rand
	Logger    *slog.Logger
	FS        vfs.FS
	// SignerDirectory receives EvidenceFileName, so that a halt outlasts the loss of the data directory.
	SignerDirectory string
	// ListSources returns the nodes that this one syncs from.
	ListSources func() []peer.ID
	// ObserveHeader receives each verified header above the tip while the node is asking, and a peer that is ahead.
	// The call is repeated until the tip has reached it. Only validators ask.
	ObserveHeader func(now time.Time, header *protocol.CertifiedHeader, source peer.ID)
	// ObserveLaterCertificate receives each unverified certificate of a later epoch, from a witness that lacks the closing header.
	ObserveLaterCertificate func(certificate *protocol.Certificate)
	// GetBufferedHeader optionally returns the newest verified header of another shard that no block holds yet, or nil.
	GetBufferedHeader func(source protocol.ShardID) *protocol.CertifiedHeader
}

// Witness serves requests for certified headers, sends its own, and detects forks.
type Witness struct {
	config  Config
	shard   protocol.ShardID
	network protocol.NetworkID

	credited     creditedHeaders
	query        witnessQuery
	cursorsSince []protocol.Timestamp // See RequireCursors. It is nil if no cursors are needed.
	busyPeers    map[peer.ID]bool     // Their previous message is still in progress.
	offenders    retry.Penalties
	// aheadHeader is the highest verified header that the tip has yet to reach, or nil.
	aheadHeader *protocol.CertifiedHeader
	exchangeAt  time.Time

	evidence                  *Evidence // Non-nil once the node has halted.
	isEvidenceSaved, isSaving bool
	abandonedPeers            map[peer.ID]bool // Have shown a resolved fork, which is logged once.
}

// Open returns a witness, which has halted if config.SignerDirectory holds evidence of a fork.
func Open(config Config) (*Witness, error) {
	committed := config.Chain.GetCommitted()
	w := &Witness{
		config: config, shard: committed.Header.Shard, network: committed.Header.Network, busyPeers: map[peer.ID]bool{},
		credited: make(creditedHeaders, len(committed.Channels)), abandonedPeers: map[peer.ID]bool{},
	}
	if err := w.loadEvidence(); err != nil {
		return nil, err
	}
	config.Chain.OnCommit(func(_ time.Time, results []*ledger.Result, _ *protocol.CertifiedHeader) {
		for _, result := range results {
			w.credited.addSlices(result.Block.Body.Slices)
		}
	})
	w.loadCreditedHeaders()
	return w, nil
}

func (w *Witness) getDocument() *protocol.StakeDocument {
	return &w.config.Chain.GetCommitted().Committee.Document
}

func (w *Witness) sendMessage(to peer.ID, sent *message) {
	w.config.Network.Send(to, peer.TopicDirectory, codec.Encode(sent))
}

func (w *Witness) listLocalPeers() []peer.ID {
	return slices.Concat(w.config.ListSources(), w.config.Directory.ListFollowers())
}

// Handle processes a payload for which IsMessage holds. It ignores a sender that is no member of any shard and no
// configured peer.
func (w *Witness) Handle(now time.Time, from peer.ID, payload []byte) error {
	shard, isMember := w.config.Directory.FindShard(from)
	if !isMember {
		shard = w.shard
	}
	if (!isMember && !slices.Contains(w.listLocalPeers(), from)) || w.offenders.IsIgnored(now, from) || w.evidence != nil {
		return nil
	}
	received := new(message)
	if err := codec.Decode(payload, received); err != nil {
		return err
	}
	var err error
	switch {
	case received.evidence != nil:
		err = w.handleEvidence(from, received.evidence)
	case !received.isRequest:
		err = w.handleResponse(now, from, shard, received)
	case shard != w.shard:
		w.respondToOtherShard(from, shard, received.epoch)
	default:
		w.respondToOwnShard(from, received)
	}
	if err != nil {
		w.offenders.AddPenalty(now, from)
		return fmt.Errorf("witness message: %w", err)
	}
	return nil
}

func (w *Witness) respondToOtherShard(requester peer.ID, shard protocol.ShardID, epoch uint64) {
	response := &message{epoch: epoch, header: w.findCreditedHeader(shard)}
	if getBufferedHeader := w.config.GetBufferedHeader; getBufferedHeader != nil {
		response.header = pickHigher(response.header, getBufferedHeader(shard))
	}
	if change := w.config.Directory.GetEpochChange(shard, epoch); change != nil {
		response.header = &change.Closing
	}
	if tip := w.config.Chain.Tip(); tip != nil {
		response.cursor = &Cursor{Tip: *tip, Channel: w.config.Chain.GetCommitted().BuildChannelTable().ProveChannel(shard)}
	}
	w.sendMessage(requester, response)
}

func (w *Witness) respondToOwnShard(requester peer.ID, request *message) {
	response := &message{epoch: request.epoch, header: w.config.Chain.Tip()}
	if request.epoch >= w.getDocument().Epoch {
		w.sendMessage(requester, response)
		w.compareHeader(requester, request.header)
		return
	}
	w.runForPeer(requester, func() {
		if change, err := w.config.Chain.ReadEpochChange(request.epoch); err == nil {
			response.header = &change.Closing
		}
		w.sendMessage(requester, response)
	}, func() {})
}

// runForPeer runs work off the loop and then done on it, unless work for the same peer is in progress.
func (w *Witness) runForPeer(id peer.ID, work, done func()) {
	if w.busyPeers[id] {
		return
	}
	w.busyPeers[id] = true
	w.config.Executor.Go(work, func(time.Time) {
		delete(w.busyPeers, id)
		done()
	})
}

// Tick sends the requests that are due, and returns the time of the next. Once per retry.MaxTimeout the node shows its tip to a
// random peer of its shard, or after a halt its evidence to all of them.
func (w *Witness) Tick(now time.Time) time.Time {
	if ahead := w.aheadHeader; ahead != nil && ahead.Header.Height <= w.config.Chain.GetCommitted().Header.Height {
		w.aheadHeader = nil
		w.compareHeader(w.config.Self, ahead)
	}
	if !now.Before(w.exchangeAt) {
		w.exchangeAt = now.Add(retry.MaxTimeout)
		if w.evidence != nil {
			w.publishEvidence()
		} else if peers := w.listLocalPeers(); len(peers) > 0 {
			w.sendRequest(peers[w.config.Random.IntN(len(peers))])
		}
	}
	return peer.PickEarliest(w.exchangeAt, w.tickQuery(now))
}

func (w *Witness) sendRequest(to peer.ID) {
	w.sendMessage(to, &message{isRequest: true, epoch: w.getDocument().Epoch, header: w.config.Chain.Tip()})
}
