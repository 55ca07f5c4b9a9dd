package draw

import (
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/oracle/cases"
)

// author draws one query or rule.
type author struct {
	*generator
	drawn      map[string]func() any // its params; nil for a rule, which has none
	hidden     int                   // how many subqueries of an exists have the query that it is drawing as a relation
	subqueries int                   // that it may still add
}

var isMine = []any{"u", "=", object{"auth": "sub"}}

func (g *generator) isMember() any {
	return object{"exists": object{"from": g.members.Name, "on": object{"p": "p"}, "where": isMine}}
}

func (g *generator) rules() {
	g.c.Rules = object{}
	open := Pick(g, 100, 50, 30, 10)
	if g.narrow || g.personal {
		open = 85
	}
	for i, t := range g.c.Tables {
		a := &author{generator: g, subqueries: 3}
		switch {
		case g.hasSubtotals() && len(g.c.Tables) > 1 && i == 0 && g.chance(40):
			g.c.Rules[t.Name] = true // so that its lists are shared
		case g.hasSubtotals():
			g.c.Rules[t.Name] = a.ruleThroughParents(t, 2)
		case g.hasTokens() && g.chance(60):
			g.c.Rules[t.Name] = a.ruleWithTokens(t)
		case g.personal && g.chance(40):
			g.c.Rules[t.Name] = a.personalRule(t)
		case g.chance(open):
			g.c.Rules[t.Name] = true
		case g.chance(97):
			g.c.Rules[t.Name] = a.rule(t, g.c.Tables[:i])
		}
	}
}

// rule may defer to the rule of an earlier table, as a comment does to its issue's.
func (a *author) rule(t *cases.Table, earlier []*cases.Table) any {
	switch n := a.IntN(100); {
	case a.c.Seed >= FirstJSONClaimSeed && a.c.Seed < FirstLagSeed && a.chance(70):
		return a.ruleByJSON(t, 3)
	case n < 30:
		return a.isMember()
	case n < 36:
		return isMine
	case n < 55:
		return object{"or": []any{a.rule(t, earlier), a.cond(t, 1)}}
	case n < 63:
		return object{"and": []any{a.rule(t, earlier), object{"not": a.cond(t, 1)}}}
	case n < 83 && len(earlier) > 0:
		parent := Pick(a.generator, earlier...)
		if rule := a.c.Rules[parent.Name]; rule != nil {
			return object{"exists": object{"from": parent.Name, "on": a.on(parent, t), "where": rule}}
		}
	}
	return a.cond(t, 2)
}

// addQuery keeps its size while it looks for a query that has rows, or the simplest ones would win.
func (g *generator) addQuery() {
	subqueries := Pick(g, 0, 1, 2, 2, 3, 4, 6)
	for tries := Pick(g, 1, 4, 12, 12); ; tries-- {
		var indexes []int
		for _, t := range g.c.Tables {
			indexes = append(indexes, len(t.Indexes))
		}
		a := &author{generator: g, drawn: map[string]func() any{}, subqueries: subqueries}
		q := a.query(Pick(g, g.c.Tables...), nil, 3, true)
		if g.narrow {
			a.hang(q)
			tries = 1
		} else if g.personal {
			a.personalize(q)
		}
		if tries == 1 || (g.personal || a.subqueries <= subqueries/2) &&
			g.finds(q, drawParams(a.drawn), Pick(g, g.c.Users...)) {
			g.c.Queries, g.params = append(g.c.Queries, q), append(g.params, a.drawn)
			return
		}
		for i, t := range g.c.Tables {
			t.Indexes = t.Indexes[:indexes[i]]
		}
	}
}

var twins = [][2]string{
	{`"asc"`, `"desc"`}, {`"desc"`, `"asc"`}, {`"limit":1`, `"limit":2`}, {`"limit":2`, `"limit":3`},
	{`"or":`, `"and":`}, {`"<"`, `"<="`}, {`"="`, `"!="`}, {`"like"`, `"ilike"`},
	{`"after"`, `"start"`}, {`"nulls first"`, `"nulls last"`}, {`"contains"`, `"overlaps"`}, {`["j","a"`, `["j","b"`},
	{`{"u":"id"}`, `{"id":"u"}`}, {`["u","=",`, `["id","=",`},
}

