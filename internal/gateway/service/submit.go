package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/pool"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// submitOneTimeout is below the idle timeout of common HTTP clients and proxies.
const submitOneTimeout = 10 * time.Second

var errUseUncertified = fmt.Errorf("%w: it lacks the certificate of the block that used the nonce or payment key", errNotCaughtUp)

// Submit implements api.GatewayServiceHandler.
func (s *Service) Submit(ctx context.Context, request *api.SubmitRequest, stream *connect.ServerStream[api.SubmitResponse]) error {
	return s.submitTransactions(ctx, request.GetTransactions(),
		newHeartbeatStreamer(streamLifetime), func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
			return stream.Send(&api.SubmitResponse{Refusals: refusals, Results: results})
		})
}

// SubmitOne implements api.GatewayServiceHandler.
func (s *Service) SubmitOne(ctx context.Context, request *api.SubmitOneRequest) (*api.SubmitOneResponse, error) {
	response := &api.SubmitOneResponse{}
	storeResponse := func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
		if len(refusals) > 0 {
			refusals[0].Indexes = nil
			return refusals[0].BuildError()
		}
		if len(results) > 0 {
			response.ReceiptProof = results[0].GetReceiptProof()
		}
		return nil
	}
	streamer := newHeartbeatStreamer(submitOneTimeout)
	if err := s.submitTransactions(ctx, [][]byte{request.GetTransaction()}, streamer, storeResponse); err != nil {
		return nil, err
	}
	var transaction protocol.Transaction
	var proof protocol.ReceiptProof
	err := errors.Join(codec.Decode(request.GetTransaction(), &transaction), codec.Decode(response.GetReceiptProof(), &proof))
	if err != nil {
		return nil, err
	}
	response.Receipt = summarizeReceipt(&proof.Receipts[0])
	response.Result = string(lightclient.ClassifyReceipt(&transaction, &proof.Receipts[0]))
	return response, nil
}

// submission is one request to admit transactions.
type submission struct {
	*replyStream
	transactions []*protocol.Transaction // Nil where an element is refused before admission.
}

func (s *Service) submitTransactions(ctx context.Context, encoded [][]byte, streamer outcomeStreamer, sendMessage messageSender) error {
	if err := checkElementCount("transactions", len(encoded)); err != nil {
		return err
	}
	if err := s.checkFollowing(); err != nil {
		return err
	}
	client := httplimit.GetClient(ctx)
	request := &submission{replyStream: s.newReplyStream(len(encoded), sendMessage)}
	request.needsExamination, request.examine = dependsOnState, request.examineOutcomes
	request.observeRefusals = func(refusals []*api.Refusal) { client.RecordForgeries(countForgeries(refusals)) }
	request.decodeTransactions(encoded)
	if client.NeedsVerification(len(encoded)) {
		if err := request.verifyInQueue(ctx); err != nil {
			return err
		}
	}
	source := s.config.Follower.Submit(slices.Clone(request.transactions))
	defer source.Close()
	return streamer(ctx, request.replyStream, source)
}

// countForgeries counts the refusals that cost a signature check and that need no funded account.
func countForgeries(refusals []*api.Refusal) (count int) {
	for _, refusal := range refusals {
		switch refusal.GetCode() {
		case api.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE,
			api.RefusalCode_REFUSAL_CODE_WRONG_KEY,
			api.RefusalCode_REFUSAL_CODE_UNKNOWN_SENDER:
			count += len(refusal.GetIndexes())
		}
	}
	return count
}

func (r *submission) decodeTransactions(encoded [][]byte) {
	s := r.service
	r.transactions = protocol.DecodeTransactions(encoded, func(index int, err error) {
		r.refuseElement(uint32(index), newMalformedError("transaction", err))
	})
	for index, transaction := range r.transactions {
		if transaction == nil {
			continue
		}
		err := cmp.Or(transaction.Validate(s.network, len(s.config.Genesis.Shards)), s.checkShard(transaction.Sender.Shard))
		if err != nil {
			r.refuseElement(uint32(index), err)
			r.transactions[index] = nil
		}
	}
}

