package protocol

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/nalora/nalora/protocol/codec"
)

var tagReserve = codec.Tag{Domain: "RV", Version: 1}

// The offsets of the fields of a Reserve.
const (
	reserveAmountOffset   = 4
	reserveLegCountOffset = reserveAmountOffset + 8
	reserveSlotsOffset    = reserveLegCountOffset + 8
)

// Reserve sums up one payer's authorizations: a tag, the held amount and the number of captured legs in 8 bytes each, and the
// ascending slots of the open authorizations in 4 bytes each. Its methods use that encoding in place, because it has up to 16 KiB.
// It is empty until the payer's first authorization.
type Reserve []byte

// GetHeldAmount returns the sum of Authorization.GetHeldAmount.
func (r Reserve) GetHeldAmount() uint64 { return r.readField(reserveAmountOffset) }

// CountLegs returns the number of legs that captures have taken from the payer.
func (r Reserve) CountLegs() uint64 { return r.readField(reserveLegCountOffset) }

func (r Reserve) readField(offset int) uint64 {
	if len(r) < reserveSlotsOffset {
		return 0
	}
	return binary.BigEndian.Uint64(r[offset:])
}

// CountSlots returns the number of open authorizations.
func (r Reserve) CountSlots() int { return max(0, len(r)-reserveSlotsOffset) / 4 }

// GetSlot returns the slot at position, which must be below CountSlots.
func (r Reserve) GetSlot(position int) uint32 {
	return binary.BigEndian.Uint32(r[reserveSlotsOffset+4*position:])
}

// FindPosition returns the number of slots below slot.
func (r Reserve) FindPosition(slot uint32) int {
	return sort.Search(r.CountSlots(), func(position int) bool { return r.GetSlot(position) >= slot })
}

// InsertSlot adds an authorization that holds amount.
func (r *Reserve) InsertSlot(slot uint32, amount uint64) {
	if len(*r) == 0 {
		*r = tagReserve.AppendEncoding(make([]byte, 0, reserveSlotsOffset+4))[:reserveSlotsOffset]
	}
	*r = slices.Insert(*r, reserveSlotsOffset+4*r.FindPosition(slot), binary.BigEndian.AppendUint32(make([]byte, 0, 4), slot)...)
	binary.BigEndian.PutUint64((*r)[reserveAmountOffset:], r.GetHeldAmount()+amount)
}

// RemoveSlot removes a slot that r has.
func (r *Reserve) RemoveSlot(slot uint32) {
	offset := reserveSlotsOffset + 4*r.FindPosition(slot)
	*r = slices.Delete(*r, offset, offset+4)
}

// SubtractAmount lowers GetHeldAmount.
func (r Reserve) SubtractAmount(amount uint64) {
	binary.BigEndian.PutUint64(r[reserveAmountOffset:], r.GetHeldAmount()-amount)
}

// AddLeg counts one leg, and returns the nonce of its receipts.
func (r Reserve) AddLeg() (nonce uint64) {
	binary.BigEndian.PutUint64(r[reserveLegCountOffset:], r.CountLegs()+1)
	return CaptureNonceBase + r.CountLegs()
}
