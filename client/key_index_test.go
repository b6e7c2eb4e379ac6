package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
)

// useKeys pays the keys "key 0" and so on, from number first up to end.
func (n *mockNetwork) useKeys(first, end int) {
	var group errgroup.Group
	connected := n.newClient(client.Options{})
	defer connected.Close()
	account := openAccount(connected, n.GetAccount(0, 1))
	for number := first; number < end; number++ {
		payment := n.newPayment(fmt.Sprint("key ", number), 0)
		group.Go(func() error {
			_, err := account.Pay(n.t.Context(), payment)
			return err
		})
	}
	require.NoError(n.t, group.Wait())
}

// checkUsedKeys starts a host on directory, and checks that it knows exactly keyCount keys to be used. It returns the
// number of keys that the host requested.
func (n *mockNetwork) checkUsedKeys(directory string, keyCount int) (requestedCount int64, err error) {
	for _, gateway := range n.shards[0].gateways {
		gateway.listedKeyCount.Store(0)
	}
	connected := n.newClient(client.Options{Checkpoints: client.NewFileStore(directory)})
	defer connected.Close()
	var names []string
	for number := range keyCount + 1 {
		names = append(names, fmt.Sprint("key ", number))
	}
	areUsed, err := openAccount(connected, n.GetAccount(0, 1)).ListUsedKeys(n.t.Context(), names)
	if err == nil {
		require.Equal(n.t, append(slices.Repeat([]bool{true}, keyCount), false), areUsed)
	}
	for _, gateway := range n.shards[0].gateways {
		requestedCount += gateway.listedKeyCount.Load()
	}
	return requestedCount, err
}

func (n *mockNetwork) requireUsedKeys(directory string, keyCount int) (requestedCount int64) {
	requestedCount, err := n.checkUsedKeys(directory, keyCount)
	require.NoError(n.t, err)
	return requestedCount
}

func (n *mockNetwork) setFaults(faults ...gatewayFault) {
	for index, gateway := range n.shards[0].gateways {
		gateway.fault.Store(&faults[index])
	}
}

func alterLastKey(keys []byte) []byte {
	keys[len(keys)-1] ^= 1
	return keys
}

func TestHostOnAnOldDiskFetchesOnlyTheNewKeys(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		directory := t.TempDir()
		n.useKeys(0, 20)
		require.EqualValues(t, 20, n.requireUsedKeys(directory, 20))
		n.useKeys(20, 25)
		require.EqualValues(t, 5, n.requireUsedKeys(directory, 25))
		n.setFaults(slices.Repeat([]gatewayFault{{lacksKeys: true}}, gatewaysPerShard)...)
		require.Zero(t, n.requireUsedKeys(directory, 25))
	})
}

func TestOneHonestGatewaySuppliesTheKeys(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		n.useKeys(0, 10)
		for name, fault := range map[string]gatewayFault{
			"altered":    {alterKeys: alterLastKey},
			"reordered":  {alterKeys: func(keys []byte) []byte { return slices.Concat(keys[16:], keys[:16]) }},
			"truncated":  {alterKeys: func(keys []byte) []byte { return keys[:len(keys)-1] }},
			"extended":   {alterKeys: func(keys []byte) []byte { return append(keys, keys...) }},
			"slow":       {keyDelay: 25 * time.Second},
			"incomplete": {lacksKeys: true},
		} {
			n.setFaults(fault, gatewayFault{}, fault)
			for range 4 { // The order of the gateways is random.
				startedAt := time.Now()
				n.requireUsedKeys(t.TempDir(), 10)
				require.Less(t, time.Since(startedAt), 10*time.Second, name)
			}
		}
	})
}

func TestPaymentIsNotSignedWithoutTheKeyHistory(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		n.useKeys(0, 3)
		n.setFaults(gatewayFault{lacksKeys: true}, gatewayFault{alterKeys: alterLastKey}, gatewayFault{lacksKeys: true})
		_, err := n.openHost().Pay(t.Context(), n.newPayment("new", 0))
		require.ErrorIs(t, err, client.ErrKeyHistory)
		require.ErrorContains(t, err, "history_incomplete")
		require.ErrorContains(t, err, "do not match the hash chain")
		require.EqualValues(t, 30, n.readReceivedAmount(0))
	})
}

