package declare

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Call is how a caller that knows only a declaration's name chooses among its instances.
type Call struct {
	// Params are those that are given. An optional filter applies if one is given that only such filters have.
	Params query.Values
	// Filters are the numbers, from 1, of further optional filters to apply. Those without a param have no other way.
	Filters []int
	Order   int          // which to take of each choice of orders, from 0
	Limit   int64        // 0 for the declared one
	After   query.Values // the cursor of a page, by column
	// Through, if set, is the cursor at which the page ends. It then has no limit.
	Through query.Values
}

// Instantiate returns the ordinary query that a call makes of a declaration, with its params. It needs no schema.
func Instantiate(declaration []byte, call Call) (text []byte, params query.Values, err error) {
	tree, o, err := readOutline(declaration)
	if err != nil {
		return nil, nil, err
	}
	if err := o.check(call); err != nil {
		return nil, nil, err
	}
	chosen := pruning{keep: func(number int, filter any) bool {
		return slices.Contains(call.Filters, number) || slices.ContainsFunc(paramsIn(filter, true), func(name string) bool {
			return call.Params[name] != nil && !slices.Contains(o.required, name)
		})
	}}
	all := expansion{keep: func(int, int) bool { return true }, order: call.Order}
	fields := all.expand(chosen.prune(tree)).(map[string]any)
	for _, name := range paramsIn(fields, true) {
		if call.Params[name] == nil {
			return nil, nil, fmt.Errorf("give the param %q", name)
		}
	}
	list := fields
	if top, hasTop := fields["top"].(map[string]any); hasTop {
		list = top
	}
	if call.Limit > 0 {
		list["limit"] = call.Limit
	}
	params = query.Values{}
	maps.Copy(params, call.Params)
	asParams := func(prefix string, values query.Values) any { // since nodes cache a query by its text
		cursor := map[string]any{}
		for column, value := range values {
			cursor[column], params[prefix+column] = map[string]any{"param": prefix + column}, value
		}
		return cursor
	}
	if len(call.After) > 0 {
		list["after"] = asParams("after ", call.After)
	}
	if len(call.Through) > 0 {
		list["through"] = append(slices.Clone(query.ThroughCursors(list["through"])), asParams("through ", call.Through))
		delete(list, "limit")
	}
	return []byte(canonical(fields)), params, nil
}

// Outline is what a call may choose.
type Outline struct {
	Orders  []json.RawMessage // of its rows or its groups, if there is a choice
	Limit   int64             // the greatest, or query.NoLimit
	Paged   bool
	Total   bool              // it is an aggregate of all its rows, and a limit would leave some of those out
	Filters []json.RawMessage // the optional ones

	choices         int // the most orders at any depth
	names, required []string
	most            map[string]int64 // items of each list that has a "max"
}

// OutlineOf returns that of a declaration.
func OutlineOf(declaration []byte) (Outline, error) {
	_, o, err := readOutline(declaration)
	return o, err
}

func readOutline(declaration []byte) (tree any, o Outline, err error) {
	if tree, err = decode(declaration); err != nil {
		return nil, o, err
	}
	r := reader{declaration: true}
	root := r.query(tree, true)
	if r.err != nil {
		return nil, o, r.err
	}
	o = Outline{most: map[string]int64{}, names: paramsIn(tree, true), required: paramsIn(tree, false)}
	o.Total = fieldOf(tree, "aggregate") != nil && root.top == nil && root.limit == query.NoLimit
	if root.top != nil {
		root = root.top
	}
	o.Limit, o.Paged = root.limit, root.paged
	eachParam(tree, func(name string, most json.Number) {
		if n, err := most.Int64(); err == nil {
			o.most[name] = n
		}
	})
	for _, order := range root.orders {
		if len(root.orders) > 1 {
			o.Orders = append(o.Orders, json.RawMessage(order))
		}
	}
	listing := pruning{keep: func(_ int, filter any) bool {
		o.Filters = append(o.Filters, json.RawMessage(canonical(filter)))
		return true
	}}
	all := expansion{keep: func(int, int) bool { return true }}
	all.expand(listing.prune(tree))
	o.choices = max(all.orders, 1)
	return tree, o, nil
}

