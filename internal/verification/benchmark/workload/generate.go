package workload

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark"
)

const (
	maxGeneratedAmount = 100_000
	// balanceToAmountRatio keeps generated amounts small enough that senders rarely run out of funds.
	balanceToAmountRatio = 100_000
)

// Independent random streams of one seed. Wake i uses streamFirstWake+i.
const (
	streamRows = iota
	streamReads
	streamFirstWake
	streamKeys          = math.MaxUint64
	streamNewAccounts   = math.MaxUint64 - 1
	streamBalanceSample = math.MaxUint64 - 3
	streamRetries       = math.MaxUint64 - 4
	streamPhoneKinds    = math.MaxUint64 - 5
	streamPhones        = math.MaxUint64 - 2
)

// population draws accounts.
type population struct {
	*rand.Rand
	network           *benchmark.Network
	cumulativeWeights []float64 // Zipf weights of the firms.
}

func newPopulation(s *benchmark.Scenario, stream uint64) *population {
	p := &population{Rand: rand.New(rand.NewPCG(uint64(s.Seed), stream)), network: &s.Network}
	var sum float64
	for rank := 1; rank <= s.Network.Firms; rank++ {
		sum += math.Pow(float64(rank), -s.Load.ZipfExponent)
		p.cumulativeWeights = append(p.cumulativeWeights, sum)
	}
	return p
}

// drawAccount returns a firm with probability firmShare, and otherwise a wallet.
func (p *population) drawAccount(firmShare float64) uint32 {
	if firmCount := p.network.Firms; firmCount > 0 && p.Float64() < firmShare {
		return uint32(sort.SearchFloat64s(p.cumulativeWeights, p.Float64()*p.cumulativeWeights[firmCount-1]))
	}
	return p.drawWallet(p.IntN(p.network.Shards), math.MaxUint32)
}

// countAccountsBelow returns the number of account indexes of shard that are less than limit.
func countAccountsBelow(network *benchmark.Network, shard, limit int) int {
	return (limit - shard + network.Shards - 1) / network.Shards
}

// drawWallet returns a uniformly drawn wallet of shard other than excluded. A shard with fewer than two
// wallets yields any of its accounts.
func (p *population) drawWallet(shard int, excluded uint32) uint32 {
	shardCount := p.network.Shards
	first := countAccountsBelow(p.network, shard, p.network.Firms)
	end := countAccountsBelow(p.network, shard, p.network.GetAccountLimit(shard))
	if end-first < 2 {
		first = 0
	}
	for {
		if account := uint32((first+p.IntN(end-first))*shardCount + shard); account != excluded || end == 1 {
			return account
		}
	}
}

// listArrivals yields the offsets of a Poisson process in microseconds.
func (p *population) listArrivals(ratePerSecond float64, duration time.Duration) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for seconds := 0.0; ratePerSecond > 0; {
			seconds += p.ExpFloat64() / ratePerSecond
			if seconds >= duration.Seconds() || !yield(int64(seconds*1e6)) {
				return
			}
		}
	}
}

// matchesFilter reports whether filter is empty or contains one of shards.
func matchesFilter(filter []int, shards ...int) bool {
	return len(filter) == 0 || slices.ContainsFunc(shards, func(shard int) bool { return slices.Contains(filter, shard) })
}

// drawDestination returns the other shard of a transfer with a party on shard.
func (p *population) drawDestination(load *benchmark.Load, shard int) int {
	if shardCount := p.network.Shards; shardCount > 1 && p.Float64() < load.CrossShardShare {
		return (shard + 1 + p.IntN(shardCount-1)) % shardCount
	}
	return shard
}

// isKept reports whether the filters of load keep a transfer between the shards source and destination.
func isKept(load *benchmark.Load, source, destination int) bool {
	return matchesFilter(load.SenderShards, source) && matchesFilter(load.PartyShards, source, destination)
}

// newAccountSource draws what concerns the accounts outside the genesis.
type newAccountSource struct {
	*population
	counts []int // By shard.
}

func (n *newAccountSource) takeAccount(shard int) uint32 {
	n.counts[shard]++
	return uint32((countAccountsBelow(n.network, shard, n.network.Accounts)+n.counts[shard]-1)*n.network.Shards + shard)
}

// yieldForwardChain yields funding, whose recipient is new, and then the forwards of its credit. Each spends all that its sender has.
func (n *newAccountSource) yieldForwardChain(load *benchmark.Load, funding Row, yield func(Row) bool) bool {
	row := funding
	row.Amount += uint64(load.ForwardHops) * n.network.Fee
	for hop := 1; yield(row); hop++ {
		if hop > load.ForwardHops {
			return true
		}
		source := n.network.GetShard(row.Recipient)
		destination := n.drawDestination(load, source)
		if !isKept(load, source, destination) {
			return true
		}
		row = Row{OffsetMicros: row.OffsetMicros, Kind: KindForward, Sender: row.Recipient, Amount: row.Amount - n.network.Fee}
		if row.Recipient = n.drawWallet(destination, row.Sender); hop < load.ForwardHops {
			row.Recipient = n.takeAccount(destination)
		}
	}
	return false
}

