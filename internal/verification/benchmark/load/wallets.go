package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/testnet/latency"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// maxAwakeWalletsPerCore bounds the wallets that compete for one core. Beyond it they would wait for CPU
// so long that their own timeouts fired. A wallet's wait for a turn counts towards its latency.
const maxAwakeWalletsPerCore = 64

// WalletGroup is one wallet process's share of every wake-up. Each wallet has its own checkpoint, client
// and connections, and verifies everything itself.
type WalletGroup struct {
	Environment
	wakes [][]sleepingWallet
}

type sleepingWallet struct {
	workload.Wallet
	key      *protocol.PrivateKey
	document *protocol.StakeDocument // The last one that it trusted.
}

// NewWalletGroup prepares the wallets of the process at index, out of processCount. It obtains their
// checkpoints from the running network, and retries until ctx ends.
func NewWalletGroup(ctx context.Context, environment Environment, index, processCount int) (*WalletGroup, error) {
	group, network := &WalletGroup{Environment: environment}, &environment.Scenario.Network
	documents := make([][]*protocol.StakeDocument, network.Shards)
	for wakeIndex := range environment.Scenario.Wakes {
		wallets := workload.ListWallets(environment.Scenario, wakeIndex)
		// A process stays within few regions, so it needs the documents of few shards.
		slices.SortStableFunc(wallets, func(a, b workload.Wallet) int { return network.GetShard(a.Account) - network.GetShard(b.Account) })
		wallets = wallets[index*len(wallets)/processCount : (index+1)*len(wallets)/processCount]
		slices.SortStableFunc(wallets, func(a, b workload.Wallet) int { return cmp.Compare(a.OffsetMicros, b.OffsetMicros) })
		sleeping := make([]sleepingWallet, len(wallets))
		for position, wallet := range wallets {
			shard := network.GetShard(wallet.Account)
			epoch := network.HistoryEpochs - wallet.SleepEpochs
			if epoch >= len(documents[shard]) {
				lastEpoch := uint64(network.HistoryEpochs - environment.Scenario.Wakes[wakeIndex].MinSleepEpochs)
				gateway := environment.Network.Gateways[shard*network.GatewaysPerShard+index%network.GatewaysPerShard]
				if err := retryUntilDone(ctx, func() (err error) {
					documents[shard], err = environment.ExtendDocuments(ctx, gateway, documents[shard], lastEpoch)
					return err
				}); err != nil {
					return nil, fmt.Errorf("fetch the checkpoints of shard %d: %w", shard, err)
				}
			}
			key, _ := workload.DeriveAccount(environment.Scenario, wallet.Account)
			sleeping[position] = sleepingWallet{Wallet: wallet, key: key, document: documents[shard][epoch]}
		}
		group.wakes = append(group.wakes, sleeping)
	}
	return group, nil
}

// Run carries out every wake-up at its time.
func (g *WalletGroup) Run(ctx context.Context, clock record.Clock) []*record.Wake {
	records := make([]*record.Wake, len(g.wakes))
	var wakes sync.WaitGroup
	for wakeIndex := range g.wakes {
		wakes.Go(func() { records[wakeIndex] = g.runWake(ctx, clock, wakeIndex) })
	}
	wakes.Wait()
	return records
}

func (g *WalletGroup) runWake(ctx context.Context, clock record.Clock, wakeIndex int) *record.Wake {
	wallets := g.wakes[wakeIndex]
	result := &record.Wake{
		WakeIndex: wakeIndex, Reads: make([]record.BalanceRead, len(wallets)), Turns: make([]record.WalletTurn, len(wallets)),
		CoreCount: runtime.GOMAXPROCS(0), FailureCounts: map[string]int64{},
	}
	failures, mode := make([]error, len(wallets)), protocol.ChainHops
	if g.Scenario.Wakes[wakeIndex].Strict {
		mode = protocol.ChainStrict
	}
	network := g.selectGateways(func(int) []int { return g.Scenario.Wakes[wakeIndex].Gateways })
	var byteCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(maxAwakeWalletsPerCore * result.CoreCount)
	clock.WaitUntil(ctx, g.Scenario.Wakes[wakeIndex].At.Microseconds())
	startCPUMicros := measureProcessCPU()
	for index := range wallets {
		result.Reads[index] = newBalanceRead(wallets[index].Account, wallets[index].OffsetMicros)
		clock.WaitUntil(ctx, wallets[index].OffsetMicros)
		group.Go(func() error {
			result.Turns[index].QueueMicros = clock.Now() - wallets[index].OffsetMicros
			failures[index] = g.wakeWallet(ctx, clock, network, &wallets[index], mode, &byteCount, &result.Reads[index])
			return nil
		})
	}
	_ = group.Wait() // No task fails.
	result.CPUMicros = measureProcessCPU() - startCPUMicros
	result.TransferBytes = byteCount.Load()
	for _, err := range failures {
		if err != nil {
			result.FailureCounts[g.classifyFailure(err)]++
		}
	}
	return result
}

func (g *WalletGroup) wakeWallet(
	ctx context.Context, clock record.Clock, network *client.Network, wallet *sleepingWallet,
	mode protocol.ChainMode, byteCount *atomic.Int64, read *record.BalanceRead,
) error {
	countBytes := func(dial dialFunc) dialFunc {
		return func(ctx context.Context, gateway client.Gateway, address string) (net.Conn, error) {
			connection, err := dial(ctx, gateway, address)
			if err != nil {
				return nil, err
			}
			return &countingConnection{connection, byteCount}, nil
		}
	}
	homeShard := g.Scenario.Network.GetShard(wallet.Account)
	sdk, err := client.New(network, client.Options{
		Mode: mode, Checkpoints: &walletStore{&lightclient.Checkpoint{Network: g.Network.ID, Document: *wallet.document}},
		TLSConfig: g.authority.NewClientConfig(), DialGateway: countBytes(g.newDialer(homeShard, latency.Dialer{})),
		DialDatagrams: countBytes(g.newDatagramDialer(homeShard, latency.Dialer{})), DisableDatagrams: g.hasLyingGateways(),
	})
	if err != nil {
		return err
	}
	defer sdk.Close()
	return g.readBalance(ctx, sdk, wallet.key, clock, read)
}

func (g *WalletGroup) classifyFailure(err error) string {
	if conflict, isConflict := errors.AsType[*lightclient.ConflictError](err); isConflict && conflict.Evidence.Verify(g.Network.ID) == nil {
		return "halted_with_evidence"
	}
	if _, isStale := errors.AsType[*lightclient.StaleError](err); isStale {
		return "stale"
	}
	if errors.Is(err, lightclient.ErrUnconfirmed) {
		return "unconfirmed"
	}
	return "no_valid_answer"
}

// walletStore gives one wallet its checkpoint. The wallet never wakes twice, so nothing is saved.
type walletStore struct{ checkpoint *lightclient.Checkpoint }

func (s *walletStore) LoadCheckpoint(_ protocol.NetworkID, shard protocol.ShardID) (*lightclient.Checkpoint, error) {
	if shard != s.checkpoint.Document.Shard {
		return nil, nil
	}
	return s.checkpoint, nil
}

func (*walletStore) SaveCheckpoint(*lightclient.Checkpoint) error { return nil }

type countingConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

func (c *countingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.byteCount.Add(int64(count))
	return count, err
}

func (c *countingConnection) Write(buffer []byte) (int, error) {
	count, err := c.Conn.Write(buffer)
	c.byteCount.Add(int64(count))
	return count, err
}