func (o Outline) check(call Call) error {
	for _, name := range slices.Sorted(maps.Keys(call.Params)) {
		if len(o.names) == 0 {
			return fmt.Errorf("the query takes no param, so leave out %.60q", name)
		} else if !slices.Contains(o.names, name) {
			return fmt.Errorf("the query has no param %.60q, but only %s", name, strings.Join(o.names, ", "))
		}
		var items []ignored
		if most := o.most[name]; most > 0 && json.Unmarshal(call.Params[name], &items) == nil && int64(len(items)) > most {
			return fmt.Errorf("the list %s may have at most %d values", name, most)
		}
	}
	switch {
	case call.Order < 0 || call.Order >= o.choices:
		return fmt.Errorf("the query's orders have the numbers from 0 to %d", o.choices-1)
	case call.Limit < 0:
		return errors.New("a limit must be positive")
	case call.Limit > 0 && o.Total:
		return errors.New(`the query is an aggregate, so it takes no limit: to limit its groups, declare a "top"`)
	case o.Limit != query.NoLimit && call.Limit > o.Limit:
		return fmt.Errorf("the query's limit may be at most %d", o.Limit)
	case len(call.After)+len(call.Through) > 0 && !o.Paged:
		return errors.New("the query is not declared as paged, so it takes no cursor")
	case slices.ContainsFunc(call.Filters, func(n int) bool { return n < 1 || n > len(o.Filters) }):
		return fmt.Errorf("the query has %d optional filters, which are numbered from 1", len(o.Filters))
	}
	return nil
}

// ignored takes any JSON, and no memory.
type ignored struct{}

func (*ignored) UnmarshalJSON([]byte) error { return nil }

// pruning puts either its filter or true in the place of each "optional". It numbers them all, outer ones first.
type pruning struct {
	keep func(number int, filter any) bool
	met  int
}

func (p *pruning) prune(tree any) any {
	if name, filter := onlyField(tree); name == "optional" {
		p.met++
		if kept, inner := p.keep(p.met, filter), p.prune(filter); kept {
			return inner
		}
		return true
	}
	switch tree := tree.(type) {
	case map[string]any:
		fields := map[string]any{}
		for _, name := range slices.Sorted(maps.Keys(tree)) {
			if name == "related" { // whose names are the app's
				fields[name] = p.pruneEach(tree[name])
			} else {
				fields[name] = p.prune(tree[name])
			}
		}
		return fields
	case []any:
		if isTest(tree) {
			return tree
		}
		items := make([]any, len(tree))
		for i, item := range tree {
			items[i] = p.prune(item)
		}
		return items
	}
	return tree
}

func (p *pruning) pruneEach(tree any) map[string]any {
	fields, _ := tree.(map[string]any)
	pruned := map[string]any{}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		pruned[name] = p.prune(fields[name])
	}
	return pruned
}

// isTest tells a test, whose value may be any JSON, from a list of conditions.
func isTest(list []any) (is bool) {
	if len(list) == 3 {
		_, is = list[1].(string)
	}
	return is
}

// paramsIn returns the sorted names of a tree's params, with or without those in optional filters.
func paramsIn(tree any, optional bool) (names []string) {
	if !optional {
		tree = (&pruning{keep: func(int, any) bool { return false }}).prune(tree)
	}
	eachParam(tree, func(name string, _ json.Number) { names = append(names, name) })
	slices.Sort(names)
	return slices.Compact(names)
}

