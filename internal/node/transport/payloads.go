package transport

import (
	"math/bits"
	"sync"

	"github.com/nalora/nalora/internal/core/peer"
)

// payloadPools holds the buffers of transient topics. Those at index i have a capacity of 2^i bytes.
var payloadPools [bits.UintSize]sync.Pool

func allocatePayload(topic peer.Topic, length int) []byte {
	if !topic.IsTransient() || length >= maxUnbudgetedFrameBytes { // A size class could double the length.
		return make([]byte, length)
	}
	sizeClass := bits.Len(uint(length))
	if recycled, isPresent := payloadPools[sizeClass].Get().(*[]byte); isPresent {
		return (*recycled)[:length]
	}
	return make([]byte, length, 1<<sizeClass)
}

// RecyclePayload ends the use of a payload that Config.Deliver has received. If topic is transient, a later message overwrites it.
func RecyclePayload(topic peer.Topic, payload []byte) {
	if sizeClass := bits.Len(uint(len(payload))); topic.IsTransient() && cap(payload) == 1<<sizeClass {
		payloadPools[sizeClass].Put(&payload)
	}
}
