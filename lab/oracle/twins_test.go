package oracle

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

var twinSeeds = flag.Uint64("twin-seeds", 1000, "how many cases to run beside twins with other hidden rows")

// privateColumns are in no key or rule, so other values in them leave every row as hidden as it was. Indexes may have them.
var privateColumns = []string{"x", "y", "z"}

// TestHiddenRowsChangeNothing runs each case beside two twins. In one, the rows that the case's user may never read have
// other private values. In the other, those rows do not exist, unless a rule reads their table. After each step, the user
// must have heard the very same, refusals and their messages included, although the nodes have done other work.
func TestHiddenRowsChangeNothing(t *testing.T) {
	runTwinSeeds(t, spyCase,
		"rows that differ", "rows that are absent", "queries refused",
		"common views", "personal parts", "gates that find a row", "gates that gather", "lookups with a driver",
		"lookups that sort", "lookups by a union", "slices of the class long", "twins that did other work",
		"twins that split a query otherwise", "twins that split a query otherwise, and had a refusal")
}

// TestHiddenCellsChangeNothing has the same cases, but their rules hide only the private columns. The twin has other values
// in the cells that the user may never read.
func TestHiddenCellsChangeNothing(t *testing.T) {
	hidingCells := func(seed uint64) *Case {
		c := spyCase(seed)
		c.Families = map[string][]Family{}
		for name, rule := range c.Rules {
			c.Families[name], c.Rules[name] = []Family{{Columns: privateColumns, Read: rule}}, true
		}
		return c
	}
	runTwinSeeds(t, hidingCells, "rows that differ", "queries refused", "common views", "personal parts",
		"gates that find a row", "gates that gather", "twins that did other work", "distinct answers that lack columns")
}

