package simulation

import (
	"context"
	"fmt"
	"io"
	"runtime/debug"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/core/offsite"
	"github.com/nalora/nalora/internal/verification/byzantine"
)

// Tag names the promise that a violation breaks.
type Tag string

// Tags. TagRuntime is no promise: it marks a panic, a busy loop or an unexpected error in a replica.
const (
	TagFinality    Tag = "FINALITY"
	TagExactlyOnce Tag = "EXACTLY-ONCE"
	TagLiveness    Tag = "LIVENESS"
	TagThreshold   Tag = "THRESHOLD"
	TagLightClient Tag = "LIGHT-CLIENT"
	TagIsolation   Tag = "ISOLATION"
	TagRuntime     Tag = "RUNTIME"
)

// Violation is the first failed check of a run.
type Violation struct {
	Tag     Tag    `json:"tag"`
	Message string `json:"message"`
}

// Result is the outcome of one seed.
type Result struct {
	Seed      uint64     `json:"seed"`
	Violation *Violation `json:"violation,omitempty"`
	// TraceHash covers the time, endpoints and content of every message.
	TraceHash uint64 `json:"trace_hash,string"`
	// Counts holds the number of facts checked under each Tag, and of each fault and notable event.
	Counts map[string]int `json:"counts,omitempty"`
}

// RunSeed simulates one seed. Unless trace is nil, it receives the faults, the commits and the replicas' logs.
// Unless behavior is empty, the first shard suffers only that one of ListBehaviors.
func RunSeed(seed uint64, behavior byzantine.Name, trace io.Writer) Result {
	plan := drawPlan(seed)
	if seed%3 != 0 {
		plan.offsiteWait = offsite.DefaultMaxWait
	}
	if seed%loadedRunInterval == 0 {
		plan.fullBlockWork = 1
	}
	plan.hasFirms = behavior == "" && seed%firmRunInterval == 1
	switch {
	case behavior != "":
		plan.selectBehavior(behavior)
	case seed%reversionRunInterval == reversionRunOffset:
		plan.selectReversion()
	default:
		plan.hasClients = seed%clientRunInterval == clientRunOffset
	}
	plan.hasCustomers = behavior == "" && plan.shards[0].profile != profileReversion && seed%authorizationRunInterval == 3
	return runPlan(plan, trace)
}

func runPlan(plan *plan, trace io.Writer) (result Result) {
	w := newWorld(plan, trace)
	defer func() {
		if value := recover(); value != nil {
			w.reportViolation(TagRuntime, "panic: %v\n%s", value, debug.Stack())
		}
		result = Result{Seed: plan.seed, Violation: w.violation, TraceHash: w.network.traceHash, Counts: w.counts}
	}()
	if plan.shards[0].profile == profileReversion {
		w.runReversion()
	} else {
		w.runScenario()
	}
	return result
}

// RunSeeds simulates the seeds from first to last inclusive on workerCount goroutines. It passes the results
// to report one at a time, in order of completion, and starts no seed once ctx has ended.
func RunSeeds(ctx context.Context, first, last uint64, behavior byzantine.Name, workerCount int, report func(Result)) error {
	if first > last || workerCount < 1 {
		return fmt.Errorf("seeds %d..%d on %d workers: expected an ascending range and at least 1 worker", first, last, workerCount)
	}
	var group errgroup.Group
	var mutex sync.Mutex
	group.SetLimit(workerCount)
	for seed := first; ctx.Err() == nil; seed++ {
		group.Go(func() error {
			result := RunSeed(seed, behavior, nil)
			mutex.Lock()
			defer mutex.Unlock()
			report(result)
			return nil
		})
		if seed == last {
			break
		}
	}
	_ = group.Wait() // No job returns an error.
	return ctx.Err()
}
