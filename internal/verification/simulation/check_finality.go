package simulation

import (
	"bytes"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// checkCommit compares what a process has committed with what all others have.
func (p *process) checkCommit(_ time.Time, results []*ledger.Result, tip *protocol.CertifiedHeader) {
	h, s := p.host, p.host.shard
	if p.isDead {
		return
	}
	s.logEvent("%s commits height %d in epoch %d, view %d", h, tip.Header.Height, tip.Header.Epoch, tip.Certificate.Vote.View)
	if len(results) == 0 {
		s.countEvent("snapshot installed")
	}
	for _, result := range results {
		if result.Version.Header.Height == uint64(len(s.history))+1 {
			s.appendBlock(result, tip)
		}
	}
	s.checkHeader(h, &tip.Header)
	s.checkThreshold(h, &tip.Certificate)
	s.checkClosingKeyIsKept(h, &tip.Header)
	s.checkRecentKeys(h, p.replica.Chain().State())
	state := p.replica.Chain().State()
	s.checkFirmState(h, state)
	s.checkReserve(h, state)
	holdings, supply := state.SumHoldings(), state.Head().Registry.ComputeSupply(&s.genesis.Shards[s.id])
	s.checkFact(TagExactlyOnce, holdings == supply, "%s accounts for %d of the supply %d", h, holdings, supply)
}

func (s *shard) checkHeader(h *host, header *protocol.Header) {
	s.checkFact(TagFinality, header.Height <= uint64(len(s.history)) && s.history[header.Height-1].Version.Header == *header,
		"%s has finalized a conflicting block at height %d", h, header.Height)
}

// checkClosingKeyIsKept requires that a member can still sign in an epoch whose closing block has no finalized
// successor, because a power loss may yet take the only copies of its certificate.
func (s *shard) checkClosingKeyIsKept(h *host, header *protocol.Header) {
	if !header.IsClosing() || header.Epoch < keys.KeyStepEpochs || header.Height != uint64(len(s.history)) {
		return
	}
	closed := s.committees[header.Epoch]
	if signer, err := keys.LoadSigner(h.disk.memory, signerDirectory); err == nil && slices.Contains(closed.Directory.NodeKeys, h.id) {
		s.checkFact(TagLiveness, signer.GetConsensusKey(&closed.Document) != nil,
			"%s has erased its key of epoch %d at the closing block", h, header.Epoch)
	}
}

// appendBlock extends the history by a block that is committed for the first time.
func (s *shard) appendBlock(result *ledger.Result, tip *protocol.CertifiedHeader) {
	header := &result.Version.Header
	s.checkFact(TagFinality, len(s.history) == 0 || header.ParentHash == s.getFinalizedVersion().Hash,
		"block %d of shard %d does not extend the finalized block before it", header.Height, s.id)
	latestTime := startTime.Add(s.Now() + s.plan.maxClockSkew + protocol.MaxClockDrift)
	isSmallestStep := len(s.history) > 0 && header.Time == s.getFinalizedVersion().Header.Time+1
	s.checkFact(TagFinality, isSmallestStep || !header.Time.Time().After(latestTime),
		"block %d of shard %d is %s ahead of what any clock allows", header.Height, s.id, header.Time.Time().Sub(latestTime))
	s.history = append(s.history, result)
	s.progress.committedAt = s.Now()
	if len(result.Receipts) > 0 || s.isFaultPeriod() {
		s.progress.targetHeight = header.Height
	}
	s.countEvent("block")
	s.applyReceipts(result)
	for index := range result.Version.Registry.Validators {
		if record := &result.Version.Registry.Validators[index]; record.IsEjected {
			ejected := s.hostsByID[record.NodeKey][0]
			s.checkFact(TagFinality, ejected.isFaulty(), "the honest validator %s is ejected", ejected)
		}
	}
	if header.IsClosing() {
		s.recordEpochChange(result.Version, tip)
	}
}

func (s *shard) recordEpochChange(closing *ledger.Version, tip *protocol.CertifiedHeader) {
	previous := s.getCommittee()
	s.recordLastStall(previous)
	s.recordCatchUps(previous)
	s.committees = append(s.committees, closing.Committee)
	s.countEvent("epoch change")
	if s.votes.hasBlockVote(viewKey{tip.Header.Epoch, tip.Certificate.Vote.ParentView}, closing.Hash) {
		s.countEvent("closing block proposed again")
	}
	if closing.Header.Time >= previous.Document.EndsAt.Add(2*s.plan.epochDuration) {
		s.countEvent("stall across several boundaries")
	}
	stayingCount := 0
	for _, id := range previous.Directory.NodeKeys {
		if left := s.hostsByID[id][0]; slices.Contains(closing.Committee.Directory.NodeKeys, id) {
			stayingCount++
			if left.getConsensusKey(previous.Document.Epoch) != left.getConsensusKey(previous.Document.Epoch+1) {
				s.countEvent("key step")
			}
		} else if left.isByzantine() {
			s.countEvent("ejected " + string(left.behavior))
		}
	}
	if stayingCount == 0 {
		s.countEvent("disjoint committee")
	}
}

// checkDurability checks that a restart has kept the certificates and the block behind the votes sent before.
func (p *process) checkDurability() {
	h, s, stored := p.host, p.host.shard, p.replica.Chain()
	tip := stored.Tip()
	var tipView uint64
	if tip != nil {
		s.checkHeader(h, &tip.Header)
		tipView = tip.Certificate.Vote.View
	}
	status := p.replica.GetStatus(h.getTime())
	storedEpoch := status.Epoch // The process continues from that epoch once it has executed the deferred blocks.
	if deferred := stored.GetDeferredTip(); deferred != nil && deferred.Header.IsClosing() {
		storedEpoch = deferred.Header.Epoch + 1
	} else if deferred != nil {
		storedEpoch = deferred.Header.Epoch
	}
	for _, vote := range h.newestVotes {
		if vote.View == 0 || vote.Epoch < storedEpoch || h.disk.wasDamaged {
			continue
		}
		s.checkFact(TagFinality, vote.Epoch == storedEpoch &&
			(status.Epoch < storedEpoch || vote.View <= uint64(status.View) || h.isRestartVote(&vote)),
			"%s voted in view %d of epoch %d, but restarts in view %d of epoch %d", h, vote.View, vote.Epoch, status.View, status.Epoch)
		if vote.Kind == protocol.VoteNotarize && (tip == nil || tip.Header.Epoch < vote.Epoch || tipView <= vote.ParentView) {
			isRestartTip := h.isRestartVote(&vote) && stored.GetCommitted().Hash == vote.HeaderHash
			s.checkFact(TagFinality, isRestartTip || stored.GetPendingBlock(vote.HeaderHash) != nil,
				"%s has lost the block that it voted for in view %d", h, vote.View)
			s.checkFact(TagFinality, isRestartTip || h.hasMirroredBlock(stored.GetPendingBlock(vote.HeaderHash)),
				"the signer directory of %s lacks the block that it voted for in view %d", h, vote.View)
		}
	}
}

// hasMirroredBlock reports whether block, which may be nil, would survive the loss of the data directory.
func (h *host) hasMirroredBlock(block *protocol.Block) bool {
	if block == nil {
		return false
	}
	encoded := codec.Encode(block)
	return slices.ContainsFunc(listFiles(h.disk.memory, mirrorDirectory), func(path string) bool {
		return bytes.Contains(readFile(h.disk.memory, path), encoded)
	})
}
