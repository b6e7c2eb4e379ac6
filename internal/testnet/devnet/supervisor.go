package devnet

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
)

// StartOptions adjust one start of a node.
type StartOptions struct {
	CPUs         []int    // The cores that the process may use; all if empty.
	Environment  []string // KEY=value entries, added to this process's environment.
	Executable   string   // If not empty, it replaces Supervisor.Executable.
	Restored     bool     // Passes --restored to a validator.
	RestartOrder string   // If not empty, the node, which must be a validator, gets this path as --restart-order.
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
	executable := cmp.Or(options.Executable, s.Executable)
	if executable == "" {
		var err error
		if executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	arguments := []string{"node", "--config", node.ConfigPath()}
	if node.Role == RoleGateway {
		arguments[0] = "gateway"
	} else if options.Restored {
		arguments = append(arguments, "--restored")
	}
	if options.RestartOrder != "" {
		arguments = append(arguments, "--restart-order", options.RestartOrder)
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
	started <- err
	if err != nil {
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
			return fmt.Errorf("%s is not running; see %s", node.Name, node.LogPath)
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
