package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/protocol"
)

// floodedShard is a fixture in which sender 0 always has a backlog.
type floodedShard struct {
	*fixture
	nextNonce uint64
	// Each block is commitDelay plus transactionTime for each transaction after its predecessor.
	commitDelay, transactionTime time.Duration
	blockTransactions            int
}

func (s *floodedShard) runBlock() (executedCount int) {
	count := capacity/2 - s.GetStats().Size
	s.submitVerified(0, 1+s.nextNonce, max(0, count))
	s.nextNonce += uint64(max(0, count))
	s.advanceTime(0)
	for _, batch := range s.received {
		if executedCount < s.blockTransactions {
			executedCount += len(batch.Transactions)
		}
	}
	s.now = s.now.Add(s.commitDelay + time.Duration(executedCount)*s.transactionTime)
	return len(s.commitBlock(s.blockTransactions).Receipts)
}

func (s *floodedShard) runBlocks(count int) (lastExecutedCount int) {
	for range count {
		lastExecutedCount = s.runBlock()
	}
	return lastExecutedCount
}

func (s *floodedShard) measureWalletDelay() time.Duration {
	wallet, startedAt := s.submitVerified(1, 1, 1), s.now
	for len(wallet.TakeOutcomes()) == 0 {
		s.runBlock()
	}
	return s.now.Sub(startedAt)
}

func newFloodedShard(t *testing.T, commitDelay, transactionTime time.Duration, blockTransactions int) *floodedShard {
	s := &floodedShard{fixture: newFixture(t), commitDelay: commitDelay, transactionTime: transactionTime}
	s.blockTransactions = blockTransactions
	s.submitVerified(2, 1, 1)
	s.advanceTime(0)
	s.advanceTime(commitDelay)
	s.commitBlock(1)
	return s
}

func TestBacklogOfOneSenderDelaysAnotherByUnderThreeSecondsInASlowShard(t *testing.T) {
	s := newFloodedShard(t, 50*time.Millisecond, 400*time.Microsecond, 2048)
	s.runBlocks(20)
	require.Less(t, s.measureWalletDelay(), 3*time.Second)
}

func TestSwitchToAbsentRecipientsDoesNotFillAWideWindow(t *testing.T) {
	s := newFloodedShard(t, 50*time.Millisecond, 0, 2048)
	s.holdWindowAtMaximum()
	s.config.MayBeAbsent, s.transactionTime = func(*protocol.Address) bool { return true }, 400*time.Microsecond
	s.runBlock()
	require.Less(t, s.measureWalletDelay(), 3*time.Second)
}

func TestWindowReachesFullBlocksOnFastAndSlowNetworksAndAfterAStall(t *testing.T) {
	const blockTransactions = 12288
	for _, commitDelay := range []time.Duration{100 * time.Millisecond, 1200 * time.Millisecond} {
		s := newFloodedShard(t, commitDelay, 0, blockTransactions)
		require.GreaterOrEqual(t, s.runBlocks(9), blockTransactions, "commit delay %s", commitDelay)
		s.now = s.now.Add(time.Minute)
		require.GreaterOrEqual(t, s.runBlocks(9), blockTransactions, "commit delay %s, after a stall", commitDelay)
	}
}

func TestGatewayThatTrailsItsShardByASecondKeepsItsRate(t *testing.T) {
	const blockInterval, blockTransactions, lagBlocks, blockCount = 100 * time.Millisecond, 2000, 10, 100
	type executed struct {
		block *subscription.Block
		ids   []protocol.Hash
		time  time.Time
	}
	f := newFloodedShard(t, blockInterval, 0, 0).fixture
	var blocks []executed // Those that the gateway lacks.
	f.config.GetBlockTime = func() time.Time { return blocks[0].time }
	for index := range blockCount {
		f.submitVerified(10+index, 1, blockTransactions)
		f.advanceTime(blockInterval)
		block, ids := f.executeBlock(capacity)
		if blocks = append(blocks, executed{block, ids, f.now}); index < blockCount/4 || len(blocks) > lagBlocks {
			arrived := blocks[0]
			for receiptIndex := range arrived.block.Receipts {
				f.ResolveReceipt(f.now, arrived.block, receiptIndex)
			}
			f.FinishCommit(f.now, arrived.ids)
			blocks = blocks[1:]
		}
	}
	require.Less(t, f.queue.CountItems(), 2*blockTransactions)
}
