package cli_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/node/validator"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/protocol"
)

var (
	ceremonyTrialCount = flag.Uint64("ceremony-trials", 1, "TestCeremonyTrials runs this many seeds")
	firstTrialSeed     = flag.Uint64("first-trial-seed", 1, "the seed of the first ceremony or data loss trial")
	trialEpochDuration = flag.Duration("trial-epoch-duration", 0, "the epoch duration of every trial; by default 3s and 24h in turn")
)

const (
	trialShardCount = 2
	// trialPayerCount is the number of concurrent payments for each pair of a source and a destination shard.
	trialPayerCount = 16
)

// ceremonyTrial is a network of real processes whose shard 0 loses its vote logs.
type ceremonyTrial struct {
	*terminal
	*devnet.Local
	random     *rand.Rand
	validators []*devnet.Node // Of shard 0, like the gateways.
	gateway    *devnet.Node
	secondTier *devnet.Node // It follows gateway, and no validator knows it.

	payees        [trialShardCount]*client.Account
	settledCounts [trialShardCount]atomic.Uint64 // By the payee's shard. Each payment is of 1 unit.
	// verifiedBalances holds, by the payee's shard, the highest balance that the client has verified.
	verifiedBalances [trialShardCount]atomic.Uint64
	// verifiedHashes holds, by height, the hashes of the headers of shard 0 that the client has verified.
	verifiedHashes sync.Map
}

// TestCeremonyTrials follows docs/operate/recovery.md with a single order, and checks that nothing verified is reverted.
func TestCeremonyTrials(t *testing.T) {
	t.Setenv(programVariable, "1")
	for index := range *ceremonyTrialCount {
		t.Run(strconv.FormatUint(*firstTrialSeed+index, 10), func(t *testing.T) {
			t.Parallel()
			trial := startCeremonyTrial(t, *firstTrialSeed+index)
			stopLoad := trial.startLoad()
			trial.sleepBetween(time.Second, 3*time.Second)
			trial.pauseAndKillShard()
			trial.restartWithoutVoteLogs()
			trial.holdCeremony()
			stopLoad()
			trial.checkNothingIsReverted()
		})
	}
}

func startCeremonyTrial(t *testing.T, seed uint64) *ceremonyTrial {
	t.Helper()
	c := &ceremonyTrial{terminal: newTerminal(t), random: rand.New(rand.NewPCG(seed, 0))}
	spec, err := devnet.NewLocalSpec(devnet.LocalOptions{
		ShardCount: trialShardCount, ValidatorsPerShard: []int{4, 4, 7}[seed%3], GatewaysPerShard: 2, Fee: 1,
		EpochDuration: cmp.Or(*trialEpochDuration, []time.Duration{3 * time.Second, 24 * time.Hour}[seed%2]),
	})
	require.NoError(t, err)
	supervisor := &devnet.Supervisor{OnCrash: func(_ *devnet.Process, err error) { t.Error(err) }}
	c.Local, err = devnet.StartLocal(t.Context(), c.joinPath("net"), spec, supervisor)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	c.validators = c.Network.ListNodes(devnet.RoleValidator)[:len(spec.Stakes)]
	gateways := c.Network.ListNodes(devnet.RoleGateway)
	c.gateway, c.secondTier = gateways[0], gateways[1]
	t.Cleanup(c.printLogsAfterFailure)
	c.moveGatewayToSecondTier()
	return c
}

func (c *ceremonyTrial) moveGatewayToSecondTier() {
	c.Supervisor.GetProcess(c.secondTier).Stop()
	id := c.secondTier.Keys.Node.PublicKey()
	for _, node := range c.Network.Nodes {
		node.Config.Seeds = slices.DeleteFunc(node.Config.Seeds, func(seed config.Peer) bool { return seed.NodeKey == id })
		if node != c.gateway {
			node.Config.Followers = slices.DeleteFunc(node.Config.Followers, func(follower protocol.PublicKey) bool {
				return follower == id || node == c.secondTier
			})
		}
		if node == c.secondTier {
			node.Config.Upstreams = []config.Peer{{NodeKey: c.gateway.Keys.Node.PublicKey(), Address: c.gateway.Config.Advertise}}
		}
		require.NoError(c.t, node.WriteConfig())
	}
	c.startNode(c.secondTier, devnet.StartOptions{})
	require.NoError(c.t, c.Supervisor.WaitUntilReady(c.t.Context(), []*devnet.Node{c.secondTier}))
}

