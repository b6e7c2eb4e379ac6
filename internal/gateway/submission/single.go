package submission

import (
	"context"
	"errors"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// ConvertRefusal returns refusal in the format of the package single.
func ConvertRefusal(refusal *api.Refusal) *single.Refusal {
	return &single.Refusal{
		CodeNumber: uint64(refusal.GetCode()), Text: refusal.GetMessage(), RetryAfterMillis: uint64(refusal.GetRetryAfterMs()),
	}
}

// SplitMessages returns the Options.SendMessage that passes each element's response to send. No two elements may share a proof.
func (s *Service) SplitMessages(send func(*single.Message) error) func([]*api.Refusal, []*api.ProvenReceipts) error {
	return func(refusals []*api.Refusal, results []*api.ProvenReceipts) (err error) {
		for _, refusal := range refusals {
			tariff := s.proveExplainingTariff(refusal)
			for _, index := range refusal.GetIndexes() {
				err = errors.Join(err, send(&single.Message{Index: uint64(index), Refusal: ConvertRefusal(refusal), Tariff: tariff}))
			}
		}
		for _, result := range results {
			err = errors.Join(err, send(&single.Message{Index: uint64(result.GetIndexes()[0]), Receipt: result.GetReceiptProof()}))
		}
		return err
	}
}

// proveExplainingTariff returns the current fee and block time if they are the cause of refusal, or else nil.
func (s *Service) proveExplainingTariff(refusal *api.Refusal) (proof *protocol.TariffProof) {
	switch refusal.GetCode() {
	case api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT, api.RefusalCode_REFUSAL_CODE_EXPIRED, api.RefusalCode_REFUSAL_CODE_VALIDITY_TOO_LONG:
		view := s.config.Follower.GetView()
		proof, _ = view.Version.ProveTariff(view.Tip)
	}
	return proof
}

// ParseQueries returns the credits that queries name.
func (s *Service) ParseQueries(queries []single.CreditQuery) ([]subscription.Credit, error) {
	credits := make([]subscription.Credit, len(queries))
	for index, query := range queries {
		if _, err := s.config.Scope.ParsePeerShard("a query's source", uint32(query.Source)); err != nil {
			return nil, err
		}
		credits[index] = subscription.Credit(query)
	}
	return credits, nil
}

// PendingCredit is the credit that follows the debit of a single transfer.
type PendingCredit struct {
	service    *Service
	debit      *protocol.Receipt
	knownEpoch uint64 // Of the destination's newest stake document that the client has, or gets with the debit.
}

// CompleteResult adds to the first message of a single transfer what its client needs to verify the credit. It returns nil unless
// message has a cross-shard debit. destinationEpoch is that of the single.TransferRequest.
func (s *Service) CompleteResult(message *single.Message, destinationEpoch uint64) (*PendingCredit, error) {
	if message.Refusal != nil {
		return nil, nil //nolint:nilnil // No credit follows.
	}
	proof, err := message.DecodeReceipt()
	if err != nil || lightclient.ClassifyOwnReceipt(&proof.Receipts[0]) != lightclient.StatusDebited {
		return nil, err
	}
	credit := &PendingCredit{service: s, debit: &proof.Receipts[0], knownEpoch: destinationEpoch}
	// The view of the receipt's own header spares the client a second certificate check.
	credit.attachPeerCommittee(message, s.config.Follower.ListViews(proof.Header.Certified.Header.Height - 1)[0])
	return credit, nil
}

// FetchMessage waits for the credit. It returns nil if the client must ask the destination.
func (c *PendingCredit) FetchMessage(ctx context.Context) *single.Message {
	c.service.drain.waitCount.Add(1)
	defer c.service.drain.waitCount.Add(-1)
	proof, err := c.service.config.FetchCredit(ctx, c.debit)
	if err != nil {
		return nil
	}
	message := &single.Message{Receipt: proof}
	// The first blocks after a stall still record the destination's epoch from before it.
	c.attachPeerCommittee(message, c.service.config.Follower.GetView())
	return message
}

func (c *PendingCredit) attachPeerCommittee(message *single.Message, view *follower.View) {
	destination := c.debit.Counterparty.Shard
	if epoch := view.Version.PeerDocuments[destination].Epoch; epoch > c.knownEpoch {
		message.PeerCommittee, c.knownEpoch = view.ProvePeerCommittee(destination), epoch
	}
}
