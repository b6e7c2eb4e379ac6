package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/node/restore"
)

// chainComponent runs the background jobs of a chain without peers.
type chainComponent struct{ *chain.Chain }

func (chainComponent) Handle(time.Time, peer.ID, peer.Topic, []byte) error { return nil }

// RestoreFromArchive fills the data directory of a stopped validator or gateway. It contacts no peer. checkpoint can be nil.
func RestoreFromArchive(ctx context.Context, settings *config.Node, checkpoint *restore.Checkpoint) (_ *restore.Result, err error) {
	if len(settings.Archive.Copies) == 0 {
		return nil, errors.New(`key "archive.copies" is empty`)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n := newNode(settings)
	if err := n.runSteps(ctx, n.loadIdentity, n.lockDirectories, n.checkStoredVersion, n.openBudget, n.openArchive); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, n.Close()) }()
	chainConfig := n.NewChainConfig()
	chainConfig.ShouldOmitReceipts = true // A gateway reads them from the archive.
	restored, err := chain.Open(chainConfig)
	if err != nil {
		return nil, fmt.Errorf("open the data directory: %w", err)
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { n.Budget.Run(ctx, restored.EstimateUnwrittenBytes) })
	tasks.Go(func() { n.Loop.Run(ctx, chainComponent{restored}) })
	result, err := restore.Run(ctx, restore.Config{
		Chain: restored, Loop: n.Loop, Archive: n.Archive, Logger: n.Logger, Checkpoint: checkpoint,
	})
	cancel()
	tasks.Wait()
	return result, errors.Join(err, restored.Close())
}
