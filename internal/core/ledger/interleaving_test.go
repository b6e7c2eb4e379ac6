package ledger_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

var (
	firstInterleavingSeed = flag.Uint64("first-interleaving-seed", 0, "first seed of TestInterleavedPagingAndMigrationChangeNoResult")
	interleavingSeedCount = flag.Uint64("interleaving-seed-count", 3, "number of its seeds")
)

// interleaving drives a paged state with several spans beside a resident one on one core, which only executes, rolls back and commits.
type interleaving struct {
	*workload
	t                 *testing.T
	reference, tested *ledger.State
	speculativeCount  int
	builder           *checkpointBuilder
	preload           *ledger.Preload
	// readers encode the checkpoint and the snapshots, and read preloaded pages, while later steps run.
	readers sync.WaitGroup
}

func (m *interleaving) drawValue(values ...int) int { return values[m.random.IntN(len(values))] }

// makeAuthorizationTransactions opens authorizations that last a few blocks, and captures from open ones to new and existing accounts.
func (m *interleaving) makeAuthorizationTransactions() (transactions []*protocol.Transaction) {
	now, allocations := m.reference.Head().Header.Time, m.network.Allocations[0]
	for slot := range uint32(m.drawValue(0, 5, 400)) {
		var content protocol.TransactionContent
		record, _ := m.reference.GetAccount(protocol.ComputeSlotAddress(0, slot))
		if open := protocol.DecodeAuthorization(record.Attachment); open != nil {
			id := protocol.NewAuthorizationID(0, slot, record.Nonces.Highest, open.TransactionID)
			capture := protocol.Capture{Authorization: id, IsFinal: m.random.IntN(3) == 0}
			for range m.drawValue(1, 1, protocol.MaxCaptureLegs) {
				recipient := allocations[m.random.IntN(m.accountCount)].Address
				recipient.KeyHash[1] += byte(m.drawValue(0, 0, 1))
				capture.Legs = append(capture.Legs, protocol.CaptureLeg{Recipient: recipient, Amount: 9, Reference: open.Reference})
			}
			content = capture.NewContent(m.network.ID, record.Nonces.Highest+1-id.GetNonce(0), 1, now+1)
			content.Key = open.CaptureKey
		} else {
			payer := m.drawValue(0, m.random.IntN(m.accountCount))
			m.nonces[0][payer]++
			content = protocol.NewAuthorizeOperation(&protocol.AuthorizationTerms{
				CaptureKey: m.keys[1], Amount: 200, IsReserved: slot%3 > 0, ExpiresAt: now + protocol.Timestamp(m.drawValue(2, 4, 1000)),
				Reference: fmt.Append(nil, m.random.Uint64()),
			}).NewContent(m.network.ID, allocations[payer].Address, m.nonces[0][payer], now+1)
			content.Key, content.HasMaxFee, content.MaxFee = m.keys[payer], true, 1
		}
		transactions = append(transactions, content.AttachSignature(protocol.Signature{}))
	}
	return append(transactions, m.makeFreezeChange())
}

// makeFreezeChange freezes or unfreezes the first account, which gives half of the authorizations.
func (m *interleaving) makeFreezeChange() *protocol.Transaction {
	chain, allocations := &ledgertest.Chain{Network: m.network, State: m.reference}, m.network.Allocations[0]
	kind := []protocol.ActionKind{protocol.ActionFreeze, protocol.ActionUnfreeze, protocol.ActionUnfreeze}[m.random.IntN(3)]
	m.nonces[0][1]++
	content := chain.ApproveAction(kind, allocations[0].Address, 0).
		NewContent(m.network.ID, allocations[1].Address, m.nonces[0][1], m.reference.Head().Header.Time+1)
	content.Key, content.HasMaxFee, content.MaxFee = m.keys[1], true, 1
	return content.AttachSignature(protocol.Signature{})
}

