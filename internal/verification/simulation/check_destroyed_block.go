package simulation

import (
	"bytes"
	"slices"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Faults can combine to destroy every copy of a notarized block: some of its signers lose their disks, and a bit flips in that record
// on the others. The block may be final, so no protocol may continue, and the promise's download time is unbounded.

// recordHeaderBytes is the length and checksum that precede a stored block.
const recordHeaderBytes = 8

// votedBlock is an unfinalized block that an honest validator has voted to notarize.
type votedBlock struct {
	hash           protocol.Hash
	block          *protocol.Block
	damagedRecords [][]byte // Its records with their headers, after a bit has flipped in them.
}

func (p *process) recordVotedBlock(hash protocol.Hash) {
	s := p.host.shard
	s.votedBlocks = slices.DeleteFunc(s.votedBlocks, func(voted *votedBlock) bool {
		return voted.block.Header.Height <= uint64(len(s.history))
	})
	if slices.ContainsFunc(s.votedBlocks, func(voted *votedBlock) bool { return voted.hash == hash }) {
		return
	}
	if block := p.replica.Chain().GetPendingBlock(hash); block != nil {
		s.votedBlocks = append(s.votedBlocks, &votedBlock{hash: hash, block: block})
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
	encoded := codec.Encode(v.block)
	if index := bytes.LastIndex(content, encoded); index >= recordHeaderBytes {
		return index - recordHeaderBytes, index + len(encoded)
	}
	return 0, 0
}

// isHeldBy reports whether h has an intact copy of the block in memory or in any file.
func (v *votedBlock) isHeldBy(h *host) bool {
	if h.process != nil && h.process.replica.Chain().HasPendingBlock(v.hash) {
		return true
	}
	return slices.ContainsFunc(listFiles(h.disk.memory, "/"), func(path string) bool {
		content := readFile(h.disk.memory, path)
		begin, end := v.findRecord(content)
		isThisRecord := func(record []byte) bool { return bytes.Equal(record, content[begin:end]) }
		return begin < end && !slices.ContainsFunc(v.damagedRecords, isThisRecord)
	})
}

// hasHaltedAtDestroyedBlock reports whether a flipped bit has left no honest host with a copy of an unfinalized block, and an honest
// member that has the block's notarization reports blocks_missing. Without that report, the stall violates LIVENESS.
func (s *shard) hasHaltedAtDestroyedBlock() bool {
	isHonest := func(h *host) bool { return h.shard == s && !h.isByzantine() }
	return slices.ContainsFunc(s.votedBlocks, func(voted *votedBlock) bool {
		if len(voted.damagedRecords) == 0 || voted.block.Header.Height <= uint64(len(s.history)) ||
			slices.ContainsFunc(s.hosts, func(h *host) bool { return isHonest(h) && voted.isHeldBy(h) }) {
			return false
		}
		return slices.ContainsFunc(s.validators, func(h *host) bool {
			return h.isHealthy() && s.isMember(h) && slices.Contains(h.listConditionCodes(), health.CodeBlocksMissing)
		})
	})
}
