package lightclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

const (
	witnessHedgeDelay = 500 * time.Millisecond
	witnessRetryDelay = 50 * time.Millisecond // Doubles with each retry of a witness.
	witnessTimeout    = 10 * time.Second      // From the time at which the response is known to exist.
	// maxWitnessTimeouts bounds the repetitions of AwaitReceipts, after which its caller can search for other gateways.
	maxWitnessTimeouts = 2
	// proofTimeout is the time for a witness that does not confirm to prove its own history. A waking client adds
	// the time that the source's chain took, which measures its own link.
	proofTimeout = 3 * time.Second
	// unbondedReachTimeout replaces Config.HedgeDelay as the time that a witness gets once the trusted committee has no bond to lose.
	unbondedReachTimeout = 5 * time.Second
	// maxForeignWitnesses bounds the gateways of other shards that replace unavailable witnesses.
	maxForeignWitnesses = 6
)

var errWitnessTimeout = errors.New("too few responses")

// witnessQuery asks witnesses whether they agree with source about the end of one epoch. It counts those that do. Every
// other one is asked to prove its own history, which shardState.recordPage then holds against the source.
type witnessQuery struct {
	shard   *shardState
	source  *Gateway
	trusted *protocol.StakeDocument
	epoch   uint64
	// isOnTime means that epoch is the trusted one and is not overdue, so its committee has not retired.
	isOnTime bool
	// isSettled means that the client trusts a later epoch, so a witness that names another hash is not asked for a proof.
	isSettled bool
	// isOptional means that the confirmation of a later epoch can replace this one, so no slow witness is awaited.
	isOptional bool
	// claimKnown is closed once closingHash is valid. It is nil if the source claims that epoch is open.
	claimKnown  chan struct{}
	closingHash *protocol.Hash // Nil if the source failed to prove a closing header.
	claimDelay  time.Duration  // The time that the source took for its proof.

	// isClosingDisputed is set if a witness that cannot prove closing headers names another one.
	isClosingDisputed atomic.Bool
	hasSilentWitness  atomic.Bool           // A witness that was asked has not responded in time.
	transientErr      atomic.Pointer[error] // The newest error of a witness that requests a retry.
	asked             sync.Map              // From each *Gateway to the time.Time of its first request.
	retryTimes        sync.Map              // From each *Gateway whose newest response requests a retry to the time.Time of that retry.
	examined          sync.Map              // The keys are of type examination.
	examinations      sync.WaitGroup
}

type examination struct {
	witness *Gateway
	hasHash bool
}

// confirmation is a closing hash with which a witness has agreed. That never changes, so a repeated catch-up does not ask again.
type confirmation struct {
	shard protocol.ShardID
	epoch uint64
	hash  protocol.Hash
}

func (s *shardState) newWitnessQuery(source *Gateway, trusted *protocol.StakeDocument, epoch uint64) *witnessQuery {
	isOnTime := epoch == trusted.Epoch && !isOverdue(trusted, s.config.Now())
	return &witnessQuery{shard: s, source: source, trusted: trusted, epoch: epoch, isOnTime: isOnTime}
}

// gatherWitnesses returns nil once enough operators agree with the source, and every witness that it asked has
// agreed, has had the time to prove another history, or is unreachable. Once the source has proved that the epoch
// closed, a witness that failed or had not seen that yet is asked again.
// The witnesses are those of the newest gateway list that any of them, or the source, has announced.
func (q *witnessQuery) gatherWitnesses(ctx context.Context) error {
	return q.shard.client.runWithGateways(ctx, func(ctx context.Context, gateways *gatewaySet) error {
		if !slices.Contains(gateways.all, q.source) { // It could be listed under another operator, and confirm itself.
			return fmt.Errorf("%w: %s is not in the gateway list", ErrUnconfirmed, q.source)
		}
		err := q.gatherListedWitnesses(ctx, gateways.all)
		if !q.isOnTime {
			q.shard.config.Discovery.AwaitAnnouncedGateways(ctx)
		}
		return err
	})
}

