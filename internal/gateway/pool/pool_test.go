package pool

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var (
	errNonceUsed = errors.New("nonce is used")
	errExpired   = errors.New("expired")
	signingKey   = protocol.NewPrivateKey([32]byte{1})
	firstMember  = peer.ID{1}
)

// fixture is a pool with a model of its shard, in which a nonce executes once unless the transaction has expired.
type fixture struct {
	*Pool
	t           require.TestingT
	now         time.Time
	mailbox     peertest.Mailbox
	executor    peertest.Executor
	publisher   subscription.Publisher
	executed    map[identity]protocol.Hash
	consumed    map[protocol.Hash]bool
	received    []*mempool.Batch // What firstMember holds.
	messages    []peertest.Message
	resentCount int
	revokedKey  protocol.PublicKey
}

func newFixture(t require.TestingT, upstreams ...peer.ID) *fixture {
	f := &fixture{t: t, now: time.Unix(1000, 0), executed: map[identity]protocol.Hash{}, consumed: map[protocol.Hash]bool{}}
	f.revokedKey = protocol.PublicKey{1}
	f.Pool = New(f.now, Config{
		Network: f.mailbox.NewNetwork(peer.ID{9}), Publisher: &f.publisher, Executor: &f.executor, VerifierCount: 2,
		CheckTransaction: f.checkTransaction, ObserveLatency: func(time.Time, time.Duration) {}, Upstreams: upstreams,
		IsAuthorized: func(transaction *protocol.Transaction) bool { return transaction.Key != f.revokedKey },
	})
	f.SetCommittee([]peer.ID{firstMember, {2}})
	return f
}

func (f *fixture) checkTransaction(transaction *protocol.Transaction) error {
	if _, isUsed := f.executed[newIdentity(&transaction.Sender, transaction.PaymentKey, transaction.Nonce)]; isUsed {
		return errNonceUsed
	}
	if transaction.ValidUntil != 0 && transaction.ValidUntil < protocol.NewTimestamp(f.now) {
		return errExpired
	}
	return nil
}

func newContent(sender int, nonce uint64) protocol.TransactionContent {
	return protocol.TransactionContent{
		Sender: protocol.Address{KeyHash: [20]byte{byte(sender), byte(sender >> 8), byte(sender >> 16)}},
		Nonce:  nonce,
		Amount: 1,
	}
}

func (f *fixture) submit(transactions ...*protocol.Transaction) *subscription.Subscription {
	target := subscription.New()
	f.Add(f.now, target, transactions)
	f.publisher.Publish()
	return target
}

// submitVerified adds count transactions of sender as if their signatures were valid, to keep large tests quick.
func (f *fixture) submitVerified(sender int, firstNonce uint64, count int) *subscription.Subscription {
	transactions := make([]*protocol.Transaction, count)
	for index := range transactions {
		transactions[index] = newContent(sender, firstNonce+uint64(index)).AttachSignature(protocol.Signature{})
	}
	target := f.submit(transactions...)
	for len(f.unverified) > 0 {
		f.queueVerified(f.takeVerifierJob(), nil)
	}
	return target
}

// advanceTime runs the loop after duration, and delivers the batches that firstMember does not have.
func (f *fixture) advanceTime(duration time.Duration) {
	f.now = f.now.Add(duration)
	for f.Tick(f.now); f.activeVerifiers > 0; f.Tick(f.now) {
		f.executor.RunAll(f.now)
	}
	f.publisher.Publish()
	f.messages = f.mailbox.TakeAll()
	for _, message := range f.messages {
		if message.To != firstMember {
			continue
		}
		if mempool.IsInventory(message.Payload) {
			f.respondToInventory(message.Payload)
		} else {
			f.receiveBatch(message.Payload)
		}
	}
}

func (f *fixture) isKnown(id protocol.Hash) bool {
	return f.consumed[id] || slices.ContainsFunc(f.received, func(held *mempool.Batch) bool { return held.ComputeID() == id })
}

func (f *fixture) receiveBatch(payload []byte) {
	batch := &mempool.Batch{}
	require.NoError(f.t, codec.Decode(payload, batch))
	require.LessOrEqual(f.t, len(payload), mempool.MaxBatchBytes)
	if !f.isKnown(batch.ComputeID()) {
		f.received = append(f.received, batch)
	}
}

