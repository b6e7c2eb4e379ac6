package protocol

import (
	"slices"
	"sort"

	"github.com/nalora/nalora/protocol/codec"
)

// NonceRange is the nonces First to Last, inclusive.
type NonceRange struct {
	First, Last uint64
}

// NonceRanges are ascending, and separated by at least one nonce.
type NonceRanges []NonceRange

// Code implements codec.Value. Each range is two varints: the count of nonces between it and the
// previous range, and its length less one.
func (r *NonceRanges) Code(c *codec.Codec) {
	var previous uint64
	codec.List(c, (*[]NonceRange)(r), NonceWindow/2+1, func(element *NonceRange, c *codec.Codec) {
		distance, extent := element.First-previous-1, element.Last-element.First
		c.Varint(&distance)
		c.Varint(&extent)
		if c.IsDecoding() {
			*element = NonceRange{First: previous + 1 + distance, Last: previous + 1 + distance + extent}
			if element.First <= previous || element.Last < element.First || (previous > 0 && distance == 0) {
				c.Failf("nonce range %d..%d overflows or touches its predecessor", element.First, element.Last)
			}
		}
		previous = element.Last
	})
}

// FindRange returns the index of the first range that does not end before nonce, and whether it holds nonce.
func (r NonceRanges) FindRange(nonce uint64) (index int, isFound bool) {
	index = sort.Search(len(r), func(index int) bool { return r[index].Last >= nonce })
	return index, index < len(r) && r[index].First <= nonce
}

// Contains reports whether one of the ranges holds nonce.
func (r NonceRanges) Contains(nonce uint64) bool {
	_, isFound := r.FindRange(nonce)
	return isFound
}

// Nonces records which nonces an account has used. The window is the NonceWindow nonces up to
// Highest; every nonce below it is used or void.
type Nonces struct {
	Highest uint64      // The highest used nonce, or 0.
	Unused  NonceRanges // The unused nonces inside the window.
}

// Code implements codec.Value.
func (n *Nonces) Code(c *codec.Codec) {
	c.Varint(&n.Highest)
	n.Unused.Code(c)
}

// IsUnused reports whether nonce is neither used nor void.
func (n *Nonces) IsUnused(nonce uint64) bool { return nonce > n.Highest || n.Unused.Contains(nonce) }

// CanUse reports whether nonce is unused and exceeds Highest by at most NonceWindow.
func (n *Nonces) CanUse(nonce uint64) bool {
	if nonce > n.Highest {
		return nonce-n.Highest <= NonceWindow
	}
	return n.Unused.Contains(nonce)
}

// Use marks nonce, for which CanUse must hold, as used. It modifies Unused in place, and returns the
// unused nonces that left the window.
func (n *Nonces) Use(nonce uint64) (voided NonceRanges) {
	if nonce < n.Highest {
		index, _ := n.Unused.FindRange(nonce)
		parts := make([]NonceRange, 0, 2)
		for _, part := range [...]NonceRange{{n.Unused[index].First, nonce - 1}, {nonce + 1, n.Unused[index].Last}} {
			if part.First <= part.Last {
				parts = append(parts, part)
			}
		}
		n.Unused = slices.Replace(n.Unused, index, index+1, parts...)
		return nil
	}
	if nonce > n.Highest+1 {
		n.Unused = append(n.Unused, NonceRange{n.Highest + 1, nonce - 1})
	}
	n.Highest = nonce
	for len(n.Unused) > 0 && nonce-n.Unused[0].First >= NonceWindow {
		oldest := &n.Unused[0]
		last := min(oldest.Last, nonce-NonceWindow)
		voided = append(voided, NonceRange{oldest.First, last})
		oldest.First = last + 1
		if oldest.First > oldest.Last {
			n.Unused = n.Unused[1:]
		}
	}
	return voided
}