func (q *witnessQuery) gatherListedWitnesses(ctx context.Context, gateways []*Gateway) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	awaitClaim := func(ctx context.Context, delay time.Duration) bool {
		if q.claimKnown != nil {
			select {
			case <-ctx.Done():
			case <-q.claimKnown:
			}
		}
		return failover.Sleep(ctx, delay)
	}
	operators := []string{q.source.Operator}
	witnesses, reachedCount := q.listWitnesses(gateways)
	if q.isSettled { // Any of them may have disputed this header during a wake-up.
		reachedCount = len(witnesses)
	}
	askAll := make(chan struct{})
	go func() {
		timeout := witnessTimeout
		if q.isOptional && awaitClaim(ctx, 0) {
			timeout = 2*q.shard.config.HedgeDelay + q.claimDelay
		}
		if awaitClaim(ctx, timeout) && failover.AwaitLocalDelay(ctx) && !q.isOptional &&
			slices.ContainsFunc(witnesses, q.isUnasked) {
			close(askAll) // The hedges have backed off, and any number of silent witnesses can precede one that responds.
			awaitClaim(ctx, witnessTimeout)
		}
		cancel(fmt.Errorf("%w within %s", errWitnessTimeout, timeout))
	}()
	plan := failover.Plan[*Gateway, *protocol.Hash]{
		Endpoints: witnesses, RequiredCount: q.shard.config.Witnesses, MinAskedCount: reachedCount,
		HedgeDelay: witnessHedgeDelay, AskAll: askAll, SendRequest: q.askWitness, ShouldDrain: true,
		AwaitRetry: func(ctx context.Context, retryCount int, err error) bool {
			delay := max(witnessRetryDelay<<retryCount-witnessRetryDelay, failover.FindRetryAfter(err))
			return q.claimKnown != nil && awaitClaim(ctx, failover.AddJitter(delay))
		},
		AcceptResponse: func(witness *Gateway, hash *protocol.Hash) error {
			switch {
			case !q.isClaimed(hash) && q.claimKnown == nil:
				return ErrRetired
			case !q.isClaimed(hash):
				witness.health.RecordFailure(time.Now(), nil)
				return errors.New("it names another closing header")
			case slices.Contains(operators, witness.Operator):
				return fmt.Errorf("operator %q is already counted", witness.Operator)
			}
			q.recordConfirmation(witness, hash)
			operators = append(operators, witness.Operator)
			return nil
		},
	}
	if !q.isOnTime {
		// A client that slept may be one of many that gateways admit slowly.
		plan.FirstHedgeDelay = 2 * q.shard.config.HedgeDelay
	}
	return q.finishQuery(ctx, plan.Gather(ctx))
}

// finishQuery hears the witnesses that have not confirmed, and returns the outcome of a query whose gathering has ended with err.
func (q *witnessQuery) finishQuery(ctx context.Context, err error) error {
	if err == nil && !q.isOnTime {
		q.retryRefusingWitnesses(ctx)
	}
	q.examinations.Wait()
	if transientErr := q.transientErr.Load(); err != nil && transientErr != nil && failover.FindRetryAfter(err) == 0 {
		err = errors.Join(err, *transientErr) // A timeout has no errors of the witnesses that were being retried.
	}
	if err != nil {
		err = fmt.Errorf("%w: the end of epoch %d of shard %d: %w", ErrUnconfirmed, q.epoch, q.shard.id, err)
	}
	return cmp.Or(q.shard.checkHalted(), err)
}

// retryRefusingWitnesses gives a witness that has requested a retry as much time as a silent one gets, although others have confirmed.
// Otherwise load on the honest witness would let faster Byzantine ones overrule it.
func (q *witnessQuery) retryRefusingWitnesses(ctx context.Context) {
	var retries sync.WaitGroup
	for key, askedAt := range q.asked.Range {
		witness, deadline := key.(*Gateway), askedAt.(time.Time).Add(q.getReachTimeout())
		retries.Go(func() {
			ctx, cancel := context.WithDeadline(ctx, deadline)
			defer cancel()
			for retryAt, isRefusing := q.retryTimes.Load(witness); isRefusing; retryAt, isRefusing = q.retryTimes.Load(witness) {
				if retryAt.(time.Time).After(deadline) || !failover.Sleep(ctx, time.Until(retryAt.(time.Time))) {
					q.hasSilentWitness.Store(true)
					return
				}
				_, _ = q.askWitness(ctx, witness) // It examines a witness that disagrees.
			}
		})
	}
	retries.Wait()
}

