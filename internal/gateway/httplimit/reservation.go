package httplimit

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/httpserver"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

// refusalTimeout bounds the time for which a refused or revoked request holds memory outside of any budget.
const refusalTimeout = 250 * time.Millisecond

// reservation is the memory that one request is charged for.
type reservation struct {
	address       netip.Addr
	meter         *meter
	batches       *scheduler
	source        fairshare.Source
	controller    *http.ResponseController
	header        http.Header
	isHTTP1       bool
	cancel        context.CancelCauseFunc
	releaseStream func() // It returns an HTTP/2 stream to its connection's charge, when the request has no lease any more.
	lease         *fairshare.Lease
	baseBytes     int64   // The size of lease without a response.
	duplex        *Duplex // Nil unless the handler responds while the body arrives.

	// mutex keeps revoke from using controller after the handler has returned.
	mutex                   sync.Mutex
	isReceiving, isReleased bool
	// The next two are the charges of ChargeResponse and of ChargeMemory, and are guarded by mutex.
	responseBytes, heldBytes int64
}

type reservationKey struct{}

// newReservation returns an empty reservation, and a copy of request whose context has it and ends when it is revoked.
func newReservation(writer http.ResponseWriter, request *http.Request, requestMeter *meter) (*reservation, *http.Request) {
	ctx, cancel := context.WithCancelCause(request.Context())
	r := &reservation{
		meter: requestMeter, source: requestMeter.client.selectSource(resourceMemory),
		controller: http.NewResponseController(writer), header: writer.Header(), isHTTP1: request.ProtoMajor == 1,
		cancel: cancel, isReceiving: request.ContentLength != 0, releaseStream: httpserver.ClaimStream(ctx),
	}
	return r, request.WithContext(context.WithValue(ctx, reservationKey{}, r))
}

func getReservation(ctx context.Context) *reservation {
	return ctx.Value(reservationKey{}).(*reservation)
}

type clientKey struct{}

// WithClient returns the context for a request of client that is not an HTTP request. Nothing is charged to it.
func WithClient(ctx context.Context, client *Client) context.Context {
	return context.WithValue(ctx, clientKey{}, client)
}

// GetClient returns the client of a request's context.
func GetClient(ctx context.Context) *Client {
	if client, isSet := ctx.Value(clientKey{}).(*Client); isSet {
		return client
	}
	return getReservation(ctx).meter.client
}

// ChargeResponse charges the request of ctx for a response message of byteCount bytes, which stays in memory
// until the client reads it. It replaces the charge for the previous message. Its error is a Connect error.
func ChargeResponse(ctx context.Context, byteCount int) error {
	r := getReservation(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.setCharges(responseExpansion*int64(byteCount), r.heldBytes)
}

// ChargeMemory adds byteCount to the charge of the request of ctx, if it has one, until RefundMemory or the request's end.
// Both are safe for concurrent use. Its error is a Connect error.
func ChargeMemory(ctx context.Context, byteCount int) error {
	r, isRequest := ctx.Value(reservationKey{}).(*reservation)
	if !isRequest {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.setCharges(r.responseBytes, r.heldBytes+int64(byteCount))
}

// RefundMemory takes back byteCount of the charges of ChargeMemory.
func RefundMemory(ctx context.Context, byteCount int) {
	if byteCount > 0 {
		_ = ChargeMemory(ctx, -byteCount) // It fails only for a request that has been revoked.
	}
}

// setCharges requires the mutex.
func (r *reservation) setCharges(responseBytes, heldBytes int64) error {
	if !r.lease.Resize(r.baseBytes + responseBytes + heldBytes) {
		return newOverloadRefusal().BuildError()
	}
	r.responseBytes, r.heldBytes = responseBytes, heldBytes
	return nil
}

// moveToBudget replaces the lease by one of byteCount bytes from budget. If isAging, its age counts as idle time.
func (r *reservation) moveToBudget(budget *fairshare.Pool, byteCount int64, isAging bool) *api.Refusal {
	if r.lease != nil && !r.lease.Release() {
		return newOverloadRefusal()
	}
	r.lease, r.baseBytes = budget.NewLease(r.source, r.revoke), byteCount
	if r.lease.SetIdle(isAging); !r.lease.Resize(byteCount) {
		return newOverloadRefusal()
	}
	return nil
}

// receiveBody replaces the body of request by a copy in memory.
func (r *reservation) receiveBody(request *http.Request) (byteCount int64, refusal *api.Refusal) {
	if request.ContentLength == 0 {
		return 0, nil
	}
	var body []byte
	err := checkBodySize(request.ContentLength)
	if err == nil {
		body, err = io.ReadAll(&chargedBody{source: request.Body, reservation: r})
	}
	if err != nil {
		if refusal := api.FindRefusal(errors.Join(context.Cause(request.Context()), err)); refusal != nil {
			if r.isHTTP1 && refusal.GetCode() == api.RefusalCode_REFUSAL_CODE_TOO_LARGE {
				r.discardBody(request)
			}
			return 0, refusal
		}
		return 0, api.NewRefusal(api.RefusalCode_REFUSAL_CODE_OVERLOADED, "the request body did not arrive in time: %s", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isReceiving = false
	request.Body = io.NopCloser(bytes.NewReader(body))
	return int64(len(body)), nil
}

// discardBody lets a client that reads no response while it writes, such as nginx, finish a body of up to twice the limit. Closing
// the connection with unread bytes would reset it.
func (r *reservation) discardBody(request *http.Request) {
	_ = r.controller.SetReadDeadline(time.Now().Add(refusalTimeout)) // It fails only on a closed connection.
	_, _ = io.CopyN(io.Discard, request.Body, 2*maxBodyBytes)        // The refusal follows in any case.
}

// revoke ends the request with an OVERLOADED refusal as its context's cause.
func (r *reservation) revoke() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isReleased {
		return
	}
	r.releaseStream()
	r.cancel(newOverloadRefusal().BuildError())
	// The deadlines fail only on a closed connection.
	if r.isReceiving {
		_ = r.controller.SetReadDeadline(time.Now())
	}
	_ = r.controller.SetWriteDeadline(time.Now().Add(refusalTimeout))
}

// limitRefusalTime prepares the response for a refusal of the limiter.
func (r *reservation) limitRefusalTime() {
	r.releaseStream()
	if r.isHTTP1 {
		// The server would otherwise wait for the rest of the body before it responds.
		r.header.Set("Connection", "close")
	}
	_ = r.controller.SetWriteDeadline(time.Now().Add(refusalTimeout)) // It fails only on a closed connection.
}

func (r *reservation) release() {
	r.releaseStream()
	r.lease.Release()
	r.cancel(nil)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isReleased = true
}

func checkBodySize(byteCount int64) error {
	if byteCount > maxBodyBytes {
		return api.NewRefusal(api.RefusalCode_REFUSAL_CODE_TOO_LARGE,
			"request body exceeds the limit of %d bytes", api.MaxRequestBytes).BuildError()
	}
	return nil
}

// chargedBody charges a body as it arrives, whatever length the request declares.
type chargedBody struct {
	source      io.Reader
	reservation *reservation
	byteCount   int64
}

func (b *chargedBody) Read(buffer []byte) (int, error) {
	count, err := b.source.Read(buffer)
	b.byteCount += int64(count)
	if sizeErr := checkBodySize(b.byteCount); sizeErr != nil {
		return 0, sizeErr
	}
	if count > 0 && !b.reservation.lease.Resize(b.reservation.baseBytes+bufferExpansion*b.byteCount) {
		return 0, newOverloadRefusal().BuildError()
	}
	return count, err
}
