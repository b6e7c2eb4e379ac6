// Package paged provides an array that grows in constant time, because it never copies more than one page.
package paged

import (
	"iter"
	"slices"
)

// PageLength is the number of elements in a full page. It is even, so elements 2n and 2n+1 are adjacent in memory.
const PageLength = 1 << 15

// Array is a sequence of elements in pages. The zero value is empty.
type Array[Element any] struct {
	pages  [][]Element // All but the last are full. They keep the elements that Resize has dropped.
	length int
}

// NewArray returns an array that takes ownership of elements.
func NewArray[Element any](elements []Element) Array[Element] {
	return Array[Element]{pages: slices.Collect(slices.Chunk(elements, PageLength)), length: len(elements)}
}

// Len returns the number of elements.
func (a *Array[Element]) Len() int { return a.length }

// GetElement returns the element at index, which must be less than Len. The pointer is valid until the next Resize.
func (a *Array[Element]) GetElement(index uint32) *Element {
	return &a.pages[index/PageLength][index%PageLength]
}

// GetPair returns the elements at 2*pairIndex and 2*pairIndex+1.
func (a *Array[Element]) GetPair(pairIndex uint32) *[2]Element {
	return (*[2]Element)(a.pages[2*pairIndex/PageLength][2*pairIndex%PageLength:])
}

// ListPages yields the elements in consecutive slices.
func (a *Array[Element]) ListPages() iter.Seq[[]Element] {
	return func(yield func([]Element) bool) {
		for index := 0; index*PageLength < a.length && yield(a.pages[index][:min(PageLength, a.length-index*PageLength)]); {
			index++
		}
	}
}

// Resize sets the number of elements. An added element is zero, unless an earlier Resize has dropped it.
func (a *Array[Element]) Resize(length int) {
	a.length = length
	for index := max(0, len(a.pages)-1); index*PageLength < length; index++ {
		if index == len(a.pages) {
			a.pages = append(a.pages, nil)
		}
		page := a.pages[index]
		if required := min(PageLength, length-index*PageLength); len(page) < required {
			a.pages[index] = MakeSlice[Element](min(PageLength, max(required, 2*len(page))))
			copy(a.pages[index], page)
		}
	}
}
