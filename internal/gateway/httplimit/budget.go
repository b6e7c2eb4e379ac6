package httplimit

import (
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
)

// class selects a memory budget, so that no kind of request can displace another.
type class uint8

const (
	classRead class = iota
	classSubmit
	classCredits
	classEntries
	classHeaders
	classIncomplete // Requests that wait for their turn or their body.
	classCount
)

var classByPath = map[string]class{
	single.TransferPath:                      classSubmit,
	single.CreditsPath:                       classCredits,
	single.WatchPath:                         classCredits,
	api.GatewayServiceSubmitProcedure:        classSubmit,
	api.GatewayServiceExchangeProcedure:      classSubmit,
	api.GatewayServiceSubmitOneProcedure:     classSubmit,
	api.GatewayServiceWatchCreditsProcedure:  classCredits,
	api.GatewayServiceStreamEntriesProcedure: classEntries,
	api.GatewayServiceWatchHeadersProcedure:  classHeaders,
}

// reflectionPathPrefix selects requests that wait for responses before their body ends. They stay in classIncomplete.
const reflectionPathPrefix = "/grpc.reflection."

var budgets = [classCount]struct {
	capacityBytes int64
	// idleUnit is the usual duration of a request, beyond which its age counts against it. It is 0 for endless streams.
	idleUnit time.Duration
}{
	classRead:       {128 << 20, 2 * time.Second},
	classSubmit:     {256 << 20, 2 * time.Second},
	classCredits:    {256 << 20, 2 * time.Second},
	classEntries:    {208 << 20, 0}, // About 12,500 feeds, which leave a quarter of the connections to other clients.
	classHeaders:    {32 << 20, 0},
	classIncomplete: {128 << 20, 100 * time.Millisecond},
}

// The budgets shrink in proportion below fullMemoryBytes, of which reservedMemoryBytes are not for requests.
const (
	fullMemoryBytes     = 2560 << 20
	reservedMemoryBytes = 512 << 20
	minMemoryShare      = 1.0 / 8 // Every budget still holds its largest request.
)

// ComputeMemoryShare returns the Config.MemoryShare of a process that may use limitBytes.
func ComputeMemoryShare(limitBytes uint64) float64 {
	return min(max((float64(limitBytes)-reservedMemoryBytes)/(fullMemoryBytes-reservedMemoryBytes), minMemoryShare), 1)
}

// SumBudgets returns the bytes that all requests in progress can be charged under memoryShare.
func SumBudgets(memoryShare float64) (byteCount uint64) {
	for _, budget := range budgets {
		byteCount += uint64(memoryShare * float64(budget.capacityBytes))
	}
	return byteCount
}

// A request in progress is charged for its goroutine and buffers, and for the decoded forms of its body.
const (
	requestOverheadBytes = 16 << 10
	// serialOverheadBytes applies to an incomplete HTTP/1.1 request, whose goroutine and buffers the limit on connections bounds.
	serialOverheadBytes = 1 << 10
	// creditStreamBytes is an extra charge that limits WatchCredits to 2,048 streams. Anyone can hold one without an account, each
	// needs a heartbeat per second, and the garbage collector scans each one's stack.
	creditStreamBytes  = 112 << 10
	bufferExpansion    = 2 // The chunks of an arriving body, and their concatenation.
	bodyExpansion      = 5
	responseExpansion  = 2       // A message and its encoding.
	maxReflectionBytes = 4 << 10 // Of all messages of one reflection stream.
	maxBodyBytes       = api.MaxRequestBytes + api.EnvelopeBytes
)

func newOverloadRefusal() *api.Refusal {
	return api.NewRefusal(api.RefusalCode_REFUSAL_CODE_OVERLOADED,
		"too many requests of this kind are in progress, and this address has used up its share")
}
