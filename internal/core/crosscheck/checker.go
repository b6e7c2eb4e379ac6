package crosscheck

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

// Directory knows the committees of all shards, and this node's followers.
type Directory interface {
	GetCommittee(shard protocol.ShardID) *protocol.Committee
	GetEpochChange(shard protocol.ShardID, closedEpoch uint64) *protocol.EpochChange
	FindShard(id peer.ID) (shard protocol.ShardID, isMember bool)
	IsCandidate(id peer.ID) bool
	ListFollowers() []peer.ID
	IsSeed(id peer.ID) bool
	RefuseAbandoned(isAbandoned func(closing *protocol.CertifiedHeader) bool)
}

// Config holds the dependencies of a Checker.
type Config struct {
	Self      peer.ID
	Chain     *chain.Chain
	Directory Directory
	Network   peer.Network
	Executor  peer.Executor
	Random    *rand.Rand
	Logger    *slog.Logger
	FS        vfs.FS
	// SignerDirectory receives EvidenceFileName and OrdersFileName, so that they outlast the loss of the data directory.
	SignerDirectory string
	// CreditedPath optionally names the store.Log in the data directory that keeps the newest credited header of each other shard.
	CreditedPath string
	// OffsiteGateways, unless empty, are the only followers that count for GetGatewayResponse.
	OffsiteGateways []peer.ID
	// ListSources returns the nodes that this one syncs from.
	ListSources func() []peer.ID
	// ObserveHeader receives each verified header above the tip while the node is asking, and a peer that is ahead.
	// The call is repeated until the tip has reached it.
	ObserveHeader func(now time.Time, header *protocol.CertifiedHeader, source peer.ID)
	// ObserveLaterCertificate receives each unverified certificate of a later epoch, from a witness that lacks the closing header.
	ObserveLaterCertificate func(certificate *protocol.Certificate)
	// ObserveSuccessor receives whether such witnesses have an open claim that a later epoch exists, and whether they have proved it.
	ObserveSuccessor func(now time.Time, isClaimed, isProved bool)
	// GetBufferedHeader optionally returns the newest verified header of another shard that no block holds yet, or nil.
	GetBufferedHeader func(source protocol.ShardID) *protocol.CertifiedHeader
	// AbandonedBranch is nil, or the branch of a fork that the operator has given up.
	AbandonedBranch *chain.Chain
	// IsAbandonedVote is consensus.Engine.IsAbandoned on a validator, and otherwise nil.
	IsAbandonedVote func(vote *protocol.Vote) bool
	// GetFinalizedVote returns the epoch and the view of the highest finalization that the engine holds. It is nil on a gateway.
	GetFinalizedVote func() (epoch, view uint64)
	// IsRecovered reports whether the engine is in consensus.PhaseRecovered. It is nil on a gateway.
	IsRecovered func() bool
	// MayConfirmOrder optionally reports whether this node can speak for its shard in the ceremony of another shard's order.
	MayConfirmOrder func(now time.Time, order *ceremony.Order) bool
	// DiscardSlices drops the buffered slices of source. It is set with GetBufferedHeader. See Checker.IsAbandoned.
	DiscardSlices func(now time.Time, source protocol.ShardID)
	// AddSlice verifies and buffers a slice that IsSliceAbandoned has refused.
	AddSlice func(slice protocol.Slice) error
}

// Checker serves requests for certified headers, sends its own, and detects forks.
type Checker struct {
	config  Config
	shard   protocol.ShardID
	network protocol.NetworkID

	credited       creditedHeaders
	discarded      creditedHeaders // The newest of the buffered slices that an order has dropped.
	creditedLog    creditedLog
	previousTip    *protocol.CertifiedHeader // The tip before the commit in progress, or nil.
	query          witnessQuery
	outboxQueries  []outboxQuery // By shard.
	branchQueries  []branchQuery // By shard.
	survey         surveyState
	archive        archiveCheck
	unknownPeers   unknownPeers
	tickedAt       time.Time
	ownOrder       *orderRecord   // See RequireCursors. It is nil if no cursors are needed.
	orders         []*orderRecord // In ascending order of view.
	isSavingOrders bool
	orderSync      orderSync
	busyPeers      map[peer.ID]bool // Their previous message is still in progress.
	offenders      retry.Penalties
	// aheadHeader is the highest verified header that the tip has yet to reach, or nil.
	aheadHeader *protocol.CertifiedHeader
	exchangeAt  time.Time

	evidence                  *Evidence // Non-nil once the node has halted.
	isEvidenceSaved, isSaving bool
	firstOpenEpoch            uint64           // Evidence of an earlier epoch is ignored. See handleClosedBranch.
	abandonedPeers            map[peer.ID]bool // Have shown a resolved fork, which is logged once.
}

