package httplimit

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

const (
	maxTrackedAddresses = 1 << 16
	// The optional rate limit applies to one IPv4 address or IPv6 /64, with a burst of rateBurstSeconds.
	ipv6HostBits     = 64
	rateBurstSeconds = 5
)

func newAddressCache[V any]() *lru.Cache[netip.Prefix, V] {
	cache, _ := lru.New[netip.Prefix, V](maxTrackedAddresses) // It fails only for a size below 1.
	return cache
}

func getOrCreate[V any](cache *lru.Cache[netip.Prefix, V], network netip.Prefix, create func() V) V {
	value, isKnown := cache.Get(network)
	if !isKnown {
		value = create()
		if previous, isKnown, _ := cache.PeekOrAdd(network, value); isKnown {
			return previous
		}
	}
	return value
}

func (l *Limiter) findClient(address netip.Addr) *Client {
	source := fairshare.NewSource(address)
	return getOrCreate(l.clients, source.Network, func() *Client { return &Client{source: source} })
}

func (l *Limiter) isProxy(address netip.Addr) bool {
	return slices.ContainsFunc(l.config.ProxyNetworks, func(network netip.Prefix) bool { return network.Contains(address) })
}

// findForwardedAddress reads the X-Forwarded-For of a request from proxy from its end, as far as proxies have appended to it.
// All fields without an address, such as "unknown", count as proxy itself.
func (l *Limiter) findForwardedAddress(header http.Header, proxy netip.Addr) (_ netip.Addr, isForwarded bool) {
	for _, value := range slices.Backward(header.Values("X-Forwarded-For")) {
		for _, field := range slices.Backward(strings.Split(value, ",")) {
			if address := parseForwardedField(strings.TrimSpace(field)); !address.IsValid() {
				return proxy, true
			} else if !l.isProxy(address) {
				return address, true
			}
		}
	}
	return proxy, false
}

// parseForwardedField accepts an address with or without a port or brackets. It returns the zero value for other text.
func parseForwardedField(field string) netip.Addr {
	address, err := netip.ParseAddr(strings.Trim(field, "[]"))
	if err != nil {
		withPort, _ := netip.ParseAddrPort(field)
		address = withPort.Addr()
	}
	return address.Unmap().WithZone("")
}

func (l *Limiter) newRateRefusal() *api.Refusal {
	return api.NewRefusal(api.RefusalCode_REFUSAL_CODE_RATE_LIMITED,
		"this address exceeds %d requests per second", l.config.RequestsPerSecond)
}

// exceedsRate counts a request of address against Config.RequestsPerSecond.
func (l *Limiter) exceedsRate(address netip.Addr) bool {
	limit := l.config.RequestsPerSecond
	if limit == 0 {
		return false
	}
	host, _ := address.Prefix(min(address.BitLen(), ipv6HostBits)) // It fails only for a length above BitLen.
	return !getOrCreate(l.rates, host, func() *rate.Limiter { return rate.NewLimiter(rate.Limit(limit), rateBurstSeconds*limit) }).Allow()
}
