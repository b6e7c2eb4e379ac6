package datagramserver

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/submission"
	"github.com/nalora/nalora/internal/gateway/ticket"
	"github.com/nalora/nalora/internal/gateway/waiting"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// exchange is one request and its repetitions. The mutex of its entry guards what changes.
type exchange struct {
	waiting.Entry
	server     *Server
	key        exchangeKey
	id         datagram.ExchangeID
	replyKey   datagram.Key
	session    ticket.Session
	receivedAt atomic.Int64 // Of the newest request, in Unix nanoseconds.
	debit      *[][]byte    // The messages of datagram.StageDebited, while the exchange waits for the credit.

	// The next six are from the request with the highest counter.
	path         path
	counter      uint64
	nextEpoch    uint64
	allowedBytes int32 // What path may still be sent unless isValidated.
	hasResult    bool
	isValidated  bool

	needsChain, needsTariff bool
}

// acceptRequest requires the mutex.
func (e *exchange) acceptRequest(now time.Time, from path, request *datagram.Request) {
	const earnedBytes = datagram.AmplificationFactor * datagram.PacketBytes
	if from.remote != e.path.remote {
		e.isValidated, e.allowedBytes = false, 0
	}
	e.path, e.counter, e.nextEpoch, e.hasResult = from, request.Counter, request.NextEpoch, request.HasResult
	e.isValidated = e.isValidated || e.server.tokens.checkToken(now, &e.id, from.remote, request.AddressToken)
	e.allowedBytes = min(e.allowedBytes, math.MaxInt32-earnedBytes) + earnedBytes
	e.receivedAt.Store(now.UnixNano())
}

// handleRepeat reports false if the exchange has finished.
func (e *exchange) handleRepeat(now time.Time, from path, request *datagram.Request) (isHandled bool) {
	e.Lock()
	defer e.Unlock()
	if e.IsFinished() {
		return false
	}
	if request.Counter <= e.counter {
		e.server.invalidCount.Inc()
		return true
	}
	if e.server.repeatedCount.Inc(); e.counter == 1 && !e.IsWatch() {
		e.server.slowShare.addSample(true)
	}
	wasValidated := e.isValidated
	e.acceptRequest(now, from, request)
	switch e.PushDueNotice(); {
	case e.IsFinished():
	case e.debit == nil:
		e.sendWaiting()
	case e.hasResult && e.isValidated && !wasValidated: // The client expects no reply to its token.
	case e.hasResult:
		e.sendReply(datagram.Reply{Stage: datagram.StageWaiting})
	default:
		e.sendReply(datagram.Reply{Stage: datagram.StageDebited, Messages: *e.debit})
	}
	return true
}

// start requires the mutex. It sends nothing if a result is due soon.
func (e *exchange) start(client *httplimit.Client, request *datagram.Request) {
	config := &e.server.config
	e.Open(config.Table, client, e)
	switch refusal := config.Limiter.CheckDatagramRate(e.session.Origin); {
	case refusal != nil:
		e.Refuse(refusal.BuildError())
	case request.Transfer != nil:
		e.StartTransfer(client, request.Transfer)
	case request.Credit != nil:
		e.StartCredit(client, *request.Credit)
	default:
		e.needsChain, e.needsTariff = request.Watch.WithChain, request.Watch.WithTariff
		if !e.StartWatch(request.Watch.Epoch, request.Watch.Height) {
			e.server.exchanges.remove(e) // The client's next request starts the watch again.
			e.sendWaiting()
		}
	}
	if !e.IsFinished() && e.debit == nil &&
		(e.IsWatch() || e.counter > 1 || e.server.slowShare.exceeds(maxSlowShare) || config.Shard.GetStallProof() != nil) {
		e.sendWaiting()
	}
}

// PushUpdate implements waiting.Receiver.
func (e *exchange) PushUpdate(update waiting.Update) {
	if update.Stage != datagram.StageDebited {
		e.server.exchanges.remove(e)
	}
	reply := datagram.Reply{Stage: update.Stage, Notice: update.Notice}
	switch message := update.Message; {
	case update.Err != nil:
		e.sendRefusal(update.Err)
		return
	case update.Notice != nil:
		e.completeNotice(&reply)
	case update.Stage == datagram.StageCredited && message != nil:
		reply.Messages = [][]byte{encodeMessage(message)}
	case message != nil:
		e.server.slowShare.addSample(e.counter > 1 || time.Since(time.Unix(0, e.receivedAt.Load())) > maxWait)
		if e.nextEpoch > 0 && message.Refusal == nil {
			reply.Messages = e.appendResumption(reply.Messages, e.nextEpoch-1)
		}
		if reply.Messages = append(reply.Messages, encodeMessage(message)); update.Stage == datagram.StageDebited {
			e.debit = new(reply.Messages)
		}
		if e.hasResult && e.debit != nil {
			return
		} else if e.hasResult {
			reply = datagram.Reply{Stage: datagram.StageCredited}
		}
	}
	e.sendReply(reply)
}

