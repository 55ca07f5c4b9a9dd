// Package reference says what a query answers and which rows a client needs for it, in the most naive way: it looks at
// every row. It reads the query's JSON itself, and shares no logic with the engine. An Evaluator is for one goroutine.
package reference

import (
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

type object = map[string]any

// Evaluator answers queries by brute force, over one whole database, for one user.
type Evaluator struct {
	*cases.Case
	cases.Binding
	db    cases.Database
	Rule  bool // it sees every row
	shown map[string][]*cases.Record
	found map[subquery][]*cases.Record // or deep subqueries of a large table would take hours
	whole *Evaluator                   // for the rules of families
}

// subquery is a query, by its address, and a parent.
type subquery struct {
	query  unsafe.Pointer
	parent *cases.Record
}

func New(c *cases.Case, db cases.Database, b cases.Binding) *Evaluator {
	return &Evaluator{Case: c, Binding: b, db: db, shown: map[string][]*cases.Record{}, found: map[subquery][]*cases.Record{}}
}

// truth is SQL's.
type truth int

const (
	no      truth = -1
	unknown truth = 0
	yes     truth = 1
)

func truthOf(b bool) truth {
	if b {
		return yes
	}
	return no
}

func (r *Evaluator) Readable(table string) []*cases.Record {
	if r.Rule {
		return r.db[table]
	}
	rows, ok := r.shown[table]
	if rule := r.Rules[table]; !ok && rule != nil {
		whole := New(r.Case, r.db, r.Binding)
		whole.Rule, rule = true, r.AsRule(rule)
		for _, candidate := range r.db[table] {
			if whole.eval(rule, candidate) == yes {
				rows = append(rows, candidate)
			}
		}
		r.shown[table] = rows
	}
	return rows
}

// joined returns the readable rows of q's table that belong to the parent, in the given order.
func (r *Evaluator) joined(q object, parent *cases.Record, order []cases.Sorting) (rows []*cases.Record) {
	t, parents := r.Table(q["from"]), []*cases.Record{parent}
	if q["via"] != nil {
		parents = r.joined(JunctionOf(q), parent, nil)
	}
	used := r.UsedFamilies(q)
	for _, child := range r.Readable(t.Name) {
		belongsTo := func(parent *cases.Record) bool {
			for name, parentName := range cases.Fields(q["on"]) {
				if v := child.Values[name]; v == nil || t.Column(name).Compare(v, parent.Values[parentName.(string)]) != 0 {
					return false
				}
			}
			return true
		}
		if slices.ContainsFunc(parents, belongsTo) && r.mayReadAll(child, used) {
			rows = append(rows, child)
		}
	}
	slices.SortFunc(rows, func(a, b *cases.Record) int { return compareBy(order, a.Values, b.Values) })
	return rows
}

// inOrder is joined in q's own order.
func (r *Evaluator) inOrder(q object, parent *cases.Record) []*cases.Record {
	rows, order, values := r.joined(q, parent, nil), r.Order(q), map[*cases.Record]object{}
	for _, record := range rows {
		values[record] = r.sortValues(q, record)
	}
	slices.SortFunc(rows, func(a, b *cases.Record) int { return compareBy(order, values[a], values[b]) })
	return rows
}

// sortValues returns a row's values, with those of the relations in q's order.
func (r *Evaluator) sortValues(q object, of *cases.Record) object {
	values := r.Widened(q, of).Values
	if totals := r.measures(q, of); len(totals) > 0 {
		maps.Copy(totals, values)
		values = totals
	}
	for name, lookup := range cases.Lookups(q) {
		for _, far := range r.joined(lookup, of, nil) {
			values = maps.Clone(values)
			for column, value := range far.Values {
				values[name+"."+column] = value
			}
		}
	}
	return values
}

func compareBy(order []cases.Sorting, a, b object) int {
	for _, s := range order {
		x, y := a[s.Column.Name], b[s.Column.Name]
		if c := s.Column.Compare(x, y); c != 0 {
			if hasNull := x == nil || y == nil; hasNull && s.NullsFirst || !hasNull && s.Desc {
				return -c
			}
			return c
		}
	}
	return 0
}

func (r *Evaluator) pastCursor(q object, candidate *cases.Record) bool {
	after, inclusive := cases.CursorOf(q)
	if len(after) == 0 {
		return true
	}
	cursor := object{}
	for name, v := range after {
		cursor[name] = r.Value(v)
	}
	order := compareBy(r.Order(q)[:len(cursor)], r.sortValues(q, candidate), cursor)
	return order > 0 || order == 0 && inclusive
}

func (r *Evaluator) matches(q object, candidate *cases.Record) bool {
	return r.pastCursor(q, candidate) && r.eval(cases.Where(q), r.Widened(q, candidate)) == yes && r.passesHaving(q, candidate)
}

// Results returns a query's rows for one parent.
func (r *Evaluator) Results(q object, parent *cases.Record) []*cases.Record {
	asked := subquery{reflect.ValueOf(q).UnsafePointer(), parent}
	rows, ok := r.found[asked]
	if ok {
		return rows
	}
	for _, candidate := range r.inOrder(q, parent) {
		if len(rows) != cases.Limit(q) && r.matches(q, candidate) {
			rows = append(rows, candidate)
		}
	}
	r.found[asked] = rows
	return rows
}

// Answer writes a result as the corpus does: "a b(name: x y)".
func (r *Evaluator) Answer(q object, parent *cases.Record) string {
	if q["aggregate"] != nil {
		return r.aggregate(q, parent)
	}
	var rows []string
	for _, result := range r.Results(q, parent) {
		text := result.Label + r.shownColumns(q, result)
		for _, name := range cases.Names(cases.Fields(q["related"])) {
			text += "(" + name + ": " + r.Answer(cases.Fields(cases.Fields(q["related"])[name]), result) + ")"
		}
		rows = append(rows, text)
	}
	return strings.Join(rows, " ")
}

func (r *Evaluator) eval(cond any, on *cases.Record) truth {
	switch c := cond.(type) {
	case bool:
		return truthOf(c)
	case []any:
		if c[1] == "search" {
			return r.search(c, on)
		} else if other := cases.OtherColumn(c); other != "" {
			return compareColumns(on, c[0].(string), c[1].(string), other)
		}
		if name, path, inside := cases.Subject(c); inside {
			return r.testInside(on.Table.Column(name), on.Values[name.(string)], path, c[1].(string), c[2])
		}
		return r.test(on.Table.Column(c[0]), on.Values[c[0].(string)], c[1].(string), c[2])
	}
	c := cond.(object)
	switch {
	case c["not"] != nil:
		return -r.eval(c["not"], on)
	case c["exists"] != nil:
		return truthOf(len(r.Results(cases.Fields(c["exists"]), on)) > 0)
	case c["and"] != nil:
		all := yes
		for _, part := range cases.Items(c["and"]) {
			all = min(all, r.eval(part, on))
		}
		return all
	}
	some := no
	for _, part := range c["or"].([]any) {
		some = max(some, r.eval(part, on))
	}
	return some
}

func (r *Evaluator) test(column *cases.Column, have any, op string, operand any) truth {
	if op == "in" {
		some := no
		for _, v := range r.List(operand) {
			some = max(some, r.test(column, have, "=", v))
		}
		return some
	}
	want := r.Value(operand)
	switch {
	case op == "is not":
		return -r.test(column, have, "is", want)
	case op == "is" && (have == nil || want == nil):
		return truthOf(have == nil && want == nil)
	case have == nil || want == nil:
		return unknown
	case op == "like":
		return truthOf(likeExpression(want.(string)).MatchString(have.(string)))
	case op == "ilike":
		return r.test(column, column.Lowered(have.(string)), "like", column.Lowered(want.(string)))
	}
	return meets(op, column.Compare(have, want))
}

// meets judges a comparison by the order of its two sides.
func meets(op string, c int) truth {
	switch op {
	case "is":
		return truthOf(c == 0)
	case "!=":
		return truthOf(c != 0)
	}
	return truthOf(strings.Contains(op, [...]string{"<", "=", ">"}[c+1]))
}

var likeExpressions sync.Map

func likeExpression(pattern string) *regexp.Regexp {
	if known, ok := likeExpressions.Load(pattern); ok {
		return known.(*regexp.Regexp)
	}
	text, escaped := "", false
	for _, c := range pattern {
		switch {
		case escaped || !strings.ContainsRune(`\%_`, c):
			text, escaped = text+regexp.QuoteMeta(string(c)), false
		case c == '%':
			text += ".*"
		case c == '_':
			text += "."
		default:
			escaped = true
		}
	}
	compiled := regexp.MustCompile(`(?s)\A` + text + `\z`)
	likeExpressions.Store(pattern, compiled)
	return compiled
}
