package query

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// Bind fills in the params and claims of a query. A claim that is missing, or not of its column's type, is NULL.
func (t *Template) Bind(params, claims Values) (*Query, error) {
	return binder{params: params, claims: claims}.bind(t)
}

func (b binder) bind(t *Template) (*Query, error) {
	q := b.query(t.root)
	if b.err != nil {
		return nil, b.err
	}
	if t.aggregates {
		t.nameAggregates(q, b.params)
	}
	return q, nil
}

// binder keeps the first mistake, and carries on with NULL.
type binder struct {
	params, claims Values
	rule           bool
	examples       bool // every param and claim has some value of its type (example.go)
	err            error

	operands operandReader
	known    *[]knownClaim               // if set, the claims that have been parsed for this user
	repeats  map[*condTemplate]boundPart // if set, the repeated parts of rules that have been bound for this user
	unusable int                         // how many times a claim has been read and found unusable (claim.go)
	objects  map[string]Values           // the claims that hold further claims, by their full names
}

func (b *binder) fail(format string, args ...any) {
	if b.err == nil {
		b.err = fmt.Errorf(format, args...)
	}
}

func (b *binder) query(t *queryTemplate) *Query {
	q := t.Query
	q.Where = b.cond(t.where)
	q.Related = slices.Grow(q.Related, len(t.related))
	for _, r := range t.related {
		q.Related = append(q.Related, Related{r.name, b.query(r.query)})
	}
	return &q
}

func (b *binder) newCond(t *condTemplate) *Cond {
	if t.fixed != nil {
		return t.fixed
	}
	if t.claim != nil {
		return b.claimTest(t.claim)
	}
	before := b.unusable
	c := b.bindCond(t)
	if t.nested {
		c = b.denyOtherTypes(t, nest(c, t.path))
	}
	// A list, an And, an Or and an Exists can only lose by a NULL inside them. The rest could gain.
	if b.rule && b.unusable > before && t.op != In && t.op != Overlaps && t.op != And && t.op != Or && t.op != Exists {
		return never
	}
	return c
}

func (b *binder) bindCond(t *condTemplate) *Cond {
	switch t.op {
	case True, False:
		return constant(t.op == True)
	case And, Or:
		b.checkTies(t.ties)
		parts := make([]*Cond, 0, 16)
		for _, p := range t.parts {
			parts = append(parts, b.cond(p))
		}
		if t.op == Or && !b.rule && isBoundOrNull(parts) && t.parts[0].table != nil &&
			!t.parts[0].table.Columns[parts[0].Column].Nullable {
			return parts[0] // which is one range of an index
		}
		return combine(t.op, parts...)
	case Exists, NotExists:
		where := b.cond(t.query.where)
		if t.query.Limit == 0 {
			where = never
		}
		return exists(t.op, t.rule, &t.query.Query, t.query.On, where)
	case After:
		c := &Cond{Op: After, Order: t.order, Inclusive: t.inclusive}
		for i, s := range t.order {
			c.Values = append(c.Values, b.value(t.operands[i], t.table.Type(s.Column)))
		}
		if t.through {
			return upToAndIncluding(t.table, c.Order, c.Values)
		}
		return c
	case In, NotIn:
		return b.membership(t)
	case Contains, NotContains, Overlaps, NotOverlaps:
		return b.elements(t)
	case Search, NotSearch:
		return b.search(t)
	}
	return b.comparison(t)
}

// isBoundOrNull reports whether the parts of an Or are those with which a client ends a page: "up to this value, or null".
func isBoundOrNull(parts []*Cond) bool {
	return len(parts) == 2 && (parts[0].Op == LessEqual || parts[0].Op == GreaterEqual) &&
		parts[1].Op == IsNull && parts[0].Column == parts[1].Column
}

func (b *binder) comparison(t *condTemplate) *Cond {
	value := b.value(t.operands[0], t.operandType())
	switch {
	case value == nil && t.is:
		return &Cond{Op: choose(t.op == NotEqual, IsNull, NotNull), Column: t.column}
	case value == nil:
		return never
	case t.isPattern() && len(value) > MaxPattern:
		b.fail("%w: a pattern is over %d bytes", ErrShape, MaxPattern)
	case t.isPattern() && endsInEscape(value):
		b.fail("a pattern must not end with a backslash")
	}
	c := &Cond{Op: t.op, Column: t.column, Values: []row.Cell{value}}
	c.claims = t.claims()
	if t.is && t.op == NotEqual {
		return combine(Or, c, &Cond{Op: IsNull, Column: t.column})
	}
	if t.op == Like && !b.rule && t.table.Type(t.column).PlainText() {
		return withPrefix(c, t.table.Type(t.column))
	}
	return c
}