// addTwin adds a query that differs from the latest in one word, which sharing must not overlook.
func (g *generator) addTwin() {
	last := len(g.c.Queries) - 1
	text := string(cases.Encode(g.c.Queries[last]))
	for _, words := range some(g, len(twins), twins) {
		if parts := strings.Split(text, words[0]); len(parts) > 1 {
			var twin object
			at := 1 + g.IntN(len(parts)-1)
			cases.Must(cases.Decode([]byte(strings.Join(parts[:at], words[0])+words[1]+strings.Join(parts[at:], words[0])), &twin))
			g.c.Queries, g.params = append(g.c.Queries, twin), append(g.params, g.params[last])
			return
		}
	}
}

// hang makes a query a short list of the rows that some user's rows point at.
func (a *author) hang(q object) {
	t, child := a.c.Table(q["from"]), Pick(a.generator, a.c.Tables...)
	on := Pick(a.generator, object{"p": "p"}, object{"id": "u"}, object{})
	if len(on) == 0 {
		for _, name := range t.Key {
			if child.Position(name) >= 0 && child.Column(name).Palette() == t.Column(name).Palette() {
				on[name] = name
			}
		}
	}
	a.addIndex(child, []string{"u"}, nil)
	for _, name := range cases.Names(on) {
		a.addIndex(t, []string{on[name].(string)}, Pick(a.generator, nil, cases.Items(q["order"])))
	}
	theirs := []any{"u", "=", a.operand(child.Column("u"))}
	owned := object{"exists": object{"from": child.Name, "on": on, "where": theirs}}
	q["limit"], q["where"] = cases.Number(1+a.IntN(3)), Pick[any](a.generator, owned, owned,
		object{"and": []any{owned, a.cond(t, 2)}}, object{"or": []any{owned, a.selective(t, 2)}})
}

// selective draws a condition that a plan can start from, as in "assigned to me, or watched by me", and its indexes.
func (a *author) selective(t *cases.Table, depth int) any {
	switch n := a.IntN(100); {
	case n < 30 && depth > 0:
		return object{"or": []any{a.selective(t, depth-1), a.selective(t, depth-1)}}
	case n < 75 && depth > 0 && a.subqueries > 0:
		a.subqueries--
		child := Pick(a.generator, a.c.Tables...)
		on, where := a.on(child, t), a.selective(child, depth-1)
		for _, name := range cases.Names(on) {
			a.addIndex(t, []string{on[name].(string)}, nil)
		}
		if a.chance(30) {
			where = object{"and": []any{where, a.cond(child, depth-1)}}
		}
		return object{"exists": object{"from": child.Name, "on": on, "where": where}}
	}
	if t.Position("j") >= 0 && a.chance(60) {
		return a.testInside(t.Column("j"))
	}
	c := Pick(a.generator, a.orderedColumns(t)...)
	test := []any{c.Name, "=", a.operand(&c)}
	if a.chance(25) {
		test = []any{c.Name, "in", a.vary(func() any { return a.values.listOf(c.Palette()) })}
	}
	a.addIndex(t, []string{c.Name}, nil, a.predicate(t, object{"where": test})...)
	return test
}

