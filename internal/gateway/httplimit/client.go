package httplimit

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"

	"golang.org/x/time/rate"
)

const (
	maxTrackedClients = 1 << 16
	burstSeconds      = 5
	ipv6ClientBits    = 64
	// A client is suspect once it has sent suspectPenalty/invalidPenalty invalid transactions, and more
	// than one for every invalidPenalty valid ones.
	invalidPenalty = 16
	suspectPenalty = 64 * invalidPenalty
	maxPenalty     = 16 * suspectPenalty
)

// Client is one remote address, or one connection from an exempt address.
type Client struct {
	requestRate *rate.Limiter
	usedBytes   [classCount]int64 // Guarded by the mutex of each class's budget.
	penalty     atomic.Int64
}

type clientKey struct{}

// GetClient returns the client of a request's context.
func GetClient(ctx context.Context) *Client { return ctx.Value(clientKey{}).(*Client) }

// AttachClient is the ConnContext of an http.Server.
func (l *Limiter) AttachClient(ctx context.Context, connection net.Conn) context.Context {
	remote, _ := netip.ParseAddrPort(connection.RemoteAddr().String())
	return context.WithValue(ctx, clientKey{}, l.findClient(remote.Addr().Unmap()))
}

func (l *Limiter) findClient(address netip.Addr) *Client {
	if slices.ContainsFunc(l.config.ExemptNetworks, func(network netip.Prefix) bool { return network.Contains(address) }) {
		return &Client{requestRate: rate.NewLimiter(rate.Inf, 0)}
	}
	network, _ := address.Prefix(min(address.BitLen(), ipv6ClientBits))
	client, isKnown := l.clients.Get(network)
	if !isKnown {
		client = &Client{requestRate: rate.NewLimiter(rate.Limit(l.config.RequestsPerSecond), burstSeconds*l.config.RequestsPerSecond)}
		if previous, wasAdded, _ := l.clients.PeekOrAdd(network, client); wasAdded {
			return previous
		}
	}
	return client
}

// RecordTransactions updates the client's penalty with the counts of its valid and invalid transactions.
func (c *Client) RecordTransactions(validCount, invalidCount int) {
	for {
		previous := c.penalty.Load()
		if c.penalty.CompareAndSwap(previous, min(max(previous+int64(invalidPenalty*invalidCount-validCount), 0), maxPenalty)) {
			return
		}
	}
}

// IsSuspect reports whether so many of the client's recent transactions were invalid that its next ones
// should not share a queue with those of other clients.
func (c *Client) IsSuspect() bool { return c.penalty.Load() >= suspectPenalty }
