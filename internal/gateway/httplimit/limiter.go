package httplimit

import (
	"context"
	"net/http"
	"net/netip"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nalora/nalora/api"
)

// Config holds the settings of a Limiter.
type Config struct {
	RequestsPerSecond int            // Of one IPv4 address or IPv6 /64.
	ExemptNetworks    []netip.Prefix // Their addresses have no rate limit, and each connection is a client.
	// WriteRefusal answers a request that the limiter does not admit.
	WriteRefusal func(http.ResponseWriter, *http.Request, *api.Refusal)
}

// Limiter admits requests.
type Limiter struct {
	config  Config
	clients *lru.Cache[netip.Prefix, *Client]
	budgets [classCount]budget
}

// New returns a limiter. The server must use its AttachClient.
func New(config Config) *Limiter {
	clients, _ := lru.New[netip.Prefix, *Client](maxTrackedClients) // Fails only for a size below 1.
	return &Limiter{config: config, clients: clients}
}

// WrapHandler returns a handler that passes admitted requests to next.
func (l *Limiter) WrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		timed := &timedWriter{ResponseWriter: writer}
		requestClass := classByPath[request.URL.Path]
		reserved := &reservation{class: requestClass, budget: &l.budgets[requestClass], client: GetClient(request.Context())}
		defer reserved.releaseBytes()
		if refusal := l.admitRequest(request, reserved); refusal != nil {
			l.config.WriteRefusal(timed, request, refusal)
			return
		}
		if request.ContentLength < 0 {
			request.Body = &chargedBody{ReadCloser: request.Body, reservation: reserved}
		}
		next.ServeHTTP(timed, request.WithContext(context.WithValue(request.Context(), reservationKey{}, reserved)))
	})
}

func (l *Limiter) admitRequest(request *http.Request, reserved *reservation) *api.Refusal {
	if !reserved.client.requestRate.Allow() {
		return api.NewRefusal(api.RefusalCode_REFUSAL_CODE_RATE_LIMITED,
			"this address exceeds %d requests per second", l.config.RequestsPerSecond)
	}
	if refusal := checkBodySize(request.ContentLength); refusal != nil {
		return refusal
	}
	return reserved.reserveBytes(requestOverheadBytes + bodyExpansion*max(0, request.ContentLength))
}
