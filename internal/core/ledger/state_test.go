package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func TestSkippedTransactionNamesItsReasonAndChangesNothing(t *testing.T) {
	chain, other := newChains(t, ledgertest.Options{Fee: 2})
	sender, unfunded, poor := chain.GetAccount(1), chain.GetAccount(100), chain.GetAccount(101)
	chain.AppendTransactions(chain.SignTransfer(sender, poor.Address, 1))
	valid := chain.SignTransfer(sender, poor.Address, 5).TransactionContent
	head := chain.State.Head()
	blockTime := head.Header.Time + 1
	for expected, alter := range map[error]func(*protocol.TransactionContent){
		protocol.ErrWrongNetwork:   func(c *protocol.TransactionContent) { c.Network[0]++ },
		protocol.ErrUnknownShard:   func(c *protocol.TransactionContent) { c.Recipient.Shard = 2 },
		protocol.ErrInvalidAmount:  func(c *protocol.TransactionContent) { c.Amount = protocol.MaxAmount + 1 },
		protocol.ErrInvalidNonce:   func(c *protocol.TransactionContent) { c.Nonce = 0 },
		protocol.ErrInvalidPayload: func(c *protocol.TransactionContent) { c.Kind = protocol.KindBond },
		ledger.ErrWrongShard:       func(c *protocol.TransactionContent) { c.Sender = other.GetAccount(1).Address },
		ledger.ErrExpired:          func(c *protocol.TransactionContent) { c.ValidUntil = blockTime - 1 },
		ledger.ErrValidityTooLong:  func(c *protocol.TransactionContent) { c.ValidUntil = blockTime.Add(protocol.MaxValidity) + 1 },
		ledger.ErrNonceUsed:        func(c *protocol.TransactionContent) { c.Nonce, c.ValidUntil = 1, 0 },
		ledger.ErrNonceTooHigh:     func(c *protocol.TransactionContent) { c.Nonce = 2 + protocol.NonceWindow },
		ledger.ErrWrongKey:         func(c *protocol.TransactionContent) { c.Key = poor.Key.PublicKey() },
		ledger.ErrUnknownSender:    func(c *protocol.TransactionContent) { c.Sender, c.Key = unfunded.Address, unfunded.Key.PublicKey() },
		ledger.ErrCannotPayFee:     func(c *protocol.TransactionContent) { c.Sender, c.Key = poor.Address, poor.Key.PublicKey() },
	} {
		content := valid
		alter(&content)
		transaction := content.AttachSignature(protocol.Signature{})
		result, err := chain.State.Execute(blockTime, &protocol.Body{Transactions: []*protocol.Transaction{transaction}})
		require.NoError(t, err)
		require.ErrorIs(t, result.Skipped[0].Err, expected)
		require.ErrorIs(t, chain.State.CheckTransaction(transaction, blockTime), expected)
		require.Equal(t, head.Header.Accounts, result.Block.Header.Accounts)
		require.Empty(t, result.Receipts)
		chain.State.Rollback()
	}
}

func TestTransferSkippedBeforeItsSenderWasFundedCanBeSentAgain(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{})
	early := chain.SignTransfer(chain.GetAccount(100), chain.GetAccount(1).Address, 5)
	result := chain.AppendTransactions(early, chain.SignTransfer(chain.GetAccount(1), early.Sender, 5))
	require.Equal(t, []ledger.Skip{{ID: early.ID, Err: ledger.ErrUnknownSender}}, result.Skipped)
	require.NoError(t, chain.State.CheckTransaction(early, result.Block.Header.Time))
	require.Equal(t, []protocol.ReceiptKind{protocol.ReceiptDebit, protocol.ReceiptCredit},
		listReceiptKinds(chain.AppendTransactions(early)))
}

func TestRecoveryKeyAloneRotatesKeysAndCannotSpend(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{})
	first := chain.GetAccount(1)
	second := ledgertest.Account{Address: first.Address, Key: chain.Network.DeriveKey("second")}
	recovery := ledgertest.Account{Address: first.Address, Key: chain.Network.DeriveKey("recovery")}
	rotate := protocol.NewSetAccountKeysOperation(protocol.AccountKeys{Key: second.Key.PublicKey(), RecoveryKey: recovery.Key.PublicKey()})
	rotateBack := protocol.NewSetAccountKeysOperation(protocol.AccountKeys{Key: first.Key.PublicKey()})
	transactions := []*protocol.Transaction{
		chain.SignOperation(first, rotate), chain.SignTransfer(second, first.Address, 1),
		chain.SignTransfer(first, first.Address, 1), chain.SignTransfer(recovery, first.Address, 1),
		chain.SignOperation(second, rotateBack),
		chain.SignOperation(recovery, rotateBack), chain.SignTransfer(first, first.Address, 1),
	}
	result := chain.AppendTransactions(transactions...)
	require.Equal(t, slices.Concat(transactions[:2], transactions[5:]), result.Block.Body.Transactions)
	for _, skip := range result.Skipped {
		require.ErrorIs(t, skip.Err, ledger.ErrWrongKey)
	}
}