func eachParam(tree any, visit func(name string, most json.Number)) {
	items, _ := tree.([]any)
	fields, _ := tree.(map[string]any)
	most, bounded := fields["max"].(json.Number)
	if name, ok := fields["param"].(string); ok && (len(fields) == 1 || len(fields) == 2 && bounded) {
		visit(name, most)
	}
	for _, part := range slices.AppendSeq(slices.Clone(items), maps.Values(fields)) {
		eachParam(part, visit)
	}
}

// Signature is a declaration, with the types that the schema gives its params.
type Signature struct {
	Text json.RawMessage
	Outline
	Params []Param // sorted by name
	// Switches are the numbers of the optional filters that no param applies.
	Switches []int

	schema *row.Schema
}

// OrderCount is the number of values that Call.Order may have. It counts those of relations too.
func (s *Signature) OrderCount() int { return s.choices }

// Param is one of a Signature's.
type Param struct {
	Name string
	query.ParamType
	Required bool
	Most     int64 // items of a list, if the declaration bounds them
	Nullable bool  // it follows "is" or "is not", where null is a value like any other
}

// Names returns those of the declarations, sorted.
func (s *Set) Names() []string { return slices.Sorted(maps.Keys(s.texts.split().byName)) }

// Signature fails with ErrUndeclared for an unknown name, and otherwise if the declaration does not fit the schema.
// A name that the configuration no longer has stands for the latest that is kept.
func (s *Set) Signature(name string) (*Signature, error) {
	if known, ok := s.byName.Load(name); ok {
		return known.(*Signature), nil
	}
	text := s.texts.split().byName[name]
	for _, k := range slices.Backward(KeptIn(s.schema.KeptQueries)) {
		if text == nil && (k.Name() == name || k.Label == name) {
			text = k.Query
		}
	}
	if text == nil {
		return nil, ErrUndeclared
	}
	signature, err := newSignature(s.schema, text)
	if err == nil {
		s.byName.Store(name, signature)
	}
	return signature, err
}

// Former yields the kept declarations of a name that fit the schema, the latest first.
func (s *Set) Former(name string) iter.Seq[*Signature] {
	return func(yield func(*Signature) bool) {
		for _, k := range slices.Backward(KeptIn(s.schema.KeptQueries)) {
			if k.Name() != name {
				continue
			} else if signature, err := s.Signature(k.Label); err == nil && !yield(signature) {
				return
			}
		}
	}
}

func newSignature(schema *row.Schema, text json.RawMessage) (*Signature, error) {
	tree, o, err := readOutline(text)
	if err != nil {
		return nil, err
	}
	template, err := parseWhole(schema, tree, 0)
	if err != nil {
		return nil, err
	}
	signature := &Signature{Text: text, Outline: o, schema: schema}
	for i, filter := range o.Filters {
		tree, _ := decode(filter) // it has been written from a tree
		if !slices.ContainsFunc(paramsIn(tree, true), func(name string) bool { return !slices.Contains(o.required, name) }) {
			signature.Switches = append(signature.Switches, i+1)
		}
	}
	for _, name := range o.names {
		if i := slices.Index(template.Params, name); i >= 0 {
			signature.Params = append(signature.Params, Param{
				name, template.Types[i], slices.Contains(o.required, name), o.most[name], followsIs(tree, name),
			})
		}
	}
	return signature, nil
}

// parseWhole returns the instance that has every optional filter.
func parseWhole(schema *row.Schema, tree any, order int) (*query.Template, error) {
	all := expansion{keep: func(int, int) bool { return true }, order: order}
	return query.Parse(schema, query.WithAssertions([]byte(canonical(all.expand(tree)))))
}

func followsIs(tree any, param string) bool {
	items, _ := tree.([]any)
	if isTest(items) && (items[1] == "is" || items[1] == "is not") && fieldOf(items[2], "param") == param {
		return true
	}
	fields, _ := tree.(map[string]any)
	return slices.ContainsFunc(slices.AppendSeq(slices.Clone(items), maps.Values(fields)), func(part any) bool { return followsIs(part, param) })
}
