package datagramserver

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/submission"
	"github.com/nalora/nalora/internal/gateway/ticket"
	"github.com/nalora/nalora/internal/gateway/workqueue"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// The charges of an exchange in the table, by what it waits for. A transfer's includes its entry of the pool.
const (
	WatchBytes    = 768
	CreditBytes   = 1280
	TransferBytes = 2048
	// taskBytes is that of an exchange that has a goroutine, for a lookup or for the credit of its debit.
	taskBytes = 16 << 10
)

// lookupTimeout ends a lookup in the archive with apierror.ErrPending. Its job continues for the client's next request.
const lookupTimeout = 20 * time.Second

// exchange is one request and its repetitions.
type exchange struct {
	server     *Server
	key        exchangeKey
	id         datagram.ExchangeID
	replyKey   datagram.Key
	session    ticket.Session
	receivedAt atomic.Int64 // Of the newest request, in Unix nanoseconds.

	mutex sync.Mutex
	// The next six are from the request with the highest counter.
	path         path
	counter      uint64
	stalledEpoch uint64
	hasResult    bool
	isValidated  bool
	allowedBytes int // What path may still be sent unless isValidated.

	lease            *fairshare.Lease
	ctx              context.Context     // It has the httplimit.Client.
	request          *submission.Request // Nil for a watch, after the result, and while a task owns it.
	result           *single.Message     // The owner of request takes it.
	destinationEpoch uint64
	watch            *datagram.Watch
	isTransfer       bool
	debit            [][]byte // The messages of datagram.StageDebited, while the exchange waits for the credit.
	stopTask         context.CancelFunc
	isFinished       bool
}

// acceptRequest requires the mutex.
func (e *exchange) acceptRequest(now time.Time, from path, request *datagram.Request) {
	if from.remote != e.path.remote {
		e.isValidated, e.allowedBytes = false, 0
	}
	e.path, e.counter, e.stalledEpoch, e.hasResult = from, request.Counter, request.StalledEpoch, request.HasResult
	e.isValidated = e.isValidated || e.server.tokens.checkToken(now, &e.id, from.remote, request.AddressToken)
	e.allowedBytes += datagram.AmplificationFactor * datagram.PacketBytes
	e.receivedAt.Store(now.UnixNano())
}

// handleRepeat reports false if the exchange has finished.
func (e *exchange) handleRepeat(now time.Time, from path, request *datagram.Request) (isHandled bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isFinished {
		return false
	}
	if request.Counter <= e.counter {
		e.server.invalidCount.Inc()
		return true
	}
	e.server.repeatedCount.Inc()
	e.acceptRequest(now, from, request)
	switch {
	case e.watch != nil && e.isNoticeDue():
		e.sendNotice()
	case e.debit == nil:
		e.sendWaiting()
	case e.hasResult:
		e.sendReply(datagram.Reply{Stage: datagram.StageWaiting})
	default:
		e.sendReply(datagram.Reply{Stage: datagram.StageDebited, Messages: e.debit})
	}
	return true
}

// start requires the mutex. It sends nothing if a result is due soon.
func (e *exchange) start(client *httplimit.Client, request *datagram.Request) {
	config := &e.server.config
	refusal := config.Limiter.CheckDatagramRate(e.session.Origin)
	e.ctx = httplimit.WithClient(e.server.ctx, client)
	e.lease = e.server.table.memory.NewLease(client.SelectSource(), e.revoke)
	options := submission.Options{
		SendMessage: config.Submissions.SplitMessages(func(message *single.Message) error { e.result = message; return nil }),
		OnOutcomes:  func() { e.server.queue.pushResult(e) },
	}
	var err error
	switch {
	case refusal != nil:
		err = refusal.BuildError()
	case config.Follower.GetView() == nil:
		err = apierror.ErrNotCaughtUp
	case request.Watch != nil:
		err = e.startWatch(request.Watch)
	case request.Transfer != nil:
		e.isTransfer, e.destinationEpoch = true, request.Transfer.DestinationEpoch
		if err = e.chargeMemory(TransferBytes); err == nil {
			e.request, err = config.Submissions.Submit(e.ctx, [][]byte{request.Transfer.Transaction}, options)
		}
	default:
		e.request, err = e.watchCredit(*request.Credit, options)
	}
	switch {
	case err != nil:
		e.sendRefusal(err)
	case e.result != nil:
		e.sendResult()
	case e.isFinished:
	case e.watch != nil || e.counter > 1 || config.Shard.GetStallProof() != nil:
		e.sendWaiting()
	}
}

