package access

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// Walk reads a list in the order of a relation inside out: the customers by name, and the jobs of each. That can stop after a page,
// where reading the jobs has to read them all. But it loses if few customers have a job that the list wants, and no count tells
// that. So the two ways take turns, each with twice the work of its last, until one is done.
//
// If the order starts with the list's own columns, the Walk instead reads the list's rows by those, to the end of a page's last tie.
type Walk struct {
	Far    *Source    // the related rows, or the list's own
	by     []row.Sort // in which they are read: the start of the list's order
	near   *Source    // the list's rows for one of those; nil if they are its own
	bounds []*query.Cond
	null   row.Row // a related row that has nothing
}

// NewWalk takes the source of the relation, the way back from that, the column that the order starts with, and what the list's
// cursors say of that column.
func NewWalk(related, back *Source, by row.Sort, bounds *query.Cond) *Walk {
	w := newWalk(related, nil, []row.Sort{by}, bounds)
	w.near = back
	for range related.Table.Columns {
		w.null = w.null.Append(nil)
	}
	return w
}

// NewOwnWalk takes the source of the list, the own columns that its order starts with, and what its cursors say of the first.
func NewOwnWalk(list *Source, by []row.Sort, bounds *query.Cond) *Walk {
	return newWalk(list, list.Join, by, bounds)
}

func newWalk(of *Source, join []query.Join, by []row.Sort, bounds *query.Cond) *Walk {
	where := &query.Cond{Op: query.And, Parts: slices.Concat(bounds.Conjuncts(), of.Tests)}
	return &Walk{Far: NewSource(of.Table, join, where, of.Table.TotalOrder(slices.Clone(by)), of.secret), by: by, bounds: bounds.Conjuncts()}
}

// Ranker takes the rows of a Race, in any order and perhaps twice.
type Ranker interface {
	// Begin forgets the rows so far.
	Begin()
	// Offer reports whether the row is one of the list's. If it has been walked to and its first value is NULL, it must be left
	// out: the user cannot read its related row.
	Offer(found store.Stored, walked bool) bool
	// HasEnough reports whether the list needs no row that comes after all of those so far.
	HasEnough() bool
}

// The work of each way's first turn. The list's own gets more, since the routes that it leads to are narrower.
var firstOwnTurn = threshold.New("work before a list is walked", 2048, 1, 8)

const firstWalk = 512

var (
	wonByWalking = threshold.NewPath("a list that a walk has read")
	endedAtTie   = threshold.NewPath("a list that was read as far as a tie in its own columns")
)

// Race offers a Ranker all the rows of a request, or by a Walk the first of them. If a walk of a relation has won, the caller has looked at
// only some of the related rows, and must hear of the changes of all.
func (r *Reader) Race(q Request, w *Walk, to Ranker) (_ Outcome, walked bool) {
	nulls := w != nil && w.near != nil && r.Passes(w.Far.Table, w.bounds, w.null) // a walk cannot find those
	if w != nil && nulls && !nullsLast(w.Far.Order[0]) {
		w = nil
	}
	began, tally, own, most := r.Work, *q.Tally, firstOwnTurn.Value(), firstWalk
	if w != nil && r.Tuning.Whim != 0 {
		own, most = 1+r.whim()/4, 1+8*r.whim()
	}
	for ; ; own, most = 2*own, 2*most {
		q.Most, q.countsFirst = own*count(w != nil), w != nil
		regrets := firstOwnTurn.ExceededBy(own) && w != nil
		to.Begin()
		if r.Each(q, func(found store.Stored) bool { return to.Offer(found, false) }) != GaveUp {
			if regrets {
				r.Regret(w.Far, r.Work-began)
			}
			if regrets && w.near != nil {
				r.Regret(w.near, r.Work-began)
			}
			return Exhausted, false
		}
		to.Begin()
		*q.Tally = tally
		if outcome := r.walk(w, q.Parent, most, to); outcome == Exhausted && nulls {
			w = nil
		} else if outcome != GaveUp {
			wonByWalking.Take()
			return outcome, w.near != nil
		}
	}
}

func (r *Reader) walk(w *Walk, parent row.Row, most int, to Ranker) Outcome {
	t, by, until := w.Far.Table, w.by, r.Work+most
	var last row.Row
	stopped := Exhausted
	outcome := r.Each(Request{Source: w.Far, Parent: parent, Want: 1, Most: most}, func(far store.Stored) (stop bool) {
		switch {
		case last != nil && t.Compare(by, last, far.Row) != 0 && to.HasEnough():
			if stopped = Satisfied; w.near == nil {
				endedAtTie.Take()
			}
		case w.near == nil:
			to.Offer(far, false)
			last = far.Row
			return false
		case far.Row.Cell(by[0].Column) == nil: // which all that follow have too
		case r.Work >= until || GaveUp == r.Each(Request{Source: w.near, Parent: far.Row, Want: All, Most: until - r.Work},
			func(found store.Stored) bool { return to.Offer(found, true) }):
			stopped = GaveUp
		default:
			last = far.Row
			return false
		}
		return true
	})
	if outcome == GaveUp {
		return GaveUp
	}
	return stopped
}
