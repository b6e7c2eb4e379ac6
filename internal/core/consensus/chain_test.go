package consensus

import (
	"errors"
	"maps"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	testBlockInterval = 50 * time.Millisecond
	testFetchDelay    = 20 * time.Millisecond
)

// testChain is an Application. A payload is a block time, which is odd for a block without work,
// and fetching copies from the source's memory.
type testChain struct {
	node               *testNode
	headers            map[protocol.Hash]*protocol.Header
	tip                Tip
	executedAt         time.Time
	catchUpSources     []peer.ID
	fetchedHolders     []peer.ID // Of the last FetchBlock.
	executionCount     int
	storedCount        int
	storedForVoteCount int
	blockSyncCount     int
	mirrorCount        int
	servedAt           time.Time     // When the last block with work was committed.
	undeliveredAt      time.Time     // Unless zero, work that no block serves is waiting since then.
	proposalDelay      time.Duration // Added to testBlockInterval.
	isCensoring        bool          // Its blocks hold no work.
	isFetching         bool
	isStuck            bool // BuildProposal never succeeds.
	buildPayload       func() []byte
}

func newTestChain(node *testNode) testChain {
	genesis := &protocol.Header{}
	hash := protocol.HashValue(genesis)
	return testChain{
		node:     node,
		servedAt: node.cluster.getTime(),
		headers:  map[protocol.Hash]*protocol.Header{hash: genesis},
		tip:      Tip{Hash: hash, Committee: node.cluster.buildCommittee(0)},
	}
}

func (h *testChain) GetTip() Tip                  { return h.tip }
func (h *testChain) IsValidator(peer.ID) bool     { return true }
func (h *testChain) CheckRestart(time.Time) error { return nil }
func (h *testChain) QueryWitnesses() bool         { return !h.node.cluster.hasSilentWitness }

func (h *testChain) StoreNotarization(*protocol.Certificate) error { return nil }

func (h *testChain) MirrorBlocks() error {
	h.mirrorCount++
	return nil
}

func (h *testChain) SyncBlocks() error {
	h.blockSyncCount++
	return nil
}

// GetWaitingSince models an endless backlog, which every block serves unless its leader censors. A quorum
// confirms it once it is due.
func (h *testChain) GetWaitingSince(now time.Time) time.Time {
	if !h.node.cluster.hasWork {
		h.servedAt = now
		return h.undeliveredAt
	}
	if now.Sub(h.servedAt) < BaseGracePeriod {
		h.node.wakeAfter(h.servedAt.Add(BaseGracePeriod).Sub(now))
		return h.undeliveredAt
	}
	return peer.PickEarliest(h.servedAt, h.undeliveredAt)
}

func (h *testChain) HasOverdueNotice() bool { return h.node.cluster.hasOverdueNotice }

func (h *testChain) GetBacklogTime(time.Time) time.Time {
	if h.node.cluster.blockCost == 0 {
		return time.Time{}
	}
	return testStart
}

func (h *testChain) PrepareProposal(time.Time, protocol.Hash) time.Time {
	if !h.node.cluster.hasWork {
		return time.Time{}
	}
	return peer.PickLatest(h.executedAt.Add(testBlockInterval+h.proposalDelay), testStart)
}

func (h *testChain) LoadHeader(_ time.Time, hash protocol.Hash, source peer.ID) *protocol.Header {
	if h.headers[hash] == nil {
		h.fetchBlocks(source, false)
	}
	return h.headers[hash]
}

func (h *testChain) FetchBlock(now time.Time, hash protocol.Hash, holders []peer.ID) (isHeld bool) {
	h.fetchedHolders = holders
	for _, holder := range holders {
		h.LoadHeader(now, hash, holder)
	}
	return h.headers[hash] != nil
}

func (h *testChain) fetchBlocks(source peer.ID, includesTip bool) {
	if h.isFetching {
		return
	}
	h.isFetching = true
	c := h.node.cluster
	c.RunAfter(testFetchDelay, func() {
		h.isFetching = false
		for _, other := range c.nodes {
			if other.id == source && other.engine != nil && c.getDelay(other, h.node, &Message{}) >= 0 {
				maps.Copy(h.headers, other.headers)
				if includesTip && other.tip.Committee.Document.Epoch > h.tip.Committee.Document.Epoch {
					h.tip = other.tip
				}
			}
		}
		h.node.runOnLoop(0, func(time.Time) {})
	})
}

func (h *testChain) BuildProposal(now time.Time, _ protocol.Hash) ([]byte, error) {
	if h.isStuck {
		return nil, ErrNotReady
	}
	if h.buildPayload != nil {
		return h.buildPayload(), nil
	}
	blockTime := protocol.NewTimestamp(now) &^ 1
	if h.isCensoring {
		blockTime++
	}
	return codec.Encode(&blockTime), nil
}

