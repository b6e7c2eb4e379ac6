// Package exchange is the client's side of one exchange of the package datagram. It decides when to repeat the request, and puts the
// replies in order. It performs no I/O and reads no clock.
package exchange

import (
	"crypto/rand"
	"errors"
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/sdk/failover"
)

const (
	// resultDelay is the time beyond a round trip after which a request without a reply is repeated. A gateway with slower results
	// confirms each request at once.
	resultDelay = 200 * time.Millisecond
	// fragmentDelay is the time in which the rest of a reply arrives, unless it is lost.
	fragmentDelay = 30 * time.Millisecond
	// A request that the gateway has confirmed is repeated at doubling intervals, because the push of its result can be lost. The first
	// exceeds the time to a busy shard's credit, and its reply precedes the hedge.
	minPollInterval, maxPollInterval = 800 * time.Millisecond, 2 * time.Second
	// stalledPollInterval replaces them in a proven stall. With its jitter it stays below single.StallReportInterval.
	stalledPollInterval = single.StallReportInterval * 2 / 3
	// watchPollInterval is that of a watch. With its jitter and two losses it stays below datagram.MaxSilence.
	watchPollInterval = 18 * time.Second
	// maxUnansweredCount requests in a row without a reply end the exchange.
	maxUnansweredCount = 6
	// maxPromptRepeats bounds the requests that a gateway can cause without a delay.
	maxPromptRepeats = 16
	// minReportInterval separates the stall reports that are passed on, because each repeated request gets one.
	minReportInterval = 2 * time.Second
)

// ErrTimeout means that the gateway has stopped replying, or has never replied.
var ErrTimeout = errors.New("the gateway does not reply to datagrams")

// Exchange is not safe for concurrent use.
type Exchange struct {
	grant         datagram.Grant
	id            datagram.ExchangeID
	request       datagram.Request
	assembler     *datagram.Assembler
	roundTripTime time.Duration

	sendAt          time.Time
	sentToken       datagram.AddressToken
	unansweredCount int
	promptCount     int
	pollInterval    time.Duration
	reportedAt      time.Time
	stalledUntil    time.Time // The end of the newest verified stall report.
	isPrompt        bool      // A reply has brought sendAt forward.
	isTokenDue      bool      // The next request only echoes the token that a debit has asked for.
	hasReply        bool
	isDone          bool
}

// New returns an exchange whose first request is due. roundTripTime is 0 if it is unknown.
func New(grant datagram.Grant, request datagram.Request, roundTripTime time.Duration) *Exchange {
	e := &Exchange{grant: grant, request: request, roundTripTime: roundTripTime, pollInterval: minPollInterval}
	rand.Read(e.id[:])
	e.assembler = datagram.NewAssembler(&grant.Keys.Reply, e.id)
	return e
}

// IsDone reports whether the last reply has arrived.
func (e *Exchange) IsDone() bool { return e.isDone }

// GetDeadline returns the time at which Tick has work.
func (e *Exchange) GetDeadline() time.Time { return e.sendAt }

// Tick returns the datagram to send, or nil if none is due. An error ends the exchange.
func (e *Exchange) Tick(now time.Time) ([]byte, error) {
	if e.isDone || now.Before(e.sendAt) {
		return nil, nil
	}
	if e.unansweredCount == maxUnansweredCount {
		return nil, ErrTimeout
	}
	timeout := e.roundTripTime + resultDelay
	if e.hasReply && !e.isPrompt && (!e.stalledUntil.IsZero() || e.request.Watch != nil) {
		// A gateway that is pushing the results of a stall reads late, and quick repetitions would multiply its backlog.
		timeout = e.roundTripTime + failover.AddJitter(maxPollInterval)
	} else if e.unansweredCount > 0 {
		timeout = e.roundTripTime + failover.AddJitter(min(resultDelay<<(e.unansweredCount-1), maxPollInterval))
	}
	if e.isPrompt {
		e.promptCount++
	}
	if e.isTokenDue { // A gateway does not reply to it.
		timeout, e.isTokenDue = e.roundTripTime+failover.AddJitter(minPollInterval), false
	}
	e.sendAt, e.sentToken, e.isPrompt = now.Add(timeout), e.request.AddressToken, false
	e.unansweredCount++
	e.request.Counter++
	return datagram.SealRequest(&e.grant, &e.id, &e.request)
}

