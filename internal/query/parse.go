package query

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/row"
)

// Limits on the shape of one query or rule.
const (
	MaxBytes      = 64 << 10
	MaxDepth      = 32 // of conditions and subqueries together
	MaxSubqueries = 32
	MaxTests      = 256
	MaxListLength = 2000
	MaxSearch     = 256
)

// What a query weighs besides its text: about the bytes of a subscription with its view, and of a parsed part.
const (
	baseWeight = 1024
	partWeight = 64
)

// ErrShape is wrapped by the errors for a query that is valid but too large.
var ErrShape = errors.New("query too large")

// Template is a checked query whose params and claims are not yet filled in.
type Template struct {
	Text      []byte
	Params    []string     // the names of those that it uses
	Uses      []int        // of each param
	Types     []ParamType  // of each param
	Tables    []*row.Table // that it names
	Weight    int          // about its bytes while it is open, apart from its params and its rows
	NamesZone bool         // a computed column of it takes a time zone
	// Shadowing is set if a computed column is named like a stored one. That is for older apps, and not to be declared anew.
	Shadowing error

	root   *queryTemplate
	stated bool        // see HasStatements
	schema *row.Schema // only if it has computed columns
	ranks  []*row.Table
}

// ParamType is the type as which a param is first used, or a list of that.
type ParamType struct {
	Type *row.Type
	List bool
}

type queryTemplate struct {
	Query   // without Where and Related
	where   *condTemplate
	bounds  *condTemplate // of its Ranking, or of its aggregate's Top; an And
	related []relatedTemplate

	answer       *row.Table // of an aggregate, whose Table may lack its computed columns once it has been parsed
	computedFrom []int      // the columns that its computed ones read
}

type relatedTemplate struct {
	name  string
	query *queryTemplate
}

// parser walks decoded JSON, so that each byte is read once however deep the query is.
type parser struct {
	schema     *row.Schema
	rule       bool
	denying    bool // it is inside an odd number of "not exists", so a test that is true can only take rows away
	tables     []*row.Table
	params     []string
	uses       []int
	types      []ParamType
	operands   int
	subqueries int
	tests      int
	inExists   int // how deeply
	stated     bool
	literals   operandReader
	computed   int
	namesZone  bool
	shadowing  error
	ranks      []*row.Table
	binder     *binder // nil unless the computed columns are to get their real numbers
}

// HasStatements reports whether the query has an Aggregate or an Assertion, so that the node states a part of its answer.
func (t *Template) HasStatements() bool { return t.stated }

// Parse checks a query's JSON against the schema.
func Parse(schema *row.Schema, text []byte) (*Template, error) {
	if len(text) > MaxBytes {
		return nil, fmt.Errorf("%w: over %d bytes", ErrShape, MaxBytes)
	}
	p := parser{schema: schema}
	root, err := p.root(text)
	if err != nil {
		return nil, err
	}
	if p.computed == 0 {
		schema = nil
	}
	weight := baseWeight + len(text) + partWeight*(p.tests+p.operands)
	return &Template{
		Text: bytes.Clone(text), Params: p.params, Uses: p.uses, Types: p.types, Tables: p.tables, Weight: weight,
		root: root, stated: p.stated, schema: schema, ranks: p.ranks, NamesZone: p.namesZone, Shadowing: p.shadowing,
	}, nil
}

func (p *parser) root(text []byte) (*queryTemplate, error) {
	tree, err := Decode(text)
	if err != nil {
		return nil, err
	} else if p.schema.HasFormerNames() {
		withPresentNames(p.schema, tree, nil)
	}
	root, err := p.query(tree, nil, 0)
	if err != nil {
		return nil, err
	}
	root.findFamilies(true)
	return root, checkWholeRows(p.schema, tree)
}

// Unparsed returns a Template that cannot be bound, for a query that does not fit the schema yet. Its params are all those given.
func Unparsed(text []byte, params Values) *Template {
	t := &Template{Text: bytes.Clone(text), Params: slices.Sorted(maps.Keys(params)), Weight: baseWeight + len(text)}
	for name, value := range params {
		t.Weight += partWeight + len(name) + len(value)
	}
	return t
}

