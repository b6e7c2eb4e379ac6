package service

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/subscription"
)

const (
	// streamLifetime ends a wait for results with errPending, so that no stream holds memory for ever.
	streamLifetime = time.Minute
	// examinedPerMessage bounds one turn in the retry queue, and the number of certificates in one message.
	examinedPerMessage = 256
	// maxMessageBytes is the charge for new results at which they are sent before the next one is built.
	maxMessageBytes = 1 << 20
)

// messageSender sends one message, which is a heartbeat if both lists are empty.
type messageSender func(refusals []*api.Refusal, results []*api.ProvenReceipts) error

// outcomeStreamer waits for the outcomes of source, and responds to the elements of reply.
type outcomeStreamer func(ctx context.Context, reply *replyStream, source *subscription.Subscription) error

// newHeartbeatStreamer returns the outcomeStreamer of an RPC.
func newHeartbeatStreamer(lifetime time.Duration, skipsArchive bool) outcomeStreamer {
	return func(ctx context.Context, reply *replyStream, source *subscription.Subscription) error {
		reply.skipsArchive = skipsArchive
		return reply.streamOutcomes(ctx, source, lifetime)
	}
}

// replyStream resolves each element of one Submit or WatchCredits request exactly once.
type replyStream struct {
	service     *Service
	sendMessage messageSender
	// needsExamination reports whether examine must resolve or queue an element whose wait ended with err.
	needsExamination func(err error) bool
	examine          func(ctx context.Context, outcomes []subscription.Outcome) error
	// hasSeparateProofs gives each element its own result, because the elements belong to different clients.
	hasSeparateProofs bool
	skipsArchive      bool

	isResolved      []bool
	unresolvedCount int
	refusals        map[error]*api.Refusal // Of the next message.
	results         []*api.ProvenReceipts
	resultBytes     int // The charge for results.
	cold            coldElements
	observeRefusals func([]*api.Refusal)
}

func (s *Service) newReplyStream(elementCount int, sendMessage messageSender) *replyStream {
	return &replyStream{service: s, sendMessage: sendMessage, isResolved: make([]bool, elementCount), unresolvedCount: elementCount}
}

func (r *replyStream) markResolved(index uint32) {
	r.isResolved[index] = true
	r.unresolvedCount--
}

// refuseElement responds with err. Elements that fail with the same error value share one refusal.
func (r *replyStream) refuseElement(index uint32, err error) {
	refusal := r.refusals[err]
	if refusal == nil {
		if r.refusals == nil {
			r.refusals = map[error]*api.Refusal{}
		}
		refusal = r.service.buildRefusal(err)
		r.refusals[err] = refusal
	}
	refusal.Indexes = append(refusal.Indexes, index)
	r.markResolved(index)
}

// addResult resolves the elements of proven. If the request's budget has no room for it, the client must ask again.
func (r *replyStream) addResult(ctx context.Context, proven *api.ProvenReceipts) {
	byteCount := cap(proven.GetReceiptProof()) + len(proven.GetReceiptProof()) // With its encoding in the message.
	if httplimit.ChargeMemory(ctx, byteCount) != nil {
		for _, index := range proven.GetIndexes() {
			r.refuseElement(index, errPending)
		}
		return
	}
	for _, index := range proven.GetIndexes() {
		r.markResolved(index)
	}
	r.results, r.resultBytes = append(r.results, proven), r.resultBytes+byteCount
}

// getMaxProofElements returns the number of elements that may share one proof.
func (r *replyStream) getMaxProofElements() int {
	if r.hasSeparateProofs {
		return 1
	}
	return len(r.isResolved)
}

// addReceipts responds with the receipts of outcomes, which all name the same block.
func (r *replyStream) addReceipts(ctx context.Context, outcomes []subscription.Outcome) {
	source := outcomes[0].Block
	block := blockReferences{
		treeSize:   uint64(len(source.Receipts)),
		readNode:   source.ReadNode,
		references: make([]receiptReference, len(outcomes)),
	}
	for position, outcome := range outcomes {
		block.references[position] = receiptReference{
			elementIndex: outcome.Index,
			receiptIndex: uint64(outcome.ReceiptIndex),
			receipt:      &source.Receipts[outcome.ReceiptIndex],
		}
	}
	var err error
	if block.header, err = r.service.proveRecentHeader(source.Height); err == nil {
		r.addResult(ctx, proveReferences(&block))
		return
	}
	for _, outcome := range outcomes {
		r.refuseElement(outcome.Index, err)
	}
}

