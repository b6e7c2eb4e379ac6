// Package check compares the history of a run with each promise. It shares no verification code with
// the nodes or the client: it uses only times, amounts, stakes and hashes that were observed.
package check

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark/history"
)

// Promise tags.
const (
	Finality    = "FINALITY"
	ExactlyOnce = "EXACTLY-ONCE"
	Liveness    = "LIVENESS"
	Threshold   = "THRESHOLD"
	LightClient = "LIGHT-CLIENT"
	Isolation   = "ISOLATION"
)

// Tags lists the promises in the order in which they are reported.
var Tags = []string{Finality, ExactlyOnce, Liveness, Threshold, LightClient, Isolation}

const (
	maxCertificationGap = 3 * time.Second
	// ClockTolerance covers the difference between two hosts' clocks.
	ClockTolerance = 250 * time.Millisecond
	maxExamples    = 10
)

// Causes of an undecided fact, besides a load process.
const (
	CauseFailover   = "faulty gateway"
	CauseBacklog    = "backlog or losses"
	CauseUnfinished = "unfinished transfer"
	CauseUnread     = "unread balance"
)

// Verdict is the result of checking one promise.
type Verdict struct {
	Held       bool     `json:"held"`
	Facts      int64    `json:"facts"` // The number of comparisons made.
	Violations int64    `json:"violations"`
	Examples   []string `json:"examples,omitempty"` // The first violations.
	// Undecided counts the facts that miss the promise for a cause that it may not cover, or whose outcome is unknown.
	Undecided      int64  `json:"undecided"`
	FirstUndecided string `json:"first_undecided,omitempty"`
	// UndecidedCauses divides Undecided by the load process that was slow or lost, and by the other causes.
	UndecidedCauses map[string]int64 `json:"undecided_causes,omitempty"`
	// InexactFacts counts the balances that held only within the range which transfers without a known result leave.
	InexactFacts int64 `json:"inexact_facts,omitempty"`
}

func newVerdict() *Verdict { return &Verdict{Held: true, UndecidedCauses: map[string]int64{}} }

// checkRows calls checkRow for each row index, on all cores. The result is that of calling it in order with v.
func (v *Verdict) checkRows(h *history.History, checkRow func(index int, verdict *Verdict)) {
	for _, part := range history.MapRanges(len(h.Rows), func(begin, end int) *Verdict {
		part := newVerdict()
		for index := begin; index < end; index++ {
			checkRow(index, part)
		}
		return part
	}) {
		v.Held, v.FirstUndecided = v.Held && part.Held, cmp.Or(v.FirstUndecided, part.FirstUndecided)
		v.Facts, v.InexactFacts = v.Facts+part.Facts, v.InexactFacts+part.InexactFacts
		v.Violations, v.Undecided = v.Violations+part.Violations, v.Undecided+part.Undecided
		v.Examples = append(v.Examples, part.Examples[:min(len(part.Examples), maxExamples-len(v.Examples))]...)
		for cause, count := range part.UndecidedCauses {
			v.UndecidedCauses[cause] += count
		}
	}
}

// fails counts one fact, and reports whether it is a violation, which the caller then describes.
func (v *Verdict) fails(isTrue bool) bool {
	v.Facts++
	return !isTrue
}

func (v *Verdict) addViolation(format string, arguments ...any) {
	v.Held = false
	v.Violations++
	if len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, arguments...))
	}
}

func (v *Verdict) addUndecided(cause, format string, arguments ...any) {
	v.UndecidedCauses[cause]++
	if v.Undecided++; v.Undecided == 1 {
		v.FirstUndecided = fmt.Sprintf(format, arguments...)
	}
}

// addUnobserved counts one fact that lacks the row at index.
func (v *Verdict) addUnobserved(h *history.History, index int) {
	v.Facts++
	process := h.GetLoad(index).GetProcess()
	v.addUndecided(process.String(), "row %d: %s left no record, or did not submit it before the end", index, process)
}

// checkWait counts one wait of the row at index. It is undecided if it exceeds bound by at most allowance and the time that the
// row lost to its own load process, and a violation beyond that. failoverAllowance is the part of allowance for faulty gateways.
func (v *Verdict) checkWait(
	h *history.History, index int, wait history.Interval, bound, allowance, failoverAllowance time.Duration,
	describeWait func() string,
) {
	excessMicros := wait.ComputeLength() - bound.Microseconds()
	if !v.fails(excessMicros <= 0) {
		return
	}
	switch loadMicros := h.MeasureLoadDelay(index, wait); {
	case excessMicros > allowance.Microseconds()+loadMicros:
		v.addViolation("%s; the bound is %s, with an allowance of %s", describeWait(), bound, allowance)
	case excessMicros <= loadMicros || excessMicros > allowance.Microseconds():
		process := h.GetLoad(index).GetProcess()
		v.addUndecided(
			process.String(),
			"%s; the bound is %s, and %s delayed it by %s",
			describeWait(),
			bound,
			process,
			formatMicros(loadMicros),
		)
	case excessMicros <= failoverAllowance.Microseconds():
		v.addUndecided(CauseFailover, "%s; the bound is %s, and a faulty gateway can explain %s more",
			describeWait(), bound, failoverAllowance)
	default:
		v.addUndecided(CauseBacklog, "%s; the bound is %s, and a backlog, a faulty gateway or losses can explain %s more",
			describeWait(), bound, allowance)
	}
}

// CheckPromises returns the verdict on each tag.
func CheckPromises(h *history.History) map[string]*Verdict {
	verdicts := map[string]*Verdict{}
	for _, tag := range Tags {
		verdicts[tag] = newVerdict()
	}
	getLedger := sync.OnceValue(func() *ledger { return newLedger(h) })
	getQueues := sync.OnceValue(func() []queue { return buildQueues(h) })
	var checks sync.WaitGroup
	checks.Go(func() { checkFinality(h, verdicts[Finality]) })
	checks.Go(func() { checkExactlyOnce(h, getLedger(), verdicts[ExactlyOnce]) })
	checks.Go(func() { checkLiveness(h, getQueues, verdicts[Liveness]) })
	checks.Go(func() { checkThreshold(h, verdicts[Threshold]) })
	checks.Go(func() { checkLightClient(h, getLedger(), verdicts[LightClient]) })
	checks.Go(func() { checkIsolation(h, getQueues, verdicts[Isolation]) })
	checks.Wait()
	return verdicts
}

func formatMicros(micros int64) string {
	return (time.Duration(micros) * time.Microsecond).Round(time.Millisecond).String()
}

// route is a source shard and a destination shard.
type route struct{ source, destination int }

func (r route) getIndex(h *history.History) int { return r.source*len(h.Shards) + r.destination }
