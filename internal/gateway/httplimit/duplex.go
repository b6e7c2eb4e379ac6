package httplimit

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

const (
	// duplexBytes covers two goroutines and their buffers, and limits Exchange to 4,096 streams.
	duplexBytes = 64 << 10
	// duplexMessageCost estimates the CPU time of a request message.
	duplexMessageCost = 30 * time.Microsecond
)

// Duplex is the body of a request that is a sequence of messages, each of which is charged like a request of its own. Only Interrupt is
// safe for concurrent use.
type Duplex struct {
	io.ReadCloser
	ctx          context.Context // Of the request.
	limiter      *Limiter
	hasRateLimit bool
	messageBytes int // The charge for the bytes since the last AdmitMessage.
}

// GetDuplex returns the body of the request of ctx, or nil if the limiter has received all of it.
func GetDuplex(ctx context.Context) *Duplex { return getReservation(ctx).duplex }

func (r *reservation) openDuplex(request *http.Request, budget *fairshare.Pool) *api.Refusal {
	r.duplex = &Duplex{ReadCloser: request.Body, ctx: request.Context()}
	request.Body = r.duplex
	_ = r.controller.SetReadDeadline(time.Time{}) // It fails only on a closed connection.
	return r.moveToBudget(budget, duplexBytes, true)
}

// Read charges the bytes as they arrive.
func (d *Duplex) Read(buffer []byte) (int, error) {
	count, err := d.ReadCloser.Read(buffer)
	if chargeErr := ChargeMemory(d.ctx, bodyExpansion*count); chargeErr != nil {
		return 0, chargeErr
	}
	d.messageBytes += bodyExpansion * count
	return count, err
}

// AdmitMessage waits for the turn of the message that has just been read. It returns the charge for it, which the caller must pass to
// RefundMemory. Its error is a Connect error, or that of the request's context.
func (d *Duplex) AdmitMessage() (byteCount int, _ error) {
	r := getReservation(d.ctx)
	if d.hasRateLimit && d.limiter.exceedsRate(r.address) {
		return 0, d.limiter.newRateRefusal().BuildError()
	}
	if err := ChargeMemory(d.ctx, requestOverheadBytes); err != nil {
		return 0, err
	}
	byteCount, d.messageBytes = d.messageBytes+requestOverheadBytes, 0
	r.lease.SetIdle(true) // Its age counts from its newest message.
	return byteCount, r.meter.chargeWork(d.ctx, duplexMessageCost)
}

// Interrupt makes the current and every later Read fail. The handler must not have returned.
func (d *Duplex) Interrupt() {
	_ = getReservation(d.ctx).controller.SetReadDeadline(time.Now().Add(-time.Second)) // It fails only on a closed connection.
}
