package memtable

import (
	"bytes"
	"math"
	"math/rand/v2"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

const levels = 10 // each has a quarter of the nodes of the one below

// list is one index, ordered by key and then newest first. A node's place is that of its links, one for each of its
// levels; just before them lie its key, the key's length and its record's place.
//
// A node that is removed keeps its links, so a reader that stands on it goes on, and misses only rows born since.
type list struct {
	arena *Arena
	head  place
	salt  filter.Hash // all lists share one filter

	_     [mapped.CacheLine]byte // keeps the writer off what the readers and other writers use
	nodes uint64                 // ever linked
	_     [mapped.CacheLine]byte
}

// path is the last node, at each level, that comes before some place in a list.
type path [levels]place

const newest = math.MaxUint32

func (a *Arena) next(node place, level int) place {
	return atomic.LoadUint32(&a.words[node+place(level)])
}
func (a *Arena) recordOf(node place) place { return a.words[node-1] }

func (a *Arena) keyOf(node place) []byte {
	end := 4 * int(node-2)
	return a.bytes[end-int(a.words[node-2]) : end]
}

func (l *list) mayHave(hash filter.Hash) bool {
	return l.arena.next(l.head, 0) != 0 && (hash == filter.Any || l.arena.filter.MayHave(hash^l.salt))
}

func (a *Arena) before(node place, key []byte, record place) bool {
	order := bytes.Compare(a.keyOf(node), key)
	return order < 0 || order == 0 && a.recordOf(node) > record
}

// search finds the path to a key and record, and returns the node after it.
func (l *list) search(p *path, key []byte, record place) (after place) {
	return l.descend(p, l.head, levels-1, key, record)
}

// stepBack turns the path to some key into the path to a key that is not greater. It redoes only the levels at which
// the old path is no longer before the key, so a step to the previous node takes constant time on average.
func (l *list) stepBack(p *path, key []byte) {
	for level, node := range p {
		if node == l.head || (level == 0 || node != p[level-1]) && l.arena.before(node, key, newest) {
			l.descend(p, node, level, key, newest)
			return
		}
	}
	l.search(p, key, newest)
}

// stepOn turns the path to some place into the path to a later key and record. It redoes only the levels that lead further.
func (l *list) stepOn(p *path, key []byte, record place) {
	a, top := l.arena, 0
	for ; top+1 < levels; top++ {
		if next := a.next(p[top+1], top+1); next == 0 || !a.before(next, key, record) {
			break
		}
	}
	l.descend(p, p[top], top, key, record)
}

// descend finds the lower levels of a path, starting from a node that is before the key.
func (l *list) descend(p *path, node place, top int, key []byte, record place) (after place) {
	a := l.arena
	for level := top; level >= 0; level-- {
		known := after // not before the key, as the level above found
		for after = a.next(node, level); after != 0 && after != known; after = a.next(node, level) {
			if !a.before(after, key, record) {
				break
			}
			node = after
		}
		p[level] = node
	}
	return after
}

// find returns the node with a key that is alive at a tick, or 0.
func (l *list) find(key []byte, tick uint64) place {
	var p path
	return l.arena.aliveFrom(l.search(&p, key, newest), key, tick)
}

// aliveFrom is find, starting from a node at or before the first with the key.
func (a *Arena) aliveFrom(node place, key []byte, tick uint64) place {
	for ; node != 0; node = a.next(node, 0) {
		if order := bytes.Compare(a.keyOf(node), key); order < 0 {
			continue // it was linked since the path was found
		} else if order > 0 {
			break
		}
		if at := a.recordOf(node); a.aliveAt(at, tick) {
			return node
		} else if a.record(at).born <= tick {
			break // the older ones died before this one was born
		}
	}
	return 0
}

// nextHeight draws that of a new node. Of every four nodes in turn that reach a level, exactly one goes on to the next, which
// makes a level a better sample for Count than free draws would. Which one is random, so no pattern in the keys can hurt.
func (l *list) nextHeight() (height int) {
	n := l.nodes
	l.nodes++
	for height = 1; height < levels && n%4 == rand.NewPCG(n/4, uint64(l.salt)+uint64(height)).Uint64()%4; n /= 4 {
		height++
	}
	return height
}

// nodeWords returns the size of a node.
func nodeWords(key []byte, height int) int { return (len(key)+3)/4 + 2 + height }

// putNode writes an unlinked node into the words from a place on.
func (a *Arena) putNode(at place, key []byte, record place) (node place) {
	node = at + place(nodeWords(key, 0))
	a.words[node-2], a.words[node-1] = uint32(len(key)), record
	copy(a.keyOf(node), key)
	return node
}

// advance moves one level of a node's path past those that were linked before it since the path was found.
func (a *Arena) advance(p *path, level int, node place) {
	key, record := a.keyOf(node), a.recordOf(node)
	for next := a.next(p[level], level); next != 0 && a.before(next, key, record); next = a.next(next, level) {
		p[level] = next
	}
}

func (a *Arena) link(p *path, node place, height int) {
	for level := range height {
		a.advance(p, level, node)
	}
	a.splice(p, node, height)
}

// splice links a node right after a path.
func (a *Arena) splice(p *path, node place, height int) {
	for level := range height {
		a.words[node+place(level)] = a.next(p[level], level)
	}
	for level := range height {
		atomic.StoreUint32(&a.words[p[level]+place(level)], node)
	}
}

func (a *Arena) unlink(p *path, node place) {
	for level := range levels {
		a.advance(p, level, node)
		if a.next(p[level], level) != node {
			return
		}
		atomic.StoreUint32(&a.words[p[level]+place(level)], a.next(node, level))
	}
}
