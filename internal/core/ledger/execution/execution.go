package execution

import (
	"cmp"
	"errors"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/internal/core/ledger/staking"
	"github.com/nalora/nalora/protocol"
)

// Buffers is the memory that each block reuses.
type Buffers struct {
	Receipts receiptLog
	outbox   outboxLog
	// transactionIDs holds the concatenated IDs of the executed transactions, so that no later pass reads the transactions.
	transactionIDs []byte
}

// execution builds one block.
type execution struct {
	genesis    *protocol.Genesis
	accounts   *accounts.Table
	recentKeys *recentkeys.Index
	*Buffers
	rules     *protocol.Rules
	staking   *staking.Transition
	parent    *Version
	Version   *Version
	Result    *Result
	coreCount int // The number of cores that hash the block.

	roundItemCount   int // The transactions and credits of the current round.
	fees             uint64
	stakingCount     int
	voidedRangeCount int
	// followUp, if a successful applyOperation has set it, appends the receipts that come after the sender's.
	followUp func()
}

// NewExecution begins a block on parent, which table and keys must hold.
func NewExecution(
	genesis *protocol.Genesis, table *accounts.Table, keys *recentkeys.Index, buffers *Buffers,
	parent *Version, blockTime protocol.Timestamp, candidates *protocol.Body, coreCount int,
) *execution {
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
	buffers.Receipts.beginBlock(table, blockTime, candidates, coreCount)
	buffers.transactionIDs = buffers.transactionIDs[:0]
	rules := candidates.Version.GetRules()
	return &execution{
		genesis: genesis, accounts: table, recentKeys: keys, Buffers: buffers,
		staking: parent.NewTransition(rules), rules: rules,
		parent: parent, Version: version, coreCount: coreCount,
		Result: &Result{
			Version: version,
			Block: &protocol.Block{Body: protocol.Body{
				BatchIDs: candidates.BatchIDs, Version: candidates.Version,
			}},
			Outbox: make([][]protocol.OutboxEntry, len(parent.Channels)), OutboxLeaves: make([][]protocol.Hash, len(parent.Channels)),
		},
	}
}

// NewTransition returns the staking transition of a block on v.
func (v *Version) NewTransition(rules *protocol.Rules) *staking.Transition {
	return staking.NewTransition(v.Header.Network, &v.Committee.Document, v.Registry, rules)
}

func (e *execution) ExecuteBody(candidates *protocol.Body, verifySlices BatchVerifier) {
	notices := candidates.Notices
	if len(notices) > 0 && notices[0].RestartOrderHash != nil && e.rules.AcceptsRestartNotices {
		e.appendRestartMarkers(*notices[0].RestartOrderHash) // A marker must be the first entry after the order's block.
		e.staking.RecordRestart(notices[0].RestartView, e.parent.Header.Height)
		e.Result.Block.Body.Notices, notices = []protocol.Notice{notices[0]}, notices[1:]
	}
	e.executeSlices(candidates.Slices, verifySlices)
	e.executeTransactions(candidates.Transactions)
	e.executeNotices(notices)
	if e.fees > 0 {
		e.creditAccount(e.getUnionAccount(), protocol.ReceiptFees, e.fees)
	}
	e.Version.Registry = e.staking.GetRegistry()
	if e.Version.Header.Time >= e.parent.Committee.Document.EndsAt {
		e.closeEpoch()
	}
}

// extendRound makes room for itemCount more transactions or credits, which must not exceed Table.GetRoundLength.
func (e *execution) extendRound(itemCount int) {
	if e.roundItemCount > 0 && e.roundItemCount+itemCount > e.accounts.GetRoundLength() {
		e.Receipts.hashRemaining()
		e.accounts.FinishEarlyRound(e.coreCount)
		e.roundItemCount = 0
	}
	e.roundItemCount += itemCount
}

// FinishBlock hashes everything that the block has changed, and completes its header.
func (e *execution) FinishBlock() SpeculativeBlock {
	header, body, block := &e.Version.Header, &e.Result.Block.Body, SpeculativeBlock{Version: e.Version}
	private := cmp.Or(e.Version.Private, new(PrivateState)) // A block of version 1 discards it.
	// The tasks of one call share no variable that one of them writes.
	parallel.Run(e.coreCount,
		e.Receipts.hashRemaining,
		func() { header.BodyHash = body.ComputeHashFromIDs(e.transactionIDs) },
		func() { private.Secret = advanceSecret(private.Secret, body.Slices, e.transactionIDs) },
		func() {
			block.Change = e.recentKeys.FinishBlock()
			private.RecentKeysHash = protocol.HashValue(&e.recentKeys.Queue)
		},
		e.extendOutboxes,
	)
	parallel.Run(e.coreCount,
		func() { block.Undo = e.accounts.FinishBlock(&private.Secret, e.coreCount) },
		func() { header.Receipts = e.Receipts.buildTree(e.Result) },
	)
	header.Accounts = e.accounts.ComputeTree()
	e.Version.CompleteHeader(e.parent)
	e.Result.Block.Header = *header
	return block
}

func (e *execution) getUnionAccount() *protocol.Address {
	return &e.genesis.Shards[e.Version.Header.Shard].UnionAccount
}

// creditAccount adds amount to the balance of an address of this shard, and returns the new receipt.
func (e *execution) creditAccount(address *protocol.Address, kind protocol.ReceiptKind, amount uint64) *protocol.Receipt {
	index := e.accounts.FindOrCreateAccount(address)
	e.accounts.ModifyRecord(index).Balance += amount
	receipt := e.Receipts.appendReceipt(index, kind)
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
			e.Result.Block.Body.Notices = append(e.Result.Block.Body.Notices, candidates[index])
			continue
		}
		e.Result.SkippedNotices = append(e.Result.SkippedNotices, err)
		if errors.Is(err, staking.ErrInvalidNotice) {
			invalidCount++
		}
	}
}

func (e *execution) closeEpoch() {
	committee, payouts := e.staking.CloseEpoch(e.genesis.Time, e.Version.Header.Time)
	for _, payout := range payouts {
		if payout.IsForfeit {
			e.creditAccount(e.getUnionAccount(), protocol.ReceiptForfeit, payout.Amount).Counterparty = payout.Owner
		} else {
			e.creditAccount(&payout.Owner, protocol.ReceiptRelease, payout.Amount)
		}
	}
	e.Version.Registry = e.staking.GetRegistry()
	e.Version.Header.NextDocumentHash = e.Version.Registry.DocumentHash
	e.Version.SetCommittee(committee)
}

// SpeculativeBlock is an executed block that is not committed.
type SpeculativeBlock struct {
	Version *Version
	Undo    recordstore.UndoLog
	Change  recentkeys.Change
	// IsMigration marks the first block of version 2.
	IsMigration bool
}

// CountCredits returns the number of entries in the slices of body.
func CountCredits(body *protocol.Body) (count int) {
	for index := range body.Slices {
		count += len(body.Slices[index].Entries)
	}
	return count
}