func (f *fixture) respondToInventory(payload []byte) {
	var inventory mempool.BatchInventory
	require.NoError(f.t, codec.Decode(payload, &inventory))
	inventory.IDs = slices.DeleteFunc(inventory.IDs, f.isKnown)
	if len(inventory.IDs) > 0 {
		require.NoError(f.t, f.ResendMissing(f.now, firstMember, codec.Encode(&inventory)))
	}
	for _, message := range f.mailbox.TakeAll() {
		require.Equal(f.t, firstMember, message.To)
		f.receiveBatch(message.Payload)
		f.resentCount++
	}
}

// executeBlock consumes the oldest batches until it has at least capacity transactions.
func (f *fixture) executeBlock(capacity int) (block *subscription.Block, ids []protocol.Hash) {
	block = &subscription.Block{}
	for ; len(f.received) > 0 && len(block.Receipts) < capacity; f.received = f.received[1:] {
		ids = append(ids, f.received[0].ComputeID())
		f.consumed[ids[len(ids)-1]] = true
		for _, transaction := range f.received[0].Transactions {
			if f.checkTransaction(transaction) == nil {
				f.executed[newIdentity(&transaction.Sender, transaction.PaymentKey, transaction.Nonce)] = transaction.ID
				block.Receipts = append(block.Receipts, protocol.Receipt{
					Account:       transaction.Sender,
					Nonce:         transaction.Nonce,
					PaymentKey:    transaction.PaymentKey,
					TransactionID: transaction.ID,
				})
			}
		}
	}
	return block, ids
}

func (f *fixture) commitBlock(capacity int) *subscription.Block {
	block, ids := f.executeBlock(capacity)
	for index := range block.Receipts {
		f.ResolveReceipt(f.now, block, index)
	}
	f.FinishCommit(f.now, ids)
	f.publisher.Publish()
	return block
}

func (f *fixture) requireEmpty() {
	require.Equal(f.t, Stats{Window: f.GetStats().Window}, f.GetStats())
	require.Zero(f.t, f.window.cost)
}

// holdWindowAtMaximum models a shard that has been consuming batches quickly.
func (f *fixture) holdWindowAtMaximum() { f.window.recentCost = 1e15 }

func listRecipients(messages []peertest.Message) (recipients []peer.ID) {
	for _, message := range messages {
		recipients = append(recipients, message.To)
	}
	return recipients
}

func TestFeedReleasesOneBatchPerMessage(t *testing.T) {
	f := newFixture(t)
	f.submit(newContent(1, 1).Sign(signingKey))
	f.advanceTime(0)
	require.Equal(t, []peer.ID{firstMember, {2}}, listRecipients(f.messages), "an idle pool sends at once")
	for nonce := range uint64(3) {
		f.submit(newContent(1, 2+nonce).Sign(signingKey))
		f.advanceTime(time.Millisecond)
		require.Empty(t, f.messages)
	}
	require.Len(t, f.unverified, 3, "the signatures share one check")
	f.ObserveFeed(f.now)
	f.advanceTime(0)
	require.Len(t, f.received, 2)
	require.Len(t, f.received[1].Transactions, 3)
	f.submit(newContent(1, 5).Sign(signingKey))
	require.Equal(t, f.now.Add(batchTimeout), f.Tick(f.now))
	f.advanceTime(batchTimeout)
	require.Len(t, f.received, 3, "a silent feed holds no batch beyond batchTimeout")
}

func TestDueBatchWaitsForOnlyOneSignatureCheck(t *testing.T) {
	f := newFixture(t)
	f.config.VerifierCount = 1
	f.submitVerified(1, 1, 1)
	for nonce := range uint64(2) {
		f.submit(newContent(2, 1+nonce).AttachSignature(protocol.Signature{1}))
		require.Empty(t, f.mailbox.TakeAll())
		f.Tick(f.now)
		f.now = f.now.Add(time.Millisecond)
		f.executor.RunAll(f.now)
	}
	require.Equal(t, []peer.ID{firstMember, {2}}, listRecipients(f.mailbox.TakeAll()))
}

func TestUnconsumedBatchGoesToNewMembers(t *testing.T) {
	f := newFixture(t)
	f.submit(newContent(1, 1).Sign(signingKey))
	f.advanceTime(0)
	f.SetCommittee([]peer.ID{{2}, {3}})
	require.Equal(t, []peer.ID{{3}}, listRecipients(f.mailbox.TakeAll()))
}

