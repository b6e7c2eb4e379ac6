package datagramserver

import (
	"cmp"
	"math"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/gateway/submission"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// busyReadInterval bounds the time between two reads while a socket gets over receiveCount/2 datagrams per submission.CadenceInterval.
	busyReadInterval = 2 * time.Millisecond
	// receiveCount is the number of datagrams that one turn reads from a socket.
	receiveCount = 64
	// turnStarts is the number of requests that one idle processor admits. Their work is twice what it admits of HTTP.
	turnStarts = 64
	// maxLaggingRefusals bounds the refusals of a turn that leaves datagrams unread. Eight of them cost as much as a payment.
	maxLaggingRefusals = turnStarts / 2
	// floodingCount is the backlog of one source from which its datagrams are not decrypted, unless it can pay for their refusal.
	floodingCount = 256
	// A refused client is asked to wait one second for each request that is refused per started one, within these bounds.
	minRetryDelay, maxRetryDelay = 500 * time.Millisecond, 10 * time.Second
)

// reader polls some of the sockets, and starts their requests as fast as the process completes them.
type reader struct {
	server  *Server
	index   int
	sockets []*socket
	poller  *poller
	buffers *receiveBuffers
	backlog *backlog
	// releaseAccepts is set from a refusal until the reader has no work.
	releaseAccepts func()

	// The counts of datagrams per socket, of started requests and of refused ones. The first decays in
	// submission.CadenceInterval, and the others in one second.
	receivedCount, startedCount, refusedCount float64
	countedAt                                 time.Time
	meanTurnDuration                          time.Duration
}

func (r *reader) run() {
	defer r.endOverload()
	for s := r.server; s.ctx.Err() == nil; {
		startedAt := time.Now()
		hasUnread, requestCount, hasExcess := r.receiveRequests(startedAt), 0, false
		if hasUnread || r.backlog.countArrivals() > 0 {
			s.config.Limiter.WaitForIdleProcessor(s.ctx, r.index)
			requestCount = r.startRequests(hasUnread)
			hasExcess = r.refuseExcess(time.Since(startedAt), hasUnread)
		}
		isBusy := hasUnread || hasExcess || r.backlog.countArrivals() > 0
		if !isBusy {
			r.endOverload()
		}
		switch delay := s.config.Submissions.Cadence.RecordRequests(time.Now(), requestCount); {
		case isBusy:
		case r.receivedCount > receiveCount/2:
			failover.Sleep(s.ctx, min(cmp.Or(delay, busyReadInterval), busyReadInterval))
		case delay > 0:
			failover.Sleep(s.ctx, delay)
		case r.poller.waitForPacket(r.sockets) != nil:
			failover.Sleep(s.ctx, busyReadInterval)
		}
	}
}

func (r *reader) endOverload() {
	if r.releaseAccepts != nil {
		r.releaseAccepts()
		r.releaseAccepts = nil
	}
}

// receiveRequests moves the authentic requests to the backlog.
func (r *reader) receiveRequests(now time.Time) (hasUnread bool) {
	maxCount := 0
	for _, socket := range r.sockets {
		maxCount = max(maxCount, socket.receivePackets(r.buffers, func(packet []byte, from path) { r.handlePacket(now, packet, from) }))
	}
	elapsed := now.Sub(r.countedAt)
	decay := math.Exp(-elapsed.Seconds())
	r.receivedCount = r.receivedCount*math.Exp(-float64(elapsed)/float64(submission.CadenceInterval)) + float64(maxCount)
	r.startedCount, r.refusedCount, r.countedAt = r.startedCount*decay, r.refusedCount*decay, now
	return maxCount == receiveCount
}

// refuseExcess keeps the requests that further turns can start within maxWait. If hasUnread, the reader cannot respond to all requests
// anyway, so it drops most of the excess.
func (r *reader) refuseExcess(turnDuration time.Duration, hasUnread bool) (hasExcess bool) {
	r.meanTurnDuration += (min(turnDuration, maxWait) - r.meanTurnDuration) / 4
	now, keptCount := time.Now(), min(maxBacklogCount, int(turnStarts*maxWait/max(1, r.meanTurnDuration)))
	var refusal []byte
	refusedCount := 0
	for excess := r.backlog.takeExcess(now, keptCount); excess != nil; excess = r.backlog.takeExcess(now, keptCount) {
		if hasExcess = true; hasUnread && refusedCount >= maxLaggingRefusals || !excess.client.TryChargeRefusal() {
			r.server.droppedCount.Inc()
			continue
		}
		if refusal == nil {
			refusal = r.encodeRefusal()
		}
		if r.releaseAccepts == nil && excess.flow.source.IsEarned { // A flood that pays no fees must not slow HTTPS.
			r.releaseAccepts = r.server.config.Limiter.LimitAccepts()
		}
		r.refusedCount++
		refusedCount++
		r.server.refuseArrival(now, excess, refusal)
	}
	return hasExcess
}

func (r *reader) encodeRefusal() []byte {
	delay := min(max(time.Duration(r.refusedCount/(r.startedCount+1)*float64(time.Second)), minRetryDelay), maxRetryDelay)
	return encodeOverload("the gateway has no CPU time left for this address", delay)
}

