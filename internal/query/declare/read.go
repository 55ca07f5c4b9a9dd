package declare

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"strings"

	"github.com/levada-sync/levada/internal/query"
)

// These bound one declaration, and with it the number of its representative instances.
const (
	maxOptional = 24
	maxOrders   = 16
)

// queryNode is a query or a subquery, from a declaration or from a client, in the form in which the two are compared.
type queryNode struct {
	fixed   string    // the fields that cannot vary, such as "from" and "on", as canonical JSON
	where   *condNode // always an "and", without nested ones
	having  *condNode // likewise
	top     *queryNode
	orders  []string // as canonical JSON; a client's query has exactly one
	limit   int64    // query.NoLimit if there is none
	after   map[string]*operand
	start   map[string]*operand
	related map[string]*queryNode
	zones   map[string]*operand // of the computed columns, whose expressions are among the fixed fields
	paged   bool
	through []map[string]*operand
}

// condNode is a condition. Two can match only if their kinds are equal.
type condNode struct {
	kind     string      // "and", "or", "not", "exists", or the canonical JSON of a test without its value
	parts    []*condNode // of "and", "or" and "not"
	query    *queryNode  // of "exists"
	value    *operand    // of a test
	optional bool        // only among the parts of a declaration's "and"
}

// operand is a param, a list of operands, or else a constant: a literal or a claim.
type operand struct {
	isParam  bool
	param    string
	maxItems int64 // of a declared param that is a list; 0 if only the language bounds it

	isList bool
	items  []*operand

	constant string // equal for equal constants
	number   string // a number without its exponent or a zero's sign, as a declaration has it once Postgres has stored it
	json     string // a literal as it was written, which spares decoding a param that is written the same way
}

// reader turns decoded JSON into nodes. It keeps the first mistake, and leaves most mistakes for query.Parse to find.
type reader struct {
	declaration bool // whether "optional", "orders", "paged" and "max" mean anything
	optionals   int
	err         error
}

func (r *reader) fail(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, args...)
	}
}

func decode(text []byte) (tree any, err error) {
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	err = d.Decode(&tree)
	return tree, err
}

// canonical returns JSON whose objects have sorted keys.
func canonical(tree any) string {
	text, _ := json.Marshal(tree) // it came out of JSON
	return string(text)
}

// query reads a query. One whose rows are not shown is that of an "exists".
func (r *reader) query(tree any, shown bool) *queryNode {
	given, ok := tree.(map[string]any)
	if !ok {
		r.fail("a query must be an object")
	}
	fields := maps.Clone(given)
	maps.DeleteFunc(fields, func(_ string, value any) bool { return value == nil })
	take := func(name string) any {
		defer delete(fields, name)
		return fields[name]
	}
	take("assert") // which changes no answer
	q := &queryNode{where: r.conjunction(take("where")), having: r.conjunction(take("having")), limit: query.NoLimit}
	if top := take("top"); top != nil {
		q.top = r.query(top, shown)
	}
	for _, cursor := range query.ThroughCursors(take("through")) {
		q.through = append(q.through, readFields(cursor, r.operand))
	}
	if len(q.through) > 0 && fields["orders"] != nil {
		r.fail(`"through" needs one "order"`)
	}
	q.after, q.start = readFields(take("after"), r.operand), readFields(take("start"), r.operand)
	q.zones = readFields(fields["computed"], func(column any) *operand { return r.operand(fieldOf(column, "zone")) })
	if len(q.zones) > 0 {
		fields["computed"] = readFields(fields["computed"], func(column any) any { return fieldOf(column, "expr") })
	}
	q.related = readFields(take("related"), func(child any) *queryNode { return r.query(child, shown) })
	if limit, ok := fields["limit"].(json.Number); ok && shown { // in an "exists", a lower limit could change the filter
		q.limit, _ = limit.Int64()
		take("limit")
	}
	orders := []any{take("order")}
	if r.declaration {
		orders = r.orders(orders[0], take("orders"))
		q.paged = r.paged(take("paged"), q, shown)
	}
	for _, order := range orders {
		sorts, _ := order.([]any)
		q.orders = append(q.orders, canonical(append([]any{}, sorts...)))
	}
	q.fixed = canonical(fields)
	return q
}

func fieldOf(tree any, name string) any {
	fields, _ := tree.(map[string]any)
	return fields[name]
}

func readFields[T any](tree any, read func(any) T) map[string]T {
	fields, _ := tree.(map[string]any)
	out := make(map[string]T, len(fields))
	for name, value := range fields {
		out[name] = read(value)
	}
	return out
}

