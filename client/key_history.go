package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/internal/sdk/keyindex"
	"github.com/nalora/nalora/protocol"
)

// keyRefreshInterval is the least time before a refresh of an account's index for which no call waits. A point stays usable for
// protocol.MaxRecentKeys payments of its shard, which take several seconds at any rate.
const keyRefreshInterval = 250 * time.Millisecond

// awaitedRefreshInterval is the least time between the starts of two refreshes, so that concurrent calls share one.
const awaitedRefreshInterval = 10 * time.Millisecond

// A count from minBusyKeyCount on is read again after busyCountLifetime. Fewer keys take about a second at 2 Mbit/s.
const minBusyKeyCount, busyCountLifetime = 1 << 14, time.Second

// maxIndexRepairs exceeds the number of an index's files, so only a disk that keeps failing reaches it.
const maxIndexRepairs = 10

// keyRefresh is one update of the index.
type keyRefresh struct {
	done chan struct{}
	err  error // Valid once done is closed.
}

// keyHistory is what an Account knows about its used payment keys. Generated keys need only their count, so
// the index is opened when the caller first names a key.
type keyHistory struct {
	mutex         sync.Mutex
	count         uint64 // The highest verified key count, if hasCount.
	hasCount      bool
	countAt       time.Time
	generatedKeys map[string]uint64 // The count before each was generated, until its first use.

	index       *keyIndex
	requests    chan *keyRefresh // Holds nextRefresh.
	nextRefresh *keyRefresh      // Requested and not started, or nil.
	isAwaited   chan struct{}    // Holds an element if a call waits for nextRefresh.
	loaded      chan struct{}    // Closed after the first successful refresh.
}

// recordCount records a count that was current at validAt, which is zero if that is unknown.
func (h *keyHistory) recordCount(count uint64, validAt time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.count, h.hasCount = max(h.count, count), true; validAt.After(h.countAt) {
		h.countAt = validAt
	}
}

// isCountOutdated reports whether other hosts may have made the count stale, and a download of the keys would then take long.
func (h *keyHistory) isCountOutdated() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.count >= minBusyKeyCount && time.Since(h.countAt).Abs() > busyCountLifetime
}

// awaitKeyCount reads the key count unless a point from it will probably do. Concurrent calls share the read.
func (a *Account) awaitKeyCount(ctx context.Context) error {
	if _, hasCount := a.keys.getCount(); hasCount && !a.keys.isCountOutdated() {
		return nil
	}
	if a.countSlot.Acquire(ctx, 1) != nil {
		return fmt.Errorf("read the account's key count: %w", context.Cause(ctx))
	}
	defer a.countSlot.Release(1)
	if _, hasCount := a.keys.getCount(); !hasCount {
		if err := a.readWithToken(func() error { return a.readSigningState(ctx) }); err != nil {
			return fmt.Errorf("read the account's key count: %w", err)
		}
	}
	if a.keys.isCountOutdated() {
		return a.RefreshKeyCount(ctx)
	}
	return nil
}

func (h *keyHistory) getCount() (count uint64, hasCount bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.count, h.hasCount
}

func (h *keyHistory) takeGeneratedKey(key string) (point uint64, isGenerated bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	point, isGenerated = h.generatedKeys[key]
	delete(h.generatedKeys, key)
	return point, isGenerated
}

// RefreshKeyCount reads the account's state, so that the next GenerateKey needs none of its history even if other hosts have paid
// since this one last did.
func (a *Account) RefreshKeyCount(ctx context.Context) error {
	if _, err := acceptStale(a.GetBalance(ctx)); err != nil {
		return fmt.Errorf("read the account's key count: %w", err)
	}
	return nil
}

// GenerateKey returns a random key for a payment that has no name of its own. Store or show it before paying, so
// that the payment can be repeated. Its first use through this Account needs none of the account's history.
func (a *Account) GenerateKey(ctx context.Context) (string, error) {
	h := &a.keys
	a.loadSigningState()
	if err := a.awaitKeyCount(ctx); err != nil {
		return "", err
	}
	key := rand.Text()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.generatedKeys == nil {
		h.generatedKeys = map[string]uint64{}
	}
	h.generatedKeys[key] = h.count // The key did not exist when that count was certified.
	return key, nil
}

// recordKeyReceipt keeps the account's points from going stale behind its own payments. receipt may be nil.
func (a *Account) recordKeyReceipt(receipt *protocol.Receipt) {
	if receipt == nil || receipt.PaymentKey.IsZero() {
		return
	}
	h := &a.keys
	h.recordCount(receipt.GetKeyNumber(), receipt.Time.Time())
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.index != nil {
		h.index.recordReceipt(receipt)
		h.requestRefresh()
	}
}