func (q *witnessQuery) isUnasked(witness *Gateway) bool {
	_, isAsked := q.asked.Load(witness)
	return !isAsked
}

func (q *witnessQuery) recordConfirmation(witness *Gateway, hash *protocol.Hash) {
	if hash == nil { // An open epoch can close.
		return
	}
	confirmed := confirmation{q.shard.id, q.epoch, *hash}
	if previous := witness.confirmation.Swap(&confirmed); previous == nil || *previous != confirmed {
		q.shard.catchUpStepCount.Add(1)
	}
}

// listWitnesses returns the gateways of other operators than the source's in the order in which to ask them: the
// reachedCount in shardState.reachedWitnesses, the others of this shard, and up to maxForeignWitnesses of other shards.
func (q *witnessQuery) listWitnesses(gateways []*Gateway) (witnesses []*Gateway, reachedCount int) {
	var local, foreign []*Gateway
	for _, gateway := range gateways {
		switch _, isReached := q.shard.reachedWitnesses.Load(gateway); {
		case gateway.Operator == q.source.Operator:
		case isReached:
			witnesses = append(witnesses, gateway)
		case gateway.Shard == q.shard.id:
			local = append(local, gateway)
		case q.claimKnown != nil: // Only a gateway of the shard can confirm that its epoch is open.
			foreign = append(foreign, gateway)
		}
	}
	// Operators take turns, so that the gateways of one do not fill the list.
	foreign = failover.OrderEndpoints(foreign)
	gatewayCounts, ranks := map[string]int{}, map[*Gateway]int{}
	for _, gateway := range foreign {
		ranks[gateway] = gatewayCounts[gateway.Operator]
		gatewayCounts[gateway.Operator]++
	}
	slices.SortStableFunc(foreign, func(first, second *Gateway) int { return ranks[first] - ranks[second] })
	return slices.Concat(witnesses, failover.OrderEndpoints(local), foreign[:min(len(foreign), maxForeignWitnesses)]), len(witnesses)
}

// isUnbonded reports whether the bonds of the trusted committee may have been returned, judging by the epochs of the genesis.
func (q *witnessQuery) isUnbonded() bool {
	overdueMicros := protocol.NewTimestamp(q.shard.config.Now()) - q.trusted.EndsAt
	return overdueMicros/protocol.UnbondingEpochs >= protocol.Timestamp(q.shard.config.Genesis.Parameters.EpochDurationMicros)
}

// getReachTimeout returns the time after which a witness that has not responded counts as unreachable.
func (q *witnessQuery) getReachTimeout() time.Duration {
	if q.isOptional || !q.isUnbonded() {
		return q.shard.config.HedgeDelay
	}
	return max(q.shard.config.HedgeDelay, unbondedReachTimeout)
}

// isClaimed waits for the source's claim, and reports whether hash equals it. A nil hash says that the epoch is open.
func (q *witnessQuery) isClaimed(hash *protocol.Hash) bool {
	if q.claimKnown == nil {
		return hash == nil
	}
	<-q.claimKnown
	return hash != nil && q.closingHash != nil && *hash == *q.closingHash
}

// askWitness returns the witness's closing hash, or nil if it confirms that the epoch is open. Unless the query is
// on time, the request lasts getReachTimeout even if ctx ends, so that fast Byzantine gateways cannot cut an honest witness off.
func (q *witnessQuery) askWitness(ctx context.Context, witness *Gateway) (*protocol.Hash, error) {
	q.asked.LoadOrStore(witness, time.Now())
	requestCtx := ctx
	if !q.isOnTime {
		var cancel context.CancelFunc
		requestCtx, cancel = failover.ExtendContext(ctx, q.getReachTimeout())
		defer cancel()
	}
	hash, err := q.fetchClosingHash(requestCtx, witness)
	if errors.Is(err, ErrEpochOpen) && witness.Shard == q.shard.id && q.claimKnown == nil {
		err = nil
	}
	if err != nil && requestCtx.Err() != nil {
		q.hasSilentWitness.Store(true)
	}
	if delay := failover.FindRetryAfter(err); delay == 0 {
		q.retryTimes.Delete(witness)
	} else {
		q.retryTimes.Store(witness, time.Now().Add(failover.AddJitter(delay)))
		q.transientErr.Store(new(fmt.Errorf("%w (%s)", err, witness)))
	}
	// Without a hash, a witness can know of a newer document only if the trusted committee may have retired.
	isInformed := err == nil || (!q.isOnTime && requestCtx.Err() == nil && failover.FindRetryAfter(err) == 0)
	if isInformed && !q.isOnTime {
		q.shard.reachedWitnesses.Store(witness, nil)
	} else {
		q.shard.reachedWitnesses.Delete(witness)
	}
	// A witness whose history ends in the trusted epoch has nothing to prove.
	isInformed = isInformed && (!errors.Is(err, ErrEpochOpen) || q.epoch != q.trusted.Epoch)
	q.examinations.Go(func() {
		if isInformed && (err != nil || !q.isClaimed(hash)) {
			q.examineWitness(witness, hash != nil)
		}
	})
	return hash, err
}

