package draw

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/reference"
)

// A long case is like an app in use. Its users have the same few lists open, and a few rows near the tops of those change again
// and again: they move, are hidden, are edited, and come back to where they were. That finds what a view has wrongly kept of a
// row's past. The engine's thresholds are lowered, so that these few rows take the paths of thousands.

// FirstLongSeed is the first seed of such a case.
const FirstLongSeed = 6 << 32

// seedsLoweredAlike is how many seeds in a row have the same thresholds, and so can run side by side.
const seedsLoweredAlike = 6

// life is a row that keeps changing.
type life struct {
	table   *cases.Table
	now     object   // it may have been deleted since
	columns []string // that change
	other   object   // the value that each of those takes next
	left    int      // changes
}

// biographer draws a long case.
type biographer struct {
	*generator
	gone   []cases.Op // bring back the rows of the last bulk delete
	script []cases.Op // each is one of the next commits
}

// Long draws a case with at least so many users.
func Long(seed uint64, users int) *cases.Case { return long(seed, users, plain) }

func long(seed uint64, users int, theme theme) *cases.Case {
	kinds := []uint64{0, 0, 0, 0, FirstSearchSeed, FirstNestedSeed, FirstTokenSeed}
	n := seed - FirstLongSeed
	if seed >= FirstLongSubtotalSeed {
		kinds, n = []uint64{FirstSubtotalSeed}, seed-FirstLongSubtotalSeed
	}
	g := &biographer{generator: BlankGenerator(kinds[n%uint64(len(kinds))]+n, 3)}
	if theme == measured {
		defer g.measures()
	}
	g.personal, g.large, g.long = g.hasTokens() || g.chance(60), g.chance(2), true
	if g.tracker = n%uint64(len(kinds)) < 2 && !g.hasSubtotals(); g.tracker {
		g.personal = true
	}
	if g.tables(); g.tracker {
		g.trackerRules()
	} else {
		g.rules()
	}
	g.populate()
	for range max(users, 2+g.IntN(4)) {
		g.c.Users = append(g.c.Users, g.values.claims(Pick(g, g.values.valueOf(cases.Integers), Pick(g, cases.Integers.Values...))))
	}
	if g.hasSubtotals() {
		g.dashboards()
	} else {
		g.appQueries()
	}
	for _, t := range g.c.Tables {
		t.Columns = append(t.Columns, cases.Column{Name: "note", Type: cases.Notes.Types[0], Nullable: true})
	}
	g.model, g.values.domains[cases.Notes] = cases.NewModel(g.c), cases.Notes.Values
	g.knobs()
	k := &g.c.Knobs
	if run := n / seedsLoweredAlike; run%4 > 0 {
		k.Lowered = run
	}
	if g.tracker { // or its views would hear of nearly every row, or give up
		k.Hashes, k.Polled, k.Tuning.Gathered = 0, false, 0
	}
	k.Flush, k.Tick, k.RecordMS = Pick(g, 0, 0, 10, 40), Pick(g, 0, 0, 2), Pick(g, 0, 10, 200)
	k.Tuning.Greedy = g.hasSearches() || g.chance(30)
	if g.chance(30) {
		k.Starve, k.KeptChanges = Pick(g, 3, 10, 30), Pick(g, 0, 5, 20)
	}
	g.longSteps()
	if g.chance(10) {
		g.migrations()
	}
	if g.hasSubtotals() || g.chance(20) {
		g.aggregates()
	}
	if g.chance(20) {
		g.families()
	}
	if !g.hasSubtotals() && g.chance(15) {
		g.rankings()
	}
	g.c.Seed = seed
	return g.c
}

// listed returns the table that most lists are of.
func (g *biographer) listed() *cases.Table { return g.c.Tables[len(g.c.Tables)-1] }

// trackerRules shows that table's private rows only to their owners.
func (g *biographer) trackerRules() {
	t, a := g.listed(), &author{generator: g.generator, subqueries: 2}
	*t.Column("a"), *t.Column("c"), t.Column("u").Nullable = cases.Column{Name: "a", Type: "bool"},
		cases.Column{Name: "c", Type: "mood", Labels: cases.Moods.Labels}, false
	t.Indexes, g.c.Rules = nil, object{}
	for _, other := range g.c.Tables {
		g.c.Rules[other.Name] = true
	}
	g.c.Rules[t.Name] = object{"or": []any{[]any{"a", "=", false}, Pick[any](g, isMine, isMine, isMine, a.aboutMe(t, 0))}}
}

