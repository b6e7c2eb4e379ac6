package lightclient

import (
	"context"
	"fmt"
	"time"

	"github.com/nalora/nalora/protocol"
)

// pageTimeout bounds the download and the confirmation of one page of a chain.
const pageTimeout = 20 * time.Second

// catchUp is the verification of one page from one gateway, which concurrent responses of that gateway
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
			// Pages end on a fixed grid, so that wallets of different ages share cached responses.
			pageEpochs := s.config.Mode.PageEpochs()
			source.catchUp = &catchUp{done: make(chan struct{})}
			lastEpoch := min(epoch, (checkpoint.Document.Epoch/pageEpochs+1)*pageEpochs)
			go s.runCatchUp(source, &checkpoint.Document, lastEpoch, epochChanged)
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

// runCatchUp outlives the request that started it, and ends early if another gateway is faster.
func (s *shardState) runCatchUp(source *Gateway, trusted *protocol.StakeDocument, lastEpoch uint64, epochChanged <-chan struct{}) {
	ctx, cancel := context.WithTimeout(context.Background(), pageTimeout)
	defer cancel()
	go func() {
		select {
		case <-ctx.Done():
		case <-epochChanged:
			cancel()
		}
	}()
	err := s.advancePage(ctx, source, trusted, lastEpoch)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getCheckpoint().Document.Epoch == trusted.Epoch {
		source.catchUp.err = err
	}
	close(source.catchUp.done)
	source.catchUp = nil
}

// page is a verified chain and its end.
type page struct {
	chain    *protocol.Chain
	document *protocol.StakeDocument
	closing  protocol.Header
}

func (s *shardState) fetchPage(ctx context.Context, source *Gateway, trusted *protocol.StakeDocument, lastEpoch uint64) (*page, error) {
	chain, err := source.Provider.FetchChain(ctx, s.config.Mode, trusted.Epoch, lastEpoch)
	if err != nil {
		return nil, fmt.Errorf("fetch the chain from epoch %d to %d: %w", trusted.Epoch, lastEpoch, err)
	}
	document, closing, err := chain.Verify(s.config.Network, trusted, lastEpoch, s.config.Mode)
	if err != nil {
		return nil, fmt.Errorf("chain from epoch %d to %d: %w", trusted.Epoch, lastEpoch, err)
	}
	return &page{chain: chain, document: document, closing: *closing}, nil
}

// advancePage fetches the chain and asks the witnesses in the same round trip.
func (s *shardState) advancePage(ctx context.Context, source *Gateway, trusted *protocol.StakeDocument, lastEpoch uint64) error {
	witnessCtx, cancelWitnesses := context.WithCancel(ctx)
	defer cancelWitnesses()
	var verified *page
	var pageErr error
	pageDone := make(chan struct{})
	go func() {
		defer close(pageDone)
		if verified, pageErr = s.fetchPage(ctx, source, trusted, lastEpoch); pageErr != nil {
			cancelWitnesses()
			return
		}
		s.unconfirmedPageCount.Add(1)
	}()
	witnessErr := s.gatherWitnesses(witnessCtx, source, lastEpoch-1, pageDone, func(witness *Gateway, closingHash *protocol.Hash) error {
		<-pageDone
		switch {
		case pageErr != nil:
			return pageErr
		case *closingHash != protocol.HashValue(&verified.closing):
			return s.examineDissent(witness, trusted, verified)
		}
		return nil
	})
	<-pageDone
	if pageErr != nil {
		return pageErr
	}
	defer s.unconfirmedPageCount.Add(-1)
	if witnessErr != nil {
		return witnessErr
	}
	return s.trustDocument(verified.document, new(verified.closing))
}
