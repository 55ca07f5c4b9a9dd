package groups

import (
	"slices"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/engine/views"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// slots has the views of a group's complete subscriptions, and the rows that the client was last sent for each.
//
// A slot is one place in parallel lists, so that a patch reads only those that it needs.
//
// Invariant: the replica's rows are the union of the sent sets. A slot's sent set is its view's newest result, unless the
// view is not current or its ID is among the changed. While a subscription is being bound to other views, its slots may have
// the IDs of views that it has released. No patch takes rows then (patcher.cut).
type slots struct {
	changed  views.IDFilter
	ids      []views.ID     // of the views; 0 for a slot without one
	sent     []rows.Set     // each with a reference
	tables   []patch.Tables // of those
	owners   []owner
	size     int // the sum of countsFor over the sent sets
	filled   int // how many of tables are not 0
	sketches patch.Sketches
}

// owner says which subscription a slot belongs to. It is noOwner if the slot is free, or will be once the client is told that
// the query has ended. Its lowest bit marks the slot of a gate, which never becomes that of a part.
type owner int64

const noOwner, ofGate owner = 0, 1

func ownerOf(s *subscription) owner { return (owner(s.id) + 1) << 1 }

func (o owner) id() uint32 { return uint32(o>>1 - 1) }

func (ss *slots) prefetch() {
	mapped.PrefetchSlice(ss.ids)
	mapped.PrefetchSlice(ss.sent)
	mapped.PrefetchSlice(ss.tables)
}

func (ss *slots) set(i int, view views.ID, of owner) {
	ss.ids[i], ss.owners[i] = view, of
	ss.changed.Add(view)
}

// assign makes the slots of a complete subscription name its present views. The rows that were sent for a view that it
// no longer has stay in a slot until the next patch, so they are compared with those of the view that replaces it.
func (ss *slots) assign(s *subscription) {
	ss.assignTo(ownerOf(s), s.parts[:])
	ss.assignTo(ownerOf(s)|ofGate, s.gates)
}

func (ss *slots) assignTo(to owner, uses []views.Use) {
	var room [8]int
	own := room[:0]
	for i, of := range ss.owners {
		if of == to {
			ss.set(i, 0, of)
			own = append(own, i)
		}
	}
	for _, u := range uses {
		switch {
		case u.View == nil:
		case len(own) > 0:
			ss.set(own[0], u.ID(), to)
			own = own[1:]
		default:
			ss.set(ss.free(), u.ID(), to)
		}
	}
}

// free returns the place of a free slot, which it adds if there is none.
func (ss *slots) free() int {
	for i, id := range ss.ids {
		if id == 0 && ss.isFree(i) {
			return i
		}
	}
	ss.ids, ss.sent, ss.tables, ss.owners = extend(ss.ids), extend(ss.sent), extend(ss.tables), extend(ss.owners)
	return len(ss.ids) - 1
}

func (ss *slots) isFree(i int) bool { return ss.owners[i] == noOwner && ss.sent[i] == rows.Set{} }

// extend adds a zero to a slice. It grows the slice more gently than append, since a node has so many of them.
func extend[T any](s []T) []T {
	if len(s) == cap(s) {
		s = append(slices.Grow([]T(nil), len(s)+max(len(s)/4, 16)), s...)
	}
	return append(s, *new(T))
}

// vacate has the next patch take a subscription's rows out of the replica.
func (ss *slots) vacate(s *subscription) {
	for i, of := range ss.owners {
		if of&^ofGate == ownerOf(s) {
			ss.set(i, 0, noOwner)
		}
	}
}

// narrow leaves the ticks of a span at which all the views have a result. The span must not begin before the last patch, so
// that only the views which have changed since then have to be read.
func (ss *slots) narrow(registry *views.Registry, span *views.Span) {
	for _, i := range ss.stale(registry, make([]int, 0, 32)) {
		if id := ss.ids[i]; id != 0 {
			span.Narrow(registry.View(id))
		}
	}
}

// areCurrent reports whether all the views have a result at the latest tick.
func (ss *slots) areCurrent(registry *views.Registry) bool {
	return len(ss.behind(registry, make([]int, 0, 32))) == 0
}

// behind appends the places of the slots whose views have none.
func (ss *slots) behind(registry *views.Registry, places []int) []int {
	return registry.Select(ss.ids, new(views.IDFilter), places)
}

// hurry takes the repairs of all the views out of their backlogs, so that the group is woken once and not for each.
func (ss *slots) hurry(registry *views.Registry) {
	for _, i := range ss.behind(registry, make([]int, 0, 32)) {
		if v := registry.View(ss.ids[i]); v != nil {
			v.Hurry()
		}
	}
}

// stale appends the places of the slots whose views may have other rows than were sent.
func (ss *slots) stale(registry *views.Registry, places []int) []int {
	return registry.Select(ss.ids, &ss.changed, places)
}

// takeAt gives each slot its view's rows at a tick. It reports whether some view has news of later ticks, or is long overdue
// with it.
func (ss *slots) takeAt(registry *views.Registry, tick int64, sets *patch.Sets) (more bool) {
	stale := ss.stale(registry, make([]int, 0, 32))
	ss.changed = views.IDFilter{}
	for _, i := range stale {
		var set rows.Set
		if v := registry.View(ss.ids[i]); v != nil {
			var superseded bool
			if set, superseded = v.Rows(tick); superseded {
				ss.changed.Add(v.ID())
			}
			more = more || superseded || v.Lags()
		} else {
			ss.owners[i] = noOwner
		}
		ss.replace(i, set, sets)
	}
	ss.lend(sets)
	return more
}

// takeInPlace empties the slots of queries that have ended, and leaves the others as they are.
func (ss *slots) takeInPlace(sets *patch.Sets) {
	for i, of := range ss.owners {
		if of == noOwner {
			ss.replace(i, rows.Set{}, sets)
		}
	}
	ss.lend(sets)
}

func (ss *slots) replace(i int, set rows.Set, sets *patch.Sets) {
	if old := ss.sent[i]; old != set {
		tables := patch.TablesOf(set.Tables())
		ss.filled, ss.tables[i] = ss.filled+int(bit(tables != 0)-bit(ss.tables[i] != 0)), tables
		ss.size += countsFor(set) - countsFor(old)
		ss.sent[i] = set.Retain()
		sets.Replace(i, old)
	}
}

// release ends the references to the sent sets. If a step of the group has begun, they pass to that, since it may have been lent them.
func (ss *slots) release(task *sched.Task) {
	if task.Begun() {
		task.Retainer().TakeOver(ss.sent...)
		return
	}
	for _, set := range ss.sent {
		set.Release()
	}
}

// lend gives the list of sent sets to a patch, and then removes the free slots at its end. The patch needs no copy, since
// only the group's own task writes to that list.
func (ss *slots) lend(sets *patch.Sets) {
	ss.sketches.Fit(ss.filled)
	sets.After, sets.Tables, sets.Sketches = ss.sent, ss.tables, ss.sketches
	slices.SortFunc(sets.Replaced, func(a, b patch.Replaced) int { return a.Place - b.Place }) // they may come from several passes
	n := len(ss.ids)
	for n > 0 && ss.ids[n-1] == 0 && ss.isFree(n-1) {
		n--
	}
	if n < len(ss.ids) {
		ss.ids, ss.sent, ss.tables, ss.owners = ss.ids[:n], ss.sent[:n], ss.tables[:n], ss.owners[:n]
	}
}

// anyStale reports whether some view that has changed has rows at a tick for which a function reports true.
func (ss *slots) anyStale(registry *views.Registry, tick int64, f func(rows.Set) bool) bool {
	for _, i := range ss.stale(registry, make([]int, 0, 32)) {
		if v := registry.View(ss.ids[i]); v != nil {
			if set, _ := v.Rows(tick); f(set) {
				return true
			}
		}
	}
	return false
}
