//go:build unix

package devnet

import "syscall"

// Pause freezes the process.
func (p *Process) Pause() error { return p.command.Process.Signal(syscall.SIGSTOP) }

// Resume continues a paused process.
func (p *Process) Resume() error { return p.command.Process.Signal(syscall.SIGCONT) }

func (p *Process) requestExit() {
	// Both signals fail only after the exit.
	_ = p.command.Process.Signal(syscall.SIGTERM)
	_ = p.Resume()
}
