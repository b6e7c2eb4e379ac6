package objectstore

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// maxBlockedCalls bounds the threads that an unresponsive file system can hold.
	maxBlockedCalls = 64
	// writeGracePeriod is the time for which Put waits for its write after its context has ended, so that a node that has stopped
	// no longer modifies a responsive store.
	writeGracePeriod = 2 * time.Second
)

// interruptible runs the calls of its Store on other goroutines, which own all the memory that those calls use.
type interruptible struct {
	Store
	slots chan struct{}
}

// NewInterruptible returns a Store whose methods return when their context ends, even if those of blocking do not. A system call on a
// network file system can block for ever. Put returns up to writeGracePeriod later.
func NewInterruptible(blocking Store) Store {
	return &interruptible{Store: blocking, slots: make(chan struct{}, maxBlockedCalls)}
}

func (s *interruptible) runCall(ctx context.Context, call func() error) error {
	select {
	case s.slots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	result := make(chan error, 1)
	go func() {
		result <- call()
		<-s.slots
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Put implements Store.
func (s *interruptible) Put(ctx context.Context, name string, data []byte) error {
	owned := slices.Clone(data)
	if err := ctx.Err(); err != nil {
		return err
	}
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(writeGracePeriod, cancel) })()
	err := s.runCall(extended, func() error { return s.Store.Put(ctx, name, owned) })
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return nil
}

// GetSize implements Store.
func (s *interruptible) GetSize(ctx context.Context, name string) (int64, error) {
	var size int64
	if err := s.runCall(ctx, func() (err error) {
		size, err = s.Store.GetSize(ctx, name)
		return err
	}); err != nil {
		return 0, err
	}
	return size, nil
}

var readBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// ReadAt implements Store.
func (s *interruptible) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	owned := readBufferPool.Get().(*[]byte)
	*owned = slices.Grow((*owned)[:0], len(buffer))[:len(buffer)]
	if err := s.runCall(ctx, func() error { return s.Store.ReadAt(ctx, name, *owned, offset) }); err != nil {
		return err
	}
	copy(buffer, *owned)
	readBufferPool.Put(owned)
	return nil
}

// List implements Store.
func (s *interruptible) List(ctx context.Context, prefix, startAfter string, visit func(name string)) error {
	return s.runListing(ctx, visit, func(visit func(string)) error { return s.Store.List(ctx, prefix, startAfter, visit) })
}

// ListChildren implements Store.
func (s *interruptible) ListChildren(ctx context.Context, prefix string, visit func(element string)) error {
	return s.runListing(ctx, visit, func(visit func(string)) error { return s.Store.ListChildren(ctx, prefix, visit) })
}

// runListing never calls visit after it has returned.
func (s *interruptible) runListing(ctx context.Context, visit func(string), list func(visit func(string)) error) error {
	var mutex sync.Mutex
	isAbandoned := false
	defer func() {
		mutex.Lock()
		defer mutex.Unlock()
		isAbandoned = true
	}()
	return s.runCall(ctx, func() error {
		return list(func(name string) {
			mutex.Lock()
			defer mutex.Unlock()
			if !isAbandoned {
				visit(name)
			}
		})
	})
}
