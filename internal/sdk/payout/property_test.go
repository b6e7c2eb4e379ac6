package payout_test

import (
	"context"
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/internal/sdk/payout/journalstore/diskstore"
	"github.com/nalora/nalora/protocol"
)

var batchSeedCount = flag.Uint64("batch-seeds", 150, "the number of seeds of TestBatchLifecycles")

// seededBug breaks one mechanism between the runs and the ledger, to show that the properties depend on it.
type seededBug string

const (
	bugShortensNames     seededBug = "a name counts without its directory"
	bugLocalCommitments  seededBug = "each run has its own commitment"
	bugLocalCancellation seededBug = "a withdrawal does not reach the ledger"
)

// modelBatch is one name, with every file that the payer has run under it.
type modelBatch struct {
	month       int // Batches of one month are a payroll and its follow-ups.
	name        string
	isExplicit  bool
	files       [][]payout.Payment
	hasFollowUp bool
}

// intent is a payee of one month. Any edit of its row is still that intent.
type intent struct {
	month int
	payee protocol.Address
}

// pooledTransaction was sent without a result, and can execute at any later time.
type pooledTransaction struct {
	payment client.Payment
	month   int
	status  client.Status
}

type modelHost struct {
	disk      *vfs.MemFS
	backups   []*vfs.MemFS
	isRunning bool
}

// lifecycle is one seeded history of a firm's payouts.
type lifecycle struct {
	t            *testing.T
	bug          seededBug
	random       *rand.Rand
	ledger       *mockLedger
	hosts        []*modelHost
	batches      []*modelBatch
	pool         map[string]pooledTransaction // By key and status.
	keyMonths    map[string]int               // The month of the run whose transaction used the key.
	limits       map[protocol.Address]int     // The number of payments that a payee is due each month.
	isHealthy    bool
	hasRetention bool
	violations   []string
	counts       map[string]int // Of the situations that have occurred.
}

// hostPayer is the ledger as one run sees it. The fate of a transaction depends only on its key and on runSeed, so that the order of
// the signing goroutines changes nothing.
type hostPayer struct {
	*mockLedger
	lifecycle *lifecycle
	batch     *modelBatch
	runSeed   uint64
}

func (p *hostPayer) mapKey(key string) string {
	if p.lifecycle.bug == bugLocalCommitments && strings.HasPrefix(key, "payout-batch-") {
		return fmt.Sprint(key, p.runSeed)
	}
	return key
}

// ListUsedKeys lets other hosts act before its caller uses the result.
func (p *hostPayer) ListUsedKeys(ctx context.Context, keys []string) ([]bool, error) {
	mapped := make([]string, len(keys))
	for index, key := range keys {
		mapped[index] = p.mapKey(key)
	}
	defer p.lifecycle.interleaveSteps(p.batch)
	return p.mockLedger.ListUsedKeys(ctx, mapped)
}

func (p *hostPayer) ListIndexedKeys(ctx context.Context, keys []string) ([]bool, error) {
	return p.ListUsedKeys(ctx, keys)
}

// sendTransaction executes, rejects or pools a transaction whose status is otherwise status, and may lose its result.
func (p *hostPayer) sendTransaction(payment client.Payment, status client.Status) client.Result {
	l := p.lifecycle
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hash := fnv.New64a()
	hash.Write([]byte(payment.Key))
	fate := rand.New(rand.NewPCG(p.runSeed, hash.Sum64())).IntN(10)
	if l.isHealthy {
		fate = 9
	}
	if fate < 2 && status == client.StatusSettled {
		status = client.StatusRejected
	}
	pooled := pooledTransaction{payment, p.batch.month, status}
	if fate >= 2 && fate < 5 && !p.isUsed(payment.Key) {
		l.pool[payment.Key+string(status)] = pooled
		return client.Result{Status: []client.Status{client.StatusUnknown, client.StatusRefused}[fate%2], Err: errCrash}
	}
	result := l.executeTransaction(pooled)
	if fate == 5 {
		return client.Result{Status: client.StatusUnknown, Err: errCrash}
	}
	return result
}

