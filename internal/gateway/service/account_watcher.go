package service

import (
	"sync"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// accountWatcher wakes the feeds of the accounts that a commit has given new entries, and no others.
type accountWatcher struct {
	mutex   sync.Mutex
	signals map[protocol.Address]map[chan struct{}]struct{}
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
	return signal, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if delete(w.signals[address], signal); len(w.signals[address]) == 0 {
			delete(w.signals, address)
		}
	}
}

// handleCommit runs on the event loop. It visits each feed at most once, however many entries its account has.
func (w *accountWatcher) handleCommit(_ time.Time, results []*ledger.Result, _ *protocol.CertifiedHeader) {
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
		for signal := range w.signals[address] {
			select {
			case signal <- struct{}{}:
			default:
			}
		}
	}
}