// Decode reads JSON for the functions here that take a tree.
func Decode(text []byte) (tree any, err error) {
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	if err := d.Decode(&tree); err != nil {
		return nil, fmt.Errorf("not JSON: %w", err)
	}
	return tree, nil
}

// Object returns tree as an object, which if any names are given may have no others.
func Object(tree any, what string, names ...string) (map[string]any, error) {
	fields, ok := tree.(map[string]any)
	if !ok {
		return nil, fmt.Errorf("%s must be an object", what)
	}
	for _, name := range sortedNames(fields) {
		if len(names) > 0 && !slices.Contains(names, name) {
			return nil, fmt.Errorf("%s has no field %.60q; it has %q", what, name, names)
		}
	}
	return fields, nil
}

func sortedNames(fields map[string]any) []string { return slices.Sorted(maps.Keys(fields)) }

func (p *parser) query(tree any, parent *row.Table, depth int) (*queryTemplate, error) {
	fields, err := Object(tree, "a query", "from", "via", "on", "where", "order", "after", "start", "through", "limit",
		"related", "aggregate", "group", "select", "assert", "computed", "having", "top")
	if err != nil {
		return nil, err
	}
	if fields["via"] != nil {
		return p.manyToMany(fields, parent, depth)
	}
	p.subqueries++
	if p.subqueries > MaxSubqueries+1 {
		return nil, fmt.Errorf("%w: over %d subqueries", ErrShape, MaxSubqueries)
	}
	name, _ := fields["from"].(string)
	q := &queryTemplate{Query: Query{Table: p.schema.Table(name)}}
	if q.Table == nil {
		return nil, p.schema.Lacks[name].Explain(fmt.Errorf("from: no synced table is called %.60q", name))
	}
	p.tables = append(p.tables, q.Table)
	if q.On, err = parseOn(fields["on"], q.Table, parent); err != nil {
		return nil, fmt.Errorf("on: %w", err)
	}
	if table := q.Table; fields["computed"] != nil {
		defer func() { q.Table = table }()
		if q.Table, err = p.parseComputed(fields["computed"], q); err != nil {
			return nil, fmt.Errorf("computed: %w", err)
		}
	}
	var lookups []*condTemplate
	if isRanked(fields) {
		lookups, err = p.parseRanking(fields, q, depth)
	} else {
		q.Order, err = parseOrder(fields["order"], q.Table)
	}
	if err != nil {
		return nil, fmt.Errorf("order: %w", err)
	}
	if q.Limit, err = parseLimit(fields["limit"]); err != nil {
		return nil, err
	}
	if q.where, err = p.where(fields, q, lookups, depth); err != nil {
		return nil, err
	}
	if q.Aggregate, err = parseAggregate(fields, &q.Query, parent); err != nil {
		return nil, err
	}
	if q.Aggregate != nil {
		q.answer = q.Answer()
	}
	if fields["top"] != nil {
		if err := p.parseTop(fields["top"], q, depth); err != nil {
			return nil, fmt.Errorf("top: %w", err)
		}
	}
	if q.Select, err = parseSelect(fields["select"], &q.Query); err != nil {
		return nil, fmt.Errorf("select: %w", err)
	}
	if q.Assertion, err = p.parseAssertion(fields["assert"], &q.Query); err != nil {
		return nil, err
	} else if err := p.checkRanking(q); err != nil {
		return nil, err
	}
	p.stated = p.stated || q.Aggregate != nil
	if fields["related"] == nil {
		return q, nil
	}
	related, err := Object(fields["related"], "related")
	if err != nil {
		return nil, err
	}
	for _, name := range sortedNames(related) {
		if _, err := p.related(fields, q, name, depth); err != nil {
			return nil, err
		}
	}
	return q, nil
}

