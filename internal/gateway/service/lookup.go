package service

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
)

const (
	coldQueueWidth    = 8
	coldLookupTimeout = 30 * time.Second
)

// runLookup calls lookUp in localQueue, with the gateway's own receipts up to height. If those do not suffice, it calls it again with the
// cold store too. That happens in another queue, so a slow store delays only the requests that need it.
func (s *Service) runLookup(ctx context.Context, localQueue *workQueue, height uint64, lookUp func(*receiptstore.Reader) error) error {
	needsColdStore := false
	if err := localQueue.runWork(ctx, func() error {
		reader := s.config.Receipts.NewReader(height)
		err := lookUp(reader)
		needsColdStore = reader.NeedsColdStore(err)
		return err
	}); !needsColdStore {
		return err
	}
	return s.runColdLookup(ctx, height, lookUp)
}

func (s *Service) runColdLookup(ctx context.Context, height uint64, lookUp func(*receiptstore.Reader) error) error {
	return s.coldQueue.runTask(ctx, httplimit.GetClient(ctx).SelectSource(), func(ctx context.Context, pause func()) error {
		ctx, cancel := context.WithTimeout(ctx, coldLookupTimeout)
		defer cancel()
		return lookUp(s.config.Receipts.NewColdReader(ctx, height, pause))
	})
}

// lookUpEach is runLookup in the retry queue for several elements. It passes the last result of lookUp for each to finish.
func lookUpEach[Element, Result any](
	ctx context.Context, s *Service, height uint64, elements []Element,
	lookUp func(*receiptstore.Reader, Element) (Result, error), finish func(Element, Result, error),
) error {
	var remaining []Element
	if err := s.retryQueue.runWork(ctx, func() error {
		reader := s.config.Receipts.NewReader(height)
		for _, element := range elements {
			if result, err := lookUp(reader, element); reader.NeedsColdStore(err) {
				remaining = append(remaining, element)
			} else {
				finish(element, result, err)
			}
		}
		return nil
	}); err != nil {
		return err
	}
	results, failures := make([]Result, len(remaining)), make([]error, len(remaining))
	var lookups errgroup.Group
	lookups.SetLimit(coldQueueWidth / 2)
	for index, element := range remaining {
		lookups.Go(func() error {
			failures[index] = s.runColdLookup(ctx, height, func(reader *receiptstore.Reader) (err error) {
				results[index], err = lookUp(reader, element)
				return err
			})
			return nil
		})
	}
	_ = lookups.Wait() // The errors are in failures.
	for index, element := range remaining {
		finish(element, results[index], failures[index])
	}
	return nil
}
