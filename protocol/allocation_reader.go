package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
)

// AllocationBytes is the size of the encoding of one Allocation.
const AllocationBytes = 30

// AllocationReader supplies the allocations of one shard, which need not fit in memory. It must be safe for concurrent use.
type AllocationReader interface {
	CountAllocations() int
	// ReadAllocations fills output with the allocations from firstIndex on.
	ReadAllocations(output []Allocation, firstIndex int) error
}

// CountAllocations implements AllocationReader.
func (a Allocations) CountAllocations() int { return len(a) }

// ReadAllocations implements AllocationReader.
func (a Allocations) ReadAllocations(output []Allocation, firstIndex int) error {
	copy(output, a[firstIndex:])
	return nil
}

// VisitAllocations calls visit for each allocation in order, until it fails. The argument is valid only during the call.
func VisitAllocations(reader AllocationReader, visit func(allocation *Allocation) error) error {
	count := reader.CountAllocations()
	buffer := make([]Allocation, min(count, 1<<14))
	for begin := 0; begin < count; begin += len(buffer) {
		batch := buffer[:min(len(buffer), count-begin)]
		if err := reader.ReadAllocations(batch, begin); err != nil {
			return err
		}
		for index := range batch {
			if err := visit(&batch[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

// AppendAllocationsPrefix appends to output what precedes the elements in the encoding of count Allocations.
func AppendAllocationsPrefix(output []byte, count int) []byte {
	return binary.AppendUvarint(tagAllocations.AppendEncoding(output), uint64(count))
}

// AppendEncoding appends the encoding of a to output.
func (a *Allocation) AppendEncoding(output []byte) []byte {
	return binary.BigEndian.AppendUint64(a.Address.AppendEncoding(output), a.Balance)
}

// AllocationsHasher computes the HashValue of Allocations from their elements.
type AllocationsHasher struct {
	hasher hash.Hash
	buffer []byte
}

// NewAllocationsHasher returns the hasher of a list of count allocations.
func NewAllocationsHasher(count int) *AllocationsHasher {
	return &AllocationsHasher{sha256.New(), AppendAllocationsPrefix(nil, count)}
}

// AddAllocation hashes the next element.
func (h *AllocationsHasher) AddAllocation(allocation *Allocation) {
	if h.buffer = allocation.AppendEncoding(h.buffer); len(h.buffer) >= 1<<14 {
		h.hasher.Write(h.buffer)
		h.buffer = h.buffer[:0]
	}
}

// ComputeHash must follow the last element.
func (h *AllocationsHasher) ComputeHash() Hash {
	h.hasher.Write(h.buffer)
	h.buffer = h.buffer[:0]
	return Hash(h.hasher.Sum(nil))
}
