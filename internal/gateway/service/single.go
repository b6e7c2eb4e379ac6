package service

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/internal/httpserver"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// maxBlockInterval exceeds the interval between the blocks of an idle shard.
const maxBlockInterval = 2 * time.Second

// halfClosedTimeout is how long a request waits after the end of its client's input. Its client has usually disconnected.
const halfClosedTimeout = 3 * time.Second

var errHalfClosed = api.NewRefusal(api.RefusalCode_REFUSAL_CODE_PENDING, "%s", errPending).BuildError()

func (s *Service) registerSingleHandlers(mux *http.ServeMux) {
	mux.Handle("POST "+single.TransferPath, newSingleHandler(s, single.TransferPath, s.serveTransfer))
	mux.Handle("POST "+single.CreditsPath, newSingleHandler(s, single.CreditsPath, s.serveCredits))
	mux.Handle("GET "+single.WatchPath, s.requireCaughtUp(http.HandlerFunc(s.serveWatch)))
}

func isSingleRequest(request *http.Request) bool {
	return request.URL.Path == single.TransferPath || request.URL.Path == single.CreditsPath
}

// newSingleHandler decodes the request for serve, and responds to an error of serve with a refusal.
func newSingleHandler[T any, P interface {
	*T
	codec.Value
}](s *Service, path string, serve func(context.Context, http.ResponseWriter, P, outcomeStreamer) error) http.Handler {
	return s.requireCaughtUp(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		s.metrics.countRequest(path)
		setSingleHeaders(writer.Header())
		decoded := P(new(T))
		body, err := io.ReadAll(request.Body) // The limiter has bounded and received it.
		if err == nil {
			err = decodeSingleRequest(body, decoded)
		}
		request, stop := httpserver.OutlastHalfClose(request, halfClosedTimeout, errHalfClosed)
		defer stop()
		query, isHTTP1 := request.URL.RawQuery, request.ProtoMajor == 1
		respond := func(ctx context.Context, writer http.ResponseWriter, detach func()) {
			if err == nil {
				wait := &singleWait{
					writer: writer, query: query, isHTTP1: isHTTP1, detach: detach, selectSource: httplimit.GetClient(ctx).SelectSource,
					heldRequests: s.heldRequests, timers: &s.singleTimers, getStallProof: s.getStallProof,
					heldCount: &s.heldCount, buildResumption: s.buildResumption,
				}
				err = serve(ctx, writer, decoded, wait.streamOutcomes)
			}
			if errors.Is(err, errReleased) {
				return
			}
			if refusal := api.FindRefusal(s.convertError(ctx, err)); refusal != nil {
				writeSingleRefusal(writer, refusal)
			}
		}
		if len(body) > maxDetachedBodyBytes || !permitsStallReports(query) || s.getStallProof() == nil {
			respond(request.Context(), writer, nil)
			return
		}
		httpserver.ServeDetachable(writer, request, func(ctx context.Context, response *httpserver.DetachableResponse) {
			respond(ctx, response, response.Detach)
		})
	}))
}

func decodeSingleRequest(body []byte, request codec.Value) error {
	switch err := codec.Decode(body, request); {
	case errors.Is(err, codec.ErrLengthLimit):
		return fmt.Errorf("%w: %w", errTooLarge, err)
	case err != nil:
		return newMalformedError("request body", err)
	}
	return nil
}

func setSingleHeaders(header http.Header) {
	header.Set("Content-Type", "application/octet-stream")
	header.Set("X-Accel-Buffering", "no")
}

func convertRefusal(refusal *api.Refusal) *single.Refusal {
	return &single.Refusal{
		CodeNumber: uint64(refusal.GetCode()), Text: refusal.GetMessage(), RetryAfterMillis: uint64(refusal.GetRetryAfterMs()),
	}
}

func writeSingleRefusal(writer http.ResponseWriter, refusal *api.Refusal) {
	setSingleHeaders(writer.Header())
	_ = single.WriteMessage(writer, &single.Message{Refusal: convertRefusal(refusal)}) // Fails only if the client has disconnected.
}

