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
	"slices"
	"syscall"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/authority"
	"github.com/nalora/nalora/internal/verification/benchmark/load"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// WalletsCommand is the subcommand of this program that must call ServeWallets.
const WalletsCommand = "wallets"

// walletNiceness keeps wallets, which stand for phones, from taking CPU from nodes on the same machine. It applies only
// with Config.PinValidators: on cores that unrelated processes fill, it leaves so little CPU time that every wallet times out.
const walletNiceness = 19

// walletJob is the first JSON value that a wallet process reads. It responds with true once it is prepared,
// reads the start time, and responds with its records. It exits when its input ends.
type walletJob struct {
	Scenario            *benchmark.Scenario
	Network             *client.Network
	Index, ProcessCount int
	ProfilePath         string // If not empty, the file for a CPU profile of the wake-ups.
}

// ServeWallets is the wallet process. It is separate so that a wake-up shares no runtime with the
// clients whose latency it must not affect.
func ServeWallets(ctx context.Context, input io.Reader, output io.Writer) error {
	decoder, encoder := json.NewDecoder(input), json.NewEncoder(output)
	var job walletJob
	if err := decoder.Decode(&job); err != nil {
		return fmt.Errorf("read the wallet job: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	starts := make(chan time.Time, 1)
	go func() {
		defer cancel()
		var start time.Time
		if decoder.Decode(&start) == nil {
			starts <- start
			_, _ = io.Copy(io.Discard, input) // It returns when the parent closes the pipe or dies.
		}
	}()
	issuer, err := authority.New(job.Scenario.Seed)
	if err != nil {
		return err
	}
	group, err := load.NewWalletGroup(ctx, load.NewEnvironment(job.Scenario, job.Network, issuer), job.Index, job.ProcessCount)
	if err == nil {
		err = encoder.Encode(true)
	}
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case start := <-starts:
		var wakes []*record.Wake
		if err := runProfiled(job.ProfilePath, func() { wakes = group.Run(ctx, record.Clock{Start: start}) }); err != nil {
			return err
		}
		return encoder.Encode(wakes)
	}
}

// walletProcess is the parent's side of ServeWallets.
type walletProcess struct {
	command  *exec.Cmd
	input    io.WriteCloser
	decoder  *json.Decoder
	ready    chan struct{}
	readyErr error // Valid once ready is closed.
}

func (r *runner) startWallets(ctx context.Context, index int) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	process := &walletProcess{command: exec.CommandContext(ctx, executable, WalletsCommand), ready: make(chan struct{})}
	process.command.Stderr = os.Stderr
	process.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := process.command.StdinPipe()
	output, outputErr := process.command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, process.command.Start()); err != nil {
		return fmt.Errorf("start wallets-%d: %w", index, err)
	}
	process.input, process.decoder = input, json.NewDecoder(output)
	r.wallets = append(r.wallets, process)
	go func() {
		defer close(process.ready)
		if err := process.decoder.Decode(new(bool)); err != nil {
			process.readyErr = fmt.Errorf("wallets-%d did not get ready: %w", index, err)
		}
	}()
	if r.PinValidators {
		err = syscall.Setpriority(syscall.PRIO_PGRP, process.command.Process.Pid, walletNiceness)
	}
	job := walletJob{
		Scenario: r.Scenario, Network: r.environment.Network, Index: index, ProcessCount: r.Inventory.CountProcesses(benchmark.RoleWallets),
	}
	if name := (benchmark.Process{Role: benchmark.RoleWallets, Index: index}); slices.Contains(r.Profiles, name) {
		job.ProfilePath = filepath.Join(r.OutputDirectory, name.String()+".pprof")
	}
	return errors.Join(err, json.NewEncoder(input).Encode(job))
}

func (p *walletProcess) waitUntilReady(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return fmt.Errorf("a wallet process is not ready: %w", context.Cause(ctx))
	case <-p.ready:
		return p.readyErr
	}
}

func (r *runner) runWallets(ctx context.Context, process *walletProcess) error {
	if err := process.waitUntilReady(ctx); err != nil {
		return err
	}
	var wakes []*record.Wake
	if err := errors.Join(json.NewEncoder(process.input).Encode(r.clock.Start), process.decoder.Decode(&wakes)); err != nil {
		return fmt.Errorf("a wallet process failed: %w", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Wakes = append(r.record.Wakes, wakes...)
	return nil
}

func (p *walletProcess) close() {
	_ = p.command.Process.Kill() // Its records have been read, or are not needed.
	<-p.ready
	_ = p.command.Wait()
}
