package coldstore

import "slices"

// A gateway without room takes no blocks, so no block would end its open segment. It therefore ends that segment's receipts early.
// Other nodes adopt those bounds if they list them first. Otherwise segments overlap until the end of the longer one.

// storedReceiptBytes estimates what a receipt and its index entries take on a gateway's disk.
const storedReceiptBytes = 320

// shouldEndEarly reports whether only the open segment is left to release, and is at least as large as the window. A smaller one is
// not the cause of a reached budget, and ending each would only add names.
func (s *series) shouldEndEarly() bool {
	open := &s.open
	return s.catalog == s.archive.receipts && s.isBudgetReached() && s.releasedHeight.Load() >= open.Begin && open.End > open.Begin+1 &&
		s.config.Chain.EstimateBytesFrom(open.Begin)+open.receiptCount*storedReceiptBytes >= s.config.WindowBytes
}

// selectBounds returns the part of heights to upload. An early end leaves out the tip, which is never released. Receipts end
// with the archived blocks, so that both series have the same bounds again after an overlap.
func (s *series) selectBounds(heights segment, isEarly bool) segment {
	if isEarly {
		heights.End--
	}
	if blocks, isFound := s.archive.blocks.findSegment(heights.Begin); isFound && s.catalog == s.archive.receipts {
		heights.End = min(heights.End, blocks.End)
	}
	return heights
}

// newBlockWriter returns a series of blocks without steps of its own, for the goroutine of the receipts.
func (a *Archiver) newBlockWriter() *series {
	return a.newSeries(a.archive.blocks, func(heights segment) ([][]byte, error) {
		blocks, err := a.archive.readBlocks(a.archive.ctx, a.config.Chain, heights)
		if err != nil {
			return nil, err
		}
		return a.buildProvedFrames(blocks)
	}, a.verifyBlocks)
}

// ensureLinkedBlocks writes the object of blocks to which the receipts of heights link, unless enough copies list those bounds.
func (s *series) ensureLinkedBlocks(heights segment) error {
	if s.catalog != s.archive.receipts || s.hasRequiredCopies(s.archive.blocks.findListing(heights).getCopies()) {
		return nil
	}
	if verified, err := s.blockWriter.ensureCopies(heights); !s.hasRequiredCopies(verified) {
		return err
	}
	return nil
}

// updateOutermost omits each segment that lies within another in the same copies. The caller holds mutex.
func (c *catalog) updateOutermost() {
	var omitted []int
	isWithin := func(inner, outer int) bool {
		return c.segments[inner].End <= c.segments[outer].End && c.listings[inner].getCopies()&^c.listings[outer].getCopies() == 0
	}
	for index, longest := 0, 0; index < len(c.segments); index++ {
		hasLonger := index+1 < len(c.segments) && c.segments[index+1].Begin == c.segments[index].Begin && isWithin(index, index+1)
		if hasLonger || (longest < index && isWithin(index, longest)) {
			omitted = append(omitted, index)
		}
		if c.segments[index].End > c.segments[longest].End {
			longest = index
		}
	}
	if c.outermost = c.segments; len(omitted) == 0 {
		return
	}
	c.outermost = slices.Clone(c.segments[:omitted[0]])
	for position, index := range omitted {
		end := len(c.segments)
		if position+1 < len(omitted) {
			end = omitted[position+1]
		}
		c.outermost = append(c.outermost, c.segments[index+1:end]...)
	}
}