func (e *exchange) sendRefusal(cause error) {
	if refusal := api.FindRefusal(e.server.config.Errors.ConvertError(context.Background(), cause)); refusal != nil {
		message := &single.Message{Refusal: submission.ConvertRefusal(refusal)}
		e.sendReply(datagram.Reply{Stage: datagram.StageFinal, Messages: [][]byte{codec.Encode(message)}})
	}
}

func encodeMessage(message *single.Message) []byte {
	return codec.Append(make([]byte, 0, len(message.Receipt)+messageOverheadBytes), message)
}

func (e *exchange) appendResumption(messages [][]byte, epoch uint64) [][]byte {
	if chain, _ := e.server.config.Shard.FindEpochEnd(epoch); chain != nil {
		return append(messages, codec.Encode(&single.Message{Resumption: &single.Resumption{Chain: chain}}))
	}
	return messages
}

func (e *exchange) completeNotice(reply *datagram.Reply) {
	view := e.server.config.Follower.GetView()
	epoch, height := e.GetWatch()
	if header := &view.Tip.Header; reply.Notice.ClosingHash == nil && view.Version.Committee.Document.Epoch == epoch && height == 0 {
		reply.OpenEpoch = protocol.FormatOpenEpoch(header.Network, header.Shard, epoch)
	}
	if e.needsChain {
		reply.Messages = e.appendResumption(nil, epoch)
	}
	if e.needsTariff {
		tariff, _ := view.Version.ProveTariff(view.Tip) // Without it the client uses HTTPS.
		reply.Messages = append(reply.Messages, codec.Encode(&single.Message{Tariff: tariff}))
	}
}

// sendWaiting requires the mutex.
func (e *exchange) sendWaiting() {
	reply := datagram.Reply{Stage: datagram.StageWaiting}
	if proof := e.server.config.Shard.GetStallProof(); proof != nil && !e.IsWatch() {
		reply.Messages = [][]byte{codec.Encode(&single.Message{Stall: proof})}
	}
	e.sendReply(reply)
}

// packetBuffer holds the datagrams of a usual reply.
type packetBuffer [4 * datagram.PacketBytes]byte

var packetBuffers = sync.Pool{New: func() any { return new(packetBuffer) }}

// sendReply replaces a reply that exceeds allowedBytes by a request for the token. It requires the mutex.
func (e *exchange) sendReply(reply datagram.Reply) {
	now, s := time.Now(), e.server
	isConfirmation := reply.Stage == datagram.StageWaiting && e.counter == 1 && !e.IsWatch()
	if !isConfirmation && reply.Stage != datagram.StageCredited { // The result between them has the grant.
		reply.Grant = s.issueGrant(e.session)
	}
	reply.AddressToken = s.tokens.computeToken(now, &e.id, e.path.remote)
	reply.ListSequence, reply.Time = s.config.GetListSequence(), protocol.NewTimestamp(now)
	if !e.isValidated && len(reply.Messages) > 0 {
		// A credit is about as large as its debit, and a result after a stall can bring a chain.
		isLarge := 2*(len(reply.Messages[len(reply.Messages)-1])+replyOverheadBytes) > int(e.allowedBytes)
		reply.NeedsToken = reply.Stage == datagram.StageWaiting || reply.Stage == datagram.StageDebited && isLarge
	}
	buffer := packetBuffers.Get().(*packetBuffer)
	defer packetBuffers.Put(buffer)
	packets, err := datagram.SealReply(buffer[:0], &e.replyKey, &e.id, &reply)
	if errors.Is(err, datagram.ErrTooLarge) {
		packets = datagram.FormatRejection(&e.id) // The client then uses HTTPS.
	} else if !e.isValidated && len(packets) > int(e.allowedBytes) {
		reply.Stage, reply.NeedsToken, reply.Messages, reply.Notice, reply.AccountView = datagram.StageWaiting, true, nil, nil, nil
		packets, _ = datagram.SealReply(buffer[:0], &e.replyKey, &e.id, &reply) // It has one fragment.
	}
	if e.isValidated || len(packets) <= int(e.allowedBytes) {
		e.allowedBytes -= min(int32(len(packets)), e.allowedBytes)
		e.path.sendPackets(packets)
	}
}

// Estimates of what a reply adds to its message, and of what that adds to its receipt.
const replyOverheadBytes, messageOverheadBytes = 512, 16

// expire ends the exchange if it has had no request since cutoff.
func (e *exchange) expire(cutoff time.Time) {
	e.Lock()
	defer e.Unlock()
	if !e.IsFinished() && e.receivedAt.Load() < cutoff.UnixNano() {
		e.server.exchanges.remove(e)
		e.Finish()
	}
}
