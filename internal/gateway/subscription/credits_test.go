package subscription

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/protocol"
)

func TestEachRemainingWaiterGetsOneOutcomeAndNoneLeaks(t *testing.T) {
	const entryCount = 3
	rapid.Check(t, func(t *rapid.T) {
		var publisher Publisher
		watcher, channels := NewCreditWatcher(&publisher), make([]protocol.Channel, 1)
		credits := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Credit {
			return Credit{OutboxIndex: rapid.Uint64Range(0, entryCount-1).Draw(t, "outboxIndex")}
		}), 1, 4)
		watches := make([]*CreditWatch, 5)
		for index := range watches {
			watches[index] = NewCreditWatch(New(), credits.Draw(t, "credits"))
			watcher.AddWatch(watches[index], channels)
		}
		watches = rapid.Permutation(watches).Draw(t, "order")
		removedCount := rapid.IntRange(0, len(watches)).Draw(t, "removedCount")
		for _, watch := range watches[:removedCount] {
			watcher.RemoveWatch(watch)
		}
		watcher.ResolveReceipt(&Block{Receipts: make([]protocol.Receipt, 1)}, 0)
		channels[0].Inbox.Size = entryCount
		watcher.ResolveSkipped(channels)
		publisher.Publish()
		require.Empty(t, watcher.heads)
		for index, watch := range watches {
			outcomes := watch.waiters[0].Subscription.TakeOutcomes()
			if index < removedCount {
				require.Empty(t, outcomes)
				continue
			}
			require.Len(t, outcomes, len(watch.waiters))
			for _, outcome := range outcomes {
				require.Equal(t, watch.waiters[outcome.Index].credit.OutboxIndex == 0, outcome.Block != nil)
			}
		}
	})
}
