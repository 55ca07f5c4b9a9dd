package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/query"
)

// name is a mention of a table, or of one of its columns, for Check to look up.
type name struct{ place, table, column string }

// validator walks workload.json, and collects its mistakes, names and params.
type validator struct {
	mistakes []error
	names    []name
	ranged   []name
	params   map[string]string // of the query or write being walked; nil in a rule, which has none
}

var operators = []string{"=", "!=", "<", "<=", ">", ">=", "in", "like", "ilike", "is", "is not", "contains", "overlaps", "search"}

func (v *validator) fail(place, format string, args ...any) {
	v.mistakes = append(v.mistakes, fmt.Errorf("%s: %s: %s", manifest, place, fmt.Sprintf(format, args...)))
}

func (w *Workload) validate() error {
	v := new(validator)
	if w.Clients <= 0 {
		v.fail("clients", "must be a positive number")
	}
	if w.GraceS != nil && *w.GraceS < 0 {
		v.fail("grace_s", "must not be negative")
	}
	for _, table := range slices.Sorted(maps.Keys(w.Rules)) {
		v.names = append(v.names, name{"rules." + table, table, ""})
		if rule := w.Rules[table].Read; rule != nil {
			v.cond("rules."+table+".read", table, decode(rule))
		}
		if rule := w.Rules[table].Write; rule != nil {
			v.cond("rules."+table+".write", table, decode(rule))
		}
		for i, family := range w.Rules[table].Families {
			at := fmt.Sprintf("rules.%s.families[%d]", table, i)
			for _, column := range family.Columns {
				v.column(at+".columns", table, column)
			}
			if family.Read != nil {
				v.cond(at+".read", table, decode(family.Read))
			}
		}
	}
	v.panes(w)
	for i, d := range w.DirectWrites {
		if d == nil || d.PerS < 0 || d.EveryS < 0 || d.PerS > 0 && d.EveryS > 0 {
			v.fail(fmt.Sprintf("direct_writes[%d]", i), "needs a script, and a positive per_s or every_s but not both")
		}
	}
	for i, write := range w.ClientWrites {
		v.clientWrite(fmt.Sprintf("client_writes[%d]", i), write, w.ClientWrites[:i], w.Panes)
	}
	w.names, w.ranged = v.names, v.ranged
	return errors.Join(v.mistakes...)
}

func (v *validator) panes(w *Workload) {
	params := map[string]map[string]string{}
	for _, query := range slices.Sorted(maps.Keys(w.Queries)) {
		v.params = map[string]string{}
		v.query("queries."+query, "", decode(w.Queries[query]))
		params[query] = v.params
		var compact bytes.Buffer
		_ = json.Compact(&compact, w.Queries[query]) // it was decoded from JSON
		w.Queries[query] = compact.Bytes()
	}
	if len(w.Panes) == 0 {
		v.fail("panes", "there are none, so no client would open a query")
	}
	for _, name := range w.PaneNames() {
		pane := w.Panes[name]
		if pane == nil || len(pane.Queries) == 0 || pane.EveryS < 0 {
			v.fail("panes."+name, "needs queries, and every_s must not be negative")
			delete(w.Panes, name)
			continue
		}
		pane.params = map[string]string{}
		for i, query := range pane.Queries {
			if params[query] == nil {
				v.fail(fmt.Sprintf("panes.%s.queries[%d]", name, i), "there is no query %q", query)
			}
			maps.Copy(pane.params, params[query])
		}
	}
}

// decode reads JSON that is known to be well formed.
func decode(text json.RawMessage) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	_ = decoder.Decode(&value)
	return value
}

// query checks a query, or a subquery if it has a parent table.
func (v *validator) query(place, parent string, value any) {
	q, _ := value.(map[string]any)
	table, _ := q["from"].(string)
	if table == "" {
		v.fail(place, `a query is an object with a table's name in "from"`)
		return
	}
	v.names = append(v.names, name{place + ".from", table, ""})
	if (q["on"] != nil) != (parent != "") {
		v.fail(place, `a subquery needs "on", and only a subquery may have it`)
		return
	}
	if via, ok := q["via"].(map[string]any); ok {
		v.query(place+".via", parent, via)
		parent, _ = via["from"].(string)
	}
	defer v.computed(place+".computed", table, q["computed"])()
	for _, field := range slices.Sorted(maps.Keys(q)) {
		at := place + "." + field
		switch field {
		case "from", "via", "computed":
		case "having", "top": // which name no table's columns; a node checks them
			v.valuesIn(at, q[field])
		case "where":
			v.cond(at, table, q[field])
		case "order":
			v.order(at, q, q[field])
		case "limit":
			limit, _ := q[field].(json.Number)
			if n, err := limit.Int64(); err != nil || n < 0 {
				v.fail(at, "must be a whole number, 0 or more")
			}
		case "on":
			v.each(at, q[field], func(at, child string, value any) {
				v.column(at, table, child)
				v.column(at, parent, value)
			})
		case "after", "start":
			v.each(at, q[field], func(at, name string, value any) {
				if table, column := sorted(q, name); table != "" {
					v.column(at, table, column)
					v.noteRange(at, table, column)
				}
				v.value(at, value)
			})
		case "aggregate", "group", "select":
			names, isList := q[field].([]any)
			if !isList || len(names) == 0 && field != "select" {
				v.fail(at, "must be a list")
			} else if field == "aggregate" {
				names = names[1:] // a node checks the function
			}
			for _, column := range names {
				v.column(at, table, column)
			}
		case "related":
			v.each(at, q[field], func(at, _ string, value any) { v.query(at, table, value) })
		default:
			v.fail(at, "a query has no such field")
		}
	}
}

