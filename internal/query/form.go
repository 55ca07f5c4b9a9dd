package query

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/levada-sync/levada/internal/row"
)

// Form is a query in canonical form, with its rules applied. Equal keys mean equal rows, so they share a view.
type Form struct {
	Key  string
	Plan *Plan   // shared by all forms that differ only in their Args
	Args row.Row // for each test, its values as one cell

	gathers int // the column whose values are a gate's fact
}

// Request is a client's query in the least memory from which it can be compiled again.
type Request struct {
	template *Template
	params   row.Row // the JSON of each of template.Params
	weight   int
}

// Compiler turns the queries of one schema into forms.
type Compiler struct {
	// Gathered is the most rows that a gate turns into a list. It changes no answer, and is set only before any use.
	Gathered int
	// InFull has every request compiled without a recipe, which lets a test show that they change no form.
	InFull bool
	// Policy, if set, says why a client may not open a query. It is set only before any use.
	Policy func(text []byte, params Values) error

	schema    *row.Schema
	rules     *Rules
	templates cache[*Template]
	plans     cache[*Plan]
	recipes   cache[*recipe]
	misfits   cache[error] // of templates from other schemas
	parsed    atomic.Uint64
}

// NewCompiler returns a compiler with empty caches.
func NewCompiler(schema *row.Schema, rules *Rules) *Compiler {
	return &Compiler{Gathered: maxGathered, schema: schema, rules: rules}
}

// Schema returns the one that it compiles for.
func (c *Compiler) Schema() *row.Schema { return c.schema }

// Request parses a query, or finds it parsed.
func (c *Compiler) Request(text []byte, params Values) (Request, error) {
	template, ok := c.templates.get(text)
	if !ok {
		var err error
		if template, err = Parse(c.schema, text); err == nil {
			err = c.rules.allow(template)
		}
		if err != nil {
			return unparsed(text, params, err)
		}
		template.compiler, template.number, template.inputs = c, c.parsed.Add(1), c.rules.inputsOf(template)
		c.templates.put(text, template, len(text), cacheBytes)
	}
	r := Request{template: template}
	used := 0 // a param is read again at each use
	for i, name := range template.Params {
		used += len(params[name]) * template.uses[i]
		if len(r.params)+len(params[name]) > 2*MaxBytes || used > 4*MaxBytes {
			return Request{}, fmt.Errorf("%w: its params are over %d bytes, or %d with their repeats",
				ErrShape, 2*MaxBytes, 4*MaxBytes)
		}
		r.params = r.params.Append(row.Cell(params[name]))
	}
	r.weight = template.weight + 3*used
	return r, nil
}

// Weight is about the bytes that the query takes while it is open, apart from its rows.
func (r Request) Weight() int { return r.weight }

// What a form gathers, other than a column.
const (
	nothing  = -1
	notAGate = -2
	common   = -3 // no gate either, and never the same as a form that is not common
)

func (c *Compiler) gateQuery(gate *Query) (_ *Query, gathers int) {
	q, gathers := *gate, nothing
	if len(q.On) > 0 {
		q.On, q.Limit, gathers = nil, c.Gathered+1, q.On[0].Child
	}
	return &q, gathers
}

func (c *Compiler) form(q *Query, gathers int) Form { return c.encode(q, gathers, nil) }

// encode makes a form, and shows the values of each test to a function, if there is one.
func (c *Compiler) encode(q *Query, gathers int, show func([]row.Cell)) Form {
	q = essential(q)
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.shape, e.args, e.show, e.rules = e.shape[:0], e.args[:0], show, c.rules
	e.ints(gathers)
	e.query(q)
	plan, ok := c.plans.get(e.shape)
	if !ok {
		plan = newPlan(q, c.rules, gathers >= nothing)
		c.plans.put(e.shape, plan, len(e.shape), cacheBytes)
	}
	return e.form(plan, gathers)
}