func TestInvalidBlockLeavesTheStateUnchanged(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{})
	transfer := chain.SignTransfer(chain.GetAccount(1), chain.GetAccount(100).Address, 5)
	block, follower := chain.AppendTransactions(transfer).Block, chain.Network.NewState(t, 0)
	genesis := follower.Head()
	for name, alter := range map[string]func(*protocol.Block){
		"parent":         func(b *protocol.Block) { b.Header.ParentHash[0]++ },
		"time":           func(b *protocol.Block) { b.Header.Time = genesis.Header.Time },
		"extreme time":   func(b *protocol.Block) { b.Header.Time = 1<<63 - 1 },
		"state root":     func(b *protocol.Block) { b.Header.Accounts.Root[0]++ },
		"batch":          func(b *protocol.Block) { b.Body.BatchIDs = make([]protocol.Hash, 1) },
		"repeated":       func(b *protocol.Block) { b.Body.Transactions = append(b.Body.Transactions, transfer) },
		"invalid slice":  func(b *protocol.Block) { b.Body.Slices = make([]protocol.Slice, 1) },
		"invalid notice": func(b *protocol.Block) { b.Body.Notices = make([]protocol.Notice, 1) },
		"too many": func(b *protocol.Block) {
			b.Body.Transactions = make([]*protocol.Transaction, protocol.MaxBlockTransfers+1)
		},
		"too many credits": func(b *protocol.Block) {
			b.Body.Slices = []protocol.Slice{{Entries: make([]protocol.OutboxEntry, protocol.MaxBlockCredits+1)}}
		},
	} {
		altered := codectest.CloneValue(block)
		alter(altered)
		_, err := follower.Replay(altered)
		require.ErrorIs(t, err, ledger.ErrInvalidBlock, name)
		require.Same(t, genesis, follower.Head(), name)
	}
	_, err := follower.Replay(block)
	require.NoError(t, err)
}

func TestStateThatOmitsReceiptsComputesTheSameHeaders(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{})
	follower := chain.Network.NewState(t, 0)
	follower.OmitReceipts()
	sender := chain.GetAccount(1)
	for height, transferCount := range []int{3, 40, 0, 1, 40} {
		var transactions []*protocol.Transaction
		for index := range transferCount {
			// Each index of the buffer holds a keyed receipt in one block, and one without a key in the next.
			if recipient := chain.GetAccount(2 + index%3).Address; (height+index)%2 == 0 {
				transactions = append(transactions, chain.SignKeyedTransfer(sender, fmt.Sprint(height, "-", index), recipient, 1))
			} else {
				transactions = append(transactions, chain.SignTransfer(sender, recipient, 1))
			}
		}
		expected := chain.AppendTransactions(transactions...)
		require.GreaterOrEqual(t, len(expected.Receipts), 2*transferCount)
		_, err := follower.Replay(expected.Block)
		require.NoError(t, err)
		follower.Rollback()
		result, err := follower.Replay(expected.Block)
		require.NoError(t, err)
		require.Equal(t, expected.Version.Hash, result.Version.Hash)
		require.Nil(t, result.Receipts)
		follower.Commit()
	}
}

func TestClosingBlockChainsTheNextDocumentOnTheGrid(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{EpochDuration: 10 * time.Second})
	first, origin := &chain.State.Head().Committee.Document, chain.Network.Genesis.Time
	require.False(t, chain.AppendBlockAt(first.EndsAt-1, protocol.Body{}).Block.Header.IsClosing())

	// The shard stalls across several boundaries.
	closing, err := chain.State.Execute(origin.Add(50*time.Second), &protocol.Body{})
	require.NoError(t, err)
	_, err = chain.State.Execute(closing.Block.Header.Time+1, &protocol.Body{})
	require.ErrorIs(t, err, ledger.ErrEpochClosing)
	chain.State.Rollback()
	require.Equal(t, closing.Version, chain.AppendBlockAt(closing.Block.Header.Time, protocol.Body{}).Version)

	change := chain.BuildEpochChange(0)
	require.NoError(t, change.Verify(chain.Network.ID, first))
	expected := *first
	expected.Epoch = 1
	expected.PreviousHash = protocol.HashValue(first)
	expected.EndsAt = origin.Add(time.Minute)
	require.Equal(t, expected, change.Next.Document)

	header := chain.AppendTransactions().Block.Header
	require.Equal(t, uint64(1), header.Epoch)
	require.Equal(t, protocol.NewTree([]protocol.Hash{protocol.HashValue(first), protocol.HashValue(&expected)}), header.Documents)
	require.Equal(t, header.Documents, closing.Block.Header.Documents)
	proof := chain.ProveHeader(1)
	_, err = proof.VerifyInclusion()
	require.NoError(t, err)
}

