package view

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Delta says that a view needs a row N more times, or fewer.
type Delta struct {
	Row RowID
	N   int32
}

// run works on one view at a time: it opens it, or takes it through a tick. It is kept for its buffers.
//
// When the view's err is set, everything winds down without reading more. The view is then wrong and is thrown away,
// but its flags still say truly what it has delivered.
type run struct {
	*View
	budget Budget
	reader store.Reader

	// A draft has no Set: it keeps the reader's own rows, and has neither routes nor deltas.
	set   *Set
	draft []draftRow

	values    row.Split // of the view's args
	candidate row.Split

	hits    []hit // of this view, by window
	updated bool  // some hit mattered
	deltas  []Delta

	mentioned []row.Cell // in this tick
	blinded   []windowID // that were opened blind in it
	user      row.Cell   // who is being looked up

	work, maxWork int
	workBy        []int // for each operator
	steps         int   // of tests, that have not been counted as work
	visited       int   // entries of the windows that a tick touched
	damage        error // a row of the copy could not be read

	pause    func() // if set, an opener calls it now and then
	pausedAt int    // in lots of work, when it last did

	// Buffers. Those that calls for nested windows share are used as stacks.
	listed   []entryID
	left     []RowID
	arrivals []arrival
	cells    []row.Cell
	hashes   []uint32
	low      []byte
	high     []byte
	sources  []*source
	probes   []probe // by operator; empty until the first of a run
}

type draftRow struct {
	store.Stored
	table *row.Table
	hash  uint32 // of its content, once it is packed
}

func (r *run) begin(v *View, maxWork int) {
	r.View, r.work, r.maxWork, r.steps, r.visited = v, 0, maxWork, 0, 0
	r.values.Reset(v.args)
	r.workBy = append(r.workBy[:0], make([]int, len(v.plan.Operators))...)
	r.deltas, r.listed, r.left, r.arrivals = r.deltas[:0], r.listed[:0], r.left[:0], r.arrivals[:0]
	r.mentioned, r.blinded, r.probes = r.mentioned[:0], r.blinded[:0], r.probes[:0]
}

// guard runs f so that a bug in it stops this view and no other.
func (r *run) guard(f func()) {
	defer func() {
		if p := recover(); p != nil {
			r.err, r.damage = fmt.Errorf("view failed: %v", p), cmp.Or(r.damage, Fault(p))
		}
	}()
	f()
}

// Fault returns an error if a panic came from reading a mapped file that was cut short, or whose disk failed. Such a
// read panics only on a goroutine that has called debug.SetPanicOnFault; on any other it ends the process.
func Fault(cause any) error {
	if _, ok := cause.(interface{ Addr() uintptr }); ok {
		return fmt.Errorf("%w: %v", store.ErrDamaged, cause)
	}
	return nil
}

// closeReader returns the damage that the run has met, if any.
func (r *run) closeReader() error {
	err := cmp.Or(r.reader.Close(), r.damage)
	r.damage = nil
	return err
}

// stepsPerWork is how many steps of a test take about as long as reading a row.
const stepsPerWork = 128

// test counts long lists and patterns as work, and cuts one short that would take the run past its bound.
func (r *run) test(op *query.Operator, c *query.Cond, candidate *row.Split) bool {
	if r.err != nil {
		return false
	}
	allowed := (r.maxWork - r.work + 1) * stepsPerWork
	left := allowed
	truth := c.TestWith(op.Table, candidate, &r.values, &left)
	if r.steps += allowed - left; r.steps >= stepsPerWork {
		r.spend(op, r.steps/stepsPerWork)
		r.steps %= stepsPerWork
	}
	return truth && r.err == nil
}

// checkRoutes bounds what a list under many parents can register, and reports whether the run may go on.
func (r *run) checkRoutes(routes int) bool {
	if routes > routesPerRow*r.budget.Rows && r.err == nil {
		r.err = fmt.Errorf("%w: the query watches over %d values; shorten its lists or give it a limit",
			ErrOverBudget, routesPerRow*r.budget.Rows)
	}
	return r.err == nil
}