func TestOnlyAMemberThatLacksABatchGetsItAgain(t *testing.T) {
	f := newFixture(t)
	f.submit(newContent(1, 1).Sign(signingKey))
	f.advanceTime(0)
	for range 10 {
		f.commitBlock(0)
		f.advanceTime(inventoryInterval)
		require.Equal(t, []peer.ID{firstMember, {2}}, listRecipients(f.messages))
		require.True(t, mempool.IsInventory(f.messages[0].Payload))
	}
	require.Zero(t, f.resentCount)
	for range 4 {
		f.received = nil
		f.advanceTime(inventoryInterval)
	}
	require.Equal(t, int(4*inventoryInterval/resendInterval), f.resentCount)
	require.ErrorContains(t, f.ResendMissing(f.now, peer.ID{3}, f.messages[0].Payload), "not in the committee")
	f.advanceTime(inventoryInterval)
	require.Len(t, f.commitBlock(1).Receipts, 1)
	f.advanceTime(inventoryInterval)
	require.Empty(t, f.messages)
}

func TestStalledShardGetsNoNewBatchesUntilItCommits(t *testing.T) {
	f := newFixture(t)
	for sender := range 200 {
		f.submitVerified(sender, 1, 1)
		f.advanceTime(batchTimeout)
	}
	require.Len(t, f.received, 1+int(stallTimeout/batchTimeout))
	executedCount := len(f.commitBlock(200).Receipts)
	f.advanceTime(0)
	require.Equal(t, 200, executedCount+len(f.commitBlock(200).Receipts))
}

func TestForwardingPoolMovesToTheNextUpstream(t *testing.T) {
	f := newFixture(t, peer.ID{7}, firstMember)
	target := f.submit(newContent(1, 1).Sign(signingKey))
	f.advanceTime(0)
	require.Equal(t, []peer.ID{{7}}, listRecipients(f.messages))
	f.advanceTime(stalledResendInterval)
	require.Equal(t, []peer.ID{firstMember}, listRecipients(f.messages))
	block, _ := f.executeBlock(1)
	f.ResolveReceipt(f.now, block, 0)
	f.FinishCommit(f.now, []protocol.Hash{{1}})
	f.publisher.Publish()
	require.Equal(t, []subscription.Outcome{{Block: block}}, target.TakeOutcomes())
	f.requireEmpty()
}

func TestForgedTransactionIsNeverSentAndLearnsNoReceipt(t *testing.T) {
	f := newFixture(t)
	f.submit(newContent(1, 1).Sign(signingKey))
	f.advanceTime(0)
	content := newContent(1, 1)
	content.Key = signingKey.PublicKey()
	forged := f.submit(content.AttachSignature(protocol.Signature{1}))
	f.commitBlock(1)
	f.advanceTime(batchTimeout)
	require.Empty(t, f.messages)
	require.Equal(t, []subscription.Outcome{{Err: protocol.ErrInvalidSignature}}, forged.TakeOutcomes())
}

// countTransactionsAheadOfWallet returns how many transactions execute until that of a wallet which follows a burst.
func countTransactionsAheadOfWallet(t *testing.T) int {
	const blockTransactions = 1000
	f := newFixture(t)
	refusals := f.submitVerified(0, 1, 100_000).TakeOutcomes()
	require.Len(t, refusals, 100_000-capacity/2)
	require.ErrorIs(t, refusals[0].Err, ErrSenderLimit)
	f.advanceTime(0)
	wallet := f.submitVerified(1, 1, 1)
	executedCount := 0
	for len(wallet.TakeOutcomes()) == 0 {
		executedCount += len(f.commitBlock(blockTransactions).Receipts)
		f.advanceTime(100 * time.Millisecond)
	}
	require.Contains(t, f.executed, identity{sender: newContent(1, 1).Sender.KeyHash, nonce: 1})
	return executedCount
}

func TestBurstOfOneSenderDoesNotStarveOthers(t *testing.T) {
	require.LessOrEqual(t, countTransactionsAheadOfWallet(t), 4096, "the wallet waits for the window, not for the burst")
}

func TestOrdersFillThePoolAndTheWindowByTheirCost(t *testing.T) {
	const admittedCount = capacity * (maxWindowCost / baseWindowCost) / 2 / mempool.VerifyingTransactionCost
	f := newFixture(t)
	f.holdWindowAtMaximum()
	orders := make([]*protocol.Transaction, 2*admittedCount)
	for index := range orders {
		content := newContent(0, uint64(1+index))
		content.Kind, content.Amount = protocol.KindOrder, 0
		orders[index] = content.AttachSignature(protocol.Signature{})
	}
	require.Len(t, f.submit(orders...).TakeOutcomes(), len(orders)-admittedCount)
	for len(f.unverified) > 0 {
		f.queueVerified(f.takeVerifierJob(), nil)
	}
	f.advanceTime(0)
	require.Equal(t, maxWindowCost/mempool.VerifyingTransactionCost, f.GetStats().Outstanding)
	require.Equal(t, f.GetStats().Outstanding, f.GetStats().Window, "the window is full")
	for _, batch := range f.received {
		require.Equal(t, mempool.MaxBatchCost, mempool.GetBatchCost(batch.ComputeID()))
	}
}