func TestNewStateChecksTheAllocations(t *testing.T) {
	for expected, alter := range map[string]func(protocol.Allocations){
		"more than one allocation": func(a protocol.Allocations) { a[1].Address = a[0].Address },
		"on another shard":         func(a protocol.Allocations) { a[1].Address.Shard = 1 },
		"overflows":                func(a protocol.Allocations) { a[1].Balance = protocol.MaxAmount },
		"expected the supply":      func(a protocol.Allocations) { a[1].Balance++ },
	} {
		network := ledgertest.NewNetwork(ledgertest.Options{})
		alter(network.Allocations[0])
		_, err := ledger.NewState(network.Genesis, 0, network.Allocations[0], 1)
		require.ErrorContains(t, err, "allocations have the hash")
		network.Genesis.Shards[0].AllocationsHash = protocol.HashValue(&network.Allocations[0])
		_, err = ledger.NewState(network.Genesis, 0, network.Allocations[0], 1)
		require.ErrorIs(t, err, protocol.ErrInvalidGenesis)
		require.ErrorContains(t, err, expected)
		_, err = ledger.NewState(network.Genesis, 2, nil, 1)
		require.ErrorIs(t, err, protocol.ErrUnknownShard)
	}
}

// FuzzExecute decodes any body and executes it on a state with staking and handoff history.
func FuzzExecute(f *testing.F) {
	source, chain := buildSampleChains(f, protocol.Version)
	sender, nodeKey := chain.GetAccount(0), chain.State.Head().Committee.Directory.NodeKeys[0]
	body := protocol.Body{
		Notices:      chain.SignAllReady(),
		Transactions: chain.SignReplacement(1),
		Slices:       []protocol.Slice{source.BuildSlice(1, 1, 0, 9)},
	}
	f.Add(codec.Encode(&body), false)
	for _, amount := range []uint64{0, 1, protocol.MaxAmount, 1<<64 - 1} {
		f.Add(codec.Encode(&protocol.Body{Transactions: []*protocol.Transaction{
			chain.SignTransfer(sender, sender.Address, amount), chain.SignTransfer(sender, source.GetAccount(0).Address, amount),
			chain.SignOperation(sender, protocol.NewBondOperation(nodeKey, amount)),
			chain.SignOperation(sender, protocol.NewUnbondOperation(nodeKey, amount)),
			chain.SignOperation(sender, protocol.NewLeaveOperation(nodeKey)),
		}}), true)
	}
	f.Fuzz(func(t *testing.T, data []byte, isClosing bool) {
		var candidates protocol.Body
		if codec.Decode(data, &candidates) != nil {
			return
		}
		blockTime := chain.State.Head().Header.Time + 1
		if isClosing {
			blockTime = chain.State.Head().Committee.Document.EndsAt
		}
		result, err := chain.State.Execute(blockTime, &candidates)
		require.NoError(t, err)
		requireSupply(t, chain)
		require.NoError(t, result.Version.Committee.Document.Validate())
		chain.State.Rollback()
		_, err = chain.State.Replay(codectest.CloneValue(result.Block))
		require.NoError(t, err)
		chain.State.Rollback()
	})
}

func TestLargeGenesisExecutesABlockOfVersion1AlsoAfterAMigrationWasRolledBack(t *testing.T) {
	w := newWorkload(workloadOptions{accountCount: 3000, blockSize: 50})
	body, state := w.makeBody(t), w.network.NewState(t, 0)
	parts := listSnapshotParts(state.Snapshot())
	restorer, err := ledger.NewRestorer(w.network.Genesis, &state.Head().Header, parts[0])
	require.NoError(t, err)
	for index, chunk := range parts[1:] {
		require.NoError(t, restorer.AddChunk(index, chunk))
	}
	expected, err := restorer.Finish()
	require.NoError(t, err)

	_, err = state.Execute(state.Head().Header.Time+1, body)
	require.NoError(t, err)
	state.Rollback()
	for _, transaction := range body.Transactions {
		transaction.HasMaxFee = false
	}
	body.Version = protocol.Version1
	for _, target := range []*ledger.State{expected, state} {
		result, err := target.Execute(target.Head().Header.Time+1, body)
		require.NoError(t, err)
		require.Greater(t, len(result.Block.Body.Transactions), 20)
	}
	require.Equal(t, expected.Head().Hash, state.Head().Hash)
}
