// Package webhook posts an account's verified entries to a URL in the Standard Webhooks format, at least once and in order.
//
// The ledger is the queue. The only state is the sequence number of the last acknowledged entry, whose loss repeats entries and
// skips none.
package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
)

const (
	attemptTimeout = 15 * time.Second
	minRetryDelay  = 250 * time.Millisecond
	maxRetryDelay  = time.Minute
	// maxRetryAfter bounds the delay that a response's Retry-After can demand.
	maxRetryAfter = time.Hour
	// maxResponseBytes of a body are read, so that its connection can be reused.
	maxResponseBytes = 64 << 10
)

// Event is the body of a webhook.
type Event struct {
	Type      string           `json:"type"`
	Timestamp time.Time        `json:"timestamp"`
	Account   protocol.Address `json:"account"`
	Data      jsonview.Entry   `json:"data"`
}

// FeedFunc is client.Account.FollowFeed.
type FeedFunc func(ctx context.Context, afterSequence uint64, callbacks client.FeedCallbacks) error

// Config describes the delivery to one endpoint.
type Config struct {
	FollowFeed    FeedFunc
	URL           string
	Secrets       []*standardwebhooks.Webhook // Each signs every request.
	CursorPath    string
	AfterSequence uint64 // Entries up to this one are not delivered.
	ReportError   func(error)
	Metrics       prometheus.Registerer
	Transport     http.RoundTripper // Nil is http.DefaultTransport.
}

// Sender delivers to one endpoint.
type Sender struct {
	config     Config
	httpClient *http.Client
	delivered  atomic.Uint64 // The sequence number of the last acknowledged entry.
	failures   prometheus.Counter
}

// NewSender registers the metrics, and performs no I/O.
func NewSender(config Config) *Sender {
	s := &Sender{config: config, httpClient: &http.Client{
		Transport: config.Transport, Timeout: attemptTimeout,
		// A followed redirect can turn into a GET, whose success would acknowledge an entry that nobody has received.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	s.failures = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "nalora_proxy_webhook_failures_total", Help: "Failures of the webhook's endpoint, feed or cursor file.",
	})
	config.Metrics.MustRegister(s.failures, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "nalora_proxy_webhook_sequence", Help: "Sequence number of the last entry that the endpoint has acknowledged.",
	}, func() float64 { return float64(s.delivered.Load()) }))
	return s
}

func (s *Sender) reportFailure(err error) {
	s.failures.Inc()
	s.config.ReportError(err)
}

// DeliverEntries returns when ctx has ended and the cursor is saved. While another process holds the cursor, it waits for that.
func (s *Sender) DeliverEntries(ctx context.Context) {
	releaseCursor, isAcquired := s.acquireCursor(ctx)
	if !isAcquired {
		return
	}
	defer releaseCursor()
	callbacks := client.FeedCallbacks{
		OnEntry: func(entry *protocol.Receipt) error { return s.deliverEntry(ctx, entry) },
		OnStatus: func(condition error) {
			if condition != nil {
				s.reportFailure(condition)
			}
		},
	}
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		sequence := s.delivered.Load()
		err := s.config.FollowFeed(ctx, sequence, callbacks)
		if ctx.Err() != nil {
			return
		}
		if s.delivered.Load() > sequence {
			delay = minRetryDelay
		}
		s.reportFailure(fmt.Errorf("read the entries after sequence %d: %w", s.delivered.Load(), err))
		failover.Sleep(ctx, delay)
	}
}

// deliverEntry fails only when ctx ends.
func (s *Sender) deliverEntry(ctx context.Context, entry *protocol.Receipt) error {
	view := jsonview.NewEntry(entry)
	body, err := json.Marshal(Event{Type: "entry." + view.Kind, Timestamp: view.Time, Account: entry.Account, Data: view})
	if err != nil {
		return err
	}
	// The hash is the same on every host and after every restart, and differs if a restart ceremony has reused the sequence number.
	messageID := "entry_" + protocol.HashValue(entry).String()[:32]
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		retryAfter, err := s.postEvent(ctx, messageID, body)
		if err == nil {
			s.delivered.Store(entry.Sequence)
			return nil
		}
		if ctx.Err() == nil {
			s.reportFailure(fmt.Errorf("deliver entry %d: %w", entry.Sequence, err))
		}
		if !failover.Sleep(ctx, max(retryAfter, failover.AddJitter(delay))) {
			return context.Cause(ctx)
		}
	}
}

// postEvent signs each attempt with its own time, because receivers refuse an old one.
func (s *Sender) postEvent(ctx context.Context, messageID string, body []byte) (retryAfter time.Duration, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.config.URL, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	now, signatures := time.Now(), make([]string, len(s.config.Secrets))
	for index, secret := range s.config.Secrets {
		if signatures[index], err = secret.Sign(messageID, now, body); err != nil {
			return 0, err
		}
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, messageID)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	request.Header["Idempotency-Key"] = nil // It is not sent, and lets the transport repeat a request on a connection that was closed.
	response, err := s.httpClient.Do(request)
	if urlErr, hasURL := errors.AsType[*url.Error](err); hasURL {
		return 0, urlErr.Err // The URL can hold a credential.
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes)
	if response.StatusCode/100 == 2 {
		return 0, nil
	}
	seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 32)
	return min(time.Duration(seconds)*time.Second, maxRetryAfter),
		fmt.Errorf("the endpoint responded with status %d, expected 200 to 299", response.StatusCode)
}