func (p *hostPayer) Pay(_ context.Context, payment client.Payment) (client.Result, error) {
	payment.Key = p.mapKey(payment.Key)
	defer p.lifecycle.interleaveSteps(p.batch)
	result := p.sendTransaction(payment, client.StatusSettled)
	return result, result.Err
}

func (p *hostPayer) SubmitPayment(_ context.Context, payment client.Payment, callbacks client.Callbacks) error {
	callbacks.OnResult(p.sendTransaction(payment, client.StatusSettled))
	return nil
}

func (p *hostPayer) SubmitCancellation(_ context.Context, key string, maxFee uint64, callbacks client.Callbacks) error {
	if p.lifecycle.bug == bugLocalCancellation {
		callbacks.OnResult(client.Result{Status: client.StatusNotExecuted, Receipt: &protocol.Receipt{Kind: protocol.ReceiptCancelled}})
	} else {
		callbacks.OnResult(p.sendTransaction(client.Payment{Key: key, MaxFee: &maxFee}, client.StatusNotExecuted))
	}
	return nil
}

func (l *lifecycle) executeTransaction(pooled pooledTransaction) client.Result {
	if !l.ledger.isUsed(pooled.payment.Key) {
		l.keyMonths[pooled.payment.Key] = pooled.month
	}
	return l.ledger.settlePayment(pooled.payment, func() client.Status { return pooled.status })
}

// drainPool executes each pooled transaction with the probability percent.
func (l *lifecycle) drainPool(percent int) {
	names := slices.Sorted(maps.Keys(l.pool))
	l.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for _, name := range names {
		if l.random.IntN(100) < percent {
			l.executeTransaction(l.pool[name])
			delete(l.pool, name)
		}
	}
}

// countPayments counts the ledger's debits by intent, and those of month by content.
func (l *lifecycle) countPayments(month int) (byIntent map[intent]int, byContent map[payout.Payment]int) {
	byIntent, byContent = map[intent]int{}, map[payout.Payment]int{}
	for key, result := range l.ledger.keyResults {
		if debit := result.Receipt; result.Status == client.StatusSettled && debit.Counterparty != payerAddress {
			byIntent[intent{l.keyMonths[key], debit.Counterparty}]++
			if l.keyMonths[key] == month {
				byContent[payout.Payment{Recipient: debit.Counterparty, Amount: debit.Amount, Reference: string(debit.Reference)}]++
			}
		}
	}
	return byIntent, byContent
}

// checkProperties compares the ledger with the intents, and with the rows that a run of batch has reported as settled.
func (l *lifecycle) checkProperties(batch *modelBatch, settled []payout.Payment) {
	byIntent, byContent := l.countPayments(batch.month)
	for paid, count := range byIntent {
		if count > l.limits[paid.payee] {
			l.violations = append(l.violations, fmt.Sprintf("paid twice: %d payments to %s in month %d", count, paid.payee, paid.month))
		}
	}
	for _, payment := range settled {
		if byContent[payment]--; byContent[payment] < 0 {
			l.violations = append(l.violations, fmt.Sprintf("settled without a payment: %v in batch %q", payment, batch.name))
		}
	}
}

// createRows returns the rows of a new payee, who is due one payment or two identical ones.
func (l *lifecycle) createRows() []payout.Payment {
	payee := protocol.NewAddress(1, protocol.PublicKey{9, byte(len(l.limits))})
	l.limits[payee] = 1 + l.random.IntN(4)/3
	reference := []string{"", "Salary"}[l.random.IntN(2)]
	return slices.Repeat([]payout.Payment{{Recipient: payee, Amount: 100, Reference: reference}}, l.limits[payee])
}

