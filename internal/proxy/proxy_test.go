package proxy

import (
	"context"
	"os"
	"runtime"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func newSamplePayment() *client.Payment {
	return &client.Payment{
		Recipient:  protocol.Address{Shard: 1},
		Amount:     2,
		Reference:  []byte("a"),
		Nonce:      3,
		ValidUntil: protocol.Timestamp(4).Time(),
	}
}

func TestConcurrentRequestsShareReservationWithoutGaps(t *testing.T) {
	var highest, reservationCount uint64
	batcher := nonceBatcher{reserveNonces: func(_ context.Context, count uint64) (uint64, error) {
		highest, reservationCount = highest+count, reservationCount+1
		return highest - count + 1, nil
	}}
	nonces, expected := make([]uint64, 100), make([]uint64, 100)
	var requests sync.WaitGroup
	batcher.reserveMutex.Lock()
	for index := range nonces {
		expected[index] = uint64(index + 1)
		requests.Go(func() {
			var err error
			nonces[index], err = batcher.reserveNonce(t.Context())
			assert.NoError(t, err)
		})
	}
	for isFull := false; !isFull; runtime.Gosched() {
		batcher.batchMutex.Lock()
		isFull = batcher.openBatch != nil && batcher.openBatch.count == 100
		batcher.batchMutex.Unlock()
	}
	batcher.reserveMutex.Unlock()
	requests.Wait()
	require.ElementsMatch(t, expected, nonces)
	require.EqualValues(t, 1, reservationCount)
}

func TestIdempotencyKeySurvivesPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	for _, assigned := range []*client.Payment{newSamplePayment(), {Nonce: 9}} {
		keys, err := OpenKeyStore(fileSystem, "/keys")
		require.NoError(t, err)
		stored, err := keys.loadOrStorePayment("key", func() (*client.Payment, error) { return assigned, nil })
		require.NoError(t, err)
		require.Equal(t, newSamplePayment(), stored)
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, keys.Close())
	}
}

func TestVersion1PaymentDecodes(t *testing.T) {
	encoded, err := os.ReadFile("testdata/payment-v1.bin")
	require.NoError(t, err)
	var stored storedPayment
	require.NoError(t, codec.Decode(encoded, &stored))
	require.Equal(t, newSamplePayment(), (*client.Payment)(&stored))
}

func FuzzStoredPayment(f *testing.F) { codectest.Fuzz(f, (*storedPayment)(newSamplePayment())) }
