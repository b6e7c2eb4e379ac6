// Package validator runs a replica as a process, on the real network, disk and clock.
package validator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/consensus"
	"github.com/nalora/nalora/internal/keys"
	"github.com/nalora/nalora/internal/node"
	"github.com/nalora/nalora/internal/replica"
	"github.com/nalora/nalora/internal/store"
)

// Options are the settings of one start.
type Options struct {
	// Restored declares that the signer directory came from a backup.
	Restored bool
}

// Run runs the validator until ctx ends. When stored data turns out to be damaged, it starts again
// without that data and syncs from its peers.
func Run(ctx context.Context, settings *config.Node, options Options) error {
	return node.RunWithRestarts(ctx, settings, func(ctx context.Context, process *node.Node, stop context.CancelCauseFunc) (err error) {
		validator, err := openReplica(process, options)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, validator.Close()) }()
		if err := process.ObserveChain(validator.Chain()); err != nil {
			return err
		}
		registerMetrics(process, validator)
		process.SetStatus(func(now time.Time) any { return validator.GetStatus(now) })
		process.SetReadiness(func(now time.Time) error { return checkReadiness(validator.GetStatus(now)) })
		return process.Run(ctx, damageMonitor{Replica: validator, stop: stop})
	})
}

// damageMonitor stops the event loop when the chain reports damaged data.
type damageMonitor struct {
	*replica.Replica
	stop context.CancelCauseFunc
}

func (m damageMonitor) Tick(now time.Time) time.Time {
	if err := m.Chain().Err(); errors.Is(err, store.ErrDamaged) {
		m.stop(err)
	}
	return m.Replica.Tick(now)
}

func openReplica(process *node.Node, options Options) (*replica.Replica, error) {
	settings := process.Config
	signer, err := keys.LoadSigner(vfs.Default, settings.SignerDirectory)
	if err != nil {
		return nil, fmt.Errorf(`key "signer_directory": %w`, err)
	}
	return replica.Open(time.Now(), replica.Config{
		Chain:           process.NewChainConfig(),
		Directory:       process.NewDirectoryConfig(nil),
		Signer:          signer,
		SignerDirectory: settings.SignerDirectory,
		IsRestored:      options.Restored,
		Network:         process.Network,
		Compute:         process.Compute,
		ComputeWorkers:  process.ComputeWorkers,
		Random:          process.Random,
		Logger:          process.Logger,
	})
}

// checkReadiness fails unless the validator has passed its fence and can write to its disk.
func checkReadiness(status replica.Status) error {
	switch {
	case status.Error != "":
		return errors.New(status.Error)
	case status.Role != replica.RoleFollower && status.Phase != consensus.PhaseRecovered.String():
		return fmt.Errorf("restart recovery is in the phase %q at height %d", status.Phase, status.Height)
	}
	return nil
}
