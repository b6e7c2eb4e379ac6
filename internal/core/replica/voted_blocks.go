package replica

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// MirrorDirectoryName is the directory in the signer directory that holds the end of the block log.
const MirrorDirectoryName = "blocks"

const (
	// restoredHeightsPerTick keeps the event loop responsive while the mirror's blocks are executed.
	restoredHeightsPerTick = 64
	// restoreTimeout is the time without a new block after which those that the signer directory names count as missing.
	restoreTimeout = 10 * time.Second
)

// mirroredHistory is what the signer directory holds above the tip. After the loss of every data directory, it is the only copy of
// the newest blocks and certificates. A block waits for its parent, and a certificate for its epoch, whose committee verifies it.
type mirroredHistory struct {
	blocksByHash  map[protocol.Hash]*chain.MirroredBlock // Indexes Replica.votedBlocks.
	finalizations []*protocol.CertifiedHeader            // In order of height.
	notarizations []*protocol.Certificate                // In order of epoch and view.

	nextEpoch  uint64 // The highest certificates of earlier epochs have been applied.
	tipHeight  uint64
	advancedAt time.Time // When the tip last advanced, or a snapshot was being downloaded.
}

func (m *mirroredHistory) hasCertificates() bool {
	return len(m.finalizations)+len(m.notarizations) > 0
}

// restoreVotedBlocks loads the mirroredHistory. Format version 2 kept its blocks among the records of the vote log, whose other
// records it returns.
func (r *Replica) restoreVotedBlocks(records [][]byte) (signerRecords [][]byte, err error) {
	found, err := r.chain.OpenMirror(r.config.Chain.FS.PathJoin(r.config.SignerDirectory, MirrorDirectoryName))
	if err != nil {
		return nil, err
	}
	for index, record := range records {
		if consensus.IsSignerRecord(record) {
			signerRecords = append(signerRecords, record)
			continue
		}
		block, err := chain.NewMirroredBlock(record)
		if err != nil {
			return nil, fmt.Errorf("vote log record %d: %w", index, err)
		}
		found.Blocks = append(found.Blocks, block)
	}
	m := &r.fetcher.mirrored
	m.finalizations, m.notarizations = found.Finalizations, found.Notarizations
	m.blocksByHash = map[protocol.Hash]*chain.MirroredBlock{}
	for _, block := range found.Blocks {
		if m.blocksByHash[block.Hash] == nil {
			r.votedBlocks, m.blocksByHash[block.Hash] = append(r.votedBlocks, block), block
		}
	}
	slices.SortStableFunc(r.votedBlocks, func(first, second *chain.MirroredBlock) int {
		return cmp.Compare(first.Header.Height, second.Header.Height)
	})
	r.importVotedBlocks()
	if r.config.IsRestored && len(signerRecords) < len(records) { // The engine rewrites the vote log at once, without its blocks.
		for isPaused := true; isPaused && err == nil; {
			r.importVotedBlocks()
			isPaused, err = r.chain.IsFlushDue(), r.chain.Sync()
		}
	}
	return signerRecords, err
}

// applyMirroredHistory runs in every Tick.
func (r *Replica) applyMirroredHistory(now time.Time) {
	m := &r.fetcher.mirrored
	r.dropPassedFinalizations()
	r.finalizeMirroredBlocks(now, r.importVotedBlocks())
	r.dropPassedFinalizations()
	committed := r.chain.GetCommitted()
	if epoch := committed.Committee.Document.Epoch; epoch >= m.nextEpoch {
		m.nextEpoch = epoch + 1
		r.applyHighestCertificates(now, committed.Header.Network, &committed.Committee.Document)
	}
	if m.advancedAt.IsZero() || committed.Header.Height != m.tipHeight || r.syncer.IsSkippingBlocks() {
		m.tipHeight, m.advancedAt = committed.Header.Height, now
	}
}

func (r *Replica) dropPassedFinalizations() {
	for m := &r.fetcher.mirrored; len(m.finalizations) > 0 && m.finalizations[0].Header.Height <= r.chain.GetCommitted().Header.Height; {
		m.finalizations[0], m.finalizations = nil, m.finalizations[1:]
	}
}

