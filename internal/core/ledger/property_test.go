package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

const (
	// The genesis ends just before a power of two, so that created accounts add a level to the tree.
	firstModelAccount = 59
	modelAddressCount = 6
)

var permanentErrors = []error{ledger.ErrNonceUsed, ledger.ErrExpired, ledger.ErrKeyUsed, ledger.ErrStalePoint}

// modelMachine drives a State through speculation, rollback and restoration beside the model, while a
// follower replays only the committed blocks.
type modelMachine struct {
	network  *ledgertest.Network
	state    *ledger.State
	follower *ledger.State
	models   []*model // The committed model, then one per speculative block.
	pending  []*ledger.Result
	signed   []*protocol.Transaction
	// isFinal marks the transactions that are executed, or provably not executed, in committed blocks.
	isFinal    map[protocol.Hash]bool
	snapshots  []*ledger.Snapshot
	checkpoint checkpointBuilder
	preload    *ledger.Preload
	// outcomeCounts counts the receipts of all runs by kind and by reason, and the skipped transactions by error.
	outcomeCounts map[string]int
	// authorized holds the authorizations that any block has created, if drawsAuthorizations is set.
	authorized          []modelAuthorization
	drawsAuthorizations bool
}

func (m *modelMachine) drawAccount(t *rapid.T, shard protocol.ShardID) ledgertest.Account {
	return m.network.GetAccount(shard, firstModelAccount+rapid.IntRange(0, modelAddressCount-1).Draw(t, "account"))
}

func (m *modelMachine) drawTransaction(t *rapid.T, blockTime protocol.Timestamp) *protocol.Transaction {
	if len(m.signed) > 0 && rapid.IntRange(0, 3).Draw(t, "retry") == 0 {
		return m.signed[rapid.IntRange(0, len(m.signed)-1).Draw(t, "index")]
	}
	if m.drawsAuthorizations && rapid.IntRange(0, 3).Draw(t, "is authorization") < 3 {
		return m.drawAuthorizationTransaction(t, blockTime)
	}
	if m.network.Genesis.CanFreeze && rapid.Bool().Draw(t, "is control") {
		return m.drawControlTransaction(t, blockTime)
	}
	sender := m.drawAccount(t, 0)
	account, _ := m.state.GetAccount(sender.Address)
	const window = protocol.NonceWindow
	content := protocol.TransactionContent{
		Network: m.network.ID, Sender: sender.Address,
		Recipient: m.drawAccount(t, rapid.SampledFrom([]protocol.ShardID{0, 0, 1}).Draw(t, "shard")).Address,
		Amount:    rapid.SampledFrom([]uint64{1, 2, 30, account.Balance - 2, account.Balance, 0, protocol.MaxAmount}).Draw(t, "amount"),
		Nonce: account.Nonces.Highest +
			uint64(rapid.SampledFrom([]int{1, 2, 5, -1, -3, 0, window - 2, window, window + 1, 1 - window, -window}).Draw(t, "nonce")),
		ValidUntil: blockTime.Add(
			rapid.SampledFrom([]time.Duration{time.Hour, 0, 2000, -1000, protocol.MaxValidity, protocol.MaxValidity + 1000}).Draw(t,
				"validity"),
		),
		Payload: rapid.SampledFrom([][]byte{nil, []byte("reference")}).Draw(t, "reference"),
	}
	keys := []*protocol.PrivateKey{sender.Key, sender.Key, sender.Key, m.network.DeriveKey("rotated"), m.network.DeriveKey("recovery")}
	if rapid.IntRange(0, 15).Draw(t, "kind") == 15 {
		recoveryKey := rapid.SampledFrom([]protocol.PublicKey{{}, keys[4].PublicKey()}).Draw(t, "recovery key")
		operation := protocol.NewSetAccountKeysOperation(protocol.AccountKeys{
			Key:         keys[rapid.IntRange(2, 3).Draw(t, "key")].PublicKey(),
			RecoveryKey: recoveryKey,
		})
		content = operation.NewContent(content.Network, content.Sender, content.Nonce, content.ValidUntil)
	}
	if rapid.Bool().Draw(t, "is version 2") {
		m.drawVersion2Fields(t, &content)
	}
	// Execution does not verify signatures.
	content.Key = keys[rapid.IntRange(0, len(keys)-1).Draw(t, "signer")].PublicKey()
	m.signed = append(m.signed, content.AttachSignature(protocol.Signature{}))
	return m.signed[len(m.signed)-1]
}

