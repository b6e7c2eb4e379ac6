package mempool

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// largeBatchTransactions exceeds minBackgroundBytes.
const largeBatchTransactions = 300

func newMulticoreFixture() *fixture {
	f := newFixture()
	f.config.VerifierCount = 4
	return f
}

// reversingExecutor runs work on goroutines, and its completions newest first.
type reversingExecutor struct {
	work        sync.WaitGroup
	completions []func(time.Time)
}

func (e *reversingExecutor) Go(work func(), done func(time.Time)) {
	e.work.Go(work)
	e.completions = append(e.completions, done)
}

func TestBatchesDecodedInBackgroundKeepTheirOrder(t *testing.T) {
	f, executor := newMulticoreFixture(), &reversingExecutor{}
	f.config.Executor = executor
	ids := append(f.addBatches(t, 1, maxDecodingBatches+1, largeBatchTransactions), f.addBatches(t, 1, 1, 1)...)
	require.Equal(t, 2*largeBatchTransactions, f.CountTransactions(), "the loop admits the batches beyond maxDecodingBatches")
	executor.work.Wait()
	for _, done := range slices.Backward(executor.completions) {
		done(startTime)
	}
	f.config.Executor = &f.executor
	f.verifyAll()
	require.Equal(t, ids, f.selectBatches(MaxProposalCost))
}

func TestBackgroundDecodingSurvivesATickAndTheReuseOfItsPayload(t *testing.T) {
	f := newMulticoreFixture()
	payload := codec.Encode(&Batch{Transactions: slices.Repeat([]*protocol.Transaction{validTransfer}, largeBatchTransactions)})
	require.NoError(t, f.Add(startTime, peer.ID{1}, payload))
	clear(payload)
	f.Tick(startTime)
	require.Zero(t, f.CountTransactions())
	f.executor.RunAll(startTime)
	require.Equal(t, largeBatchTransactions, f.CountTransactions())
}

func TestBatchThatAwaitsDecodingIsNotMissing(t *testing.T) {
	f := newMulticoreFixture()
	ids := f.addBatches(t, 1, 3, largeBatchTransactions)
	_, err := f.Resolve(startTime, ids[:2])
	require.ErrorIs(t, err, ErrUnverified)
	require.Equal(t, 2*largeBatchTransactions, f.CountTransactions())
	reply, err := f.CompareInventory(startTime, peer.ID{1}, codec.Encode(&BatchInventory{IDs: ids}))
	require.NoError(t, err)
	require.Nil(t, reply)
	f.executor.RunAll(startTime)
	require.Equal(t, 3*largeBatchTransactions, f.CountTransactions())
}

func TestBatchThatAwaitsDecodingIsDroppedOnceConsumedOrCleared(t *testing.T) {
	f := newMulticoreFixture()
	f.addBatches(t, 1, 1, largeBatchTransactions)
	f.Clear()
	f.Consume(startTime, f.addBatches(t, 1, 1, largeBatchTransactions))
	f.executor.RunAll(startTime)
	require.Zero(t, f.CountTransactions())
}

func TestMalformedBatchInBackgroundPenalizesItsGateway(t *testing.T) {
	f, malformed := newMulticoreFixture(), make([]byte, minBackgroundBytes)
	require.NoError(t, f.Add(startTime, peer.ID{1}, malformed))
	f.addBatches(t, 1, 1, largeBatchTransactions)
	f.addBatches(t, 2, 1, 1)
	f.executor.RunAll(startTime)
	require.Equal(t, 1, f.CountTransactions())
	require.ErrorIs(t, f.Add(startTime, peer.ID{1}, malformed), codec.ErrMalformed)
	require.Empty(t, f.sources[0].decoding)
}
