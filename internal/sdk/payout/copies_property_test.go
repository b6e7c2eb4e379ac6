package payout_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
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

const (
	bugSkipsUnreadable   seededBug = "unreadable entries count as absent"
	bugEndsAtBalance     seededBug = "the search ends at the balance of a lagging gateway"
	bugIgnoresBatchID    seededBug = "a batch with other rows counts as finished"
	bugIgnoresCommitment seededBug = "the commitments of other batches are ignored"
)

const maxClockError = 4 * time.Second

var errArchive = errors.New("the archive is unreadable")

// copyScenario is one seeded history in which hosts run copies of one payout under different names.
type copyScenario struct {
	t      *testing.T
	bug    seededBug
	random *rand.Rand
	ledger *mockLedger
	pool   []client.Payment // Sent by killed clients. Each can execute at any later time.
	// hasFaults enables lag and archive failures. hasRaces also enables concurrent runs and kills.
	hasFaults, hasRaces bool
	hasEqualRows        bool // Otherwise the files share their first 3 rows.
	runningCount        int
	counts              map[string]int // Of the situations that have occurred.
}

// faultyPayer is the ledger as one run of a copyScenario sees it.
type faultyPayer struct {
	*mockLedger
	scenario     *copyScenario
	lag          time.Duration // Of the gateway that serves the balance.
	balanceCount uint64        // The entry count of the first balance that the run has read.
	isKilledAt   map[string]bool
}

// drawFault reports whether the fault situation occurs, which it does once in period draws if isEnabled.
func (s *copyScenario) drawFault(isEnabled bool, situation string, period int) bool {
	occurs := isEnabled && s.random.IntN(period) == 0
	if occurs {
		s.counts[situation]++
	}
	return occurs
}

// interleaveRuns lets other hosts and pooled transactions act.
func (s *copyScenario) interleaveRuns() {
	if s.drawFault(s.hasRaces && s.runningCount < 3, "concurrent run", 3) {
		_ = s.runCopy(s.random.IntN(4)) // A refusal is always allowed.
	}
	if s.drawFault(len(s.pool) > 0, "late execution", 4) {
		s.drainPool()
	}
}

func (s *copyScenario) drainPool() {
	for _, payment := range s.pool {
		_, err := s.ledger.Pay(s.t.Context(), payment)
		require.NoError(s.t, err)
	}
	s.pool = nil
}

// AwaitBalance can lag too, as it does if the host's clock is slightly behind.
func (p *faultyPayer) AwaitBalance(ctx context.Context) (*client.Balance, error) {
	defer p.scenario.interleaveRuns()
	balance, err := p.mockLedger.AwaitBalance(ctx)
	balance.Header.Time = protocol.NewTimestamp(time.Now().Add(-p.lag))
	for count := &balance.Account.EntryCount; *count > 0 && p.entries[*count-1].Time > balance.Header.Time; {
		*count--
	}
	p.balanceCount = min(p.balanceCount, balance.Account.EntryCount)
	return balance, err
}

func (p *faultyPayer) ReadStoredEntries(ctx context.Context, afterSequence, lastSequence uint64, visitEntry func(*protocol.Receipt)) error {
	s := p.scenario
	defer s.interleaveRuns()
	if s.drawFault(s.hasFaults && afterSequence < lastSequence, "archive failure", 5) {
		if s.bug == bugSkipsUnreadable {
			return nil
		}
		return errArchive
	}
	if s.bug == bugEndsAtBalance {
		lastSequence = min(lastSequence, p.balanceCount)
	}
	return p.mockLedger.ReadStoredEntries(ctx, afterSequence, lastSequence, func(entry *protocol.Receipt) {
		if s.bug == bugIgnoresBatchID && entry.Counterparty == payerAddress {
			entry = new(*entry)
			entry.Reference = entry.Reference[:bytes.LastIndexByte(entry.Reference, ' ')]
		}
		if s.bug != bugIgnoresCommitment || entry.Counterparty != payerAddress {
			visitEntry(entry)
		}
	})
}

func (p *faultyPayer) Pay(ctx context.Context, payment client.Payment) (client.Result, error) {
	s := p.scenario
	if s.drawFault(s.hasRaces, "kill at the commitment", 5) {
		s.pool = append(s.pool, payment)
		return client.Result{}, errCrash
	}
	defer s.interleaveRuns()
	return p.mockLedger.Pay(ctx, payment)
}

