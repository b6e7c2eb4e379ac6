package host

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/testnet/devnet"
)

// prepareRun starts the nodes and connects the clients. On one machine it then fixes the start time.
func (r *runner) prepareRun(ctx context.Context) error {
	if err := r.writeByzantinePlans(); err != nil {
		return err
	}
	deadline := r.Start
	if r.isLocal() {
		deadline = time.Now().Add(readyTimeout)
	} else if err := r.scheduleLinkFaults(ctx); err != nil {
		return err
	}
	isLate := !r.isLocal() && time.Now().After(r.Start)
	// A second load process would pay the phones' rows again, under new keys.
	if r.journal.isReopened = r.journal.isReopened && isLate; !r.journal.isReopened {
		for _, process := range r.host.Processes {
			if process.IsNode() {
				continue
			}
			if err := r.startClient(process); err != nil {
				return err
			}
		}
	}
	if isLate {
		return nil // applyFaults starts the nodes that should be running by now.
	}
	readyContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := r.startNodes(readyContext)
	if !r.isLocal() {
		r.recordError(err) // The other hosts start regardless.
		return nil
	}
	if err != nil {
		return err
	}
	r.clock.Start = time.Now().Add(startDelay)
	return errors.Join(r.writeByzantinePlans(), r.scheduleLinkFaults(ctx))
}

func (r *runner) startNodes(ctx context.Context) error {
	r.Logger.Info("starting the nodes and signing the transfers")
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range r.nodes {
		if node.shouldRun(-1) {
			group.Go(func() error {
				if err := node.start(-1); err != nil {
					return err
				}
				return r.supervisor.WaitUntilReady(ctx, []*devnet.Node{node.node})
			})
		}
	}
	for _, c := range r.clients {
		group.Go(func() error {
			if !c.waitForStage(ctx, stageReady) && r.isLocal() { // With several hosts, a late process delays only its own rows.
				return errors.Join(fmt.Errorf("%s did not get ready", c.process), context.Cause(ctx))
			}
			return nil
		})
	}
	return group.Wait()
}