// serveTransfer flushes only a stall report and a cross-shard debit, so any other response leaves in one write.
func (s *Service) serveTransfer(
	ctx context.Context, writer http.ResponseWriter, request *single.TransferRequest, streamer outcomeStreamer,
) error {
	var message single.Message
	if err := s.submitTransactions(ctx, [][]byte{request.Transaction}, streamer,
		func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
			for _, refusal := range refusals {
				message.Refusal, message.Tariff = convertRefusal(refusal), s.proveExplainingTariff(refusal)
			}
			for _, result := range results {
				message.Receipt = result.GetReceiptProof()
			}
			return nil
		}); err != nil {
		return err
	}
	if message.Refusal != nil {
		return single.WriteMessage(writer, &message)
	}
	proof, err := message.DecodeReceipt()
	if err != nil {
		return err
	}
	debit := &proof.Receipts[0]
	if lightclient.ClassifyOwnReceipt(debit) != lightclient.StatusDebited {
		return single.WriteMessage(writer, &message)
	}
	// The view of the receipt's own header spares the client a second certificate check.
	debitView, destination := s.config.Follower.ListViews(proof.Header.Certified.Header.Height - 1)[0], debit.Counterparty.Shard
	debitEpoch := debitView.Version.PeerDocuments[destination].Epoch
	if debitEpoch > request.DestinationEpoch {
		message.PeerCommittee = provePeerCommittee(debitView, destination)
	}
	if err := errors.Join(single.WriteMessage(writer, &message), http.NewResponseController(writer).Flush()); err != nil {
		return err
	}
	credit, err := s.config.FetchCredit(ctx, debit)
	if err != nil {
		return nil //nolint:nilerr // The client then asks the destination.
	}
	message = single.Message{Receipt: credit}
	// The first blocks after a stall still record the destination's epoch from before it.
	if view := s.config.Follower.GetView(); view.Version.PeerDocuments[destination].Epoch > max(debitEpoch, request.DestinationEpoch) {
		message.PeerCommittee = provePeerCommittee(view, destination)
	}
	return single.WriteMessage(writer, &message)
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

func provePeerCommittee(view *follower.View, peer protocol.ShardID) *protocol.PeerCommitteeProof {
	return &protocol.PeerCommitteeProof{
		Header: *view.Tip, Channel: view.Version.BuildChannelTable().ProveChannel(peer), Document: *view.Version.PeerDocuments[peer],
	}
}

func (s *Service) serveCredits(
	ctx context.Context, writer http.ResponseWriter, request *single.CreditsRequest, streamer outcomeStreamer,
) error {
	credits := make([]subscription.Credit, len(request.Queries))
	for index, query := range request.Queries {
		if _, err := s.parsePeerShard("a query's source", uint32(query.Source)); err != nil {
			return err
		}
		credits[index] = subscription.Credit(query)
	}
	// Anyone can wait for a credit that never comes. Only a shard that makes no blocks has thousands of real waits.
	if time.Since(s.config.Follower.GetView().ArrivedAt) < maxBlockInterval {
		if err := httplimit.ChargeCreditWait(ctx); err != nil {
			return err
		}
	}
	var reply *replyStream
	reply = s.newCreditStream(ctx, credits, func(refusals []*api.Refusal, results []*api.ProvenReceipts) (err error) {
		for _, refusal := range refusals {
			for _, index := range refusal.GetIndexes() {
				err = errors.Join(err, single.WriteMessage(writer, &single.Message{Index: uint64(index), Refusal: convertRefusal(refusal)}))
			}
		}
		for _, result := range results {
			message := &single.Message{Index: uint64(result.GetIndexes()[0]), Receipt: result.GetReceiptProof()}
			err = errors.Join(err, single.WriteMessage(writer, message))
		}
		if err == nil && reply.unresolvedCount > 0 {
			err = http.NewResponseController(writer).Flush()
		}
		return err
	})
	reply.hasSeparateProofs = true
	return s.streamCredits(ctx, reply, credits, streamer)
}