func TestManySendersDoNotStarveABusyOne(t *testing.T) {
	f := newFixture(t)
	f.holdWindowAtMaximum()
	f.requireBusySenderProgress(t, maxWindowCost, maxWindowCost)
}

// Most of the burst stays in the fair queue, where the small senders take every fourth turn.
func TestManySendersDoNotStarveABusyOneWhileTheWindowGrows(t *testing.T) {
	newFixture(t).requireBusySenderProgress(t, baseWindowCost, baseWindowCost*4/3)
}

// requireBusySenderProgress permits maxBurstDelay executed transactions for a burst of burstCount that precedes the busy sender.
func (f *fixture) requireBusySenderProgress(t *testing.T, burstCount, maxBurstDelay int) {
	const blockTransactions, firmCount = mempool.MaxBatchTransactions, 4096
	f.submitVerified(0, 1, burstCount)
	f.advanceTime(0)
	firm, walletCount, executedCount := f.submitVerified(1, 1, firmCount), 0, 0
	for resolvedCount := 0; resolvedCount < firmCount; resolvedCount += len(firm.TakeOutcomes()) {
		for range blockTransactions {
			walletCount++
			f.submitVerified(1+walletCount, 1, 1)
		}
		executedCount += len(f.commitBlock(blockTransactions).Receipts)
		f.advanceTime(100 * time.Millisecond)
		require.LessOrEqual(t, executedCount, maxBurstDelay+firmCount*4/3+blockTransactions)
	}
}

func TestThreefoldOverloadKeepsTheShardBusyInBoundedMemory(t *testing.T) {
	const blockTransactions, blockInterval, senderCount = 2048, 100 * time.Millisecond, 96
	f := newFixture(t)
	for step := range 40 {
		for sender := range senderCount {
			const count = 3 * blockTransactions / senderCount
			f.submitVerified(sender, uint64(1+step*count), count)
		}
		f.advanceTime(blockInterval)
		require.GreaterOrEqual(t, len(f.commitBlock(blockTransactions).Receipts), blockTransactions)
		require.LessOrEqual(t, len(slices.Collect(f.entries.listEntries)), capacity)
		require.LessOrEqual(t, f.GetStats().Outstanding, 16384, "the backlog stays in the gateway")
	}
	require.Empty(t, f.submitVerified(senderCount, 1, 1).TakeOutcomes(), "a new sender is admitted")
}

func TestUnconsumedBatchesFillThePoolWithinTheValidatorsLimits(t *testing.T) {
	f := newFixture(t)
	f.holdWindowAtMaximum()
	for sender := range f.getCapacity() {
		f.submitVerified(sender, 1, 1)
		if sender < 2*mempool.MaxGatewayBatches {
			f.now = f.now.Add(batchTimeout)
			f.FinishCommit(f.now, nil)
			f.holdWindowAtMaximum()
			f.Tick(f.now)
			f.mailbox.TakeAll()
		}
	}
	require.Len(t, f.batches, windowBatches)
	require.Equal(t, []subscription.Outcome{{Err: ErrFull}}, f.submitVerified(f.getCapacity(), 1, 1).TakeOutcomes())
}

