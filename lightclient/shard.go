package lightclient

import (
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/protocol"
)

// saveInterval limits how often a new header alone makes the client save its checkpoint.
const saveInterval = time.Second

// shardState is what a Client knows about one shard.
type shardState struct {
	id         protocol.ShardID
	config     *Config
	client     *Client
	checkpoint atomic.Pointer[Checkpoint] // Replaced only under mutex.
	// unconfirmedPageCount is the number of verified pages that wait for witnesses.
	unconfirmedPageCount atomic.Int64
	// catchUpStepCount grows with each new epoch that a gateway proves or a witness confirms, and each document that is trusted.
	catchUpStepCount atomic.Int64
	// reachedWitnesses holds each *Gateway that has responded during this catch-up. Every query asks them all, so a
	// source gains nothing by failing until only gateways that collude with it are drawn, or by forking after a true page.
	reachedWitnesses sync.Map

	mutex         sync.Mutex
	epochChanged  chan struct{} // Closed and replaced when the trusted document changes, or the client halts.
	savedAt       time.Time
	highestHeight uint64
	heights       heightLog
	comparedAt    time.Time // The start of the last read that has asked a second operator.
	openUntil     time.Time // Witnesses recently confirmed that the overdue trusted epoch is open.
	// provedPages holds the furthest page of each gateway, until the client trusts a later epoch.
	provedPages map[*Gateway]*page
	// accepted holds recent headers, each under its height modulo maxCachedHeaders.
	accepted map[uint64]*protocol.CertifiedHeader
}

func (c *Client) loadShard(id protocol.ShardID) (*shardState, error) {
	config := &c.config
	shard := &shardState{
		id: id, config: config, client: c, epochChanged: make(chan struct{}),
		provedPages: map[*Gateway]*page{}, accepted: map[uint64]*protocol.CertifiedHeader{},
	}
	if len(c.gateways.Load().byShard[id]) == 0 {
		return nil, fmt.Errorf("no gateway is configured for shard %d", id)
	}
	var checkpoint *Checkpoint
	if config.Store != nil {
		var err error
		if checkpoint, err = config.Store.LoadCheckpoint(config.Network, id); err != nil {
			return nil, fmt.Errorf("load the checkpoint of shard %d: %w", id, err)
		}
	}
	if checkpoint == nil {
		checkpoint = &Checkpoint{Network: config.Network, Document: config.Genesis.BuildCommittee(id).Document}
	}
	if checkpoint.Network != config.Network || checkpoint.Document.Shard != id {
		return nil, fmt.Errorf("%w: the checkpoint is for shard %d of %s, expected shard %d of %s",
			protocol.ErrWrongNetwork, checkpoint.Document.Shard, checkpoint.Network, id, config.Network)
	}
	shard.checkpoint.Store(checkpoint)
	shard.highestHeight = checkpoint.Height
	return shard, nil
}

func (s *shardState) getCheckpoint() *Checkpoint { return s.checkpoint.Load() }

func (s *shardState) getHighestHeight() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.highestHeight
}

// raiseHeight records an accepted header. It requires the mutex.
func (s *shardState) raiseHeight(header *protocol.Header, now time.Time) {
	if header.Height >= s.highestHeight {
		s.recordHeight(header, now)
	}
	if store, isSupported := s.config.Store.(HeightStore); isSupported && header.Height > s.highestHeight {
		store.SaveHeight(s.config.Network, s.id, header.Height)
	}
	s.highestHeight = max(s.highestHeight, header.Height)
}

// adoptStoredEvidence halts the client if another client of its store has found a fork. It requires the mutex.
func (s *shardState) adoptStoredEvidence() {
	if s.config.Store == nil {
		return
	}
	if stored, err := s.config.Store.LoadCheckpoint(s.config.Network, s.id); err == nil && stored != nil && stored.Evidence != nil {
		s.haltOnConflict(stored.Evidence)
	}
}

// syncWithStore takes over the evidence and the highest height of the store's other clients.
func (s *shardState) syncWithStore() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.adoptStoredEvidence()
	if store, isSupported := s.config.Store.(HeightStore); isSupported {
		s.highestHeight = max(s.highestHeight, store.LoadHeight(s.config.Network, s.id))
	}
}

func (s *shardState) checkHalted() error {
	if evidence := s.getCheckpoint().Evidence; evidence != nil {
		return &ConflictError{evidence}
	}
	return nil
}

// saveCheckpoint requires the mutex. The client uses checkpoint even if the store fails.
func (s *shardState) saveCheckpoint(checkpoint *Checkpoint) error {
	s.checkpoint.Store(checkpoint)
	if s.config.Store == nil {
		return nil
	}
	if err := s.config.Store.SaveCheckpoint(checkpoint); err != nil {
		return &StoreError{Shard: s.id, Err: err}
	}
	return nil
}

// signalEpochChange requires the mutex.
func (s *shardState) signalEpochChange() {
	close(s.epochChanged)
	s.epochChanged, s.openUntil = make(chan struct{}), time.Time{}
}

// extendCheckpoint records header, which is proved to extend the checkpoint at baseHeight, unless a
// concurrent read has moved the checkpoint from there.
func (s *shardState) extendCheckpoint(baseHeight uint64, header *protocol.Header) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	checkpoint := *s.getCheckpoint()
	if checkpoint.Height != baseHeight || header.Height == baseHeight {
		return nil
	}
	checkpoint.Height = header.Height
	checkpoint.HeaderHash = protocol.HashValue(header)
	checkpoint.Header = nil
	if certified := s.findAccepted(header.Height); certified != nil && certified.Header == *header {
		checkpoint.Header = certified
	}
	now := s.config.Now()
	if now.Sub(s.savedAt) < saveInterval {
		s.checkpoint.Store(&checkpoint)
		return nil
	}
	err := s.saveCheckpoint(&checkpoint)
	if err == nil {
		s.savedAt = now
	}
	return err
}

// trustDocument makes document the trusted one, unless the client already trusts its epoch or a later one.
// It requires the mutex.
func (s *shardState) trustDocument(document *protocol.StakeDocument, closing *protocol.Header) error {
	checkpoint := *s.getCheckpoint()
	if checkpoint.Evidence != nil || checkpoint.Document.Epoch >= document.Epoch {
		return s.checkHalted()
	}
	checkpoint.Document, checkpoint.Closing, checkpoint.Header = *document, closing, nil
	maps.DeleteFunc(s.provedPages, func(_ *Gateway, proved *page) bool { return proved.document.Epoch < document.Epoch })
	if !isOverdue(document, s.config.Now()) {
		s.reachedWitnesses.Clear()
	}
	s.catchUpStepCount.Add(1)
	defer s.signalEpochChange()
	return s.saveCheckpoint(&checkpoint)
}

// haltOnConflict requires the mutex.
func (s *shardState) haltOnConflict(evidence *Evidence) {
	checkpoint := *s.getCheckpoint()
	if checkpoint.Evidence != nil {
		return
	}
	checkpoint.Evidence = evidence
	_ = s.saveCheckpoint(&checkpoint) // Callers get the evidence in a *ConflictError even if the store fails.
	s.signalEpochChange()
}
