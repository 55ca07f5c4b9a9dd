package draw

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/reference"
	"github.com/levada-sync/levada/lab/oracle/sim"
)

// PrivateColumns are in no key or rule, so other values in them leave every row as hidden as it was. Indexes may have them.
var PrivateColumns = []string{"x", "y", "z"}

// Spy has one user, rules that hide much, queries that ask about private columns, and mostly small budgets.
func Spy(seed uint64) *cases.Case { return spy(seed, false).tame() }

// SpyOnTotals is Spy with aggregates.
func SpyOnTotals(seed uint64) *cases.Case {
	g := spy(seed, false)
	g.aggregates()
	return g.tame()
}

// SpyOnOrders is Spy with orders by relations.
func SpyOnOrders(seed uint64) *cases.Case {
	g := spy(seed, false)
	g.rankings()
	return g.tame()
}

// SpyOnMeasures is Spy with orders and filters by totals.
func SpyOnMeasures(seed uint64) *cases.Case {
	g := spy(seed, false)
	if seed%3 == 0 {
		g.aggregates()
	}
	g.measures()
	return g.tame()
}

// ReturningSpy often comes back with another query, which the node may leave loading, and with the rows of the last.
func ReturningSpy(seed uint64) *cases.Case {
	c := spy(seed, true).tame()
	c.Knobs.Room, c.Knobs.Rows, c.Knobs.Bytes, c.Knobs.UserBytes = 1, 0, 0, 0
	for i, step := range c.Steps {
		if step.Do == cases.DoOpen {
			c.Steps[i].Do = cases.DoReturn
		}
	}
	return c
}

func spy(seed uint64, alwaysSplits bool) *generator {
	g := BlankGenerator(seed, 3)
	g.narrow = g.chance(15)
	g.personal = !g.narrow && g.chance(50)
	g.tables()
	g.hidingRules()
	walled := g.chance(25)
	for _, t := range g.c.Tables {
		for i, p := range []*cases.Palette{cases.Integers, cases.Texts, t.Column("p").Palette()} {
			t.Columns = append(t.Columns, g.values.column(PrivateColumns[i], p))
		}
	}
	g.populate()
	g.c.Users = []object{g.values.claims(g.existing(g.members)["u"])}
	if walled {
		g.c.Users[0]["tenant"] = g.values.valueOf(g.members.Column("p").Palette())
		for _, t := range g.c.Tables {
			g.c.Rules[t.Name] = object{"and": []any{wall, Pick(g, true, true, g.c.Rules[t.Name])}}
		}
	}
	for range 2 + g.IntN(4) {
		g.addQuery()
		q := g.c.Queries[len(g.c.Queries)-1]
		if g.personal && g.chance(50) { // few that are drawn blindly may have a common view
			t := g.c.Table(q["from"])
			q["where"] = []any{"p", "=", g.values.valueOf(t.Column("p").Palette())}
			delete(q, "related")
		}
		g.pry(q, nil)
	}
	for _, t := range g.c.Tables {
		for i := 0; walled && i < 2; i++ {
			g.addIndex(t, append([]string{"p"}, some(g, 1+i, PrivateColumns)...), nil)
		}
	}
	g.knobs()
	g.smallBudgets()
	if g.personal && g.chance(50) || alwaysSplits {
		g.hideMentions()
	}
	g.steps()
	return g
}

// hideMentions has a table hide exactly the rows that mention the user, so a hidden row that matches a guess takes the user
// off a common view. The queries' personal parts have some of the same rows again, and the budget is near their number.
func (g *generator) hideMentions() {
	t := g.c.Tables[len(g.c.Tables)-1]
	g.c.Rules = object{t.Name: object{"not": object{"exists": object{"from": g.members.Name, "on": object{"id": "id"}, "where": isMine}}}}
	g.c.Knobs.Rows, g.c.Knobs.Bytes, g.c.Knobs.Unshared = 1+g.IntN(5), 0, false
	for i := range g.c.Queries {
		guess := []any{"x", Pick(g, "=", "<=", ">="), g.values.valueOf(cases.Integers)}
		g.c.Queries[i] = object{"from": t.Name, "where": guess, "related": object{"mine": object{"from": t.Name, "where": isMine}}}
	}
}

var wall = []any{"p", "=", object{"auth": "tenant"}}

func (g *generator) hidingRules() {
	g.c.Rules = object{}
	for i, t := range g.c.Tables {
		a := &author{generator: g, subqueries: 3}
		g.c.Rules[t.Name] = a.rule(t, g.c.Tables[:i])
		if g.personal && g.chance(80) {
			g.c.Rules[t.Name] = Pick[any](g, a.personalRule(t), object{"or": []any{a.cond(t, 0), isMine}})
		} else if g.chance(10) {
			g.c.Rules[t.Name] = true
		}
	}
}

