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
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/submission"
	"github.com/nalora/nalora/internal/httpserver"
	"github.com/nalora/nalora/protocol/codec"
)

// maxBlockInterval exceeds the interval between the blocks of an idle shard.
const maxBlockInterval = 2 * time.Second

// halfClosedTimeout is how long a request waits after the end of its client's input. Its client has usually disconnected.
const halfClosedTimeout = 3 * time.Second

var errHalfClosed = api.NewRefusal(api.RefusalCode_REFUSAL_CODE_PENDING, "%s", apierror.ErrPending).BuildError()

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
}](s *Service, path string, serve func(context.Context, http.ResponseWriter, P, *singleWait) error) http.Handler {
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
		if err == nil {
			err = serve(request.Context(), writer, decoded, &singleWait{
				writer: writer, query: request.URL.RawQuery, isHTTP1: request.ProtoMajor == 1,
				selectSource: httplimit.GetClient(request.Context()).SelectSource, heldRequests: s.heldRequests, timers: &s.singleTimers,
				getStallProof: s.GetStallProof, heldCount: &s.heldCount, buildResumption: s.buildResumption,
			})
		}
		if errors.Is(err, errReleased) {
			return
		}
		if refusal := api.FindRefusal(s.errors.ConvertError(request.Context(), err)); refusal != nil {
			writeSingleRefusal(writer, refusal)
		}
	}))
}

func decodeSingleRequest(body []byte, request codec.Value) error {
	switch err := codec.Decode(body, request); {
	case errors.Is(err, codec.ErrLengthLimit):
		return fmt.Errorf("%w: %w", apierror.ErrTooLarge, err)
	case err != nil:
		return apierror.NewMalformedError("request body", err)
	}
	return nil
}

func setSingleHeaders(header http.Header) {
	header.Set("Content-Type", "application/octet-stream")
	header.Set("X-Accel-Buffering", "no")
}

func writeSingleRefusal(writer http.ResponseWriter, refusal *api.Refusal) {
	setSingleHeaders(writer.Header())
	message := &single.Message{Refusal: submission.ConvertRefusal(refusal)}
	_ = single.WriteMessage(writer, message) // Fails only if the client has disconnected.
}

// serveTransfer flushes only a stall report and a cross-shard debit, so any other response leaves in one write.
func (s *Service) serveTransfer(ctx context.Context, writer http.ResponseWriter, request *single.TransferRequest, wait *singleWait) error {
	var result *single.Message
	time.Sleep(s.submissions.Cadence.RecordRequests(time.Now(), 1))
	waiting, err := s.submissions.Submit(ctx, [][]byte{request.Transaction}, submission.Options{
		SendMessage: s.submissions.SplitMessages(func(message *single.Message) error { result = message; return nil }),
	})
	if err != nil {
		return err
	}
	if err := wait.streamOutcomes(ctx, waiting); err != nil {
		return err
	}
	credit, err := s.submissions.CompleteResult(result, request.DestinationEpoch)
	if err != nil {
		return err
	}
	if err := single.WriteMessage(writer, result); err != nil || credit == nil {
		return err
	}
	if err := http.NewResponseController(writer).Flush(); err != nil {
		return err
	}
	if message := credit.FetchMessage(ctx); message != nil {
		return single.WriteMessage(writer, message)
	}
	return nil
}

func (s *Service) serveCredits(ctx context.Context, writer http.ResponseWriter, request *single.CreditsRequest, wait *singleWait) error {
	credits, err := s.submissions.ParseQueries(request.Queries)
	if err != nil {
		return err
	}
	// Anyone can wait for a credit that never comes. Only a shard that makes no blocks has thousands of real waits.
	if time.Since(s.config.Follower.GetView().ArrivedAt) < maxBlockInterval {
		if err := httplimit.ChargeCreditWait(ctx); err != nil {
			return err
		}
	}
	var waiting *submission.Request
	writeMessages := s.submissions.SplitMessages(func(message *single.Message) error { return single.WriteMessage(writer, message) })
	waiting, err = s.submissions.WatchCredits(credits, submission.Options{
		HasSeparateProofs: true,
		SendMessage: func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
			if err := chargeMessage(ctx, len(results)); err != nil {
				return err
			}
			if err := writeMessages(refusals, results); err != nil || waiting.IsDone() {
				return err
			}
			return http.NewResponseController(writer).Flush()
		},
	})
	if err != nil {
		return err
	}
	return wait.streamOutcomes(ctx, waiting)
}
