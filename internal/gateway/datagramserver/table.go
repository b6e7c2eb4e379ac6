package datagramserver

import (
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

// exchangeKey depends on a secret key, because anyone on the path can put a client's ID into a request with a ticket of their own.
type exchangeKey [16]byte

func computeExchangeKey(id *datagram.ExchangeID, keys *datagram.Keys) exchangeKey {
	var input [len(id) + len(keys.Request)]byte
	copy(input[copy(input[:], id[:]):], keys.Request[:])
	digest := sha256.Sum256(input[:])
	return exchangeKey(digest[:])
}

// table holds the unfinished exchanges. Its mutex is taken after that of an exchange.
type table struct {
	memory *fairshare.Pool

	mutex     sync.Mutex
	exchanges map[exchangeKey]*exchange
	watches   map[*exchange]struct{} // Those that wait for the end of the stall.
}

func newTable(capacityBytes int64) *table {
	return &table{
		memory:    fairshare.NewPool(capacityBytes, datagram.MaxSilence), // No lease of it is idle.
		exchanges: map[exchangeKey]*exchange{}, watches: map[*exchange]struct{}{},
	}
}

func (t *table) countExchanges() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.exchanges)
}

func (t *table) find(key exchangeKey) *exchange {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.exchanges[key]
}

// findOrAdd returns the exchange with the key of candidate, or else adds candidate and returns nil.
func (t *table) findOrAdd(now time.Time, candidate *exchange) *exchange {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	existing := t.exchanges[candidate.key]
	if existing == nil {
		candidate.receivedAt.Store(now.UnixNano())
		t.exchanges[candidate.key] = candidate
	}
	return existing
}

func (t *table) remove(finished *exchange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.exchanges, finished.key); finished.watch != nil {
		delete(t.watches, finished)
	}
}

func (t *table) addWatch(watch *exchange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watches[watch] = struct{}{}
}

func (t *table) takeWatches() []*exchange {
	t.mutex.Lock()
	watches := t.watches
	if len(watches) == 0 {
		t.mutex.Unlock()
		return nil
	}
	t.watches = map[*exchange]struct{}{}
	t.mutex.Unlock()
	return slices.Collect(maps.Keys(watches))
}

// expireExchanges ends the exchanges whose clients have been silent for datagram.MaxSilence.
func (t *table) expireExchanges(now time.Time) {
	var expired []*exchange
	cutoff := now.Add(-datagram.MaxSilence)
	t.mutex.Lock()
	for _, waiting := range t.exchanges {
		if waiting.receivedAt.Load() < cutoff.UnixNano() {
			expired = append(expired, waiting)
		}
	}
	t.mutex.Unlock()
	for _, silent := range expired {
		silent.expire(cutoff)
	}
}