func (e *exchange) watchCredit(query single.CreditQuery, options submission.Options) (*submission.Request, error) {
	credits, err := e.server.config.Submissions.ParseQueries([]single.CreditQuery{query})
	if err := cmp.Or(err, e.chargeMemory(CreditBytes)); err != nil {
		return nil, err
	}
	return e.server.config.Submissions.WatchCredits(credits, options)
}

func (e *exchange) chargeMemory(byteCount int64) error {
	if !e.lease.Resize(byteCount) {
		return workqueue.ErrBusy
	}
	return nil
}

// advance runs on a worker, and so waits for nothing.
func (e *exchange) advance() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case e.isFinished:
	case e.watch != nil && e.isNoticeDue():
		e.sendNotice()
	case e.watch != nil: // It has started after the commit that released it.
		e.server.table.addWatch(e)
	case e.request != nil:
		if err := e.request.SendOutcomes(e.ctx); err != nil {
			e.sendRefusal(err)
		} else if e.result != nil {
			e.sendResult()
		} else if e.request.NeedsLookups() {
			e.startLookup()
		}
	}
}

// startTask runs task on a goroutine without the mutex. Its context ends with the exchange.
func (e *exchange) startTask(task func(context.Context)) error {
	if err := e.chargeMemory(taskBytes); err != nil {
		return err
	}
	if e.stopTask != nil {
		e.stopTask()
	}
	var ctx context.Context
	ctx, e.stopTask = context.WithTimeout(e.ctx, lookupTimeout)
	e.server.tasks.Go(func() { task(ctx) })
	return nil
}

