package replica

import (
	"time"

	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol/codec"
)

// HandOver makes the validator give up its duties before its process stops, and reports whether other members have taken them.
func (r *Replica) HandOver(now time.Time) (isDone bool) {
	r.isStopping = true
	r.updateResignation(now)
	return r.checker.IsHalted() || r.engine.HasHandedOver(now)
}

func (r *Replica) updateResignation(now time.Time) {
	committed := r.chain.State().Committed()
	isResigned := r.isStopping || r.config.Upgrades.IsLeftBehind(&committed.Committee.Document, committed.Registry)
	// A gateway knows only the leader of its newest block, and would keep sending its batches to this validator alone.
	if r.engine.SetResigned(now, isResigned) && r.syncer.GetLeader() == r.self {
		for _, gateway := range r.directory.ListFollowers() {
			r.config.Network.Send(gateway, peer.TopicBatch, codec.Encode(&mempool.BatchInventory{}))
		}
	}
}
