package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/ledger/staking"
	"github.com/nalora/nalora/protocol"
)

// newUnsignedTransfer returns a payment of an account to itself. Execution verifies no signature.
func newUnsignedTransfer(chain *ledgertest.Chain, sender ledgertest.Account, nonce uint64) *protocol.Transaction {
	return protocol.TransactionContent{
		Network: chain.Network.ID, Sender: sender.Address, Key: sender.Key.PublicKey(), Recipient: sender.Address,
		Amount: 1, Nonce: nonce, ValidUntil: chain.Network.Genesis.Time.Add(time.Hour),
	}.AttachSignature(protocol.Signature{})
}

// fragmentNonces uses every second nonce of sender up to highest.
func fragmentNonces(t require.TestingT, chain *ledgertest.Chain, sender ledgertest.Account, highest uint64) {
	var body protocol.Body
	for nonce := uint64(2); nonce <= highest; nonce += 2 {
		body.Transactions = append(body.Transactions, newUnsignedTransfer(chain, sender, nonce))
		if len(body.Transactions) == protocol.MaxBlockTransfers || nonce+2 > highest {
			executeBody(t, chain.State, &body)
			body.Transactions = nil
		}
	}
}

func TestTransferDoesNotCopyAllUnusedNoncesOfItsSender(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{})
	sender := chain.GetAccount(1)
	fragmentNonces(t, chain, sender, protocol.NonceWindow)
	transfer := newUnsignedTransfer(chain, sender, 100_001)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.Empty(t, chain.AppendTransactions(transfer).Skipped)
	require.True(t, new(chain.State.GetAccountKeys(sender.Address)).HasKey(transfer.Key))
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(100<<10), "the ranges occupy 2 MiB")

	proof := chain.State.ProveAccount(sender.Address)
	account, err := proof.Verify(&chain.State.Head().Header, sender.Address)
	require.NoError(t, err)
	require.Len(t, account.Nonces.Unused, protocol.NonceWindow/2-1)
}

// requireDeferredTransaction checks that a block skips exactly deferred, and that the next block executes it.
func requireDeferredTransaction(t *testing.T, chain *ledgertest.Chain, candidates []*protocol.Transaction, deferred *protocol.Transaction) {
	follower := restoreSnapshot(t, chain.Network.Genesis, chain.State.Snapshot())
	result := chain.AppendTransactions(candidates...)
	require.Equal(t, []ledger.Skip{{ID: deferred.ID, Err: ledger.ErrBlockLimit}}, result.Skipped)
	_, err := follower.Replay(result.Block)
	require.NoError(t, err)
	require.NoError(t, chain.State.CheckTransaction(deferred, result.Block.Header.Time))
	require.Empty(t, chain.AppendTransactions(deferred).Skipped)
}

func TestBlockLimitsVoidedRanges(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{})
	first, second := chain.GetAccount(1), chain.GetAccount(2)
	const highest = 2 * protocol.MaxBlockVoidedRanges
	fragmentNonces(t, chain, first, highest)
	fragmentNonces(t, chain, second, 2)
	deferred := newUnsignedTransfer(chain, second, 1+protocol.NonceWindow)
	requireDeferredTransaction(t, chain, []*protocol.Transaction{
		newUnsignedTransfer(chain, first, highest+protocol.NonceWindow), deferred, newUnsignedTransfer(chain, second, protocol.NonceWindow),
	}, deferred)
}

func TestBlockLimitsStakingOperations(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{})
	sender := chain.GetAccount(1)
	unapproved := chain.ApproveResolution(protocol.ResolutionContent{})
	unapproved.Approvals = nil
	var candidates []*protocol.Transaction
	for range protocol.MaxBlockStakingOperations + 1 {
		candidates = append(candidates, chain.SignOperation(sender, protocol.NewResolutionOperation(unapproved)))
	}
	requireDeferredTransaction(t, chain, append(candidates, chain.SignTransfer(sender, sender.Address, 1)), candidates[len(candidates)-1])
}

// Version 2 did not count them either, so its blocks can hold any number.
func TestUnfundedStakingOperationsDoNotCountAgainstTheBlockLimit(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{})
	var candidates []*protocol.Transaction
	for range protocol.MaxBlockStakingOperations + 1 {
		candidates = append(candidates,
			chain.SignOperation(chain.GetAccount(1), protocol.NewBondOperation(protocol.PublicKey{1}, protocol.MaxAmount)))
	}
	require.Empty(t, chain.AppendTransactions(candidates...).Skipped)
}

func TestBlockLimitsSlicesOfOneSource(t *testing.T) {
	source, destination := newChains(t, ledgertest.Options{})
	sendTransfers(source, destination, protocol.MaxBlockSlicesPerSource+1)
	var candidates []protocol.Slice
	for index := range uint64(protocol.MaxBlockSlicesPerSource + 1) {
		candidates = append(candidates, source.BuildSlice(1, 0, index, 1))
	}
	result := appendSlices(destination, candidates...)
	require.Len(t, result.SkippedSlices, 1)
	require.ErrorIs(t, result.SkippedSlices[0], ledger.ErrBlockLimit)
	require.Equal(t, uint64(protocol.MaxBlockSlicesPerSource), destination.GetBalance(getPayee(destination)))
}

