package httplimit

import (
	"context"
	"io"
	"sync"

	"github.com/nalora/nalora/api"
)

// class selects a memory budget, so that no kind of request can displace another.
type class uint8

const (
	classRead class = iota
	classSubmit
	classCredits
	classStream
	classCount
)

var classByPath = map[string]class{
	api.GatewayServiceSubmitProcedure:        classSubmit,
	api.GatewayServiceSubmitOneProcedure:     classSubmit,
	api.GatewayServiceWatchCreditsProcedure:  classCredits,
	api.GatewayServiceStreamEntriesProcedure: classStream,
	api.GatewayServiceWatchHeadersProcedure:  classStream,
}

var budgetBytes = [classCount]int64{classRead: 128 << 20, classSubmit: 256 << 20, classCredits: 256 << 20, classStream: 64 << 20}

// A request in progress is charged for its goroutine and buffers, and for the decoded forms of its body.
const (
	requestOverheadBytes = 16 << 10
	bodyExpansion        = 4
	responseExpansion    = 2                       // A message and its encoding.
	maxBodyBytes         = api.MaxRequestBytes + 5 // A streaming request has a five-byte envelope.
)

type budget struct {
	mutex     sync.Mutex
	usedBytes int64
}

// reservation is the memory that one request is charged for.
type reservation struct {
	class         class
	budget        *budget
	client        *Client
	byteCount     int64
	responseBytes int64 // The part of byteCount that ChargeResponse has added.
}

type reservationKey struct{}

// ChargeResponse charges the request of ctx for a response message of byteCount bytes, which stays in memory
// until the client reads it. It replaces the charge for the previous message. Its error is a Connect error.
func ChargeResponse(ctx context.Context, byteCount int) error {
	r := ctx.Value(reservationKey{}).(*reservation)
	chargedBytes := responseExpansion * int64(byteCount)
	if refusal := r.reserveBytes(chargedBytes - r.responseBytes); refusal != nil {
		return refusal.BuildError()
	}
	r.responseBytes = chargedBytes
	return nil
}

// reserveBytes fails if the client would hold more than what remains free, so that busy clients get
// equal shares and always leave room for another.
func (r *reservation) reserveBytes(byteCount int64) *api.Refusal {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if byteCount > 0 && r.client.usedBytes[r.class]+byteCount > budgetBytes[r.class]-r.budget.usedBytes {
		return api.NewRefusal(api.RefusalCode_REFUSAL_CODE_OVERLOADED, "too many requests of this kind are in progress")
	}
	r.adjustUsage(byteCount)
	return nil
}

func (r *reservation) releaseBytes() {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.adjustUsage(-r.byteCount)
}

func (r *reservation) adjustUsage(byteCount int64) {
	r.byteCount += byteCount
	r.budget.usedBytes += byteCount
	r.client.usedBytes[r.class] += byteCount
}

func checkBodySize(byteCount int64) *api.Refusal {
	if byteCount > maxBodyBytes {
		return api.NewRefusal(api.RefusalCode_REFUSAL_CODE_TOO_LARGE, "request body exceeds the limit of %d bytes", api.MaxRequestBytes)
	}
	return nil
}

// chargedBody charges a body of unknown length as it arrives.
type chargedBody struct {
	io.ReadCloser
	reservation *reservation
	byteCount   int64
}

func (b *chargedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.byteCount += int64(count)
	refusal := checkBodySize(b.byteCount)
	if refusal == nil {
		refusal = b.reservation.reserveBytes(bodyExpansion * int64(count))
	}
	if refusal != nil {
		return 0, refusal.BuildError()
	}
	return count, err
}
