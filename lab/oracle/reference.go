package oracle

import (
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"

	"github.com/levada-sync/levada/internal/row"
	"unsafe"
)

// reference answers queries by brute force, over one whole database, for one user.
type reference struct {
	*Case
	binding
	db    database
	rule  bool // it sees every row
	shown map[string][]*record
	found map[subquery][]*record // or deep subqueries of a large table would take hours
	whole *reference             // for the rules of families
}

// subquery is a query, by its address, and a parent.
type subquery struct {
	query  unsafe.Pointer
	parent *record
}

func newReference(c *Case, db database, b binding) *reference {
	return &reference{Case: c, binding: b, db: db, shown: map[string][]*record{}, found: map[subquery][]*record{}}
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

func (r *reference) readable(table string) []*record {
	if r.rule {
		return r.db[table]
	}
	rows, ok := r.shown[table]
	if rule := r.Rules[table]; !ok && rule != nil {
		whole := newReference(r.Case, r.db, r.binding)
		whole.rule, rule = true, r.asRule(rule)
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
func (r *reference) joined(q object, parent *record, order []sorting) (rows []*record) {
	t, parents := r.table(q["from"]), []*record{parent}
	if q["via"] != nil {
		parents = r.joined(junctionOf(q), parent, nil)
	}
	used := r.usedFamilies(q)
	for _, child := range r.readable(t.Name) {
		belongsTo := func(parent *record) bool {
			for name, parentName := range fields(q["on"]) {
				if v := child.values[name]; v == nil || t.column(name).compare(v, parent.values[parentName.(string)]) != 0 {
					return false
				}
			}
			return true
		}
		if slices.ContainsFunc(parents, belongsTo) && r.mayReadAll(child, used) {
			rows = append(rows, child)
		}
	}
	slices.SortFunc(rows, func(a, b *record) int { return compareBy(order, a.values, b.values) })
	return rows
}

func compareBy(order []sorting, a, b object) int {
	for _, s := range order {
		x, y := a[s.column.Name], b[s.column.Name]
		if c := s.column.compare(x, y); c != 0 {
			if hasNull := x == nil || y == nil; hasNull && s.nullsFirst || !hasNull && s.desc {
				return -c
			}
			return c
		}
	}
	return 0
}

func (r *reference) pastCursor(q object, candidate *record) bool {
	after, inclusive := cursorOf(q)
	if len(after) == 0 {
		return true
	}
	cursor := object{}
	for name, v := range after {
		cursor[name] = r.value(v)
	}
	order := compareBy(candidate.table.order(q)[:len(cursor)], candidate.values, cursor)
	return order > 0 || order == 0 && inclusive
}

func where(q object) any {
	if q["where"] == nil {
		return true
	}
	return q["where"]
}

func (r *reference) matches(q object, candidate *record) bool {
	return r.pastCursor(q, candidate) && r.eval(where(q), candidate) == yes
}

// results returns a query's rows for one parent.
func (r *reference) results(q object, parent *record) []*record {
	asked := subquery{reflect.ValueOf(q).UnsafePointer(), parent}
	rows, ok := r.found[asked]
	if ok {
		return rows
	}
	for _, candidate := range r.joined(q, parent, r.table(q["from"]).order(q)) {
		if len(rows) != limit(q) && r.matches(q, candidate) {
			rows = append(rows, candidate)
		}
	}
	r.found[asked] = rows
	return rows
}

// answer writes a result as the corpus does: "a b(name: x y)".
func (r *reference) answer(q object, parent *record) string {
	if q["aggregate"] != nil {
		return r.aggregate(q, parent)
	}
	var rows []string
	for _, result := range r.results(q, parent) {
		text := result.label + r.shownColumns(q, result)
		for _, name := range names(fields(q["related"])) {
			text += "(" + name + ": " + r.answer(fields(fields(q["related"])[name]), result) + ")"
		}
		rows = append(rows, text)
	}
	return strings.Join(rows, " ")
}

func (r *reference) eval(cond any, on *record) truth {
	switch c := cond.(type) {
	case bool:
		return truthOf(c)
	case []any:
		if c[1] == "search" {
			return r.search(c, on)
		}
		if name, path, inside := subject(c); inside {
			return r.testInside(on.table.column(name), on.values[name.(string)], path, c[1].(string), c[2])
		}
		return r.test(on.table.column(c[0]), on.values[c[0].(string)], c[1].(string), c[2])
	}
	c := cond.(object)
	switch {
	case c["not"] != nil:
		return -r.eval(c["not"], on)
	case c["exists"] != nil:
		return truthOf(len(r.results(fields(c["exists"]), on)) > 0)
	case c["and"] != nil:
		all := yes
		for _, part := range items(c["and"]) {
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

func (r *reference) test(column *Column, have any, op string, operand any) truth {
	if op == "in" {
		some := no
		for _, v := range r.list(operand) {
			some = max(some, r.test(column, have, "=", v))
		}
		return some
	}
	want := r.value(operand)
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
		return r.test(column, column.lowered(have.(string)), "like", column.lowered(want.(string)))
	}
	c := column.compare(have, want)
	switch op {
	case "is":
		return truthOf(c == 0)
	case "!=":
		return truthOf(c != 0)
	}
	return truthOf(strings.Contains(op, [...]string{"<", "=", ">"}[c+1]))
}

func (c *Column) lowered(text string) string {
	if c.lower() == row.FoldFull {
		return cases.Lower(language.Und).String(text)
	}
	return strings.Map(func(r rune) rune {
		if c.lower() == row.FoldASCII && r > unicode.MaxASCII {
			return r
		}
		return unicode.ToLower(r)
	}, text)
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
