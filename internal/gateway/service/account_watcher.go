package service

import (
	"sync"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

const (
	// stallTimeout is the time without a commit after which clients find a proof stale.
	stallTimeout = lightclient.DefaultMaxHeaderAge + time.Second
	// idleProofsPerCoreSecond is divided between all feeds. It takes up to about 15% of the CPU time.
	idleProofsPerCoreSecond = 1000
)

// accountWatcher wakes the feeds of the accounts that a commit has given new entries. It wakes the others only when the
// shard stalls or resumes.
type accountWatcher struct {
	coreCount  int
	stallTimer *time.Timer // It runs from a commit until the shard has stalled.

	mutex     sync.Mutex
	signals   map[protocol.Address]map[chan struct{}]struct{}
	feedCount int
}

func newAccountWatcher(coreCount int) *accountWatcher {
	w := &accountWatcher{coreCount: coreCount, signals: map[protocol.Address]map[chan struct{}]struct{}{}}
	w.stallTimer = time.AfterFunc(stallTimeout, w.wakeAllFeeds)
	w.stallTimer.Stop()
	return w
}

// computeProofInterval returns the time between the proofs of each idle feed that keeps their total rate constant.
func (w *accountWatcher) computeProofInterval() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Duration(w.feedCount) * time.Second / time.Duration(idleProofsPerCoreSecond*w.coreCount)
}

// watchAccount returns a channel that receives a value after new entries of address. The caller must call stop.
func (w *accountWatcher) watchAccount(address protocol.Address) (changed <-chan struct{}, stop func()) {
	signal := make(chan struct{}, 1)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.signals[address] == nil {
		w.signals[address] = map[chan struct{}]struct{}{}
	}
	w.signals[address][signal] = struct{}{}
	w.feedCount++
	return signal, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.feedCount--
		if delete(w.signals[address], signal); len(w.signals[address]) == 0 {
			delete(w.signals, address)
		}
	}
}

// handleCommit runs on the event loop. It visits each feed at most once, however many entries its account has.
func (w *accountWatcher) handleCommit(_ time.Time, results []*ledger.Result, _ *protocol.CertifiedHeader) {
	if wasRunning := w.stallTimer.Reset(stallTimeout); !wasRunning {
		w.wakeAllFeeds()
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.signals) == 0 {
		return
	}
	changedAccounts := map[protocol.Address]struct{}{}
	for _, result := range results {
		for index := range result.Receipts {
			if address := result.Receipts[index].Account; w.signals[address] != nil {
				changedAccounts[address] = struct{}{}
			}
		}
	}
	for address := range changedAccounts {
		wakeFeeds(w.signals[address])
	}
}

func (w *accountWatcher) wakeAllFeeds() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, signals := range w.signals {
		wakeFeeds(signals)
	}
}

func wakeFeeds(signals map[chan struct{}]struct{}) {
	for signal := range signals {
		select {
		case signal <- struct{}{}:
		default:
		}
	}
}
