package submission

import (
	"context"
	"maps"
	"slices"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/lookup"
	"github.com/nalora/nalora/internal/gateway/subscription"
)

const (
	// ExaminedPerMessage bounds one turn in the retry queue, and the number of certificates in one message.
	ExaminedPerMessage = 256
	// maxMessageBytes is the charge for new results at which they are sent before the next one is built.
	maxMessageBytes = 1 << 20
)

// Options are what a transport chooses for a request.
type Options struct {
	// SendMessage gets the responses to some elements. It runs within the methods of the Request.
	SendMessage func(refusals []*api.Refusal, results []*api.ProvenReceipts) error
	// OnOutcomes, if it is set, runs on the event loop when SendOutcomes has work. It must not block.
	OnOutcomes func()
	// HasSeparateProofs gives each element its own result, because the elements belong to different clients.
	HasSeparateProofs bool
	SkipsArchive      bool
}

// elementList is the transactions or the credits of a Request.
type elementList interface {
	// describeCached returns the key of the element at index in the result cache, and its lookup, which accepts only a receipt that
	// the request is known to be entitled to.
	describeCached(index uint32) elementLookup
	// needsExamination reports whether examineOutcomes must resolve or queue an element whose wait ended with err.
	needsExamination(err error) bool
	examineOutcomes(ctx context.Context, outcomes []subscription.Outcome) error
	observeRefusals(refusals []*api.Refusal)
	stopWaiting()
}

// Request resolves each of its elements exactly once. It is not safe for concurrent use, and must be closed. The ctx of each method
// must have its httplimit.Client.
type Request struct {
	service  *Service
	options  Options
	source   *subscription.Subscription
	elements elementList

	isResolved      []bool
	unresolvedCount int
	refusals        map[error]*api.Refusal // Of the next message.
	results         []*api.ProvenReceipts
	resultBytes     int                    // The charge for results.
	unexamined      []subscription.Outcome // They wait for a lookup in the receipt store.
	cold            coldElements
	isClosed        bool
}

func (s *Service) newRequest(elementCount int, options Options) Request {
	s.drain.waitCount.Add(1)
	return Request{
		service: s, options: options, source: subscription.NewWithCallback(options.OnOutcomes),
		isResolved: make([]bool, elementCount), unresolvedCount: elementCount,
	}
}

// Close ends the wait. It withdraws no transaction.
func (r *Request) Close() {
	r.source.Close()
	r.elements.stopWaiting()
	if !r.isClosed {
		r.isClosed = true
		r.service.drain.waitCount.Add(-1)
	}
}

// IsDone reports whether every element has its response.
func (r *Request) IsDone() bool { return r.unresolvedCount == 0 }

// NeedsLookups reports whether an element needs the receipt store, for which only Advance waits.
func (r *Request) NeedsLookups() bool { return len(r.unexamined)+r.cold.startedCount > 0 }

// Ready receives a value when Advance has work.
func (r *Request) Ready() <-chan struct{} { return r.source.Ready() }

// Advance is SendOutcomes, and then runs one turn of lookups. So the new results of a request never wait for all of its retries.
func (r *Request) Advance(ctx context.Context) error {
	if err := r.SendOutcomes(ctx); err != nil {
		return err
	}
	if err := r.addColdResults(ctx); err != nil {
		return err
	}
	if group := r.unexamined[:min(len(r.unexamined), ExaminedPerMessage)]; len(group) > 0 {
		if err := r.elements.examineOutcomes(ctx, group); err != nil {
			for _, outcome := range group {
				if !r.isResolved[outcome.Index] {
					r.refuseElement(outcome.Index, err)
				}
			}
		}
		r.cold.queued = slices.DeleteFunc(r.cold.queued, func(element elementLookup) bool { return r.isResolved[element.index] })
		if r.unexamined = r.unexamined[len(group):]; len(r.unexamined) > 0 {
			r.source.Signal()
		}
	}
	r.startColdLookups(ctx)
	return r.flushResponses(ctx)
}

// SendOutcomes sends the responses that need no lookup in the receipt store.
func (r *Request) SendOutcomes(ctx context.Context) error {
	var failures []subscription.Outcome
	for outcomes := r.source.TakeOutcomes(); len(outcomes) > 0; {
		first, count := outcomes[0], 1
		if first.Block == nil {
			failures, outcomes = append(failures, first), outcomes[1:]
			continue
		}
		for count < len(outcomes) && outcomes[count].Block == first.Block {
			count++
		}
		if err := r.addReceipts(ctx, outcomes[:count]); err != nil {
			return err
		}
		httplimit.CreditResults(ctx, countPaidReceipts(outcomes[:count]))
		outcomes = outcomes[count:]
	}
	if err := r.resolveFailures(ctx, failures); err != nil {
		return err
	}
	return r.flushResponses(ctx)
}