// startLookup passes the request to a task, which does not hold the mutex while it waits for the disk.
func (e *exchange) startLookup() {
	request := e.request
	err := e.startTask(func(ctx context.Context) {
		defer request.Close()
		err := request.Advance(ctx)
		for err == nil && !request.IsDone() {
			select {
			case <-request.Ready():
				err = request.Advance(ctx)
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		e.mutex.Lock()
		defer e.mutex.Unlock()
		switch {
		case err == nil:
			e.sendResult()
		case ctx.Err() != nil:
			e.sendRefusal(apierror.ErrPending)
		default:
			e.sendRefusal(err)
		}
	})
	if err != nil {
		e.sendRefusal(err)
		return
	}
	e.request = nil
}

// sendResult requires the mutex.
func (e *exchange) sendResult() {
	if e.isFinished {
		return
	}
	message := e.result
	e.result = nil
	var credit *submission.PendingCredit
	if e.isTransfer {
		var err error
		if credit, err = e.server.config.Submissions.CompleteResult(message, e.destinationEpoch); err != nil {
			e.sendRefusal(err)
			return
		}
	}
	reply := datagram.Reply{Stage: datagram.StageFinal}
	if e.stalledEpoch > 0 && message.Refusal == nil {
		if chain, _ := e.server.config.Shard.FindEpochEnd(e.stalledEpoch - 1); chain != nil {
			reply.Messages = append(reply.Messages, codec.Encode(&single.Message{Resumption: &single.Resumption{Chain: chain}}))
		}
	}
	reply.Messages = append(reply.Messages, codec.Append(make([]byte, 0, len(message.Receipt)+messageOverheadBytes), message))
	if e.closeRequest(); credit != nil && e.startTask(func(ctx context.Context) { e.sendCredit(credit.FetchMessage(ctx)) }) == nil {
		reply.Stage, e.debit = datagram.StageDebited, reply.Messages
	}
	if !e.hasResult {
		e.sendReply(reply)
	} else if e.debit == nil {
		e.sendReply(datagram.Reply{Stage: datagram.StageCredited})
	}
	if e.debit == nil {
		e.finish()
	}
}

// sendCredit ends the exchange. message is nil if the client must ask the destination.
func (e *exchange) sendCredit(message *single.Message) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	reply := datagram.Reply{Stage: datagram.StageCredited}
	if message != nil {
		reply.Messages = [][]byte{codec.Encode(message)}
	}
	e.sendReply(reply)
	e.finish()
}

// sendWaiting requires the mutex.
func (e *exchange) sendWaiting() {
	reply := datagram.Reply{Stage: datagram.StageWaiting}
	if proof := e.server.config.Shard.GetStallProof(); proof != nil && e.watch == nil {
		reply.Messages = [][]byte{codec.Encode(&single.Message{Stall: proof})}
	}
	e.sendReply(reply)
}

// sendRefusal ends the exchange. It requires the mutex.
func (e *exchange) sendRefusal(cause error) {
	if e.isFinished {
		return
	}
	if refusal := api.FindRefusal(e.server.config.Errors.ConvertError(e.ctx, cause)); refusal != nil {
		message := &single.Message{Refusal: submission.ConvertRefusal(refusal)}
		e.sendReply(datagram.Reply{Stage: datagram.StageFinal, Messages: [][]byte{codec.Encode(message)}})
	}
	e.finish()
}

// packetBuffer holds the datagrams of a usual reply.
type packetBuffer [4 * datagram.PacketBytes]byte

var packetBuffers = sync.Pool{New: func() any { return new(packetBuffer) }}

// sendReply replaces a reply that exceeds allowedBytes by a request for the token. It requires the mutex.
func (e *exchange) sendReply(reply datagram.Reply) {
	if e.isFinished {
		return
	}
	now, s := time.Now(), e.server
	reply.Grant, reply.AddressToken = s.issueGrant(e.session), s.tokens.computeToken(now, &e.id, e.path.remote)
	reply.ListSequence, reply.Time = s.config.GetListSequence(), protocol.NewTimestamp(now)
	if !e.isValidated && len(reply.Messages) > 0 {
		// A credit is about as large as its debit, and a result after a stall can bring a chain.
		isLarge := 2*(len(reply.Messages[len(reply.Messages)-1])+replyOverheadBytes) > e.allowedBytes
		reply.NeedsToken = reply.Stage == datagram.StageWaiting || reply.Stage == datagram.StageDebited && isLarge
	}
	buffer := packetBuffers.Get().(*packetBuffer)
	defer packetBuffers.Put(buffer)
	packets, err := datagram.SealReply(buffer[:0], &e.replyKey, &e.id, &reply)
	if errors.Is(err, datagram.ErrTooLarge) {
		packets = datagram.FormatRejection(&e.id) // The client then uses HTTPS.
	} else if !e.isValidated && len(packets) > e.allowedBytes {
		reply.Stage, reply.NeedsToken, reply.Messages, reply.Notice = datagram.StageWaiting, true, nil, nil
		packets, _ = datagram.SealReply(buffer[:0], &e.replyKey, &e.id, &reply) // It has one fragment.
	}
	if e.isValidated || len(packets) <= e.allowedBytes {
		e.allowedBytes -= min(len(packets), e.allowedBytes)
		e.path.sendPackets(packets)
	}
}

// Estimates of what a reply adds to its message, and of what that adds to its receipt.
const replyOverheadBytes, messageOverheadBytes = 512, 16

// revoke ends the exchange because another source needs its memory. A transaction stays in the pool.
func (e *exchange) revoke() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.sendRefusal(apierror.ErrPending)
}

// expire ends the exchange if it has had no request since cutoff.
func (e *exchange) expire(cutoff time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.receivedAt.Load() < cutoff.UnixNano() {
		e.finish()
	}
}

// closeRequest requires the mutex.
func (e *exchange) closeRequest() {
	if e.request != nil {
		e.request.Close()
		e.request = nil
	}
}

// finish requires the mutex.
func (e *exchange) finish() {
	if e.closeRequest(); e.isFinished {
		return
	}
	e.isFinished = true
	e.server.table.remove(e)
	e.lease.Release()
	if e.stopTask != nil {
		e.stopTask()
	}
}
