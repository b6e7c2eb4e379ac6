package lightclient

import (
	"cmp"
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
	witnessRetryDelay = 50 * time.Millisecond // Grows linearly with a witness's retries.
	witnessTimeout    = 10 * time.Second      // From the time at which the answer is known to exist.
	dissentTimeout    = 3 * time.Second       // For a dissenting witness to prove its own chain.
	// maxForeignWitnesses bounds the gateways of other shards that replace unavailable witnesses.
	maxForeignWitnesses = 6
)

// gatherWitnesses asks gateways of other operators than source's for the hash of the header that closed
// epoch, until checkAnswer has accepted enough operators.
//
// closingKnown is closed once the caller has a proof that the epoch has closed. From then on, a witness
// that failed or had not seen that yet is asked again. If closingKnown is nil, checkAnswer instead gets
// a nil hash from a gateway of the shard that says that the epoch is open.
func (s *shardState) gatherWitnesses(
	ctx context.Context, source *Gateway, epoch uint64, closingKnown <-chan struct{}, checkAnswer func(*Gateway, *protocol.Hash) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	awaitClosing := func(delay time.Duration) bool {
		if closingKnown != nil {
			select {
			case <-ctx.Done():
			case <-closingKnown:
			}
		}
		return failover.Sleep(ctx, delay)
	}
	go func() {
		awaitClosing(witnessTimeout)
		cancel(fmt.Errorf("too few answers within %s", witnessTimeout))
	}()
	operators := []string{source.Operator}

	err := failover.Plan[*Gateway, *protocol.Hash]{
		Endpoints:       s.listWitnesses(source),
		RequiredCount:   s.config.Witnesses,
		HedgeDelay:      witnessHedgeDelay,
		FirstHedgeDelay: s.getFirstWitnessDelay(),
		SendRequest: func(ctx context.Context, witness *Gateway) (*protocol.Hash, error) {
			hash, err := witness.Provider.FetchClosingHash(ctx, s.id, epoch)
			if errors.Is(err, ErrEpochOpen) && witness.Shard == s.id && closingKnown == nil {
				return nil, nil
			}
			return &hash, err
		},
		AwaitRetry: func(retryCount int, err error) bool {
			delay := max(time.Duration(retryCount)*witnessRetryDelay, failover.FindRetryAfter(err))
			return closingKnown != nil && awaitClosing(failover.AddJitter(delay))
		},
		AcceptResponse: func(witness *Gateway, hash *protocol.Hash) error {
			if err := checkAnswer(witness, hash); err != nil {
				return err
			}
			if slices.Contains(operators, witness.Operator) {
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

// listWitnesses returns the gateways of other operators than source's in the order in which to ask them: those of
// this shard, and then up to maxForeignWitnesses of other shards.
func (s *shardState) listWitnesses(source *Gateway) []*Gateway {
	isSameOperator := func(gateway *Gateway) bool { return gateway.Operator == source.Operator }
	foreign := failover.OrderEndpoints(slices.DeleteFunc(slices.Clone(s.config.Gateways), func(gateway *Gateway) bool {
		return gateway.Shard == s.id || isSameOperator(gateway)
	}))
	local := slices.DeleteFunc(failover.OrderEndpoints(s.gateways), isSameOperator)
	return append(local, foreign[:min(len(foreign), maxForeignWitnesses)]...)
}

// getFirstWitnessDelay is longer for a client that slept, which may be one of many that gateways admit
// slowly, than for one that crosses a boundary with transfers in flight.
func (s *shardState) getFirstWitnessDelay() time.Duration {
	if isOverdue(&s.getCheckpoint().Document, s.config.Now()) {
		return 2 * s.config.HedgeDelay
	}
	return witnessHedgeDelay
}

// examineDissent halts the client if witness can prove another chain than verified. It always returns an error.
func (s *shardState) examineDissent(witness *Gateway, trusted *protocol.StakeDocument, verified *page) error {
	witness.health.RecordFailure(time.Now(), nil)
	s.requestDissentProof(witness, func(ctx context.Context) {
		if other, err := s.fetchPage(ctx, witness, trusted, verified.document.Epoch); err == nil && other.closing != verified.closing {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.haltOnConflict(&Evidence{Trusted: *trusted, First: Branch{Chain: verified.chain}, Second: Branch{Chain: other.chain}})
		}
		witness.hasDissented.Store(true)
	})
	return cmp.Or(s.checkHalted(), errors.New("it names another closing header and does not prove it"))
}

// requestDissentProof runs fetchProof within dissentTimeout. It waits for it unless witness has failed to
// give a proof before, so that a false witness can delay the client only once.
func (s *shardState) requestDissentProof(witness *Gateway, fetchProof func(context.Context)) {
	requestProof := func() {
		ctx, cancel := context.WithTimeout(context.Background(), dissentTimeout)
		defer cancel()
		fetchProof(ctx)
	}
	switch {
	case witness.Shard != s.id: // It serves no chain of this shard.
	case witness.hasDissented.Load():
		go requestProof()
	default:
		requestProof()
	}
}

// confirmOpenEpoch establishes that the committee of an overdue epoch has not retired, as on a shard
// that stalled before its boundary. One witness that proves the end of the epoch outweighs all others.
func (s *shardState) confirmOpenEpoch(ctx context.Context, source *Gateway, epoch uint64) error {
	err := s.gatherWitnesses(ctx, source, epoch, nil, func(witness *Gateway, closingHash *protocol.Hash) error {
		if closingHash != nil {
			s.examineClosing(witness, epoch)
			return ErrRetired
		}
		return nil
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && epoch < s.provedEpoch {
		return fmt.Errorf("%w: a witness proved the end of epoch %d of shard %d", ErrRetired, epoch, s.id)
	}
	if err == nil && s.getCheckpoint().Document.Epoch == epoch {
		s.openUntil = s.config.Now().Add(retirementGrace)
	}
	return err
}

// examineClosing raises provedEpoch if witness can prove that the trusted epoch has closed.
func (s *shardState) examineClosing(witness *Gateway, epoch uint64) {
	trusted := &s.getCheckpoint().Document
	if trusted.Epoch != epoch {
		return
	}
	s.requestDissentProof(witness, func(ctx context.Context) {
		if _, err := s.fetchPage(ctx, witness, trusted, epoch+1); err != nil {
			witness.hasDissented.Store(true)
			return
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.provedEpoch, s.openUntil = max(s.provedEpoch, epoch+1), time.Time{}
	})
}
