package httplimit

import (
	"context"
	"net/netip"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

// AdmitDatagrams waits until the reader of the socket at socketIndex may continue after work of the estimated CPU time cost, or until
// ctx ends. Datagrams have a queue of their own that takes turns with that of HTTP, so neither transport can starve the other.
func (l *Limiter) AdmitDatagrams(ctx context.Context, socketIndex int, cost time.Duration) {
	_ = l.datagrams.admitWork(ctx, fairshare.Source{Index: uint16(socketIndex)}, cost)
}

// AdmitDatagramRequest returns the client that pays for a request whose ticket stems from origin, and a refusal if origin exceeds
// Config.RequestsPerSecond.
func (l *Limiter) AdmitDatagramRequest(origin netip.Addr) (*Client, *api.Refusal) {
	if l.config.RequestsPerSecond > 0 && !l.isProxy(origin) && l.exceedsRate(origin) {
		return l.findClient(origin), l.newRateRefusal()
	}
	return l.findClient(origin), nil
}

// GetAddress returns the address of the client of an HTTP request's context.
func GetAddress(ctx context.Context) netip.Addr { return getReservation(ctx).address }