// fetchClosingHash takes the hash from a chain of one step if the client is on time, because a gateway holds that
// request until the epoch closes. It responds to a request for the hash at once, which a waking client depends on.
func (q *witnessQuery) fetchClosingHash(ctx context.Context, witness *Gateway) (*protocol.Hash, error) {
	if known := witness.confirmation.Load(); known != nil && known.shard == q.shard.id && known.epoch == q.epoch {
		return &known.hash, nil
	}
	if !q.isOnTime || witness.Shard != q.shard.id {
		hash, err := witness.Provider.FetchClosingHash(ctx, q.shard.id, q.epoch)
		if err != nil {
			return nil, err
		}
		return &hash, nil
	}
	chain, err := witness.Provider.FetchChain(ctx, q.shard.config.Mode, q.epoch, q.epoch+1)
	if err != nil {
		return nil, err
	}
	if len(chain.Steps) != 1 {
		return nil, fmt.Errorf("%w: %d steps for one epoch", protocol.ErrInvalidProof, len(chain.Steps))
	}
	return new(protocol.HashValue(&chain.Steps[0].Closing.Header)), nil
}

// examineWitness has a witness that does not agree with the source prove its own history. A client that is on time
// waits for each gateway only once, so that a Byzantine gateway does not delay every epoch change.
func (q *witnessQuery) examineWitness(witness *Gateway, hasHash bool) {
	if q.claimKnown != nil {
		if <-q.claimKnown; q.closingHash == nil {
			return
		}
	}
	if _, isRepeated := q.examined.LoadOrStore(examination{witness, hasHash}, nil); isRepeated {
		return
	}
	requestProof := func(timeout time.Duration) {
		if witness.Shard == q.shard.id {
			q.shard.requestOwnPages(witness, timeout, q.trusted, q.epoch+1, hasHash)
			return
		}
		q.shard.requestProof(witness, timeout, func(ctx context.Context) (*page, error) {
			return q.shard.fetchRecordedPage(ctx, witness, q.trusted)
		})
	}
	switch {
	case q.isSettled:
		q.isClosingDisputed.CompareAndSwap(false, hasHash)
	case !q.isOnTime:
		if hasHash && witness.Shard != q.shard.id {
			q.isClosingDisputed.Store(true)
		}
		requestProof(max(proofTimeout, q.getReachTimeout()) + q.claimDelay)
	case witness.Shard != q.shard.id:
	case witness.hasConflicted.Swap(true):
		go requestProof(proofTimeout)
	default:
		requestProof(proofTimeout)
	}
}

// confirmOpenEpoch establishes that the committee of an overdue epoch has not retired, as on a shard
// that stalled before its boundary. One gateway that proves the end of the epoch outweighs all others.
func (s *shardState) confirmOpenEpoch(ctx context.Context, source *Gateway, epoch uint64) error {
	trusted := &s.getCheckpoint().Document
	if trusted.Epoch != epoch {
		return nil // The caller's next round refuses the header.
	}
	asking := s.newWitnessQuery(source, trusted, epoch)
	asking.isOnTime = false // Even if the clock has been set back since the caller read it.
	err := asking.gatherWitnesses(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isProvedClosed(epoch) {
		return fmt.Errorf("%w: a gateway proved the end of epoch %d of shard %d", ErrRetired, epoch, s.id)
	}
	if err == nil && s.getCheckpoint().Document.Epoch == epoch {
		s.openUntil = s.config.Now().Add(retirementGrace)
	}
	return err
}
