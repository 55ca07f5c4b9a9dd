package query

import (
	"errors"
	"fmt"
	"sync"

	"github.com/levada-sync/levada/internal/row"
)

// Request is a client's query in the least memory from which it can be compiled again.
type Request struct {
	template *Template
	params   row.Row // the JSON of each of template.Params
	weight   int
}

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
	rules     *Rules
	templates cache[*Template]
	misfits   cache[error] // of templates from other schemas
}

// NewCompiler returns a compiler with empty caches.
func NewCompiler(schema *row.Schema, rules *Rules) *Compiler {
	return &Compiler{schema: schema, rules: rules}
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
		template.compiler = c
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

// Compiled is a request that has been joined with one user's read rules. Which views it needs still depends on what
// its gates find.
type Compiled struct {
	// Gates are the views whose facts Parts needs, in that order.
	Gates []Form

	secured *Secured
	secret  secrets
}

// Compile fills in a request's params and the user's claims, and applies the read rules.
func (u *User) Compile(r Request) (*Compiled, error) {
	if r.template == nil || r.template.root == nil {
		return nil, errors.New("no query")
	}
	clear(u.params)
	q, err := binder{params: r.values(u.params), claims: u.claims, known: &u.known}.bind(r.template)
	if err != nil {
		return nil, err
	}
	c := &Compiled{secured: u.secure(q), secret: u.rules.secret}
	if c.secured.query.weight() > 4*MaxBytes {
		return nil, fmt.Errorf("%w: its values are over %d bytes", ErrShape, 4*MaxBytes)
	}
	for _, gate := range c.secured.gates {
		c.Gates = append(c.Gates, gateForm(gate, c.secret))
	}
	return c, nil
}

// Parts returns the views that together hold the query's rows, for a user whose gates have found these facts. There is
// none if no row can pass. Otherwise the first is the shared part, and a second, if any, is the personal part.
//
// If the user may be able to do with the views of others instead, Parts also returns those.
func (c *Compiled) Parts(facts []Fact) (own []Form, common *Common) {
	q := c.secured.given(facts)
	if q.Where.Op == False {
		return nil, nil
	}
	q = essential(q)
	if common = c.commonWithoutLists(q, facts); common == nil {
		common = c.common(q)
	}
	return c.forms(SharedRows, q), common
}

func (c *Compiled) forms(kind Kind, q *Query) []Form {
	shared, personal := split(q)
	parts := []Form{newForm(kind, []*Query{shared}, 0, c.secret)}
	if personal != nil {
		parts = append(parts, newForm(PersonalRows, personal, 0, c.secret))
	}
	return parts
}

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
