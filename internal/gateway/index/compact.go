package index

import (
	"context"
	"slices"
)

// mergeWidth is the number of runs of one level that form a run of the next.
const mergeWidth = 8

// Compact merges runs until no level has mergeWidth runs that are not already being merged. Concurrent
// calls merge different runs, so a long merge of a high level need not delay the low ones. It skips a merge for which Budget has no room.
func (x *Index) Compact(ctx context.Context) error {
	for inputs := x.claimInputs(); inputs != nil; inputs = x.claimInputs() {
		merged, err := x.createRun(inputs[0].level+1, func(writer *runWriter) error { return mergeFiles(ctx, inputs, writer) })
		if err == nil {
			err = x.replaceRuns(inputs, merged)
		}
		if err != nil {
			x.manifestMutex.Lock()
			defer x.manifestMutex.Unlock()
			for _, run := range inputs {
				run.isMerging = false
			}
			return err
		}
	}
	return nil
}

// claimInputs marks and returns mergeWidth runs of a level that no other merge reads, or nil.
func (x *Index) claimInputs() []*runFile {
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	isMerging := func(run *runFile) bool { return run.isMerging }
	runsByLevel := map[uint64][]*runFile{}
	for _, run := range x.files {
		if run.isReplaced {
			continue
		}
		runsByLevel[run.level] = append(runsByLevel[run.level], run)
		if inputs := runsByLevel[run.level]; len(inputs) == mergeWidth && !slices.ContainsFunc(inputs, isMerging) &&
			x.reserveCopy(inputs) {
			for _, input := range inputs {
				input.isMerging = true
			}
			return inputs
		}
	}
	return nil
}

// reserveCopy records a second copy of runs in Budget, or returns false if that has no room.
func (x *Index) reserveCopy(runs []*runFile) bool {
	var byteCount uint64
	for _, run := range runs {
		byteCount += run.countPages() * pageBytes
	}
	hasRoom := x.Budget.HasRoom(byteCount)
	if hasRoom {
		x.Budget.RecordWrite(byteCount)
	}
	return hasRoom
}

func (x *Index) replaceRuns(inputs []*runFile, merged *runFile) error {
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	files := slices.Clone(x.files)
	files[slices.Index(files, inputs[0])] = merged
	files = slices.DeleteFunc(files, func(run *runFile) bool { return slices.Contains(inputs, run) })
	return x.installRuns(files, x.stored, func() {})
}

// mergeFiles writes the sorted union of inputs. It holds one page of each.
func mergeFiles(ctx context.Context, inputs []*runFile, writer *runWriter) error {
	buffer, storage, nextPages := new(page), make([][pageEntries]Entry, len(inputs)), make([]uint64, len(inputs))
	return mergeRuns(make([][]Entry, len(inputs)), func(runIndex int) ([]Entry, error) {
		pageNumber := nextPages[runIndex]
		if pageNumber == inputs[runIndex].countPages() || ctx.Err() != nil {
			return nil, ctx.Err()
		}
		nextPages[runIndex]++
		return inputs[runIndex].readEntries(pageNumber, buffer, storage[runIndex][:])
	}, writer)
}
