package client_test

import (
	"context"
	"io"
	"net/http"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// storeResponse returns a sender that copies the response to a request's only element into message.
func storeResponse(ctx context.Context, message *single.Message) func([]*api.Refusal, []*api.ProvenReceipts) error {
	return func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
		for _, refusal := range refusals {
			message.Refusal = &single.Refusal{CodeNumber: uint64(refusal.GetCode()), RetryAfterMillis: uint64(refusal.GetRetryAfterMs())}
		}
		for _, result := range results {
			message.Receipt = result.GetReceiptProof()
		}
		return ctx.Err()
	}
}

func decodeBody(request *http.Request, value codec.Value) bool {
	body, err := io.ReadAll(request.Body)
	return err == nil && codec.Decode(body, value) == nil
}

func (g *mockGateway) serveTransfer(writer http.ResponseWriter, request *http.Request) {
	ctx, content, message := request.Context(), &single.TransferRequest{}, &single.Message{}
	if !decodeBody(request, content) || g.submitTransactions(ctx, [][]byte{content.Transaction}, storeResponse(ctx, message)) != nil {
		return
	}
	if message.Refusal != nil && message.Refusal.CodeNumber == uint64(api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT) {
		g.runLocked(ctx, func() { message.Tariff, _ = g.shard.Chain.State.Head().ProveTariff(g.shard.Chain.CertifyTip()) })
	}
	proof, err := message.DecodeReceipt()
	if err != nil || proof.Receipts[0].Kind != protocol.ReceiptDebit || proof.Receipts[0].Counterparty.Shard == g.shard.Chain.Shard {
		_ = single.WriteMessage(writer, message)
		return
	}
	debit := &proof.Receipts[0]
	message.PeerCommittee, _ = g.shard.FetchPeerCommittee(ctx, debit.Counterparty.Shard)
	_ = single.WriteMessage(writer, message)
	_ = http.NewResponseController(writer).Flush()
	if !g.getFault().lacksRelay {
		g.network.shards[debit.Counterparty.Shard].gateways[0].writeCredit(ctx, writer, debit.TransactionID)
	}
}

func (g *mockGateway) serveCredits(writer http.ResponseWriter, request *http.Request) {
	if content := (&single.CreditsRequest{}); decodeBody(request, content) {
		g.writeCredit(request.Context(), writer, content.Queries[0].TransactionID)
	}
}

func (g *mockGateway) writeCredit(ctx context.Context, writer io.Writer, id protocol.Hash) {
	message := &single.Message{}
	findCredit := func(uint32) (receiptLocation, *api.Refusal) { return g.shard.byID[id], nil }
	if g.streamResults(ctx, 1, storeResponse(ctx, message), findCredit) == nil {
		_ = single.WriteMessage(writer, message)
	}
}
