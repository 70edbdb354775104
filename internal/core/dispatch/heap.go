package dispatch

import "container/heap"

// An indexedHeap is a priority queue whose items know their place in it, so that one can be moved or removed.
type indexedHeap[T any] struct {
	items []T
	less  func(a, b T) bool
	// slot points to where an item keeps its index plus one, or 0 while it is not in the heap.
	slot func(T) *int
}

// top returns the least item, or the zero value if there is none.
func (h *indexedHeap[T]) top() (item T) {
	if len(h.items) > 0 {
		item = h.items[0]
	}
	return item
}

// set adds an item, or moves it to where it now belongs.
func (h *indexedHeap[T]) set(item T) {
	if slot := *h.slot(item); slot != 0 {
		heap.Fix(h, slot-1)
	} else {
		heap.Push(h, item)
	}
}

// remove takes an item out, if it is there.
func (h *indexedHeap[T]) remove(item T) {
	if slot := *h.slot(item); slot != 0 {
		heap.Remove(h, slot-1)
	}
}

func (h *indexedHeap[T]) Len() int           { return len(h.items) }
func (h *indexedHeap[T]) Less(i, j int) bool { return h.less(h.items[i], h.items[j]) }

func (h *indexedHeap[T]) Swap(i, j int) {
	h.items[i], h.items[j] = h.items[j], h.items[i]
	*h.slot(h.items[i]), *h.slot(h.items[j]) = i+1, j+1
}

func (h *indexedHeap[T]) Push(x any) {
	item := x.(T)
	h.items = append(h.items, item)
	*h.slot(item) = len(h.items)
}

func (h *indexedHeap[T]) Pop() any {
	var zero T
	last := len(h.items) - 1
	item := h.items[last]
	h.items[last], *h.slot(item) = zero, 0
	h.items = h.items[:last]
	return item
}
