package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/statesync"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol/codec"
)

func TestOnlyDeliveredPartsOfASplitSnapshotExtendTheLivenessBound(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	for name, test := range map[string]struct {
		responseBytes     uint64
		behavior          byzantine.Name
		response          statesync.Envelope
		expectedExtension time.Duration
	}{
		"delivered part":   {1, "", statesync.Envelope{Kind: statesync.KindData, RequestID: 7}, roundTrip},
		"refusal":          {1, "", statesync.Envelope{Kind: statesync.KindRefusal, RequestID: 7}, 0},
		"another request":  {1, "", statesync.Envelope{Kind: statesync.KindData, RequestID: 8}, 0},
		"Byzantine source": {1, byzantine.All, statesync.Envelope{Kind: statesync.KindData, RequestID: 7}, 0},
		"production size":  {1 << 20, "", statesync.Envelope{Kind: statesync.KindData, RequestID: 7}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := &shard{world: &world{plan: &plan{snapshotResponseBytes: test.responseBytes}}}
			receiver, source := &process{host: &host{shard: s}}, &host{shard: s, behavior: test.behavior}
			s.RunFor(time.Second)
			receiver.recordPartRequest(source, codec.Encode(&statesync.Envelope{Kind: statesync.KindGetParts, RequestID: 7}))
			for range 2 { // A repeated response counts once.
				s.RunFor(roundTrip)
				receiver.recordPartResponse(source, codec.Encode(&test.response))
			}
			require.Equal(t, test.expectedExtension, receiver.host.healthySince)
		})
	}
}
