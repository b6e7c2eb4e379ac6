package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var (
	startTime     = time.Unix(1_800_000_000, 0)
	senderKey     = protocol.NewPrivateKey([32]byte{1})
	validTransfer = signTransfer(1)
)

func signTransfer(nonce uint64) *protocol.Transaction {
	return protocol.TransactionContent{Amount: 1, Nonce: nonce}.Sign(senderKey)
}

func corruptSignature(transaction *protocol.Transaction) *protocol.Transaction {
	return transaction.AttachSignature(senderKey.Sign([]byte("another message")))
}

type fixture struct {
	*Pool
	executor peertest.Executor
	lastSalt uint64
}

func newFixture() *fixture {
	f := &fixture{}
	f.Pool = New(Config{Executor: &f.executor, VerifierCount: 1, IsMajority: func(ids []peer.ID) bool { return len(ids) > 2 }})
	return f
}

func (f *fixture) addBatch(t require.TestingT, gateway byte, salt uint64, transactions ...*protocol.Transaction) protocol.Hash {
	batch := &Batch{Salt: salt, Transactions: transactions}
	require.NoError(t, f.Add(startTime, peer.ID{gateway}, codec.Encode(batch)))
	return batch.ComputeID()
}

func (f *fixture) verifyAll() {
	for f.StartVerifiers(startTime); f.verifier.activeJobCount > 0; f.StartVerifiers(startTime) {
		f.executor.RunAll(startTime)
	}
}

func (f *fixture) getPayload(id protocol.Hash) []byte { return f.ServeBatch(startTime, peer.ID{}, id) }

func (f *fixture) selectBatches(costLimit int) []protocol.Hash {
	return f.Select(startTime, map[protocol.Hash]bool{}, costLimit)
}

// addBatches adds batchCount batches of transactionCount copies of validTransfer.
func (f *fixture) addBatches(t *testing.T, gateway byte, batchCount, transactionCount int) (ids []protocol.Hash) {
	for range batchCount {
		f.lastSalt++
		ids = append(ids, f.addBatch(t, gateway, f.lastSalt, slices.Repeat([]*protocol.Transaction{validTransfer}, transactionCount)...))
	}
	return ids
}

func listIDs(transactions []*protocol.Transaction) (ids []protocol.Hash) {
	for _, transaction := range transactions {
		ids = append(ids, transaction.ID)
	}
	return ids
}

func TestResolveReturnsTheTransactionsOfVerifiedBatchesInOrder(t *testing.T) {
	f := newFixture()
	valid := []*protocol.Transaction{signTransfer(1), signTransfer(2), signTransfer(3)}
	ids := []protocol.Hash{f.addBatch(t, 2, 0, valid[0]), f.addBatch(t, 1, 0, valid[1:]...)}
	_, err := f.Resolve(startTime, ids)
	require.ErrorIs(t, err, ErrUnverified)
	require.Empty(t, f.selectBatches(MaxBatchCost))
	f.verifyAll()
	resolved, err := f.Resolve(startTime, ids)
	require.NoError(t, err)
	require.Equal(t, listIDs(valid), listIDs(resolved.Transactions))
}

func TestSmallBatchesShareOneSignatureCheck(t *testing.T) {
	f := newFixture()
	id := f.addBatch(t, 1, 0, signTransfer(1))
	f.Tick(startTime)
	require.Zero(t, f.verifier.activeJobCount)
	_, err := f.Resolve(startTime, []protocol.Hash{id})
	require.ErrorIs(t, err, ErrUnverified)
	f.executor.RunAll(startTime)
	_, err = f.Resolve(startTime, []protocol.Hash{id})
	require.NoError(t, err, "a proposal starts the check")

	for salt := range uint64(minVerifierJobTransactions) {
		require.Zero(t, f.verifier.activeJobCount)
		f.addBatch(t, 2, salt, signTransfer(2))
		f.Tick(startTime)
	}
	require.Equal(t, 1, f.verifier.activeJobCount)
	require.Nil(t, f.takeUnverified(f.sources))
}

func TestSmallBatchIsVerifiedWithoutAProposal(t *testing.T) {
	f := newFixture()
	id := f.addBatch(t, 1, 0, signTransfer(1))
	_, err := f.CompareInventory(startTime.Add(maxVerificationDelay/2), peer.ID{1}, codec.Encode(&BatchInventory{IDs: []protocol.Hash{id}}))
	require.NoError(t, err)
	f.Tick(startTime.Add(maxVerificationDelay))
	f.executor.RunAll(startTime)
	require.Equal(t, []protocol.Hash{id}, f.selectBatches(MaxBatchCost))
}

func TestResolveNamesMissingBatches(t *testing.T) {
	f := newFixture()
	_, err := f.Resolve(startTime, []protocol.Hash{f.addBatch(t, 1, 0, signTransfer(1)), {7}})
	require.Equal(t, &MissingBatchesError{IDs: []protocol.Hash{{7}}}, err)
}

