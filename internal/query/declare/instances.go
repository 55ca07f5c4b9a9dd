package declare

import (
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Instance is one query that a declaration allows, with its params unbound.
type Instance struct {
	Name     string // of the declaration
	Text     []byte // an ordinary query, with the greatest limit and no cursor of a page
	Template *query.Template
	Filtered bool // it has some optional filter
}

// Instances returns representative instances of every declaration. In each of its orders, a declaration is taken
// without its optional filters, with each of them alone, and with all of them. So n optional filters give n+2 instances
// and not 2^n, yet every filter appears with the mandatory ones that an index for it would begin with.
func (s *Set) Instances() []Instance { return s.whole().instances }

// instancesOf returns none if any of them does not fit the schema.
func instancesOf(schema *row.Schema, name string, tree any) ([]Instance, error) {
	all := expansion{keep: func(int, int) bool { return true }}
	all.expand(tree)
	filters := []func(first, end int) bool{func(int, int) bool { return false }}
	for n := range all.optionals {
		filters = append(filters, func(first, end int) bool { return first <= n && n < end })
	}
	filters = append(filters, all.keep)

	var instances []Instance
	seen := map[string]bool{}
	for order := range max(all.orders, 1) {
		for i, keep := range filters {
			e := expansion{keep: keep, order: order}
			text := canonical(e.expand(tree))
			if seen[text] {
				continue
			}
			seen[text] = true
			template, err := query.Parse(schema, query.WithAssertions([]byte(text)))
			if err != nil {
				return nil, err
			} else if template.Shadowing != nil {
				return nil, template.Shadowing
			}
			instances = append(instances, Instance{name, []byte(text), template, i > 0})
		}
	}
	return instances, nil
}

// expansion makes one ordinary query of a declaration that reader has accepted.
type expansion struct {
	// keep says whether an optional filter applies. Filters are numbered as they are met: this one has the number first,
	// and those within it have the numbers up to end.
	keep  func(first, end int) bool
	order int // which to take of each choice of orders

	optionals int // met so far
	orders    int // the longest choice met so far
}

func (e *expansion) expand(tree any) any {
	fields := maps.Clone(tree.(map[string]any))
	if orders, ok := fields["orders"].([]any); ok {
		fields["order"], e.orders = orders[min(e.order, len(orders)-1)], max(e.orders, len(orders))
	}
	delete(fields, "orders")
	delete(fields, "paged")
	for _, name := range []string{"where", "having"} {
		if fields[name] != nil {
			fields[name] = e.cond(fields[name])
		}
	}
	if fields["top"] != nil {
		fields["top"] = e.expand(fields["top"])
	}
	if related, ok := fields["related"].(map[string]any); ok {
		children := map[string]any{}
		for _, name := range slices.Sorted(maps.Keys(related)) {
			children[name] = e.expand(related[name])
		}
		fields["related"] = children
	}
	return fields
}

func (e *expansion) cond(tree any) any {
	if test, ok := tree.([]any); ok && len(test) == 3 {
		if value, ok := test[2].(map[string]any); ok && value["param"] != nil && value["max"] != nil && len(value) == 2 {
			return []any{test[0], test[1], map[string]any{"param": value["param"]}}
		}
	}
	name, inner := onlyField(tree)
	parts, isList := inner.([]any)
	switch {
	case name == "optional":
		first := e.optionals
		e.optionals++
		if filter := e.cond(inner); e.keep(first, e.optionals) {
			return filter
		}
		return true
	case name == "exists":
		return map[string]any{name: e.expand(inner)}
	case name == "not":
		return map[string]any{name: e.cond(inner)}
	case (name == "and" || name == "or") && isList:
		kept := []any{}
		for _, part := range parts {
			if expanded := e.cond(part); expanded != true || name == "or" {
				kept = append(kept, expanded)
			}
		}
		return map[string]any{name: kept}
	}
	return tree
}
