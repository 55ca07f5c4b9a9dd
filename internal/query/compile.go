package query

import (
	"fmt"
	"sync"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/raw"
)

// Request is a client's query in the least memory from which it can be compiled again.
type Request struct {
	template *Template
	params   string // a row of the JSON of each of template.Params
}

func (r Request) cells() row.Row { return raw.Bytes(r.params) }

// ExplainSize adds to the error of a query that needs too many rows what a limit cannot do for it. That depends on the
// query alone, so it tells nothing of hidden rows.
func (r Request) ExplainSize(err error) error {
	if r.template == nil {
		return err
	}
	return r.template.root.explainSize("", err)
}

func (q *queryTemplate) explainSize(name string, err error) error {
	if q.Junction {
		err = fmt.Errorf("%w. No limit bounds the many-to-many relation %.60q, which needs all of a row's junction rows: "+
			"start from the other side, with whereExists", err, name)
	} else if q.Aggregate != nil && q.Aggregate.Group != nil {
		err = fmt.Errorf("%w. No limit bounds the groups of %s: filter its rows, or group them by fewer columns",
			err, q.Table.Name)
	}
	for _, r := range q.related {
		err = r.query.explainSize(r.name, err)
	}
	return err
}

// Compiler turns the queries of one schema into forms.
type Compiler struct {
	// Policy, if set, says why a client may not open a query. It is set only before any use.
	Policy func(text []byte, params Values) error

	schema    *row.Schema
	rules     ruleBook
	texts     *ruleTexts // of the schema's own rules
	templates cache[*Template]
	misfits   cache[error] // of templates from other schemas
	prepared  prepared

	parseSession sync.Once
	session      sessionRule
}

// NewCompiler returns a compiler with empty caches.
func NewCompiler(schema *row.Schema, rules *Rules) *Compiler {
	return &Compiler{schema: schema, rules: rules, texts: newRuleTexts(schema.Rules)}
}

// CompilerOf returns a compiler for a schema with its own rules, as RulesOf has them. Its cost does not grow with those.
// It takes the compiler of the schema before, or nil.
func CompilerOf(schema *row.Schema, earlier *Compiler) *Compiler {
	texts := newRuleTexts(schema.Rules)
	if earlier != nil {
		texts = earlier.texts.followedBy(schema.Rules)
	}
	return &Compiler{schema: schema, rules: &storedBook{schema: schema, texts: texts}, texts: texts}
}

// Schema returns the one that it compiles for.
func (c *Compiler) Schema() *row.Schema { return c.schema }

// Request parses a query, or finds it parsed.
func (c *Compiler) Request(text []byte, params Values) (Request, error) {
	template, ok := c.templates.get(text)
	if !ok {
		var err error
		if template, err = Parse(c.schema, text); err == nil {
			err = c.allow(template)
		}
		if err != nil {
			return unparsed(text, params, err)
		}
		template.compiler = c
		c.templates.put(text, template, len(text), cacheBytes)
	}
	cells, used := make(row.Row, 0, 128), 0 // a param is read again at each use
	for i, name := range template.Params {
		used += len(params[name]) * template.uses[i]
		if len(cells)+len(params[name]) > 2*MaxBytes || used > 4*MaxBytes {
			return Request{}, fmt.Errorf("%w: its params are over %d bytes, or %d with their repeats",
				ErrShape, 2*MaxBytes, 4*MaxBytes)
		}
		cells = cells.Append(row.Cell(params[name]))
	}
	return Request{template, string(cells)}, nil
}

// Weight is about the bytes that the query takes while it is open, apart from its rows.
func (r Request) Weight() int {
	if r.template == nil {
		return 0
	}
	weight, rest := r.template.weight, r.cells()
	for _, uses := range r.template.uses {
		var text row.Cell
		text, rest = rest.Next()
		weight += 3 * uses * len(text)
	}
	return weight
}

// Tables returns those that the query names.
func (r Request) Tables() []*row.Table { return r.template.tables }

// compilation turns one request into forms. It knows the request's params, claims and facts only as the Values of its trace.
type compilation struct {
	binding
	rules ruleBook
	size  int // about the bytes of its forms
}

// outcome is what a compilation has found: a query's gates if it has any and their facts were not given, or else its parts.
type outcome struct {
	gates, own []openForm
	common     *openCommon
}

func (c *compilation) run(t *Template) (*outcome, error) {
	q, err := c.binder().bind(t)
	if err != nil {
		return nil, err
	}
	s, weight := c.secure(q), c.trace.Meter(maxOperandBytes)
	if s.query.weigh(&weight); weight.Over() {
		return nil, fmt.Errorf("%w: its values are over %d bytes", ErrShape, maxOperandBytes)
	}
	if len(s.gates) > 0 && is(empty{}, c.read(anyFacts{})) {
		return c.gates(s), nil
	}
	facts := make([]traced.Value, len(s.gates))
	for i := range facts {
		facts[i] = c.read(factNumber(i))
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
	if q.Where.Op == False {
		return o
	}
	q = essential(q)
	o.own, o.common = c.parts(SharedRows, q), c.common(q)
	return o
}

func (c *compilation) parts(kind Kind, q *Query, granted ...traced.Value) []openForm {
	shared, personal := split(q)
	parts := []openForm{c.form(kind, []*Query{shared}, 0, granted...)}
	if personal != nil {
		parts = append(parts, c.form(PersonalRows, personal, 0))
	}
	return parts
}

// weigh counts all values in a query. A param can be used many times.
func (q *Query) weigh(m *traced.Meter) {
	q.Where.weigh(m)
	for _, r := range q.Related {
		r.Query.weigh(m)
	}
}

func (c *Cond) weigh(m *traced.Meter) {
	m.Add(c.values)
	for _, p := range c.Parts {
		p.weigh(m)
	}
	if c.Query != nil {
		c.Query.weigh(m)
	}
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
