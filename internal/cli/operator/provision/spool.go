package provision

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/protocol"
)

const (
	lineBytes = 8
	// spoolBufferBytes is what one shard's spool collects between two writes.
	spoolBufferBytes      = 64 << 10
	maxReportedDuplicates = 20
)

// allocationSpool keeps the allocations of one shard, and their lines in the input, in two temporary files.
type allocationSpool struct {
	genesis.AllocationsFile
	allocations, lines []byte // What is not yet written.
}

func newAllocationSpools(directory string, shardCount int) []*allocationSpool {
	spools := make([]*allocationSpool, shardCount)
	for shard := range spools {
		spools[shard] = &allocationSpool{AllocationsFile: genesis.AllocationsFile{Path: filepath.Join(directory, fmt.Sprint(shard))}}
	}
	return spools
}

func (s *allocationSpool) getLinesPath() string { return s.Path + ".lines" }

func (s *allocationSpool) appendAllocation(allocation *protocol.Allocation, line int) error {
	s.Count++
	s.allocations, s.lines = allocation.AppendEncoding(s.allocations), binary.BigEndian.AppendUint64(s.lines, uint64(line))
	if len(s.allocations) < spoolBufferBytes {
		return nil
	}
	return s.flushBuffers()
}

func (s *allocationSpool) flushBuffers() error {
	err := errors.Join(appendToFile(s.Path, s.allocations), appendToFile(s.getLinesPath(), s.lines))
	s.allocations, s.lines = s.allocations[:0], s.lines[:0]
	return err
}

func appendToFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		_, err = file.Write(data)
		err = errors.Join(err, file.Close())
	}
	return err
}

// checkDuplicates follows flushBuffers, and fails if an address has several allocations. It needs 8 bytes of memory for each.
func (s *allocationSpool) checkDuplicates() error {
	seed, hashes := maphash.MakeSeed(), make([]uint64, 0, s.Count)
	err := protocol.VisitAllocations(s, func(allocation *protocol.Allocation) error {
		hashes = append(hashes, maphash.Bytes(seed, allocation.Address.KeyHash[:]))
		return nil
	})
	slices.Sort(hashes)
	isRepeated := map[uint64]bool{}
	for position := 1; position < len(hashes) && len(isRepeated) < maxReportedDuplicates; position++ {
		if hashes[position] == hashes[position-1] {
			isRepeated[hashes[position]] = true
		}
	}
	if err != nil || len(isRepeated) == 0 {
		return err
	}
	return s.reportDuplicates(func(address *protocol.Address) bool { return isRepeated[maphash.Bytes(seed, address.KeyHash[:])] })
}

// reportDuplicates compares the addresses for which isCandidate holds.
func (s *allocationSpool) reportDuplicates(isCandidate func(*protocol.Address) bool) error {
	file, err := os.Open(s.getLinesPath())
	if err != nil {
		return err
	}
	defer file.Close()
	var failures []error
	lines, firstLines := bufio.NewReader(file), map[protocol.Address]uint64{}
	err = protocol.VisitAllocations(s, func(allocation *protocol.Allocation) error {
		var encoded [lineBytes]byte
		if _, err := io.ReadFull(lines, encoded[:]); err != nil || !isCandidate(&allocation.Address) {
			return err
		}
		line, firstLine := binary.BigEndian.Uint64(encoded[:]), firstLines[allocation.Address]
		if firstLines[allocation.Address] = cmp.Or(firstLine, line); firstLine != 0 && len(failures) < maxReportedDuplicates {
			failures = append(failures, fmt.Errorf("line %d: address %s is already on line %d", line, allocation.Address, firstLine))
		}
		return nil
	})
	return errors.Join(append(failures, err)...)
}