// executeReference executes a new block on the reference state.
func (m *interleaving) executeReference() (candidates *protocol.Body, result *ledger.Result) {
	versions := []protocol.FormatVersion{protocol.Version1, protocol.Version4, protocol.Version}
	m.version = versions[min(len(versions)-1, int(m.reference.Head().Layout)+m.drawValue(0, 0, 0, 0, 1, 2))]
	m.blockSize = m.drawValue(1, 20, 150, 700)
	for index, allocation := range m.network.Allocations[0] { // A rollback has freed some nonces and payment keys.
		account, _ := m.reference.GetAccount(allocation.Address)
		m.nonces[0][index], m.keyCounts[0][index] = account.Nonces.Highest, account.PaymentKeys.Count
	}
	m.crossShardShare = 0
	if m.version.IsCurrent() { // The source shard never rolls back.
		m.crossShardShare = 0.2
	}
	body := m.makeGrowingBody(m.t)
	for index, transaction := range body.Transactions {
		if content := transaction.TransactionContent; m.version == protocol.Version1 && content.PaymentKey.IsZero() {
			content.HasMaxFee, content.MaxFee = false, 0
			body.Transactions[index] = content.AttachSignature(protocol.Signature{})
		}
	}
	if m.version.IsCurrent() {
		body.Transactions = append(body.Transactions, m.makeAuthorizationTransactions()...)
	}
	if channel := m.reference.Head().Channels[1]; len(body.Slices) > 0 && body.Slices[0].FirstIndex != channel.Inbox.Size {
		body.Slices = nil
	}
	result, err := m.reference.Execute(m.reference.Head().Header.Time+1, body)
	require.NoError(m.t, err)
	return body, result
}

func (m *interleaving) executeBlock() {
	body, expected := m.executeReference()
	actual, err := m.tested.Execute(expected.Version.Header.Time, body)
	require.NoError(m.t, err)
	require.Equal(m.t, expected.Version.Header, actual.Version.Header)
	m.speculativeCount++
}

// replayRun first offers the run with one altered header, and then commits or rolls back all of it.
func (m *interleaving) replayRun() {
	var expected []*ledger.Result
	var blocks []*protocol.Block
	for range m.drawValue(2, 3, 5) {
		_, result := m.executeReference()
		expected, blocks = append(expected, result), append(blocks, result.Block)
	}
	altered, index, parent := slices.Clone(blocks), m.random.IntN(len(blocks)), m.tested.Head()
	if altered[index] = new(*blocks[index]); index == len(blocks)-1 {
		altered[index].Header.Accounts.Root[0] ^= 1
	} else {
		altered[index].Header.Receipts.Root[0] ^= 1
	}
	_, err := m.tested.ReplayRun(altered)
	require.ErrorIs(m.t, err, ledger.ErrInvalidBlock)
	require.Same(m.t, parent, m.tested.Head())

	results, err := m.tested.ReplayRun(blocks)
	require.NoError(m.t, err)
	for index, result := range results {
		require.Equal(m.t, expected[index].Version.Header, result.Version.Header)
		require.Equal(m.t, expected[index].Outbox, result.Outbox)
		require.True(m.t, result.Receipts == nil || reflect.DeepEqual(expected[index].Receipts, result.Receipts))
	}
	if m.speculativeCount += len(blocks); m.random.IntN(3) == 0 {
		for range blocks {
			m.rollBackBlock()
		}
		return
	}
	for m.speculativeCount > 0 {
		m.commitBlock()
	}
}

func (m *interleaving) rollBackBlock() {
	m.reference.Rollback()
	m.tested.Rollback()
	m.speculativeCount = max(0, m.speculativeCount-1)
}

func (m *interleaving) commitBlock() {
	m.reference.Commit()
	m.tested.Commit()
	m.speculativeCount = max(0, m.speculativeCount-1)
}

func (m *interleaving) beginCheckpoint() {
	if m.readers.Wait(); m.random.IntN(4) == 0 {
		m.builder.beginSnapshot(m.tested)
	} else {
		m.builder.beginRecords(m.tested)
	}
	m.readers.Go(m.builder.encodeRecords)
}

func (m *interleaving) finishCheckpoint() {
	m.readers.Wait()
	m.builder.finishRecords()
}

func (m *interleaving) serveSnapshot() {
	expected, snapshot := listSnapshotParts(m.reference.Snapshot()), m.tested.Snapshot()
	m.readers.Go(func() {
		if actual := listSnapshotParts(snapshot); !slices.EqualFunc(expected, actual, bytes.Equal) {
			m.t.Errorf("the snapshots at height %d differ", snapshot.Version().Header.Height)
		}
	})
}

