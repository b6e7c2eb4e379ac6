package service

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/protocol"
)

const (
	// coldWaitTimeout ends a request without heartbeats with errReadingArchive. It is below the SDK's timeout of a query.
	coldWaitTimeout = 20 * time.Second
	// coldPageTime is the time after which a page ends with what the cold store has supplied.
	coldPageTime = time.Second
)

var errReadingArchive = fmt.Errorf("%w: the gateway is still reading the archive", errPending)

// lookup is a read of the receipts up to height.
type lookup[Result any] struct {
	key    any // As in coldRequest.
	height uint64
	// read can outlive the request, so it must not use the request's context or keep its memory. Requests can share its result.
	read func(*receiptstore.Reader) (Result, error)
}

// runLocal reads only the gateway's own receipts.
func (l lookup[Result]) runLocal(ctx context.Context, s *Service, queue *workQueue) (result Result, needsColdStore bool, _ error) {
	err := queue.runWork(ctx, func() (err error) {
		reader := s.config.Receipts.NewReader(l.height)
		result, err = l.read(reader)
		needsColdStore = reader.NeedsColdStore(err)
		return err
	})
	return result, needsColdStore, err
}

// runCold also reads the cold store. That happens in another queue, so a slow store delays only the requests that need it.
func (l lookup[Result]) runCold(ctx context.Context, s *Service, isBatch bool) (result Result, _ error) {
	job, err := s.coldJobs.awaitJob(ctx, coldRequest{
		key: l.key, owner: jobOwner{httplimit.GetClient(ctx).GetSource(), isBatch}, height: l.height,
		run: func(ctx context.Context, pause func()) (any, error) {
			return l.read(s.config.Receipts.NewColdReader(ctx, l.height, pause))
		},
	})
	if err != nil {
		return result, err
	}
	if job.height < l.height && errors.Is(job.err, receiptstore.ErrNotFound) { // That says nothing about the later blocks.
		err := s.retryQueue.runWork(ctx, func() (err error) {
			result, err = l.read(s.config.Receipts.NewReaderAfter(job.height, l.height))
			return err
		})
		return result, err
	}
	result, _ = job.result.(Result)
	return result, job.err
}

// runUnary is runLocal and, if that does not suffice, runCold for up to coldWaitTimeout.
func (l lookup[Result]) runUnary(ctx context.Context, s *Service, localQueue *workQueue) (Result, error) {
	if result, needsColdStore, err := l.runLocal(ctx, s, localQueue); !needsColdStore {
		return result, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, coldWaitTimeout, errReadingArchive)
	defer cancel()
	return l.runCold(ctx, s, false)
}

// rejectAbsence converts the error of a lookup whose result the state proves to exist.
func rejectAbsence(err error) error {
	if errors.Is(err, receiptstore.ErrNotFound) {
		return fmt.Errorf("%w: it lacks a receipt that the account's state proves", receiptstore.ErrIncomplete)
	}
	return err
}

// receiptQuery selects a receipt by its payment key if that is set, or else by its nonce, or else by its ID.
type receiptQuery struct {
	id           protocol.Hash
	account      protocol.Address
	paymentKey   protocol.PaymentKey
	point, nonce uint64
}

func (q *receiptQuery) findMatch(reader *receiptstore.Reader) (receiptstore.Match, error) {
	switch {
	case !q.paymentKey.IsZero():
		return reader.FindByKey(q.account, q.paymentKey, q.point)
	case q.nonce != 0:
		return reader.FindByNonce(q.account, q.nonce)
	}
	return reader.FindByID(q.id)
}

// provenReceipt is the result of a receiptQuery.
type provenReceipt struct {
	proof   []byte           // An encoded protocol.ReceiptProof.
	receipt protocol.Receipt // Without Voided, which takes eight times its encoding.
}

func (s *Service) newReceiptLookup(height uint64, query receiptQuery) lookup[provenReceipt] {
	return lookup[provenReceipt]{key: query, height: height, read: func(reader *receiptstore.Reader) (proven provenReceipt, _ error) {
		match, err := query.findMatch(reader)
		if err == nil {
			proven.receipt = *match.Receipt
			proven.receipt.Voided, proven.receipt.Reference = nil, slices.Clone(match.Receipt.Reference) // It aliases its chunk.
			proven.proof, err = s.proveMatch(reader, match)
		}
		return proven, err
	}}
}
