package submission

import (
	"context"
	"errors"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/lookup"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/gateway/resultcache"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/protocol"
)

// creditList is the elements of a request for credits.
type creditList struct {
	Request
	credits []subscription.Credit
	stop    func()
}

// WatchCredits waits for credits, whose source shards must be other shards of the network.
func (s *Service) WatchCredits(credits []subscription.Credit, options Options) (*Request, error) {
	if err := s.checkAccepting(); err != nil {
		return nil, err
	}
	l := &creditList{Request: s.newRequest(len(credits), options), credits: credits}
	l.elements = l
	l.stop = s.config.Follower.WatchCredits(l.source, credits)
	return &l.Request, nil
}

func (l *creditList) stopWaiting() { l.stop() }

func (*creditList) observeRefusals([]*api.Refusal) {}

func (*creditList) needsExamination(err error) bool {
	return errors.Is(err, subscription.ErrAlreadyCredited)
}

func (l *creditList) describeCached(index uint32) elementLookup {
	credit := &l.credits[index]
	return elementLookup{
		index: index, cacheKey: resultcache.NewCreditKey(credit.Source, credit.OutboxIndex),
		query: lookup.ReceiptQuery{ID: credit.TransactionID},
		checkResult: func(receipt *protocol.Receipt, err error) error {
			if err == nil && (receipt.TransactionID != credit.TransactionID || receipt.Counterparty.Shard != credit.Source ||
				receipt.OutboxIndex != credit.OutboxIndex || !receiptstore.IsRemoteCredit(receipt)) {
				return subscription.ErrOtherTransfer
			}
			return err
		},
	}
}

// examineOutcomes resolves the elements of outcomes, whose channel entries were credited before the request.
func (l *creditList) examineOutcomes(ctx context.Context, outcomes []subscription.Outcome) error {
	elements, height := make([]elementLookup, len(outcomes)), l.service.config.Finder.GetTip().Header.Height
	for position, outcome := range outcomes {
		elements[position] = l.describeCached(outcome.Index)
		elements[position].height = height
	}
	return l.resolveLocally(ctx, elements, l.refuseOrQueue)
}
