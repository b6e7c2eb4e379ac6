package workload

import (
	"math"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark"
)

// The load's CPU time for each kind of work, in microseconds, on small virtual machines.
// A batch is one request with its packets and its responses.
const rowCost, batchCost, phoneCost, readCost = 15, 200, 1000, 200

// connectionCost is the weight of a long-lived connection, which the garbage collector scans. It also keeps a process below 12,000.
const connectionCost = 250

// waitingPhoneCost is the weight of a phone that waits for a planned stall. It leaves a process 3,500, whose sockets, one per watched
// gateway, stay within a limit of 20,000 open files.
const waitingPhoneCost = weightPerProcess / 3500

// The SDK's shortest intervals between two batches of one client to one shard.
const submissionInterval, creditInterval = 5 * time.Millisecond, 20 * time.Millisecond

// census is what one pass over a schedule counts.
type census struct {
	weights       []int64 // By cell: microseconds of CPU time per second, under the hot region that gives it the most.
	rowCount      int
	namedAccounts AccountSet
	// pools has the shards whose own phones never wait for a planned stall, and then the others.
	pools [2]pool
}

// cellTraffic counts the rows of one cell.
type cellTraffic struct {
	phoneCount, batchedCount, forwardCount int
	creditCounts                           []int // Of batchedCount, by destination.
}

// computeWeight returns the CPU time per second for traffic over seconds. It shares its client with sharingCount-1 equal cells.
func (t *cellTraffic) computeWeight(seconds, sharingCount float64) float64 {
	countBatches := func(rowCount int, interval time.Duration) float64 {
		return float64(rowCount) / (1 + float64(rowCount)*sharingCount/seconds*interval.Seconds())
	}
	batchCount := float64(t.forwardCount) + countBatches(t.batchedCount, submissionInterval)
	for _, count := range t.creditCounts {
		batchCount += countBatches(count, creditInterval)
	}
	return (float64(t.phoneCount*phoneCost+(t.batchedCount+t.forwardCount)*rowCost) + batchCount*batchCost) / seconds
}

// countShards returns the number of shards that the client of the batched rows contacts.
func (t *cellTraffic) countShards() int {
	shardCount := min(1, t.batchedCount)
	for _, count := range t.creditCounts {
		shardCount += min(1, count)
	}
	return shardCount
}

// closePeriod raises the weights to those of traffic, which covers length, and clears it.
func (c *census) closePeriod(s *benchmark.Scenario, traffic []cellTraffic, length time.Duration) {
	for cell := range traffic {
		sharingCount, connectionCount := float64(walletCells), 0
		if cell%cellsPerShard < firmCells && s.Load.FirmClients {
			sharingCount, connectionCount = 1, traffic[cell].countShards()*s.Network.GatewaysPerShard
		}
		weight := int64(math.Ceil(traffic[cell].computeWeight(max(1, length.Seconds()), sharingCount)))
		c.weights[cell] = max(c.weights[cell], weight+int64(connectionCount*connectionCost))
	}
	clear(traffic)
}

func (t *cellTraffic) addRow(row *Row, source, destination, shardCount int) {
	switch {
	case row.IsPhone:
		t.phoneCount++
	case row.Kind == KindForward:
		t.forwardCount++
	case source == destination:
		t.batchedCount++
	default:
		if t.batchedCount++; t.creditCounts == nil {
			t.creditCounts = make([]int, shardCount)
		}
		t.creditCounts[destination]++
	}
}

// takeCensus passes over the schedule only at its first call.
func (s *Schedule) takeCensus() *census {
	if s.census != nil {
		return s.census
	}
	network, regions := &s.scenario.Network, s.scenario.Load.HotRegions
	c := &census{weights: make([]int64, network.Shards*cellsPerShard)}
	traffic, waiting := make([]cellTraffic, len(c.weights)), newWaitingPhones(s.scenario)
	var periodBegin time.Duration
	var payer uint32 // Of the newest row that is not a forward.
	for row := range s.listRowsForSenders(nil) {
		for ; len(regions) > 0 && regions[0].At.Microseconds() <= row.OffsetMicros; regions = regions[1:] {
			c.closePeriod(s.scenario, traffic, regions[0].At.Duration-periodBegin)
			periodBegin = regions[0].At.Duration
		}
		if row.Kind != KindForward {
			payer = row.Sender
		} else if s.trace == nil {
			s.groupLeaders[row.Sender] = payer
		}
		c.rowCount++
		c.namedAccounts.Add(row.Sender)
		c.namedAccounts.Add(row.Recipient)
		cell, source, destination := s.getCell(row.Sender), network.GetShard(row.Sender), network.GetShard(row.Recipient)
		if traffic[cell].addRow(&row, source, destination, network.Shards); row.IsPhone {
			waiting.addPhone(cell, source, destination, time.Duration(row.OffsetMicros)*time.Microsecond)
		}
	}
	c.closePeriod(s.scenario, traffic, s.scenario.Duration.Duration-periodBegin)
	readCounts := make([]int, len(c.weights))
	for read := range s.ListReads() {
		readCounts[s.getCell(read.Account)]++
	}
	for cell, count := range readCounts {
		c.weights[cell] += int64(float64(count*readCost)/max(1, s.scenario.Duration.Seconds())) + waiting.counts[cell]*waitingPhoneCost
	}
	c.fillPools(waiting)
	s.census = c
	return c
}

// waitingPhones counts the phones that will wait for a planned stall.
type waitingPhones struct {
	stalls      [][]benchmark.Span
	counts      []int64 // By cell.
	poolIndexes []int   // By shard.
}

func newWaitingPhones(s *benchmark.Scenario) *waitingPhones {
	waiting := &waitingPhones{counts: make([]int64, s.Network.Shards*cellsPerShard), poolIndexes: make([]int, s.Network.Shards)}
	for shard := range s.Network.Shards {
		waiting.stalls = append(waiting.stalls, s.ListPlannedStalls(shard))
	}
	return waiting
}

// addPhone counts a phone of cell, which for a forward can be of another shard than source.
func (w *waitingPhones) addPhone(cell, source, destination int, offset time.Duration) {
	isActive := func(stall benchmark.Span) bool { return stall.Begin <= offset && offset < stall.End }
	isSourceStalled := slices.ContainsFunc(w.stalls[source], isActive)
	if isSourceStalled || slices.ContainsFunc(w.stalls[destination], isActive) {
		w.counts[cell]++
	}
	if isSourceStalled && source == cell/cellsPerShard {
		w.poolIndexes[source] = 1
	}
}

func (c *census) fillPools(waiting *waitingPhones) {
	for shard, poolIndex := range waiting.poolIndexes {
		current := &c.pools[poolIndex]
		current.shards = append(current.shards, shard)
		for _, weight := range c.weights[shard*cellsPerShard:][:cellsPerShard] {
			current.weight += weight
		}
	}
}
