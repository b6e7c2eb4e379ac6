package pool

import (
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/internal/sdk/fairqueue"
)

// senderShare exists while its sender has entries in the pool.
type senderShare struct {
	key               [20]byte
	slotCount         int
	verifiedSlotCount int
	newestRequest     *subscription.Subscription // The last one that reserved an entry.
	flow              fairqueue.Flow             // The entries that wait for a batch.
}

type senderShares map[[20]byte]*senderShare

func (s senderShares) getSender(key [20]byte) *senderShare {
	sender := s[key]
	if sender == nil {
		sender = &senderShare{key: key}
		s[key] = sender
	}
	return sender
}

func (s senderShares) releaseSender(sender *senderShare) {
	if sender.slotCount == 0 {
		delete(s, sender.key)
	}
}
