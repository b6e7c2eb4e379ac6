package devnet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout       = 5 * time.Second
	readyPollInterval = 25 * time.Millisecond
	readyPollTimeout  = 2 * time.Second
	maxLogTailBytes   = 2048
)

// StartOptions adjust one start of a node.
type StartOptions struct {
	CPUs        []int    // The cores that the process may use; all if empty.
	Environment []string // KEY=value entries, added to this process's environment.
	Restored    bool     // Passes --restored to a validator.
}

// Process is one run of a node.
type Process struct {
	Node *Node

	command         *exec.Cmd
	done            chan struct{}
	isExitRequested atomic.Bool
}

// PID returns the process id.
func (p *Process) PID() int { return p.command.Process.Pid }

// Wait blocks until the process has exited, and returns its exit status and resource usage.
func (p *Process) Wait() *os.ProcessState {
	<-p.done
	return p.command.ProcessState
}

// Pause freezes the process.
func (p *Process) Pause() error { return p.command.Process.Signal(syscall.SIGSTOP) }

// Resume continues a paused process.
func (p *Process) Resume() error { return p.command.Process.Signal(syscall.SIGCONT) }

// Kill ends the process with SIGKILL and waits for its exit.
func (p *Process) Kill() {
	p.isExitRequested.Store(true)
	_ = p.command.Process.Kill() // Fails only after the exit.
	<-p.done
}

// Stop asks the process to shut down, kills it after stopTimeout, and waits for its exit.
func (p *Process) Stop() {
	p.isExitRequested.Store(true)
	_, _ = p.command.Process.Signal(syscall.SIGTERM), p.Resume() // Both fail only after the exit.
	select {
	case <-p.done:
	case <-time.After(stopTimeout):
		p.Kill()
	}
}

// WaitUntilReady polls the node's readiness endpoint until it succeeds, the process exits or ctx ends.
func (p *Process) WaitUntilReady(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.Node.AdminURL()+"/readyz", nil)
	if err != nil {
		return err
	}
	httpClient := http.Client{Timeout: readyPollTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	for {
		if response, err := httpClient.Do(request); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w", p.Node.Name, context.Cause(ctx))
		case <-p.done:
			return p.describeExit()
		case <-time.After(readyPollInterval):
		}
	}
}

func (p *Process) describeExit() error {
	log, _ := os.ReadFile(p.Node.LogPath) // The exit status matters more than a missing log.
	return fmt.Errorf("%s ended with %s; the end of %s:\n%s", p.Node.Name, p.Wait(), p.Node.LogPath, log[max(0, len(log)-maxLogTailBytes):])
}

// Supervisor runs nodes as child processes. On Linux they end with this process, even after SIGKILL.
// The zero value is ready, and is safe for concurrent use.
type Supervisor struct {
	// Executable has the node and gateway commands. The default is this program.
	Executable string
	// OnCrash, if set, is called on another goroutine when a process exits without Kill or Stop.
	OnCrash func(process *Process, err error)

	mutex     sync.Mutex
	processes map[*Node]*Process
	isClosed  bool
}

// GetProcess returns the running or paused process of node, or nil.
func (s *Supervisor) GetProcess(node *Node) *Process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.processes[node]
}

// Start starts node, which must not be running. Output is appended to node.LogPath.
func (s *Supervisor) Start(node *Node, options StartOptions) (*Process, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed || s.processes[node] != nil {
		return nil, fmt.Errorf("start %s: it is running, or the supervisor is closed", node.Name)
	}
	command, err := s.buildCommand(node, options)
	if err != nil {
		return nil, err
	}
	log, err := os.OpenFile(node.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }() // Only the child writes to it.
	command.Stdout, command.Stderr = log, log
	process := &Process{Node: node, command: command, done: make(chan struct{})}
	started := make(chan error)
	go s.runProcess(process, options.CPUs, started)
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", node.Name, err)
	}
	if s.processes == nil {
		s.processes = map[*Node]*Process{}
	}
	s.processes[node] = process
	return process, nil
}

func (s *Supervisor) buildCommand(node *Node, options StartOptions) (*exec.Cmd, error) {
	executable, err := os.Executable()
	if s.Executable != "" {
		executable, err = s.Executable, nil
	}
	if err != nil {
		return nil, err
	}
	arguments := []string{"node", "--config", node.ConfigPath()}
	if node.Role == RoleGateway {
		arguments[0] = "gateway"
	} else if options.Restored {
		arguments = append(arguments, "--restored")
	}
	command := exec.Command(executable, arguments...)
	command.Env = append(os.Environ(), options.Environment...)
	return command, nil
}

// runProcess owns one thread for the life of process: the child inherits that thread's CPU affinity,
// and receives its parent-death signal when that thread ends.
func (s *Supervisor) runProcess(process *Process, cpus []int, started chan<- error) {
	runtime.LockOSThread() // Never unlocked, so the thread and its affinity end with this goroutine.
	err := prepareChild(process.command, cpus)
	if err == nil {
		err = process.command.Start()
	}
	if started <- err; err != nil {
		return
	}
	_ = process.command.Wait() // ProcessState holds the outcome.
	s.mutex.Lock()
	delete(s.processes, process.Node)
	s.mutex.Unlock()
	close(process.done)
	if !process.isExitRequested.Load() && s.OnCrash != nil {
		s.OnCrash(process, process.describeExit())
	}
}

// WaitUntilReady waits until each of nodes is ready.
func (s *Supervisor) WaitUntilReady(ctx context.Context, nodes []*Node) error {
	for _, node := range nodes {
		process := s.GetProcess(node)
		if process == nil {
			return errors.New(node.Name + " is not running; see " + node.LogPath)
		}
		if err := process.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Close stops every process and waits for their exits.
func (s *Supervisor) Close() {
	var stops sync.WaitGroup
	s.mutex.Lock()
	s.isClosed = true
	for _, process := range s.processes {
		stops.Go(process.Stop)
	}
	s.mutex.Unlock()
	stops.Wait()
}
