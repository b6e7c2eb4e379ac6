//go:build !linux && !windows

package devnet

import (
	"errors"
	"os/exec"
	"syscall"
)

// prepareChild gives the child its own process group, so that a terminal's SIGINT reaches only the supervisor.
func prepareChild(command *exec.Cmd, cpus []int) error {
	if len(cpus) > 0 {
		return errors.New("CPU affinity requires Linux")
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return nil
}