// checkBalance expects that no verified balance of the payee on shard is below an earlier one. It ignores a failed request.
func (c *ceremonyTrial) checkBalance(ctx context.Context, shard protocol.ShardID) {
	if balance, err := c.payees[shard].GetBalance(ctx); err == nil {
		previous := c.verifiedBalances[shard].Swap(balance.Account.Balance)
		assert.GreaterOrEqual(c.t, balance.Account.Balance, previous, "the verified balance on shard %d has lost a payment", shard)
	}
}

func (c *ceremonyTrial) printLogsAfterFailure() {
	for _, node := range c.validators {
		if c.t.Failed() {
			log, err := os.ReadFile(node.LogPath)
			c.t.Logf("%s: %v\n%s", node.Name, err, log[max(0, len(log)-4096):])
		}
	}
}

func (c *ceremonyTrial) sleepBetween(minDuration, maxDuration time.Duration) {
	time.Sleep(minDuration + time.Duration(c.random.Int64N(int64(maxDuration-minDuration))))
}

// startLoad pays from each shard to each shard. stopLoad waits until every payment in progress has settled.
func (c *ceremonyTrial) startLoad() (stopLoad func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var workers sync.WaitGroup
	var isStopped atomic.Bool
	for destination := range protocol.ShardID(trialShardCount) {
		key := protocol.GeneratePrivateKey()
		address := protocol.NewAddress(destination, key.PublicKey())
		c.payees[destination] = c.Client.OpenAccount(client.AccountConfig{Address: address, Signer: client.NewKeySigner(key)})
		workers.Go(func() {
			for ; !isStopped.Load() && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				c.checkBalance(ctx, destination)
			}
		})
		for index := range trialShardCount * trialPayerCount {
			workers.Go(func() {
				for !isStopped.Load() {
					_, err := c.Faucet.Pay(ctx, protocol.ShardID(index%trialShardCount), address, 1)
					if c.t.Failed() || !assert.NoError(c.t, err) {
						return
					}
					c.settledCounts[destination].Add(1)
				}
			})
		}
	}
	workers.Go(func() {
		for ; !isStopped.Load() && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			if header, err := c.Client.GetHeader(ctx, 0); err == nil {
				first, _ := c.verifiedHashes.LoadOrStore(header.Height, protocol.HashValue(header))
				assert.Equal(c.t, first, protocol.HashValue(header), "two headers at height %d", header.Height)
			}
		}
	})
	c.t.Cleanup(workers.Wait)
	return func() {
		isStopped.Store(true)
		defer time.AfterFunc(waitTimeout, cancel).Stop()
		workers.Wait()
	}
}

// pauseAndKillShard pauses validators for long enough to nullify views, and then kills the nodes of the shard in random order.
// The second tier keeps running in half of the trials, and otherwise starts again at once.
func (c *ceremonyTrial) pauseAndKillShard() {
	for range 1 + c.random.IntN(3) {
		var paused []*devnet.Process
		for _, index := range c.random.Perm(len(c.validators))[:1+c.random.IntN(len(c.validators)/2+1)] {
			paused = append(paused, c.Supervisor.GetProcess(c.validators[index]))
			require.NoError(c.t, paused[len(paused)-1].Pause())
			c.sleepBetween(0, 20*time.Millisecond)
		}
		c.sleepBetween(100*time.Millisecond, 900*time.Millisecond)
		for _, process := range paused {
			require.NoError(c.t, process.Resume())
		}
		c.sleepBetween(0, 100*time.Millisecond)
	}
	nodes := append(slices.Clone(c.validators), c.gateway)
	if c.random.IntN(2) == 0 {
		nodes = append(nodes, c.secondTier)
		defer c.startNode(c.secondTier, devnet.StartOptions{})
	}
	maxGap := []time.Duration{2 * time.Millisecond, 30 * time.Millisecond, 400 * time.Millisecond}[c.random.IntN(3)]
	for _, index := range c.random.Perm(len(nodes)) {
		c.Supervisor.GetProcess(nodes[index]).Kill()
		c.sleepBetween(0, maxGap)
	}
}

// restartWithoutVoteLogs deletes the vote logs, or in one trial of four declares them restored.
func (c *ceremonyTrial) restartWithoutVoteLogs() {
	isRestored := c.random.IntN(4) == 0
	branchingCount := 0
	for _, node := range c.validators {
		if c.hasBranch(node) {
			branchingCount++
		}
		if !isRestored {
			require.NoError(c.t, os.RemoveAll(filepath.Join(node.Config.SignerDirectory, consensus.LogFileName)))
			require.NoError(c.t, os.RemoveAll(filepath.Join(node.Config.SignerDirectory, replica.MirrorDirectoryName)))
		}
		c.startNode(node, devnet.StartOptions{Restored: isRestored})
	}
	c.startNode(c.gateway, devnet.StartOptions{})
	c.t.Logf("is_restored=%t branching_validators=%d/%d", isRestored, branchingCount, len(c.validators))
}