// RecordStall spaces the requests until expiresAt, because the caller has verified a stall report of epoch.
func (e *Exchange) RecordStall(now time.Time, epoch uint64, expiresAt time.Time) {
	if e.stalledUntil = expiresAt; e.request.NextEpoch != epoch+1 { // The gateway then sends the epoch's end with the result.
		e.request.NextEpoch, e.sendAt = epoch+1, now
	} else if e.unansweredCount == 0 && !e.isPrompt {
		e.schedulePoll(now)
	}
}

func (e *Exchange) schedulePoll(now time.Time) {
	interval := e.pollInterval
	if e.request.Watch != nil {
		interval = watchPollInterval
	} else if !e.request.HasResult {
		interval = max(interval, min(stalledPollInterval, e.stalledUntil.Sub(now)/2))
	}
	e.sendAt, e.isPrompt = now.Add(e.roundTripTime+failover.AddJitter(interval)), false
}

// HandlePacket returns the authentic reply that packet completes, or nil. It removes the messages that are repeated or out of order.
// Only datagram.ErrRejected is an error, and only before the first reply, because it is not authenticated.
func (e *Exchange) HandlePacket(now time.Time, packet []byte) (*datagram.Reply, error) {
	reply, err := e.assembler.AddPacket(packet)
	switch {
	case e.isDone || errors.Is(err, datagram.ErrInvalid) || err != nil && e.hasReply:
		return nil, nil //nolint:nilnil // The datagram is ignored.
	case err != nil:
		return nil, err
	case reply == nil:
		e.sendBy(now.Add(fragmentDelay + e.roundTripTime/4))
		return nil, nil //nolint:nilnil // Fragments are missing.
	}
	e.hasReply, e.unansweredCount, e.request.AddressToken = true, 0, reply.AddressToken
	isIncomplete := e.filterMessages(now, reply)
	e.schedulePoll(now)
	e.pollInterval = min(2*e.pollInterval, maxPollInterval)
	needsToken := reply.NeedsToken && reply.AddressToken != e.sentToken
	if e.isTokenDue = needsToken && reply.Stage == datagram.StageDebited; isIncomplete || needsToken {
		e.sendBy(now)
	} else if reply.NeedsToken && e.request.HasResult { // The echo of the token is lost, or has crossed this reply.
		e.sendBy(now.Add(e.roundTripTime + resultDelay))
	}
	return reply, nil
}

// sendBy brings the next request forward, unless the gateway has done that too often.
func (e *Exchange) sendBy(deadline time.Time) {
	if deadline.Before(e.sendAt) && e.promptCount < maxPromptRepeats {
		e.sendAt, e.isPrompt = deadline, true
	}
}

// filterMessages reports whether reply shows that an earlier one is lost.
func (e *Exchange) filterMessages(now time.Time, reply *datagram.Reply) (isIncomplete bool) {
	switch hasResult := e.request.HasResult; {
	case reply.Stage == datagram.StageFinal, reply.Stage == datagram.StageCredited && hasResult:
		e.isDone = true
	case reply.Stage == datagram.StageDebited && !hasResult:
		e.request.HasResult, e.stalledUntil, e.pollInterval = true, time.Time{}, minPollInterval
	case reply.Stage == datagram.StageWaiting && !hasResult && len(reply.Messages) > 0 && now.Sub(e.reportedAt) >= minReportInterval:
		e.reportedAt = now
	default:
		reply.Messages = nil
		return reply.Stage == datagram.StageCredited
	}
	return false
}
