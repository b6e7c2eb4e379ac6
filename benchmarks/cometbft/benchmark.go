package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"
)

const startTimeout = time.Minute

// runBenchmark starts the validators, offers the load, and prints the result.
func runBenchmark(ctx context.Context, o options) error {
	runDirectory, err := os.MkdirTemp(o.dataDirectory, "cometbft-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(runDirectory)
	o.dataDirectory = runDirectory
	publicKeys, transfers := generateWorkload(int(float64(o.rate) * (warmupDuration + o.duration).Seconds()))
	if err := os.WriteFile(filepath.Join(runDirectory, publicKeysFileName), publicKeys, 0o600); err != nil {
		return err
	}

	ctx, stopValidators := context.WithCancel(ctx)
	var validators []*exec.Cmd
	defer func() {
		stopValidators()
		for _, validator := range validators {
			_ = validator.Wait() // Reports only the kill.
		}
	}()
	startResults := make(chan error, o.validatorCount)
	for index := range o.validatorCount {
		validator, err := startValidator(ctx, o, index, startResults)
		if err != nil {
			return err
		}
		validators = append(validators, validator)
	}
	timeout := time.After(startTimeout)
	for range validators {
		select {
		case err := <-startResults:
			if err != nil {
				return fmt.Errorf("%w\n%s", err, readLogs(o))
			}
		case <-timeout:
			return fmt.Errorf("the validators are not ready after %s\n%s", startTimeout, readLogs(o))
		}
	}
	commitTimes, err := offerLoad(ctx, o, transfers)
	if err != nil {
		return err
	}
	return printResult(o, commitTimes)
}

// startValidator starts this program as a validator on its own core. startResults receives nil once it is ready.
func startValidator(ctx context.Context, o options, index int, startResults chan<- error) (*exec.Cmd, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, "taskset", "-c", strconv.Itoa(o.firstCore+index), executable, "-node", strconv.Itoa(index),
		"-validators", strconv.Itoa(o.validatorCount), "-first-port", strconv.Itoa(o.firstPort), "-data", o.dataDirectory)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=800", "GOMEMLIMIT=3GiB")
	logFile, err := os.OpenFile(getLogPath(o), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stderr = logFile
	if _, err := command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	go func() {
		_, err := bufio.NewReader(output).ReadString('\n')
		if err != nil {
			err = fmt.Errorf("validator %d on core %d exited before it was ready", index, o.firstCore+index)
		}
		startResults <- err
	}()
	return command, nil
}

func getLogPath(o options) string { return filepath.Join(o.dataDirectory, "validators.log") }

func readLogs(o options) string {
	logs, err := os.ReadFile(getLogPath(o))
	if err != nil {
		return err.Error()
	}
	return string(logs)
}