// importVotedBlocks imports the next blocks whose parent is stored, and drops those that the chain has passed. It returns the
// highest height that it may have imported.
func (r *Replica) importVotedBlocks() (lastHeight uint64) {
	m, lastHeight := &r.fetcher.mirrored, uint64(math.MaxUint64)
	if len(m.finalizations) > 0 {
		lastHeight = m.finalizations[0].Header.Height + restoredHeightsPerTick
	}
	if len(r.votedBlocks) == 0 {
		return lastHeight
	}
	var waiting []*chain.MirroredBlock
	visitedCount, storedHeight := 0, r.chain.FindHighestStoredHeight()
	for _, voted := range r.votedBlocks {
		height := voted.Header.Height
		if height > min(lastHeight, storedHeight+1) {
			break
		}
		if visitedCount++; r.importMirroredBlock(voted) {
			storedHeight = max(storedHeight, height)
			delete(m.blocksByHash, voted.Hash)
		} else {
			waiting = append(waiting, voted)
		}
	}
	clear(r.votedBlocks[:visitedCount])
	r.votedBlocks = r.votedBlocks[visitedCount-len(waiting):]
	copy(r.votedBlocks, waiting)
	return lastHeight
}

// importMirroredBlock reports false if voted must go on waiting for an ancestor, or for the disk.
func (r *Replica) importMirroredBlock(voted *chain.MirroredBlock) (isDone bool) {
	committed, parentHash := r.chain.GetCommitted(), voted.Header.ParentHash
	if voted.Header.Height <= committed.Header.Height || r.chain.HasPendingBlock(voted.Hash) {
		return true
	}
	if r.chain.IsFlushDue() || (parentHash != committed.Hash && !r.chain.IsLinked(parentHash)) {
		return false
	}
	block := new(protocol.Block)
	return codec.Decode(voted.Encoded, block) != nil || r.fetcher.importOrphan(block, true)
}

// finalizeMirroredBlocks applies the highest finalization of the current epoch up to lastHeight whose block is stored.
func (r *Replica) finalizeMirroredBlocks(now time.Time, lastHeight uint64) {
	m, committed, selectedIndex := &r.fetcher.mirrored, r.chain.GetCommitted(), -1
	for index, certified := range m.finalizations {
		if certified.Header.Height > lastHeight {
			break
		}
		if certified.Header.Epoch == committed.Committee.Document.Epoch && r.chain.IsLinked(certified.Certificate.Vote.HeaderHash) {
			selectedIndex = index
		}
	}
	if selectedIndex < 0 {
		return
	}
	certified := m.finalizations[selectedIndex]
	err := certified.Verify(committed.Header.Network, &committed.Committee.Document)
	if err == nil {
		err = r.chain.Finalize(now, &certified.Certificate)
	}
	if errors.Is(err, store.ErrBufferFull) { // A later Tick repeats it.
		return
	} else if err != nil {
		r.config.Logger.Warn("cannot apply a finalization in the signer directory", "height", certified.Header.Height, "error", err)
	}
	m.finalizations = slices.Delete(m.finalizations, selectedIndex, selectedIndex+1)
	r.application.requestTick(now)
}

// applyHighestCertificates passes the highest valid finalization of the epoch of document to the engine, and the highest valid
// notarization to the chain. Their blocks may be missing.
func (r *Replica) applyHighestCertificates(now time.Time, network protocol.NetworkID, document *protocol.StakeDocument) {
	m := &r.fetcher.mirrored
	for _, certified := range slices.Backward(m.finalizations) {
		if certified.Header.Epoch == document.Epoch && certified.Verify(network, document) == nil {
			r.engine.AddWitnessedFinalization(now, &certified.Certificate, r.self)
			break
		}
	}
	for _, notarization := range slices.Backward(m.notarizations) {
		if notarization.Vote.Epoch != document.Epoch || notarization.Vote.Kind != protocol.VoteNotarize ||
			!r.chain.IsAboveTip(notarization) || notarization.Verify(network, document) != nil {
			continue
		}
		if r.chain.StoreNotarization(notarization) != nil {
			m.nextEpoch = document.Epoch // A later Tick repeats it.
			return
		}
		break
	}
	m.notarizations = slices.DeleteFunc(m.notarizations, func(notarization *protocol.Certificate) bool {
		return notarization.Vote.Epoch <= document.Epoch
	})
}

// lacksSignedBlocks reports whether the signer directory names blocks above the tip that no peer supplies.
func (r *Replica) lacksSignedBlocks(now time.Time, engine *consensus.Status) bool {
	m := &r.fetcher.mirrored
	isOverdue := !m.advancedAt.IsZero() && now.Sub(m.advancedAt) >= restoreTimeout
	return (m.hasCertificates() || r.engine.IsLogAhead()) && (engine.LacksCompleteLogs || isOverdue)
}
