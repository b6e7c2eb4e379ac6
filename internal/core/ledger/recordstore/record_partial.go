package recordstore

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/nalora/nalora/protocol"
)

// A partial record omits the key hash and the link hash, and stands for an account without an extension. It is the blind, the entry
// hash, varints of the balance, the highest nonce and the counts of entries and payment keys, and the keys' hash unless they are none.

var errMalformedPartial = errors.New("partial record is truncated")

// AppendPartialRecords appends the partial records in recordMask of the page that starts at firstIndex.
func (s *Store) AppendPartialRecords(output []byte, firstIndex, recordMask uint32) []byte {
	for ; recordMask != 0; recordMask &= recordMask - 1 {
		stored := s.GetRecord(firstIndex + uint32(bits.TrailingZeros32(recordMask)))
		output = append(append(output, stored.Blind[:]...), stored.EntryHash[:]...)
		output = binary.AppendUvarint(binary.AppendUvarint(output, stored.Balance), stored.HighestNonce)
		output = binary.AppendUvarint(binary.AppendUvarint(output, stored.EntryCount), stored.PaymentKeys.Count)
		if stored.PaymentKeys.Count > 0 {
			output = append(output, stored.PaymentKeys.Hash[:]...)
		}
	}
	return output
}

// DecodePartialRecords applies a result of AppendPartialRecords at the start of encoded to earlier values of the same records, and
// returns the rest.
func (s *Store) DecodePartialRecords(encoded []byte, firstIndex, recordMask uint32) (rest []byte, err error) {
	const hashBytes = len(protocol.Hash{})
	if uint64(firstIndex)+uint64(bits.Len32(recordMask)) > uint64(s.Size) {
		return nil, errors.New("partial record is outside the state")
	}
	for rest = encoded; recordMask != 0; recordMask &= recordMask - 1 {
		index := firstIndex + uint32(bits.TrailingZeros32(recordMask))
		if len(rest) < len(Blind{})+hashBytes {
			return nil, errMalformedPartial
		}
		target := s.GetRecord(index)
		target.Blind, target.EntryHash, rest = Blind(rest), protocol.Hash(rest[len(Blind{}):]), rest[len(Blind{})+hashBytes:]
		target.Balance, rest = cutVarint(rest)
		target.HighestNonce, rest = cutVarint(rest)
		target.EntryCount, rest = cutVarint(rest)
		keys := &target.PaymentKeys
		switch keys.Count, rest = cutVarint(rest); {
		case rest == nil || (keys.Count > 0 && len(rest) < hashBytes):
			return nil, errMalformedPartial
		case keys.Count > 0:
			keys.Hash, rest = protocol.Hash(rest), rest[hashBytes:]
		default:
			keys.Hash = protocol.Hash{}
		}
		s.SetExtension(index, nil)
	}
	return rest, nil
}

// HasExtensions reports whether any record in recordMask of the page that starts at firstIndex has an extension.
func (s *Store) HasExtensions(firstIndex, recordMask uint32) bool {
	for ; recordMask != 0; recordMask &= recordMask - 1 {
		if s.GetRecord(firstIndex + uint32(bits.TrailingZeros32(recordMask))).Has(HasExtension) {
			return true
		}
	}
	return false
}