// drawVersion2Fields adds a fee limit and mostly a payment key, whose point is true for the committed blocks. Like a
// payer with an old index, it may choose an earlier point.
func (m *modelMachine) drawVersion2Fields(t *rapid.T, content *protocol.TransactionContent) {
	content.HasMaxFee, content.MaxFee = true, rapid.SampledFrom([]uint64{2, 2, 2, 100, 1, 0}).Draw(t, "fee limit")
	kinds := []protocol.TransactionKind{content.Kind, content.Kind, protocol.KindCancel, protocol.KindImport}
	kind := rapid.SampledFrom(kinds).Draw(t, "kind")
	if kind == protocol.KindCancel {
		content.Kind, content.Recipient, content.Amount, content.Payload = kind, content.Sender, 0, nil
	}
	if rapid.IntRange(0, 7).Draw(t, "has no key") == 7 {
		return
	}
	content.PaymentKey, content.Nonce = protocol.PaymentKey{1, rapid.ByteMax(15).Draw(t, "payment key")}, 0
	if kind == protocol.KindImport && content.Kind == protocol.KindTransfer {
		content.Kind, content.Nonce = kind, 7
	}
	committedKeys := listKeys(m.models[0].usedKeys, content.Sender)
	point := slices.Index(append(committedKeys, content.PaymentKey), content.PaymentKey)
	content.KeyPoint = uint64(max(0, point-rapid.SampledFrom([]int{0, 0, 1, 3, -1000}).Draw(t, "point age")))
}

func (m *modelMachine) executeBlock(t *rapid.T) {
	blockTime := m.state.Head().Header.Time + protocol.Timestamp(rapid.IntRange(1, 2).Draw(t, "interval"))
	candidates := make([]*protocol.Transaction, rapid.IntRange(0, 12).Draw(t, "count"))
	for index := range candidates {
		candidates[index] = m.drawTransaction(t, blockTime)
	}
	// Half of the blocks keep an earlier layout, so that checkpoints and snapshots meet each migration.
	layout, versions := m.models[len(m.models)-1].layout, []protocol.FormatVersion{protocol.Version1, protocol.Version4, protocol.Version}
	version := versions[min(len(versions)-1, int(layout)+rapid.SampledFrom([]int{0, 0, 1, 2}).Draw(t, "layout step"))]
	m.executeBody(t, blockTime, &protocol.Body{Transactions: candidates, Version: version})
}

func (m *modelMachine) executeBody(t *rapid.T, blockTime protocol.Timestamp, body *protocol.Body) {
	parent, candidates := m.models[len(m.models)-1], body.Transactions
	var firstErr error
	if len(candidates) > 0 {
		firstErr = m.state.CheckTransaction(candidates[0], blockTime)
	}
	result, err := m.state.Execute(blockTime, body)
	require.NoError(t, err)
	next, executed := parent.executeBlock(blockTime, body)
	require.Equal(t, executed, result.Block.Body.Transactions)
	require.Equal(t, next.receipts, result.Receipts)
	m.recordAuthorizations(parent, next)
	for _, receipt := range result.Receipts {
		m.outcomeCounts[receipt.GetEntryKind()]++
		m.outcomeCounts[receipt.Reason.String()]++
		if receipt.Kind == protocol.ReceiptDebit && receipt.Operation == protocol.KindSetQuorum && next.sumSpentToday(receipt.Account) > 0 {
			m.outcomeCounts[outcomeKeysAfterSpending]++
		}
	}
	for _, skipped := range result.Skipped {
		m.outcomeCounts[skipped.Err.Error()]++
	}
	require.Len(t, result.Skipped, len(candidates)-len(executed))
	switch {
	case len(candidates) == 0 || body.Version == protocol.Version1 || (body.Version == protocol.Version4 &&
		candidates[0].UsesAuthorizations()):
	case firstErr != nil:
		require.Equal(t, candidates[0].ID, result.Skipped[0].ID)
		require.Equal(t, firstErr, result.Skipped[0].Err)
	default:
		require.Same(t, candidates[0], executed[0])
	}
	for _, transaction := range executed {
		require.False(t, m.isFinal[transaction.ID], "a transaction with a final result executed")
	}
	for index, used := range next.usedKeys {
		require.NotContains(t, next.usedKeys[:index], used, "a payment key executed twice")
	}
	m.models, m.pending = append(m.models, next), append(m.pending, result)
}

func (m *modelMachine) rollBackBlock(*rapid.T) {
	m.state.Rollback()
	if count := len(m.pending); count > 0 {
		m.models, m.pending = m.models[:count], m.pending[:count-1]
	}
}

func (m *modelMachine) commitBlock(t *rapid.T) {
	m.state.Commit()
	if len(m.pending) == 0 {
		return
	}
	result, err := m.follower.Replay(codectest.CloneValue(m.pending[0].Block))
	require.NoError(t, err)
	m.follower.Commit()
	m.models, m.pending = m.models[1:], m.pending[1:]
	for _, transaction := range m.signed {
		err := m.follower.CheckTransaction(transaction, result.Block.Header.Time)
		if m.hasFinalResult(transaction, result) || slices.Contains(permanentErrors, err) {
			m.isFinal[transaction.ID] = true
			require.Error(t, err)
			for _, speculative := range m.pending {
				require.NotContains(t, speculative.Block.Body.Transactions, transaction)
			}
		}
	}
}

