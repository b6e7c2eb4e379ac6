package execution

import (
	"sync"

	"github.com/nalora/nalora/protocol"
)

// registries maps the hash of each registry in this process to it. It stands for a leaf that a slice would prove, and works only in
// the simulator.
var registries sync.Map

// HasAdopted reports whether the block of source follows the execution of an order of its shard with at least view.
func HasAdopted(source *protocol.CertifiedHeader, view uint64) bool {
	registry, isKnown := registries.Load(source.Header.RegistryHash)
	return source.Certificate.Vote.View >= view ||
		(isKnown && registry.(*protocol.Registry).GetExecutedOrder(source.Header.Shard).View >= view)
}

// IsBelowFloor reports whether the channel refuses the slices of source.
func (v *Version) IsBelowFloor(source *protocol.CertifiedHeader) bool {
	order, vote := v.Registry.GetExecutedOrder(source.Header.Shard), &source.Certificate.Vote
	return vote.Epoch >= order.Epoch && vote.HeaderHash != order.BlockHash && !HasAdopted(source, order.View)
}
