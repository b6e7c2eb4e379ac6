package service

import (
	"path"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "nalora_gateway_requests_total", Help: "API requests that reached their handler.",
		}, []string{"method"}),
	}
}

func (m *metrics) countRequest(procedure string) {
	m.requests.WithLabelValues(path.Base(procedure)).Inc()
}