func (r *reader) orders(only, choice any) []any {
	if choice == nil {
		return []any{only}
	}
	orders, _ := choice.([]any)
	if only != nil || len(orders) == 0 || len(orders) > maxOrders {
		r.fail(`"orders" takes the place of "order", and lists from 1 to %d of them`, maxOrders)
	}
	return orders
}

func (r *reader) paged(tree any, q *queryNode, shown bool) bool {
	paged, ok := tree.(bool)
	if tree != nil && !ok || paged && (!shown || q.limit == query.NoLimit || len(q.after)+len(q.start) > 0) {
		r.fail(`"paged" is true or false; it needs a "limit", which is the largest page, and takes the place of a cursor`)
	}
	return paged
}

// conjunction reads any condition as an "and", so that it does not matter how a client groups its filters.
func (r *reader) conjunction(tree any) *condNode {
	all := &condNode{kind: "and"}
	var add func(tree any)
	add = func(tree any) {
		name, inner := onlyField(tree)
		parts, isList := inner.([]any)
		switch {
		case tree == nil || tree == true:
		case name == "and" && isList:
			for _, part := range parts {
				add(part)
			}
		case name == "optional" && r.declaration:
			if r.optionals++; r.optionals > maxOptional {
				r.fail("a declaration may have %d optional filters", maxOptional)
			}
			part := r.cond(inner)
			part.optional = true
			all.parts = append(all.parts, part)
		default:
			all.parts = append(all.parts, r.cond(tree))
		}
	}
	add(tree)
	return all
}

func onlyField(tree any) (name string, value any) {
	if fields, ok := tree.(map[string]any); ok && len(fields) == 1 {
		for name, value := range fields {
			return name, value
		}
	}
	return "", nil
}

func (r *reader) cond(tree any) *condNode {
	if test, ok := tree.([]any); ok && len(test) == 3 && !query.IsExpression(test[2]) { // for which no param may stand
		return &condNode{kind: canonical(test[:2]), value: r.operand(test[2])}
	}
	name, inner := onlyField(tree)
	parts, isList := inner.([]any)
	switch {
	case name == "and" && isList:
		return r.conjunction(tree)
	case name == "or" && isList:
		c := &condNode{kind: name}
		for _, part := range parts {
			c.parts = append(c.parts, r.cond(part))
		}
		return c
	case name == "not":
		return &condNode{kind: name, parts: []*condNode{r.cond(inner)}}
	case name == "exists":
		return &condNode{kind: name, query: r.query(inner, false)}
	case name == "optional":
		r.fail(`"optional" must be a whole "where", or a part of an "and"`)
	}
	return &condNode{kind: canonical(tree)}
}

func (r *reader) operand(tree any) *operand {
	switch tree := tree.(type) {
	case []any:
		return listOf(tree, r.operand)
	case map[string]any:
		name, isParam := tree["param"].(string)
		most, isBounded := tree["max"].(json.Number)
		switch {
		case isParam && len(tree) == 1:
			return &operand{isParam: true, param: name}
		case isParam && isBounded && len(tree) == 2 && r.declaration:
			maxItems, err := most.Int64()
			if err != nil || maxItems < 1 || maxItems > query.MaxListLength {
				r.fail(`the "max" of the param %q must be from 1 to %d`, name, query.MaxListLength)
			}
			return &operand{isParam: true, param: name, maxItems: maxItems}
		case tree["auth"] != nil && len(tree) == 1:
			return &operand{constant: "claim " + canonical(tree)}
		}
	}
	return literal(tree)
}

// literal reads a value in which nothing refers to a param or a claim.
func literal(tree any) *operand {
	if items, ok := tree.([]any); ok {
		return listOf(items, literal)
	}
	o := &operand{json: canonical(tree)}
	if number, ok := tree.(json.Number); ok { // 7 and "7" are the same value to a column that takes both
		o.constant = canonical(number.String())
		if o.number = withoutExponent(number.String()); strings.Trim(o.number, "-0.") == "" {
			o.number = strings.TrimPrefix(o.number, "-")
		}
	}
	o.constant = cmp.Or(o.constant, o.json)
	return o
}

// withoutExponent writes out a number such as 1e-7, unless it is far beyond what a float can be.
func withoutExponent(number string) string {
	const longest, exponentDigits = 32, 3
	_, exponent, found := strings.Cut(strings.ToLower(number), "e")
	if !found || len(number) > longest || len(strings.TrimLeft(exponent, "+-")) > exponentDigits {
		return number
	}
	exact, _ := new(big.Rat).SetString(number) // it came out of JSON
	decimals, _ := exact.FloatPrec()
	return exact.FloatString(decimals)
}

func listOf(items []any, read func(any) *operand) *operand {
	list := &operand{isList: true}
	for _, item := range items {
		list.items = append(list.items, read(item))
	}
	return list
}