// drawParties returns a sender and a recipient.
func (p *population) drawParties(load *benchmark.Load) (sender, recipient uint32) {
	sender = p.drawAccount(load.FirmShare)
	if recipient = p.drawWallet(p.drawDestination(load, p.network.GetShard(sender)), sender); p.Float64() >= load.FirmSenderShare {
		return recipient, sender
	}
	return sender, recipient
}

// drawSkewedParties is drawParties with the sender on the shard of region with the probability of its share. It draws again until that
// holds, which keeps the mix of firms, wallets and routes. A shard that cannot send, such as one without a firm, ends at the bound.
func (p *population) drawSkewedParties(load *benchmark.Load, region benchmark.HotRegion) (sender, recipient uint32) {
	const maxDrawsPerShard = 64
	if region.Share == 0 {
		return p.drawParties(load)
	}
	isHot := p.Float64() < region.Share
	for range maxDrawsPerShard * p.network.Shards {
		if sender, recipient = p.drawParties(load); (p.network.GetShard(sender) == region.Shard) == isHot {
			break
		}
	}
	return sender, recipient
}

// generateRows yields rows without nonces, which assignKeys adds.
func generateRows(s *benchmark.Scenario) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		network, load, random := &s.Network, &s.Load, newPopulation(s, streamRows)
		newAccounts := &newAccountSource{newPopulation(s, streamNewAccounts), make([]int, network.Shards)}
		maxAmount := min(maxGeneratedAmount, max(1, network.WalletBalance/balanceToAmountRatio))
		region, laterRegions := benchmark.HotRegion{}, load.HotRegions
		for offset := range random.listArrivals(load.Rate, s.Duration.Duration) {
			for len(laterRegions) > 0 && laterRegions[0].At.Microseconds() <= offset {
				region, laterRegions = laterRegions[0], laterRegions[1:]
			}
			sender, recipient := random.drawSkewedParties(load, region)
			paysHotAccount := load.HotAccountShare > 0 && random.Float64() < load.HotAccountShare && sender != uint32(load.HotAccount)
			if paysHotAccount {
				recipient = uint32(load.HotAccount)
			}
			shard := network.GetShard(recipient)
			if !isKept(load, network.GetShard(sender), shard) {
				continue
			}
			row := Row{OffsetMicros: offset, Sender: sender, Recipient: recipient, Amount: 1 + random.Uint64N(maxAmount)}
			if !paysHotAccount && newAccounts.Float64()*(1-load.HotAccountShare) < load.NewAccountShare {
				if row.Recipient = newAccounts.takeAccount(shard); !newAccounts.yieldForwardChain(load, row, yield) {
					return
				}
			} else if !yield(row) {
				return
			}
		}
	}
}

// addRetries follows each of rows by repeats of any of the newest retryWindow, so that load.retry_share of all are repeats.
func addRetries(s *benchmark.Scenario, rows iter.Seq[Row]) iter.Seq[Row] {
	const retryWindow = 1 << 18
	return func(yield func(Row) bool) {
		random, newest, count := newPopulation(s, streamRetries), make([]Row, retryWindow), 0
		for row := range rows {
			newest[count%retryWindow], count = row, count+1
			if !yield(row) {
				return
			}
			for random.Float64() < s.Load.RetryShare {
				retry := newest[random.IntN(min(count, retryWindow))]
				if retry.OffsetMicros, retry.Kind = row.OffsetMicros, KindRetry; !yield(retry) {
					return
				}
			}
		}
	}
}

// generateReads reads accounts as often as they take part in transfers, so that reads race with writes.
func generateReads(s *benchmark.Scenario) iter.Seq[Read] {
	return func(yield func(Read) bool) {
		random := newPopulation(s, streamReads)
		for offset := range random.listArrivals(s.Load.BalanceReadRate, s.Duration.Duration) {
			account := random.drawAccount(s.Load.FirmShare / 2)
			if !s.Network.IsLight(s.Network.GetShard(account)) && !yield(Read{OffsetMicros: offset, Account: account}) {
				return
			}
		}
	}
}

// WakeSpread is the period within which the wallets of one wake-up start.
const WakeSpread = time.Second

// Wallet is one wallet of a wake-up.
type Wallet struct {
	Read
	SleepEpochs int
}

// ListWallets returns the wallets of the scenario's wake-up at wakeIndex, in order of time.
func ListWallets(s *benchmark.Scenario, wakeIndex int) []Wallet {
	wake := &s.Wakes[wakeIndex]
	random := newPopulation(s, streamFirstWake+uint64(wakeIndex))
	wallets := make([]Wallet, wake.Wallets)
	for index := range wallets {
		offset := wake.At.Microseconds() + int64(index)*WakeSpread.Microseconds()/int64(wake.Wallets)
		wallets[index] = Wallet{
			Read{offset, random.drawAccount(0)}, wake.MinSleepEpochs + random.IntN(wake.MaxSleepEpochs-wake.MinSleepEpochs+1),
		}
	}
	return wallets
}