// Open returns a checker, which has halted if config.SignerDirectory holds evidence of a fork.
func Open(config Config) (*Checker, error) {
	committed := config.Chain.GetCommitted()
	c := &Checker{
		config: config, shard: committed.Header.Shard, network: committed.Header.Network, busyPeers: map[peer.ID]bool{},
		credited:       make(creditedHeaders, len(committed.Channels)),
		branchQueries:  make([]branchQuery, len(committed.Channels)),
		abandonedPeers: map[peer.ID]bool{},
		discarded:      make(creditedHeaders, len(committed.Channels)), outboxQueries: make([]outboxQuery, len(committed.Channels)),
		survey: surveyState{forwardedAt: map[surveyRequest]time.Time{}, responses: map[peer.ID]surveyResponse{}},
		unknownPeers: unknownPeers{
			limiter: rate.NewLimiter(unknownMessagesPerSecond, unknownMessagesPerSecond), heights: map[peer.ID]uint64{},
		},
	}
	if err := errors.Join(c.loadEvidence(), c.loadOrders()); err != nil {
		return nil, err
	}
	c.previousTip = config.Chain.Tip()
	config.Chain.OnCommit(c.handleCommit)
	config.Directory.RefuseAbandoned(c.isClosingAbandoned)
	c.loadCreditedHeaders()
	return c, nil
}

func (c *Checker) handleCommit(_ time.Time, results []*ledger.Result, tip *protocol.CertifiedHeader) {
	for _, result := range results {
		c.credited.addSlices(result.Block.Body.Slices)
	}
	c.revokeBypassedOrders()
	c.saveCreditedHeaders()
	if len(results) == 0 && c.previousTip != nil { // A snapshot can be of another branch, and only its holders can compare them.
		for _, id := range c.listLocalPeers() {
			c.sendMessage(id, &message{isRequest: true, epoch: c.getDocument().Epoch, header: c.previousTip})
		}
	}
	c.previousTip = tip
}

func (c *Checker) getDocument() *protocol.StakeDocument {
	return &c.config.Chain.GetCommitted().Committee.Document
}

func (c *Checker) sendMessage(to peer.ID, sent *message) {
	sent.lineage = c.getLineage()
	c.config.Network.Send(to, peer.TopicDirectory, codec.Encode(sent))
}

func (c *Checker) listLocalPeers() []peer.ID {
	return slices.Concat(c.config.ListSources(), c.config.Directory.ListFollowers())
}

// Handle processes a payload for which IsMessage holds. A sender that is no member of any shard, no candidate and no
// configured peer can only show a header to a survey.
func (c *Checker) Handle(now time.Time, from peer.ID, payload []byte) error {
	shard, isMember := c.config.Directory.FindShard(from)
	if !isMember {
		shard = c.shard
	}
	if c.offenders.IsIgnored(now, from) {
		return nil
	}
	if !isMember && !c.config.Directory.IsCandidate(from) && !slices.Contains(c.listLocalPeers(), from) {
		return c.handleUnknownPeer(now, from, payload)
	}
	received := new(message)
	if err := codec.Decode(payload, received); err != nil {
		return err
	}
	c.recordRejoin(from, received)
	c.recordOrder(now, received.requesterOrder)
	record := c.recordOrder(now, received.order)
	if err := c.dispatchMessage(now, from, shard, received, record); err != nil {
		c.offenders.AddPenalty(now, from)
		return fmt.Errorf("witness message: %w", err)
	}
	return nil
}

// dispatchMessage takes the record of the message's order, which may be nil.
func (c *Checker) dispatchMessage(now time.Time, from peer.ID, shard protocol.ShardID, received *message, record *orderRecord) (err error) {
	switch {
	case shard == c.shard && received.closedBranch != nil:
		err = c.handleClosedBranch(received.closedBranch)
	case c.evidence != nil:
	case received.branchOrders != nil && received.isRequest:
		c.serveBranch(from, shard, received)
	case received.branchOrders != nil:
		c.recordBranch(now, from, shard, received)
	case shard == c.shard && received.haltedHeight != nil:
		c.serveClosedBranch(from, received.epoch, *received.haltedHeight)
	case shard == c.shard && received.revokedOrderHash != nil && received.affectedShard == c.shard:
		c.recordBypass(from, *received.revokedOrderHash)
	case received.revokedOrderHash != nil:
		c.handleRevocation(from, shard, received)
	case received.evidence != nil:
		if received.order == nil || record != nil { // An order that this node cannot verify may resolve the fork.
			err = c.handleEvidence(from, received.evidence)
		}
	case shard == c.shard && received.knownOrders != nil:
		c.serveOrder(from, *received.knownOrders)
	case shard == c.shard && received.isOrderResponse:
		c.handleOrderResponse(from, received, record)
	case shard != c.shard && received.outboxRequest != nil:
		c.serveOutboxProof(from, shard, received.outboxRequest)
	case shard != c.shard && received.outboxProof != nil:
		err = c.recordOutboxProof(shard, received.outboxProof)
	case !received.isRequest:
		err = c.handleResponse(now, from, shard, received)
	case shard == c.shard && received.isRevocationRequest && received.affectedShard == c.shard && received.order != nil:
		c.serveBypass(from, cmp.Or(record, newOrderRecord(received.order))) // The union may have replaced the keys that approved it.
	case shard == c.shard && received.isRevocationRequest:
		c.passOnRevocation(from, record, received.affectedShard)
	case received.order != nil && received.isRevocationRequest:
		c.serveRevocation(from, received.order)
	case shard != c.shard:
		c.respondToOtherShard(from, shard, received.epoch, record)
	default:
		c.respondToOwnShard(now, from, received)
	}
	return err
}