func (h *testChain) ExecuteProposal(now time.Time, _ peer.ID, parentHash protocol.Hash, payload []byte) (Execution, error) {
	c := h.node.cluster
	if err := c.postponeExecution(h.node, payload); err != nil {
		return Execution{}, err
	}
	parent, epoch := h.headers[parentHash], h.tip.Committee.Document.Epoch
	if parent.IsClosing() && parent.Epoch == epoch {
		h.node.cluster.t.Error("the engine executed a child of a closing block in the same epoch")
	}
	header := &protocol.Header{Network: testNetworkID, Epoch: epoch, Height: parent.Height + 1, ParentHash: parentHash}
	if err := codec.Decode(payload, &header.Time); err != nil {
		return Execution{}, errors.New("payload is no block time")
	}
	if header.Time.Time().Sub(testStart) >= time.Duration(epoch+1)*h.node.cluster.epochDuration {
		header.NextDocumentHash = protocol.Hash{1}
	}
	h.headers[protocol.HashValue(header)], h.executedAt = header, now
	h.executionCount++
	execution := Execution{Header: header, Workload: Workload{VerificationTime: c.blockCost}}
	execution.FillShare, execution.EncodeDetails = c.fillShare, func() []byte { return nil }
	if holdsWork(header) {
		execution.ExecutedShare, execution.HasEffect = 1, c.hasWork && !c.skipsAllWork
	}
	return execution, nil
}

func (h *testChain) StoreProposal(_ time.Time, _ peer.ID, _ []byte, result *Result, isVoting bool) (float64, error) {
	if !h.node.cluster.storesProposals {
		return 0, errors.New("storesProposals is false")
	}
	if h.headers[result.Header.ParentHash] == nil {
		return 0, ErrNotReady
	}
	h.headers[protocol.HashValue(&result.Header)] = &result.Header
	if h.storedCount++; isVoting {
		h.storedForVoteCount++
	}
	return h.node.cluster.fillShare, nil
}

func holdsWork(header *protocol.Header) bool { return header.Time%2 == 0 }

func (h *testChain) Finalize(now time.Time, finalization *protocol.Certificate, source peer.ID) {
	c, hash := h.node.cluster, finalization.Vote.HeaderHash
	header := h.LoadHeader(now, hash, source)
	if header == nil {
		return
	}
	certified := &protocol.CertifiedHeader{Header: *header, Certificate: *finalization}
	if _, isKnown := c.finalizedHashes[header.Height]; !isKnown {
		require.NoError(c.t, finalization.Verify(testNetworkID, &h.tip.Committee.Document))
		c.finalized, c.finalizedAt = append(c.finalized, certified), append(c.finalizedAt, c.Now())
	}
	for ancestor := hash; ancestor != h.tip.Hash; ancestor = h.headers[ancestor].ParentHash {
		height := h.headers[ancestor].Height
		if known, isKnown := c.finalizedHashes[height]; (isKnown && known != ancestor) || height == 0 {
			c.t.Fatalf("conflicting blocks are finalized at height %d", height)
		}
		if holdsWork(h.headers[ancestor]) {
			h.servedAt = now
			if _, isKnown := c.finalizedHashes[height]; !isKnown {
				c.servedAt = append(c.servedAt, c.Now())
			}
		}
		c.finalizedHashes[height] = ancestor
	}
	h.tip.Hash, h.tip.Certified = hash, certified
	if header.IsClosing() {
		h.tip.Committee = c.buildCommittee(header.Epoch + 1)
	}
	h.feedFollowers()
}

// feedFollowers passes the tip to the running nodes that are not members of their epoch.
func (h *testChain) feedFollowers() {
	tip := h.tip
	for _, follower := range h.node.cluster.nodes {
		if follower.engine == nil || follower.engine.epoch.isMember() {
			continue
		}
		follower.runOnLoop(2*time.Millisecond, func(time.Time) {
			if current := follower.tip.Certified; current == nil || current.Header.Height < tip.Certified.Header.Height {
				follower.tip, follower.headers[tip.Hash] = tip, &tip.Certified.Header
			}
		})
	}
}

func (h *testChain) CatchUp(_ time.Time, source peer.ID) {
	h.catchUpSources = append(h.catchUpSources, source)
	h.fetchBlocks(source, true)
}

func (h *testChain) ReportEvidence(_ time.Time, evidence *protocol.Evidence) {
	h.node.cluster.evidence = append(h.node.cluster.evidence, evidence)
}
