package pool

import (
	"errors"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// inventoryInterval is the age of the oldest batch at which the members get an inventory, and the time between two.
	inventoryInterval = 500 * time.Millisecond
	// resendInterval is the least time between two resends to one member. A batch goes to the next upstream
	// after resendInterval if the shard has finalized a block meanwhile, and otherwise after stalledResendInterval.
	resendInterval        = time.Second
	stalledResendInterval = 4 * time.Second
	resendCheckInterval   = 100 * time.Millisecond
)

// sendInventory lets each member find the batches that it lost or never received. Most old batches are
// only queued, and sending them again would add load when the shard has least to spare.
func (p *Pool) sendInventory(now time.Time) {
	if len(p.batches) == 0 || now.Sub(peer.PickLatest(p.batches[0].sentAt, p.inventorySentAt)) < inventoryInterval {
		return
	}
	var inventory mempool.BatchInventory
	for _, outstanding := range p.batches {
		inventory.IDs = append(inventory.IDs, outstanding.id)
	}
	p.inventorySentAt = now
	p.broadcastPayload(codec.Encode(&inventory))
}

// ResendMissing sends member the outstanding batches in payload, which is its reply to an inventory.
func (p *Pool) ResendMissing(now time.Time, member peer.ID, payload []byte) error {
	if !slices.Contains(p.committee, member) {
		return errors.New("inventory from a node that is not in the committee")
	}
	var missing mempool.BatchInventory
	if err := codec.Decode(payload, &missing); err != nil {
		return err
	}
	if len(missing.IDs) == 0 {
		p.observeResignation(now, member)
		return nil
	}
	if now.Sub(p.resentAt[member]) < resendInterval {
		return nil
	}
	p.resentAt[member] = now
	for _, outstanding := range p.batches {
		if slices.Contains(missing.IDs, outstanding.id) {
			p.config.Network.Send(member, peer.TopicBatch, outstanding.payload)
		}
	}
	return nil
}

// releaseForwarded queues unresolved transactions for the next upstream, because an upstream forms its own
// batches and reports nothing.
func (p *Pool) releaseForwarded(now time.Time) {
	p.releaseBatches(func(outstanding *batch) bool {
		age := now.Sub(outstanding.sentAt)
		if age < resendInterval || (age < stalledResendInterval && !p.committedAt.After(outstanding.sentAt)) {
			return false
		}
		if outstanding.upstream == p.upstream {
			p.upstream = (p.upstream + 1) % len(p.config.Upstreams)
		}
		return true
	})
}
