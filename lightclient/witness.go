package lightclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/failover"
	"github.com/nalora/nalora/protocol"
)

const (
	witnessHedgeDelay = 500 * time.Millisecond
	dissentTimeout    = 3 * time.Second // For a dissenting witness to prove its own chain.
	// maxForeignWitnesses bounds the gateways of other shards that replace unavailable witnesses.
	maxForeignWitnesses = 6
)

// gatherWitnesses asks gateways of other operators than source's for the hash of the header that closed
// epoch, until checkAnswer has accepted enough operators. A nil hash means that the epoch is open.
func (s *shardState) gatherWitnesses(ctx context.Context, source *Gateway, epoch uint64, checkAnswer func(*Gateway, *protocol.Hash) error) error {
	operators := []string{source.Operator}
	isCounted := func(gateway *Gateway) bool { return slices.Contains(operators, gateway.Operator) }
	foreign := slices.DeleteFunc(failover.OrderEndpoints(s.config.Gateways), func(gateway *Gateway) bool { return gateway.Shard == s.id || isCounted(gateway) })
	err := failover.Plan[*Gateway, *protocol.Hash]{
		Endpoints:     append(slices.DeleteFunc(failover.OrderEndpoints(s.gateways), isCounted), foreign[:min(len(foreign), maxForeignWitnesses)]...),
		RequiredCount: s.config.Witnesses,
		HedgeDelay:    witnessHedgeDelay,
		SendRequest: func(ctx context.Context, witness *Gateway) (*protocol.Hash, error) {
			hash, err := witness.Provider.FetchClosingHash(ctx, s.id, epoch)
			if errors.Is(err, ErrEpochOpen) && witness.Shard == s.id {
				return nil, nil //nolint:nilnil // A nil hash is the answer that the epoch is open.
			}
			return &hash, err
		},
		AcceptResponse: func(witness *Gateway, hash *protocol.Hash) error {
			if err := checkAnswer(witness, hash); err != nil {
				return err
			}
			if isCounted(witness) {
				return fmt.Errorf("operator %q is already counted", witness.Operator)
			}
			operators = append(operators, witness.Operator)
			return nil
		},
	}.Gather(ctx)
	if err != nil {
		return fmt.Errorf("%w: the end of epoch %d of shard %d: %w", ErrUnconfirmed, epoch, s.id, err)
	}
	return nil
}

// examineDissent halts the client if witness can prove another chain than verified. It always returns an error.
func (s *shardState) examineDissent(ctx context.Context, witness *Gateway, trusted *protocol.StakeDocument, verified *page) error {
	if witness.Shard == s.id {
		ctx, cancel := context.WithTimeout(ctx, dissentTimeout)
		defer cancel()
		if other, err := s.fetchPage(ctx, witness, trusted, verified.document.Epoch); err == nil && other.closing != verified.closing {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return s.haltOnConflict(&Evidence{Trusted: *trusted, First: Branch{Chain: verified.chain}, Second: Branch{Chain: other.chain}})
		}
	}
	witness.health.RecordFailure(time.Now(), nil)
	return errors.New("it names another closing header and does not prove it")
}

// confirmOpenEpoch establishes that the committee of an overdue epoch has not retired, as on a shard
// that stalled before its boundary.
func (s *shardState) confirmOpenEpoch(ctx context.Context, source *Gateway, epoch uint64) error {
	err := s.gatherWitnesses(ctx, source, epoch, func(_ *Gateway, closingHash *protocol.Hash) error {
		if closingHash != nil {
			return ErrRetired
		}
		return nil
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && s.getCheckpoint().Document.Epoch == epoch {
		s.openUntil = s.config.Now().Add(retirementGrace)
	}
	return err
}
