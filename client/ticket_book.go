//go:build !js

package client

import (
	"slices"
	"sync"
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	maxStoredTickets = 64
	maxURLBytes      = 2048
)

// datagramBackoffs are the times for which a gateway gets no datagrams after its first, second and later failures in a row. One failure
// can be a loss, and a network that blocks UDP costs each attempt a timeout.
var datagramBackoffs = [...]time.Duration{time.Minute, time.Hour, 24 * time.Hour}

var tagTickets = codec.Tag{Domain: "UT", Version: 1}

// ticketRecord is what a client knows about the datagrams of one gateway.
type ticketRecord struct {
	url             string
	grant           datagram.Grant
	issuedAt        protocol.Timestamp // By the local clock. It is zero without a grant.
	handshakeAt     protocol.Timestamp // When an HTTPS response brought grant, or the one that it renews. By the local clock.
	roundTripMicros uint64
	failureCount    uint8
	failedAt        protocol.Timestamp
	isRejected      bool // It is not stored.
}

func (r *ticketRecord) Code(c *codec.Codec) {
	c.String(&r.url, maxURLBytes)
	r.grant.Code(c)
	r.issuedAt.Code(c)
	r.handshakeAt.Code(c)
	c.Varint(&r.roundTripMicros)
	c.Uint8(&r.failureCount)
	r.failedAt.Code(c)
}

func (r *ticketRecord) setGrant(now time.Time, grant *datagram.Grant) {
	r.grant, r.issuedAt, r.isRejected = *grant, protocol.NewTimestamp(now), false
}

func (r *ticketRecord) hasGrant(now time.Time) bool {
	return r.issuedAt != 0 && now.Sub(r.issuedAt.Time()).Abs().Seconds() < float64(r.grant.LifetimeSeconds) &&
		r.computeSessionAge(now) < datagram.MaxSessionAge
}

func (r *ticketRecord) computeSessionAge(now time.Time) time.Duration {
	return now.Sub(r.handshakeAt.Time()).Abs()
}

func (r *ticketRecord) isBlocked(now time.Time) bool {
	return r.failureCount > 0 && now.Sub(r.failedAt.Time()).Abs() < datagramBackoffs[min(int(r.failureCount), len(datagramBackoffs))-1]
}

// shardTickets are the records of one shard's gateways, the most recently changed one first.
type shardTickets struct {
	records   []ticketRecord
	isChanged bool
}

func (t *shardTickets) Code(c *codec.Codec) {
	c.Tag(tagTickets)
	codec.List(c, &t.records, maxStoredTickets, (*ticketRecord).Code)
}

// ticketBook holds a client's ticket records. It is safe for concurrent use.
type ticketBook struct {
	network protocol.NetworkID
	store   TicketStore      // It can be nil.
	dial    dialDatagramFunc // Nil if the client sends no datagrams.

	mutex     sync.Mutex
	byShard   map[protocol.ShardID]*shardTickets
	saveMutex sync.Mutex
}

// newTicketBook disables datagrams if only TCP's dialer is replaced, because they would bypass a proxy or a tunnel.
func newTicketBook(network protocol.NetworkID, options *Options) *ticketBook {
	book := &ticketBook{network: network, dial: options.DialDatagrams, byShard: map[protocol.ShardID]*shardTickets{}}
	book.store, _ = options.Checkpoints.(TicketStore)
	if options.DisableDatagrams {
		book.dial = nil
	} else if book.dial == nil && options.DialGateway == nil {
		book.dial = dialUDP
	}
	return book
}

// openShard requires the mutex.
func (b *ticketBook) openShard(shard protocol.ShardID) *shardTickets {
	if b.byShard[shard] == nil {
		loaded := &shardTickets{}
		if b.store != nil {
			content, isValid := codec.CutChecksum(b.store.LoadTickets(b.network, shard))
			if !isValid || codec.Decode(content, loaded) != nil {
				loaded.records = nil
			}
		}
		b.byShard[shard] = loaded
	}
	return b.byShard[shard]
}

// getRecord returns an empty record if the gateway has none, or if datagrams are disabled.
func (b *ticketBook) getRecord(gateway Gateway) ticketRecord {
	if b.dial != nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		for _, record := range b.openShard(gateway.Shard).records {
			if record.url == gateway.URL {
				return record
			}
		}
	}
	return ticketRecord{}
}

func (b *ticketBook) updateRecord(gateway Gateway, update func(*ticketRecord)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	tickets, record := b.openShard(gateway.Shard), ticketRecord{url: gateway.URL}
	if index := slices.IndexFunc(tickets.records, func(other ticketRecord) bool { return other.url == gateway.URL }); index >= 0 {
		record = tickets.records[index]
		tickets.records = slices.Delete(tickets.records, index, index+1)
	}
	update(&record)
	tickets.records = slices.Insert(tickets.records[:min(len(tickets.records), maxStoredTickets-1)], 0, record)
	tickets.isChanged = true
}

// saveChanges writes the changed shards to the store.
func (b *ticketBook) saveChanges() {
	if b.store == nil {
		return
	}
	b.saveMutex.Lock()
	defer b.saveMutex.Unlock()
	changed := map[protocol.ShardID][]byte{}
	b.mutex.Lock()
	for shard, tickets := range b.byShard {
		if tickets.isChanged {
			changed[shard], tickets.isChanged = codec.AppendChecksum(codec.Encode(tickets)), false
		}
	}
	b.mutex.Unlock()
	for shard, data := range changed {
		b.store.SaveTickets(b.network, shard, data)
	}
}
