package eventloop

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nalora/nalora/internal/core/peer"
)

type metrics struct {
	iterationSeconds                prometheus.Histogram
	handlerSeconds, invalidMessages [peer.TopicCount]prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	created := &metrics{iterationSeconds: factory.NewHistogram(prometheus.HistogramOpts{
		Name: "nalora_loop_iteration_seconds", Help: "Duration of one iteration of the event loop.",
		Buckets: prometheus.ExponentialBuckets(0.001, 4, 7),
	})}
	handlerSeconds := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "nalora_loop_handler_seconds_total", Help: "Time that the event loop spent handling messages.",
	}, []string{"topic"})
	invalidMessages := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "nalora_loop_rejected_messages_total", Help: "Messages that were invalid or not permitted.",
	}, []string{"topic"})
	for topic := peer.TopicConsensus; topic.IsValid(); topic++ {
		created.handlerSeconds[topic] = handlerSeconds.WithLabelValues(topic.String())
		created.invalidMessages[topic] = invalidMessages.WithLabelValues(topic.String())
	}
	return created
}
