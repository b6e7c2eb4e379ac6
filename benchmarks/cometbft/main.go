// Command cometbft measures a CometBFT network that settles signed transfers, for comparison with one Nalora shard.
// README.md describes the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"
)

const (
	maxValidatorCount = 50
	warmupDuration    = 2 * time.Second
)

type options struct {
	validatorCount int
	firstCore      int
	firstPort      int
	dataDirectory  string
	rate           int
	duration       time.Duration
	nodeIndex      int
}

func (o options) getPeerAddress(index int) string {
	return fmt.Sprintf("127.0.0.1:%d", o.firstPort+index)
}

func (o options) getClientAddress(index int) string {
	return o.getPeerAddress(maxValidatorCount + index)
}

func (o options) validate() error {
	switch {
	case o.validatorCount < 1 || o.validatorCount > maxValidatorCount:
		return fmt.Errorf("-validators is %d, expected 1 to %d", o.validatorCount, maxValidatorCount)
	case o.rate < 1:
		return fmt.Errorf("-rate is %d, expected at least 1", o.rate)
	case o.duration < time.Second:
		return fmt.Errorf("-duration is %s, expected at least 1s", o.duration)
	case flag.NArg() > 0:
		return errors.New("the command takes only flags")
	}
	return nil
}

func run() error {
	var o options
	flag.IntVar(&o.validatorCount, "validators", 25, "number of validators, each on its own core")
	flag.IntVar(&o.firstCore, "first-core", 0, "core of validator 0")
	flag.IntVar(&o.firstPort, "first-port", 24100, "first of 100 loopback ports")
	flag.StringVar(&o.dataDirectory, "data", os.TempDir(), "directory in which the run creates, and then removes, the validators' data")
	flag.IntVar(&o.rate, "rate", 10000, "offered transfers per second")
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "duration of the measured load")
	flag.IntVar(&o.nodeIndex, "node", -1, "run the validator with this index; the command sets it for its child processes")
	flag.Parse()
	if err := o.validate(); err != nil {
		return err
	}
	if o.nodeIndex >= 0 {
		return runValidator(o)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return runBenchmark(ctx, o)
}

func main() {
	log.SetFlags(0)
	if err := run(); err != nil {
		log.Fatal(err)
	}
}
