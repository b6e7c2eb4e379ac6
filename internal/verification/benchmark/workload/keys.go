package workload

import (
	"cmp"
	"iter"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/protocol"
)

// pointLagDivisor sets how far a row's KeyPoint lags: by this fraction of the keys that its shard remembers. Receipts
// then confirm the point unless a quarter of those keys are pending, and it is stale only if three quarters overtake the row.
const pointLagDivisor = 4

// keyAssigner gives a share of the rows payment keys, and the others nonces. Their points are predicted, so that rows can be signed before
// the run: a point counts the sender's keys that have been scheduled for long enough to have executed.
type keyAssigner struct {
	scenario   *benchmark.Scenario
	isSelected func(sender uint32) bool
	counts     map[uint32]senderCounts
	// previous holds the identity of each sender's newest validly signed transfer. It is nil for generated rows, which repeat none.
	previous map[uint32]identity
	// newestSenders holds, by shard, the senders of the newest keys, which no point counts yet.
	newestSenders [][]uint32
}

type senderCounts struct{ nonceCount, keyCount, point uint32 }

// identity is the part of a Row that a retry or a conflict repeats.
type identity struct {
	nonce, keyPoint uint32
	isKeyed         bool
}

func assignKeys(s *benchmark.Scenario, rows iter.Seq[Row], isSelected func(sender uint32) bool) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		random := newPopulation(s, streamKeys)
		assigner := keyAssigner{
			scenario: s, isSelected: isSelected, counts: map[uint32]senderCounts{}, newestSenders: make([][]uint32, s.Network.Shards),
		}
		if s.Load.Trace != "" {
			assigner.previous = map[uint32]identity{}
		}
		for row := range rows {
			isKeyed := !row.IsRepeat() && random.Float64() < s.Load.KeyedShare
			if isSelected(row.Sender) {
				assigner.assignIdentity(&row, isKeyed)
			}
			if isKeyed && row.IsWellFormed() {
				assigner.advancePoints(row.Sender)
			}
			if !yield(row) {
				return
			}
		}
	}
}

func (a *keyAssigner) assignIdentity(row *Row, isKeyed bool) {
	assigned, counts := a.previous[row.Sender], a.counts[row.Sender]
	switch {
	case row.IsRepeat():
	case isKeyed:
		counts.keyCount++
		assigned = identity{nonce: counts.keyCount, keyPoint: counts.point, isKeyed: true}
	default:
		counts.nonceCount++
		assigned = identity{nonce: counts.nonceCount}
	}
	a.counts[row.Sender] = counts
	if row.Kind != KindBadSignature && a.previous != nil {
		a.previous[row.Sender] = assigned
	}
	row.Nonce, row.KeyPoint, row.IsKeyed = assigned.nonce, assigned.keyPoint, assigned.isKeyed
}

// advancePoints adds a key of sender to its shard's newest, and counts the one that this displaces in its own sender's point.
func (a *keyAssigner) advancePoints(sender uint32) {
	network := &a.scenario.Network
	newest := &a.newestSenders[network.GetShard(sender)]
	*newest = append(*newest, sender)
	if uint64(len(*newest)) <= cmp.Or(network.RecentKeys, protocol.MaxRecentKeys)/pointLagDivisor {
		return
	}
	if oldest := (*newest)[0]; a.isSelected(oldest) {
		counts := a.counts[oldest]
		counts.point++
		a.counts[oldest] = counts
	}
	*newest = (*newest)[1:]
}
