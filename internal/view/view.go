// Package view keeps the rows that each distinct query needs, and turns each tick into changes of those rows.
//
// A view runs the operators of a query.Plan. One run of an operator, for one parent row, is a window: a sorted list of
// entries, each a row with the windows of its subqueries. A changed row finds its windows by a route (route.go). A
// window takes it in or out, and refills from the copy (limit.go, source.go); the entries above it are judged again
// (exists.go); and what has become needed or unneeded goes out as deltas (show.go). Only that path is visited,
// also in a long list (shelf.go).
// Views that differ only in a range are told apart in crowds (crowd.go), and one view can stand for many
// users (common.go).
//
// A node has millions of windows and entries, so they are kept in an arena and refer to each other by number.
//
// The package has no clock, socket or goroutine. One goroutine owns a Set with its Views and Rows; an Opener may run
// on any other.
package view

import (
	"errors"
	"fmt"
	"iter"
	"unsafe"

	"github.com/levada-sync/levada/internal/arena"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Budget bounds one view.
type Budget struct {
	Rows      int // rows held, with evidence, rejected candidates and the rows that rules read
	Bytes     int // of those rows
	OpenReads int // rows read to open it
	TickWork  int // changes looked at and rows read in one tick, beyond which it is opened afresh instead
	Spare     int // rows that a window may keep past its limit

	Strain
}

// Why a view stopped or could not be opened. Any other error is a bug.
var (
	// ErrOverBudget is wrapped, with the reason and the index that would help.
	ErrOverBudget = errors.New("over budget")
	// ErrFull is an ErrOverBudget that is not the query's fault.
	ErrFull = fmt.Errorf("%w: the node's views hold as much as they may", ErrOverBudget)
	// ErrReopen says that nothing is wrong with the query, but its view must be opened afresh.
	ErrReopen = errors.New("view must be opened again")
	// ErrOverworked is an ErrReopen: one tick gave the view more work than opening it afresh should be.
	ErrOverworked = fmt.Errorf("%w: too much work", ErrReopen)
	// ErrSetAside is an ErrReopen: the view's users have had their share of the ticks' time.
	ErrSetAside = fmt.Errorf("%w: set aside", ErrReopen)
	// ErrCostly says that a quick attempt to open was not enough.
	ErrCostly = errors.New("view is costly to open")
	// ErrPutOff says that no attempt was made, since the user had no reads left.
	ErrPutOff = errors.New("view was put off")
)

// View is one running query.
type View struct {
	// Owner is for whoever joined the view to its Set.
	Owner any

	plan   *query.Plan
	root   *query.Operator
	args   row.Row
	err    error
	cost   *Cost
	memory *arena.Arena // that has the windows and entries; nil for a draft

	// Number 0 is never a window. Entry 0 has no row; it is the parent of the root's window and of the drivers'.
	windows    []window
	entries    []entry
	shelves    map[windowID]shelf
	freeWindow windowID
	freeEntry  entryID
	size       int // live windows and entries
	bytes      int // exact only for the rows that it delivers; see roughly
	routes     int32

	// Metered has the Set's Meter asked before each tick of the view.
	Metered bool
	futile  uint8 // see mindCrowds

	id   uint32
	work int32
}

type (
	windowID uint32
	entryID  uint32
)

// window holds every row that passes its operator's filter, up to its last entry or, if it is complete, to the end.
// The exceptions are a row whose anchor is empty, and a readable one that fails by its own columns.
// An incomplete window has at least its limit of passing entries.
type window struct {
	parent      entryID
	first, last entryID
	sibling     windowID // of the same parent, or the next free window
	routes      nodeID
	op          uint16
	flags       flags
}

type entry struct {
	row      RowID // 0 if the entry is free
	next     entryID
	children windowID
	flags    flags

	// A view has under maxSize windows, so the entry's own takes three bytes.
	windowHigh uint8
	windowLow  uint16
}

const maxSize = 1 << 24

func (e *entry) window() windowID { return windowID(e.windowHigh)<<16 | windowID(e.windowLow) }

const entrySize, windowSize = int(unsafe.Sizeof(entry{})), int(unsafe.Sizeof(window{}))

type flags uint8

const (
	touched flags = 1 << iota // this tick has a change for it, or for something below it
	stale                     // it has changed since it was last shown
	shown                     // the result depends on it

	passes    // an entry: its row meets the condition. A window: it has such an entry.
	disputed  // an entry: it fails, but only evidence proves that. A window: it has such an entry.
	delivered // an entry: clients are sent its row
	complete  // a window

	mentions            // an entry: a test of the user has looked at its row
	bound    = shown    // an entry of a driver: the driven window has its routes and its rows
	blind    = mentions // a window: it lacks rows that could only mention a user
	barred   = complete // an entry: its row fails the operator's guard, and so may be hidden
)

func (f flags) has(bit flags) bool { return f&bit != 0 }

func (f *flags) set(bit flags, on bool) {
	*f &^= bit
	if on {
		*f |= bit
	}
}

// Err says why the view stopped. A view that has stopped holds nothing.
func (v *View) Err() error { return v.err }

// Size is what the view costs in memory, in rows and windows, or in their worth of bytes or routes.
func (v *View) Size() int { return max(v.size, v.bytes/bytesPerSize, int(v.routes)*2/routesPerRow) }

const (
	bytesPerSize = 512
	routesPerRow = 4
)

// TakeWork adds the caller's own work for the view to what ticks have cost it, in about the time of reading so many
// rows. It returns the sum whenever that is worth billing, and otherwise 0.
func (v *View) TakeWork(own int) (work int) {
	if v.work += int32(own); v.work >= workLot {
		work, v.work = int(v.work), 0
	}
	return work
}

// Results yields the query's top-level rows, and perhaps a few past its limit. They give the fact of a gate.
func (v *View) Results(rows *Rows) iter.Seq[row.Row] {
	return v.results(func(e entryID) row.Row { return rows.Bytes(v.entries[e].row) })
}

func (v *View) results(rowOf func(entryID) row.Row) iter.Seq[row.Row] {
	return func(yield func(row.Row) bool) {
		for e := v.windows[v.child(0, v.root)].first; e != 0; e = v.entries[e].next {
			if v.entries[e].flags.has(passes) && !yield(rowOf(e)) {
				return
			}
		}
	}
}

// Rows yields the rows that a client needs, each as many times as it is needed.
func (v *View) Rows() iter.Seq[RowID] {
	return func(yield func(RowID) bool) {
		for i := range v.entries {
			if e := &v.entries[i]; e.flags.has(delivered) && !yield(e.row) {
				return
			}
		}
	}
}

func (v *View) operator(w windowID) *query.Operator { return v.plan.Operators[v.windows[w].op] }

// child returns the window of an entry for an operator, or 0.
func (v *View) child(e entryID, op *query.Operator) windowID {
	w := v.entries[e].children
	for w != 0 && int(v.windows[w].op) != op.ID {
		w = v.windows[w].sibling
	}
	return w
}

// empty reports whether a window is open, and is known to have no rows.
func (v *View) empty(w windowID) bool {
	return w != 0 && v.windows[w].first == 0 && !v.windows[w].flags.has(blind)
}

// The two functions below may move the slices, so no pointer to a window or an entry is kept across them.

func (v *View) addWindow(parent entryID, op *query.Operator) windowID {
	w := v.freeWindow
	if w != 0 {
		v.freeWindow = v.windows[w].sibling
	} else {
		w, v.windows = windowID(len(v.windows)), append(grown(v.memory, v.windows), window{})
	}
	v.windows[w] = window{parent: parent, sibling: v.entries[parent].children, op: uint16(op.ID), flags: stale}
	v.entries[parent].children = w
	v.size++
	return w
}

func (v *View) addEntry(w windowID, id RowID) entryID {
	e := v.freeEntry
	if e != 0 {
		v.freeEntry = v.entries[e].next
	} else {
		e, v.entries = entryID(len(v.entries)), append(grown(v.memory, v.entries), entry{})
	}
	v.entries[e] = entry{row: id, windowHigh: uint8(w >> 16), windowLow: uint16(w)}
	v.size++
	return e
}

// grown makes room for one more. Most views only ever gain a few spare rows, which is no reason to double.
func grown[T any](memory *arena.Arena, s []T) []T {
	if len(s) < cap(s) || memory == nil {
		return s
	}
	larger := append(arena.Make[T](memory, len(s)+len(s)/5+4), s...)
	arena.Release(memory, s)
	return larger
}

// touch marks the way from the root down to a window.
func (v *View) touch(w windowID) {
	for w != 0 && !v.windows[w].flags.has(touched) {
		v.windows[w].flags |= touched
		parent := &v.entries[v.windows[w].parent]
		parent.flags |= touched
		w = parent.window()
		v.takeDown(w, parent.row)
	}
}
