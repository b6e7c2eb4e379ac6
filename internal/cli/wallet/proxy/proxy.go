// Package proxy serves one account over plain JSON, for programs in other languages. It verifies every
// result as a light client before it responds, and signs payments with the account's key.
package proxy

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path"
	"slices"
	"sync"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/nalora/nalora/bankfile"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
)

const (
	maxRequestBytes = 16 << 10
	// maxConcurrentRequests bounds the requests in progress, streams included.
	maxConcurrentRequests = 4096
	// maxConcurrentProofs bounds the large bodies in memory.
	maxConcurrentProofs = 32
)

// Config describes a proxy.
type Config struct {
	Client  *client.Client
	Account *client.Account
	Token   string        // The bearer token that permits every request.
	Timeout time.Duration // Of a request other than a stream. A payout ends after this long without a result.
	// ReadAccounts returns the current table of IBANs, for each ISO 20022 message.
	ReadAccounts func() (bankfile.Accounts, error)

	// UpgradedAt is the time by which a proxy of an earlier release had stopped, or the zero time.
	UpgradedAt time.Time

	ReadTokens []string                    // Bearer tokens that permit no request that signs or submits.
	RequestLog *slog.Logger                // Optional.
	Metrics    *prometheus.Registry        // Optional. The proxy adds its own, and serves all.
	CheckKey   func(context.Context) error // Optional. It fails while the signing key is unavailable.
}

// requestError is an error with its HTTP status and its stable code.
type requestError struct {
	status int
	code   string
	error
}

func newInvalidRequestError(err error) error {
	return &requestError{status: http.StatusBadRequest, code: "invalid_request", error: err}
}

// endpointHandler writes a response, or returns the error that becomes the response.
type endpointHandler func(http.ResponseWriter, *http.Request) error

// jsonHandler returns the status and the body of a response that is one JSON value.
type jsonHandler func(context.Context, *http.Request) (status int, body any, err error)

type server struct {
	Config
	slots       chan struct{}
	proofSlots  *semaphore.Weighted
	payoutMutex sync.Mutex
	credits     creditWaits
	requests    *client.RequestTracker
	durations   *prometheus.HistogramVec
}

// NewHandler returns the proxy's endpoints.
func NewHandler(config Config) http.Handler {
	s := &server{
		Config: config, slots: make(chan struct{}, maxConcurrentRequests), proofSlots: semaphore.NewWeighted(maxConcurrentProofs),
		requests: config.Account.NewRequestTracker(),
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /healthz", handleHealth)
	for pattern, handle := range s.buildEndpoints() {
		routes.Handle(pattern, s.wrapEndpoint(handle))
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// ServeMux would redirect a path with "//" or "/../" to that of another key.
		if escapedPath := request.URL.EscapedPath(); path.Clean(escapedPath) != escapedPath {
			s.wrapEndpoint(handleUnknownEndpoint)(writer, request)
		} else {
			routes.ServeHTTP(writer, request)
		}
	})
}

