package workload

import (
	"math"
	"slices"
)

const (
	// A cell is the unit of a partition: one of a shard's first firmCells firms, or one of walletCells parts of its other accounts.
	firmCells, walletCells = 256, 256
	cellsPerShard          = firmCells + walletCells
	// weightPerProcess is the CPU time per second that one process gets, in microseconds.
	weightPerProcess = 3_000_000
)

// Share is the part of a Schedule that one load process executes.
type Share struct {
	Rows           []Row
	Reads          []Read
	Accounts       []uint32 // The accounts whose final balance it reads, ascending.
	EstimatedCores float64  // That the work keeps busy.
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
	shards []int
	weight int64
}

func (s *Schedule) getCell(account uint32) int {
	network := &s.scenario.Network
	if s.trace != nil || int(account) >= network.Accounts {
		if leader, isGrouped := s.groupLeaders[account]; isGrouped {
			account = leader
		}
	}
	firstCell, position := network.GetShard(account)*cellsPerShard, int(account/uint32(network.Shards))
	if int(account) < network.Firms && position < firmCells {
		return firstCell + position
	}
	return firstCell + firmCells + position%walletCells
}

// CountLoadProcesses returns load.processes, or else the number that the rate and the waiting phones need.
func (s *Schedule) CountLoadProcesses() (count int) {
	if s.scenario.Load.Processes > 0 {
		return s.scenario.Load.Processes
	}
	for _, current := range s.takeCensus().pools {
		count += int(math.Ceil(float64(current.weight) / weightPerProcess))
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
	runningShare := float64(running.weight) / float64(running.weight+stalled.weight)
	runningCount := min(int(math.Ceil(runningShare*float64(processCount))), processCount-1)
	partition.assignCells(c, running.shards, running.weight, 0, runningCount)
	partition.assignCells(c, stalled.shards, stalled.weight, runningCount, processCount-runningCount)
	return partition
}

// assignCells gives each process consecutive cells with an equal part of the weight that the earlier ones have left, so that a firm
// with more than one process's part leaves no process idle.
func (p *Partition) assignCells(c *census, shards []int, remainingWeight int64, process, remainingCount int) {
	var ownWeight int64
	for _, shard := range shards {
		for cell := shard * cellsPerShard; cell < (shard+1)*cellsPerShard; cell++ {
			weight := c.weights[cell]
			if remainingCount > 1 && ownWeight > 0 && (ownWeight+weight/2)*int64(remainingCount) > remainingWeight {
				process, remainingCount, remainingWeight, ownWeight = process+1, remainingCount-1, remainingWeight-ownWeight, 0
			}
			p.owners[cell], ownWeight = uint16(process), ownWeight+weight
		}
	}
}

// GetOwner returns the index of the load process that acts for account.
func (p *Partition) GetOwner(account uint32) int { return int(p.owners[p.schedule.getCell(account)]) }

// BuildShare returns the work of the load process with the given index.
func (p *Partition) BuildShare(processIndex int) *Share {
	share := &Share{}
	for cell, weight := range p.schedule.takeCensus().weights {
		if int(p.owners[cell]) == processIndex {
			share.EstimatedCores += float64(weight) / 1e6
		}
	}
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