// Random expiry, conflicts, resubmission, lost batches and snapshots leave no transaction without a result, and leak nothing.
func TestEverySubmissionGetsExactlyOneCorrectOutcome(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		var transactions []*protocol.Transaction
		var targets []*subscription.Subscription
		submit := func(transaction *protocol.Transaction) {
			transactions = append(transactions, transaction)
			targets = append(targets, f.submit(transaction))
		}
		t.Repeat(map[string]func(*rapid.T){
			"submit": func(t *rapid.T) {
				content := newContent(rapid.IntRange(0, 2).Draw(t, "sender"), rapid.Uint64Range(1, 5).Draw(t, "nonce"))
				if rapid.Bool().Draw(t, "isKeyed") {
					content.HasMaxFee, content.PaymentKey, content.Nonce = true, protocol.PaymentKey{byte(content.Nonce)}, 0
				}
				content.ValidUntil = protocol.NewTimestamp(f.now).Add(rapid.SampledFrom([]time.Duration{time.Second, time.Hour}).Draw(t,
					"validity"))
				submit(content.Sign(signingKey))
			},
			"resubmit": func(t *rapid.T) {
				if len(transactions) > 0 {
					submit(rapid.SampledFrom(transactions).Draw(t, "transaction"))
				}
			},
			"wait": func(t *rapid.T) {
				f.advanceTime(rapid.SampledFrom([]time.Duration{0, batchTimeout, 2 * time.Second}).Draw(t, "duration"))
			},
			"commit": func(*rapid.T) { f.commitBlock(1) },
			"lose":   func(*rapid.T) { f.received = nil },
			"snapshot": func(*rapid.T) {
				f.executeBlock(1)
				f.ReleaseAllBatches()
			},
		})
		for range 3 {
			f.advanceTime(stalledResendInterval)
			f.commitBlock(len(transactions))
		}
		f.advanceTime(stalledResendInterval)
		for index, transaction := range transactions {
			outcomes := targets[index].TakeOutcomes()
			require.Len(t, outcomes, 1)
			if outcome := outcomes[0]; outcome.Err == nil {
				require.Equal(t, f.executed[newIdentity(&transaction.Sender, transaction.PaymentKey, transaction.Nonce)],
					outcome.Block.Receipts[outcome.ReceiptIndex].TransactionID)
			} else if !errors.Is(outcome.Err, ErrVariantLimit) {
				require.Error(t, f.checkTransaction(transaction), "refused with %v", outcome.Err)
			}
		}
		f.requireEmpty()
		require.Empty(t, slices.Collect(f.entries.listEntries))
		require.Zero(t, f.senders.buckets)
	})
}

func TestForgeryGetsOneRefusalFromAFullPoolWhetherOrNotItsNonceIsUsed(t *testing.T) {
	for expected, fillPool := range map[error]func(*fixture){
		ErrSenderLimit: func(f *fixture) { f.submitVerified(1, 10, capacity/2) },
		ErrFull:        func(f *fixture) { f.slotCount = capacity },
		ErrDiskBudget:  func(f *fixture) { f.config.IsDiskFull = func() bool { return true } },
	} {
		f := newFixture(t)
		f.submit(newContent(1, 1).Sign(signingKey))
		f.advanceTime(0)
		f.commitBlock(1)
		fillPool(f)
		outcomes := f.submit(
			newContent(1, 1).AttachSignature(protocol.Signature{}), newContent(1, 2).AttachSignature(protocol.Signature{}),
		).TakeOutcomes()
		if errors.Is(expected, ErrDiskBudget) {
			require.ErrorIs(t, outcomes[0].Err, errNonceUsed, "a retry must still get its receipt")
			require.NotErrorIs(t, outcomes[0].Err, expected)
			outcomes[0].Err = GetForgeryError(outcomes[0].Err)
		}
		require.Equal(t, []error{expected, expected}, []error{outcomes[0].Err, outcomes[1].Err})
	}
}

func TestFullPoolDoesNotReadTheState(t *testing.T) {
	f := newFixture(t)
	f.slotCount = capacity
	f.config.PrefetchSenders = func([]*protocol.Transaction) { t.Error("PrefetchSenders was called") }
	f.config.CheckTransaction = func(*protocol.Transaction) error { return errors.New("CheckTransaction was called") }
	require.ErrorIs(t, f.submit(newContent(1, 1).Sign(signingKey)).TakeOutcomes()[0].Err, ErrFull)
}

func TestBatchesOfCapturesAndTransfersStayWithinTheCostLimit(t *testing.T) {
	f := newFixture(t)
	f.holdWindowAtMaximum()
	transactions, totalCost := make([]*protocol.Transaction, 1500), 0
	for index := range transactions {
		content := newContent(index%7, uint64(1+index))
		if index%3 > 0 {
			content.Kind, content.Amount = protocol.KindCapture, 0
			content.Payload = codec.Encode(&protocol.Capture{Legs: make([]protocol.CaptureLeg, index%9)})
		}
		transactions[index] = content.AttachSignature(protocol.Signature{})
		totalCost += mempool.ComputeExecutionCost(transactions[index])
	}
	require.Empty(t, f.submit(transactions...).TakeOutcomes())
	for len(f.unverified) > 0 {
		f.queueVerified(f.takeVerifierJob(), nil)
	}
	f.advanceTime(time.Second / 10)
	require.Equal(t, len(transactions), f.GetStats().Outstanding)
	require.Equal(t, totalCost, f.window.cost)
	require.Greater(t, len(f.received), 3)
	for _, batch := range f.received {
		require.LessOrEqual(t, mempool.ComputeWork(batch.Transactions), mempool.MaxBatchCost)
	}
}
