package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
)

func TestOnlyTransientPayloadsAreReused(t *testing.T) {
	for _, topic := range []peer.Topic{peer.TopicBatch, peer.TopicConsensus} {
		isReused := false
		for range 100 { // A sync.Pool may drop any element.
			first := allocatePayload(topic, 1024)
			RecyclePayload(topic, first)
			second := allocatePayload(topic, 2047)
			require.Len(t, second, 2047)
			require.NotSame(t, &second[0], &allocatePayload(topic, 2047)[0])
			isReused = isReused || &first[0] == &second[0]
		}
		require.Equal(t, topic == peer.TopicBatch, isReused)
	}
}
