package workload

// Share is the part of a Schedule that one load process executes.
type Share struct {
	Rows     []Row
	Reads    []Read
	Accounts []uint32 // The accounts whose final balance it reads, ascending.
}

// Partition assigns each account, with the transfers that it sends and its balance reads, to one load process.
type Partition struct {
	schedule *Schedule
	owners   []uint16 // By account index.
	isNamed  []bool   // By account index: whether a row names it.
}

// NewPartition divides the accounts among processCount load processes. Each gets about the same number
// of rows, from as few shards as possible, so that its batches are large and it verifies few certificates.
// Wallets that send only from phones have no batches, and are spread evenly, so that all processes share a stalled shard's waiting phones.
func (s *Schedule) NewPartition(processCount int) *Partition {
	network := &s.scenario.Network
	rowCounts, isNamed := make([]uint32, network.Accounts), make([]bool, network.Accounts)
	isSpread := func(account int) bool { return s.scenario.Load.PhoneShare == 1 && account >= network.Firms }
	var totalCount, cumulativeCount uint64
	for row := range s.listRowsForShards(make([]bool, network.Shards)) {
		for int(row.Recipient) >= len(isNamed) { // It is a new account.
			rowCounts, isNamed = append(rowCounts, 0), append(isNamed, false)
		}
		if !isSpread(int(row.Sender)) {
			rowCounts[row.Sender]++
			totalCount++
		}
		isNamed[row.Sender], isNamed[row.Recipient] = true, true
	}
	accountCount := len(isNamed)
	partition := &Partition{schedule: s, owners: make([]uint16, accountCount), isNamed: isNamed}
	for shard := range network.Shards {
		for account := shard; account < accountCount; account += network.Shards {
			if isSpread(account) {
				partition.owners[account] = uint16(account / network.Shards % processCount)
				continue
			}
			midpoint := cumulativeCount + uint64(rowCounts[account])/2
			partition.owners[account] = uint16(midpoint * uint64(processCount) / (totalCount + 1))
			cumulativeCount += uint64(rowCounts[account])
		}
	}
	return partition
}

// GetOwner returns the index of the load process that acts for account.
func (p *Partition) GetOwner(account uint32) int { return int(p.owners[account]) }

// BuildShare returns the work of the load process with the given index.
func (p *Partition) BuildShare(processIndex int) *Share {
	share, network := &Share{}, &p.schedule.scenario.Network
	isOwnShard := make([]bool, network.Shards)
	for account, owner := range p.owners {
		if int(owner) == processIndex {
			isOwnShard[network.GetShard(uint32(account))] = true
		}
	}
	for row := range p.schedule.listRowsForShards(isOwnShard) {
		if isOwnShard[network.GetShard(row.Sender)] && p.GetOwner(row.Sender) == processIndex {
			share.Rows = append(share.Rows, row)
		}
	}
	for read := range p.schedule.ListReads() {
		if p.GetOwner(read.Account) == processIndex {
			share.Reads = append(share.Reads, read)
		}
	}
	for account, isNamed := range p.isNamed {
		if isNamed && p.GetOwner(uint32(account)) == processIndex {
			share.Accounts = append(share.Accounts, uint32(account))
		}
	}
	return share
}
