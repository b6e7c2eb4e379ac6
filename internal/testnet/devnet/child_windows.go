package devnet

import (
	"errors"
	"os/exec"
)

func prepareChild(*exec.Cmd, []int) error {
	return errors.New("nodes do not run on Windows; start the devnet under WSL")
}

func (p *Process) requestExit() { p.Kill() }
