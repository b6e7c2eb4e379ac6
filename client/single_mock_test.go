package client_test

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/sdk/failover"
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

// selectStallProof returns the proof of the report that follows previous, or nil if the gateway sends none.
func (g *mockGateway) selectStallProof(ctx context.Context, previous *protocol.StallProof) (proof *protocol.StallProof) {
	switch fault := g.getFault(); {
	case fault.isPaused || fault.lacksStallProof:
	case fault.claimsStall || g.shard.isStalled.Load():
		g.runLocked(ctx, func() {
			if proof = g.shard.Chain.ProveStall(time.Now().Add(-fault.stallProofAge)); fault.claimsStall {
				proof.Signatures[0].Time++
			}
		})
	case fault.replaysStallProof:
		return previous
	}
	return proof
}

// startStallReports returns the context of the wait for a result, and a function that must precede any other use of writer.
func (g *mockGateway) startStallReports(writer http.ResponseWriter, request *http.Request) (context.Context, func()) {
	fault := g.getFault()
	if fault.reportInterval == 0 {
		return request.Context(), func() {}
	}
	waitCtx, endWait := context.WithCancel(request.Context())
	reportCtx, endReports := context.WithCancel(waitCtx)
	var reporter sync.WaitGroup
	reporter.Go(func() {
		var proof *protocol.StallProof
		for delay := time.Duration(0); failover.Sleep(reportCtx, delay); delay = fault.reportInterval {
			if proof = g.selectStallProof(reportCtx, proof); proof != nil {
				_ = single.WriteMessage(writer, &single.Message{Stall: proof})
				_ = http.NewResponseController(writer).Flush()
				if fault.releasesRequests && failover.Sleep(reportCtx, time.Second) {
					endWait()
				}
			}
		}
	})
	return waitCtx, func() { endReports(); reporter.Wait() }
}

func (g *mockGateway) serveTransfer(writer http.ResponseWriter, request *http.Request) {
	ctx, content, message := request.Context(), &single.TransferRequest{}, &single.Message{}
	if !decodeBody(request, content) {
		return
	}
	var stalledEpoch uint64
	g.runLocked(ctx, func() { stalledEpoch = g.shard.Chain.State.Head().Committee.Document.Epoch })
	waitCtx, stopReports := g.startStallReports(writer, request)
	err := g.submitTransactions(waitCtx, [][]byte{content.Transaction}, storeResponse(waitCtx, message))
	if stopReports(); err != nil || waitCtx.Err() != nil {
		if g.getFault().refusesAfterRelease {
			message.Refusal = &single.Refusal{CodeNumber: uint64(api.RefusalCode_REFUSAL_CODE_PENDING), RetryAfterMillis: 100}
			_ = single.WriteMessage(writer, message)
		}
		return
	}
	if message.Refusal != nil && message.Refusal.CodeNumber == uint64(api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT) {
		g.runLocked(ctx, func() { message.Tariff, _ = g.shard.Chain.State.Head().ProveTariff(g.shard.Chain.CertifyTip()) })
	}
	if delay := g.getFault().witnessDelay; delay > 0 {
		if chain, err := g.shard.FetchChain(ctx, protocol.ChainStrict, stalledEpoch, stalledEpoch+1); err == nil {
			resumption := &single.Resumption{Chain: codec.Encode(chain), WitnessDelayMillis: uint64(delay.Milliseconds())}
			_ = single.WriteMessage(writer, &single.Message{Resumption: resumption})
		}
	}
	proof, err := message.DecodeReceipt()
	if err != nil || proof.Receipts[0].Kind != protocol.ReceiptDebit || proof.Receipts[0].Counterparty.Shard == g.shard.Chain.Shard {
		_ = single.WriteMessage(writer, message)
		return
	}
	debit := &proof.Receipts[0]
	credit := &single.Message{}
	if message.PeerCommittee, _ = g.shard.FetchPeerCommittee(ctx, debit.Counterparty.Shard); g.getFault().hasLateCommittee {
		message.PeerCommittee, credit.PeerCommittee = nil, message.PeerCommittee
	}
	_ = single.WriteMessage(writer, message)
	_ = http.NewResponseController(writer).Flush()
	if !g.getFault().lacksRelay {
		g.network.shards[debit.Counterparty.Shard].gateways[0].writeCredit(ctx, writer, credit, debit.TransactionID, func() {})
	}
}

// serveWatch takes the gateway's resultDelay for its backlog.
func (g *mockGateway) serveWatch(writer http.ResponseWriter, request *http.Request) {
	g.watchCount.Add(1)
	ctx, fault := request.Context(), g.getFault()
	if fault.refusesWatches {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	for startedAt := time.Now(); g.shard.isStalled.Load() && !fault.claimsResumption; {
		if !failover.Sleep(ctx, blockInterval) || time.Since(startedAt) >= single.StallReportInterval {
			writer.WriteHeader(http.StatusNoContent)
			return
		}
	}
	notice := &single.Notice{DelayMillis: uint64((time.Second + fault.resultDelay).Milliseconds())}
	epoch, _ := strconv.ParseUint(request.URL.Query().Get(single.WatchEpochParameter), 10, 64)
	_ = g.shard.WaitUntil(ctx, func() bool {
		return fault.claimsResumption || protocol.NewTimestamp(time.Now()) < g.shard.Chain.State.Head().Committee.Document.EndsAt
	})
	if hash, err := g.shard.FetchClosingHash(ctx, g.shard.Chain.Shard, epoch); err == nil {
		notice.ClosingHash = &hash
	}
	_, _ = writer.Write(codec.Encode(notice))
}

func (g *mockGateway) serveCredits(writer http.ResponseWriter, request *http.Request) {
	if content := (&single.CreditsRequest{}); decodeBody(request, content) {
		waitCtx, stopReports := g.startStallReports(writer, request)
		g.writeCredit(waitCtx, writer, &single.Message{}, content.Queries[0].TransactionID, stopReports)
	}
}

func (g *mockGateway) writeCredit(ctx context.Context, writer io.Writer, message *single.Message, id protocol.Hash, stopReports func()) {
	findCredit := func(uint32) (receiptLocation, *api.Refusal) { return g.shard.byID[id], nil }
	err := g.streamResults(ctx, 1, storeResponse(ctx, message), findCredit)
	if stopReports(); err == nil && ctx.Err() == nil {
		_ = single.WriteMessage(writer, message)
	}
}
