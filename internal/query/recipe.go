package query

import (
	"bytes"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/row"
)

// recipe makes the forms of every request with one signature. It is one such request, compiled in full. Values are
// never copied on their way through the compiler, so their addresses tell which variable each came from.
type recipe struct {
	secured *Secured // nil if requests with this signature have to be compiled in full
	example []row.Cell
	gates   []stencil

	mu       sync.RWMutex
	stencils map[outcome]*stencil
}

// outcome has two bits for what each gate has found, and one for whether the common form is wanted.
type outcome uint64

// stencil is a form without its values. It has no Plan if there is no such form.
type stencil struct {
	shape   string
	plan    *Plan
	gathers int
	tests   [][]piece
	user    piece
}

// piece is a literal, or else the value at a place: among the request's if that is above 0, and among the facts if below.
type piece struct {
	literal row.Cell
	place   int
}

const (
	maxStencils  = 32 // that one recipe keeps
	recipeWeight = 32 << 10
	recipeBytes  = 128 << 20 // of weight, for all recipes
)

func (c *Compiler) newRecipe(s *Secured, in *inputs, example []row.Cell) *recipe {
	r := &recipe{secured: s, example: example, stencils: map[outcome]*stencil{}}
	// Only a query that is small with any values needs no test of its weight.
	if s.query.weight()*(maxValueLength+1) > 2*4*MaxBytes || !s.listsAreOpaque() || !r.accountsFor(in) {
		return new(recipe)
	}
	for _, gate := range s.gates {
		q, gathers := c.gateQuery(gate)
		r.gates = append(r.gates, r.stencil(c, q, gathers, nil))
	}
	return r
}

// accountsFor reports whether every value is a variable or a literal. One that the compiler had worked out from the
// example would otherwise be given to other users.
func (r *recipe) accountsFor(in *inputs) bool {
	all := true
	r.secured.query.visit(func(c *Cond, _ *row.Table) {
		for _, cell := range c.Values {
			literal := func(v value) bool { return bytes.Equal(v.cell, cell) }
			all = all && (cell == nil || r.piece(cell, nil).place > 0 || slices.ContainsFunc(in.literals, literal))
		}
	})
	return all
}

// listsAreOpaque reports whether nothing looks at what the gates gather. A partial index on the column would, and so
// would sorting it among other lists for that column.
func (s *Secured) listsAreOpaque() bool {
	type column struct {
		of     *row.Table
		number int
	}
	const written = -1
	opaque, lists := true, map[column]int{} // the gate whose list each has
	s.query.visit(func(c *Cond, of *row.Table) {
		at, gate := column{of, c.Column}, written
		if c.Query != nil && len(c.Query.On) == 1 && slices.ContainsFunc(s.gates, c.asks) {
			at.number, gate = c.Query.On[0].Parent, slices.IndexFunc(s.gates, c.asks)
			for _, index := range of.Indexes {
				for _, only := range index.Only {
					opaque = opaque && only.Column != at.number
				}
			}
		} else if c.Op != In && c.Op != NotIn {
			return
		}
		if other, ok := lists[at]; ok && other != gate {
			opaque = false
		}
		lists[at] = gate
	})
	return opaque
}

func (q *Query) visit(f func(c *Cond, of *row.Table)) {
	q.Where.visit(q.Table, f)
	for _, r := range q.Related {
		r.Query.visit(f)
	}
}

func (c *Cond) visit(of *row.Table, f func(*Cond, *row.Table)) {
	f(c, of)
	for _, p := range c.Parts {
		p.visit(of, f)
	}
	if c.Query != nil {
		c.Query.visit(f)
	}
}

// stencil takes the values out of a query's form. Each of lists stands for the whole of what a gate has gathered.
func (r *recipe) stencil(c *Compiler, q *Query, gathers int, lists []row.Row) stencil {
	var s stencil
	form := c.encode(q, gathers, func(test []row.Cell) {
		pieces := make([]piece, len(test))
		for i, cell := range test {
			pieces[i] = r.piece(cell, lists)
		}
		s.tests = append(s.tests, pieces)
	})
	s.shape, s.plan, s.gathers = form.Key[:len(form.Key)-len(form.Args)], form.Plan, gathers
	return s
}

func (r *recipe) piece(cell row.Cell, lists []row.Row) piece {
	same := func(other row.Cell) bool { return len(cell) > 0 && len(other) == len(cell) && &other[0] == &cell[0] }
	if i := slices.IndexFunc(r.example, same); i >= 0 {
		return piece{place: i + 1}
	}
	if i := slices.IndexFunc(lists, func(list row.Row) bool { return list != nil && same(list.Cell(0)) }); i >= 0 {
		return piece{place: -i - 1}
	}
	return piece{literal: cell}
}

// find returns the stencil of the form, or the common form, for some facts.
func (r *recipe) find(c *Compiler, facts []Fact, wantCommon bool) *stencil {
	key := outcome(bit(wantCommon))
	for _, f := range facts {
		key = key<<2 | outcome(bit(f != ""))<<1 | outcome(bit(f == holds))
	}
	r.mu.RLock()
	s := r.stencils[key]
	r.mu.RUnlock()
	if s != nil {
		return s
	}

	s, facts = new(stencil), slices.Clone(facts)
	lists := make([]row.Row, len(facts))
	for i, f := range facts {
		if f != "" && f != holds {
			facts[i] = Fact(row.Row{}.Append(row.Cell{byte(i)}))
			lists[i] = facts[i].cells()
		}
	}
	if q := r.secured.given(facts, wantCommon); !wantCommon {
		*s = r.stencil(c, q, notAGate, lists)
	} else if q, user := c.anonymous(q); q != nil {
		*s = r.stencil(c, q, common, lists)
		s.user = r.piece(user, nil)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.stencils) < maxStencils {
		r.stencils[key] = s
	}
	return s
}

func (s *stencil) fill(values []row.Cell, facts []Fact) Form {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.shape, e.args = append(e.shape[:0], s.shape...), e.args[:0]
	for _, test := range s.tests {
		e.values = e.values[:0]
		for _, p := range test {
			switch {
			case p.place > 0:
				e.values = e.values.Append(values[p.place-1])
			case p.place < 0:
				e.values = append(e.values, facts[-p.place-1]...)
			default:
				e.values = e.values.Append(p.literal)
			}
		}
		e.args = e.args.Append(row.Cell(e.values))
	}
	return e.form(s.plan, s.gathers)
}
