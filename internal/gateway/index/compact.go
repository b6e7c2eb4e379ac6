package index

import (
	"context"
	"errors"
	"slices"
)

// mergeWidth is the number of runs of one level that form a run of the next.
const mergeWidth = 8

// Compact merges runs until no level has mergeWidth runs that are not already being merged. Concurrent
// calls merge different runs, so a long merge of a high level need not delay the low ones.
func (x *Index) Compact(ctx context.Context) error {
	for inputs := x.claimInputs(); inputs != nil; inputs = x.claimInputs() {
		merged, err := x.createRun(inputs[0].level+1, func(writer *runWriter) error { return mergeRuns(ctx, inputs, writer) })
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
		if inputs := runsByLevel[run.level]; len(inputs) == mergeWidth && !slices.ContainsFunc(inputs, isMerging) {
			for _, input := range inputs {
				input.isMerging = true
			}
			return inputs
		}
	}
	return nil
}

func (x *Index) replaceRuns(inputs []*runFile, merged *runFile) error {
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	files := slices.Clone(x.files)
	files[slices.Index(files, inputs[0])] = merged
	files = slices.DeleteFunc(files, func(run *runFile) bool { return slices.Contains(inputs, run) })
	return x.installRuns(files, x.stored, func() {})
}

// cursor reads one run in order.
type cursor struct {
	run      *runFile
	nextPage uint64
	storage  [pageEntries]Entry
	unread   []Entry
}

// readNextPage refills unread, which stays empty at the end of the run.
func (c *cursor) readNextPage(ctx context.Context, buffer *page) (err error) {
	if c.nextPage < c.run.countPages() {
		c.unread, err = c.run.readEntries(c.nextPage, buffer, c.storage[:])
		c.nextPage++
	}
	return errors.Join(err, ctx.Err())
}

func mergeRuns(ctx context.Context, inputs []*runFile, writer *runWriter) error {
	buffer := new(page)
	var cursors []*cursor
	for _, run := range inputs {
		input := &cursor{run: run}
		if err := input.readNextPage(ctx, buffer); err != nil {
			return err
		}
		if len(input.unread) > 0 {
			cursors = append(cursors, input)
		}
	}
	for len(cursors) > 0 {
		lowest := 0
		for index := 1; index < len(cursors); index++ {
			if cursors[index].unread[0].isBefore(&cursors[lowest].unread[0]) {
				lowest = index
			}
		}
		input := cursors[lowest]
		if err := writer.appendEntry(&input.unread[0]); err != nil {
			return err
		}
		input.unread = input.unread[1:]
		if len(input.unread) == 0 {
			if err := input.readNextPage(ctx, buffer); err != nil {
				return err
			}
			if len(input.unread) == 0 {
				cursors = slices.Delete(cursors, lowest, lowest+1)
			}
		}
	}
	return nil
}
