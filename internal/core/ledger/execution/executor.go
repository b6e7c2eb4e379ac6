package execution

import (
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/slotindex"
	"github.com/nalora/nalora/internal/core/ledger/staking"
	"github.com/nalora/nalora/protocol"
)

// Executor executes blocks on the accounts and the recent keys of one shard. It is not safe for concurrent use.
type Executor struct {
	genesis    *protocol.Genesis
	accounts   *accounts.Table
	recentKeys *recentkeys.Index

	// The remaining fields are memory that each block reuses.
	receipts  receiptLog
	lookahead lookahead
	outbox    outboxLog
	slots     slotindex.Index
	// transactionIDs holds the concatenated IDs of the executed transactions, so that no later pass reads the transactions.
	transactionIDs []byte
	effects        []effect // Of the executing transaction.
	// hasValidSignatures holds, by transaction ID, the results of verifyOrders in the executing block.
	hasValidSignatures map[protocol.Hash]bool
}

// NewExecutor returns the executor of table and keys. Each of its methods takes the Version that these hold.
func NewExecutor(genesis *protocol.Genesis, table *accounts.Table, keys *recentkeys.Index) *Executor {
	return &Executor{genesis: genesis, accounts: table, recentKeys: keys, hasValidSignatures: map[protocol.Hash]bool{}}
}

// OmitReceipts leaves Result.Receipts and Result.ReceiptTree nil from now on.
func (x *Executor) OmitReceipts() { x.receipts.isReused = true }

// ExecuteBlock pushes a speculative block onto the accounts and the recent keys, and hashes it on at most coreCount cores. The caller
// must have checked its time, its size and its version. Unless certifiedTree is nil, it becomes Header.Accounts, and the block ends
// with accounts.Table.FinishBlockWithoutTree.
func (x *Executor) ExecuteBlock(
	parent *Version, blockTime protocol.Timestamp, candidates *protocol.Body, verifySlices BatchVerifier, certifiedTree *protocol.Tree,
	coreCount int,
) (result *Result, keyChange recentkeys.Change) {
	x.accounts.RunBlock(candidates.SelectRules(&parent.Committee.Document).Layout, coreCount, func() {
		e := x.newExecution(parent, blockTime, candidates, coreCount)
		e.certifiedTree = certifiedTree
		e.executeBody(candidates, verifySlices)
		result, keyChange = e.result, e.finishBlock()
	})
	return result, keyChange
}

// CheckTransaction returns the reason for which a block on parent with blockTime would skip transaction if it came first, or nil.
func (x *Executor) CheckTransaction(parent *Version, transaction *protocol.Transaction, blockTime protocol.Timestamp) error {
	checker := authorizer{accounts: x.accounts, recentKeys: x.recentKeys, parent: parent, blockTime: blockTime, rules: parent.GetRules()}
	_, err := checker.authorizeTransaction(transaction)
	return err
}

// PrefetchSenders loads what CheckTransaction reads for a few dozen transactions, and the index slots of their recipients.
func (x *Executor) PrefetchSenders(transactions []*protocol.Transaction) {
	x.loadSenders(transactions)
	const maxCount = 64
	for batch := range slices.Chunk(transactions, maxCount) {
		senders, recipients := make([]*protocol.Address, 0, maxCount), make([]*protocol.Address, 0, maxCount)
		for _, transaction := range batch {
			senders, recipients = append(senders, &transaction.Sender), append(recipients, &transaction.Recipient)
		}
		indexes, keys := make([]uint32, len(batch), maxCount), make([]recentkeys.Location, len(batch), maxCount)
		x.accounts.GuessIndexes(indexes, senders)
		for position, transaction := range batch {
			x.accounts.SetGuess(&transaction.Sender, indexes[position])
			keys[position] = x.recentKeys.LocateKey(&transaction.PaymentKey, indexes[position])
		}
		x.accounts.PrefetchRecords(indexes)
		x.recentKeys.PrefetchLocations(keys)
		x.accounts.PrefetchSlots(recipients)
	}
}

func (x *Executor) loadSenders(transactions []*protocol.Transaction) {
	x.accounts.LoadAccounts(len(transactions), func(position int) *protocol.Address { return &transactions[position].Sender }, nil)
}

// CheckNotice returns nil if notice would take effect in a block on v.
func (v *Version) CheckNotice(notice *protocol.Notice) error {
	if notice.RestartOrderHash != nil {
		return fmt.Errorf("%w: only a leader adds the notice of a restart order", staking.ErrInvalidNotice)
	}
	return v.newTransition(v.GetRules()).ApplyNotice(notice)
}
