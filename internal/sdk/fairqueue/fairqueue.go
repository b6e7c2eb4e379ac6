// Package fairqueue orders the items of several flows by age and in round-robin order at once.
//
// Arrival order alone puts every flow behind the burst of one. Round-robin order alone starves a busy flow under
// overload, because flows of one item each can take every turn. So three of four items are the oldest in the queue, and
// the fourth comes from the next flow in the rotation. An item therefore leaves within 4/3 of the items that were ahead
// of it, and the first item of a flow within four items per waiting flow.
package fairqueue

import "slices"

// rotationPeriod is the number of items of which the rotation selects one.
const rotationPeriod = 4

// Flow is the state of one source of items. The zero value is empty. It belongs to one Queue and must not be copied.
type Flow struct {
	first, last  uint64 // Sequence numbers, valid while itemCount is positive.
	itemCount    int32
	isInRotation bool
}

// IsEmpty reports whether the queue holds no item of f.
func (f *Flow) IsEmpty() bool { return f.itemCount == 0 }

type slot[T any] struct {
	item T
	flow *Flow  // Nil once the item is removed.
	next uint64 // The sequence number of the flow's next item.
}

// Queue keeps the order within each flow. The zero value is empty.
type Queue[T any] struct {
	slots         []slot[T] // In arrival order. The first holds an item.
	firstSequence uint64    // Of slots[0].
	rotation      []*Flow   // It can hold flows that have become empty.
	popCount      uint64
}

// IsEmpty reports whether q holds no item.
func (q *Queue[T]) IsEmpty() bool { return len(q.slots) == 0 }

// CountItems returns the number of items in q.
func (q *Queue[T]) CountItems() int { return int(q.firstSequence + uint64(len(q.slots)) - q.popCount) }

// Push adds item as the newest of flow.
func (q *Queue[T]) Push(flow *Flow, item T) {
	sequence := q.firstSequence + uint64(len(q.slots))
	q.slots = append(q.slots, slot[T]{item: item, flow: flow})
	if flow.IsEmpty() {
		flow.first = sequence
	} else {
		q.slots[flow.last-q.firstSequence].next = sequence
	}
	flow.last = sequence
	flow.itemCount++
	if !flow.isInRotation {
		flow.isInRotation, q.rotation = true, append(q.rotation, flow)
	}
}

// Peek returns the item that Pop would remove. The queue must not be empty.
func (q *Queue[T]) Peek() T {
	flow := q.slots[0].flow
	if (q.popCount+1)%rotationPeriod == 0 {
		flow = q.rotation[slices.IndexFunc(q.rotation, func(candidate *Flow) bool { return !candidate.IsEmpty() })]
	}
	return q.slots[flow.first-q.firstSequence].item
}

// Pop removes and returns the next item. The queue must not be empty.
func (q *Queue[T]) Pop() T {
	flow := q.slots[0].flow
	if q.popCount++; q.popCount%rotationPeriod == 0 {
		flow = q.advanceRotation()
	}
	removed := &q.slots[flow.first-q.firstSequence]
	item := removed.item
	flow.first, *removed = removed.next, slot[T]{}
	flow.itemCount--
	for len(q.slots) > 0 && q.slots[0].flow == nil {
		q.slots = q.slots[1:]
		q.firstSequence++
	}
	return item
}

// advanceRotation returns the next flow that has an item, and drops the empty flows before it.
func (q *Queue[T]) advanceRotation() *Flow {
	for {
		flow := q.rotation[0]
		q.rotation[0], q.rotation = nil, q.rotation[1:]
		if flow.isInRotation = flow.itemCount > 1; flow.isInRotation {
			q.rotation = append(q.rotation, flow)
		}
		if !flow.IsEmpty() {
			return flow
		}
	}
}