func TestInvalidSignatureSkipsOnlyTheSlicesOfItsSource(t *testing.T) {
	network := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 3})
	forged := network.NewChain(t, 0)
	honest := network.NewChain(t, 1)
	destination := network.NewChain(t, 2)
	sendTransfers(forged, destination, 2)
	forged.CloseEpoch()
	sendTransfers(forged, destination, 2)
	sendTransfers(honest, destination, 3)
	candidates := []protocol.Slice{forged.BuildSlice(2, 0, 0, 2), honest.BuildSlice(2, 0, 0, 3), forged.BuildSlice(2, 1, 2, 2)}
	candidates[2].Source.Certificate.Signatures[1][0]++
	parent, result := destination.State.Head(), appendSlices(destination, candidates...)
	require.Len(t, result.SkippedSlices, 2)
	require.ErrorIs(t, result.SkippedSlices[0], protocol.ErrInvalidSignature)
	require.Equal(t, parent.Channels[0], result.Version.Channels[0])
	require.Equal(t, uint64(3), destination.GetBalance(getPayee(destination)))

	require.Empty(t, appendSlices(destination, candidates[0], forged.BuildSlice(2, 1, 2, 2)).SkippedSlices)
	require.Equal(t, uint64(7), destination.GetBalance(getPayee(destination)))
	requireSupply(t, destination)
}

func TestBlockLimitsInvalidNotices(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{})
	valid, invalid := chain.SignAllReady(), chain.SignAllReady()[3]
	invalid.Ready.Signature[0]++
	candidates := slices.Concat(slices.Repeat([]protocol.Notice{invalid}, protocol.MaxBlockInvalidNotices-1),
		valid[:1], []protocol.Notice{invalid}, valid[1:2])
	result := chain.AppendBlock(protocol.Body{Notices: candidates})
	require.Equal(t, valid[:1], result.Block.Body.Notices)
	require.ErrorIs(t, result.SkippedNotices[protocol.MaxBlockInvalidNotices-1], staking.ErrInvalidNotice)
	require.ErrorIs(t, result.SkippedNotices[protocol.MaxBlockInvalidNotices], ledger.ErrBlockLimit)
}

// BenchmarkFragmentedNonces reports the cost of a block in which each sender has the most ranges of unused nonces.
func BenchmarkFragmentedNonces(b *testing.B) {
	const senderCount = 32
	chain, _ := newChains(b, ledgertest.Options{AccountCount: senderCount})
	for index := range senderCount {
		fragmentNonces(b, chain, chain.GetAccount(index), protocol.NonceWindow)
	}
	for _, transfersPerSender := range []uint64{1, 64} {
		var body protocol.Body
		for index := range senderCount {
			for offset := range transfersPerSender {
				body.Transactions = append(body.Transactions, newUnsignedTransfer(chain, chain.GetAccount(index), 101+4096*offset))
			}
		}
		b.Run(fmt.Sprintf("transfers_per_sender=%d", transfersPerSender), func(b *testing.B) {
			var elapsed time.Duration
			for b.Loop() {
				start := time.Now()
				result, err := chain.State.Execute(chain.State.Head().Header.Time+1, &body)
				elapsed += time.Since(start)
				require.NoError(b, err)
				require.Empty(b, result.Skipped)
				chain.State.Rollback()
			}
			b.ReportMetric(float64(elapsed)/float64(b.N*len(body.Transactions)), "ns/transfer")
		})
	}
}

// BenchmarkSlices reports the cost of a block with one small slice from each of 15 committees of 25.
func BenchmarkSlices(b *testing.B) {
	network := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 16, Stakes: slices.Repeat([]uint64{1}, 25)})
	destination := network.NewChain(b, 0)
	var body protocol.Body
	for shard := protocol.ShardID(1); shard < 16; shard++ {
		source := network.NewChain(b, shard)
		version := sendTransfers(source, destination, 4).Version
		slice := source.BuildSlice(0, 0, 0, 4)
		slice.Source = *network.CertifyHeader(&version.Header, &version.Committee.Document, rand.New(rand.NewPCG(1, 2)).Perm(25)[:17]...)
		body.Slices = append(body.Slices, slice)
	}
	state, block := network.NewState(b, 0), destination.AppendBlock(body).Block
	for name, replayBlock := range map[string]func(*protocol.Block) (*ledger.Result, error){
		"verified": state.Replay,
		"stored":   state.ReplayStored,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := replayBlock(block)
				require.NoError(b, err)
				state.Rollback()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(body.Slices)), "ns/slice")
		})
	}
}