func TestKeysAreRecoveredOnAStalledShard(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		n.useKeys(0, 3)
		n.shards[0].isStalled.Store(true)
		time.Sleep(time.Hour)
		n.requireUsedKeys(t.TempDir(), 3)
	})
}

func TestDamagedKeyIndexIsRepairedWithinTheCall(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		directory := t.TempDir()
		n.useKeys(0, 10)
		n.requireUsedKeys(directory, 10)
		paths, err := filepath.Glob(filepath.Join(directory, "*.keys", "*"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		content[len(content)/2+1] ^= 1
		require.NoError(t, os.WriteFile(paths[0], content, 0o600))
		require.EqualValues(t, 10, n.requireUsedKeys(directory, 10))
		require.Zero(t, n.requireUsedKeys(directory, 10))
	})
}

func TestUnwritableKeyDirectoryIsNamed(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		directory := t.TempDir()
		obstacle := filepath.Join(directory, fmt.Sprintf("%s-%s.keys", n.ID, n.GetAccount(0, 1).Address))
		require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
		_, err := n.checkUsedKeys(directory, 0)
		require.ErrorContains(t, err, "cannot write the payment key index in the directory "+obstacle)
		require.NotErrorIs(t, err, client.ErrKeyHistory)
	})
}

func TestHostNeedsNoGatewayForTheKeyOfItsOwnLastPayment(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		directory := t.TempDir()
		for _, gateway := range n.shards[0].gateways {
			gateway.fault.Store(&gatewayFault{lacksKeys: true})
		}
		for number := range 3 {
			connected := n.newClient(client.Options{Checkpoints: client.NewFileStore(directory)})
			requirePayment(t, openAccount(connected, n.GetAccount(0, 1)), n.newPayment(fmt.Sprint("key ", number), 0), client.StatusSettled)
			connected.Close()
		}
		n.requireUsedKeys(directory, 3)
	})
}

func TestKeysArriveAtTheRateOfTheLinkOrOfTheFastestGateway(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		const keyCount, keyBytes, bytesPerSecond = 30_000, 16, 32_000
		n.useKeys(0, keyCount)
		fast, slow := gatewayFault{keyLink: newMockLink(bytesPerSecond)}, gatewayFault{keyLink: newMockLink(bytesPerSecond * 3 / 4)}
		n.setFaults(fast, fast, fast)
		startedAt := time.Now()
		require.Less(t, n.requireUsedKeys(t.TempDir(), keyCount), int64(keyCount*3/2))
		require.Less(t, time.Since(startedAt), keyCount*keyBytes/bytesPerSecond*time.Second*3/2)

		n.setFaults(slow, gatewayFault{}, slow)
		for range 4 { // The order of the gateways is random.
			startedAt = time.Now()
			n.requireUsedKeys(t.TempDir(), keyCount)
			require.Less(t, time.Since(startedAt), 5*time.Second)
		}
	})
}

// Its fast pages keep the honest gateways' downloads paused, and each pause is shorter than their estimates.
func TestGatewayThatAlternatesFastAndSlowPagesDelaysKeysByABoundedFactor(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		const keyCount, keyBytes, bytesPerSecond = 60_000, 16, 64_000
		const honestDuration = keyCount * keyBytes / bytesPerSecond * time.Second
		n.useKeys(0, keyCount)
		honest := gatewayFault{keyLink: newMockLink(bytesPerSecond)}
		for range 2 { // The order of the gateways is random.
			var pageCount atomic.Int64
			n.setFaults(honest, honest, gatewayFault{alterKeys: func(keys []byte) []byte {
				if pageCount.Add(1)%4 == 0 {
					time.Sleep(honestDuration * 3 / 5)
				}
				return alterLastKey(keys[:min(len(keys), 1024*keyBytes)])
			}})
			startedAt := time.Now()
			n.requireUsedKeys(t.TempDir(), keyCount)
			require.Less(t, time.Since(startedAt), 3*honestDuration)
		}
	})
}