// resolveFailures resolves outcomes without a receipt from the cache, or else refuses them or keeps them for their examination.
func (r *Request) resolveFailures(ctx context.Context, failures []subscription.Outcome) error {
	elements := make([]elementLookup, len(failures))
	for position, failure := range failures {
		elements[position] = r.elements.describeCached(failure.Index)
	}
	if _, err := r.resolveFromCache(ctx, elements); err != nil {
		return err
	}
	for _, failure := range failures {
		switch {
		case r.isResolved[failure.Index]:
		case r.elements.needsExamination(failure.Err):
			r.unexamined = append(r.unexamined, failure)
		default:
			r.refuseElement(failure.Index, failure.Err)
		}
	}
	return nil
}

// RefuseUnresolved ends the request with apierror.ErrPending for each element without a response.
func (r *Request) RefuseUnresolved(ctx context.Context) error {
	for index, isResolved := range r.isResolved {
		if !isResolved {
			r.refuseElement(uint32(index), apierror.ErrPending)
		}
	}
	return r.flushResponses(ctx)
}

func (r *Request) markResolved(index uint32) {
	r.isResolved[index] = true
	r.unresolvedCount--
}

// refuseElement responds with err. Elements that fail with the same error value share one refusal.
func (r *Request) refuseElement(index uint32, err error) {
	refusal := r.refusals[err]
	if refusal == nil {
		if r.refusals == nil {
			r.refusals = map[error]*api.Refusal{}
		}
		refusal = r.service.config.Errors.BuildRefusal(err)
		r.refusals[err] = refusal
	}
	refusal.Indexes = append(refusal.Indexes, index)
	r.markResolved(index)
}

// addResult resolves the elements of proven. If the request's budget has no room for it, the client must ask again.
func (r *Request) addResult(ctx context.Context, proven *api.ProvenReceipts) {
	byteCount := cap(proven.GetReceiptProof()) + len(proven.GetReceiptProof()) // With its encoding in the message.
	if httplimit.ChargeMemory(ctx, byteCount) != nil {
		for _, index := range proven.GetIndexes() {
			r.refuseElement(index, apierror.ErrPending)
		}
		return
	}
	for _, index := range proven.GetIndexes() {
		r.markResolved(index)
	}
	r.results, r.resultBytes = append(r.results, proven), r.resultBytes+byteCount
}

// getMaxProofElements returns the number of elements that may share one proof.
func (r *Request) getMaxProofElements() int {
	if r.options.HasSeparateProofs {
		return 1
	}
	return len(r.isResolved)
}

// addReceipts responds with the receipts of outcomes, which all name the same block.
func (r *Request) addReceipts(ctx context.Context, outcomes []subscription.Outcome) error {
	source := outcomes[0].Block
	block := lookup.BlockReferences{
		TreeSize: uint64(len(source.Receipts)), ReadNode: source.ReadNode, References: make([]lookup.Reference, len(outcomes)),
	}
	for position, outcome := range outcomes {
		block.References[position] = lookup.Reference{
			ElementIndex: outcome.Index, ReceiptIndex: uint64(outcome.ReceiptIndex), Receipt: &source.Receipts[outcome.ReceiptIndex],
		}
	}
	var err error
	if block.Header, err = r.service.config.Finder.ProveRecentHeader(source.Height); err == nil {
		return r.addReferences(ctx, block)
	}
	for _, outcome := range outcomes {
		r.refuseElement(outcome.Index, err)
	}
	return nil
}

// addReferences proves the references of block, and sends the responses whenever they fill a message.
func (r *Request) addReferences(ctx context.Context, block lookup.BlockReferences) error {
	for group := range slices.Chunk(block.References, r.getMaxProofElements()) {
		block.References = group
		if r.addResult(ctx, lookup.ProveReferences(&block)); r.resultBytes < maxMessageBytes && len(r.results) < ExaminedPerMessage {
			continue
		}
		if err := r.flushResponses(ctx); err != nil {
			return err
		}
	}
	return nil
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
func (r *Request) flushResponses(ctx context.Context) error {
	if len(r.refusals)+len(r.results) == 0 {
		return nil
	}
	refusals := slices.Collect(maps.Values(r.refusals))
	results := r.results
	resultCount := 0
	defer httplimit.RefundMemory(ctx, r.resultBytes)
	r.refusals, r.results, r.resultBytes = nil, nil, 0
	for _, refusal := range refusals {
		r.service.config.Errors.CountRefusal(refusal.GetCode(), len(refusal.GetIndexes()))
	}
	for _, result := range results {
		resultCount += len(result.GetIndexes())
	}
	r.service.results.Add(float64(resultCount))
	if len(refusals) > 0 {
		r.elements.observeRefusals(refusals)
	}
	return r.options.SendMessage(refusals, results)
}