// spend counts work, and reports whether the run may go on.
func (r *run) spend(op *query.Operator, work int) bool {
	r.workBy[op.ID] += work
	if r.work += work; r.work > r.maxWork && r.err == nil {
		r.err = ErrOverworked
	}
	return r.err == nil
}

// overBudget names the index that would help the operator that worked most.
func (r *run) overBudget(format string, limit int) error {
	reason := fmt.Sprintf(format, limit)
	if advice := r.plan.Operators[slices.Index(r.workBy, slices.Max(r.workBy))].Advice(); advice != "" {
		reason += "; " + advice
	}
	return fmt.Errorf("%w: %s", ErrOverBudget, reason)
}

func (r *run) remedy() string {
	if slices.ContainsFunc(r.plan.Operators, func(op *query.Operator) bool { return op.Guard != nil }) {
		return "give it a limit, and an = test that spares it the rows that are hidden"
	}
	return "give it a limit"
}

func (r *run) row(e entryID) row.Row {
	id := r.entries[e].row
	switch {
	case id == 0:
		return nil
	case r.set == nil:
		return r.draft[id-1].Row
	}
	return r.set.Rows.Bytes(id)
}

// roughly is what a row counts for while it is not delivered, and so may be hidden. Its length would tell of its
// values. A short row is paid for by its entry, and a longer one for at least half.
func roughly(length int) int {
	if length < 2*bytesPerSize {
		return 0
	}
	return 1 << (bits.Len(uint(length)) - 1)
}

func (r *run) addBytes(n int) {
	if r.bytes += n; r.bytes > r.budget.Bytes && r.err == nil {
		r.err = r.overBudget("the query holds over %d bytes; give it a limit", r.budget.Bytes)
	}
}

func (r *run) hold(t *row.Table, s store.Stored) RowID {
	r.addBytes(roughly(len(s.Row)))
	switch {
	case r.err != nil:
	case r.size > min(2*r.budget.Rows, maxSize/2): // a row and a window for each
		r.err = r.overBudget("the query holds over %d rows; "+r.remedy(), min(r.budget.Rows, maxSize/4))
	case r.set != nil && r.set.Rows.Arena.Fuller(3):
		r.err = ErrFull
	}
	if r.set != nil {
		return r.set.Rows.hold(t, s, r.budget.Hashes.content(t.ID, s.Row))
	}
	r.draft = append(r.draft, draftRow{Stored: s, table: t})
	return RowID(len(r.draft))
}

// release lets go of an entry's row.
func (r *run) release(e entryID) {
	r.deliver(e, false)
	r.bytes -= roughly(len(r.row(e)))
	if id := r.entries[e].row; r.set != nil {
		r.set.Rows.Release(id)
	} else if int(id) == len(r.draft) {
		r.draft = r.draft[:id-1]
	}
	r.entries[e].row = 0
}

func (r *run) deliver(e entryID, on bool) {
	at := &r.entries[e]
	if at.flags.has(delivered) == on {
		return
	}
	n := -1
	at.flags.set(delivered, on)
	if on {
		n = 1
	}
	if length := len(r.row(e)); !r.plan.Overreaches {
		r.addBytes(n * (length - roughly(length)))
	}
	if r.set != nil {
		r.deltas = append(r.deltas, Delta{at.row, int32(n)})
	}
}

// dropEntry frees an entry that is in no list, with all that is below it.
func (r *run) dropEntry(e entryID) {
	r.closeChildren(e, func(windowID) bool { return true })
	r.release(e)
	r.entries[e], r.freeEntry = entry{next: r.freeEntry}, e
	r.size--
}

func (r *run) closeChildren(e entryID, unwanted func(windowID) bool) {
	link := &r.entries[e].children // closing never moves the slices
	for w := *link; w != 0; w = *link {
		if !unwanted(w) {
			link = &r.windows[w].sibling
			continue
		}
		r.clearShelf(w)
		for child := r.windows[w].first; child != 0; {
			next := r.entries[child].next
			r.dropEntry(child)
			child = next
		}
		if r.set != nil {
			r.set.router.remove(r.View, w)
		}
		*link = r.windows[w].sibling
		r.windows[w], r.freeWindow = window{sibling: r.freeWindow}, w
		r.size--
	}
}