// buildEndpoints returns the endpoints that need a token, by their ServeMux pattern.
func (s *server) buildEndpoints() map[string]endpointHandler {
	return map[string]endpointHandler{
		"POST /v1/payments":              s.wrapJSONHandler(s.handlePayment),
		"POST /v1/transactions":          s.wrapJSONHandler(s.handleTransaction),
		"GET /v1/payments/{id}":          s.wrapJSONHandler(s.handleIDLookup),
		"GET /v1/nonces/{nonce}":         s.wrapJSONHandler(s.handleNonceLookup),
		"POST /v1/nonces/{nonce}/cancel": s.wrapJSONHandler(s.handleNonceCancellation),
		"GET /v1/keys/{key}":             s.wrapJSONHandler(s.handleKeyLookup),
		"POST /v1/keys/{key}/cancel":     s.wrapJSONHandler(s.handleKeyCancellation),
		"POST /v1/requests":              s.wrapJSONHandler(s.handleRequestCreation),
		"GET /v1/requests/{link}":        s.wrapJSONHandler(s.handleRequestStatus),
		"GET /v1/requests/{link}/qr":     s.handleRequestImage,
		"POST /v1/requests/{link}/pay":   s.wrapJSONHandler(s.handleRequestPayment),
		"POST /v1/payments/{id}/refunds": s.wrapJSONHandler(s.handleRefund),
		"GET /v1/payments/{id}/refunds":  s.wrapJSONHandler(s.handleRefundList),
		"GET /v1/payments/{id}/proof":    s.wrapJSONHandler(s.handleProofExport),
		proofVerificationPattern:         s.wrapJSONHandler(s.handleProofVerification),
		payoutPattern:                    s.handlePayout,
		"GET /v1/recipients/{address}":   s.wrapJSONHandler(s.handleRecipient),
		"GET /v1/tariff":                 s.wrapJSONHandler(s.handleTariff),
		"GET /v1/balance":                s.wrapJSONHandler(s.handleBalance),
		"GET /v1/statement":              s.handleStatement,
		"GET /v1/feed":                   s.handleFeed,
		"GET /readyz":                    s.wrapJSONHandler(s.handleReadiness),
		"GET /metrics":                   s.registerMetrics(),
		"GET /openapi.yaml":              handleSpecification,
		"/":                              handleUnknownEndpoint,

		"POST /v1/authorizations":                          s.wrapJSONHandler(s.handleAuthorization),
		"GET /v1/authorizations":                           s.wrapJSONHandler(s.handleAuthorizationList),
		"GET /v1/authorizations/{authorization}":           s.wrapJSONHandler(s.handleAuthorizationStatus),
		"POST /v1/authorizations/{authorization}/captures": s.wrapJSONHandler(s.handleCapture),
		"POST /v1/authorizations/{authorization}/release":  s.wrapJSONHandler(s.handleRelease),
	}
}

func (s *server) wrapEndpoint(handle endpointHandler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		response := &statusRecorder{ResponseWriter: writer, status: http.StatusOK}
		defer s.recordRequest(request, response, time.Now())
		if err := s.admitRequest(response, request, handle); err != nil {
			writeError(response, err)
		}
	}
}

func handleUnknownEndpoint(_ http.ResponseWriter, request *http.Request) error {
	return &requestError{
		status: http.StatusNotFound,
		code:   "unknown_endpoint",
		error:  fmt.Errorf("the proxy has no endpoint %s %.100q", request.Method, request.URL.Path),
	}
}

// admitRequest requires the token even on loopback, which other users and web pages can reach.
func (s *server) admitRequest(writer http.ResponseWriter, request *http.Request, handle endpointHandler) error {
	hasToken := func(token string) bool {
		return subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+token)) == 1
	}
	switch {
	case hasToken(s.Token):
	case !slices.ContainsFunc(s.ReadTokens, hasToken):
		writer.Header().Set("WWW-Authenticate", "Bearer")
		return &requestError{
			status: http.StatusUnauthorized,
			code:   "unauthorized",
			error:  errors.New(`expected the header "Authorization: Bearer TOKEN" with the content of the proxy's token file`),
		}
	case request.Method == http.MethodPost && request.Pattern != proofVerificationPattern:
		return &requestError{status: http.StatusForbidden, code: "read_only", error: errors.New("the token can only read")}
	}
	if request.Pattern == payoutPattern { // It has its own slot and size limit.
		return handle(writer, request)
	}
	maxBytes := int64(maxRequestBytes)
	if request.Pattern == proofVerificationPattern {
		if !s.proofSlots.TryAcquire(1) {
			return newOverloadError(writer, fmt.Errorf("%d proofs are being verified", maxConcurrentProofs))
		}
		defer s.proofSlots.Release(1)
		maxBytes = jsonview.MaxProofBytes
	}
	// An incomplete body must not hold a slot.
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBytes))
	if err != nil {
		return newInvalidRequestError(fmt.Errorf("request body: %w", err))
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
		return handle(writer, request)
	default:
		return newOverloadError(writer, fmt.Errorf("%d requests are in progress", maxConcurrentRequests))
	}
}

