// Package lookup finds and proves stored receipts, in the gateway's own store and in the cold store.
package lookup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/gateway/workqueue"
	"github.com/nalora/nalora/protocol"
)

const (
	// coldWaitTimeout ends a request without heartbeats with errReadingArchive. It is below the SDK's timeout of a query.
	coldWaitTimeout = 20 * time.Second
	// ColdPageTime is the time after which a page ends with what the cold store has supplied.
	ColdPageTime = time.Second
)

var errReadingArchive = fmt.Errorf("%w: the gateway is still reading the archive", apierror.ErrPending)

// Config holds the dependencies of a Finder.
type Config struct {
	Chain    *chain.Chain
	Receipts *receiptstore.Store
	// GetTip returns the newest certified header.
	GetTip func() *protocol.CertifiedHeader
	// RetryQueue runs the lookups of transactions that the state does not admit, and of credits of the past.
	RetryQueue *workqueue.Queue
	// IsShedding reports whether a lookup in the cold store is refused instead of queued.
	IsShedding func() bool
}

// Finder runs the lookups of one gateway. It is safe for concurrent use.
type Finder struct {
	Config
	coldJobs    *coldJobs
	headerProof atomic.Pointer[cachedHeaderProof]
}

// NewFinder returns a finder, which the caller must close.
func NewFinder(config Config) *Finder {
	return &Finder{Config: config, coldJobs: newColdJobs(config.IsShedding)}
}

// Close ends the lookups that have outlived their requests. It must precede the closing of Config.Chain and Config.Receipts.
func (f *Finder) Close() { f.coldJobs.close() }

// CountAbandonedJobs returns the number of lookups in the cold store that have outlived their requests.
func (f *Finder) CountAbandonedJobs() int64 { return f.coldJobs.abandoned.GetUsage() }

// CheckFollowing returns an error while a failing disk keeps the gateway from following its shard. It can then neither
// deliver a new result nor tell that there is none.
func (f *Finder) CheckFollowing() error {
	if f.Receipts.CheckCapacity() != nil { // Its text names files.
		return apierror.ErrNotFollowing
	}
	return nil
}

// Read is a read of the receipts up to height.
type Read[Result any] struct {
	Key    any // As in coldRequest.
	Height uint64
	// Run can outlive the request, so it must not use the request's context or keep its memory. Requests can share its result.
	Run func(*receiptstore.Reader) (Result, error)
}

// RunLocal reads only the gateway's own receipts.
func (l Read[Result]) RunLocal(ctx context.Context, f *Finder, queue *workqueue.Queue) (result Result, needsColdStore bool, _ error) {
	err := queue.RunWork(ctx, func() (err error) {
		reader := f.Receipts.NewReader(l.Height)
		result, err = l.Run(reader)
		needsColdStore = reader.NeedsColdStore(err)
		return err
	})
	return result, needsColdStore, err
}

// RunCold also reads the cold store. That happens in another queue, so a slow store delays only the requests that need it.
func (l Read[Result]) RunCold(ctx context.Context, f *Finder, isBatch bool) (result Result, _ error) {
	job, err := f.coldJobs.awaitJob(ctx, coldRequest{
		key: l.Key, owner: jobOwner{httplimit.GetClient(ctx).GetSource(), isBatch}, height: l.Height,
		run: func(ctx context.Context, pause func()) (any, error) {
			return l.Run(f.Receipts.NewColdReader(ctx, l.Height, pause))
		},
	})
	if err != nil {
		return result, err
	}
	if job.height < l.Height && errors.Is(job.err, receiptstore.ErrNotFound) { // That says nothing about the later blocks.
		err := f.RetryQueue.RunWork(ctx, func() (err error) {
			result, err = l.Run(f.Receipts.NewReaderAfter(job.height, l.Height))
			return err
		})
		return result, err
	}
	result, _ = job.result.(Result)
	return result, job.err
}

// RunUnary is RunLocal and, if that does not suffice, RunCold for up to coldWaitTimeout.
func (l Read[Result]) RunUnary(ctx context.Context, f *Finder, localQueue *workqueue.Queue) (Result, error) {
	if result, needsColdStore, err := l.RunLocal(ctx, f, localQueue); !needsColdStore {
		return result, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, coldWaitTimeout, errReadingArchive)
	defer cancel()
	return l.RunCold(ctx, f, false)
}

// RejectAbsence converts the error of a lookup whose result the state proves to exist.
func RejectAbsence(err error) error {
	if errors.Is(err, receiptstore.ErrNotFound) {
		return fmt.Errorf("%w: it lacks a receipt that the account's state proves", receiptstore.ErrIncomplete)
	}
	return err
}

// ReceiptQuery selects a receipt by its payment key if that is set, or else by its nonce, or else by its ID.
type ReceiptQuery struct {
	ID           protocol.Hash
	Account      protocol.Address
	PaymentKey   protocol.PaymentKey
	Point, Nonce uint64
}

// FindMatch returns the stored receipt.
func (q *ReceiptQuery) FindMatch(reader *receiptstore.Reader) (receiptstore.Match, error) {
	switch {
	case !q.PaymentKey.IsZero():
		return reader.FindByKey(q.Account, q.PaymentKey, q.Point)
	case q.Nonce != 0:
		return reader.FindByNonce(q.Account, q.Nonce)
	}
	return reader.FindByID(q.ID)
}

// ProvenReceipt is the result of a ReceiptQuery.
type ProvenReceipt struct {
	Proof   []byte           // An encoded protocol.ReceiptProof.
	Receipt protocol.Receipt // Without Voided, which takes eight times its encoding.
}

// NewReceiptRead returns the read that proves the receipt of query.
func (f *Finder) NewReceiptRead(height uint64, query ReceiptQuery) Read[ProvenReceipt] {
	return Read[ProvenReceipt]{Key: query, Height: height, Run: func(reader *receiptstore.Reader) (proven ProvenReceipt, _ error) {
		match, err := query.FindMatch(reader)
		if err == nil {
			proven.Receipt = *match.Receipt
			proven.Receipt.Voided, proven.Receipt.Reference = nil, slices.Clone(match.Receipt.Reference) // It aliases its chunk.
			proven.Proof, err = f.ProveMatch(reader, match)
		}
		return proven, err
	}}
}