// hasFinalResult applies a client's rules to the receipts and the header of a committed block.
func (m *modelMachine) hasFinalResult(transaction *protocol.Transaction, result *ledger.Result) bool {
	return result.Block.Header.Time > transaction.ValidUntil || slices.ContainsFunc(result.Receipts, func(receipt protocol.Receipt) bool {
		return receipt.Consumes(&transaction.TransactionContent)
	})
}

func (m *modelMachine) openCheckpoint(t *rapid.T) {
	if m.checkpoint.beginRecords(m.state); m.checkpoint.changes != nil {
		var err error
		m.follower, err = m.checkpoint.openState(m.network.Genesis, false)
		require.NoError(t, err)
	}
}

// advancePreload installs the pages that an earlier step has read, or reads some.
func (m *modelMachine) advancePreload(*rapid.T) {
	if m.state.SetResidentLimit(1000); m.preload != nil {
		m.preload.Install()
		m.preload = nil
	} else if m.state.NeedsPreload() {
		m.preload = m.state.BeginPreload(1)
		m.preload.Read()
	}
}

func (m *modelMachine) checkHead(t *rapid.T) {
	expected, header := m.models[len(m.models)-1], &m.state.Head().Header
	require.Equal(t, expected.computeTree(), header.Accounts)
	require.Equal(t, expected.computeSupply(), m.state.SumHoldings())
	require.Equal(t, expected.computeSupply(), m.state.Head().Registry.ComputeSupply(&m.network.Genesis.Shards[0]))
	address := m.drawAccount(t, 0).Address
	proof := m.state.ProveAccount(address)
	proved, err := proof.Verify(header, address)
	require.NoError(t, err)
	require.Equal(t, expected.findAccount(address), proved)
}

func TestStateMatchesTheNaiveModel(t *testing.T) { checkAgainstModel(t, ledgertest.Options{}) }

// checkAgainstModel draws orders and resolutions only with options.CanFreeze.
func checkAgainstModel(t *testing.T, options ledgertest.Options) (outcomeCounts map[string]int) {
	return checkMachine(t, options, false)
}

func checkMachine(t *testing.T, options ledgertest.Options, drawsAuthorizations bool) (outcomeCounts map[string]int) {
	options.AccountCount, options.Balance, options.Fee, options.RecentKeys = 62, 100, 2, 3
	network, outcomeCounts := ledgertest.NewNetwork(options), map[string]int{}
	rapid.Check(t, func(t *rapid.T) {
		m := &modelMachine{
			network: network, state: network.NewState(t, 0), follower: network.NewState(t, 0),
			models: []*model{newModel(network.Genesis, 0, network.Allocations[0])}, isFinal: map[protocol.Hash]bool{},
			outcomeCounts: outcomeCounts, drawsAuthorizations: drawsAuthorizations,
		}
		if rapid.Bool().Draw(t, "is genesis paged") {
			var err error
			m.state, err = ledger.NewPagedState(network.Genesis, 0, network.Allocations[0], 1,
				&checkpointBuilder{storage: new(memoryStorage)})
			require.NoError(t, err)
		}
		if options.CanFreeze && rapid.IntRange(0, 3).Draw(t, "starts without quorums") < 3 {
			m.commitQuorums(t)
		}
		t.Repeat(map[string]func(*rapid.T){
			"": m.checkHead, "execute": m.executeBlock, "rollback": m.rollBackBlock, "commit": m.commitBlock,
			"execute and commit": func(t *rapid.T) { m.executeBlock(t); m.commitBlock(t) },
			"prepare migration":  func(*rapid.T) { m.state.PrepareMigration() },
			"snapshot":           func(*rapid.T) { m.snapshots = append(m.snapshots, m.state.Snapshot()) },
			"extend checkpoint":  func(*rapid.T) { m.checkpoint.beginRecords(m.state) },
			"load checkpoint": func(t *rapid.T) {
				m.checkpoint.beginRecords(m.state)
				m.follower = m.checkpoint.loadState(t, network.Genesis, 1)
			},
			"replace checkpoint": func(*rapid.T) { m.checkpoint.beginSnapshot(m.state) },
			"open checkpoint":    m.openCheckpoint,
			"evict":              func(*rapid.T) { m.state.SetResidentLimit(1); m.follower.SetResidentLimit(1) },
			"preload":            m.advancePreload,
			"restore":            func(t *rapid.T) { m.follower = restoreSnapshot(t, network.Genesis, m.state.Snapshot()) },
		})
		for _, snapshot := range m.snapshots {
			require.Equal(t, snapshot.Version().Hash, restoreSnapshot(t, network.Genesis, snapshot).Head().Hash)
		}
	})
	return outcomeCounts
}
