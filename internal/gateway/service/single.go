package service

import (
	"bytes"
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
	"github.com/nalora/nalora/internal/gateway/waiting"
	"github.com/nalora/nalora/internal/httpserver"
	"github.com/nalora/nalora/protocol/codec"
)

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
}](s *Service, path string, serve func(context.Context, P, *singleResponse) error) http.Handler {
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
			err = serve(request.Context(), decoded, &singleResponse{
				service: s, writer: writer, query: request.URL.RawQuery, isHTTP1: request.ProtoMajor == 1,
				source: httplimit.GetClient(request.Context()).SelectSource(), getStallProof: s.GetStallProof,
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

func (s *Service) serveTransfer(ctx context.Context, request *single.TransferRequest, response *singleResponse) error {
	time.Sleep(s.submissions.Cadence.RecordRequests(time.Now(), 1))
	return response.writeUpdates(ctx, s.startEntry(ctx, func(entry *waiting.Entry, client *httplimit.Client) {
		entry.StartTransfer(client, request)
	}))
}

// serveCredits treats any request but a phone's as a batch, which gets no stall reports.
func (s *Service) serveCredits(ctx context.Context, request *single.CreditsRequest, response *singleResponse) error {
	credits, err := s.submissions.ParseQueries(request.Queries)
	if err != nil {
		return err
	}
	// Anyone can wait for a credit that never comes. Only a shard that makes no blocks has thousands of real waits.
	if time.Since(s.config.Follower.GetView().ArrivedAt) < waiting.MaxBlockInterval {
		if err := httplimit.ChargeCreditWait(ctx); err != nil {
			return err
		}
	}
	if len(credits) == 1 && response.permitsStallReports() {
		return response.writeUpdates(ctx, s.startEntry(ctx, func(entry *waiting.Entry, client *httplimit.Client) {
			entry.StartCredit(client, request.Queries[0])
		}))
	}
	var batch *submission.Request
	var frames bytes.Buffer // The response's own buffer would send a packet for every two or three messages.
	writeMessages := s.submissions.SplitMessages(func(message *single.Message) error { return single.WriteMessage(&frames, message) })
	batch, err = s.submissions.WatchCredits(credits, submission.Options{
		HasSeparateProofs: true,
		SendMessage: func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
			if err := chargeMessage(ctx, len(results)); err != nil {
				return err
			}
			if err := writeMessages(refusals, results); err != nil {
				return err
			}
			_, err := frames.WriteTo(response.writer)
			if frames = (bytes.Buffer{}); err != nil || batch.IsDone() {
				return err
			}
			return http.NewResponseController(response.writer).Flush()
		},
	})
	if err != nil {
		return err
	}
	return streamOutcomes(ctx, batch, singleLifetime, nil)
}