// countPaidReceipts leaves out repeated receipts, so one fee earns one client one result, however many requests wait for it.
func countPaidReceipts(outcomes []subscription.Outcome) (count int) {
	for index := range outcomes {
		if !outcomes[index].IsRepeated {
			count++
		}
	}
	return count
}

// flushResponses sends the responses since the last call, if there are any.
func (r *replyStream) flushResponses(ctx context.Context) error {
	if len(r.refusals)+len(r.results) == 0 {
		return nil
	}
	refusals := slices.Collect(maps.Values(r.refusals))
	results := r.results
	resultCount := 0
	defer httplimit.RefundMemory(ctx, r.resultBytes)
	r.refusals, r.results, r.resultBytes = nil, nil, 0
	for _, refusal := range refusals {
		r.service.metrics.countRefusal(refusal.GetCode(), len(refusal.GetIndexes()))
	}
	for _, result := range results {
		resultCount += len(result.GetIndexes())
	}
	r.service.metrics.receipts.Add(float64(resultCount))
	if r.observeRefusals != nil && len(refusals) > 0 {
		r.observeRefusals(refusals)
	}
	return r.sendMessage(refusals, results)
}

func (r *replyStream) sendOutcomes(ctx context.Context, outcomes []subscription.Outcome) error {
	var examined []subscription.Outcome
	for len(outcomes) > 0 {
		first, count := outcomes[0], 1
		switch {
		case first.Block != nil:
			for count < len(outcomes) && outcomes[count].Block == first.Block {
				count++
			}
			for group := range slices.Chunk(outcomes[:count], r.getMaxProofElements()) {
				if r.addReceipts(ctx, group); r.resultBytes < maxMessageBytes {
					continue
				}
				if err := r.flushResponses(ctx); err != nil {
					return err
				}
			}
			httplimit.CreditResults(ctx, countPaidReceipts(outcomes[:count]))
		case r.needsExamination(first.Err):
			examined = append(examined, first)
		default:
			r.refuseElement(first.Index, first.Err)
		}
		outcomes = outcomes[count:]
	}
	err := r.flushResponses(ctx)
	var examineErr error
	for group := range slices.Chunk(examined, examinedPerMessage) {
		if err != nil {
			break
		}
		if examineErr == nil {
			examineErr = r.examine(ctx, group)
		}
		for _, outcome := range group {
			if examineErr != nil && !r.isResolved[outcome.Index] {
				r.refuseElement(outcome.Index, examineErr)
			}
		}
		r.cold.queued = slices.DeleteFunc(r.cold.queued, func(element elementLookup) bool { return r.isResolved[element.index] })
		r.startColdLookups(ctx)
		err = r.flushResponses(ctx)
	}
	return err
}

// streamOutcomes sends responses until every element has one. After lifetime it refuses the rest as pending.
func (r *replyStream) streamOutcomes(ctx context.Context, source *subscription.Subscription, lifetime time.Duration) error {
	err, deadline := r.flushResponses(ctx), time.Now().Add(lifetime)
	heartbeat := time.NewTimer(api.HeartbeatInterval)
	defer heartbeat.Stop()
	for err == nil && r.unresolvedCount > 0 && time.Now().Before(deadline) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-source.Ready():
			err = r.sendOutcomes(ctx, source.TakeOutcomes())
		case result := <-r.cold.results:
			err = r.sendColdResult(ctx, result)
		case <-heartbeat.C:
			if err = chargeMessage(ctx, 0); err == nil {
				err = r.sendMessage(nil, nil)
			}
		}
		heartbeat.Reset(api.HeartbeatInterval)
	}
	if err != nil {
		return err
	}
	return r.refuseUnresolved(ctx)
}

func (r *replyStream) refuseUnresolved(ctx context.Context) error {
	for index, isResolved := range r.isResolved {
		if !isResolved {
			r.refuseElement(uint32(index), errPending)
		}
	}
	return r.flushResponses(ctx)
}