// query draws a root, a related query, or with shown false the subquery of an exists.
func (a *author) query(t, parent *cases.Table, depth int, shown bool) object {
	q := object{"from": t.Name}
	var equal []string
	var terms []any
	if parent != nil && (a.subqueries > 0 && a.chance(15) || a.theme == asserts && shown && a.chance(50)) {
		a.subqueries--
		junction := Pick(a.generator, a.c.Tables...)
		q["via"], parent = object{"from": junction.Name, "on": a.on(junction, parent)}, junction
	}
	if parent != nil {
		q["on"] = a.on(t, parent)
		equal = cases.Names(cases.Fields(q["on"]))
	}
	for _, name := range []string{"p", "id", "u"} {
		if parent == nil && a.chance(map[string]int{"p": 45, "id": 8, "u": 8}[name]) || parent != nil && a.chance(5) {
			terms, equal = append(terms, []any{name, "=", a.operand(t.Column(name))}), append(equal, name)
		}
	}
	for range Pick(a.generator, 0, 0, 1, 1, 1, 2) {
		terms = append(terms, a.cond(t, depth))
	}
	if parent == nil && a.chance(25) {
		terms = append(terms, a.selective(t, depth))
	}
	if i := slices.IndexFunc(t.Columns, func(c cases.Column) bool { return c.IsText() }); a.searchesOften() && i >= 0 && a.chance(70) {
		terms = append(terms, a.search(t, &t.Columns[i]))
	}
	if len(terms) == 1 {
		q["where"] = terms[0]
	} else if len(terms) > 1 {
		q["where"] = object{"and": terms}
	}
	if shown || a.chance(10) {
		a.window(q, t)
	}
	if a.theme == asserts && shown && a.hidden == 0 {
		a.assert(q, t, depth)
	}
	if a.chance(50) {
		a.addIndex(t, slices.Compact(slices.Sorted(slices.Values(equal))), cases.Items(q["order"]), a.predicate(t, q)...)
	}
	if !shown {
		a.hidden++
		defer func() { a.hidden-- }()
	}
	related := object{}
	for _, name := range []string{"x", "y"} {
		if a.subqueries > 0 && depth > 0 && (shown && a.chance(45) || a.chance(2)) {
			a.subqueries--
			related[name] = a.query(Pick(a.generator, a.c.Tables...), t, depth-1, true)
			q["related"] = related
		}
	}
	return q
}

// predicate may draw the tests of a partial index, which the query implies or just fails to.
func (a *author) predicate(t *cases.Table, q object) (only [][]any) {
	terms := slices.Concat([]any{q["where"]}, cases.Items(cases.Fields(q["where"])["and"]))
	for _, term := range slices.Clone(terms) {
		terms = append(terms, cases.Items(cases.Fields(term)["or"])...)
	}
	for _, name := range cases.Names(cases.Fields(q["on"])) {
		terms = append(terms, []any{name, "is not", nil})
	}
	for _, term := range terms {
		test := cases.Items(term)
		if test == nil || cases.Items(test[0]) != nil || cases.OtherColumn(test) != "" || !t.Column(test[0]).Ordered() || a.chance(40) {
			continue
		}
		p, op := t.Column(test[0]).Palette(), Pick(a.generator, "=", "!=", "<", "<=", ">", ">=", "in", "is", "is not")
		value := a.values.valueOf(p)
		if slices.ContainsFunc(p.Values, func(v any) bool { return v == test[2] }) && a.chance(70) {
			value = test[2]
		}
		if same := test[1].(string); !strings.Contains(same, "like") && a.chance(50) {
			op = same
		}
		switch op {
		case "in":
			value = []any{value, a.values.valueOf(p), a.values.valueOf(p)}
		case "is", "is not":
			value = nil
		}
		only = append(only, []any{test[0], op, value})
	}
	return only
}

func (a *author) orderedColumns(t *cases.Table) []cases.Column {
	return slices.DeleteFunc(slices.Clone(t.Columns), func(c cases.Column) bool { return !c.Ordered() })
}

func (a *author) window(q object, t *cases.Table) {
	var order []any
	for _, c := range some(a.generator, Pick(a.generator, 0, 1, 1, 2, 3), a.orderedColumns(t)) {
		words := []any{c.Name, Pick(a.generator, "asc", "desc")}
		if a.chance(25) {
			words = append(words, Pick(a.generator, "nulls first", "nulls last"))
		}
		order = append(order, words)
		q["order"] = order
	}
	if a.chance(60) {
		q["limit"] = cases.Number(Pick(a.generator, 0, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 5, 50))
	}
	if a.chance(15) {
		total, after, allowed := t.Order(q), object{}, true
		for _, s := range total[:1+a.IntN(len(total))] {
			after[s.Column.Name], allowed = a.operand(s.Column), allowed && a.mayRange(s.Column)
		}
		if name := Pick(a.generator, "after", "after", "start"); allowed {
			q[name] = after
		}
	}
}