// valuesIn checks the params and claims anywhere in some JSON.
func (v *validator) valuesIn(place string, tree any) {
	parts, _ := tree.([]any)
	if fields, _ := tree.(map[string]any); fields["param"] != nil || fields["auth"] != nil {
		v.value(place, fields)
	} else if fields != nil {
		parts = slices.Collect(maps.Values(fields))
	}
	for _, part := range parts {
		v.valuesIn(place, part)
	}
}

// computed checks the columns and zones of a query's computed columns; a node checks the functions. It returns a function that
// forgets the uses of their names, which no table has, since it was called.
func (v *validator) computed(place, table string, value any) func() {
	columns, _ := value.(map[string]any)
	var visit func(expression any)
	visit = func(expression any) {
		words, _ := expression.([]any)
		for i, word := range words {
			if visit(word); i == 1 && words[0] == "col" {
				v.column(place, table, word)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(columns)) {
		column, _ := columns[name].(map[string]any)
		visit(column["expr"])
		v.value(place, column["zone"])
	}
	before := len(v.names)
	return func() {
		uses := slices.DeleteFunc(v.names[before:], func(n name) bool { return n.table == table && columns[n.column] != nil })
		v.names = v.names[:before+len(uses)]
	}
}

func (v *validator) each(place string, value any, visit func(place, key string, value any)) {
	object, ok := value.(map[string]any)
	if !ok {
		v.fail(place, "must be an object")
	}
	for _, key := range slices.Sorted(maps.Keys(object)) {
		visit(place+"."+key, key, object[key])
	}
}

func (v *validator) column(place, table string, value any) {
	if column, _ := value.(string); column != "" {
		v.names = append(v.names, name{place, table, column})
	} else {
		v.fail(place, "%v is not the name of a column", value)
	}
}

// sorted returns the table and the column of a name in a query's order. A total has no table.
func sorted(q map[string]any, name any) (table string, column any) {
	if relation, far, ok := query.RelatedSort(q, name); ok {
		q, _ = q["related"].(map[string]any)[relation].(map[string]any)
		name = far
		if words, _ := q["aggregate"].([]any); len(words) > 0 && words[0] == far {
			return "", nil
		}
	}
	table, _ = q["from"].(string)
	return table, name
}

func (v *validator) order(place string, q map[string]any, value any) {
	sorts, ok := value.([]any)
	if !ok {
		v.fail(place, "must be a list")
	}
	for i, sort := range sorts {
		at := fmt.Sprintf("%s[%d]", place, i)
		if pair, _ := sort.([]any); (len(pair) == 2 || len(pair) == 3) && (pair[1] == "asc" || pair[1] == "desc") {
			if table, column := sorted(q, pair[0]); table != "" {
				v.column(at, table, column)
			}
		} else {
			v.fail(at, `must be [COLUMN, "asc" or "desc"]`)
		}
	}
}

func (v *validator) cond(place, table string, value any) {
	switch c := value.(type) {
	case bool:
		return
	case []any:
		if len(c) == 3 {
			v.test(place, table, c)
			return
		}
	case map[string]any:
		if len(c) == 1 && v.compound(place, table, c) {
			return
		}
	}
	v.fail(place, `a condition is true, false, [COLUMN, OPERATOR, VALUE], or one of "and", "or", "not" and "exists"`)
}

func (v *validator) test(place, table string, test []any) {
	if _, ofClaim := test[0].(map[string]any); ofClaim {
		v.value(place, test[0]) // the node checks what it is compared with
		return
	}
	if path, _ := test[0].([]any); len(path) > 0 && test[1] == "search" {
		for _, column := range path {
			v.column(place, table, column)
		}
	} else if len(path) > 0 {
		v.column(place, table, path[0])
	} else {
		v.column(place, table, test[0])
	}
	operator, _ := test[1].(string)
	if strings.ContainsAny(operator, "<>") {
		v.noteRange(place, table, test[0])
	}
	_, isList := test[2].([]any)
	_, isNamed := test[2].(map[string]any)
	if !slices.Contains(operators, operator) {
		v.fail(place, "the operator %v is not one of %q", test[1], operators)
	} else if operator == "in" && !isList && !isNamed {
		v.fail(place, `"in" needs a list`)
	}
	if named, _ := test[2].(map[string]any); named["expr"] == nil {
		v.value(place, test[2])
	} else if words, _ := named["expr"].([]any); len(words) != 2 || words[0] != "col" {
		v.fail(place, `an expression is {"expr": ["col", COLUMN]}`)
	} else if v.column(place, table, words[1]); strings.ContainsAny(operator, "<>") {
		v.noteRange(place, table, words[1])
	}
}

func (v *validator) compound(place, table string, c map[string]any) bool {
	for _, word := range []string{"and", "or"} {
		if parts, ok := c[word].([]any); ok {
			for i, part := range parts {
				v.cond(fmt.Sprintf("%s.%s[%d]", place, word, i), table, part)
			}
			return true
		}
	}
	if negated, ok := c["not"]; ok {
		v.cond(place+".not", table, negated)
		return true
	}
	subquery, ok := c["exists"]
	if ok {
		v.query(place+".exists", table, subquery)
	}
	return ok
}

func (v *validator) value(place string, value any) {
	if list, ok := value.([]any); ok {
		for _, element := range list {
			v.value(place, element)
		}
	}
	object, ok := value.(map[string]any)
	if !ok {
		return
	}
	param, _ := object["param"].(string)
	claim, _ := object["auth"].(string)
	switch {
	case len(object) != 1 || param == "" && claim == "":
		v.fail(place, `a value is a literal, {"param": NAME} or {"auth": CLAIM}`)
	case param != "" && v.params == nil:
		v.fail(place, "only a query or a write with a pane has params")
	case param != "":
		v.params[param] = place
	}
}
