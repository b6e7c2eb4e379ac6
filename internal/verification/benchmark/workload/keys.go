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
	scenario *benchmark.Scenario
	senders  []senderCounts // By account index.
	// newestSenders holds, by shard, the senders of the newest keys, which no point counts yet.
	newestSenders [][]uint32
}

type senderCounts struct {
	nonceCount, keyCount, point uint32
	previous                    identity // Of the newest validly signed transfer.
}

// identity is the part of a Row that a retry or a conflict repeats.
type identity struct {
	nonce, keyPoint uint32
	isKeyed         bool
}

func assignKeys(s *benchmark.Scenario, rows iter.Seq[Row], isShardSelected []bool) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		random := newPopulation(s, streamKeys)
		assigner := keyAssigner{
			scenario: s, senders: make([]senderCounts, s.Network.Accounts), newestSenders: make([][]uint32, s.Network.Shards),
		}
		for row := range rows {
			isKeyed := !row.IsRepeat() && random.Float64() < s.Load.KeyedShare
			if isShardSelected[s.Network.GetShard(row.Sender)] {
				assigner.assignIdentity(&row, isKeyed)
			}
			if !yield(row) {
				return
			}
		}
	}
}

func (a *keyAssigner) assignIdentity(row *Row, isKeyed bool) {
	sender := &a.senders[row.Sender]
	assigned := sender.previous
	if !row.IsRepeat() {
		assigned = a.createIdentity(row, isKeyed)
	}
	if row.Kind != KindBadSignature {
		sender.previous = assigned
	}
	row.Nonce, row.KeyPoint, row.IsKeyed = assigned.nonce, assigned.keyPoint, assigned.isKeyed
}

func (a *keyAssigner) createIdentity(row *Row, isKeyed bool) identity {
	sender, network := &a.senders[row.Sender], &a.scenario.Network
	if !isKeyed {
		sender.nonceCount++
		return identity{nonce: sender.nonceCount}
	}
	sender.keyCount++
	drawn := identity{nonce: sender.keyCount, keyPoint: sender.point, isKeyed: true}
	if row.IsWellFormed() {
		newest := &a.newestSenders[network.GetShard(row.Sender)]
		*newest = append(*newest, row.Sender)
		if uint64(len(*newest)) > cmp.Or(network.RecentKeys, protocol.MaxRecentKeys)/pointLagDivisor {
			a.senders[(*newest)[0]].point++
			*newest = (*newest)[1:]
		}
	}
	return drawn
}
