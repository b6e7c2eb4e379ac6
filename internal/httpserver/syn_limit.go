package httpserver

import (
	"maps"
	"net/netip"
	"sync"
	"time"
)

const (
	// synLimitInterval separates the updates of the pass shares.
	synLimitInterval = 200 * time.Millisecond
	// A source gets one refusal per accepted connection, and freeRefusalCount more per interval. A refusal costs about a fifteenth of a
	// handshake, and unlike a drop it sends its client to another server at once.
	freeRefusalCount = 2
	// These bound the factor by which one update changes a pass share.
	minPassFactor, maxPassFactor = 0.25, 2.0
	minPassShare                 = 1.0 / 256
	// maxLimitedSources lets a filter and its replacement, of 88 bytes per source, fit the optmem_max of 20 KiB of Linux before 6.9.
	maxLimitedSources = 96
)

// synFilter is a listener whose kernel can drop connection requests.
type synFilter interface {
	// setPassShares drops the SYN packets of each network at random, except for its share. It replaces the previous shares.
	setPassShares(map[netip.Prefix]float64) error
}

// synLimiter has the kernel drop the connection requests of a source that would mostly be refused. Accepting and closing them would
// otherwise take the time of the handshakes. Only completed TCP handshakes count, so a forged address limits no one.
type synLimiter struct {
	filter synFilter

	mutex   sync.Mutex
	sources map[netip.Prefix]*synSource // An update is scheduled unless it is empty.
	applied map[netip.Prefix]float64
}

// synSource counts the connections of one source since the last update.
type synSource struct {
	passShare                   float64
	acceptedCount, refusedCount int
}

func (l *synLimiter) recordConnection(network netip.Prefix, isRefused bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	source := l.sources[network]
	if source == nil {
		if !isRefused || len(l.sources) >= maxLimitedSources {
			return
		}
		if len(l.sources) == 0 {
			l.sources = map[netip.Prefix]*synSource{}
			time.AfterFunc(synLimitInterval, l.updateShares)
		}
		source = &synSource{passShare: 1}
		l.sources[network] = source
	}
	if isRefused {
		source.refusedCount++
	} else {
		source.acceptedCount++
	}
}

func (l *synLimiter) updateShares() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	shares := map[netip.Prefix]float64{}
	for network, source := range l.sources {
		factor := float64(2*source.acceptedCount+freeRefusalCount) / float64(max(1, source.acceptedCount+source.refusedCount))
		share := max(source.passShare*min(max(factor, minPassFactor), maxPassFactor), minPassShare)
		if share < 1 {
			shares[network] = share
		} else if source.refusedCount == 0 {
			delete(l.sources, network)
		}
		*source = synSource{passShare: min(share, 1)}
	}
	// Without a filter, Accept still refuses the connections.
	if !maps.Equal(shares, l.applied) && l.filter.setPassShares(shares) == nil {
		l.applied = shares
	}
	if len(l.sources) > 0 {
		time.AfterFunc(synLimitInterval, l.updateShares)
	}
}
