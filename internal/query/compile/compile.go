// Package compile turns a user's request into the canonical forms that name its views: its gates, the common views that it may
// share with other users, and its shared and personal parts.
//
// It promises that two forms with the same Key need the same rows, and compiles a query once for each pattern of its values.
// Any goroutine may use a Compiler or a Form. A User and a Sieve are for one goroutine.
package compile

import (
	"fmt"
	"sync"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/zone"
	"github.com/levada-sync/levada/internal/sys/raw"
)

// Request is a client's query in the least memory from which it can be compiled again.
type Request struct {
	template *template
	params   string // a row of the JSON of each of template.Params
}

// template is a query with the compiler that has parsed it, or with none if it does not fit the schema yet.
type template struct {
	*query.Template
	compiler *Compiler
	gather   *int // see Circles
}

func (r Request) parsed() bool { return r.template != nil && r.template.compiler != nil }

func (r Request) cells() row.Row { return raw.Bytes(r.params) }

// ExplainSize is Template.ExplainSize for any request.
func (r Request) ExplainSize(err error) error {
	if !r.parsed() {
		return err
	}
	return r.template.ExplainSize(err)
}

// Compiler turns the queries of one schema into forms.
type Compiler struct {
	// Policy, if set, says why a client may not open a query. It is set only before any use.
	Policy func(text []byte, params query.Values) error
	// Zones, if set, takes the place of this machine's own time zones. It is set only before any use.
	Zones zone.Finder

	schema    *row.Schema
	rules     *permit.Book
	templates cache[*template]
	misfits   cache[error] // of templates from other schemas
	prepared  prepared
}

// NewCompiler returns a compiler with empty caches.
func NewCompiler(schema *row.Schema, rules *permit.Rules) *Compiler {
	return &Compiler{schema: schema, rules: permit.NewBook(schema, rules)}
}

// CompilerOf returns a compiler for a schema with its own rules, as RulesOf has them. Its cost does not grow with those.
// It takes the compiler of the schema before, or nil.
func CompilerOf(schema *row.Schema, earlier *Compiler) *Compiler {
	var rules *permit.Book
	if earlier != nil {
		rules = earlier.rules
	}
	return &Compiler{schema: schema, rules: permit.BookOf(schema, rules)}
}

// Schema returns the one that it compiles for.
func (c *Compiler) Schema() *row.Schema { return c.schema }

// Request parses a query, or finds it parsed.
func (c *Compiler) Request(text []byte, params query.Values) (Request, error) {
	t, ok := c.templates.get(text)
	if !ok {
		parsed, err := query.Parse(c.schema, text)
		if err == nil {
			err = c.rules.Allow(parsed)
		}
		if err != nil {
			return unparsed(text, params, err)
		}
		t = &template{Template: parsed, compiler: c}
		c.templates.put(text, t, len(text), cacheBytes)
	}
	cells, used := make(row.Row, 0, 128), 0 // a param is read again at each use
	for i, name := range t.Params {
		used += len(params[name]) * t.Uses[i]
		if len(cells)+len(params[name]) > 2*query.MaxBytes || used > 4*query.MaxBytes {
			return Request{}, fmt.Errorf("%w: its params are over %d bytes, or %d with their repeats",
				query.ErrShape, 2*query.MaxBytes, 4*query.MaxBytes)
		}
		cells = cells.Append(row.Cell(params[name]))
	}
	return Request{t, string(cells)}, nil
}

// Weight is about the bytes that the query takes while it is open, apart from its rows.
func (r Request) Weight() int {
	if r.template == nil {
		return 0
	}
	weight, rest := r.template.Weight, r.cells()
	for _, uses := range r.template.Uses {
		var text row.Cell
		text, rest = rest.Next()
		weight += 3 * uses * len(text)
	}
	return weight
}

// NamesZone reports whether the query has been parsed, and has a time zone.
func (r Request) NamesZone() bool { return r.parsed() && r.template.NamesZone }

// Tables returns those that the query names.
func (r Request) Tables() []*row.Table { return r.template.Tables }

// compilation turns one request into forms. It knows the request's params, claims and facts only as the Values of its trace.
type compilation struct {
	query.Binding
	rules *permit.Book
	of    *query.Template
	size  int // about the bytes of its forms
}

// outcome is what a compilation has found: a query's gates if it has any and their facts were not given, or else its parts.
type outcome struct {
	gates, own []openForm
	common     *openCommon
}

func (c *compilation) run(t *template) (*outcome, error) {
	c.of = t.Template
	q, err := c.Query(t.Template)
	if err != nil {
		return nil, err
	}
	s := c.secure(q)
	if err := c.CheckValues(s.query); err != nil {
		return nil, err
	}
	if t.gather != nil {
		return c.gathered(s.query, *t.gather), nil
	}
	if len(s.gates) > 0 && traced.Is(traced.Empty{}, c.Read(anyFacts{})) {
		return c.gates(s), nil
	}
	facts := make([]traced.Value, len(s.gates))
	for i := range facts {
		facts[i] = c.Read(factNumber(i))
	}
	return c.given(s, facts), nil
}

func (c *compilation) gates(s *secured) *outcome {
	o := new(outcome)
	for _, gate := range s.gates {
		o.gates = append(o.gates, c.gateForm(gate))
	}
	return o
}

func (c *compilation) given(s *secured, facts []traced.Value) *outcome {
	o, q := new(outcome), s.given(facts)
	if q.Where.Op == query.False && c.NamedZones == nil {
		return o
	} else if q.Where.Op == query.False { // it needs the zones' rules, or their absence would tell what a gate has found
		o.own = c.parts(SharedRows, noRows(q.Table))
		return o
	}
	q = essential(q)
	o.own, o.common = c.ownParts(q), c.common(q)
	return o
}

// noRows returns a query that the table's key rules out at once, and that no change is routed to.
func noRows(t *row.Table) *query.Query {
	return &query.Query{Table: t, Where: &query.Cond{Op: query.IsNull, Column: t.Key[0]}, Order: t.Indexes[0].Order, Limit: query.NoLimit}
}

func (c *compilation) parts(kind Kind, q *query.Query, granted ...traced.Value) []openForm {
	shared, personal := split(q)
	parts := []openForm{c.form(kind, []*query.Query{shared}, 0, granted...)}
	if personal != nil {
		parts = append(parts, c.form(PersonalRows, personal, 0))
	}
	return parts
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

// inputs is the traced.Source of one compilation.
type inputs struct {
	query.Inputs
	facts []Fact
}

// The names of the inputs that are no param or claim.
type (
	factNumber int
	anyFacts   struct{} // is empty unless there are facts
)

// Append implements traced.Source.
func (in *inputs) Append(dst []byte, name any) []byte {
	switch name := name.(type) {
	case factNumber:
		return append(dst, in.facts[name]...)
	case anyFacts:
		return append(dst, "1"[:min(len(in.facts), 1)]...)
	}
	return in.Inputs.Append(dst, name)
}
