package sched

import "time"

// heap is a binary min-heap whose members know their places. It does not use container/heap, because it keeps the keys
// beside each other and is on the path of every task.
type heap[T any] []member[T]

type member[T any] struct {
	key   time.Duration
	place *int32 // its index plus one, or 0 when it is in no heap
	value T
}

// set adds a member, or gives it another key.
func (h *heap[T]) set(place *int32, key time.Duration, value T) {
	if *place == 0 {
		*h = append(*h, member[T]{})
		*place = int32(len(*h))
	}
	h.settle(int(*place-1), member[T]{key, place, value})
}

// remove takes a member out, if it is in.
func (h *heap[T]) remove(place *int32) {
	if *place == 0 {
		return
	}
	i, n := int(*place-1), len(*h)-1
	last := (*h)[n]
	(*h)[n], *h, *place = member[T]{}, (*h)[:n], 0
	if i < n {
		h.settle(i, last)
	}
}

// settle moves a member up or down from a free index to where it belongs.
func (h heap[T]) settle(i int, m member[T]) {
	moveFrom := func(j int) { h[i] = h[j]; *h[i].place, i = int32(i+1), j }
	for i > 0 && m.key < h[(i-1)/2].key {
		moveFrom((i - 1) / 2)
	}
	for child := 2*i + 1; child < len(h); child = 2*i + 1 {
		if child+1 < len(h) && h[child+1].key < h[child].key {
			child++
		}
		if m.key <= h[child].key {
			break
		}
		moveFrom(child)
	}
	h[i], *m.place = m, int32(i+1)
}

// smallHeap is a heap that seldom has more than one member. It keeps that one in its own memory, which saves a cache miss.
type smallHeap[T any] struct {
	heap  heap[T]
	first [1]member[T]
}

func (h *smallHeap[T]) set(place *int32, key time.Duration, value T) {
	if len(h.heap) == 0 {
		h.heap = h.first[:0]
	}
	h.heap.set(place, key, value)
}

func (h *smallHeap[T]) remove(place *int32) {
	if h.heap.remove(place); len(h.heap) == 0 && cap(h.heap) > 1 {
		*h = smallHeap[T]{}
	}
}