// appQueries draws some queries with no plan, and some full lists that an index can serve.
func (g *biographer) appQueries() {
	for n := g.IntN(2); n >= 0 && !g.tracker; n-- {
		g.addQuery()
	}
	for range 1 + g.IntN(3) {
		a, t := &author{generator: g.generator, drawn: map[string]func() any{}, subqueries: 2}, g.listed()
		by := Pick(g, "b", "b", "b", Pick(g, a.orderedColumns(t)...).Name)
		q := object{"from": t.Name, "order": []any{[]any{by, Pick(g, "asc", "desc")}}, "limit": cases.Number(Pick(g, 2, 3, 5, 8, 20))}
		switch n := g.IntN(100); {
		case g.hasSearches() && n < 80:
			q["where"] = a.search(t, t.Column("a"))
			a.addIndex(t, nil, cases.Items(q["order"]))
		case n < 30 || g.tracker:
			q["where"] = a.urgentOrTagged(t)
		case n < 55:
			q["where"] = a.selective(t, 1)
		case n < 80:
			q["where"] = a.inLists(t)
		}
		related, child := object{}, Pick(g, g.c.Tables...)
		if g.chance(50) {
			related["x"], q["related"] = Pick(g, g.mine(t), g.mine(t), a.query(child, t, 0, true)), related
		}
		if !g.tracker && g.chance(60) { // several rows share one, and may be given another
			related["owner"], q["related"] = object{"from": child.Name, "on": object{"id": "u"}, "limit": cases.Number(2)}, related
		}
		g.c.Queries, g.params = append(g.c.Queries, q), append(g.params, a.drawn)
	}
}

// urgentOrTagged draws a condition whose view is routed by a union, and so does not hear of every row of the table.
func (a *author) urgentOrTagged(t *cases.Table) any {
	equals := func(t *cases.Table) any { return []any{"c", "=", a.values.valueOf(t.Column("c").Palette())} }
	a.addIndex(a.members, []string{"c"}, nil)
	tagged := object{"exists": object{"from": a.members.Name, "on": object{"id": "id", "p": "p"}, "where": equals(a.members)}}
	return object{"or": []any{equals(t), Pick[any](a.generator, tagged, tagged, a.selective(t, 1))}}
}

// inLists draws a condition that an index answers with a range for each pair of values.
func (a *author) inLists(t *cases.Table) any {
	in := func(name string) any {
		return []any{name, "in", a.vary(func() any { return a.values.listOf(t.Column(name).Palette()) })}
	}
	a.addIndex(t, []string{"p", "u"}, nil)
	a.addIndex(a.members, []string{"u"}, nil)
	theirs := object{"from": a.members.Name, "on": object{"p": "p"}, "where": []any{"u", "=", a.values.valueOf(cases.Integers)}}
	return object{"and": []any{Pick[any](a.generator, in("p"), object{"exists": theirs}), in("u")}}
}

func (g *biographer) longSteps() {
	for client := range g.c.Users {
		for range 1 + g.IntN(3) {
			g.add(g.fill(cases.Step{Do: cases.DoOpen, Client: client, Noise: 1 + g.Uint32N(1<<20)}))
		}
	}
	lives, noise, together := make([]life, 1+g.IntN(3)), Pick(g, 0, 0, 30, 90), Pick(g, 1, 1, 2, 4)
	for range 100 + g.IntN(100) {
		step := cases.Step{Do: cases.DoCommit}
		if g.chance(noise) || g.c.Knobs.Starve > 0 {
			step.Noise, step.Pace = 1+g.Uint32N(1<<20), min(g.c.Knobs.Starve, 1)*(1+g.IntN(300))
		}
		if len(g.script) == 0 && g.chance(3) {
			g.script = g.handOver()
		}
		switch n := g.IntN(100); {
		case n < 12:
			step.Do, step.Client = g.action(), g.IntN(len(g.c.Users))
			step = g.fill(step)
		case n < 15:
			step.Ops = g.bulk()
		case len(g.script) > 0:
			step.Ops, g.script = g.script[:1:1], g.script[1:]
		default:
			for range 1 + g.IntN(together) {
				step.Ops = append(step.Ops, g.live(&lives[g.IntN(len(lives))]))
			}
		}
		g.add(step)
	}
}

// bulk brings back the rows that are gone, or else edits or deletes about half of a table.
func (g *biographer) bulk() (ops []cases.Op) {
	if ops, g.gone = g.gone, nil; ops != nil {
		return ops
	}
	t := Pick(g, g.c.Tables...)
	column, deletes := Pick(g, t.Column("note"), &t.Columns[g.IntN(len(t.Columns))]), g.chance(30)
	for _, r := range some(g, 1+len(g.db[t.Name])/2, g.db[t.Name]) {
		op := cases.Op{Table: t.Name, Delete: cases.KeyOf(t, r.Values)}
		if deletes {
			g.gone = append(g.gone, cases.Op{Table: t.Name, Put: r.Values})
		} else {
			op.Put = maps.Clone(r.Values)
			op.Put[column.Name] = g.values.cell(column)
		}
		ops = append(ops, op)
	}
	return ops
}