func (p *faultyPayer) SubmitPayment(ctx context.Context, payment client.Payment, callbacks client.Callbacks) error {
	if !p.isKilledAt[string(payment.Reference)] {
		return p.mockLedger.SubmitPayment(ctx, payment, callbacks)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.scenario.pool = append(p.scenario.pool, payment)
	callbacks.OnResult(client.Result{Status: client.StatusUnknown, Err: errCrash})
	return nil
}

// runCopy runs the payout under the name with nameIndex, on a host with an empty disk.
func (s *copyScenario) runCopy(nameIndex int) error {
	rowCount := 3
	if !s.hasEqualRows {
		rowCount += nameIndex
	}
	time.Sleep(time.Duration(s.random.Int64N(int64(time.Second))))
	s.runningCount++
	defer func() { s.runningCount-- }()
	file := newFile(fmt.Sprintf("copy %d.csv", nameIndex), rowCount)
	payer := &faultyPayer{mockLedger: s.ledger, scenario: s, balanceCount: math.MaxUint64, isKilledAt: map[string]bool{}}
	if s.drawFault(s.hasFaults, "lagging gateway", 3) {
		payer.lag = time.Duration(s.random.Int64N(int64(maxClockError)))
	}
	for _, row := range file.Rows {
		payer.isKilledAt[row.Reference] = s.drawFault(s.hasRaces, "kill with a row in flight", 2)
	}
	return runWithPayer(s.t, file, payer, 0)
}

func runWithPayer(t *testing.T, file *payout.File, payer payout.Payer, batchIdleTimeout time.Duration) error {
	journal, err := payout.OpenJournal(diskstore.New(vfs.NewMem(), "/state"), file, file.Path)
	if err != nil {
		return err
	}
	err = payout.Run(t.Context(), journal, payer, payout.Options{
		Tariff: protocol.Tariff{Fee: fee}, IsBatchExplicit: true, ProgressTimeout: time.Hour, BatchIdleTimeout: batchIdleTimeout,
		OnStart: func(payout.Cost) error { return nil }, OnProgress: func() {}, MaxClockError: maxClockError,
	})
	return errors.Join(err, journal.Close())
}

// playCopies returns how often each row was paid. With hasRaces, files run concurrently and are killed, and for half of the seeds they
// have equal rows. Otherwise they run one after the other.
func playCopies(t *testing.T, seed uint64, hasRaces bool, bug seededBug, counts map[string]int) (paymentCounts []int) {
	s := &copyScenario{
		t: t, bug: bug, random: rand.New(rand.NewPCG(seed, 1)), ledger: newMockLedger(),
		hasFaults: true, hasRaces: hasRaces, hasEqualRows: hasRaces && seed%4 < 2, counts: counts,
	}
	synctest.Test(t, func(t *testing.T) {
		s.t = t
		for range 6 {
			_ = s.runCopy(s.random.IntN(4)) // A refusal is always allowed.
		}
		s.hasFaults, s.hasRaces = false, false
		s.drainPool()
		for nameIndex := range 4 {
			if err := s.runCopy(nameIndex); err != nil && !errors.Is(err, payout.ErrOpenBatch) {
				require.ErrorIs(t, err, payout.ErrDuplicates)
			}
		}
	})
	return []int{s.ledger.paymentCounts["0"], s.ledger.paymentCounts["1"], s.ledger.paymentCounts["2"]}
}

// No row is paid twice, and on a healthy network one of the copies pays it.
func TestCopiesUnderDifferentNamesPayEachRowOnce(t *testing.T) {
	counts := map[string]int{}
	for seed := range 2 * *batchSeedCount {
		require.Equal(t, []int{1, 1, 1}, playCopies(t, seed, seed%2 == 0, "", counts), "seed %d", seed)
	}
	require.Len(t, counts, 6, "every situation occurs: %v", counts)
}

func TestCopiesCatchSeededBugs(t *testing.T) {
	for bug, hasRaces := range map[seededBug]bool{
		bugSkipsUnreadable: false, bugEndsAtBalance: false, bugIgnoresCommitment: true, bugIgnoresBatchID: true,
	} {
		seed := uint64(0)
		for ; slices.Max(playCopies(t, seed, hasRaces, bug, map[string]int{})) == 1; seed++ {
			require.Less(t, seed, uint64(150), "no seed catches the bug: %s", bug)
		}
		t.Logf("seed %d catches the bug: %s", seed, bug)
	}
}

// slowPayer takes a second for each row, so that concurrent batches commit before any of them pays.
type slowPayer struct{ *mockLedger }

func (p slowPayer) SubmitPayment(ctx context.Context, payment client.Payment, callbacks client.Callbacks) error {
	time.Sleep(time.Second)
	return p.mockLedger.SubmitPayment(ctx, payment, callbacks)
}

func TestConcurrentBatchesThatShareRowsRunInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := newMockLedger()
		files := []*payout.File{buildFile("a", "5 water"), buildFile("b", "10 rent", "1 b"), buildFile("c", "10 rent", "1 c")}
		errs := make([]error, len(files))
		var hosts sync.WaitGroup
		for index, file := range files {
			hosts.Go(func() { errs[index] = runWithPayer(t, file, slowPayer{ledger}, 3*time.Second) })
			time.Sleep(time.Millisecond)
		}
		hosts.Wait()
		require.NoError(t, errors.Join(errs[:2]...))
		require.ErrorIs(t, errs[2], payout.ErrDuplicates)
		require.Equal(t, map[string]int{"water": 1, "rent": 1, "b": 1}, ledger.paymentCounts)
	})
}
