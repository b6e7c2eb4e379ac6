// Package workload derives what clients do in a run, and when, from a scenario's seed or trace. Every
// host derives the same schedule and executes its own share of it.
package workload

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"runtime"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/protocol"
)

// Kind is the kind of a submission.
type Kind uint8

// Kinds of submission.
const (
	KindTransfer     Kind = iota
	KindOverdraft         // Signed and sent like a transfer; expected to exceed the sender's balance.
	KindRetry             // The bytes of the sender's previous validly signed transfer.
	KindConflict          // A different transfer under the nonce of the sender's previous validly signed one.
	KindBadSignature      // A transfer with a fresh nonce and an invalid signature.
	KindForward           // A transfer that is held until the newest earlier one to its sender has its result.
)

var kindNames = []string{"transfer", "overdraft", "retry", "conflict", "bad_signature", "forward"}

func (k Kind) String() string { return kindNames[k] }

// Row is one submission. Sender and Recipient are account indexes.
type Row struct {
	OffsetMicros      int64
	Amount            uint64
	Sender, Recipient uint32
	// Nonce counts the sender's transfers with a payment key, or those without one. In the first case it names the key.
	Nonce    uint32
	KeyPoint uint32 // Of the first signing.
	// Variant distinguishes transfers that share a nonce: 0 for the first, and then one per conflict.
	// Two rows are the same signed transfer exactly if Sender, IsKeyed, Nonce and Variant are equal.
	Variant   uint16
	Kind      Kind
	IsKeyed   bool
	IsPhone   bool // A client of its own sends it.
	PhoneKind benchmark.PhoneKind
}

// IsWellFormed reports whether the row has a valid signature and amount.
func (r *Row) IsWellFormed() bool {
	return r.Kind != KindBadSignature && r.Amount >= 1 && r.Amount <= protocol.MaxAmount
}

// IsRepeat reports whether the row has the nonce or payment key of an earlier one.
func (r *Row) IsRepeat() bool { return r.Kind == KindRetry || r.Kind == KindConflict }

// HashRows identifies rows, so that a merge can tell that a load process had the same schedule.
func HashRows(rows iter.Seq[Row]) protocol.Hash {
	digest := sha256.New()
	buffered := bufio.NewWriter(digest)
	for row := range rows {
		data := binary.AppendVarint(buffered.AvailableBuffer(), row.OffsetMicros)
		for _, value := range [...]uint64{row.Amount, uint64(row.Sender), uint64(row.Recipient), uint64(row.Nonce), uint64(row.Kind)} {
			data = binary.AppendUvarint(data, value)
		}
		_, _ = buffered.Write(data) // A hash accepts every write.
	}
	_ = buffered.Flush()
	return protocol.Hash(digest.Sum(nil))
}

// Read is one balance read during the load period.
type Read struct {
	OffsetMicros int64
	Account      uint32
}

// Schedule is the workload of a whole run.
type Schedule struct {
	scenario *benchmark.Scenario
	trace    []Row
	// groupLeaders maps each account of a chain of forwards to one of them, whose load process acts for all. The census
	// adds those of generated rows.
	groupLeaders map[uint32]uint32
	census       *census
}

// NewSchedule reads the scenario's trace, if it has one.
func NewSchedule(s *benchmark.Scenario) (*Schedule, error) {
	schedule := &Schedule{scenario: s, groupLeaders: map[uint32]uint32{}}
	if s.Load.Trace == "" {
		return schedule, nil
	}
	var err error
	schedule.trace, err = readTraceFile(s.Load.Trace, s.Network.Accounts)
	schedule.groupLeaders = groupForwarders(schedule.trace)
	return schedule, err
}

// ListRows yields the submissions in order of time. Generated rows are not kept in memory.
func (s *Schedule) ListRows() iter.Seq[Row] {
	return s.listRowsForSenders(func(uint32) bool { return true })
}

// CollectRows returns the rows of ListRows. Each of a few goroutines passes over all, and assigns the nonces of its own senders.
func (s *Schedule) CollectRows() []Row {
	rows, workerCount := make([]Row, s.takeCensus().rowCount), min(4, runtime.GOMAXPROCS(0))
	parallel.RunIndexes(workerCount, workerCount, func(worker int) {
		index, isOwn := 0, func(sender uint32) bool { return int(sender)%workerCount == worker }
		for row := range s.listRowsForSenders(isOwn) {
			if isOwn(row.Sender) {
				rows[index] = row
			}
			index++
		}
	})
	return rows
}

// listRowsForSenders yields every row, but its nonce and key are valid only if isSelected, which can be nil, accepts its sender.
// Assigning them costs a cache miss per row, which is most of the time of a pass over a large schedule.
func (s *Schedule) listRowsForSenders(isSelected func(sender uint32) bool) iter.Seq[Row] {
	rows := slices.Values(s.trace)
	if s.scenario.Load.Trace == "" {
		rows = generateRows(s.scenario)
	}
	if isSelected != nil && (s.scenario.Load.Trace == "" || s.scenario.Load.KeyedShare > 0) {
		rows = assignKeys(s.scenario, rows, isSelected)
	}
	if s.scenario.Load.RetryShare > 0 {
		rows = addRetries(s.scenario, rows)
	}
	if s.scenario.Load.PhoneShare > 0 {
		rows = assignPhones(s.scenario, rows)
	}
	return rows
}

func assignPhones(s *benchmark.Scenario, rows iter.Seq[Row]) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		random, kindRandom := newPopulation(s, streamPhones), newPopulation(s, streamPhoneKinds)
		for row := range rows {
			row.IsPhone = int(row.Sender) >= s.Network.Firms && random.Float64() < s.Load.PhoneShare
			if row.IsPhone {
				row.PhoneKind = s.Load.SelectPhoneKind(kindRandom.Float64())
			}
			if !yield(row) {
				return
			}
		}
	}
}

// GetTraceEnd returns the offset of the trace's last row, which can lie after the load period, or 0.
func (s *Schedule) GetTraceEnd() time.Duration {
	if len(s.trace) == 0 {
		return 0
	}
	return time.Duration(s.trace[len(s.trace)-1].OffsetMicros) * time.Microsecond
}

// ListReads yields the balance reads in order of time.
func (s *Schedule) ListReads() iter.Seq[Read] { return generateReads(s.scenario) }
