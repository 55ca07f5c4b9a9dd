package query

import (
	"fmt"
	"slices"

	"github.com/levada-sync/levada/internal/query/traced"
	"github.com/levada-sync/levada/internal/row"
)

// Bind fills in the params and claims of a query. A claim that is missing, or not of its column's type, is NULL.
func (t *Template) Bind(params, claims Values) (*Query, error) {
	b := binderFor(claims)
	for _, name := range t.Params {
		b.in.params = b.in.params.Append(row.Cell(params[name]))
	}
	return b.bind(t)
}

func (b binder) bind(t *Template) (*Query, error) {
	b.params = t.Params
	q := b.query(t.root)
	if b.err != nil {
		return nil, b.err
	}
	if t.aggregates {
		b.nameAggregates(t, q)
	}
	return q, nil
}

// binder keeps the first mistake, and carries on with NULL.
type binder struct {
	*binding
	params   []string // the names of the inputs' params
	rule     bool
	err      error
	bytes    traced.Meter
	unusable int // how many times a claim has been read and found unusable (claim.go)
}

// binding is what the binders of one query and its rules have in common.
type binding struct {
	in       inputs
	trace    *traced.Trace // nil if what they bind is never reused
	examples bool          // every param and claim has some value of its type (example.go)
	types    []*row.Type   // as which claims have been parsed
}

func (b *binding) binder() binder { return binder{binding: b, bytes: b.trace.Meter(maxOperandBytes)} }

func binderFor(claims Values) binder {
	return (&binding{in: inputs{claims: &claimReader{claims: claims}}}).binder()
}

func (b *binding) read(name any) traced.Value { return b.trace.Read(&b.in, name) }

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
		cursor := make([]traced.Value, len(t.order))
		for i, s := range t.order {
			cursor[i] = b.value(t.operands[i], t.table.Type(s.Column))
		}
		if t.through {
			return upToAndIncluding(t.table, t.order, cursor)
		}
		return &Cond{Op: After, Order: t.order, Inclusive: t.inclusive, values: traced.Concat(cursor...)}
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
	if isNull := is(hasNull{}, value); isNull && t.is {
		return &Cond{Op: choose(t.op == NotEqual, IsNull, NotNull), Column: t.column}
	} else if isNull {
		return never
	}
	c := &Cond{Op: t.op, Column: t.column, values: value, claims: t.claims()}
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
	switch traced.Ask(firstWildcard{}, like.values) {
	case -1:
		return equalTo(like.Column, like.values)
	case 0:
		return like
	}
	return combine(And, like,
		&Cond{Op: GreaterEqual, Column: like.Column, values: derive(prefixBound{t, false}, like.values)},
		&Cond{Op: Less, Column: like.Column, values: derive(prefixBound{t, true}, like.values)})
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
	if is(hasNull{}, values) {
		if t.op == NotIn {
			return never // nothing is known to differ from NULL
		}
		values = derive(withoutNull{}, values)
	}
	switch {
	case is(empty{}, values):
		return constant(t.op == NotIn)
	case is(several{}, values):
		return &Cond{Op: t.op, Column: t.column, values: values, claims: t.claims()}
	}
	return &Cond{Op: choose(t.op == NotIn, Equal, NotEqual), Column: t.column, values: values, claims: t.claims()}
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

// operand returns the run of an operand's values. Unless it may be a list, that has one cell.
func (b *binder) operand(v operand, t *row.Type, list bool) (values traced.Value) {
	switch {
	case v.source == fromLiteral:
		return single(v.literal)
	case b.examples:
		return single(exampleOf(t))
	case b.bytes.Over():
		return null
	case v.source == fromParam:
		values = b.param(v.name, parsed{as: t, list: list})
	default:
		as := parsed{as: b.typeLike(t), list: list, claim: true, subject: v.name == subjectClaim}
		values = b.derive(as, b.read(claimName(v.name)))
		b.unusable += traced.Ask(hasNull{}, values)
	}
	if b.bytes.Add(values); b.bytes.Over() {
		b.fail("%w: its values are over %d bytes", ErrShape, maxOperandBytes)
	}
	return values
}

func (b *binder) param(name string, as parsed) traced.Value {
	text := b.read(paramNumber(slices.Index(b.params, name)))
	if is(empty{}, text) {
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

// typeLike returns the first type that surely makes the same value of any claim, as the types of all columns of user ids do.
// Rules name the same few claims many times over, and each is then parsed once.
func (b *binding) typeLike(t *row.Type) *row.Type {
	for _, other := range b.types {
		simple := t.Kind == row.Int || t.Kind == row.UUID || t.Kind == row.Text && t.Fold == other.Fold && t.Width == other.Width
		if t == other || simple && t.Kind == other.Kind && t.Name == other.Name {
			return other
		}
	}
	b.types = append(b.types, t)
	return t
}
