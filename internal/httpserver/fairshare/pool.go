package fairshare

import (
	"cmp"
	"container/list"
	"sync"
	"time"

	"github.com/tidwall/btree"
)

// Pool leases a fixed capacity. When it is full, a source that would still hold less than another one revokes that
// one's leases, so each of n sources can always obtain 1/n of the capacity.
//
// An idle lease multiplies its source's usage by its idle time, measured in the pool's idle unit. Thus leases that
// wait long for their client are revoked before those of a larger source that makes progress.
type Pool struct {
	capacity int64
	idleUnit time.Duration

	mutex        sync.Mutex
	usage        int64
	holders      map[Source]*holder
	byUsage      *btree.BTreeG[*holder] // Only a full pool reads it, so selectVictim applies the changes of staleHolders.
	staleHolders []*holder
	idleLeases   list.List // Longest idle first.
	nextHolderID uint64
}

// holder is a source with at least one lease.
type holder struct {
	id    uint64
	usage int64
	// indexedUsage is its key in byUsage, or 0 if it is not in there. staleIndex is its index in staleHolders if isStale.
	indexedUsage int64
	staleIndex   int
	isStale      bool
	// Both lists hold *Lease values, oldest first.
	idleLeases, busyLeases list.List
}

// Lease is a part of a pool's capacity. It starts empty and busy.
type Lease struct {
	pool   *Pool
	source Source
	revoke func()

	holder                     *holder // Nil while the lease is empty.
	size                       int64
	isEnded                    bool
	idleSince                  time.Time // Zero while the lease is busy.
	holderElement, poolElement *list.Element
}

// NewPool returns an empty pool. idleUnit is the idle time that a well-behaved lease rarely exceeds.
func NewPool(capacity int64, idleUnit time.Duration) *Pool {
	isSmaller := func(a, b *holder) bool {
		return cmp.Or(cmp.Compare(a.indexedUsage, b.indexedUsage), cmp.Compare(a.id, b.id)) < 0
	}
	return &Pool{
		capacity: capacity, idleUnit: idleUnit, holders: map[Source]*holder{},
		byUsage: btree.NewBTreeGOptions(isSmaller, btree.Options{NoLocks: true}),
	}
}

// GetCapacity returns the argument of NewPool.
func (p *Pool) GetCapacity() int64 { return p.capacity }

// GetUsage returns the total size of the leases.
func (p *Pool) GetUsage() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usage
}

// HasLease reports whether source holds any of the capacity.
func (p *Pool) HasLease(source Source) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.holders[source] != nil
}

// NewLease returns a lease of source. If the pool revokes it, revoke runs on a new goroutine and must free the resource.
func (p *Pool) NewLease(source Source, revoke func()) *Lease {
	return &Lease{pool: p, source: source, revoke: revoke}
}

// InitLease is NewLease for a zero lease that is a field of its owner.
func (p *Pool) InitLease(lease *Lease, source Source, revoke func()) {
	*lease = Lease{pool: p, source: source, revoke: revoke}
}

// Resize sets the lease's size, which must be positive. It reports false, and leaves the size unchanged, if the
// source has used up its share or the lease has ended.
func (l *Lease) Resize(size int64) bool { return l.resize(size, true) }

// ResizeSparingSource is like Resize, but revokes no other lease of the same source. It is for a caller that can wait for those.
func (l *Lease) ResizeSparingSource(size int64) bool { return l.resize(size, false) }

func (l *Lease) resize(size int64, canRevokeOwnSource bool) bool {
	p := l.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if l.isEnded || size > p.capacity {
		return false
	}
	for growth := size - l.size; p.usage+growth > p.capacity; {
		requestedUsage := growth
		if requester := p.holders[l.source]; requester != nil {
			requestedUsage += requester.usage
		}
		victim, weightedUsage := p.selectVictim(time.Now())
		if victim == l || (victim.source == l.source && !canRevokeOwnSource) || weightedUsage <= float64(requestedUsage) {
			return false
		}
		victim.end()
		go victim.revoke()
	}
	if l.holder == nil {
		l.holder = p.findHolder(l.source)
		l.link()
	}
	l.setSize(size)
	return true
}

