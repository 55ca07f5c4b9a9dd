package replica

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// An answer reads as a tree, but parents that join by the same values share one list. So it is about as large as its
// rows, where the tree may be the product of its levels. Whatever walks a whole answer must not enter a list twice.

// sharedLists has the related lists that one evaluation has made, if another parent could ask for them.
type sharedLists struct {
	lists map[aggregateOf][]Row
	join  row.Row
}

// related returns q's list for a row of the part above it. Only beyond a junction can a row be in several lists of a
// part.
func (e *evaluation) related(above, q *query.Query, parent row.Row, beyondJunction bool) []Row {
	parent = e.replica.absent.known(above.Table, parent)
	if isLookup(q) || joinsNothing(q, parent) || !beyondJunction && joinsByKeyOf(above.Table, q) {
		return e.answer(q, parent)
	}
	s := &e.shared
	s.join = appendSharedName(s.join[:0], q, parent)
	rows, made := s.lists[aggregateOf{q, string(s.join)}]
	if !made {
		if s.lists == nil {
			s.lists = map[aggregateOf][]Row{}
		}
		list := aggregateOf{q, string(s.join)}
		rows = e.answer(q, parent)
		s.lists[list] = rows
	}
	return rows
}

// appendSharedName adds bytes that are the same for the parents that have one list: those whose values are equal, as
// 1.0 and 1.00 are. A node names the totals that it sends by their spelling.
func appendSharedName(dst row.Row, q *query.Query, parent row.Row) row.Row {
	if q.Aggregate != nil {
		return q.AppendOf(dst, nil, parent)
	}
	for _, join := range q.On {
		dst = q.Table.Type(join.Child).AppendJoinKey(dst, parent.Cell(join.Parent))
	}
	return dst
}

// isLookup reports whether q's list is found more cheaply than it is shared.
func isLookup(q *query.Query) bool {
	return len(q.Related) == 0 && q.Where.Op == query.True && q.Aggregate == nil && joinsOnKey(q)
}

// joinsByKeyOf reports whether no two rows of the parent's table join q by the same values.
func joinsByKeyOf(parent *row.Table, q *query.Query) bool {
	return !slices.ContainsFunc(parent.Key, func(column int) bool {
		return !slices.ContainsFunc(q.On, func(join query.Join) bool { return join.Parent == column })
	})
}

// growth bounds the copies in an answer that reuses earlier ones: a list that is made now is not shared with the
// parents that have kept theirs. A fresh answer ends that, once as many rows have been made again as pay for it.
type growth struct {
	rows int // made since the last fresh answer began, but for those that joined its root later
	most int
}

// growthAfter takes how many rows a fresh answer has made, and has read.
func growthAfter(made, read int) growth {
	const fewRows = 1024
	return growth{rows: made, most: 2*max(made, read) + fewRows}
}

func (g growth) hasDoubled() bool { return g.rows > g.most }

// Toll is told, during an answer and at its end, of the steps since its last call, and of the most Rows that the answer
// may have by now. A step takes about as long as testing one row. It may wait. If it panics, the replica must not be
// used again.
type Toll func(steps, rows int)

const (
	stepsPerToll = 4096
	bytesPerStep = 256
)

// meter counts for the Toll.
type meter struct{ steps, rows int }

func (r *Replica) spend(steps int) {
	if r.meter.steps += steps; r.meter.steps >= stepsPerToll {
		r.payToll()
	}
}

func (r *Replica) payToll() {
	steps := r.meter.steps
	if r.meter.steps = 0; r.Toll != nil {
		r.Toll(steps, r.meter.rows)
	}
}

func (r *Replica) count(made []Row) []Row {
	r.meter.rows += len(made)
	r.spend(len(made))
	return made
}

// Equal reports whether two answers to one query are the same.
func Equal(a, b []Row) bool { return new(comparison).equal(a, b) }

// comparison remembers its verdicts on the pairs of related lists that were costly to compare.
type comparison struct {
	steps    int
	verdicts map[[2]*Row]bool
}

func (c *comparison) equal(a, b []Row) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || slices.EqualFunc(a, b, func(x, y Row) bool {
		c.steps += 1 + len(x.data)/bytesPerStep
		return x.sameColumns(y) && x.sameRank(y) && slices.EqualFunc(x.related, y.related, c.equalLists)
	}))
}

func (c *comparison) equalLists(a, b []Row) bool {
	const fewSteps = 16
	if len(a) != len(b) || len(a) == 0 {
		return len(a) == len(b)
	}
	pair, before := [2]*Row{&a[0], &b[0]}, c.steps
	same, known := c.verdicts[pair]
	if known {
		return same
	}
	if same = c.equal(a, b); c.steps-before > fewSteps {
		if c.verdicts == nil {
			c.verdicts = map[[2]*Row]bool{}
		}
		c.verdicts[pair] = same
	}
	return same
}