// related parses one of q's relations, unless that has been done.
func (p *parser) related(fields map[string]any, q *queryTemplate, name string, depth int) (*queryTemplate, error) {
	at, parsed := slices.BinarySearchFunc(q.related, name, func(r relatedTemplate, name string) int { return strings.Compare(r.name, name) })
	if parsed {
		return q.related[at].query, nil
	}
	child, err := p.query(fields["related"].(map[string]any)[name], q.Table, depth+1)
	if row.IsComputed(q.Table.Column(name)) {
		err = errors.New("a computed column has that name too")
	}
	if err != nil {
		return nil, fmt.Errorf("related %.60q: %w", name, err)
	}
	q.related = slices.Insert(q.related, at, relatedTemplate{name, child})
	return child, nil
}

// manyToMany returns the junction that a subquery goes by way of, with the rest of the subquery as its one relation.
// The limit then applies to each junction row, which gives a client at least the first rows of all of them together.
func (p *parser) manyToMany(fields map[string]any, parent *row.Table, depth int) (*queryTemplate, error) {
	via, err := Object(fields["via"], "via", "from", "on")
	if err != nil {
		return nil, err
	} else if parent == nil {
		return nil, errors.New("via: only a subquery has a parent")
	} else if fields["aggregate"] != nil {
		return nil, errAggregateVia
	} else if isRanked(fields) {
		return nil, errors.New("via: a many-to-many relation cannot be ordered or filtered by a further relation")
	}
	junction, err := p.query(via, parent, depth)
	if err != nil {
		return nil, fmt.Errorf("via: %w", err)
	}
	fields = maps.Clone(fields)
	delete(fields, "via")
	target, err := p.query(fields, junction.Table, depth+1)
	junction.Junction, junction.related = true, []relatedTemplate{{query: target}}
	return junction, err
}

func (p *parser) where(fields map[string]any, q *queryTemplate, lookups []*condTemplate, depth int) (*condTemplate, error) {
	all := &condTemplate{op: And, parts: lookups}
	cursors, sorted := all, &q.Query
	if r := q.Ranking; r != nil {
		q.bounds = &condTemplate{op: And}
		cursors, sorted = q.bounds, &Query{Table: r.Table, Order: r.Order}
	}
	if fields["where"] != nil {
		c, err := p.cond(fields["where"], q.Table, false, depth+1)
		if err != nil {
			return nil, fmt.Errorf("where: %w", err)
		}
		all.parts = append(all.parts, c)
	}
	if fields["having"] != nil {
		c, err := p.havingMeasures(fields, q, depth)
		if err != nil {
			return nil, fmt.Errorf("having: %w", err)
		}
		cursors.parts = append(cursors.parts, c)
	}
	ends, err := p.cursors(fields, sorted)
	if cursors.parts = append(cursors.parts, ends...); len(all.parts) == 1 {
		return all.parts[0], err
	}
	return all, err
}

// cursors reads the fields "after", "start" and "through".
func (p *parser) cursors(fields map[string]any, sorted *Query) (all []*condTemplate, _ error) {
	if fields["after"] != nil && fields["start"] != nil {
		return nil, errors.New("give either after or start")
	}
	for _, name := range []string{"after", "start"} {
		if fields[name] == nil {
			continue
		}
		c, err := p.cursor(fields[name], sorted)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		c.inclusive, all = name == "start", append(all, c)
	}
	for _, cursor := range ThroughCursors(fields["through"]) {
		c, err := p.through(cursor, sorted)
		if err != nil {
			return nil, fmt.Errorf("through: %w", err)
		}
		all = append(all, c)
	}
	return all, nil
}

func (p *parser) cursor(tree any, q *Query) (*condTemplate, error) {
	fields, err := Object(tree, "a cursor")
	if err != nil {
		return nil, err
	}
	if len(fields) == 0 {
		return &condTemplate{op: True}, nil
	}
	c := &condTemplate{op: After, table: q.Table, order: q.Order[:min(len(fields), len(q.Order))]}
	for i, s := range c.order {
		if value, ok := fields[q.Table.ColumnAt(s.Column).Name]; ok {
			// A key of any type breaks ties, but the SQL of a write rule could not follow that order.
			if err := q.Table.Type(s.Column).CheckRangeInRule(); err != nil && p.rule {
				return nil, fmt.Errorf("%s %w", q.Table.ColumnAt(s.Column).Name, err)
			}
			// A key that comes first breaks no ties: the cursor is a range of it.
			if t := q.Table.Type(s.Column); i == 0 && t.Unmatched != "" {
				return nil, fmt.Errorf("%s.%s %w", q.Table.Name, q.Table.ColumnAt(s.Column).Name, t.CheckOrder())
			}
			v, err := p.operand(value, q.Table.Type(s.Column))
			if err != nil {
				return nil, err
			}
			c.operands = append(c.operands, v)
		}
	}
	if len(c.operands) != len(fields) {
		return nil, errors.New("a cursor must name a leading part of the order")
	}
	return c, nil
}

