package keyindex

import (
	"fmt"
	"slices"

	"github.com/nalora/nalora/protocol"
)

// Builder turns untrusted keys into the runs between two states of the account's chain, with bounded memory if the index
// has a directory. It is not safe for concurrent use, but several can run at once.
type Builder struct {
	index       *Index
	bufferStart protocol.KeyChain
	chain       protocol.KeyChain // After the buffered keys.
	target      protocol.KeyChain
	buffer      []entry
	runs        []*run
}

// NewBuilder returns a builder for the keys that extend start to target.
func (x *Index) NewBuilder(start, target protocol.KeyChain) *Builder {
	return &Builder{index: x, bufferStart: start, chain: start, target: target}
}

// AddKeys appends keys, which must not exceed the target's count. When they reach it, the error is ErrMismatch unless
// they give its hash.
func (b *Builder) AddKeys(keys []protocol.PaymentKey) error {
	if uint64(len(keys)) > b.target.Count-b.chain.Count {
		return fmt.Errorf("%w: more than %d keys", ErrMismatch, b.target.Count)
	}
	layout := &b.index.layout
	for len(keys) > 0 {
		endCount := min(layout.findRunEnd(b.bufferStart.Count, b.target.Count), b.bufferStart.Count+layout.maxBufferedKeys)
		count := int(min(uint64(len(keys)), endCount-b.chain.Count))
		b.buffer = slices.Grow(b.buffer, int(endCount-b.chain.Count))
		for index := range count {
			b.buffer = append(b.buffer, newEntry(&keys[index]))
		}
		b.chain, keys = b.chain.Extend(keys[:count]...), keys[count:]
		if b.chain.Count == b.target.Count && b.chain != b.target {
			return ErrMismatch
		}
		if b.chain.Count == endCount {
			if err := b.flushBuffer(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *Builder) flushBuffer() error {
	slices.SortFunc(b.buffer, compareEntries)
	buildRun := buildMemoryRun
	if b.index.config.Directory != "" && uint64(len(b.buffer)) > b.index.layout.unitKeys {
		buildRun = b.index.buildTemporaryRun
	}
	built, err := buildRun(b.index.newHeader(b.bufferStart, b.chain), func(yield func(entry, error) bool) {
		for index := 0; index < len(b.buffer) && yield(b.buffer[index], nil); index++ {
		}
	})
	if err == nil {
		b.runs, b.buffer, b.bufferStart = append(b.runs, built), b.buffer[:0], b.chain
	}
	return err
}

// Discard releases the runs of a builder that is not returned to Index.Update.
func (b *Builder) Discard() {
	closeRuns(b.runs)
	b.runs = nil
}