func (e *encoder) form(plan *Plan, gathers int) Form {
	// A node keeps a form for each view, so Args is the end of Key and no object of its own. Nothing writes to it.
	shape := len(e.shape)
	e.shape = append(e.shape, e.args...)
	key := string(e.shape)
	return Form{Key: key, Plan: plan, Args: unsafe.Slice(unsafe.StringData(key), len(key))[shape:], gathers: gathers}
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// weight returns the bytes of all values in a query. A param can be used many times.
func (q *Query) weight() int {
	n := q.Where.weight()
	for _, r := range q.Related {
		n += r.Query.weight()
	}
	return n
}

func (c *Cond) weight() (n int) {
	for _, v := range c.Values {
		n += len(v) + 1
	}
	for _, p := range c.Parts {
		n += p.weight()
	}
	if c.Query != nil {
		n += c.Query.weight()
	}
	return n
}

// essential leaves out what cannot change which rows a query needs.
func essential(q *Query) *Query {
	if q.isEssential() {
		return q
	}
	out := Query{Table: q.Table, On: q.On, Where: q.Where, Order: q.Order, Limit: q.Limit}
	if q.Limit == NoLimit && q.cursor() == nil {
		out.Order = q.Table.Indexes[0].Order
	}
	for _, r := range q.Related {
		if q.Where.Op != False && r.Query.Where.Op != False {
			out.Related = append(out.Related, Related{Query: essential(r.Query)})
		}
	}
	return &out
}

// isEssential spares most queries a copy. Names may stay, since no form has them.
func (q *Query) isEssential() bool {
	if q.Limit == NoLimit && q.cursor() == nil && !slices.Equal(q.Order, q.Table.Indexes[0].Order) {
		return false
	}
	return !slices.ContainsFunc(q.Related, func(r Related) bool {
		return q.Where.Op == False || r.Query.Where.Op == False || !r.Query.isEssential()
	})
}

// cursor returns the After that a scan in the query's order can seek to. That of an exists is in another order.
func (q *Query) cursor() *Cond {
	for _, c := range q.Where.conjuncts() {
		if c.Op == After && slices.Equal(c.Order, q.Order[:min(len(c.Order), len(q.Order))]) {
			return c
		}
	}
	return nil
}

// encoder splits a query into its shape, of which none is a prefix of another, and its values.
// It meets the tests in the same order as numberer.
type encoder struct {
	shape  []byte
	args   row.Row
	values row.Row
	show   func([]row.Cell)
	rules  *Rules
}

func (e *encoder) ints(values ...int) {
	for _, v := range values {
		e.shape = binary.AppendVarint(e.shape, int64(v))
	}
}

func (e *encoder) order(order []row.Sort) {
	e.ints(len(order))
	for _, s := range order {
		e.ints(s.Column<<1 | int(bit(s.Desc)))
	}
}

// identity tells a table from all others that a node's views may have at once, in forms and in routes.
func identity(t *row.Table) int { return int(t.ID) | t.Generation<<16 }

func (e *encoder) query(q *Query) {
	privacy := e.rules.sources[q.Table.ID].privacy
	e.ints(identity(q.Table), q.Limit, len(q.On), len(q.Related), int(q.partialIndexes()), len(privacy))
	e.shape = append(e.shape, privacy...)
	for _, j := range q.On {
		e.ints(j.Child, j.Parent)
	}
	e.order(q.Order)
	e.cond(q.Where)
	q.branchIndexes(func(_, _ int, usable indexSet) { e.ints(int(usable)) })
	for _, r := range q.Related {
		e.query(r.Query)
	}
}

func (e *encoder) cond(c *Cond) {
	e.ints(int(c.Op)<<1|int(bit(c.Rule)), c.Column, len(c.Parts))
	if c.Op == After {
		e.order(c.Order)
	}
	if len(c.Values) > 0 {
		if e.show != nil {
			e.show(c.Values)
		}
		e.values = c.appendValues(e.values[:0])
		e.args = e.args.Append(row.Cell(e.values))
	}
	for _, p := range c.Parts {
		e.cond(p)
	}
	if c.Query != nil {
		e.query(c.Query)
	}
}

// numberer copies a query, giving each test the slot of its values in place of the values.
type numberer struct{ slots int }

func (n *numberer) query(q *Query) *Query {
	out := *q
	out.Where, out.Related, out.partial = n.cond(q.Where), nil, q.partialIndexes()
	q.branchIndexes(func(i, j int, usable indexSet) { out.Where.conjuncts()[i].Parts[j].partial = usable })
	for _, r := range q.Related {
		out.Related = append(out.Related, Related{Query: n.query(r.Query)})
	}
	return &out
}

func (n *numberer) cond(c *Cond) *Cond {
	out := *c
	out.Values, out.Parts = nil, nil
	if len(c.Values) > 0 {
		out.slot = n.slots
		n.slots++
	}
	for _, p := range c.Parts {
		out.Parts = append(out.Parts, n.cond(p))
	}
	if c.Query != nil {
		out.Query = n.query(c.Query)
	}
	return &out
}

// cacheBytes bounds the keys of a cache. A full one starts again, which costs only time.
const cacheBytes = 2 << 20

type cache[T any] struct {
	mu      sync.RWMutex
	entries map[string]T
	bytes   int
}

func (c *cache[T]) get(key []byte) (T, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	value, ok := c.entries[string(key)]
	return value, ok
}

func (c *cache[T]) put(key []byte, value T, weight, most int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytes += weight; c.entries == nil || c.bytes > most {
		c.entries, c.bytes = map[string]T{}, weight
	}
	c.entries[string(key)] = value
}
