package relay

import (
	"time"

	"github.com/nalora/nalora/protocol"
)

// completeness proves without the source's clock that a channel withholds nothing. A slice that acknowledges an entry of this shard
// has a header that is newer than that entry. If it also reaches the end of its outbox, nothing older is left in the channel.
type completeness struct {
	// completeAt is a time before which no entry was final that this shard has not credited, or zero.
	completeAt time.Time
	// markedSize is the size of the head's outbox for the source at markedAt.
	markedSize uint64
	markedAt   time.Time
}

// RecordFinalizedSlices takes the slices of a block that has just been committed.
func (r *Relay) RecordFinalizedSlices(now time.Time, finalized []protocol.Slice) {
	head := r.config.Chain.State().Head()
	for index := range finalized {
		slice := &finalized[index]
		channel := r.inbound[slice.Source.Header.Shard]
		if getEnd(slice).Index == slice.Channel.Channel.Outbox.Size && getAcknowledgement(slice) > channel.markedSize {
			channel.completeness = completeness{channel.markedAt, head.Channels[channel.source].Outbox.Size, now}
		}
	}
}
