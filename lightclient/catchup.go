package lightclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/protocol"
)

// pageTimeout bounds the download of one page of a chain.
const pageTimeout = 20 * time.Second

// errPageUnconfirmed means that witnesses have not confirmed a page before the last one.
var errPageUnconfirmed = errors.New("the page is not confirmed")

// catchUp is the verification of one or more pages from one gateway, which concurrent responses of that gateway
// share. Gateways do not share one, so that a false claim by one delays no other.
type catchUp struct {
	done chan struct{}
	err  error // Valid once done is closed.
}

// awaitEpoch returns once the client trusts epoch or a later one, through source or any other gateway.
func (s *shardState) awaitEpoch(ctx context.Context, source *Gateway, epoch uint64) error {
	for {
		s.mutex.Lock()
		checkpoint, epochChanged := s.getCheckpoint(), s.epochChanged
		if checkpoint.Evidence != nil || checkpoint.Document.Epoch >= epoch {
			s.mutex.Unlock()
			return s.checkHalted()
		}
		if source.catchUp == nil {
			source.catchUp = &catchUp{done: make(chan struct{})}
			go s.runCatchUp(source, &checkpoint.Document, epoch, epochChanged)
		}
		running := source.catchUp
		s.mutex.Unlock()
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-epochChanged:
		case <-running.done:
			if running.err != nil {
				return running.err
			}
		}
	}
}

// runCatchUp outlives the request that started it, and ends early if another gateway is faster. It advances by one page if
// witnesses confirm that page at once. Otherwise it has them confirm targetEpoch, which gateways of other shards know too.
func (s *shardState) runCatchUp(source *Gateway, trusted *protocol.StakeDocument, targetEpoch uint64, epochChanged <-chan struct{}) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-ctx.Done():
		case <-epochChanged:
			cancel()
		}
	}()
	pageEnd := findPageEnd(s.config.Mode, trusted.Epoch, targetEpoch)
	err := s.advancePage(ctx, source, trusted, pageEnd, pageEnd < targetEpoch)
	if errors.Is(err, errPageUnconfirmed) {
		err = s.advancePage(ctx, source, trusted, targetEpoch, false)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getCheckpoint().Document.Epoch == trusted.Epoch {
		source.catchUp.err = err
	}
	close(source.catchUp.done)
	source.catchUp = nil
}

// advancePage fetches the chain and asks the witnesses in the same round trip. Only with isOptional can it return errPageUnconfirmed.
func (s *shardState) advancePage(
	ctx context.Context, source *Gateway, trusted *protocol.StakeDocument, lastEpoch uint64, isOptional bool,
) error {
	witnessCtx, cancelWitnesses := context.WithCancel(ctx)
	defer cancelWitnesses()
	asking := s.newWitnessQuery(source, trusted, lastEpoch-1)
	asking.claimKnown, asking.isOptional = make(chan struct{}), isOptional
	witnessDone := make(chan error, 1)
	go func() { witnessDone <- asking.gatherWitnesses(witnessCtx) }()

	candidate, err := s.obtainPage(ctx, source, trusted, lastEpoch)
	if err != nil {
		cancelWitnesses()
		close(asking.claimKnown)
		return err
	}
	s.unconfirmedPageCount.Add(1)
	defer s.unconfirmedPageCount.Add(-1)
	s.recordPage(source, candidate)
	asking.closingHash, asking.claimDelay = new(protocol.HashValue(candidate.closing)), candidate.fetchDuration
	close(asking.claimKnown)
	err = <-witnessDone
	if isOptional && (errors.Is(err, ErrUnconfirmed) || (err == nil && asking.hasSilentWitness.Load() && asking.isUnbonded())) {
		return errPageUnconfirmed
	}
	if err != nil {
		return err
	}
	return s.trustPage(ctx, source, trusted.Epoch, candidate, !asking.isClosingDisputed.Load())
}

// obtainPage follows the chain of source unless it has proved that page before, as in a catch-up that lacked its witnesses.
func (s *shardState) obtainPage(ctx context.Context, source *Gateway, trusted *protocol.StakeDocument, lastEpoch uint64) (*page, error) {
	s.mutex.Lock()
	proved := s.provedPages[source]
	s.mutex.Unlock()
	if proved != nil && proved.mode == s.config.Mode && proved.document.Epoch == lastEpoch &&
		protocol.HashValue(proved.trusted) == protocol.HashValue(trusted) {
		return proved, nil
	}
	startedAt := time.Now()
	reached, err := s.followChain(ctx, source, s.config.Mode, &page{document: trusted}, lastEpoch)
	if err == nil {
		reached.fetchDuration = time.Since(startedAt)
	}
	return reached, err
}

// RecordChain verifies a chain from the trusted epoch to the next that source has sent without a request, so that the catch-up
// need not fetch it. It trusts nothing, and reports whether that catch-up will ask witnesses.
func (c *Client) RecordChain(source *Gateway, chain *protocol.Chain) (needsWitnesses bool) {
	shard, err := c.openShard(source.Shard)
	if err != nil {
		return false
	}
	trusted := &shard.getCheckpoint().Document
	proved, err := shard.verifyPage(chain, c.config.Mode, trusted, trusted.Epoch+1)
	if err != nil {
		return false
	}
	shard.recordPage(source, proved)
	return c.config.Witnesses > 0
}

// IsAwaitingWitnesses reports whether a catch-up of shard has verified its chain. Another gateway would only repeat that chain, and
// ask the same witnesses again.
func (c *Client) IsAwaitingWitnesses(shard protocol.ShardID) bool {
	state, err := c.openShard(shard)
	return err == nil && state.unconfirmedPageCount.Load() > 0
}

// proveClosing makes header the Closing of a checkpoint that has none, because its document came from another shard. That header is
// the newest one of a shard that has stalled at the boundary. The client lacks its committee, so the chain starts at the genesis.
func (s *shardState) proveClosing(ctx context.Context, source *Gateway, header *protocol.Header) error {
	start := &page{document: &s.config.Genesis.BuildCommittee(s.id).Document}
	proved, err := s.followChain(ctx, source, s.config.Mode, start, header.Epoch+1)
	if err != nil {
		return err
	}
	if *proved.closing != *header {
		return fmt.Errorf("%w: another header has closed epoch %d", ErrRetired, header.Epoch)
	}
	asking := s.newWitnessQuery(source, proved.document, header.Epoch)
	asking.isSettled, asking.closingHash, asking.claimKnown = true, new(protocol.HashValue(header)), make(chan struct{})
	close(asking.claimKnown)
	if err := asking.gatherWitnesses(ctx); err != nil {
		return err
	}
	if isOverdue(proved.document, s.config.Now()) {
		if err := s.confirmOpenEpoch(ctx, source, proved.document.Epoch); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if asking.isClosingDisputed.Load() || s.isProvedClosed(proved.document.Epoch) { // As in trustPage.
		return fmt.Errorf("%w: a gateway disputes that the end of epoch %d is the newest header", ErrRetired, header.Epoch)
	}
	checkpoint := *s.getCheckpoint()
	if checkpoint.Evidence != nil || checkpoint.Closing != nil || checkpoint.Document.Epoch != proved.document.Epoch {
		return nil // The caller's next round decides.
	}
	checkpoint.Closing = proved.closing
	return s.saveCheckpoint(&checkpoint)
}
