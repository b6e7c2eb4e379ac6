package staking

import (
	"fmt"
	"slices"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

// RecordRestart records the restart order of notice, whose block is parent.
func (t *Transition) RecordRestart(notice *protocol.Notice, parent *protocol.Header) {
	if notice.RestartView <= t.registry.RestartView {
		return
	}
	registry := t.modifyRegistry()
	registry.RestartView, registry.RestartHeight = notice.RestartView, parent.Height
	if t.rules.ExecutesRestartOrders {
		_ = t.addExecutedOrder(protocol.ExecutedOrder{
			Shard: parent.Shard, Epoch: parent.Epoch, View: notice.RestartView, Hash: *notice.RestartOrderHash,
		})
	}
}

// SettleOrders takes a credited slice. The header that closes an order's epoch does not count, because it can be the order's own
// block, certified again.
func (t *Transition) SettleOrders(slice *protocol.Slice) {
	source := &slice.Source
	if slice.FirstIndex+uint64(len(slice.Entries)) != slice.Channel.Channel.Outbox.Size {
		return
	}
	for index, order := range t.registry.ExecutedOrders {
		if !order.IsSettled && order.Shard == source.Header.Shard && order.View <= source.Certificate.Vote.View &&
			(!source.Header.IsClosing() || source.Header.Epoch > order.Epoch) {
			registry := t.modifyRegistry()
			registry.ExecutedOrders = slices.Clone(registry.ExecutedOrders)
			registry.ExecutedOrders[index].IsSettled = true
		}
	}
}

// applyRestartOrder takes an encoded ceremony.Order of any shard, and adds it to Registry.ExecutedOrders.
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
	if err := order.VerifyApprovals(&t.registry.Union); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidNotice, err)
	}
	return t.addExecutedOrder(protocol.ExecutedOrder{
		Shard: order.Shard, Epoch: order.Epoch, View: order.Counter.GetView(), Hash: protocol.HashValue(&order.Content),
	})
}

func (t *Transition) addExecutedOrder(order protocol.ExecutedOrder) error {
	if t.registry.FindExecutedOrder(order.Hash) != nil {
		return fmt.Errorf("%w: the restart order %s is already executed", ErrStaleNotice, order.Hash)
	}
	if len(t.registry.ExecutedOrders) >= protocol.MaxExecutedOrders {
		return fmt.Errorf("%w: the registry holds the maximum of %d restart orders", ErrInvalidNotice, protocol.MaxExecutedOrders)
	}
	registry := t.modifyRegistry()
	registry.ExecutedOrders = append(slices.Clip(registry.ExecutedOrders), order)
	return nil
}
