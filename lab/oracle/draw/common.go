package draw

import "github.com/levada-sync/levada/lab/oracle/cases"

// A personal case has several users open the same queries, whose rules and subqueries name the user. They share a
// common view, and leave it and come back as rows begin and cease to mention them.

// FirstTokenSeed is the first seed whose rules mostly test a row against lists of the user's, so that users go from one common
// view to another. The last comes before FirstJSONClaimSeed.
const FirstTokenSeed = FirstNestedSeed + 1<<30

func (g *generator) hasTokens() bool {
	return g.c.Seed >= FirstTokenSeed && g.c.Seed < FirstJSONClaimSeed
}

// ruleWithTokens draws a rule that a user may also pass or fail by a list.
func (a *author) ruleWithTokens(t *cases.Table) any {
	return Pick[any](a.generator, a.inMyList(t),
		object{"or": []any{a.test(&t.Columns[a.IntN(len(t.Columns))]), a.inMyList(t)}},
		object{"or": []any{a.cond(t, 0), a.inMyList(t), a.aboutMe(t, 0)}},
		object{"and": []any{object{"not": a.inMyList(t)}, object{"or": []any{a.cond(t, 0), a.inMyList(t)}}}})
}

// inMyList draws a test of a column or an array against a list from a gate or a claim, or against the user's id.
func (a *author) inMyList(t *cases.Table) any {
	name, other := Pick(a.generator, "u", "u", "id"), Pick(a.generator, a.c.Tables...)
	gathered := object{"exists": object{"from": other.Name, "on": object{"id": name}, "where": isMine}}
	test := Pick[any](a.generator, gathered, gathered, []any{name, "in", object{"auth": "int8s"}},
		object{"exists": object{"from": other.Name, "on": object{"p": "p"}, "where": []any{"id", "in", object{"auth": "int8s"}}}})
	if t.Column("j").Type == "int2[]" && a.chance(60) {
		test = Pick[any](a.generator, []any{"j", "overlaps", object{"auth": "int8s"}}, []any{"j", "contains", []any{object{"auth": "sub"}}})
	}
	return Pick[any](a.generator, test, test, test, object{"not": test})
}

var isMe = []any{"id", "=", object{"auth": "sub"}}

// aboutMe draws a condition such as "I have a row for it", or "it is mine".
func (a *author) aboutMe(t *cases.Table, depth int) any {
	switch n := a.IntN(100); {
	case n < 20 || a.subqueries <= 0:
		return Pick[any](a.generator, isMine, isMine, object{"not": isMine}, isMe, object{"or": []any{isMine, isMe}})
	case n < 35 && depth > 0:
		return object{Pick(a.generator, "and", "or"): []any{a.aboutMe(t, depth-1), a.cond(t, 1)}}
	}
	exists := object{"exists": a.myRows(t, depth)}
	return Pick[any](a.generator, exists, object{"not": exists})
}

// myRows draws a subquery for the user's own rows, which an index may or may not list for everyone.
func (a *author) myRows(parent *cases.Table, depth int) object {
	a.subqueries--
	t := Pick(a.generator, a.c.Tables...)
	on := Pick(a.generator, object{"id": "id"}, object{"p": "p"}, object{"p": "p", "id": "id"}, a.on(t, parent))
	if a.chance(50) {
		a.addIndex(t, cases.Names(on), nil)
	}
	where := Pick[any](a.generator, isMine, isMine, object{"and": []any{isMine, a.cond(t, depth)}})
	if depth > 0 && a.chance(25) {
		where = a.aboutMe(t, depth-1)
	}
	return object{"from": t.Name, "on": on, "where": where}
}

// personalRule lets some rows be read whoever asks, or there would be nothing in common.
func (a *author) personalRule(t *cases.Table) any {
	return Pick[any](a.generator,
		object{"or": []any{a.cond(t, 0), a.aboutMe(t, 1)}}, object{"not": object{"exists": a.myRows(t, 0)}})
}

// personalize makes a query a list of one project's rows that names the user.
func (a *author) personalize(q object) {
	t := a.c.Table(q["from"])
	a.subqueries += 3
	terms := []any{[]any{"p", "=", a.operand(t.Column("p"))}}
	if a.chance(70) {
		terms = append(terms, a.aboutMe(t, 1))
	}
	if a.chance(40) {
		terms = append(terms, a.test(&t.Columns[a.IntN(len(t.Columns))]))
	}
	if on := (object{}); a.chance(25) { // an anchor
		for _, name := range t.Key {
			on[name] = name
		}
		terms = append(terms, object{"exists": object{"from": t.Name, "on": on, "where": a.cond(t, 0)}})
	}
	if q["where"] != nil && a.chance(30) {
		terms = append(terms, q["where"])
	}
	q["where"] = (object{"and": terms})
	if a.chance(50) && (!a.hasTokens() || q["related"] == nil) {
		q["related"] = object{"x": a.myRows(t, 0)}
	}
}

// imitate has a client open what another has.
func (g *generator) imitate(step cases.Step) cases.Step {
	for _, earlier := range some(g, len(g.c.Steps), g.c.Steps) {
		if earlier.Do == cases.DoOpen && earlier.Client != step.Client {
			step.N, step.Values = earlier.N, earlier.Values
		}
	}
	return step
}
