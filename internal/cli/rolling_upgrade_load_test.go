package cli_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// The accounts of each shard, of which the first is the faucet's and the second submits resolutions.
const (
	pledgeAccount        = 2
	firstLoadAccount     = 3
	loadAccountsPerShard = 4
)

const (
	transferInterval = 5 * time.Millisecond
	maxTransferWait  = 3 * time.Second
	probeInterval    = 10 * time.Millisecond
	// ordinaryProbeTime is what a sleep of probeInterval and one durable write may take on a machine that is not starved.
	ordinaryProbeTime = 50 * time.Millisecond
	// maxStarvationCredit bounds what is subtracted from one wait, because the nodes themselves can starve the probe.
	maxStarvationCredit = time.Second
)

type timeSpan struct{ start, end time.Time }

func (s timeSpan) computeOverlap(other timeSpan) time.Duration {
	return max(0, min(s.end.Sub(s.start), s.end.Sub(other.start), other.end.Sub(s.start), other.end.Sub(other.start)))
}

type loadTransfer struct {
	timeSpan          // From its scheduled time to its verified result.
	sender, recipient *client.Account
	done              chan struct{}
	err               error
}

// upgradeLoad is an open-loop load of transfers, a third of them across shards, with one client for each shard.
type upgradeLoad struct {
	t        *testing.T
	network  *upgradeNetwork
	accounts []*client.Account // Account i is on shard i modulo upgradeShardCount.
	stop     context.CancelFunc
	tasks    sync.WaitGroup

	mutex     sync.Mutex
	transfers []*loadTransfer
	// starvations are the spans in which the machine itself, and no node, kept the probe waiting.
	starvations          []timeSpan
	stallStart, stallEnd time.Time // Of stalledShard.
}

func startUpgradeLoad(t *testing.T, network *upgradeNetwork) *upgradeLoad {
	load := &upgradeLoad{t: t, network: network, accounts: make([]*client.Account, upgradeShardCount*loadAccountsPerShard)}
	for shard := range protocol.ShardID(upgradeShardCount) {
		connection, err := client.New(network.local.Client.GetNetwork(), client.Options{})
		require.NoError(t, err)
		t.Cleanup(connection.Close)
		require.NoError(t, connection.Prepare(t.Context(), 0, 1, 2))
		for index := range loadAccountsPerShard {
			load.accounts[index*upgradeShardCount+int(shard)] = network.openAccount(connection, shard, firstLoadAccount+index)
		}
	}
	probeFile, err := os.Create(network.joinPath("probe"))
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	load.stop = stop
	load.tasks.Go(func() { load.sendTransfers(ctx) })
	load.tasks.Go(func() { load.probeMachine(ctx, probeFile) })
	t.Cleanup(load.tasks.Wait)
	return load
}

func (l *upgradeLoad) sendTransfers(ctx context.Context) {
	random := rand.New(rand.NewPCG(1, 1))
	for scheduledAt := time.Now(); ctx.Err() == nil; scheduledAt = scheduledAt.Add(transferInterval) {
		time.Sleep(time.Until(scheduledAt))
		senderIndex := random.IntN(len(l.accounts))
		recipientIndex := senderIndex + upgradeShardCount
		if random.IntN(3) == 0 {
			recipientIndex += 1 + random.IntN(upgradeShardCount-1)
		}
		transfer := &loadTransfer{
			timeSpan: timeSpan{start: scheduledAt}, done: make(chan struct{}),
			sender: l.accounts[senderIndex], recipient: l.accounts[recipientIndex%len(l.accounts)],
		}
		l.mutex.Lock()
		l.transfers = append(l.transfers, transfer)
		l.mutex.Unlock()
		go transfer.settle(l.t.Context())
	}
}

func (r *loadTransfer) settle(ctx context.Context) {
	defer close(r.done)
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	result, err := r.sender.Pay(ctx, client.Payment{Recipient: r.recipient.GetAddress(), Amount: 10})
	if r.end, r.err = time.Now(), err; err == nil && result.Status != client.StatusSettled {
		r.err = fmt.Errorf("the status is %s, expected %s", result.Status, client.StatusSettled)
	}
}

// probeMachine needs the cores and the disk as a validator does, and depends on no node.
func (l *upgradeLoad) probeMachine(ctx context.Context, file *os.File) {
	defer file.Close()
	for ctx.Err() == nil {
		expectedEnd := time.Now().Add(ordinaryProbeTime)
		time.Sleep(probeInterval)
		_, err := file.WriteAt([]byte{1}, 0)
		assert.NoError(l.t, err)
		assert.NoError(l.t, file.Sync())
		if now := time.Now(); now.After(expectedEnd) {
			l.starvations = append(l.starvations, timeSpan{expectedEnd, now})
		}
	}
}

func (l *upgradeLoad) waitForEarlierTransfers() {
	l.mutex.Lock()
	transfers := l.transfers
	l.mutex.Unlock()
	for _, transfer := range transfers {
		<-transfer.done
		require.NoError(l.t, transfer.err)
	}
}

// stopAndCheck requires that every transfer has settled once, and those between running shards in time. A transfer's wait does
// not include up to maxStarvationCredit of starvations, which are none unless other programs saturate it.
func (l *upgradeLoad) stopAndCheck() {
	l.stop()
	l.tasks.Wait()
	l.waitForEarlierTransfers()
	changes, waitsByKind := map[*client.Account]int64{}, map[string][]time.Duration{}
	var maxRawWait time.Duration
	for _, transfer := range l.transfers {
		changes[transfer.sender] -= 11
		changes[transfer.recipient] += 10
		source, destination := transfer.sender.GetAddress().Shard, transfer.recipient.GetAddress().Shard
		if (source == stalledShard || destination == stalledShard) && transfer.computeOverlap(timeSpan{l.stallStart, l.stallEnd}) > 0 {
			continue
		}
		wait, kind := transfer.end.Sub(transfer.start), map[bool]string{true: "same-shard", false: "cross-shard"}[source == destination]
		maxRawWait = max(maxRawWait, wait)
		var starvedTime time.Duration
		for _, starvation := range l.starvations {
			starvedTime += transfer.computeOverlap(starvation)
		}
		wait -= min(starvedTime, maxStarvationCredit)
		waitsByKind[kind] = append(waitsByKind[kind], wait)
		if wait >= maxTransferWait && !l.t.Failed() {
			l.t.Errorf("a transfer from shard %d to %d waited %s from %s on", source, destination, wait,
				transfer.start.Format(time.StampMilli))
		}
	}
	l.t.Logf("%d transfers; %d starvations of the machine, with which the longest wait was %s", len(l.transfers), len(l.starvations),
		maxRawWait)
	for kind, limit := range map[string]time.Duration{"same-shard": time.Second, "cross-shard": 2 * time.Second} {
		waits := slices.Sorted(slices.Values(waitsByKind[kind]))
		l.t.Logf("%s: p50 %s, p99 %s, maximum %s", kind, waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
		assert.LessOrEqual(l.t, waits[len(waits)*99/100], limit, kind)
	}
	for _, account := range l.accounts {
		expected := l.network.local.Network.Spec.WalletBalance + uint64(changes[account])
		l.network.waitUntil(fmt.Sprintf("%s has the balance %d", account.GetAddress(), expected), func() bool {
			balance, err := account.GetBalance(l.t.Context())
			return err == nil && balance.Account.Balance == expected
		})
	}
}