// handOver has a shown row be the first with some owner, leave that owner to a second row, and then be edited until its view is
// frozen. The relation's window outlives the version of the row that opened it. Few lives come to that by chance.
func (g *biographer) handOver() (ops []cases.Op) {
	opened := g.c.Steps[1+g.IntN(len(g.c.Users))]
	q, t := g.c.Queries[opened.N], g.listed()
	if cases.Fields(q["related"])["owner"] == nil || slices.Contains(t.Key, "u") {
		return nil
	}
	shown := reference.New(g.c, g.db, cases.Binding{Params: opened.Values, Claims: g.c.Users[opened.Client]}).Results(q, nil)
	owners := slices.Clone(g.values.domain(cases.Integers))
	for _, r := range shown {
		owners = slices.DeleteFunc(owners, func(owner any) bool { return owner == r.Values["u"] })
	}
	if len(shown) < 2 || len(owners) == 0 {
		return nil
	}
	set := func(values object, column string, value any) {
		op := cases.Op{Table: t.Name, Delete: cases.KeyOf(t, values), Put: maps.Clone(values)}
		op.Put[column], ops = value, append(ops, op)
	}
	pair, owner := some(g, 2, shown), Pick(g, owners...)
	set(pair[0].Values, "u", owner)
	set(pair[1].Values, "u", owner)
	for range 5 {
		set(pair[0].Values, "note", Pick(g, cases.Notes.Values...)) // the first of these gives it its former owner again
	}
	return ops
}

// newLife mostly takes a row that a query would show if no rule hid it, and columns that the query names.
func (g *biographer) newLife() life {
	l := life{table: Pick(g, g.c.Tables...), left: 8 + g.IntN(20)}
	l.now = g.existing(l.table)
	opened := g.c.Steps[1+g.IntN(len(g.c.Users))]
	q, unruled := g.c.Queries[opened.N], reference.New(g.c, g.db, cases.Binding{Params: opened.Values, Claims: g.c.Users[opened.Client]})
	unruled.Rule = true
	if near := unruled.Results(q, nil); len(near) > 0 && g.chance(85) {
		if l.table, l.now = near[0].Table, maps.Clone(Pick(g, near...).Values); g.tracker {
			l.now["a"] = g.chance(70)
		}
	} else if sub := unruled.Claims["sub"]; slices.Contains(g.values.domain(cases.Integers), sub) { // such as the user's vote
		if own := cases.Fields(cases.Fields(q["related"])["x"])["from"]; own != nil {
			l.table = g.c.Table(own)
		}
		l.now, l.columns = g.values.row(l.table), []string{"id", "p"}
		l.now["u"] = sub
	}
	text := string(cases.Encode([]any{q["order"], q["where"], Pick(g, nil, nil, q["related"])}))
	for _, c := range l.table.Columns {
		if strings.Contains(text, `["`+c.Name+`"`) && !slices.Contains(l.table.Key, c.Name) {
			l.columns = append(l.columns, c.Name)
		}
	}
	if l.columns = some(g, 2, l.columns); len(l.columns) < 2 || g.chance(20) {
		l.columns = append(l.columns, Pick(g, l.table.Columns...).Name)
	}
	if cases.Fields(q["related"])["owner"] != nil && !slices.Contains(l.columns, "u") {
		l.columns[0] = "u"
	}
	l.other = object{}
	for _, name := range l.columns {
		for range 4 {
			if l.other[name] = g.values.cell(l.table.Column(name)); !reflect.DeepEqual(l.other[name], l.now[name]) {
				break
			}
		}
	}
	return l
}

// live draws a row's next change.
func (g *biographer) live(l *life) cases.Op {
	if l.left--; l.left < 0 {
		*l = g.newLife()
	}
	op := cases.Op{Table: l.table.Name, Delete: cases.KeyOf(l.table, l.now)}
	if g.chance(3) {
		return op
	}
	if op.Put = maps.Clone(l.now); g.chance(30) {
		op.Put["note"] = Pick(g, cases.Notes.Values...)
	} else {
		// Changing its columns in turn, a row leaves by one way and comes back by another.
		l.columns = append(l.columns[1:], l.columns[0])
		for _, name := range Pick(g, l.columns[:1], l.columns[:1], l.columns[:1], l.columns[:1], some(g, 1+g.IntN(2), l.columns)) {
			op.Put[name], l.other[name] = l.other[name], op.Put[name]
		}
	}
	l.now = op.Put
	return op
}
