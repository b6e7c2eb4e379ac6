package httplimit

import (
	"context"
	"net/http"
	"net/netip"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nalora/nalora/api"
)

// WriteTimeout is the longest time for which a client may block one write of a response.
const WriteTimeout = 10 * time.Second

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
		return api.NewRefusal(api.RefusalCode_REFUSAL_CODE_RATE_LIMITED, "this address exceeds %d requests per second", l.config.RequestsPerSecond)
	}
	if refusal := checkBodySize(request.ContentLength); refusal != nil {
		return refusal
	}
	return reserved.reserveBytes(requestOverheadBytes + bodyExpansion*max(0, request.ContentLength))
}

// timedWriter aborts a response whose client stops reading. A deadline for each write would cost an
// HTTP/2 stream two messages to its connection's goroutine, so a timer sets one only when it is due.
type timedWriter struct {
	http.ResponseWriter
	timer   *time.Timer
	aborted chan struct{}
}

func (w *timedWriter) startTimer() {
	if w.timer != nil {
		w.timer.Reset(WriteTimeout)
		return
	}
	w.aborted = make(chan struct{}, 1)
	w.timer = time.AfterFunc(WriteTimeout, func() {
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now()) // The blocked write reports the failure.
		w.aborted <- struct{}{}
	})
}

// stopTimer waits for a timer that has fired, because the writer must not be used after the handler returns.
func (w *timedWriter) stopTimer() {
	if !w.timer.Stop() {
		<-w.aborted
	}
}

func (w *timedWriter) Write(data []byte) (int, error) {
	w.startTimer()
	defer w.stopTimer()
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher.
func (w *timedWriter) Flush() {
	w.startTimer()
	defer w.stopTimer()
	_ = http.NewResponseController(w.ResponseWriter).Flush() // The next Write reports the failure.
}
