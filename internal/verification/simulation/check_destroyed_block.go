package simulation

import (
	"bytes"
	"slices"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Faults can combine to destroy every copy of a notarized block that no node's state includes: some of its holders lose their disks, and
// a bit flips in that record on the others. The block is or may be final, so no protocol may continue, and the promise's download
// time is unbounded. That shard then counts as stalled. The run continues, and every other check applies.

// recordHeaderBytes is the length and checksum that precede a stored block.
const recordHeaderBytes = 8

// votedBlock is a block that an honest validator has voted to notarize.
type votedBlock struct {
	vote           protocol.Vote
	height         uint64
	encoded        []byte
	damagedRecords [][]byte // Its records with their headers, after a bit has flipped in them.
}

func (p *process) recordVotedBlock(vote protocol.Vote) {
	s := p.host.shard
	if slices.ContainsFunc(s.votedBlocks, func(voted *votedBlock) bool { return voted.vote == vote }) {
		return
	}
	if block := p.replica.Chain().GetPendingBlock(vote.HeaderHash); block != nil {
		s.votedBlocks = append(s.votedBlocks, &votedBlock{vote: vote, height: block.Header.Height, encoded: codec.Encode(block)})
	}
}

// recordBlockDamage runs just before a bit flips at offset of content.
func (s *shard) recordBlockDamage(content []byte, offset int) {
	for _, voted := range s.votedBlocks {
		if begin, end := voted.findRecord(content); begin <= offset && offset < end {
			record := bytes.Clone(content[begin:end])
			record[offset-begin] ^= 1
			voted.damagedRecords = append(voted.damagedRecords, record)
		}
	}
}

// findRecord returns the range of the block's last record in content, which is empty if there is none.
func (v *votedBlock) findRecord(content []byte) (begin, end int) {
	if index := bytes.LastIndex(content, v.encoded); index >= recordHeaderBytes {
		return index - recordHeaderBytes, index + len(v.encoded)
	}
	return 0, 0
}

// isHeldBy reports whether h has an intact copy of the block in memory or in any file.
func (v *votedBlock) isHeldBy(h *host) bool {
	if h.process != nil && h.process.replica.Chain().HasPendingBlock(v.vote.HeaderHash) {
		return true
	}
	return slices.ContainsFunc(listFiles(h.disk.memory, "/"), func(path string) bool {
		content := readFile(h.disk.memory, path)
		begin, end := v.findRecord(content)
		isThisRecord := func(record []byte) bool { return bytes.Equal(record, content[begin:end]) }
		return begin < end && !slices.ContainsFunc(v.damagedRecords, isThisRecord)
	})
}

// isNotarized reports whether the signers of vote, with the faulty validators, are a quorum.
func (s *shard) isNotarized(vote protocol.Vote) bool {
	return slices.ContainsFunc(s.votes.votes[viewKey{vote.Epoch, vote.View}], func(signed *signedVote) bool {
		return signed.vote == vote && s.canFormCertificate(vote.Epoch, signed.signerMask)
	})
}

// hasHaltedAtDestroyedBlock reports whether a flipped bit has left no honest host with a copy of a notarized block or with a later state,
// and an honest member reports blocks_missing. Without that report, the stall violates LIVENESS.
func (s *shard) hasHaltedAtDestroyedBlock() bool {
	existsHonest := func(predicate func(h *host) bool) bool {
		return slices.ContainsFunc(s.hosts, func(h *host) bool { return h.shard == s && !h.isByzantine() && predicate(h) })
	}
	return slices.ContainsFunc(s.votedBlocks, func(voted *votedBlock) bool {
		mayHaveLaterState := func(h *host) bool {
			if h.process == nil { // It may have a checkpoint.
				return voted.height <= uint64(len(s.history))
			}
			return h.getHeight() >= voted.height
		}
		return len(voted.damagedRecords) > 0 && s.isNotarized(voted.vote) && !existsHonest(mayHaveLaterState) &&
			!existsHonest(voted.isHeldBy) && existsHonest(func(h *host) bool {
			return h.isHealthy() && s.isMember(h) && slices.Contains(h.listConditionCodes(), health.CodeBlocksMissing)
		})
	})
}

func (s *shard) detectDestroyedBlock() {
	if !s.isHalted() && s.hasHaltedAtDestroyedBlock() {
		s.countEvent("shard halted at a destroyed block")
		s.progress.blockedHeight = len(s.history) + 1
	}
}

// isHalted reports whether the shard has finalized nothing since a destroyed block was detected.
func (s *shard) isHalted() bool { return len(s.history) < s.progress.blockedHeight }