func (a *author) on(child, parent *cases.Table) object {
	on := object{}
	switch n := a.IntN(100); {
	case n < 6:
	case n < 36:
		on["p"] = "p"
	case n < 48:
		on["id"] = Pick(a.generator, "u", "id")
	case n < 60:
		on["u"] = "id"
	case n < 68:
		on["p"], on[Pick(a.generator, "id", "u")] = "p", Pick(a.generator, "id", "u")
	default:
		for _, c := range some(a.generator, Pick(a.generator, 1, 1, 2, 3), a.orderedColumns(child)) {
			for _, p := range some(a.generator, len(parent.Columns), parent.Columns) {
				if p.Palette() == c.Palette() {
					on[c.Name] = p.Name
				}
			}
		}
	}
	return on
}

func (a *author) cond(t *cases.Table, depth int) any {
	n := a.IntN(100)
	switch {
	case depth <= 0:
	case n < 40 && a.subqueries > 0:
		a.subqueries--
		exists := object{"exists": a.query(Pick(a.generator, a.c.Tables...), t, depth-1, false)}
		return Pick[any](a.generator, exists, exists, object{"not": exists})
	case n >= 40 && n < 64:
		parts := []any{}
		for range Pick(a.generator, 0, 1, 2, 2, 2, 2, 2, 2, 2, 3, 3) {
			parts = append(parts, a.cond(t, depth-a.IntN(2)))
			depth -= len(parts) / 2 // which keeps the tree finite
		}
		return object{Pick(a.generator, "and", "or", "or"): parts}
	case n >= 64 && n < 71:
		return object{"not": a.cond(t, depth-a.IntN(2))}
	case n >= 71 && n < 75 && a.subqueries > 0: // a query that says what a rule says must still get its evidence
		a.subqueries -= 2
		if rule := a.c.Rules[t.Name]; rule != nil && a.chance(50) {
			return rule
		}
		return a.isMember()
	case n == 99:
		return a.chance(50)
	}
	if a.theme == compares && a.chance(50) {
		return a.comparison(t)
	}
	if t.Position("j") >= 0 && a.chance(35) {
		return a.test(t.Column("j"))
	}
	c := &t.Columns[a.IntN(len(t.Columns))]
	if isQuery := a.drawn != nil; isQuery && c.IsText() && a.chance(40) { // a rule cannot search
		return a.search(t, c)
	}
	return a.test(c)
}

// mayRange reports whether it may depend on the column's order. A rule cannot depend on Levada's order of text.
func (a *author) mayRange(c *cases.Column) bool { return a.drawn != nil || c.Type != "prose" }

func (a *author) test(c *cases.Column) any {
	switch {
	case !c.Ordered() && a.chance(85):
		return a.testInside(c)
	case !c.Ordered() || c.Nullable && a.chance(15):
		return []any{c.Name, Pick(a.generator, "is", "is not", "is not"), nil}
	case c.Palette() == cases.Texts && a.chance(40):
		op := Pick(a.generator, "like", "ilike")
		return []any{c.Name, op, a.vary(func() any { return Pick(a.generator, cases.Patterns...) })}
	case c.Name == "u" && a.chance(30):
		return isMine
	case a.chance(80):
		op := Pick(a.generator, "=", "=", "=", "=", "!=", "!=", "<", "<=", "<=", ">", ">=", ">=", "is", "is not")
		if !a.mayRange(c) && strings.ContainsAny(op, "<>") {
			op = "!="
		}
		return []any{c.Name, op, a.operand(c)}
	case a.chance(25):
		return []any{c.Name, "in", object{"auth": c.Palette().Types[0] + "s"}}
	case a.chance(25):
		return []any{c.Name, "in", []any{a.operand(c), a.operand(c)}}
	}
	return []any{c.Name, "in", a.vary(func() any { return a.values.listOf(c.Palette()) })}
}

func (a *author) operand(c *cases.Column) any {
	if a.chance(12) {
		return object{"auth": c.Palette().Types[0]}
	}
	return a.vary(func() any {
		if a.chance(2) || c.Nullable && a.chance(5) {
			return nil
		}
		return a.values.valueOf(c.Palette())
	})
}

// vary returns a literal, or a param that each opening draws anew.
func (a *author) vary(draw func() any) any {
	if a.drawn == nil || a.chance(50) {
		return draw()
	}
	name := fmt.Sprint("k", len(a.drawn))
	a.drawn[name] = draw
	return object{"param": name}
}