func (r *submission) listDecoded() (indexes []uint32) {
	for index, transaction := range r.transactions {
		if transaction != nil {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

func (r *submission) selectTransactions(indexes []uint32) []*protocol.Transaction {
	selected := make([]*protocol.Transaction, len(indexes))
	for position, index := range indexes {
		selected[position] = r.transactions[index]
	}
	return selected
}

// verifyInQueue refuses forged transactions before they can occupy the pool and its signature checks.
func (r *submission) verifyInQueue(ctx context.Context) error {
	for indexes := range slices.Chunk(r.listDecoded(), examinedPerMessage) {
		if err := r.service.signatureQueue.runWork(ctx, func() error {
			r.refuseInvalidSignatures(indexes)
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func (r *submission) refuseInvalidSignatures(indexes []uint32) {
	for _, position := range protocol.FindInvalidSignatures(r.selectTransactions(indexes)) {
		r.refuseElement(indexes[position], protocol.ErrInvalidSignature)
		r.transactions[indexes[position]] = nil
	}
}

// dependsOnState reports whether a refusal with err would tell something about the sender's account to
// someone without its key. The pool gives pool.ErrUndelivered only after it has checked the key and the signature.
func dependsOnState(err error) bool {
	return !errors.Is(err, pool.ErrFull) && !errors.Is(err, pool.ErrSenderLimit) && !errors.Is(err, pool.ErrUndelivered) &&
		!errors.Is(err, pool.ErrDiskBudget) && !errors.Is(err, protocol.ErrInvalidSignature)
}

// examineOutcomes resolves transactions that the state does not admit. A retry of executed bytes gets its
// receipt without a signature check, because its ID covers the signature. Every other response goes only to a
// transaction that the sender's key signed.
func (r *submission) examineOutcomes(ctx context.Context, outcomes []subscription.Outcome) error {
	s := r.service
	view := s.config.Follower.GetView()
	matches, causes := map[uint32]receiptstore.Match{}, map[uint32]error{}
	var unproven []uint32
	findMatch := func(reader *receiptstore.Reader, outcome subscription.Outcome) (receiptstore.Match, error) {
		return findConsumer(reader, r.transactions[outcome.Index], outcome.Err)
	}
	recordMatch := func(outcome subscription.Outcome, match receiptstore.Match, cause error) {
		if cause == nil {
			matches[outcome.Index] = match
		}
		if cause != nil || match.Receipt.TransactionID != r.transactions[outcome.Index].ID {
			unproven = append(unproven, outcome.Index)
			causes[outcome.Index] = cause
		}
	}
	if err := lookUpEach(ctx, s, view.Tip.Header.Height, outcomes, findMatch, recordMatch); err != nil {
		return err
	}
	if err := s.retryQueue.runWork(ctx, func() error {
		r.refuseInvalidSignatures(unproven)
		return nil
	}); err != nil {
		return err
	}
	unproven = slices.DeleteFunc(unproven, func(index uint32) bool { return r.isResolved[index] })
	if err := r.refuseUnproven(ctx, unproven, causes); err != nil {
		return err
	}
	maps.DeleteFunc(matches, func(index uint32, _ receiptstore.Match) bool { return r.isResolved[index] })
	return r.addMatches(ctx, view, matches)
}

// findConsumer returns the receipt that used the payment key or nonce of transaction, which was not admitted because of
// cause. Without one, it returns the reason to refuse.
func findConsumer(reader *receiptstore.Reader, transaction *protocol.Transaction, cause error) (match receiptstore.Match, err error) {
	isUsed := errors.Is(cause, ledger.ErrNonceUsed) || errors.Is(cause, ledger.ErrKeyUsed) || errors.Is(cause, pool.ErrConsumed)
	switch {
	case !transaction.PaymentKey.IsZero(): // The state holds only recent keys, so any cause can hide an older use.
		match, err = reader.FindByKey(transaction.Sender, transaction.PaymentKey, transaction.KeyPoint)
	case isUsed:
		match, err = reader.FindByNonce(transaction.Sender, transaction.Nonce)
	default:
		return match, cause
	}
	switch isAbsent := errors.Is(err, receiptstore.ErrNotFound); {
	case isUsed && isAbsent:
		return match, errUseUncertified
	case isAbsent:
		return match, cause
	case !isUsed && !errors.Is(cause, ledger.ErrStalePoint) && errors.Is(err, receiptstore.ErrIncomplete):
		return match, cause // The state has checked every key after the transaction's point.
	}
	return match, err
}

// refuseUnproven refuses the validly signed transactions at indexes that have a wrong key or another cause.
func (r *submission) refuseUnproven(ctx context.Context, indexes []uint32, causes map[uint32]error) error {
	if len(indexes) == 0 {
		return nil
	}
	isAuthorized, err := r.service.config.Follower.CheckKeys(ctx, r.selectTransactions(indexes))
	if err != nil {
		return err
	}
	for position, index := range indexes {
		if !isAuthorized[position] {
			r.refuseElement(index, ledger.ErrWrongKey)
		} else if causes[index] != nil {
			r.refuseElement(index, causes[index])
		}
	}
	return nil
}
