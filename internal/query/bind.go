package query

import (
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/row/zone"
)

// Bind fills in the params and claims of a query. A claim that is missing, or not of its column's type, is NULL.
func (t *Template) Bind(params, claims Values) (*Query, error) {
	return t.BindIn(nil, params, claims)
}

// BindIn is Bind with a source of time zones.
func (t *Template) BindIn(zones zone.Finder, params, claims Values) (*Query, error) {
	in := InputsOf(claims)
	for _, name := range t.Params {
		in.Params = in.Params.Append(row.Cell(params[name]))
	}
	return (&Binding{Source: &in, Zones: zones}).Query(t)
}

// Binding fills in one query and its rules, on one goroutine.
type Binding struct {
	Source   traced.Source // Inputs, or something that passes on to them the names that it does not know
	Trace    *traced.Trace // nil if what it binds is never reused
	Examples bool          // every param and claim has some value of its type
	Zones    zone.Finder   // nil for this machine's own data
	// NamedZones are those that the queries which it has filled in have named.
	NamedZones []*zone.Rules

	types []*row.Type // as which claims have been parsed
}

// ForClaims returns a Binding for rules alone.
func ForClaims(claims Values) *Binding { return &Binding{Source: new(InputsOf(claims))} }

// Read returns an input of the Source.
func (b *Binding) Read(name any) traced.Value { return b.Trace.Read(b.Source, name) }

// HasClaim reports whether the token has one of this name.
func (b *Binding) HasClaim(name string) bool {
	return !traced.Is(traced.Empty{}, b.Read(claimName(name)))
}

// Query fills in a template.
func (b *Binding) Query(t *Template) (*Query, error) {
	binder := b.binder()
	binder.params = t.Params
	root, err := binder.numbered(t)
	if err != nil {
		return nil, err
	}
	q := binder.query(root)
	if binder.err != nil {
		return nil, binder.err
	}
	if t.stated {
		binder.nameStatements(t, q)
	}
	return q, nil
}

// binder keeps the first mistake, and carries on with NULL.
type binder struct {
	*Binding
	params   []string // the names of the inputs' params
	rule     bool
	err      error
	bytes    traced.Meter
	unusable int // how many times a claim has been read and found unusable (claim.go)
}

func (b *Binding) binder() binder { return binder{Binding: b, bytes: b.Trace.Meter(maxOperandBytes)} }

func (b *binder) fail(format string, args ...any) {
	if b.err == nil {
		b.err = fmt.Errorf(format, args...)
	}
}

func (b *binder) query(t *queryTemplate) *Query {
	q := t.Query
	q.Where = b.cond(t.where)
	q.Ranking = t.Ranking.withBounds(func(*Cond) *Cond { return b.cond(t.bounds) })
	q.Aggregate = t.Aggregate.withTopBounds(func(*Cond) *Cond { return b.cond(t.bounds) })
	q.Related = slices.Grow(q.Related, len(t.related))
	for _, r := range t.related {
		q.Related = append(q.Related, Related{r.name, b.query(r.query)})
	}
	return &q
}

func (b *binder) cond(t *condTemplate) *Cond {
	if t.fixed != nil {
		return t.fixed
	}
	if t.claim != nil {
		return b.claimTest(t.claim)
	}
	before := b.unusable
	c := b.bindCond(t)
	if t.nested {
		c = b.denyOtherTypes(t, t.nest(c))
	}
	// A list, an And, an Or and an Exists can only lose by a NULL inside them. The rest could gain.
	if b.rule && b.unusable > before && t.op != In && t.op != Overlaps && t.op != And && t.op != Or && t.op != Exists {
		return Never
	}
	return c
}