func TestResolveRefusesRepeatsBeyondTheBlockLimit(t *testing.T) {
	f := newFixture()
	id := f.addBatch(t, 1, 0, slices.Repeat([]*protocol.Transaction{signTransfer(1)}, 64)...)
	_, err := f.Resolve(startTime, slices.Repeat([]protocol.Hash{id}, protocol.MaxBlockBatches))
	require.ErrorContains(t, err, "a cost of 65536")
}

func TestFullGatewayDoesNotBlockOthers(t *testing.T) {
	f := newFixture()
	f.addBatches(t, 1, MaxGatewayBatches, 1)
	extra := codec.Encode(&Batch{Transactions: []*protocol.Transaction{validTransfer}})
	require.ErrorIs(t, f.Add(startTime, peer.ID{1}, extra), ErrFull)
	require.NoError(t, f.Add(startTime, peer.ID{2}, extra))
	require.ErrorIs(t, f.Add(startTime, peer.ID{2}, extra[1:]), codec.ErrMalformed)
	require.ErrorContains(t, f.Add(startTime, peer.ID{3}, make([]byte, MaxBatchBytes+1)), "the limit is")
}

func TestHasUnverifiedTrustsOnlyVerifiedBatches(t *testing.T) {
	f := newFixture()
	first := signTransfer(1)
	skipped := signTransfer(2)
	last := signTransfer(3)
	forged := corruptSignature(signTransfer(4))
	body := &protocol.Body{
		BatchIDs:     []protocol.Hash{f.addBatch(t, 1, 0, first, skipped, last), f.addBatch(t, 2, 0, forged)},
		Transactions: []*protocol.Transaction{first, last, forged},
	}
	valid := &protocol.Body{BatchIDs: body.BatchIDs, Transactions: body.Transactions[:2]}
	require.True(t, f.HasUnverified(valid))
	resolved, err := f.ResolveUnverified(startTime, body.BatchIDs)
	require.NoError(t, err)
	require.Equal(t, []*protocol.Transaction{first, skipped, last, forged}, resolved)
	f.verifyAll()
	require.False(t, f.HasUnverified(valid))
	require.True(t, f.HasUnverified(body))
}

// Expiry, consumption and resubmission in any order must leave exactly the batches that the model holds.
func TestPoolMatchesModel(t *testing.T) {
	transfer := signTransfer(1)
	rapid.Check(t, func(t *rapid.T) {
		f, now := newFixture(), startTime
		receivedAt, consumed := map[protocol.Hash]time.Time{}, map[protocol.Hash]bool{}
		drawBatch := func(t *rapid.T) *Batch {
			return &Batch{Salt: rapid.Uint64Range(0, 7).Draw(t, "salt"), Transactions: []*protocol.Transaction{transfer}}
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				batch := drawBatch(t)
				require.NoError(t, f.Add(now, peer.ID{byte(batch.Salt % 3)}, codec.Encode(batch)))
				if id := batch.ComputeID(); !consumed[id] && receivedAt[id].IsZero() {
					receivedAt[id] = now
				}
			},
			"consume": func(t *rapid.T) {
				id := drawBatch(t).ComputeID()
				f.Consume(now, []protocol.Hash{id})
				consumed[id] = true
				delete(receivedAt, id)
			},
			"advance": func(*rapid.T) { now = now.Add(batchLifetime / 2) },
			"": func(t *rapid.T) {
				f.Tick(now)
				f.StartVerifiers(startTime)
				f.executor.RunAll(now)
				var expectedIDs []protocol.Hash
				for id, instant := range receivedAt {
					if now.Sub(instant) > batchLifetime {
						delete(receivedAt, id)
					} else {
						expectedIDs = append(expectedIDs, id)
					}
				}
				require.ElementsMatch(t, expectedIDs, f.selectBatches(MaxBatchCost))
				require.Equal(t, len(expectedIDs), f.CountTransactions())
			},
		})
	})
}

func TestLaggingPoolKeepsTheNewestBatchesUnverified(t *testing.T) {
	f := newFixture()
	f.SetLagging(true)
	var ids []protocol.Hash
	for salt := range uint64(MaxGatewayBatches + 1) {
		ids = append(ids, f.addBatch(t, 1, salt, signTransfer(1)))
	}
	f.Tick(startTime)
	require.Zero(t, f.verifier.activeJobCount)
	require.Nil(t, f.getPayload(ids[0]))
	_, err := f.Resolve(startTime, ids[1:])
	require.ErrorIs(t, err, ErrUnverified)
	require.Equal(t, 1, f.verifier.activeJobCount)
}

func TestVerificationBacklogNeedsAFullCheckOfMostGateways(t *testing.T) {
	f := newFixture()
	for gateway := range byte(3) {
		f.addBatches(t, gateway, 1, 1)
	}
	require.False(t, f.HasVerificationBacklog(), "three transactions fill no check")
	f.verifyAll()
	f.addBatches(t, 0, verifierJobTransactions/512, 512)
	require.False(t, f.HasVerificationBacklog(), "one gateway cannot delay the others' batches")
	f.addBatches(t, 1, 1, 1)
	require.True(t, f.HasVerificationBacklog())
	f.verifyAll()
	require.False(t, f.HasVerificationBacklog())
}
