package httplimit

import (
	"context"
	"net/netip"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

// The kernel drops datagrams without regard to their sender, so they cannot wait in a fair queue. Instead a client's results pay for them.
const (
	freeDatagramRate   = 200 // Per second.
	datagramsPerResult = 8
	maxDatagramDebt    = 4096
)

// TryChargeDatagram counts an authentic datagram, and reports false if it must be dropped.
func (c *Client) TryChargeDatagram() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.updateResults(0); c.datagramDebt >= maxDatagramDebt {
		return false
	}
	c.datagramDebt++
	return true
}

// AdmitDatagrams waits until the reader of the socket at socketIndex may continue after work of the estimated CPU time cost, or until
// ctx ends. Datagrams have a queue of their own that takes turns with that of HTTP, so neither transport can starve the other.
func (l *Limiter) AdmitDatagrams(ctx context.Context, socketIndex int, cost time.Duration) {
	_ = l.datagrams.admitWork(ctx, fairshare.Source{Index: uint16(socketIndex)}, cost)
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