func encodeOverload(text string, retryDelay time.Duration) []byte {
	return codec.Encode(&single.Message{Refusal: &single.Refusal{
		CodeNumber: uint64(api.RefusalCode_REFUSAL_CODE_OVERLOADED), Text: text, RetryAfterMillis: uint64(retryDelay.Milliseconds()),
	}})
}

// startRequests handles up to turnStarts new requests. A repeated one counts as a quarter. If hasUnread, it serves each source
// only about once, because the kernel would drop every source's datagrams while a flooding one is served.
func (r *reader) startRequests(hasUnread bool) (handledCount int) {
	now, limit := time.Now(), turnStarts
	if hasUnread {
		limit = min(limit, len(r.backlog.flows))
	}
	for remaining := float64(limit); remaining > 0 && r.backlog.countArrivals() > 0; handledCount++ {
		if r.server.startArrival(now, r.backlog.takeNext()) {
			remaining--
			r.startedCount++
		} else {
			remaining -= 0.25
		}
	}
	return handledCount
}

// handlePacket adds packet to the backlog if it is an authentic request, and no replay. It overwrites packet.
func (r *reader) handlePacket(now time.Time, packet []byte, from path) {
	s := r.server
	if datagram.HasQueryType(packet) {
		s.enqueueQuery(now, packet, from)
		return
	}
	sealed, err := datagram.ParseRequest(packet)
	if err != nil {
		s.invalidCount.Inc()
		return
	}
	keys, session, err := s.config.Keyring.OpenTicket(now, sealed.Ticket)
	if err != nil {
		s.rejectPacket(now, &sealed.ID, from)
		return
	}
	client := s.config.Limiter.FindDatagramClient(session.Origin)
	source := client.SelectDatagramSource()
	if r.backlog.countSourceArrivals(source) >= floodingCount && !client.CanChargeRefusal() {
		s.droppedCount.Inc()
		return
	}
	tag := [tagBytes]byte(packet[len(packet)-tagBytes:])
	switch request, err := sealed.Open(&keys.Request); {
	case err != nil:
		s.rejectPacket(now, &sealed.ID, from)
	case s.replays.recordTag(tag):
		s.invalidCount.Inc()
	default:
		added := &arrival{Request: request, id: sealed.ID, keys: keys, session: session, client: client, from: from}
		r.backlog.addArrival(now, source, added)
	}
}

func (s *Server) rejectPacket(now time.Time, id *datagram.ExchangeID, from path) {
	if s.invalidCount.Inc(); s.rejections.AllowN(now, 1) {
		from.sendPackets(datagram.FormatRejection(id))
	}
}

// startArrival reports whether next has started an exchange, instead of repeating the request of one.
func (s *Server) startArrival(now time.Time, next *arrival) (isNew bool) {
	candidate := &exchange{
		server: s, key: computeExchangeKey(&next.id, &next.keys), id: next.id, replyKey: next.keys.Reply, session: next.session,
	}
	if s.decideRedirect(next.Request) {
		s.refuseArrival(now, next, lagRefusal)
		return false
	}
	if next.Account != nil {
		s.newCount.Inc()
		candidate.acceptRequest(now, next.from, next.Request)
		s.startRead(accountRead{candidate, next.Account, next.client})
		return true
	}
	candidate.Lock()
	defer candidate.Unlock()
	// The answer to an exchange's last reply, such as an echoed token, can arrive before that exchange has left the table.
	for existing := s.exchanges.findOrAdd(now, candidate); existing != nil; existing = s.exchanges.findOrAdd(now, candidate) {
		if existing.handleRepeat(now, next.from, next.Request) {
			return false
		}
	}
	s.newCount.Inc()
	candidate.acceptRequest(now, next.from, next.Request)
	candidate.start(next.client, next.Request)
	return true
}

var lagRefusal = encodeOverload("the gateway lags behind its shard", minRetryDelay)

// decideRedirect reports whether the client of the new request should first try another gateway. A transfer is redirected only once,
// so a fast clock costs it one round trip. Few are if the other gateways lag too.
func (s *Server) decideRedirect(request *datagram.Request) bool {
	if request.Transfer == nil || request.Counter > 1 {
		return false
	}
	s.deferredShare.addSample(request.IsDeferred)
	return !request.IsDeferred && !s.deferredShare.exceeds(maxDeferredShare) && s.config.IsLagging() &&
		s.config.Shard.GetStallProof() == nil
}

// refuseArrival sends the encoded single.Message refusal. A repeated request gets its usual reply instead, which costs no more.
func (s *Server) refuseArrival(now time.Time, excess *arrival, refusal []byte) {
	existing := s.exchanges.find(computeExchangeKey(&excess.id, &excess.keys))
	if existing != nil && existing.handleRepeat(now, excess.from, excess.Request) {
		return
	}
	s.refusedCount.Inc()
	buffer := packetBuffers.Get().(*packetBuffer)
	defer packetBuffers.Put(buffer)
	packet, _ := datagram.SealReply(buffer[:0], &excess.keys.Reply, &excess.id, &datagram.Reply{ // It is shorter than its request.
		Stage: datagram.StageFinal, ListSequence: s.config.GetListSequence(), Time: protocol.NewTimestamp(now), Messages: [][]byte{refusal},
	})
	excess.from.sendPackets(packet)
}