func (c *ceremonyTrial) startNode(node *devnet.Node, options devnet.StartOptions) {
	_, err := c.Supervisor.Start(node, options)
	require.NoError(c.t, err)
}

func (c *ceremonyTrial) openChain(node *devnet.Node) *chain.Chain {
	opened, err := chain.OpenReadOnly(chain.Config{
		FS: vfs.Default, Directory: node.Config.DataDirectory, Genesis: c.Network.Genesis,
		LoadAllocations: func() (protocol.AllocationReader, error) { return c.Network.Spec.BuildAllocations(0), nil },
	})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { assert.NoError(c.t, opened.Close()) })
	return opened
}

// hasBranch reports whether the stopped node stores two unfinalized blocks at one height.
func (c *ceremonyTrial) hasBranch(node *devnet.Node) bool {
	stored, heights := c.openChain(node), map[uint64]bool{}
	hashes := stored.ListPendingHashes()
	for _, hash := range hashes {
		heights[stored.GetPendingBlock(hash).Header.Height] = true
	}
	return len(heights) < len(hashes)
}

// holdCeremony writes one order on a random validator, as soon as the guide allows it.
func (c *ceremonyTrial) holdCeremony() {
	c.waitUntil("all validators report vote_logs_lost and the same restart_block", func() bool {
		positions := map[string]bool{}
		for _, node := range c.validators {
			status, isRunning := c.readValidatorStatus(node.ConfigPath())
			if !isRunning || !slices.ContainsFunc(status.Conditions, func(condition health.Condition) bool {
				return condition.Code == health.CodeVoteLogsLost
			}) {
				return false
			}
			positions[fmt.Sprint(status.Epoch, status.NotarizedView, status.RestartBlock)] = true
		}
		return len(positions) == 1
	})
	c.runCommand("validator", "propose-restart", "--config", c.validators[c.random.IntN(len(c.validators))].ConfigPath())
	for index, key := range devnet.DeriveUnionKeys(c.Network.Spec.Seed)[:devnet.UnionThreshold] {
		path := c.joinPath(fmt.Sprintf("union-%d.key", index))
		require.NoError(c.t, keys.CreateFile(vfs.Default, path, key))
		c.runCommand("union", "approve-restart", "restart.json", "--key", path)
	}
	for _, index := range c.random.Perm(len(c.validators)) {
		c.Supervisor.GetProcess(c.validators[index]).Stop()
		c.startNode(c.validators[index], devnet.StartOptions{RestartOrder: c.joinPath("restart.json")})
		c.sleepBetween(0, 200*time.Millisecond)
	}
	startedAt, loggedAt := time.Now(), time.Now()
	for _, node := range c.validators {
		c.waitForStatus(node.ConfigPath(), node.Name+" has recovered", func(status validator.Status) bool {
			if time.Since(loggedAt) > waitTimeout/4 {
				loggedAt = time.Now()
				c.t.Logf("%s: %v", node.Name, status.Conditions)
			}
			return status.Phase == consensus.PhaseRecovered.String()
		})
	}
	c.t.Logf("recovery_seconds=%.1f", time.Since(startedAt).Seconds())
}

func (c *ceremonyTrial) checkNothingIsReverted() {
	var settledCount uint64
	for shard, payee := range c.payees {
		balance, err := payee.GetBalance(c.t.Context())
		require.NoError(c.t, err)
		require.Positive(c.t, balance.Account.Balance)
		require.Equal(c.t, c.settledCounts[shard].Load(), balance.Account.Balance, "the balance of the payee on shard %d", shard)
		require.GreaterOrEqual(c.t, balance.Account.Balance, c.verifiedBalances[shard].Load())
		settledCount += balance.Account.Balance
	}
	c.Supervisor.Close()
	otherShardPath := c.Network.ListNodes(devnet.RoleGateway)[2].ConfigPath()
	for _, node := range []*devnet.Node{c.gateway, c.secondTier, c.validators[c.random.IntN(len(c.validators))]} {
		output := c.runCommand("audit", "--network", c.Network.ClientConfigPath(), node.ConfigPath(), otherShardPath)
		require.Contains(c.t, output, "The audit passed.", node.Name)
	}
	stored, headerCount := c.openChain(c.gateway), 0
	for height, hash := range c.verifiedHashes.Range {
		header, err := stored.ReadHeader(height.(uint64))
		require.NoError(c.t, err)
		require.Equal(c.t, hash, protocol.HashValue(header), "the verified header at height %d", height)
		headerCount++
	}
	require.Positive(c.t, headerCount)
	c.t.Logf("settled_payments=%d verified_headers=%d", settledCount, headerCount)
}