// FindColumn returns the column that a tree names. It refuses a column whose type fails the check for its use, if there is one.
func FindColumn(t *row.Table, name any, check func(*row.Type) error) (int, error) {
	text, _ := name.(string)
	column := t.Column(text)
	if column < 0 {
		column = shadowedAs(t, text)
	}
	if column < 0 {
		return 0, t.Lacks[text].Explain(fmt.Errorf("%s has no synced column %.60q", t.Name, text))
	}
	if check != nil {
		if err := check(t.Type(column)); err != nil {
			return 0, fmt.Errorf("%s.%s %w", t.Name, text, err)
		}
	}
	return column, nil
}

func parseOn(tree any, child, parent *row.Table) ([]Join, error) {
	if tree == nil {
		return nil, nil
	}
	if parent == nil {
		return nil, errors.New("only a subquery has a parent")
	}
	fields, err := Object(tree, "it")
	if err != nil {
		return nil, err
	}
	var on []Join
	for _, name := range sortedNames(fields) {
		var j Join
		if j.Child, err = FindColumn(child, name, (*row.Type).CheckEquality); err != nil {
			return nil, err
		}
		if j.Parent, err = findStored(parent, fields[name], (*row.Type).CheckEquality); err != nil {
			return nil, err
		}
		if err := child.Type(j.Child).CheckJoin(parent.Type(j.Parent)); err != nil {
			return nil, fmt.Errorf("%s.%s %w", child.Name, name, err)
		}
		on = append(on, j)
	}
	slices.SortFunc(on, compareJoins)
	return on, nil
}

func parseOrder(tree any, t *row.Table) ([]row.Sort, error) {
	list, ok := tree.([]any)
	if !ok && tree != nil {
		return nil, errors.New("it must be a list")
	}
	var order []row.Sort
	for _, item := range list {
		words, err := sortWords(item)
		if err != nil {
			return nil, err
		}
		s, err := parseSort(words, words[0], t)
		if err != nil {
			return nil, err
		}
		order = append(order, s)
	}
	return t.TotalOrder(order), nil
}

// sortWords checks the form of one part of an order.
func sortWords(tree any) ([]any, error) {
	words, _ := tree.([]any)
	placesNulls := len(words) == 3 && (words[2] == "nulls first" || words[2] == "nulls last")
	if len(words) != 2 && !placesNulls || words[1] != "asc" && words[1] != "desc" {
		return nil, errors.New(`each part must be [COLUMN, "asc" or "desc"], and may add "nulls first" or "nulls last"`)
	}
	return words, nil
}

func parseSort(words []any, name any, t *row.Table) (s row.Sort, err error) {
	s.Desc = words[1] == "desc"
	s.NullsLow = len(words) == 3 && (words[2] == "nulls last") == s.Desc
	s.Column, err = FindColumn(t, name, (*row.Type).CheckOrder)
	if text, _ := name.(string); err != nil && t.Column(text) < 0 && strings.Contains(text, ".") {
		err = fmt.Errorf("%w; to order by a relation's column, give the query that relation too", err)
	}
	return s, err
}

func parseLimit(tree any) (int, error) {
	if tree == nil {
		return NoLimit, nil
	}
	number, _ := tree.(json.Number)
	limit, err := number.Int64()
	if err != nil || limit < 0 {
		return 0, errors.New("limit must be a whole number, 0 or more")
	}
	return int(min(limit, 1<<30)), nil
}
