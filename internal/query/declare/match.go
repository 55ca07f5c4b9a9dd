package declare

import (
	"slices"

	"github.com/levada-sync/levada/internal/query"
)

// maxSteps bounds the search for which of a client's filters is which of a declaration's. A client that gives its
// filters in the declared order needs a few steps for each, and one that does not, a step for each pair.
const maxSteps = 10_000

// matcher compares one query of a client with one declaration. In its methods, want is the declared side.
type matcher struct {
	params     query.Values
	anyParams  bool // the params are not known, and may be taken to have whatever value is wanted
	declared   bool // the other side is a declaration too, and all its instances must match
	readParams bool // some step has depended on the value of a param

	// bound is what the client gave for each declared param so far. A param that is declared twice has one value.
	bound []binding
	steps int
}

func (m *matcher) param(name string) []byte {
	m.readParams = true
	return m.params[name]
}

type binding struct {
	param string
	value *operand
}

func (m *matcher) query(want, got *queryNode) bool {
	unwanted := func(order string) bool { return !slices.Contains(want.orders, order) }
	if want.fixed != got.fixed || slices.ContainsFunc(got.orders, unwanted) || got.paged && !want.paged {
		return false
	} else if !m.rows(want, got) || !m.cond(want.having, got.having) {
		return false
	} else if (want.top == nil) != (got.top == nil) || want.top != nil && !m.query(want.top, got.top) {
		return false
	}
	sameCursor := want.paged || sameFields(want.after, got.after, m.operand) && sameFields(want.start, got.start, m.operand)
	return sameCursor && sameFields(want.zones, got.zones, m.operand) && sameFields(want.related, got.related, m.query)
}

func sameFields[T any](want, got map[string]*T, match func(want, got *T) bool) bool {
	for name, w := range want {
		if got[name] == nil || !match(w, got[name]) {
			return false
		}
	}
	return len(want) == len(got)
}

// rows compares the filters and the limit. A page that ends at a row has no limit, so that rows can move into it.
func (m *matcher) rows(want, got *queryNode) bool {
	declared := min(len(want.through), len(got.through))
	ends := got.through[declared:]
	endsAtRow := slices.ContainsFunc(ends, func(cursor map[string]*operand) bool { return len(cursor) > 0 })
	limited := want.limit == query.NoLimit || got.limit <= want.limit && (got.limit != query.NoLimit || endsAtRow)
	same := func(want, got map[string]*operand) bool { return sameFields(want, got, m.operand) }
	return limited && (want.paged || !endsAtRow) &&
		slices.EqualFunc(want.through, got.through[:declared], same) && m.cond(want.where, got.where)
}

// cond leaves the bindings as they were if it fails.
func (m *matcher) cond(want, got *condNode) (ok bool) {
	if m.steps++; m.steps > maxSteps || got.optional && !want.optional {
		return false
	}
	before := len(m.bound)
	switch {
	case want.kind == "and" && got.kind == "and":
		// The builder keeps the declared order, and that leaves far fewer ways to pair filters wrongly.
		ok = m.conjuncts(want.parts, got.parts, 1) || len(got.parts) > 1 && m.conjuncts(want.parts, got.parts, len(got.parts))
	case want.kind == "and":
		ok = m.conjuncts(want.parts, []*condNode{got}, 1)
	case want.kind != got.kind:
	case want.query != nil:
		ok = m.query(want.query, got.query)
	case want.value != nil:
		ok = got.value != nil && m.operand(want.value, got.value)
	default:
		ok = slices.EqualFunc(want.parts, got.parts, m.cond)
	}
	if !ok {
		m.bound = m.bound[:before]
	}
	return ok
}

// conjuncts pairs each of the client's filters with a declared one, leaving over only optional ones. A declared filter
// is tried against the client's next few, as many as reach says.
func (m *matcher) conjuncts(want, got []*condNode, reach int) bool {
	if len(want) == 0 || m.steps > maxSteps {
		return len(want) == 0 && len(got) == 0
	}
	before := len(m.bound)
	for i := range min(reach, len(got)) {
		if m.cond(want[0], got[i]) && m.conjuncts(want[1:], without(got, i), reach) {
			return true
		}
		m.bound = m.bound[:before]
	}
	// An optional "and" reaches here as separate filters of the client's.
	if want[0].kind == "and" && m.conjuncts(slices.Concat(want[0].parts, want[1:]), got, reach) {
		return true
	}
	// Once a filter of the client's is sure to be left over, trying each subset of the rest would use up the steps.
	leftOver := func(filter *condNode) bool { return !anyResembles(want[1:], filter) }
	return want[0].optional && !slices.ContainsFunc(got, leftOver) && m.conjuncts(want[1:], got, reach)
}

func anyResembles(want []*condNode, got *condNode) bool {
	return slices.ContainsFunc(want, func(w *condNode) bool { return resembles(w, got) })
}

// resembles reports whether a client's condition could match a declared one, or a part of a declared "and", given the
// right values.
func resembles(want, got *condNode) bool {
	switch {
	case want.kind == "and":
		return got.kind == "and" || anyResembles(want.parts, got)
	case want.kind != got.kind:
		return false
	case want.query != nil:
		return want.query.fixed == got.query.fixed && (want.query.paged ||
			!slices.ContainsFunc(got.query.where.parts, func(part *condNode) bool { return !resembles(want.query.where, part) }))
	}
	return slices.EqualFunc(want.parts, got.parts, resembles)
}

func without(parts []*condNode, i int) []*condNode {
	if i == 0 {
		return parts[1:]
	}
	return slices.Concat(parts[:i], parts[i+1:])
}

func (m *matcher) operand(want, got *operand) bool {
	switch {
	case want.isParam:
		return m.bind(want, got)
	case got.isParam && (m.anyParams || want.json != "" && want.json == string(m.param(got.param))):
		return true
	}
	if got = m.resolve(got); want.isList && got.isList {
		return slices.EqualFunc(want.items, got.items, m.operand)
	}
	return !want.isList && !got.isList && (want.constant == got.constant || want.number != "" && want.number == got.number)
}

func (m *matcher) bind(want, got *operand) bool {
	if m.anyParams {
		return true
	}
	if want.maxItems > 0 && int64(len(m.resolve(got).items)) > want.maxItems {
		return false
	} else if want.maxItems > 0 && m.declared && got.isParam && (got.maxItems == 0 || got.maxItems > want.maxItems) {
		return false
	}
	if i := slices.IndexFunc(m.bound, func(b binding) bool { return b.param == want.param }); i >= 0 {
		return m.sameValue(m.bound[i].value, got)
	}
	m.bound = append(m.bound, binding{want.param, got})
	return true
}

// sameValue compares two operands of the client's.
func (m *matcher) sameValue(a, b *operand) bool {
	if m.declared && (a.isParam || b.isParam) {
		return a.isParam == b.isParam && a.param == b.param
	} else if a.isParam && b.isParam && (a.param == b.param || string(m.param(a.param)) == string(m.param(b.param))) {
		return true
	}
	a, b = m.resolve(a), m.resolve(b)
	return a.isList == b.isList && a.constant == b.constant && slices.EqualFunc(a.items, b.items, m.sameValue)
}

// resolve replaces a client's param by its value. Decoding counts as steps, so that large params cannot make the
// search slow.
func (m *matcher) resolve(o *operand) *operand {
	if !o.isParam {
		return o
	}
	const bytesPerStep = 128
	text := m.param(o.param)
	m.steps += len(text) / bytesPerStep
	tree, err := decode(text)
	if err != nil {
		return &operand{constant: "missing"}
	}
	return literal(tree)
}