// pry has a query and its subqueries test private columns more often than chance would, and join and order by them.
func (g *generator) pry(q object, parent *cases.Table) {
	t, a := g.c.Table(q["from"]), &author{generator: g}
	var visit func(cond any)
	visit = func(cond any) {
		c := cases.Fields(cond)
		for _, part := range slices.Concat(cases.Items(c["and"]), cases.Items(c["or"]), []any{c["not"]}) {
			if part != nil {
				visit(part)
			}
		}
		if c["exists"] != nil {
			g.pry(cases.Fields(c["exists"]), t)
		}
	}
	if q["where"] != nil { // it may have parts of a rule, which must stay as they are
		var own any
		cases.Must(cases.Decode(cases.Encode(q["where"]), &own))
		q["where"] = own
		visit(own)
	}
	for _, name := range cases.Names(cases.Fields(q["related"])) {
		g.pry(cases.Fields(cases.Fields(q["related"])[name]), t)
	}
	private := t.Column(Pick(g, PrivateColumns...))
	if g.chance(40) {
		test := Pick[any](g, a.test(private), []any{private.Name, "=", g.values.valueOf(private.Palette())},
			[]any{"x", Pick(g, "=", "!="), object{"auth": "sub"}})
		q["where"] = object{Pick(g, "and", "and", "and", "or"): []any{cases.Where(q), test}}
	}
	if g.chance(20) && q["after"] == nil && q["start"] == nil {
		order := cases.Items(q["order"])
		q["order"] = append(slices.Clone(order[:g.IntN(1+len(order))]), []any{private.Name, "asc"})
	}
	if parent != nil && g.chance(15) {
		q["on"] = Pick(g, object{"x": "id"}, object{"id": "x"}, object{"p": "z"}, object{"z": "p"},
			object{"p": "p", "x": "u"}, object{"p": "z", "x": "u"})
	}
}

func (g *generator) smallBudgets() {
	small := func(most int) int { return Pick(g, 0, 0, 1+g.IntN(1+g.IntN(most))) }
	k := &g.c.Knobs
	k.Rows, k.Bytes, k.UserBytes = small(40), small(600), Pick(g, 0, 0, 2000+g.IntN(8000))
	k.NodeBytes, k.WaitMS = 0, 0 // a refusal for load depends on work, and so may on hidden rows
}

// tame leaves the steps for which it is plain what the user may read, and has each finish before the next, since hidden
// rows may change how long it takes. It gives every version of a row a number, so that a row changes in a twin whenever it
// does in the case.
func (g *generator) tame() *cases.Case {
	serial := 0
	for i := range g.c.Steps {
		step := &g.c.Steps[i]
		if slices.Contains([]string{cases.DoClaims, cases.DoCrash, cases.DoWrite, cases.DoReject}, step.Do) {
			*step = cases.Step{Do: cases.DoWait, N: 1}
		}
		step.Noise = 0
		for j := range step.Ops {
			if op := &step.Ops[j]; op.Put != nil {
				op.Put, serial = maps.Clone(op.Put), serial+1
				op.Put["serial"] = cases.Number(serial)
			}
		}
	}
	for _, t := range g.c.Tables {
		t.Columns = append(t.Columns, cases.Column{Name: "serial", Type: "int8", Nullable: true})
	}
	return g.c
}

// hiddenPuts returns a copy of a case, and those of its operations whose row the user cannot read at any version. In a table
// with a column family, it is that family that counts.
func hiddenPuts(c *cases.Case) (twin *cases.Case, hidden []*cases.Op) {
	twin, _ = cases.ParseCase(c.JSON())
	m, db := cases.NewModel(c), cases.Database{}
	puts := map[*cases.Record]*cases.Op{}
	for _, step := range twin.Steps {
		for j := 0; j < len(step.Ops) && step.Do == cases.DoCommit; j++ {
			var changes []cases.Change
			if db, changes = m.Apply(db, step.Ops[j:j+1]); step.Ops[j].Put != nil {
				puts[changes[len(changes)-1].New] = &step.Ops[j]
			}
		}
		reference := reference.New(c, db, cases.Binding{Claims: c.Users[0]})
		for _, t := range c.Tables {
			for _, r := range reference.Readable(t.Name) {
				if c.Families[t.Name] == nil || reference.MayRead(r, 1) {
					delete(puts, r)
				}
			}
		}
	}
	return twin, slices.Collect(maps.Values(puts))
}

func WithOtherValues(c *cases.Case, counts sim.Counts) *cases.Case {
	twin, hidden := hiddenPuts(c)
	for _, op := range hidden {
		if serial, ok := op.Put["serial"].(json.Number); ok {
			n, _ := serial.Int64()
			g := BlankGenerator(uint64(n), 4) // so that a smaller case has the same twin
			before := maps.Clone(op.Put)
			g.redraw(op.Put, c.Table(op.Table), c.Queries)
			for _, name := range PrivateColumns { // a case that is being shrunk may have taken one out of its family
				if c.Families[op.Table] != nil && c.FamilyOf(op.Table, name) != 1 {
					op.Put[name] = before[name]
				}
			}
			counts["rows that differ"]++
		}
	}
	return twin
}

// WithoutHiddenRows deletes the key of each hidden row where the case puts that row.
func WithoutHiddenRows(c *cases.Case, counts sim.Counts) *cases.Case {
	twin, hidden := hiddenPuts(c)
	rules := string(cases.Encode(c.Rules))
	for i, step := range twin.Steps {
		twin.Steps[i].Ops = nil
		for j, op := range step.Ops {
			ops := []cases.Op{op}
			if slices.Contains(hidden, &step.Ops[j]) && !strings.Contains(rules, `"from":"`+op.Table) {
				ops = []cases.Op{{Table: op.Table, Delete: op.Delete}, {Table: op.Table, Delete: cases.KeyOf(c.Table(op.Table), op.Put)}}
				counts["rows that are absent"]++
			}
			twin.Steps[i].Ops = append(twin.Steps[i].Ops, ops...)
		}
	}
	return twin
}

// redraw mostly takes values that the queries have.
func (g *generator) redraw(values object, t *cases.Table, queries []object) {
	text := string(cases.Encode(queries))
	for _, name := range PrivateColumns {
		if t.Position(name) < 0 {
			continue
		}
		p := t.Column(name).Palette()
		for range 4 {
			if v := Pick(g, append([]any{nil}, p.Values...)...); !slices.Contains(p.Wide, v) {
				values[name] = v
				if strings.Contains(text, ","+string(cases.Encode(v))+"]") {
					break
				}
			}
		}
	}
}
