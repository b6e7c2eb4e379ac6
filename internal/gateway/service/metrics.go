package service

import (
	"path"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nalora/nalora/api"
)

type metrics struct {
	requests *prometheus.CounterVec
	refusals *prometheus.CounterVec
	receipts prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "nalora_gateway_requests_total", Help: "API requests that reached their handler.",
		}, []string{"method"}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "nalora_gateway_refusals_total", Help: "Refused requests and refused elements of requests.",
		}, []string{"code"}),
		receipts: factory.NewCounter(prometheus.CounterOpts{
			Name: "nalora_gateway_results_total", Help: "Submitted transactions and watched credits that got a receipt.",
		}),
	}
}

func (m *metrics) countRequest(procedure string) {
	m.requests.WithLabelValues(path.Base(procedure)).Inc()
}

func (m *metrics) countRefusal(code api.RefusalCode, count int) {
	m.refusals.WithLabelValues(code.FormatName()).Add(float64(count))
}
