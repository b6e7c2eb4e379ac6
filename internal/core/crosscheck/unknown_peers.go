package crosscheck

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	unknownMessagesPerSecond = 20
	maxUnknownPeers          = 16
)

// unknownPeers are the nodes that this one has forgotten, because they joined after the snapshot from which it was restored.
type unknownPeers struct {
	limiter *rate.Limiter
	heights map[peer.ID]uint64 // Of the verified header that each has shown.
}

// handleUnknownPeer takes a final header above the tip from any sender, while a survey is running.
func (c *Checker) handleUnknownPeer(now time.Time, from peer.ID, payload []byte) error {
	if c.evidence != nil || !c.survey.isActive(now) || !c.unknownPeers.limiter.AllowN(now, 1) {
		return nil
	}
	var received message
	if err := codec.Decode(payload, &received); err != nil {
		return err
	}
	shown := received.header
	switch {
	case shown == nil || c.isOfAbandonedEpoch(shown) || !c.config.Chain.IsAboveTip(&shown.Certificate):
	case shown.Header.Epoch <= c.getDocument().Epoch:
		isAhead, err := c.recordAheadHeader(now, from, shown)
		if _, isListed := c.unknownPeers.heights[from]; isAhead && (isListed || len(c.unknownPeers.heights) < maxUnknownPeers) {
			c.unknownPeers.heights[from] = shown.Header.Height
		}
		return err
	case received.isRequest:
		c.sendRequest(from) // The response holds the closing header of this node's epoch.
	}
	return nil
}
