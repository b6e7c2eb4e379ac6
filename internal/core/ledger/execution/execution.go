package execution

import (
	"cmp"
	"errors"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/staking"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// minParallelCount is the number of transactions and credits below which other cores gain less than it costs to wake them.
const minParallelCount = 512

// execution builds one block.
type execution struct {
	*Executor
	rules   *protocol.Rules
	staking *staking.Transition
	parent  *Version
	version *Version
	result  *Result
	// certifiedTree, unless it is nil, replaces the computation of Header.Accounts.
	certifiedTree *protocol.Tree
	// coreCount is the number of cores that hash the block, and maxCoreCount that of all cores.
	coreCount, maxCoreCount int

	roundItemCount     int // The transactions and credits of the current round.
	fees               uint64
	stakingCount       int
	voidedRangeCount   int
	examinedOrderCount int
	captureLegCount    int
	frozen             frozenPayers
	// The remaining fields are memory that each authorization reuses.
	prefetchedAddresses [2 * authorizationBatchSize]protocol.Address
	attachmentBuffer    []byte
	authorization       protocol.Authorization
	coder               codec.Codec
}

func (x *Executor) newExecution(parent *Version, blockTime protocol.Timestamp, candidates *protocol.Body, maxCoreCount int) *execution {
	coreCount := maxCoreCount
	if len(candidates.Transactions)+CountCredits(candidates) < minParallelCount {
		coreCount = 1
	}
	clear(x.hasValidSignatures)
	rules := candidates.SelectRules(&parent.Committee.Document)
	version := &Version{
		Header: protocol.Header{
			Network: parent.Header.Network, Shard: parent.Header.Shard, Epoch: parent.Committee.Document.Epoch,
			Height: parent.Header.Height + 1, ParentHash: parent.Hash, Time: blockTime,
		},
		Committee: parent.Committee,
		History:   parent.History.Extend(parent.Hash),
		Documents: parent.Documents,
		Channels:  slices.Clone(parent.Channels), PeerDocuments: slices.Clone(parent.PeerDocuments),
		Outboxes: slices.Clone(parent.Outboxes), Inboxes: slices.Clone(parent.Inboxes),
	}
	switch version.Layout = rules.Layout; {
	case parent.Private != nil:
		version.Private = new(*parent.Private)
	case rules.Layout != protocol.LayoutPlain:
		version.Private = &PrivateState{Secret: x.accounts.GetFirstSecret()}
	}
	x.receipts.beginBlock(x.accounts, blockTime, candidates, coreCount)
	x.transactionIDs = x.transactionIDs[:0]
	x.slots.BeginRound(x.accounts)
	return &execution{
		Executor: x, staking: parent.newTransition(rules), rules: rules, parent: parent, version: version, coreCount: coreCount,
		maxCoreCount: maxCoreCount,
		result: &Result{
			Version: version,
			Block: &protocol.Block{Body: protocol.Body{
				BatchIDs: candidates.BatchIDs, Version: candidates.Version,
			}},
			Outbox: make([][]protocol.OutboxEntry, len(parent.Channels)), OutboxLeaves: make([][]protocol.Hash, len(parent.Channels)),
		},
	}
}

// newTransition returns the staking transition of a block on v.
func (v *Version) newTransition(rules *protocol.Rules) *staking.Transition {
	return staking.NewTransition(v.Header.Network, &v.Committee.Document, v.Registry, rules)
}

func (e *execution) executeBody(candidates *protocol.Body, verifySlices BatchVerifier) {
	notices := candidates.Notices
	if len(notices) > 0 && notices[0].RestartOrderHash != nil && e.rules.AcceptsRestartNotices {
		e.appendRestartMarkers(*notices[0].RestartOrderHash) // A marker must be the first entry after the order's block.
		e.staking.RecordRestart(&notices[0], &e.parent.Header)
		e.result.Block.Body.Notices, notices = []protocol.Notice{notices[0]}, notices[1:]
	}
	e.executeSlices(candidates.Slices, verifySlices)
	e.executeTransactions(candidates.Transactions)
	e.expireAuthorizations()
	e.updateFrozenSlots()
	e.executeNotices(notices)
	if e.fees > 0 {
		e.creditAccount(e.getUnionAccount(), protocol.ReceiptFees, e.fees)
	}
	e.version.Registry = e.staking.GetRegistry()
	if e.version.Header.Time >= e.parent.Committee.Document.EndsAt {
		e.closeEpoch()
	}
}

// extendRound makes room for itemCount more transactions or credits, which must not exceed Table.GetRoundLength.
func (e *execution) extendRound(itemCount int) {
	if e.roundItemCount > 0 && e.roundItemCount+itemCount > e.accounts.GetRoundLength() {
		e.receipts.hashRemaining()
		e.accounts.FinishEarlyRound(e.coreCount)
		e.slots.BeginRound(e.accounts)
		e.roundItemCount = 0
	}
	e.roundItemCount += itemCount
}

// finishBlock hashes everything that the block has changed, and completes its header.
func (e *execution) finishBlock() (keyChange recentkeys.Change) {
	header, body := &e.version.Header, &e.result.Block.Body
	private := cmp.Or(e.version.Private, new(PrivateState)) // A block of version 1 discards it.
	// The tasks of one call share no variable that one of them writes.
	parallel.Run(e.coreCount,
		e.receipts.hashRemaining,
		func() { private.Secret = advanceSecret(private.Secret, body.Slices, e.transactionIDs) },
	)
	var readErr error // Only the caller's goroutine may panic with it.
	parallel.Run(e.coreCount,
		func() {
			readErr = checkpointio.CatchUnreadableState(func() error {
				header.Accounts = e.finishAccounts(&private.Secret)
				return nil
			})
		},
		func() {
			keyChange = e.recentKeys.FinishBlock(header.Time, e.rules.RecentKeyLifetime)
			private.RecentKeysHash = protocol.HashValue(&e.recentKeys.Queue)
		},
		func() { header.Receipts = e.receipts.buildTree(e.result) },
		func() { header.BodyHash = body.ComputeHashFromIDs(e.transactionIDs) },
		e.extendOutboxes,
	)
	if readErr != nil {
		panic(readErr)
	}
	e.version.completeHeader(e.parent)
	e.result.Block.Header = *header
	return keyChange
}

// finishAccounts returns Header.Accounts.
func (e *execution) finishAccounts(secret *protocol.Hash) protocol.Tree {
	if e.certifiedTree != nil {
		e.accounts.FinishBlockWithoutTree(secret, e.coreCount)
		return *e.certifiedTree
	}
	coreCount := e.coreCount
	if e.accounts.HasDeferredUpdate() {
		coreCount = e.maxCoreCount
	}
	e.accounts.FinishBlock(secret, coreCount)
	return e.accounts.ComputeTree()
}

func (e *execution) getUnionAccount() *protocol.Address {
	return &e.genesis.Shards[e.version.Header.Shard].UnionAccount
}

// creditAccount adds amount to the balance of an address of this shard, and returns the new receipt.
func (e *execution) creditAccount(address *protocol.Address, kind protocol.ReceiptKind, amount uint64) *protocol.Receipt {
	index := e.accounts.FindOrCreateAccount(address)
	e.accounts.ModifyRecord(index).Balance += amount
	receipt := e.receipts.appendReceipt(index, kind)
	receipt.Amount = amount
	return receipt
}

func (e *execution) executeNotices(candidates []protocol.Notice) {
	invalidCount := 0
	for index := range candidates {
		err := ErrBlockLimit
		if invalidCount < protocol.MaxBlockInvalidNotices && candidates[index].RestartOrderHash == nil {
			err = e.staking.ApplyNotice(&candidates[index])
		}
		if err == nil {
			e.result.Block.Body.Notices = append(e.result.Block.Body.Notices, candidates[index])
			continue
		}
		e.result.SkippedNotices = append(e.result.SkippedNotices, err)
		if errors.Is(err, staking.ErrInvalidNotice) {
			invalidCount++
		}
	}
}

func (e *execution) closeEpoch() {
	committee, payouts := e.staking.CloseEpoch(e.genesis.Time, e.version.Header.Time)
	for _, payout := range payouts {
		if payout.IsForfeit {
			e.creditAccount(e.getUnionAccount(), protocol.ReceiptForfeit, payout.Amount).Counterparty = payout.Owner
		} else {
			e.creditAccount(&payout.Owner, protocol.ReceiptRelease, payout.Amount)
		}
	}
	e.version.Registry = e.staking.GetRegistry()
	e.version.Header.NextDocumentHash = e.version.Registry.DocumentHash
	e.version.setCommittee(committee)
}

// CountCredits returns the number of entries in the slices of body.
func CountCredits(body *protocol.Body) (count int) {
	for index := range body.Slices {
		count += len(body.Slices[index].Entries)
	}
	return count
}
