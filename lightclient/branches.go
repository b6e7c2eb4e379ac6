package lightclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

// page is the end of a history that a gateway has proved, whether or not witnesses confirm it.
type page struct {
	document *protocol.StakeDocument
	// The other fields are nil for a document that the state of another shard records.
	trusted *protocol.StakeDocument // Where chain starts.
	chain   *protocol.Chain
	mode    protocol.ChainMode // In which chain was verified.
	closing *protocol.Header   // Commits to document.
	// fetchDuration is the time that a catch-up took to download and verify this page and those before it.
	fetchDuration time.Duration
}

// hashEnd identifies what p proves, whichever chain led there.
func (p *page) hashEnd() protocol.Hash {
	if p.closing != nil {
		return protocol.HashValue(p.closing)
	}
	return protocol.HashValue(p.document)
}

// isSameEnd reports whether nothing that both pages prove about their last epoch differs.
func (p *page) isSameEnd(other *page) bool {
	if p.closing != nil && other.closing != nil {
		return *p.closing == *other.closing
	}
	return protocol.HashValue(p.document) == protocol.HashValue(other.document)
}

// findPageEnd keeps pages on a fixed grid, so that wallets of different ages share cached responses.
func findPageEnd(mode protocol.ChainMode, firstEpoch, targetEpoch uint64) uint64 {
	return min(targetEpoch, (firstEpoch/mode.PageEpochs()+1)*mode.PageEpochs())
}

func (s *shardState) fetchPage(
	ctx context.Context, source *Gateway, mode protocol.ChainMode, trusted *protocol.StakeDocument, lastEpoch uint64,
) (*page, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	chain, err := source.Provider.FetchChain(ctx, mode, trusted.Epoch, lastEpoch)
	if err != nil {
		return nil, fmt.Errorf("fetch the chain from epoch %d to %d: %w", trusted.Epoch, lastEpoch, err)
	}
	return s.verifyPage(chain, mode, trusted, lastEpoch)
}

func (s *shardState) verifyPage(
	chain *protocol.Chain, mode protocol.ChainMode, trusted *protocol.StakeDocument, lastEpoch uint64,
) (*page, error) {
	document, closing, err := chain.Verify(s.config.Network, trusted, lastEpoch, mode)
	if err != nil {
		return nil, fmt.Errorf("chain from epoch %d to %d: %w", trusted.Epoch, lastEpoch, err)
	}
	return &page{document: document, trusted: trusted, chain: chain, mode: mode, closing: new(*closing)}, nil
}

// followChain verifies the pages of source from start up to lastEpoch, and returns the last one. It trusts none.
func (s *shardState) followChain(
	ctx context.Context, source *Gateway, mode protocol.ChainMode, start *page, lastEpoch uint64,
) (reached *page, err error) {
	for reached = start; err == nil && reached.document.Epoch < lastEpoch; {
		reached, err = s.fetchPage(ctx, source, mode, reached.document, findPageEnd(mode, reached.document.Epoch, lastEpoch))
	}
	return reached, err
}

// recordPage remembers what gateway has proved, and halts the client if another page closes the same epoch differently.
func (s *shardState) recordPage(gateway *Gateway, proved *page) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, other := range s.provedPages {
		if proved.chain != nil && other.chain != nil && proved.document.Epoch == other.document.Epoch && !proved.isSameEnd(other) &&
			protocol.HashValue(proved.trusted) == protocol.HashValue(other.trusted) {
			s.haltOnConflict(&Evidence{Trusted: *proved.trusted, First: Branch{Chain: other.chain}, Second: Branch{Chain: proved.chain}})
			return
		}
	}
	if !s.isProvedClosed(proved.document.Epoch - 1) {
		s.catchUpStepCount.Add(1)
	}
	if previous := s.provedPages[gateway]; previous == nil || previous.document.Epoch <= proved.document.Epoch {
		s.provedPages[gateway] = proved
	}
	s.openUntil = time.Time{}
}

// isProvedClosed reports whether any gateway has proved the end of epoch. It requires the mutex.
func (s *shardState) isProvedClosed(epoch uint64) bool {
	for _, proved := range s.provedPages {
		if proved.document.Epoch > epoch {
			return true
		}
	}
	return false
}

// trustPage trusts the end of candidate once source has shown that it is on one chain with every page that any
// gateway has proved. A gateway without leaked keys can prove only true pages, which an honest source can link.
//
// A retired committee can sign a false closing header that names the true next document, and no link exposes
// that. So the header is trusted only if isClosingUndisputed, and if no gateway has proved a later epoch.
func (s *shardState) trustPage(ctx context.Context, source *Gateway, trustedEpoch uint64, candidate *page, isClosingUndisputed bool) error {
	linked := map[protocol.Hash]bool{candidate.hashEnd(): true}
	for {
		s.mutex.Lock()
		unlinked := maps.Clone(s.provedPages)
		maps.DeleteFunc(unlinked, func(_ *Gateway, proved *page) bool {
			return linked[proved.hashEnd()] || proved.document.Epoch <= trustedEpoch
		})
		if len(unlinked) == 0 {
			defer s.mutex.Unlock()
			if !isClosingUndisputed || s.isProvedClosed(candidate.document.Epoch) {
				return s.trustDocument(candidate.document, nil)
			}
			return s.trustDocument(candidate.document, candidate.closing)
		}
		s.mutex.Unlock()
		for gateway, proved := range unlinked {
			if err := s.linkPages(ctx, source, candidate, gateway, proved); err != nil {
				return cmp.Or(s.checkHalted(), fmt.Errorf(
					"%w: %s proves epoch %d of shard %d, and the chain to epoch %d is not linked with it: %w",
					ErrUnconfirmed, gateway, proved.document.Epoch, s.id, candidate.document.Epoch, err))
			}
			linked[proved.hashEnd()] = true
		}
	}
}

