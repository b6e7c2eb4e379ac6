package devnet

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"sync/atomic"
	"time"
)

const (
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout       = 5 * time.Second
	readyPollInterval = 25 * time.Millisecond
	readyPollTimeout  = 2 * time.Second
	maxLogTailBytes   = 2048
)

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

// Kill ends the process with SIGKILL and waits for its exit.
func (p *Process) Kill() {
	p.isExitRequested.Store(true)
	_ = p.command.Process.Kill() // Fails only after the exit.
	<-p.done
}

// Stop asks the process to shut down, kills it after stopTimeout, and waits for its exit.
func (p *Process) Stop() {
	p.isExitRequested.Store(true)
	p.requestExit()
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