func (c *Checker) respondToOtherShard(requester peer.ID, shard protocol.ShardID, epoch uint64, record *orderRecord) {
	if c.creditedLog.isLoading {
		return
	}
	pending := c.findPendingHeader(shard)
	response := &message{epoch: epoch, hasPendingSlices: pending != nil}
	response.header = pickHigher(pickHigher(c.credited[shard], c.discarded[shard]), pending)
	if own := c.findNewestOwnOrder(func(*orderRecord) bool { return true }); own != nil {
		response.order = own.Order // The requester's whole shard may have lost it.
	}
	for _, known := range c.orders {
		if known.Shard == shard {
			response.requesterOrder = known.Order
		}
	}
	if record != nil && c.mayConfirm(record) {
		response.recordedOrderHash, response.stalledPositions = &record.hash, c.listStalledPositions(record.Order)
	}
	if getBufferedHeader := c.config.GetBufferedHeader; getBufferedHeader != nil {
		response.header = pickHigher(response.header, getBufferedHeader(shard))
	}
	if change := c.config.Directory.GetEpochChange(shard, epoch); change != nil {
		response.header = &change.Closing
	} else if newestEpoch := c.config.Directory.GetCommittee(shard).Document.Epoch; newestEpoch > epoch {
		if change := c.config.Directory.GetEpochChange(shard, newestEpoch-1); change != nil {
			response.header = pickHigher(response.header, &change.Closing)
		}
	}
	if tip := c.config.Chain.Tip(); tip != nil {
		response.cursor = &Cursor{Tip: *tip, Channel: c.config.Chain.GetCommitted().BuildChannelTable().ProveChannel(shard)}
	}
	c.sendMessage(requester, response)
}

func (c *Checker) respondToOwnShard(now time.Time, requester peer.ID, request *message) {
	response := &message{epoch: request.epoch, header: c.config.Chain.Tip()}
	if request.survey != nil {
		response.header, response.surveyEntries = pickHigher(response.header, c.aheadHeader), c.serveSurvey(now, requester, *request.survey)
	} else {
		response.order = c.drawOrder()
		if record := c.findNewestOwnOrder(func(record *orderRecord) bool { return c.awaitsRejoin(record, requester) }); record != nil {
			response.order = record.Order
		}
	}
	if request.epoch >= c.getDocument().Epoch {
		c.sendMessage(requester, response)
		c.compareHeader(requester, request.header)
		return
	}
	c.runForPeer(requester, func() {
		if change, err := c.config.Chain.ReadEpochChange(request.epoch); err == nil {
			response.header = &change.Closing
			if request.order != nil && request.header != nil { // See checkRestartProof. A lower closing header needs no proof.
				response.ancestor, _ = c.proveHash(request.header.Header.Height, response.header)
			}
		}
		c.sendMessage(requester, response)
	}, func() {})
}

// runForPeer runs work off the loop and then done on it, unless work for the same peer is in progress.
func (c *Checker) runForPeer(id peer.ID, work, done func()) {
	if c.busyPeers[id] {
		return
	}
	c.busyPeers[id] = true
	c.config.Executor.Go(work, func(time.Time) {
		delete(c.busyPeers, id)
		done()
	})
}

// Tick sends the requests that are due, and returns the time of the next. Once per retry.MaxTimeout the node shows its tip to a
// random peer of its shard, or after a halt its evidence to all of them.
func (c *Checker) Tick(now time.Time) time.Time {
	c.tickedAt = now
	c.notePassedOrders()
	if ahead := c.aheadHeader; ahead != nil &&
		(ahead.Header.Height <= c.config.Chain.GetCommitted().Header.Height || ahead.Header.Epoch < c.getDocument().Epoch) {
		c.aheadHeader = nil
		c.compareHeader(c.config.Self, ahead)
	}
	if !now.Before(c.exchangeAt) {
		c.exchangeAt = now.Add(retry.MaxTimeout)
		if c.evidence != nil {
			c.publishEvidence()
			c.requestClosedBranch()
		} else if peers := c.listLocalPeers(); len(peers) > 0 {
			request := c.buildRequest()
			request.order = c.drawOrder()
			c.sendMessage(peers[c.config.Random.IntN(len(peers))], request)
		}
		c.maintainOrders(now)
	}
	return peer.PickEarliest(c.exchangeAt, c.tickQuery(now), c.tickSurvey(now), c.tickBypassCheck(now), c.tickBranchQueries(now))
}

func (c *Checker) buildRequest() *message {
	return &message{isRequest: true, epoch: c.getDocument().Epoch, header: c.config.Chain.Tip()}
}

func (c *Checker) sendRequest(to peer.ID) { c.sendMessage(to, c.buildRequest()) }
