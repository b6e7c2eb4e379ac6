package httplimit

import (
	"context"
	"net/netip"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

// A client's results pay for the refusals of its datagrams, which cost more than dropping them.
const (
	freeRefusalRate   = 200 // Per second.
	refusalsPerResult = 64
	maxRefusalDebt    = 4096
)

// TryChargeRefusal counts the refusal of a datagram, and reports false if that must be dropped instead.
func (c *Client) TryChargeRefusal() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.updateResults(0); c.refusalDebt >= maxRefusalDebt {
		return false
	}
	c.refusalDebt++
	return true
}

// CanChargeRefusal reports whether half of the client's budget for refusals was left at its last charge or turn.
func (c *Client) CanChargeRefusal() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.refusalDebt < maxRefusalDebt/2
}

// SelectDatagramSource returns the source in whose turn the client's next datagram is served.
func (c *Client) SelectDatagramSource() fairshare.Source { return c.selectSource(resourceDatagram) }

// WaitForIdleProcessor gives the reader of datagrams at readerIndex its next turn, unless ctx ends first. Readers have a queue of their
// own that takes turns with that of HTTP, so neither transport can starve the other.
func (l *Limiter) WaitForIdleProcessor(ctx context.Context, readerIndex int) {
	_ = l.datagrams.admitWork(ctx, fairshare.Source{Index: uint16(readerIndex)}, admissionQuantum)
	l.accepts.startTurn()
}

// FindDatagramClient returns the client that pays for the requests whose tickets stem from origin.
func (l *Limiter) FindDatagramClient(origin netip.Addr) *Client { return l.findClient(origin) }

// CheckDatagramRate counts a request of origin against Config.RequestsPerSecond, and returns its refusal or nil.
func (l *Limiter) CheckDatagramRate(origin netip.Addr) *api.Refusal {
	if l.config.RequestsPerSecond > 0 && !l.isProxy(origin) && l.exceedsRate(origin) {
		return l.newRateRefusal()
	}
	return nil
}

// GetAddress returns the address of the client of an HTTP request's context.
func GetAddress(ctx context.Context) netip.Addr { return getReservation(ctx).address }
