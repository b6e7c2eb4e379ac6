package replica

import (
	"errors"
	"time"

	"github.com/nalora/nalora/internal/chain"
	"github.com/nalora/nalora/internal/consensus"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
)

// application is the consensus.Application of a Replica.
type application struct {
	*Replica
	executedAt      time.Time // When the last proposal was executed.
	executedLeader  peer.ID   // Its leader, until the end of the Tick.
	executedView    uint64
	writeLatency    time.Duration
	loadedHash      protocol.Hash // Of the last header that LoadHeader returned.
	decodedPayload  []byte
	decodedProposal *proposal
	// finalization waits for a missing block.
	finalization       *protocol.Certificate
	finalizationSource peer.ID
	tickAt             time.Time // The earliest time at which a pending answer to the engine can change.
}

func (a *application) requestTick(at time.Time) { a.tickAt = peer.PickEarliest(a.tickAt, at) }

// GetTip implements consensus.Application.
func (a *application) GetTip() consensus.Tip {
	committed := a.chain.State().Committed()
	return consensus.Tip{Hash: committed.Hash, Certified: a.chain.Tip(), Committee: committed.Committee}
}

// IsValidator implements consensus.Application.
func (a *application) IsValidator(id peer.ID) bool { return a.isLocalValidator(id) }

// LoadHeader implements consensus.Application.
func (a *application) LoadHeader(now time.Time, hash protocol.Hash, source peer.ID) *protocol.Header {
	committed := a.chain.State().Committed()
	header := &committed.Header
	for ancestorHash := hash; ancestorHash != committed.Hash; {
		block := a.chain.GetPendingBlock(ancestorHash)
		if block == nil {
			a.requestTick(a.fetcher.requireBlock(now, ancestorHash, source))
			return nil
		}
		if ancestorHash == hash {
			header = &block.Header
		}
		ancestorHash = block.Header.ParentHash
	}
	a.loadedHash = hash
	return header
}

// Finalize implements consensus.Application.
func (a *application) Finalize(now time.Time, finalization *protocol.Certificate, source peer.ID) {
	a.finalization, a.finalizationSource = finalization, source
	a.retryFinalization(now)
}

func (a *application) retryFinalization(now time.Time) {
	if a.finalization == nil {
		return
	}
	err := a.chain.Finalize(now, a.finalization)
	if missing, isMissing := errors.AsType[*chain.MissingBlockError](err); isMissing {
		a.requestTick(a.fetcher.requireBlock(now, missing.Hash, a.finalizationSource))
		return
	}
	if err != nil {
		a.config.Logger.Error("cannot commit a finalized block", "view", a.finalization.Vote.View, "error", err)
	}
	a.finalization = nil
}

// CatchUp implements consensus.Application.
func (a *application) CatchUp(now time.Time, source peer.ID) { a.syncer.CatchUp(now, source) }

// ReportEvidence implements consensus.Application.
func (a *application) ReportEvidence(_ time.Time, evidence *protocol.Evidence) {
	a.config.Logger.Warn("observed conflicting votes", "epoch", evidence.First.Vote.Epoch, "view", evidence.First.Vote.View)
	a.notices.addOwn(protocol.Notice{Evidence: evidence})
}

// SyncBlocks implements consensus.Application.
func (a *application) SyncBlocks() error { return a.chain.Sync() }