// SetSource charges the lease to source from now on.
func (l *Lease) SetSource(source Source) {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if l.holder == nil {
		l.source = source
		return
	}
	size := l.size
	l.unlink()
	l.setSize(0)
	l.source, l.holder = source, l.pool.findHolder(source)
	l.link()
	l.setSize(size)
}

// SetIdle records whether the lease waits for its client.
func (l *Lease) SetIdle(isIdle bool) {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	l.unlink()
	if l.idleSince = (time.Time{}); isIdle {
		l.idleSince = time.Now()
	}
	l.link()
}

// Release ends the lease. It reports false if the lease was revoked or released before.
func (l *Lease) Release() bool {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	wasEnded := l.isEnded
	l.end()
	return !wasEnded
}

// selectVictim compares the longest idle lease with one of the largest source: its longest idle or else its newest.
func (p *Pool) selectVictim(now time.Time) (victim *Lease, weightedUsage float64) {
	p.updateIndex()
	largest, _ := p.byUsage.Max()
	for _, element := range []*list.Element{cmp.Or(largest.idleLeases.Front(), largest.busyLeases.Back()), p.idleLeases.Front()} {
		if element == nil {
			continue
		}
		lease := element.Value.(*Lease)
		usage := float64(lease.holder.usage)
		if !lease.idleSince.IsZero() {
			usage *= max(1, float64(now.Sub(lease.idleSince))/float64(p.idleUnit))
		}
		if usage > weightedUsage {
			victim, weightedUsage = lease, usage
		}
	}
	return victim, weightedUsage
}

func (p *Pool) findHolder(source Source) *holder {
	if p.holders[source] == nil {
		p.nextHolderID++
		p.holders[source] = &holder{id: p.nextHolderID}
	}
	return p.holders[source]
}

func (l *Lease) setSize(size int64) {
	p, growth := l.pool, size-l.size
	l.size = size
	p.usage += growth
	if l.holder.usage += growth; !l.holder.isStale {
		l.holder.isStale, l.holder.staleIndex = true, len(p.staleHolders)
		p.staleHolders = append(p.staleHolders, l.holder)
	}
	if l.holder.usage == 0 {
		delete(p.holders, l.source)
		p.unindexHolder(l.holder)
	}
}

// unindexHolder removes stale from staleHolders and byUsage.
func (p *Pool) unindexHolder(stale *holder) {
	lastIndex := len(p.staleHolders) - 1
	last := p.staleHolders[lastIndex]
	p.staleHolders[stale.staleIndex], last.staleIndex = last, stale.staleIndex
	p.staleHolders[lastIndex] = nil
	if p.staleHolders = p.staleHolders[:lastIndex]; stale.indexedUsage > 0 {
		p.byUsage.Delete(stale)
	}
	stale.isStale, stale.indexedUsage = false, 0
}

func (p *Pool) updateIndex() {
	for len(p.staleHolders) > 0 {
		stale := p.staleHolders[0]
		p.unindexHolder(stale)
		stale.indexedUsage = stale.usage
		p.byUsage.Set(stale)
	}
}

func (l *Lease) end() {
	if l.holder != nil {
		l.unlink()
		l.setSize(0)
	}
	l.holder, l.isEnded = nil, true
}

func (l *Lease) link() {
	switch {
	case l.holder == nil:
	case l.idleSince.IsZero():
		l.holderElement = l.holder.busyLeases.PushBack(l)
	default:
		l.holderElement, l.poolElement = l.holder.idleLeases.PushBack(l), l.pool.idleLeases.PushBack(l)
	}
}

func (l *Lease) unlink() {
	switch {
	case l.holder == nil:
	case l.idleSince.IsZero():
		l.holder.busyLeases.Remove(l.holderElement)
	default:
		l.holder.idleLeases.Remove(l.holderElement)
		l.pool.idleLeases.Remove(l.poolElement)
	}
}
