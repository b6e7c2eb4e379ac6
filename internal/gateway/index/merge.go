package index

import (
	"math"
	"math/bits"
)

// contestant is the first unread entry of one run.
type contestant struct {
	key, ordinal uint64
	rank         uint64 // The run's index, plus exhaustedRank once the run has ended.
}

const exhaustedRank = 1 << 32

// computeSwapMask returns all ones if left is before right, and otherwise zero. Keys are hashes, so a branch on their
// order would be mispredicted every second time.
func computeSwapMask(left, right contestant) uint64 {
	_, borrow := bits.Sub64(left.rank, right.rank, 0)
	_, borrow = bits.Sub64(left.ordinal, right.ordinal, borrow)
	_, borrow = bits.Sub64(left.key, right.key, borrow)
	return -borrow
}

// orderContestants returns left and right in ascending order.
func orderContestants(left, right contestant) (winner, loser contestant) {
	mask := computeSwapMask(right, left)
	key, ordinal, rank := (left.key^right.key)&mask, (left.ordinal^right.ordinal)&mask, (left.rank^right.rank)&mask
	return contestant{left.key ^ key, left.ordinal ^ ordinal, left.rank ^ rank},
		contestant{right.key ^ key, right.ordinal ^ ordinal, right.rank ^ rank}
}

// mergeRuns writes the sorted union of several runs through a loser tree. unread holds the first entries of each, and
// is modified. readNext returns the following entries of one run, or none at its end.
func mergeRuns(unread [][]Entry, readNext func(runIndex int) ([]Entry, error), writer *runWriter) (err error) {
	runCount := len(unread)
	if runCount == 0 {
		return nil
	}
	readContestant := func(runIndex int) contestant {
		if len(unread[runIndex]) == 0 && err == nil {
			unread[runIndex], err = readNext(runIndex)
		}
		if len(unread[runIndex]) == 0 {
			return contestant{math.MaxUint64, math.MaxUint64, exhaustedRank + uint64(runIndex)}
		}
		return contestant{unread[runIndex][0].Key, unread[runIndex][0].Ordinal, uint64(runIndex)}
	}
	// The children of node n are 2n and 2n+1, and run i is the leaf runCount+i.
	winners, losers := make([]contestant, 2*runCount), make([]contestant, runCount)
	for runIndex := range runCount {
		winners[runCount+runIndex] = readContestant(runIndex)
	}
	for node := runCount - 1; node > 0; node-- {
		winners[node], losers[node] = orderContestants(winners[2*node], winners[2*node+1])
	}
	for winner := winners[1]; winner.rank < exhaustedRank && err == nil; {
		runIndex := int(winner.rank)
		err = writer.appendEntry(&unread[runIndex][0])
		unread[runIndex] = unread[runIndex][1:]
		winner = readContestant(runIndex)
		for node := (runCount + runIndex) / 2; node > 0; node /= 2 {
			winner, losers[node] = orderContestants(winner, losers[node])
		}
	}
	return err
}
