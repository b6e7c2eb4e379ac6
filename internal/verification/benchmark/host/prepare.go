package host

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/load"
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
	} else if time.Now().After(r.Start) {
		if len(r.listOwnIndexes(benchmark.RoleLoad))+len(r.listOwnIndexes(benchmark.RoleWallets)) > 0 {
			return errors.New("the start time has passed, and only a host without load or wallet processes can join a run late")
		}
		return nil // applyFaults starts the nodes that should be running by now.
	}
	if indexes := r.listOwnIndexes(benchmark.RoleLoad); len(indexes) > 0 {
		r.Logger.Info("signing the transfers")
		partition := r.Schedule.NewPartition(r.Inventory.CountProcesses(benchmark.RoleLoad))
		for _, index := range indexes {
			r.generators = append(r.generators, load.NewGenerator(r.environment, index, partition.BuildShare(index), r.record.SetupTime))
		}
	}
	for _, index := range r.listOwnIndexes(benchmark.RoleWallets) {
		if err := r.startWallets(ctx, index); err != nil {
			return err
		}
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
	r.Logger.Info("starting the nodes")
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range r.nodes {
		if node.shouldRun(-1) {
			group.Go(func() error {
				if err := node.start(); err != nil {
					return err
				}
				return r.supervisor.WaitUntilReady(ctx, []*devnet.Node{node.node})
			})
		}
	}
	for _, generator := range r.generators {
		group.Go(func() error { return generator.Connect(ctx) })
	}
	for _, wallets := range r.wallets {
		group.Go(func() error { return wallets.waitUntilReady(ctx) })
	}
	return group.Wait()
}