// requestRefresh returns a refresh that has not started. It requires the mutex and an open index.
func (h *keyHistory) requestRefresh() *keyRefresh {
	if h.nextRefresh == nil {
		h.nextRefresh = &keyRefresh{done: make(chan struct{})}
		h.requests <- h.nextRefresh
	}
	return h.nextRefresh
}

// runRefreshes serves requests until the client is closed. A refresh outlasts the call that requested it, so a
// long history arrives although each payment gives up earlier.
func (a *Account) runRefreshes() {
	h, ctx, isLoaded := &a.keys, a.client.ctx, false
	defer h.index.close()
	for {
		select {
		case <-ctx.Done():
			return
		case refresh := <-h.requests:
			h.mutex.Lock()
			h.nextRefresh = nil
			if len(h.isAwaited) > 0 {
				<-h.isAwaited
			}
			h.mutex.Unlock()
			startedAt := time.Now()
			err := a.readWithToken(func() error { return h.index.refresh(ctx, a) })
			if err == nil && !isLoaded {
				isLoaded = true
				close(h.loaded)
			}
			refresh.err = err
			close(refresh.done)
			if err != nil {
				failover.Sleep(ctx, keyRefreshInterval)
				continue
			}
			select {
			case <-ctx.Done():
			case <-h.isAwaited:
				failover.Sleep(ctx, awaitedRefreshInterval-time.Since(startedAt))
			case <-time.After(keyRefreshInterval):
			}
		}
	}
}

// awaitKeys waits for a refresh that starts after the call. Unless needsCurrent, any successful one is enough.
func (a *Account) awaitKeys(ctx context.Context, needsCurrent bool) (err error) {
	h := &a.keys
	h.mutex.Lock()
	if h.index == nil {
		h.index, h.requests, h.loaded = a.client.openKeyIndex(a.config.Address), make(chan *keyRefresh, 1), make(chan struct{})
		h.isAwaited = make(chan struct{}, 1)
		a.client.startWorker(a.runRefreshes)
	}
	loaded := h.loaded
	if needsCurrent {
		loaded = nil
	}
	select {
	case <-loaded:
		h.mutex.Unlock()
		return nil
	default:
	}
	refresh := h.requestRefresh()
	if needsCurrent && len(h.isAwaited) == 0 {
		h.isAwaited <- struct{}{}
	}
	h.mutex.Unlock()
	select {
	case <-loaded:
	case <-refresh.done:
		err = refresh.err
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-a.client.ctx.Done():
		err = ErrClosed
	}
	if err != nil {
		return fmt.Errorf("read the payment keys of %s: %w", a.config.Address, err)
	}
	return nil
}

// SyncKeys brings the index of the account's payment keys up to date. Payments do that by themselves, so a
// call only spares the first one the wait.
func (a *Account) SyncKeys(ctx context.Context) error { return a.awaitKeys(ctx, true) }

// findIndexedKey looks key up in the loaded index. It waits for the repair of each damaged file that it meets.
func (a *Account) findIndexedKey(ctx context.Context, key protocol.PaymentKey) (point uint64, isUsed bool, err error) {
	for repairCount := 0; ; repairCount++ {
		point, isUsed, err = a.keys.index.findPoint(key)
		if !errors.Is(err, keyindex.ErrDamaged) || repairCount == maxIndexRepairs {
			return point, isUsed, err
		}
		if err := a.SyncKeys(ctx); err != nil {
			return 0, false, err
		}
	}
}

// findPoint returns the highest count of the account's first keys that is verified not to include key.
func (a *Account) findPoint(ctx context.Context, key protocol.PaymentKey) (point uint64, isUsed bool, err error) {
	if err := a.awaitKeys(ctx, false); err != nil {
		return 0, false, err
	}
	if point, isUsed, err = a.findIndexedKey(ctx, key); isUsed {
		point = 0
	}
	return point, isUsed, err
}

// ListUsedKeys reports for each of keys whether the account has used it, as of a verified state that the call reads.
func (a *Account) ListUsedKeys(ctx context.Context, keys []string) ([]bool, error) {
	if err := a.SyncKeys(ctx); err != nil {
		return nil, err
	}
	return a.ListIndexedKeys(ctx, keys)
}

// ListIndexedKeys is ListUsedKeys as of a verified state that is no older than that of the last SyncKeys, for a caller with several lists.
func (a *Account) ListIndexedKeys(ctx context.Context, keys []string) ([]bool, error) {
	if err := a.awaitKeys(ctx, false); err != nil {
		return nil, err
	}
	areUsed := make([]bool, len(keys))
	for index, key := range keys {
		paymentKey, err := protocol.HashPaymentKey(a.config.Address, key)
		if err == nil {
			_, areUsed[index], err = a.findIndexedKey(ctx, paymentKey)
		}
		if err != nil {
			return nil, err
		}
	}
	return areUsed, nil
}
