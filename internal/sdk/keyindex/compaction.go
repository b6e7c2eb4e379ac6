package keyindex

import (
	"errors"
	"slices"
	"time"
)

// layout holds the sizes of an index.
type layout struct {
	// A compacted index has one run per nonzero digit of its key count. The lowest digit counts up to unitKeys, and
	// each higher one up to levelRatio.
	unitKeys, levelRatio uint64
	maxBufferedKeys      uint64 // Of a Builder.
	compactionInterval   time.Duration
}

var defaultLayout = layout{unitKeys: 1 << 16, levelRatio: 8, maxBufferedKeys: 1 << 20, compactionInterval: 2 * time.Second}

// findRunEnd returns the lowest end of a run above keyCount in a compacted index of totalCount keys. An end is also
// one at every lower total that has reached it, so runs only ever merge.
func (l *layout) findRunEnd(keyCount, totalCount uint64) uint64 {
	end := totalCount
	for size := l.unitKeys; totalCount/size*size > keyCount; size *= l.levelRatio {
		if end = totalCount / size * size; size > totalCount/l.levelRatio {
			break
		}
	}
	return end
}

// compaction is one call of compactRuns in the background.
type compaction struct {
	startedAt time.Time
	done      chan struct{}
	err       error // Valid once done is closed.
}

func (c *compaction) isDone() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

func (x *Index) startCompactionIfDue(now time.Time) {
	if last := x.compaction; last != nil && (!last.isDone() || now.Sub(last.startedAt) < x.layout.compactionInterval) {
		return
	}
	started := &compaction{startedAt: now, done: make(chan struct{})}
	x.compaction = started
	go func() {
		defer close(started.done)
		started.err = x.compactRuns()
	}()
}

func (x *Index) waitForCompaction() {
	if x.compaction != nil {
		<-x.compaction.done
	}
}

func (x *Index) retryFailedCompaction() error {
	last := x.compaction
	if last == nil || !last.isDone() || last.err == nil {
		return nil
	}
	last.err = x.compactRuns()
	return last.err
}

// compactRuns gives the runs so far their compacted bounds, as files if the index has a directory. It skips a merge with
// a damaged input. Calls must not overlap with each other or with repairRuns.
func (x *Index) compactRuns() error {
	isStored, hasChanged := x.config.Directory != "", false
	buildRun := buildMemoryRun
	if isStored {
		buildRun = x.storeRun
	}
	for runs := x.listRuns(); len(runs) > 0; {
		endCount := x.layout.findRunEnd(runs[0].start.Count, getEnd(runs).Count)
		inputs := runs[:1+slices.IndexFunc(runs, func(input *run) bool { return input.end.Count >= endCount })]
		runs = runs[len(inputs):]
		if len(inputs) == 1 && (!isStored || inputs[0].path != "") {
			continue
		}
		merged, err := buildRun(x.newHeader(inputs[0].start, getEnd(inputs)), mergeRuns(inputs))
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		if merged != nil {
			x.replaceRuns(inputs, []*run{merged})
			hasChanged = true
		}
	}
	if isStored && hasChanged {
		x.removeObsoleteFiles(x.listRuns())
	}
	return nil
}