// withPrefix adds to a pattern the range of texts that start as it does, which an index can seek to.
func withPrefix(like *Cond, t *row.Type) *Cond {
	pattern := like.Values[0]
	n := bytes.IndexAny(pattern, `%_\`)
	if n < 0 {
		return equalTo(like.Column, pattern)
	} else if n == 0 {
		return like
	}
	low, high := t.PrefixRange(pattern[:n])
	return combine(And, like,
		&Cond{Op: GreaterEqual, Column: like.Column, Values: []row.Cell{low}},
		&Cond{Op: Less, Column: like.Column, Values: []row.Cell{high}})
}

// values returns the list of a test, sorted and without repeats.
func (b *binder) values(t *condTemplate) (values []row.Cell) {
	columnType := t.operandType()
	if t.list {
		values = b.list(t.operands[0], columnType)
	} else {
		values = make([]row.Cell, 0, len(t.operands))
		for _, v := range t.operands {
			values = append(values, b.value(v, columnType))
		}
	}
	if len(values) > MaxListLength {
		b.fail("%w: a list has over %d values", ErrShape, MaxListLength)
	}
	slices.SortFunc(values, columnType.Compare)
	return slices.CompactFunc(values, columnType.Equal)
}

func (b *binder) membership(t *condTemplate) *Cond {
	values := b.values(t)
	if n := len(values); n > 0 && values[n-1] == nil {
		values = values[:n-1]
		if t.op == NotIn {
			return never // nothing is known to differ from NULL
		}
	}
	switch len(values) {
	case 0:
		return constant(t.op == NotIn)
	case 1:
		return &Cond{Op: choose(t.op == NotIn, Equal, NotEqual), Column: t.column, Values: values, claims: t.claims()}
	}
	return &Cond{Op: t.op, Column: t.column, Values: values, claims: t.claims()}
}

func (b *binder) text(v operand) json.RawMessage {
	if v.source == fromClaim {
		return b.claim(v.name)
	}
	text, ok := b.params[v.name]
	if !ok {
		b.fail("the param %.60q is missing", v.name)
	}
	return text
}

func (b *binder) value(v operand, t *row.Type) row.Cell {
	if v.source == fromLiteral {
		return v.literal
	} else if b.examples {
		return exampleOf(t)
	}
	if v.source != fromClaim || b.known == nil {
		return b.parse(v, b.text(v), t)
	}
	for _, k := range *b.known {
		if k.name == v.name && parseAlike(k.of, t) {
			if b.operands.bytes += k.bytes; b.operands.exhausted() {
				b.fail("%w: its values are over %d bytes", ErrShape, maxOperandBytes)
			}
			return b.counted(v, k.value)
		}
	}
	const mostKnown = 32
	before := b.operands.bytes
	value := b.parse(v, b.text(v), t)
	if b.err == nil && len(*b.known) < mostKnown {
		*b.known = append(*b.known, knownClaim{v.name, t, value, b.operands.bytes - before})
	}
	return value
}

// knownClaim is a claim as a value of one column's type. Rules name the same few claims many times over.
type knownClaim struct {
	name  string
	of    *row.Type
	value row.Cell
	bytes int // that it counts against maxOperandBytes
}

// parseAlike reports whether two types surely make the same value of any claim, as the types of all columns of user ids do.
func parseAlike(a, b *row.Type) bool {
	simple := a.Kind == row.Int || a.Kind == row.UUID || a.Kind == row.Text && a.Fold == b.Fold && a.Width == b.Width
	return a == b || simple && a.Kind == b.Kind && a.Name == b.Name
}

// counted returns the value of an operand, having counted it if it is an unusable claim.
func (b *binder) counted(v operand, value row.Cell) row.Cell {
	if v.source == fromClaim && value == nil {
		b.unusable++
	}
	return value
}

func (b *binder) parse(v operand, text []byte, t *row.Type) row.Cell {
	c, err := b.operands.parse(t, text)
	if err != nil && v.source == fromParam {
		b.fail("the param %.60q: %w", v.name, err)
	} else if b.operands.exhausted() {
		b.fail("%w", err)
	}
	if v.source == fromClaim && v.name == subjectClaim && c != nil && !spellsExactly(text, t, c) {
		c = nil
	}
	return b.counted(v, c)
}

// list reads a param or claim for "in". A single value is a list of one.
func (b *binder) list(v operand, t *row.Type) []row.Cell {
	var items []json.RawMessage
	if v.source == fromLiteral || b.examples || !bytes.HasPrefix(bytes.TrimSpace(b.text(v)), []byte("[")) ||
		json.Unmarshal(b.text(v), &items) != nil {
		return []row.Cell{b.value(v, t)}
	}
	values := make([]row.Cell, len(items))
	for i := 0; i < len(items) && b.err == nil; i++ {
		values[i] = b.parse(v, items[i], t)
	}
	return values
}
