package protocol

import (
	"unsafe"

	"github.com/nalora/nalora/protocol/signature"
)

// storedRecordBytes is the size of a transaction in a TransactionStorage, without its encoding.
const storedRecordBytes = int(unsafe.Sizeof(Transaction{}) + signature.HintBytes)

// TransactionStorage is reusable memory for decoded transactions. The zero value is empty.
//
// records, hints and encodings are parts of one allocation that the garbage collector does not scan. So every pointer in records must
// point into encodings, which stays alive with any record, and the parts must never change their bounds.
type TransactionStorage struct {
	records   []Transaction
	pointers  []*Transaction // To each of records.
	hints     []signature.Hint
	encodings []byte
}

// CountBytes returns the size of s.
func (s *TransactionStorage) CountBytes() int {
	return len(s.records)*storedRecordBytes + len(s.encodings)
}

// computeCapacity returns current if that is at least required. Otherwise it leaves room for a slightly larger batch.
func computeCapacity(current, required int) int {
	if required <= current {
		return current
	}
	return max(required+required/16, current+current/2)
}

// reserveCapacity replaces the memory of s unless it holds count transactions with encodings of byteCount.
func (s *TransactionStorage) reserveCapacity(count, byteCount int) {
	if count <= len(s.records) && byteCount <= len(s.encodings) {
		return
	}
	// The pointer to each part must hold a whole element, also for a malformed batch without transactions.
	count, byteCount = computeCapacity(len(s.records), max(1, count)), computeCapacity(len(s.encodings), byteCount)
	words := make([]uint64, (count*storedRecordBytes+byteCount)/8+1) // The last byte is spare, so no part starts at the end.
	next := unsafe.Pointer(&words[0])
	s.records, s.hints = takePart[Transaction](&next, count), takePart[signature.Hint](&next, count)
	s.encodings, s.pointers = takePart[byte](&next, byteCount), make([]*Transaction, count)
	for index := range s.pointers {
		s.pointers[index] = &s.records[index]
	}
}

// takePart returns count elements at *next, and advances that.
func takePart[Element any](next *unsafe.Pointer, count int) []Element {
	part := unsafe.Slice((*Element)(*next), count)
	*next = unsafe.Add(*next, count*int(unsafe.Sizeof(part[0])))
	return part
}
