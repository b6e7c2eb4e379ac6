package crosscheck

import (
	"time"

	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
)

// A source repeats a dropped slice under its newest header. If its registry changes in every block, that header is unconfirmed again. So
// one slice per source is held for up to retry.MaxTimeout, and buffered once its branch is confirmed.

// heldSlice is not verified.
type heldSlice struct {
	slice     *protocol.Slice
	expiresAt time.Time
}

// IsSliceAbandoned is IsAbandoned for a slice that the relay has received. It may keep a copy for Config.AddSlice.
func (c *Checker) IsSliceAbandoned(slice *protocol.Slice) bool {
	if !c.lacksConfirmation(&slice.Source) {
		return c.IsAbandoned(&slice.Source)
	}
	q := &c.branchQueries[slice.Source.Header.Shard]
	if !c.isHeldSliceUsable(q.held) {
		q.held = heldSlice{slice: new(*slice), expiresAt: c.tickedAt.Add(retry.MaxTimeout)}
	}
	if !c.isHeldSliceUsable(q.held) {
		return c.IsAbandoned(&slice.Source)
	}
	if q.header == nil { // The header of a proposal has priority.
		c.IsBranchUnconfirmed(&q.held.slice.Source)
	}
	return true
}

// isHeldSliceUsable reports whether held has not expired, and has the entry that follows the committed inbox.
func (c *Checker) isHeldSliceUsable(held heldSlice) bool {
	if !c.tickedAt.Before(held.expiresAt) {
		return false
	}
	slice := held.slice
	channel := &c.config.Chain.GetCommitted().Channels[slice.Source.Header.Shard]
	return slice.Source.Header.Epoch == channel.PeerEpoch && slice.FirstIndex <= channel.Inbox.Size &&
		channel.Inbox.Size-slice.FirstIndex < uint64(len(slice.Entries))
}

// bufferHeldSlice runs after a confirmation, which has discarded the buffer of source.
func (c *Checker) bufferHeldSlice(source protocol.ShardID) {
	held := &c.branchQueries[source].held
	if held.slice != nil && !c.lacksConfirmation(&held.slice.Source) && !c.IsAbandoned(&held.slice.Source) &&
		c.config.AddSlice(*held.slice) != nil {
		*held = heldSlice{}
	}
}