// runTwinSeeds also fails unless the cases have reached all that is named.
func runTwinSeeds(t *testing.T, caseOf func(seed uint64) *Case, reached ...string) {
	total := Counts{}
	var next, failures atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), 16) {
		dir := t.TempDir()
		workers.Go(func() {
			for n := next.Add(1) - 1; n < *twinSeeds && failures.Load() < maxFailures; n = next.Add(1) - 1 {
				c := caseOf(*firstSeed + n)
				counts, failure := runTwins(c, dir)
				if failure != nil && failures.Add(1) <= maxFailures {
					keepTwins(t, c, dir, failure)
				}
				mu.Lock()
				total.add(counts)
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	logCounts(t, total)
	for _, name := range reached {
		if total[name] == 0 && *twinSeeds >= 1000 && !t.Failed() {
			t.Errorf("no case had %s", name)
		}
	}
}

func keepTwins(t *testing.T, c *Case, dir string, failure *Failure) {
	path := filepath.Join(*keepDir, fmt.Sprintf("twins-%d.json", c.Seed))
	t.Logf("shrinking seed %d: %.2000v", c.Seed, failure)
	c = Shrink(c, func(smaller *Case) bool {
		defer func() { _ = recover() }() // it may be no case at all
		_, again := runTwins(smaller, dir)
		if again != nil && again.Kind == failure.Kind {
			failure = again
		}
		return again == failure
	})
	if err := os.WriteFile(path, c.JSON(), 0o644); err != nil {
		t.Error(err)
	}
	t.Errorf("%v\nkept as %s:\n%s", failure, path, c.JSON())
}

func runTwins(c *Case, dir string) (Counts, *Failure) {
	first, failure := Run(c, dir, nil)
	if failure != nil {
		return nil, failure
	}
	kinds := []func(*Case, Counts) *Case{withOtherValues}
	if c.Families == nil {
		kinds = append(kinds, withoutHiddenRows)
	}
	for kind, twinOf := range kinds {
		twin := twinOf(c, first.Counts)
		second, failure := Run(twin, dir, nil)
		if failure != nil {
			return nil, &Failure{"twin " + failure.Kind, fmt.Sprintf("%s\nin\n%s", failure.Detail, twin.JSON())}
		}
		if failure := compareTwins([2]Case{*c, *twin}, [2]*Report{first, second}, dir); failure != nil {
			return nil, &Failure{fmt.Sprint(failure.Kind, " from twin ", kind), failure.Detail}
		}
		differs := func(name string) bool { return first.Counts[name] != second.Counts[name] }
		// A hidden row that mentions the user takes that user off a common view.
		split := first.Counts["common views"] > 0 && (differs("shared parts") || differs("personal parts") || differs("common views"))
		for name, had := range map[string]bool{
			"twins that did other work":          differs("work of hydrations") || differs("work of repairs"),
			"twins that split a query otherwise": split, "twins that split a query otherwise, and had a refusal": split && first.Counts["queries refused"] > 0,
		} {
			if had {
				first.Counts[name]++
			}
		}
	}
	return first.Counts, nil
}

// compareTwins fails at the first step in which two runs were heard to differ. Hidden rows may make a step take longer, and a
// grace period then ends in another step. So if the clocks have parted by then, both run again with the quicker one held back.
func compareTwins(cases [2]Case, runs [2]*Report, dir string) (failure *Failure) {
	for step := 0; step < len(runs[0].Heard); step++ {
		if runs[0].Heard[step] == runs[1].Heard[step] {
			continue
		}
		parted := 0
		for parted <= step && runs[0].Ends[parted] == runs[1].Ends[parted] {
			parted++
		}
		if parted > step {
			return &Failure{"heard", fmt.Sprintf("at step %d:\n%s\nbut\n%s\nwith the steps %s",
				step, runs[0].Heard[step], runs[1].Heard[step], encode(cases[1].Steps))}
		}
		until := max(runs[0].Ends[parted], runs[1].Ends[parted])
		for i := range cases {
			cases[i].Steps = slices.Clone(cases[i].Steps)
			cases[i].Steps[parted].Until = until
			if runs[i], failure = Run(&cases[i], dir, nil); failure != nil {
				return failure
			}
		}
		step = parted - 1
	}
	return nil
}

// spyCase has one user, rules that hide much, queries that ask about private columns, and mostly small budgets.
func spyCase(seed uint64) *Case {
	g := blankGenerator(seed, 3)
	g.narrow = g.chance(15)
	g.personal = !g.narrow && g.chance(50)
	g.tables()
	g.hidingRules()
	walled := g.chance(25)
	for _, t := range g.c.Tables {
		for i, p := range []*palette{integers, texts, t.column("p").palette()} {
			t.Columns = append(t.Columns, g.values.column(privateColumns[i], p))
		}
	}
	g.populate()
	g.c.Users = []object{g.values.claims(g.existing(g.members)["u"])}
	if walled {
		g.c.Users[0]["tenant"] = g.values.valueOf(g.members.column("p").palette())
		for _, t := range g.c.Tables {
			g.c.Rules[t.Name] = object{"and": []any{wall, pick(g, true, true, g.c.Rules[t.Name])}}
		}
	}
	for range 2 + g.IntN(4) {
		g.addQuery()
		q := g.c.Queries[len(g.c.Queries)-1]
		if g.personal && g.chance(50) { // few that are drawn blindly may have a common view
			t := g.c.table(q["from"])
			q["where"] = []any{"p", "=", g.values.valueOf(t.column("p").palette())}
			delete(q, "related")
		}
		g.pry(q, nil)
	}
	for _, t := range g.c.Tables {
		for i := 0; walled && i < 2; i++ {
			g.addIndex(t, append([]string{"p"}, some(g, 1+i, privateColumns)...), nil)
		}
	}
	g.knobs()
	g.smallBudgets()
	if g.personal && g.chance(50) {
		g.hideMentions()
	}
	g.steps()
	g.tame()
	return g.c
}

// hideMentions has a table hide exactly the rows that mention the user, so a hidden row that matches a guess takes the user
// off a common view. The queries' personal parts have some of the same rows again, and the budget is near their number.
func (g *generator) hideMentions() {
	t := g.c.Tables[len(g.c.Tables)-1]
	g.c.Rules = object{t.Name: object{"not": object{"exists": object{"from": g.members.Name, "on": object{"id": "id"}, "where": isMine}}}}
	g.c.Knobs.Rows, g.c.Knobs.Bytes, g.c.Knobs.Unshared = 1+g.IntN(5), 0, false
	for i := range g.c.Queries {
		guess := []any{"x", pick(g, "=", "<=", ">="), g.values.valueOf(integers)}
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
			g.c.Rules[t.Name] = pick[any](g, a.personalRule(t), object{"or": []any{a.cond(t, 0), isMine}})
		} else if g.chance(10) {
			g.c.Rules[t.Name] = true
		}
	}
}

// pry has a query and its subqueries test private columns more often than chance would, and join and order by them.
func (g *generator) pry(q object, parent *Table) {
	t, a := g.c.table(q["from"]), &author{generator: g}
	var visit func(cond any)
	visit = func(cond any) {
		c := fields(cond)
		for _, part := range slices.Concat(items(c["and"]), items(c["or"]), []any{c["not"]}) {
			if part != nil {
				visit(part)
			}
		}
		if c["exists"] != nil {
			g.pry(fields(c["exists"]), t)
		}
	}
	if q["where"] != nil { // it may have parts of a rule, which must stay as they are
		var own any
		must(decode(encode(q["where"]), &own))
		q["where"] = own
		visit(own)
	}
	for _, name := range names(fields(q["related"])) {
		g.pry(fields(fields(q["related"])[name]), t)
	}
	private := t.column(pick(g, privateColumns...))
	if g.chance(40) {
		test := pick[any](g, a.test(private), []any{private.Name, "=", g.values.valueOf(private.palette())},
			[]any{"x", pick(g, "=", "!="), object{"auth": "sub"}})
		q["where"] = object{pick(g, "and", "and", "and", "or"): []any{where(q), test}}
	}
	if g.chance(20) && q["after"] == nil && q["start"] == nil {
		order := items(q["order"])
		q["order"] = append(slices.Clone(order[:g.IntN(1+len(order))]), []any{private.Name, "asc"})
	}
	if parent != nil && g.chance(15) {
		q["on"] = pick(g, object{"x": "id"}, object{"id": "x"}, object{"p": "z"}, object{"z": "p"},
			object{"p": "p", "x": "u"}, object{"p": "z", "x": "u"})
	}
}

func (g *generator) smallBudgets() {
	small := func(most int) int { return pick(g, 0, 0, 1+g.IntN(1+g.IntN(most))) }
	k := &g.c.Knobs
	k.Rows, k.Bytes, k.UserBytes = small(40), small(600), pick(g, 0, 0, 2000+g.IntN(8000))
	k.NodeBytes, k.WaitMS = 0, 0 // a refusal for load depends on work, and so may on hidden rows
}

// tame leaves the steps for which it is plain what the user may read, and has each finish before the next, since hidden
// rows may change how long it takes. It gives every version of a row a number, so that a row changes in a twin whenever it
// does in the case.
func (g *generator) tame() {
	serial := 0
	for i := range g.c.Steps {
		step := &g.c.Steps[i]
		if slices.Contains([]string{doClaims, doCrash, doWrite, doReject}, step.Do) {
			*step = Step{Do: doWait, N: 1}
		}
		step.Noise = 0
		for j := range step.Ops {
			if op := &step.Ops[j]; op.Put != nil {
				op.Put, serial = maps.Clone(op.Put), serial+1
				op.Put["serial"] = number(serial)
			}
		}
	}
	for _, t := range g.c.Tables {
		t.Columns = append(t.Columns, Column{Name: "serial", Type: "int8", Nullable: true})
	}
}

// hiddenPuts returns a copy of a case, and those of its operations whose row the user cannot read at any version. In a table
// with a column family, it is that family that counts.
func hiddenPuts(c *Case) (twin *Case, hidden []*Op) {
	twin, _ = ParseCase(c.JSON())
	m, db := newModel(c), database{}
	puts := map[*record]*Op{}
	for _, step := range twin.Steps {
		for j := 0; j < len(step.Ops) && step.Do == doCommit; j++ {
			var changes []change
			if db, changes = m.apply(db, step.Ops[j:j+1]); step.Ops[j].Put != nil {
				puts[changes[len(changes)-1].new] = &step.Ops[j]
			}
		}
		reference := newReference(c, db, binding{claims: c.Users[0]})
		for _, t := range c.Tables {
			for _, r := range reference.readable(t.Name) {
				if c.Families[t.Name] == nil || reference.mayRead(r, 1) {
					delete(puts, r)
				}
			}
		}
	}
	return twin, slices.Collect(maps.Values(puts))
}

func withOtherValues(c *Case, counts Counts) *Case {
	twin, hidden := hiddenPuts(c)
	for _, op := range hidden {
		if serial, ok := op.Put["serial"].(json.Number); ok {
			n, _ := serial.Int64()
			g := blankGenerator(uint64(n), 4) // so that a smaller case has the same twin
			before := maps.Clone(op.Put)
			g.redraw(op.Put, c.table(op.Table), c.Queries)
			for _, name := range privateColumns { // a case that is being shrunk may have taken one out of its family
				if c.Families[op.Table] != nil && c.familyOf(op.Table, name) != 1 {
					op.Put[name] = before[name]
				}
			}
			counts["rows that differ"]++
		}
	}
	return twin
}

// withoutHiddenRows deletes the key of each hidden row where the case puts that row.
func withoutHiddenRows(c *Case, counts Counts) *Case {
	twin, hidden := hiddenPuts(c)
	rules := string(encode(c.Rules))
	for i, step := range twin.Steps {
		twin.Steps[i].Ops = nil
		for j, op := range step.Ops {
			ops := []Op{op}
			if slices.Contains(hidden, &step.Ops[j]) && !strings.Contains(rules, `"from":"`+op.Table) {
				ops = []Op{{Table: op.Table, Delete: op.Delete}, {Table: op.Table, Delete: keyOf(c.table(op.Table), op.Put)}}
				counts["rows that are absent"]++
			}
			twin.Steps[i].Ops = append(twin.Steps[i].Ops, ops...)
		}
	}
	return twin
}

// redraw mostly takes values that the queries have.
func (g *generator) redraw(values object, t *Table, queries []object) {
	text := string(encode(queries))
	for _, name := range privateColumns {
		if t.position(name) < 0 {
			continue
		}
		p := t.column(name).palette()
		for range 4 {
			if v := pick(g, append([]any{nil}, p.values...)...); !slices.Contains(p.wide, v) {
				values[name] = v
				if strings.Contains(text, ","+string(encode(v))+"]") {
					break
				}
			}
		}
	}
}
