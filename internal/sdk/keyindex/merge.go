package keyindex

import (
	"bufio"
	"container/heap"
	"io"
	"iter"
	"math"
)

// cursor reads the entries of one run in order.
type cursor struct {
	run         *run
	input       *bufio.Reader
	page        page
	pageNumber  uint64
	nextSlot    int
	unreadCount uint64
	current     entry
}

func newCursor(source *run) *cursor {
	input := bufio.NewReaderSize(io.NewSectionReader(source.content, pageBytes, math.MaxInt64-pageBytes), bufferBytes)
	return &cursor{run: source, input: input, unreadCount: source.countKeys()}
}

// readEntry sets current. unreadCount must not be 0.
func (c *cursor) readEntry() error {
	for c.nextSlot == c.page.countEntries() {
		c.pageNumber, c.nextSlot = c.pageNumber+1, 0
		_, readErr := io.ReadFull(c.input, c.page[:])
		if err := c.run.checkPage(&c.page, c.pageNumber, readErr); err != nil {
			return err
		}
	}
	c.current = c.page.getEntry(c.nextSlot)
	c.nextSlot++
	c.unreadCount--
	return nil
}

// cursorHeap implements heap.Interface, with the lowest current entry first.
type cursorHeap []*cursor

func (h *cursorHeap) Len() int           { return len(*h) }
func (h *cursorHeap) Less(a, b int) bool { return compareEntries((*h)[a].current, (*h)[b].current) < 0 }
func (h *cursorHeap) Swap(a, b int)      { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *cursorHeap) Push(added any)     { *h = append(*h, added.(*cursor)) }
func (h *cursorHeap) Pop() (removed any) {
	*h, removed = (*h)[:len(*h)-1], (*h)[len(*h)-1]
	return removed
}

// mergeRuns yields the entries of runs in ascending order, and ends after an error.
func mergeRuns(runs []*run) iter.Seq2[entry, error] {
	return func(yield func(entry, error) bool) {
		var cursors cursorHeap
		for _, source := range runs {
			opened := newCursor(source)
			if err := opened.readEntry(); err != nil {
				yield(entry{}, err)
				return
			}
			heap.Push(&cursors, opened)
		}
		for len(cursors) > 0 && yield(cursors[0].current, nil) {
			if cursors[0].unreadCount == 0 {
				heap.Pop(&cursors)
			} else if err := cursors[0].readEntry(); err != nil {
				yield(entry{}, err)
				return
			} else {
				heap.Fix(&cursors, 0)
			}
		}
	}
}
