package host

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/meter"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

const (
	// maxProfileDuration bounds the CPU profile that divides a process's time into categories.
	maxProfileDuration = 10 * time.Second
	scrapeTimeout      = 2 * time.Second
)

// measureUsage fills the record's Usage over the load period, for the cores with the indexes cpus.
func (r *runner) measureUsage(ctx context.Context, cpus []int) {
	interfaceName := r.findInterface()
	r.clock.WaitUntil(ctx, 0)
	var measurements sync.WaitGroup
	defer measurements.Wait()
	for _, n := range r.nodes {
		measurements.Go(func() { n.measureActivity(ctx) })
	}
	before := meter.ReadMachine(interfaceName)
	r.measureClockOffset(ctx)
	r.clock.WaitUntil(ctx, r.Scenario.Duration.Microseconds())
	r.record.Usage.Machine = meter.ReadMachine(interfaceName).Subtract(before, cpus)
	r.measureClockOffset(ctx)
}

func (r *runner) findInterface() string {
	for _, other := range r.Inventory.Hosts {
		if other.Name != r.HostName && len(other.Processes) > 0 {
			return meter.FindInterface(r.endpoints[other.Processes[0]].Address)
		}
	}
	return meter.FindInterface("127.0.0.1")
}

func (r *runner) measureClockOffset(ctx context.Context) {
	var offset record.ClockOffset
	name, address := r.Inventory.GetClockReference()
	isMeasured := name == r.HostName
	if !isMeasured {
		offset, isMeasured = meter.MeasureClockOffset(ctx, address)
	}
	if isMeasured {
		r.record.Usage.ClockOffsets = append(r.record.Usage.ClockOffsets, offset)
	}
}

// serveClock lets the other hosts measure their clocks until ctx ends, if this host is their reference.
func (r *runner) serveClock(ctx context.Context) error {
	name, address := r.Inventory.GetClockReference()
	if r.isLocal() || name != r.HostName {
		return nil
	}
	listener, err := net.Listen("tcp", config.DeriveListenAddress(address))
	if err != nil {
		return fmt.Errorf("serve the reference clock: %w", err)
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go meter.ServeClock(listener, time.Now)
	return nil
}

// planProfile returns the beginning and length of the CPU profile of process: the whole load period if Profiles names it, and
// otherwise at most the middle half.
func (r *runner) planProfile(process benchmark.Process) (begin, length time.Duration) {
	if slices.Contains(r.Profiles, process) {
		return 0, time.Duration(math.Ceil(r.Scenario.Duration.Seconds())) * time.Second
	}
	length = min(r.Scenario.Duration.Duration/2, maxProfileDuration).Truncate(time.Second)
	return (r.Scenario.Duration.Duration - length) / 2, length
}

func (r *runner) addActivity(process benchmark.Process, activity record.Activity) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	activity.Process = process
	r.record.Usage.Activities = append(r.record.Usage.Activities, activity)
}

// measureActivity records nothing unless the node has one process from now to the end of the load period.
func (n *nodeRunner) measureActivity(ctx context.Context) {
	running := n.supervisor.GetProcess(n.node)
	if running == nil {
		return
	}
	readCounters := func() *meter.ProcessReading {
		ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
		defer cancel()
		reading := meter.ReadProcess(running.PID())
		text, _ := n.callAdmin(ctx, http.MethodGet, "/metrics", nil) // A paused node has no message counts.
		reading.AddMetrics(text)
		return &reading
	}
	var cpuProfile []byte
	var profiling sync.WaitGroup
	profiling.Go(func() { cpuProfile = n.captureProfile(ctx) })
	before := readCounters()
	n.clock.WaitUntil(ctx, n.Scenario.Duration.Microseconds())
	activity := readCounters().Subtract(before)
	isSameProcess := n.supervisor.GetProcess(n.node) == running
	profiling.Wait()
	if isSameProcess {
		activity.SampleCounts = meter.ClassifyProfile(cpuProfile)
		n.addActivity(n.process, activity)
	}
}

// captureProfile returns the node's CPU profile, or nil. If Profiles names the node, it also writes that and a heap profile.
func (n *nodeRunner) captureProfile(ctx context.Context) []byte {
	isRequested := slices.Contains(n.Profiles, n.process)
	begin, length := n.planProfile(n.process)
	// The open request would delay a shutdown, and a paused node would not end it.
	if length == 0 || (!isRequested && len(n.listFaults(processFaultTypes...)) > 0) || !n.clock.WaitUntil(ctx, begin.Microseconds()) {
		return nil
	}
	cpuProfile, err := n.callAdmin(ctx, http.MethodGet, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", length.Seconds()), nil)
	if isRequested {
		heapProfile, heapErr := n.callAdmin(ctx, http.MethodGet, "/debug/pprof/heap", nil)
		pathPrefix := filepath.Join(n.OutputDirectory, n.process.String())
		n.recordError(n.wrapError("profile", errors.Join(err, heapErr,
			os.WriteFile(pathPrefix+".pprof", cpuProfile, 0o600), os.WriteFile(pathPrefix+".heap.pprof", heapProfile, 0o600))))
	}
	return cpuProfile
}
