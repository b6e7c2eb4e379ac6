package history

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// Shard is the merged view of one shard's nodes.
type Shard struct {
	Index int
	Nodes []*record.Node
	// Blocks has the earliest commit of each height that any node logged, by ascending height.
	Blocks     []record.Commit
	Committees []record.Committee // By ascending epoch.
	Credits    []record.Credit    // By ascending height.
	Channels   record.Channels    // After the highest block.
	// Periods divide the run, from the start to the end of the drain, by whether a quorum was connected.
	Periods []Period
	// Conditions divide the same time by what LIVENESS promises.
	Conditions []Condition
}

func (h *History) buildShard(index int) *Shard {
	shard := &Shard{Index: index}
	blocks := map[int64]record.Commit{}
	committees := map[int64]record.Committee{}
	creditReporters := map[int64]*record.Node{}
	for _, node := range h.Nodes {
		if node.Process.Shard != index {
			continue
		}
		shard.Nodes = append(shard.Nodes, node)
		for _, commit := range node.Commits {
			if earliest, isKnown := blocks[commit.Height]; !isKnown || commit.ObservedMicros < earliest.ObservedMicros {
				blocks[commit.Height] = commit
			}
		}
		for _, committee := range node.Committees {
			committees[committee.Epoch] = committee
		}
		for _, credit := range node.Credits {
			creditReporters[credit.Height] = cmp.Or(creditReporters[credit.Height], node)
			if creditReporters[credit.Height] == node {
				shard.Credits = append(shard.Credits, credit)
			}
		}
		if node.Channels.Height > shard.Channels.Height {
			shard.Channels = node.Channels
		}
	}
	shard.Blocks = slices.SortedFunc(maps.Values(blocks), func(a, b record.Commit) int { return cmp.Compare(a.Height, b.Height) })
	shard.Committees = slices.SortedFunc(maps.Values(committees), func(a, b record.Committee) int { return cmp.Compare(a.Epoch, b.Epoch) })
	slices.SortStableFunc(shard.Credits, func(a, b record.Credit) int { return cmp.Compare(a.Height, b.Height) })
	// A block is final no later than its descendants, even if the node that saw it first lost its log.
	for position := len(shard.Blocks) - 2; position >= 0; position-- {
		shard.Blocks[position].ObservedMicros = min(shard.Blocks[position].ObservedMicros, shard.Blocks[position+1].ObservedMicros)
	}
	shard.Periods = h.buildPeriods(shard)
	shard.Conditions = h.buildConditions(shard)
	return shard
}

// FindBlock returns the block at height, or nil if no node logged it.
func (s *Shard) FindBlock(height int64) *record.Commit {
	position, isFound := slices.BinarySearchFunc(s.Blocks, height, func(block record.Commit, height int64) int {
		return cmp.Compare(block.Height, height)
	})
	if !isFound {
		return nil
	}
	return &s.Blocks[position]
}

// SearchBlockTime returns the position in Blocks of the first block whose time is at least blockMicros.
func (s *Shard) SearchBlockTime(blockMicros int64) int {
	return sort.Search(len(s.Blocks), func(position int) bool { return s.Blocks[position].BlockMicros >= blockMicros })
}

// SearchCertification returns the position in Blocks of the first block that was certified after micros.
func (s *Shard) SearchCertification(micros int64) int {
	return sort.Search(len(s.Blocks), func(position int) bool { return s.Blocks[position].ObservedMicros > micros })
}

// FindClosingBlock returns the block that closed epoch, or nil if the logs hold no later epoch.
func (s *Shard) FindClosingBlock(epoch int64) *record.Commit {
	position := sort.Search(len(s.Blocks), func(position int) bool { return s.Blocks[position].Epoch > epoch })
	if position == 0 || position == len(s.Blocks) {
		return nil
	}
	return &s.Blocks[position-1]
}

// ListCertificationGaps returns the intervals without a new certificate while a quorum was connected.
func (s *Shard) ListCertificationGaps() (gaps []Interval) {
	for _, period := range s.Periods {
		if !period.HasQuorum {
			continue
		}
		previous := period.BeginMicros
		for _, block := range s.Blocks[s.SearchCertification(period.BeginMicros):s.SearchCertification(period.EndMicros)] {
			if block.ObservedMicros > previous {
				gaps = append(gaps, Interval{previous, block.ObservedMicros})
				previous = block.ObservedMicros
			}
		}
		gaps = append(gaps, Interval{previous, period.EndMicros})
	}
	return gaps
}