// editRows returns a copy of rows with one edit.
func (l *lifecycle) editRows(rows []payout.Payment) []payout.Payment {
	rows, index := slices.Clone(rows), l.random.IntN(len(rows))
	switch l.random.IntN(4) {
	case 0:
		rows[index].Amount++
	case 1:
		rows[index].Reference += "x"
	case 2:
		rows = append(rows, l.createRows()...)
	default:
		rows = slices.Delete(rows, index, index+min(1, len(rows)-1))
	}
	return rows
}

// runFile runs rows in a random order on host, checks the properties, and starts the follow-up once the batch is closed.
func (l *lifecycle) runFile(host *modelHost, batch *modelBatch, rows []payout.Payment, options payout.Options) (isClosed bool, _ error) {
	file, name := &payout.File{Path: "/inbox/" + filepath.Base(batch.name), ModificationTime: time.Now()}, batch.name
	for _, index := range l.random.Perm(len(rows)) {
		file.Rows = append(file.Rows, payout.Row{Line: len(file.Rows) + 2, Payment: rows[index]})
	}
	if l.bug == bugShortensNames {
		name = filepath.Base(name)
	}
	host.isRunning = true
	defer func() { host.isRunning = false }()
	journal, err := payout.OpenJournal(diskstore.New(host.disk, "/state"), file, name)
	require.NoError(l.t, err)
	defer func() { require.NoError(l.t, journal.Close()) }()
	isStarted := false
	options.IsBatchExplicit = options.IsBatchExplicit || batch.isExplicit
	options.Tariff.Fee, options.ProgressTimeout, options.AllowDuplicates = fee, 1<<62, true
	options.OnProgress = func() {}
	options.OnStart = func(payout.Cost) error {
		isStarted = true
		host.backups = append(host.backups, host.disk.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	}
	err = payout.Run(l.t.Context(), journal, &hostPayer{l.ledger, l, batch, l.random.Uint64()}, options)
	if errors.Is(err, payout.ErrBatchConflict) {
		l.counts[map[bool]string{false: "conflict", true: "lost race"}[isStarted]]++
		return false, err
	}
	if !isStarted {
		return false, err
	}
	byStatus := groupResults(l.t, journal)
	l.checkProperties(batch, byStatus[client.StatusSettled])
	l.counts["missing receipt"] += journal.Summarize().MissingReceiptCount
	if withdrawn := byStatus[payout.StatusWithdrawn]; journal.IsClosed() && len(withdrawn) > 0 && !batch.hasFollowUp {
		batch.hasFollowUp = true
		l.counts["follow-up"]++
		l.batches = append(l.batches,
			&modelBatch{month: batch.month, name: batch.name + ".follow-up", files: [][]payout.Payment{withdrawn}})
	}
	return journal.IsClosed(), err
}

// groupResults returns the rows by the status that the results file reports.
func groupResults(t *testing.T, journal *payout.Journal) map[client.Status][]payout.Payment {
	var results strings.Builder
	require.NoError(t, journal.WriteResults(&results))
	records, err := csv.NewReader(strings.NewReader(results.String())).ReadAll()
	require.NoError(t, err)
	byStatus := map[client.Status][]payout.Payment{}
	for index, record := range records[1:] {
		status := client.Status(record[slices.Index(records[0], "status")])
		byStatus[status] = append(byStatus[status], journal.File.Rows[index].Payment)
	}
	return byStatus
}

func (l *lifecycle) interleaveSteps(batch *modelBatch) {
	if !l.isHealthy && l.random.IntN(5) == 0 {
		l.counts["concurrent step"]++
		l.takeStep(batch)
	}
}

// takeStep makes one random event happen to batch, to a host or to the network.
func (l *lifecycle) takeStep(batch *modelBatch) {
	host := l.hosts[l.random.IntN(len(l.hosts))]
	switch choice := l.random.IntN(40); {
	case choice < 4:
		l.drainPool(l.random.IntN(100))
	case choice < 7:
		time.Sleep(time.Duration(l.random.Int64N(1 << (30 + l.random.IntN(26))))) // Up to 417 days.
	case choice == 7 && l.hasRetention:
		l.ledger.expireReceipts()
	case host.isRunning:
	case choice < 11:
		host.disk = vfs.NewCrashableMem()
	case choice < 14 && len(host.backups) > 0:
		host.disk = host.backups[l.random.IntN(len(host.backups))].CrashClone(vfs.CrashCloneCfg{})
	default:
		rows := batch.files[l.random.IntN(len(batch.files))]
		if choice < 22 {
			rows = l.editRows(rows)
			batch.files = append(batch.files, rows)
		}
		mode := l.random.IntN(4)
		_, _ = l.runFile(host, batch, rows, payout.Options{Withdraw: mode == 0, RetryRejected: mode == 1}) // A refusal is always allowed.
	}
}

// finishBatches requires that, on a healthy network, an empty disk can close every batch with one of its files.
func (l *lifecycle) finishBatches() {
	for len(l.batches) > 0 { // Closing a batch can append its follow-up.
		batch, closedCount := l.batches[0], 0
		l.batches = l.batches[1:]
		for _, rows := range batch.files {
			host := &modelHost{disk: vfs.NewCrashableMem()}
			isClosed, err := l.runFile(host, batch, rows, payout.Options{IsBatchExplicit: true, RetryRejected: true})
			if isClosed && err == nil {
				closedCount++
			}
		}
		if closedCount == 0 && l.ledger.expiredCount == 0 {
			l.violations = append(l.violations, fmt.Sprintf("no file closes batch %q", batch.name))
		}
	}
}

// playLifecycle returns the violations of one seed, and adds to counts.
func playLifecycle(t *testing.T, seed uint64, bug seededBug, counts map[string]int) []string {
	l := &lifecycle{
		t: t, bug: bug, random: rand.New(rand.NewPCG(seed, 0)), ledger: newMockLedger(), counts: counts, hasRetention: seed%4 == 3,
		pool: map[string]pooledTransaction{}, keyMonths: map[string]int{}, limits: map[protocol.Address]int{},
	}
	for range 3 {
		l.hosts = append(l.hosts, &modelHost{disk: vfs.NewCrashableMem()})
	}
	payroll := slices.Concat(l.createRows(), l.createRows(), l.createRows(), l.createRows())
	nameFormat := []string{"/payroll/%d/rows.csv", "month %d", "rows-%d.csv"}[seed%3]
	for month := range 3 { // Every month has the same rows.
		l.batches = append(l.batches,
			&modelBatch{month: month, name: fmt.Sprintf(nameFormat, month), isExplicit: seed%3 != 2, files: [][]payout.Payment{payroll}})
	}
	synctest.Test(t, func(t *testing.T) {
		l.t = t
		for range 40 {
			l.takeStep(l.batches[l.random.IntN(len(l.batches))])
		}
		l.isHealthy = true
		l.finishBatches()
		l.drainPool(100)
		l.checkProperties(&modelBatch{}, nil)
	})
	return l.violations
}

// No intended payment is made twice, and none is reported as settled without being made.
func TestBatchLifecycles(t *testing.T) {
	counts := map[string]int{}
	for seed := range *batchSeedCount {
		require.Empty(t, playLifecycle(t, seed, "", counts), "seed %d", seed)
	}
	t.Log(counts)
	for _, situation := range []string{"conflict", "lost race", "follow-up", "concurrent step", "missing receipt"} {
		require.Positive(t, counts[situation], situation)
	}
}

func TestBatchLifecyclesCatchSeededBugs(t *testing.T) {
	for bug, expected := range map[seededBug]string{
		bugShortensNames: "settled without a payment", bugLocalCommitments: "paid twice", bugLocalCancellation: "paid twice",
	} {
		seed := uint64(0)
		for ; !strings.Contains(strings.Join(playLifecycle(t, seed, bug, map[string]int{}), "\n"), expected); seed++ {
			require.Less(t, seed, uint64(150), "no seed catches the bug: %s", bug)
		}
		t.Logf("seed %d catches the bug: %s", seed, bug)
	}
}