func (b *binder) bindCond(t *condTemplate) *Cond {
	switch t.op {
	case True, False:
		return Constant(t.op == True)
	case And, Or:
		parts := make([]*Cond, 0, 16)
		for _, p := range t.parts {
			parts = append(parts, b.cond(p))
		}
		if t.op == Or && !b.rule && isBoundOrNull(parts) && t.parts[0].table != nil &&
			!t.parts[0].table.ColumnAt(parts[0].Column).Nullable {
			return parts[0] // which is one range of an index
		}
		return Combine(t.op, parts...)
	case Exists, NotExists:
		where := b.cond(t.query.where)
		if t.query.Limit == 0 {
			where = Never
		}
		return NewExists(t.op, t.rule, &t.query.Query, t.query.On, where)
	case Lookup:
		return ranking(Lookup, t.column, &t.query.Query, Always)
	case After:
		cursor := make([]traced.Value, len(t.order))
		for i, s := range t.order {
			cursor[i] = b.value(t.operands[i], t.table.Type(s.Column))
		}
		if t.through {
			return upToAndIncluding(t.table, t.order, cursor)
		}
		return &Cond{Op: After, Order: t.order, Inclusive: t.inclusive, Operands: traced.Concat(cursor...)}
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
	if t.isPattern() {
		value = b.derive(checkedPattern{}, value)
	}
	if isNull := traced.Is(traced.HasNull{}, value); isNull && t.is {
		return &Cond{Op: Choose(t.op == NotEqual, IsNull, NotNull), Column: t.column}
	} else if isNull {
		return Never
	}
	c := &Cond{Op: t.op, Column: t.column, Operands: value, Claims: t.claims()}
	if t.is && t.op == NotEqual {
		return Combine(Or, c, &Cond{Op: IsNull, Column: t.column})
	}
	if t.op == Like && !b.rule && t.table.Type(t.column).PlainText() {
		return withPrefix(c, t.table.Type(t.column))
	}
	return c
}

// withPrefix adds to a pattern the range of texts that start as it does, which an index can seek to.
func withPrefix(like *Cond, t *row.Type) *Cond {
	switch traced.Ask(firstWildcard{}, like.Operands) {
	case -1:
		return EqualTo(like.Column, like.Operands)
	case 0:
		return like
	}
	return Combine(And, like,
		&Cond{Op: GreaterEqual, Column: like.Column, Operands: traced.Derived(prefixBound{t, false}, like.Operands)},
		&Cond{Op: Less, Column: like.Column, Operands: traced.Derived(prefixBound{t, true}, like.Operands)})
}

// values returns the list of a test, sorted and without repeats.
func (b *binder) values(t *condTemplate) traced.Value {
	lists := make([]traced.Value, len(t.operands))
	for i, v := range t.operands {
		lists[i] = b.operand(v, t.operandType(), t.list)
	}
	return b.derive(sortedSet{t.operandType()}, traced.Concat(lists...))
}

func (b *binder) membership(t *condTemplate) *Cond {
	values := b.values(t)
	if traced.Is(traced.HasNull{}, values) {
		if t.op == NotIn {
			return Never // nothing is known to differ from NULL
		}
		values = traced.Derived(withoutNull{}, values)
	}
	switch {
	case traced.Is(traced.Empty{}, values):
		return Constant(t.op == NotIn)
	case traced.Is(traced.Several{}, values):
		return &Cond{Op: t.op, Column: t.column, Operands: values, Claims: t.claims()}
	}
	return &Cond{Op: Choose(t.op == NotIn, Equal, NotEqual), Column: t.column, Operands: values, Claims: t.claims()}
}

func (b *binder) derive(d traced.Derivation, of traced.Value) traced.Value {
	v, err := traced.Derive(d, of)
	if err != nil {
		b.fail("%w", err)
		return null
	}
	return v
}

func (b *binder) value(v operand, t *row.Type) traced.Value { return b.operand(v, t, false) }

// operand returns the list of an operand's values. Unless it may be a list, that has one cell.
func (b *binder) operand(v operand, t *row.Type, list bool) (values traced.Value) {
	switch {
	case v.source == fromLiteral:
		return traced.Single(v.literal)
	case b.Examples:
		return traced.Single(ExampleOf(t))
	case b.bytes.Over():
		return null
	case v.source == fromParam:
		values = b.param(v.name, parsed{as: t, list: list})
	default:
		as := parsed{as: b.TypeLike(t), list: list, claim: true, subject: v.name == SubjectClaim}
		values = b.derive(as, b.Read(claimName(v.name)))
		b.unusable += traced.Ask(traced.HasNull{}, values)
	}
	if b.bytes.Add(values); b.bytes.Over() {
		b.fail("%w: its values are over %d bytes", ErrShape, maxOperandBytes)
	}
	return values
}

func (b *binder) param(name string, as parsed) traced.Value {
	text := b.Read(paramNumber(slices.Index(b.params, name)))
	if traced.Is(traced.Empty{}, text) {
		b.fail("the param %.60q is missing", name)
		return null
	}
	values, err := traced.Derive(as, text)
	if err != nil {
		b.fail("the param %.60q: %w", name, err)
		return null
	}
	return values
}

// TypeLike returns the first type that surely makes the same value of any claim, as the types of all columns of user ids do.
// Rules name the same few claims many times over, and each is then parsed once.
func (b *Binding) TypeLike(t *row.Type) *row.Type {
	for _, other := range b.types {
		simple := t.Kind == row.Int || t.Kind == row.UUID || t.Kind == row.Text && t.Fold == other.Fold && t.Width == other.Width
		if t == other || simple && t.Kind == other.Kind && t.Name == other.Name {
			return other
		}
	}
	b.types = append(b.types, t)
	return t
}

// ExampleOf returns some value of a type, or nil if it knows none. A pattern is one that only a trigram index can serve.
func ExampleOf(t *row.Type) row.Cell {
	switch {
	case t == patternType:
		return row.Cell("%example%")
	case t.Kind == row.Enum && len(t.Labels) > 0:
		return row.Cell(t.Labels[0])
	}
	for _, text := range []string{
		`1`, `false`, `"00"`, `"2000-01-01T00:00:00Z"`, `"2000-01-01T00:00:00"`, `"2000-01-01"`, `"00:00:00"`,
		`"00000000-0000-0000-0000-000000000001"`, `""`, `[]`,
	} {
		if value, err := t.ParseJSON([]byte(text)); err == nil && value != nil {
			return value
		}
	}
	return nil
}
