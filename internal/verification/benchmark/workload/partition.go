package workload

import (
	"math"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark"
)

const (
	// A cell is the unit of a partition: one of a shard's first firmCells firms, or one of walletCells parts of its other accounts.
	firmCells, walletCells = 256, 256
	cellsPerShard          = firmCells + walletCells
	// phoneWeight is the load's CPU time for a phone's row, in units of that for a batched one.
	phoneWeight = 20
	// weightPerProcess is the weight per second that one process sustains, given the cores.
	weightPerProcess = 200_000
	// waitingPhonesPerProcess keeps their sockets, one per watched gateway, within a limit of 20,000 open files.
	waitingPhonesPerProcess = 3500
)

// Share is the part of a Schedule that one load process executes.
type Share struct {
	Rows     []Row
	Reads    []Read
	Accounts []uint32 // The accounts whose final balance it reads, ascending.
}

// Partition assigns each account, with the transfers that it sends and its balance reads, to one load process.
type Partition struct {
	schedule *Schedule
	owners   []uint16 // By cell.
	// RowCount is the length of the schedule, and NamedAccounts has its senders and recipients.
	RowCount      int
	NamedAccounts AccountSet
}

// pool is a set of shards whose accounts share no load process with the other shards' accounts.
type pool struct {
	shards               []int
	weight, waitingCount int64
}

// census is what one pass over a schedule counts.
type census struct {
	weights       []int64 // By cell.
	rowCount      int
	namedAccounts AccountSet
	// pools has the shards whose own phones never wait for a planned stall, and then the others.
	pools [2]pool
}

func (s *Schedule) getCell(account uint32) int {
	if leader, isGrouped := s.groupLeaders[account]; isGrouped {
		account = leader
	}
	network := &s.scenario.Network
	firstCell, position := network.GetShard(account)*cellsPerShard, int(account/uint32(network.Shards))
	if int(account) < network.Firms && position < firmCells {
		return firstCell + position
	}
	return firstCell + firmCells + position%walletCells
}

func (s *Schedule) takeCensus() *census {
	network := &s.scenario.Network
	c := &census{weights: make([]int64, network.Shards*cellsPerShard)}
	stalls, waitingCounts, poolIndexes := make(
		[][]benchmark.Span,
		network.Shards,
	), make(
		[]int64,
		network.Shards,
	), make(
		[]int,
		network.Shards,
	)
	for shard := range stalls {
		stalls[shard] = s.scenario.ListPlannedStalls(shard)
	}
	isStalled := func(shard int, offsetMicros int64) bool {
		offset := time.Duration(offsetMicros) * time.Microsecond
		return slices.ContainsFunc(stalls[shard], func(stall benchmark.Span) bool { return stall.Begin <= offset && offset < stall.End })
	}
	for row := range s.listRowsForSenders(nil) {
		c.rowCount++
		c.namedAccounts.Add(row.Sender)
		c.namedAccounts.Add(row.Recipient)
		if !row.IsPhone {
			c.weights[s.getCell(row.Sender)]++
			continue
		}
		c.weights[s.getCell(row.Sender)] += phoneWeight
		if source := network.GetShard(row.Sender); isStalled(source, row.OffsetMicros) {
			waitingCounts[source]++
			poolIndexes[source] = 1
		} else if isStalled(network.GetShard(row.Recipient), row.OffsetMicros) {
			waitingCounts[source]++
		}
	}
	for shard, poolIndex := range poolIndexes {
		current := &c.pools[poolIndex]
		current.shards, current.waitingCount = append(current.shards, shard), current.waitingCount+waitingCounts[shard]
		for _, weight := range c.weights[shard*cellsPerShard:][:cellsPerShard] {
			current.weight += weight
		}
	}
	return c
}

// computeDemand returns the number of load processes that the pool needs.
func (p *pool) computeDemand(duration time.Duration) float64 {
	return max(float64(p.weight)/duration.Seconds()/weightPerProcess, float64(p.waitingCount)/waitingPhonesPerProcess)
}

// CountLoadProcesses returns load.processes, or else the number that the rate and the waiting phones need.
func (s *Schedule) CountLoadProcesses() (count int) {
	if s.scenario.Load.Processes > 0 {
		return s.scenario.Load.Processes
	}
	for _, current := range s.takeCensus().pools {
		count += int(math.Ceil(current.computeDemand(max(time.Second, s.scenario.Duration.Duration))))
	}
	return max(1, count)
}

// NewPartition divides the accounts among processCount load processes. Each gets about the same work, from as few shards as
// possible, so that its batches are large and it verifies few certificates. Shards whose phones will wait in a stall get
// processes of their own, so that those phones delay no other shard's.
func (s *Schedule) NewPartition(processCount int) *Partition {
	c := s.takeCensus()
	partition := &Partition{schedule: s, owners: make([]uint16, len(c.weights)), RowCount: c.rowCount, NamedAccounts: c.namedAccounts}
	running, stalled := &c.pools[0], &c.pools[1]
	if processCount == 1 || running.weight == 0 || stalled.weight == 0 {
		partition.assignCells(c, slices.Concat(running.shards, stalled.shards), running.weight+stalled.weight, 0, processCount)
		return partition
	}
	runningDemand := running.computeDemand(s.scenario.Duration.Duration)
	runningShare := runningDemand / (runningDemand + stalled.computeDemand(s.scenario.Duration.Duration))
	runningCount := min(int(math.Ceil(runningShare*float64(processCount))), processCount-1)
	partition.assignCells(c, running.shards, running.weight, 0, runningCount)
	partition.assignCells(c, stalled.shards, stalled.weight, runningCount, processCount-runningCount)
	return partition
}

func (p *Partition) assignCells(c *census, shards []int, totalWeight int64, firstProcess, processCount int) {
	var cumulativeWeight int64
	for _, shard := range shards {
		for cell := shard * cellsPerShard; cell < (shard+1)*cellsPerShard; cell++ {
			p.owners[cell] = uint16(firstProcess + int((cumulativeWeight+c.weights[cell]/2)*int64(processCount)/(totalWeight+1)))
			cumulativeWeight += c.weights[cell]
		}
	}
}

// GetOwner returns the index of the load process that acts for account.
func (p *Partition) GetOwner(account uint32) int { return int(p.owners[p.schedule.getCell(account)]) }

// BuildShare returns the work of the load process with the given index.
func (p *Partition) BuildShare(processIndex int) *Share {
	share := &Share{}
	isOwn := func(account uint32) bool { return p.GetOwner(account) == processIndex }
	for row := range p.schedule.listRowsForSenders(isOwn) {
		if isOwn(row.Sender) {
			share.Rows = append(share.Rows, row)
		}
	}
	for read := range p.schedule.ListReads() {
		if isOwn(read.Account) {
			share.Reads = append(share.Reads, read)
		}
	}
	share.Accounts = slices.DeleteFunc(p.ListAuditedAccounts(), func(account uint32) bool { return !isOwn(account) })
	return share
}