// newOverloadError also sets the header Retry-After.
func newOverloadError(writer http.ResponseWriter, cause error) error {
	writer.Header().Set("Retry-After", "1")
	return &requestError{status: http.StatusTooManyRequests, code: "overloaded", error: cause}
}

// wrapJSONHandler bounds the duration of a request, and writes the one JSON value that handle returns.
func (s *server) wrapJSONHandler(handle jsonHandler) endpointHandler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		ctx, cancel := context.WithTimeout(request.Context(), s.Timeout)
		defer cancel()
		status, body, err := handle(ctx, request)
		if err == nil {
			writeResponse(writer, status, body)
		}
		return err
	}
}

// decodeRequest refuses a body that parsers can read differently: one with a repeated or unknown name, a name in another case,
// invalid UTF-8, a lone surrogate or trailing data. An empty body has no fields.
func decodeRequest(request *http.Request, target any) error {
	body, _ := io.ReadAll(request.Body) // admitRequest has buffered it.
	if len(bytes.TrimSpace(body)) == 0 {
		return nil
	}
	if err := jsonv2.Unmarshal(body, target, jsonv2.RejectUnknownMembers(true)); err != nil {
		return newInvalidRequestError(fmt.Errorf("request body: %w", err))
	}
	return nil
}

func writeResponse(writer http.ResponseWriter, status int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // Fails only if the caller has disconnected.
}

// errorCodes maps the SDK's errors to responses. The first match applies.
var errorCodes = []requestError{
	{http.StatusConflict, "idempotency_conflict", client.ErrKeyConflict},
	{http.StatusBadRequest, "invalid_request", protocol.ErrInvalidPaymentKey},
	{http.StatusBadRequest, "invalid_request", protocol.ErrInvalidRequest},
	{http.StatusBadRequest, "invalid_request", client.ErrInvalidRefund},
	{http.StatusBadRequest, "invalid_request", client.ErrInvalidAuthorization},
	{http.StatusBadRequest, "invalid_request", protocol.ErrInvalidAuthorizationID},
	{http.StatusBadRequest, "invalid_request", bankfile.ErrInvalidInput},
	{http.StatusConflict, "unready_recipients", bankfile.ErrUnreadyRecipients},
	{http.StatusConflict, "payout_refused", bankfile.ErrRefused},
	{http.StatusConflict, "not_releasable", client.ErrNotReleasable},
	{http.StatusConflict, "request_expired", client.ErrRequestExpired},
	{http.StatusConflict, "unverified_signer", client.ErrUnverifiedSigner},
	{http.StatusConflict, "refund_limit", client.ErrRefundLimit},
	{http.StatusConflict, "not_settled", client.ErrNotSettled},
	{http.StatusServiceUnavailable, "period_not_ended", client.ErrPeriodNotEnded},
	{http.StatusForbidden, "read_only", client.ErrReadOnly},
}

func writeError(writer http.ResponseWriter, err error) {
	failure, isClassified := errors.AsType[*requestError](err)
	switch index := slices.IndexFunc(errorCodes, func(known requestError) bool { return errors.Is(err, known.error) }); {
	case isClassified:
	case errors.Is(err, client.ErrNotFound):
		failure = &requestError{status: http.StatusNotFound, code: "not_found", error: client.ErrNotFound}
	case index >= 0:
		failure = &requestError{status: errorCodes[index].status, code: errorCodes[index].code, error: err}
	default:
		failure = &requestError{status: http.StatusServiceUnavailable, code: "unavailable", error: err}
	}
	writeResponse(writer, failure.status, map[string]string{"code": failure.code, "error": failure.Error()})
}