// linkPages has source prove a chain from the earlier to the later of candidate and the page proved by gateway.
func (s *shardState) linkPages(ctx context.Context, source *Gateway, candidate *page, gateway *Gateway, proved *page) error {
	earlier, later, laterGateway, mode := proved, candidate, source, s.config.Mode
	if proved.document.Epoch > candidate.document.Epoch {
		// Leaked keys can sign a hop from a false document to a true one. Without hops, each document hashes its predecessor.
		earlier, later, laterGateway, mode = candidate, proved, gateway, protocol.ChainStrict
	}
	if earlier.document.Epoch < later.document.Epoch && earlier.chain != nil && later.chain != nil {
		// Two chains to one epoch make a conflict evidence. The link decides without them.
		s.requestProof(laterGateway, proofTimeout, func(ctx context.Context) (*page, error) {
			return s.fetchPage(ctx, laterGateway, protocol.ChainHops, earlier.trusted, earlier.document.Epoch)
		})
	}
	reached, err := s.followChain(ctx, source, mode, earlier, later.document.Epoch)
	if err == nil && !reached.isSameEnd(later) {
		err = errors.New("the two histories differ")
	}
	return cmp.Or(s.checkHalted(), err)
}

// requestProof records and returns the page that fetchProof obtains from gateway within timeout. A nil page proves nothing new.
func (s *shardState) requestProof(gateway *Gateway, timeout time.Duration, fetchProof func(context.Context) (*page, error)) *page {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	proved, err := failover.RetryTransient(ctx, func() (*page, error) { return fetchProof(ctx) })
	if err != nil || proved == nil {
		return nil
	}
	s.recordPage(gateway, proved)
	return proved
}

// requestOwnPages records the pages of fetchOwnPage up to lastEpoch, for as long as each arrives within timeout.
func (s *shardState) requestOwnPages(
	witness *Gateway, timeout time.Duration, trusted *protocol.StakeDocument, lastEpoch uint64, hasLastEpoch bool,
) {
	for trusted.Epoch < lastEpoch {
		pageEnd := findPageEnd(protocol.ChainHops, trusted.Epoch, lastEpoch)
		proved := s.requestProof(witness, timeout, func(ctx context.Context) (*page, error) {
			return s.fetchOwnPage(ctx, witness, trusted, pageEnd, hasLastEpoch)
		})
		if proved == nil || proved.document.Epoch < pageEnd {
			return
		}
		trusted = proved.document
	}
}

// fetchOwnPage returns the chain of a gateway of this shard from trusted to lastEpoch. Unless hasLastEpoch, it
// first asks where the gateway's history ends, and stops there.
func (s *shardState) fetchOwnPage(
	ctx context.Context, witness *Gateway, trusted *protocol.StakeDocument, lastEpoch uint64, hasLastEpoch bool,
) (*page, error) {
	if !hasLastEpoch {
		tip, err := witness.Provider.FetchHeader(ctx)
		if err != nil {
			return nil, err
		}
		currentEpoch := tip.Header.Epoch
		if tip.Header.IsClosing() {
			currentEpoch++
		}
		if lastEpoch = min(lastEpoch, currentEpoch); lastEpoch <= trusted.Epoch {
			return nil, nil
		}
	}
	return s.fetchPage(ctx, witness, protocol.ChainHops, trusted, lastEpoch)
}

// fetchRecordedPage returns the document of this shard that the state of witness's shard records, if it is newer
// than trusted. A gateway keeps no chain of another shard, so it proves the record through its own shard's chain.
func (s *shardState) fetchRecordedPage(ctx context.Context, witness *Gateway, trusted *protocol.StakeDocument) (*page, error) {
	proof, err := witness.Provider.FetchPeerCommittee(ctx, s.id)
	if err != nil || proof.Document.Epoch <= trusted.Epoch {
		return nil, err
	}
	home, err := s.client.openShard(witness.Shard)
	if err := cmp.Or(err, proof.VerifyInclusion(s.id)); err != nil {
		return nil, err
	}
	start := &page{document: &home.getCheckpoint().Document}
	reached, err := home.followChain(ctx, witness, protocol.ChainHops, start, proof.Header.Header.Epoch)
	if err != nil {
		return nil, err
	}
	return &page{document: &proof.Document}, proof.Header.Verify(s.config.Network, reached.document)
}
