package proxy

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// registerMetrics returns the endpoint that serves them.
func (s *server) registerMetrics() endpointHandler {
	s.durations = prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "nalora_proxy_request_duration_seconds", Help: "Duration of requests by route and HTTP status.",
	}, []string{"route", "status"})
	registry := cmp.Or(s.Metrics, prometheus.NewRegistry())
	registry.MustRegister(s.durations, collectors.NewGoCollector(), prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "nalora_proxy_requests_in_progress", Help: "Requests in progress, streams included.",
	}, func() float64 { return float64(len(s.slots)) }))
	handler := promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
	return func(writer http.ResponseWriter, request *http.Request) error {
		handler.ServeHTTP(writer, request)
		return nil
	}
}

func handleHealth(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	writeResponse(writer, http.StatusOK, "ok")
}

// handleReadiness succeeds if the key is available and the account's shard proves a current balance.
func (s *server) handleReadiness(ctx context.Context, _ *http.Request) (status int, body any, err error) {
	if s.CheckKey != nil {
		err = s.CheckKey(ctx)
	}
	if err == nil {
		_, err = s.Account.GetBalance(ctx)
	}
	return http.StatusOK, "ready", err
}

// statusRecorder records the status of a response.
type statusRecorder struct {
	http.ResponseWriter
	status int
}

func (r *statusRecorder) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

// Unwrap is called by http.ResponseController.
func (r *statusRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// recordRequest logs no token, query or body.
func (s *server) recordRequest(request *http.Request, response *statusRecorder, startTime time.Time) {
	duration := time.Since(startTime)
	s.durations.WithLabelValues(request.Pattern, strconv.Itoa(response.status)).Observe(duration.Seconds())
	if s.RequestLog != nil {
		s.RequestLog.Info("request", "method", fmt.Sprintf("%.16s", request.Method), "path", fmt.Sprintf("%.300s", request.URL.Path),
			"key", fmt.Sprintf("%.255s", request.Header.Get("Idempotency-Key")), "status", response.status,
			"duration_ms", duration.Milliseconds(), "client", request.RemoteAddr)
	}
}
