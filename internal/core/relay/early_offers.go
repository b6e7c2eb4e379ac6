package relay

import (
	"errors"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Bounds on the early offers of one sender, for all channels together.
const (
	maxEarlySlices = 32
	// maxEarlySliceBytes admits MaxCreditLimit entries and one more segment, all with the longest reference.
	maxEarlySliceBytes = 2 << 20
)

// earlyOffer is an unverified slice whose sender may have executed one block more than this validator.
type earlyOffer struct {
	sender    peer.ID
	slice     protocol.Slice
	byteCount int
}

// addOffer buffers slice, or keeps it until it connects. It then evicts only the sender's own earlier slices.
func (r *Relay) addOffer(sender peer.ID, slice protocol.Slice, committed, head *ledger.Version) error {
	if err := r.inbound[slice.Source.Header.Shard].add(slice, committed, head); !errors.Is(err, errGap) {
		return err
	}
	// The slice may never connect. A copy does not keep the rest of its message in memory.
	encoded := codec.Encode(&slice)
	if len(encoded) > maxEarlySliceBytes {
		return nil
	}
	added := earlyOffer{sender: sender, byteCount: len(encoded)}
	if err := codec.Decode(encoded, &added.slice); err != nil {
		return err
	}
	r.earlyOffers = append(r.earlyOffers, added)
	sliceCount, byteCount := 0, 0
	for index := len(r.earlyOffers) - 1; index >= 0; index-- {
		if offer := &r.earlyOffers[index]; offer.sender == sender {
			sliceCount, byteCount = sliceCount+1, byteCount+offer.byteCount
			if sliceCount > maxEarlySlices || byteCount > maxEarlySliceBytes {
				r.earlyOffers = slices.Delete(r.earlyOffers, index, index+1)
			}
		}
	}
	return nil
}

func (r *Relay) retryEarlyOffers(now time.Time, committed, head *ledger.Version) {
	r.earlyOffers = slices.DeleteFunc(r.earlyOffers, func(offer earlyOffer) bool {
		if r.invalidSenders.IsIgnored(now, offer.sender) {
			return true
		}
		err := r.inbound[offer.slice.Source.Header.Shard].add(offer.slice, committed, head)
		if err != nil && !errors.Is(err, errGap) {
			r.invalidSenders.AddPenalty(now, offer.sender)
		}
		return !errors.Is(err, errGap)
	})
}
