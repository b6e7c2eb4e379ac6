package datagramserver

import (
	"crypto/sha256"
	"sync"
	"time"

	"github.com/nalora/nalora/api/datagram"
)

// exchangeKey depends on a secret key, because anyone on the path can put a client's ID into a request with a ticket of their own.
type exchangeKey [16]byte

func computeExchangeKey(id *datagram.ExchangeID, keys *datagram.Keys) exchangeKey {
	var input [len(id) + len(keys.Request)]byte
	copy(input[copy(input[:], id[:]):], keys.Request[:])
	digest := sha256.Sum256(input[:])
	return exchangeKey(digest[:])
}

// exchangeIndex finds the unfinished exchange of a repeated request. Its mutex is taken after that of an exchange.
type exchangeIndex struct {
	mutex     sync.Mutex
	exchanges map[exchangeKey]*exchange
}

func (x *exchangeIndex) find(key exchangeKey) *exchange {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.exchanges[key]
}

// findOrAdd returns the exchange with the key of candidate, or else adds candidate and returns nil.
func (x *exchangeIndex) findOrAdd(now time.Time, candidate *exchange) *exchange {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	existing := x.exchanges[candidate.key]
	if existing == nil {
		candidate.receivedAt.Store(now.UnixNano())
		x.exchanges[candidate.key] = candidate
	}
	return existing
}

func (x *exchangeIndex) remove(finished *exchange) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	delete(x.exchanges, finished.key)
}

// expireExchanges ends the exchanges whose clients have been silent for datagram.MaxSilence.
func (x *exchangeIndex) expireExchanges(now time.Time) {
	var expired []*exchange
	cutoff := now.Add(-datagram.MaxSilence)
	x.mutex.Lock()
	for _, waiting := range x.exchanges {
		if waiting.receivedAt.Load() < cutoff.UnixNano() {
			expired = append(expired, waiting)
		}
	}
	x.mutex.Unlock()
	for _, silent := range expired {
		silent.expire(cutoff)
	}
}
