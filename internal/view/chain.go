package view

import (
	"unsafe"

	"github.com/levada-sync/levada/internal/arena"
	"github.com/levada-sync/levada/internal/mapped"
)

// node registers one window under one hash. Those with the same hash are chained, and those of a window lie in a row.
type node struct {
	view       uint32
	window     markedWindow
	prev, next nodeID // the first of a chain has the hash as its prev
}

type (
	nodeID       arena.Block
	markedWindow windowID
)

const (
	leads    markedWindow = 1 << 31 // the node is the first of its chain
	followed markedWindow = 1 << 30 // by another of its window

	nodeSize = int(unsafe.Sizeof(node{}))
	nodeStep = nodeID(nodeSize / arena.Unit)
)

func (w markedWindow) id() windowID { return windowID(w &^ (leads | followed)) }

func (t *router) node(id nodeID) *node { return arena.At[node](t.memory, arena.Block(id)) }

func (t *router) head(hash uint32) nodeID { return t.heads.First(hash) }

// add registers a window that has no routes.
func (t *router) add(v *View, w windowID, hashes []uint32) {
	if len(hashes) == 0 {
		return
	}
	id := nodeID(t.memory.Allocate(len(hashes) * nodeSize))
	v.windows[w].routes, v.routes = id, v.routes+int32(len(hashes))
	for i, hash := range hashes {
		n := t.node(id)
		*n = node{view: v.id, window: markedWindow(w) | leads, prev: nodeID(hash), next: t.head(hash)}
		if i < len(hashes)-1 {
			n.window |= followed
		}
		if n.next != 0 {
			second := t.node(n.next)
			second.window, second.prev = second.window&^leads, id
		}
		t.heads.Replace(t.memory, hash, n.next, id)
		id += nodeStep
	}
}

func (t *router) remove(v *View, w windowID) {
	first, count := v.windows[w].routes, 0
	if first == 0 {
		return
	}
	for id, more := first, true; more; id, count = id+nodeStep, count+1 {
		n := t.node(id)
		if more = n.window&followed != 0; n.window&leads != 0 {
			t.heads.Replace(t.memory, uint32(n.prev), id, n.next)
		} else {
			t.node(n.prev).next = n.next
		}
		if n.next != 0 {
			next := t.node(n.next)
			next.window, next.prev = next.window|n.window&leads, n.prev
		}
	}
	t.memory.Free(arena.Block(first), count*nodeSize)
	v.windows[w].routes, v.routes = 0, v.routes-int32(count)
}

// The two functions below only warm the cache.

func (t *router) expectHead(hash uint32) {
	if id := t.head(hash); id != 0 {
		mapped.Prefetch(t.node(id), 1)
	}
}

func (t *router) expectRemoval(v *View) {
	for _, w := range v.windows {
		mapped.Prefetch(t.node(w.routes), 1)
	}
	for _, w := range v.windows {
		n := t.node(w.routes)
		if mapped.Prefetch(t.node(n.next), 1); n.window&leads != 0 {
			t.heads.Expect(uint32(n.prev))
		} else {
			mapped.Prefetch(t.node(n.prev), 1)
		}
	}
}
