package host

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/meter"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/protocol"
)

const (
	// walletNiceness keeps wallets, which stand for phones, from taking CPU from nodes on the same machine. It applies only
	// with Config.PinValidators: on cores that unrelated processes fill, it leaves so little CPU time that every wallet times out.
	walletNiceness = 19
	// silenceTimeout is the time without a status after which a client process that should be finishing counts as lost.
	silenceTimeout = 30 * time.Second
)

// clientProcess is the host's side of ServeClients.
type clientProcess struct {
	*runner
	process benchmark.Process
	command *exec.Cmd
	input   io.WriteCloser
	status  atomic.Pointer[clientStatus]
	// silentCount is the number of status intervals since the last status. Unlike a time, it stands still while this process is paused.
	silentCount atomic.Int64
	// reached has one channel per stage, which is closed at that stage or at the exit.
	reached [stageDrained + 1]chan struct{}
	exited  chan struct{}
	exitErr error // Valid once exited is closed.
}

// startClient starts a load or wallet process, which prepares itself.
func (r *runner) startClient(process benchmark.Process) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	job := clientJob{
		Scenario: r.Scenario, Network: r.environment.Network, Process: process, ProcessCount: r.Inventory.CountProcesses(process.Role),
		SetupTime: protocol.NewTimestamp(r.setupTime), Fingerprint: r.record.Fingerprint,
		CoreCount:    runtime.GOMAXPROCS(0) / max(1, len(r.listOwnIndexes(benchmark.RoleLoad))),
		BallastBytes: r.computeBallast(),
		PathPrefix:   filepath.Join(r.RecordDirectory, process.String()),
	}
	if slices.Contains(r.Profiles, process) {
		job.ProfilePrefix = filepath.Join(r.OutputDirectory, process.String())
	}
	_ = os.Remove(job.PathPrefix + record.FileExtension) // An earlier run into the same directory may have left one.
	c := &clientProcess{runner: r, process: process, command: exec.Command(executable, ClientsCommand), exited: make(chan struct{})}
	c.command.Stderr = os.Stderr
	// In a group of its own, a paused process gets SIGHUP when this one dies. A running one sees the end of its input.
	c.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := c.command.StdinPipe()
	output, outputErr := c.command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, c.command.Start()); err != nil {
		return fmt.Errorf("start %s: %w", process, err)
	}
	c.input, r.clients = input, append(r.clients, c)
	c.status.Store(&clientStatus{})
	for stage := range c.reached {
		c.reached[stage] = make(chan struct{})
	}
	go c.readStatuses(json.NewDecoder(output))
	if r.PinValidators && process.Role == benchmark.RoleWallets {
		err = syscall.Setpriority(syscall.PRIO_PGRP, c.command.Process.Pid, walletNiceness)
	}
	return errors.Join(err, json.NewEncoder(input).Encode(job))
}

// computeBallast gives the load processes of a host without nodes an eighth of its memory together.
func (r *runner) computeBallast() int {
	if len(r.nodes) > 0 {
		return minBallastBytes
	}
	return min(max(meter.ReadTotalMemory()/8/len(r.host.Processes), minBallastBytes), maxBallastBytes)
}

func (c *clientProcess) readStatuses(decoder *json.Decoder) {
	nextStage := stageStarted
	advance := func(stage clientStage) {
		for ; nextStage <= stage; nextStage++ {
			close(c.reached[nextStage])
		}
	}
	for status := new(clientStatus); decoder.Decode(status) == nil; status = new(clientStatus) {
		c.status.Store(status)
		c.silentCount.Store(0)
		advance(status.Stage)
	}
	c.exitErr = c.command.Wait()
	close(c.exited)
	advance(stageDrained)
}

// send ignores a failure, which means that the process has exited.
func (c *clientProcess) send(value any) { _ = json.NewEncoder(c.input).Encode(value) }

// waitForStage also returns when the process exits or ctx ends.
func (c *clientProcess) waitForStage(ctx context.Context, stage clientStage) (isReached bool) {
	select {
	case <-ctx.Done():
	case <-c.reached[stage]:
	}
	return c.status.Load().Stage >= stage
}

// waitForExit ends the process's input when ctx ends, and kills a process that stays silent. A load process that fails leaves
// its rows undecided, and any other is an error of the run.
func (c *clientProcess) waitForExit(ctx context.Context, latestEnd time.Duration) {
	defer context.AfterFunc(ctx, func() { _ = c.input.Close() })()
	for {
		select {
		case <-c.exited:
			if c.exitErr != nil && c.process.Role == benchmark.RoleLoad {
				c.Logger.Warn("a load process is lost", "process", c.process, "error", c.exitErr)
			} else if c.exitErr != nil {
				c.recordError(fmt.Errorf("%s failed: %w", c.process, c.exitErr))
			}
			return
		case <-time.After(statusInterval):
			isDue := ctx.Err() != nil || c.clock.Now() > latestEnd.Microseconds()
			if isDue && c.silentCount.Add(1) > int64(silenceTimeout/statusInterval) {
				_ = c.command.Process.Kill() // It fails only after the exit.
			}
		}
	}
}

func (c *clientProcess) kill() {
	_ = c.command.Process.Kill() // It fails only after the exit.
	<-c.exited
}

// applyFaults kills, pauses and throttles a load process as the scenario prescribes. A killed one does not return.
func (c *clientProcess) applyFaults(ctx context.Context) {
	var limiter throttle
	defer func() { _ = c.command.Process.Signal(syscall.SIGCONT) }()
	defer limiter.stop()
	faults := c.listProcessFaults(c.process, processFaultTypes...)
	for _, offset := range listFaultChanges(faults) {
		if !c.clock.WaitUntil(ctx, offset.Microseconds()) {
			return
		}
		isActive := func(faultType benchmark.FaultType) bool {
			return slices.ContainsFunc(
				faults,
				func(fault *benchmark.Fault) bool { return fault.Type == faultType && fault.IsActive(offset) },
			)
		}
		limiter.stop()
		switch { // A signal fails only after the exit.
		case isActive(benchmark.FaultKill):
			c.kill()
			return
		case isActive(benchmark.FaultPause):
			_ = c.command.Process.Signal(syscall.SIGSTOP)
		case c.command.Process.Signal(syscall.SIGCONT) == nil:
			c.recordError(limiter.setShare(c.command.Process.Pid, computeCPUShare(faults, offset)))
		}
	}
}

// runClients starts the load, and waits for the records. No process reads final balances before all on this host have drained.
func (r *runner) runClients(ctx context.Context, earliestEnd, latestEnd time.Duration) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, c := range r.clients {
		start := clientStart{Time: r.clock.Start, EarliestEnd: earliestEnd, LatestEnd: latestEnd}
		start.ProfileBegin, start.ProfileLength = r.planProfile(c.process)
		c.send(start)
		tasks.Go(func() { c.applyFaults(ctx) })
		tasks.Go(func() { c.waitForExit(ctx, latestEnd) })
	}
	drainContext, cancel := context.WithDeadline(ctx, r.clock.Start.Add(latestEnd))
	defer cancel()
	loads := slices.DeleteFunc(slices.Clone(r.clients), func(c *clientProcess) bool { return c.process.Role != benchmark.RoleLoad })
	for _, c := range loads {
		c.waitForStage(drainContext, stageDrained)
	}
	if len(loads) > 0 {
		r.Logger.Info("drained; reading the final balances")
	}
	for _, c := range loads {
		c.send(true)
	}
}
