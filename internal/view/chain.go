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
	// Such a node is in no chain. It starts a later row, has the one before as its next, and the drift as its view.
	extends markedWindow = 1 << 29

	nodeSize = int(unsafe.Sizeof(node{}))
	nodeStep = nodeID(nodeSize / arena.Unit)
)

func (w markedWindow) id() windowID { return windowID(w &^ (leads | followed)) }

func (t *router) node(id nodeID) *node { return arena.At[node](t.memory, arena.Block(id)) }

func (t *router) head(hash uint32) nodeID { return t.heads.First(hash) }

// add registers a window that has no routes.
func (t *router) add(v *View, w windowID, hashes []uint32) {
	if len(hashes) > 0 {
		v.windows[w].routes = nodeID(t.memory.Allocate(len(hashes) * nodeSize))
		t.link(v, w, v.windows[w].routes, hashes)
	}
}

// extend registers a window under further hashes, in a row of their own. It adds to the window's drift.
func (t *router) extend(v *View, w windowID, hashes []uint32, drift int) {
	first := node{view: uint32(t.drift(v, w) + drift), window: extends, next: v.windows[w].routes}
	if len(hashes) > 0 {
		first.window |= followed
	}
	id := nodeID(t.memory.Allocate((1 + len(hashes)) * nodeSize))
	*t.node(id), v.windows[w].routes, v.routes = first, id, v.routes+1
	t.link(v, w, id+nodeStep, hashes)
}

// drift returns by how many rows or routes a window's drivers have changed since all its routes were made.
func (t *router) drift(v *View, w windowID) int {
	if id := v.windows[w].routes; id != 0 && t.node(id).window&extends != 0 {
		return int(t.node(id).view)
	}
	return 0
}

func (t *router) link(v *View, w windowID, id nodeID, hashes []uint32) {
	v.routes += int32(len(hashes))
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
	for v.windows[w].routes != 0 {
		first, count := v.windows[w].routes, 0
		v.windows[w].routes = 0
		for id, more := first, true; more; id, count = id+nodeStep, count+1 {
			n := t.node(id)
			more = n.window&followed != 0
			if n.window&extends != 0 {
				v.windows[w].routes = n.next
			} else {
				t.unlink(id, n)
			}
		}
		t.memory.Free(arena.Block(first), count*nodeSize)
		v.routes -= int32(count)
	}
}

func (t *router) unlink(id nodeID, n *node) {
	if n.window&leads != 0 {
		t.heads.Replace(t.memory, uint32(n.prev), id, n.next)
	} else {
		t.node(n.prev).next = n.next
	}
	if n.next != 0 {
		next := t.node(n.next)
		next.window, next.prev = next.window|n.window&leads, n.prev
	}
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
		mapped.Prefetch(t.node(n.next), 1)
		if n.window&leads != 0 {
			t.heads.Expect(uint32(n.prev))
		} else {
			mapped.Prefetch(t.node(n.prev), 1)
		}
	}
}
