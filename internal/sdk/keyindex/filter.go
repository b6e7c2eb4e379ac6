package keyindex

import "sync/atomic"

// maxFilteredKeys is the size from which a run has no filters. They take 1.2 bytes per key.
const maxFilteredKeys = 1 << 25

// The two lowest bits of each word of a pageFilter.
const (
	isFilledBit = 1 << iota
	isFullBit
)

// pageFilter is a Bloom filter of one page, in which an entry sets five bits of one word. It is filled when a lookup first
// reads the page, so opening a run reads nothing, and later lookups of absent entries seldom read.
type pageFilter [8]atomic.Uint64

// computeFilterBits uses the low bits of target.high, because the high ones select the page.
func computeFilterBits(target entry) (wordIndex, mask uint64) {
	for shift := 3; shift < 33; shift += 6 {
		mask |= 1 << (target.high >> shift % 64)
	}
	return target.high % uint64(len(pageFilter{})), mask &^ (isFilledBit | isFullBit)
}

// excludesEntry reports whether the page is known to lack target, and if so whether it is full. f may be nil.
func (f *pageFilter) excludesEntry(target entry) (isExcluded, isFull bool) {
	if f == nil {
		return false, false
	}
	wordIndex, mask := computeFilterBits(target)
	word := f[wordIndex].Load()
	return word&isFilledBit != 0 && word&mask != mask, word&isFullBit != 0
}

// fillFrom adds the entries of an intact page, unless f is nil or has them. Concurrent calls store equal words.
func (f *pageFilter) fillFrom(source *page) {
	if f == nil || f[len(f)-1].Load() != 0 {
		return
	}
	var words [len(f)]uint64
	for slot := range source.countEntries() {
		wordIndex, mask := computeFilterBits(source.getEntry(slot))
		words[wordIndex] |= mask
	}
	flags := uint64(isFilledBit)
	if source.countEntries() == pageEntries {
		flags |= isFullBit
	}
	for index, word := range words {
		f[index].Store(word | flags)
	}
}