// restartState replaces the tested state by that of its checkpoint, which it then extends.
func (m *interleaving) restartState() {
	for m.speculativeCount > 0 {
		m.rollBackBlock()
	}
	m.beginCheckpoint()
	m.finishCheckpoint()
	b := m.builder
	if m.preload = nil; b.changes == nil || m.random.IntN(4) == 0 {
		m.tested, m.builder = b.loadState(m.t, m.network.Genesis, 2), new(checkpointBuilder)
	} else {
		opener, err := ledger.NewCheckpointOpener(m.network.Genesis, &b.encoder.Version().Header, findLastManifest(b.records), b.storage)
		require.NoError(m.t, err)
		for _, record := range b.records {
			require.NoError(m.t, opener.AddSummaryRecord(record))
		}
		m.tested, b.table, err = opener.Finish(2, m.random.IntN(2) == 0)
		require.NoError(m.t, err)
		b.state, b.changes = m.tested, m.tested.TrackChanges()
		if m.tested.Head().Header.Height%3 != 0 {
			m.tested.ReadAllAccounts()
		}
	}
	m.configureState()
}

func (m *interleaving) configureState() {
	m.tested.SetCoreCount(m.drawValue(1, 2, 5))
	m.tested.SetReaderCount(m.drawValue(1, 4))
	// With the last limits, the state exceeds its limit in the middle of a block.
	accountCount := int(m.tested.Head().CountAccounts())
	m.tested.SetResidentLimit(m.drawValue(1, 500, 4096, 1<<20, accountCount+10, accountCount+200))
	if m.random.IntN(8) == 0 {
		m.tested.OmitReceipts()
	}
}

func (m *interleaving) advancePreload() {
	if m.preload != nil {
		m.readers.Wait()
		m.preload.Install()
		m.preload = nil
	} else if m.tested.NeedsPreload() {
		m.preload = m.tested.BeginPreload(1)
		m.readers.Go(m.preload.Read)
	}
}

func (m *interleaving) compareProofs() {
	for index := range 6 {
		address := m.network.Allocations[0][m.random.IntN(m.accountCount)].Address
		address.KeyHash[0] += byte(index % 2) // Every other address has no account.
		proof := m.tested.ProveAccount(address)
		require.Equal(m.t, m.reference.ProveAccount(address), proof)
		_, err := proof.Verify(&m.reference.Head().Header, address)
		require.NoError(m.t, err)
	}
}

func TestInterleavedPagingAndMigrationChangeNoResult(t *testing.T) {
	for offset := range *interleavingSeedCount {
		t.Run(fmt.Sprint(*firstInterleavingSeed+offset), func(t *testing.T) {
			t.Parallel()
			runInterleaving(t, rand.New(rand.NewPCG(*firstInterleavingSeed+offset, 5)))
		})
	}
}

func runInterleaving(t *testing.T, random *rand.Rand) {
	// The accounts end shortly before a power of two, at which the link subtree gains a level.
	w := newWorkload(workloadOptions{
		accountCount: 1<<(10+random.IntN(4)) - random.IntN(500), recentKeyCount: 300 * random.Uint64N(2),
		nonceStride: 3 * random.Uint64N(2), canFreeze: true,
	})
	w.random = random
	m := &interleaving{workload: w, t: t, reference: w.network.NewState(t, 0), builder: new(checkpointBuilder)}
	defer m.readers.Wait()
	if random.IntN(2) == 0 {
		m.tested = w.network.NewState(t, 0)
	} else {
		var err error
		m.tested, err = ledger.NewPagedState(w.network.Genesis, 0, w.network.Allocations[0], 2,
			&checkpointBuilder{storage: new(memoryStorage)})
		require.NoError(t, err)
	}
	steps := []func(){
		m.executeBlock, m.executeBlock, m.executeBlock, m.rollBackBlock, m.rollBackBlock, m.commitBlock, m.commitBlock, m.beginCheckpoint,
		m.beginCheckpoint, m.finishCheckpoint, m.serveSnapshot, m.restartState, m.configureState, m.advancePreload,
		func() { m.tested.PrepareMigration() }, m.replayRun,
	}
	m.configureState()
	for range 70 {
		steps[random.IntN(len(steps))]()
		m.compareProofs()
	}
	m.restartState()
	m.serveSnapshot()
}
