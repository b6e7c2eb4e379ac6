package staking

import (
	"fmt"
	"slices"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

// RecordRestart records a restart order with view, whose block has height.
func (t *Transition) RecordRestart(view, height uint64) {
	if view > t.registry.RestartView {
		registry := t.modifyRegistry()
		registry.RestartView, registry.RestartHeight = view, height
	}
}

// applyRestartOrder takes an encoded ceremony.Order of any shard, and raises that shard's entry of Registry.ExecutedOrders.
func (t *Transition) applyRestartOrder(encoded []byte) error {
	order := new(ceremony.Order)
	if err := codec.Decode(encoded, order); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidNotice, err)
	}
	if !t.rules.ExecutesRestartOrders || order.Network != t.network || order.Shard >= protocol.MaxShards {
		return fmt.Errorf("%w: restart order for shard %d of %s, expected network %s and version %d or later", ErrInvalidNotice,
			order.Shard, order.Network, t.network, protocol.Version5)
	}
	if err := order.Counter.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidNotice, err)
	}
	view := order.Counter.GetView()
	if executed := t.registry.GetExecutedOrder(order.Shard); view <= executed.View {
		return fmt.Errorf("%w: the restart order of shard %d has view %d, expected more than %d",
			ErrStaleNotice, order.Shard, view, executed.View)
	}
	if err := order.VerifyApprovals(&t.registry.Union); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidNotice, err)
	}
	registry := t.modifyRegistry()
	missingCount := max(0, int(order.Shard)+1-len(registry.ExecutedOrders))
	registry.ExecutedOrders = slices.Concat(registry.ExecutedOrders, make([]protocol.ExecutedOrder, missingCount))
	registry.ExecutedOrders[order.Shard] = protocol.ExecutedOrder{View: view, Hash: protocol.HashValue(&order.Content),
		Epoch: order.Epoch, BlockHash: order.BlockHash}
	return nil
}
