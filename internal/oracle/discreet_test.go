package oracle

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/levada-sync/levada/internal/view"
)

var twinSeeds = flag.Uint64("twin-seeds", 200, "how many cases to run beside a twin with other hidden values")

// privateColumns are in no key, rule or index. But in a walled case every rule asks for one p, and they may be in an
// index that begins with p. Then only that table's rows with another p differ.
var privateColumns = []string{"x", "y", "z"}

// TestHiddenValuesChangeNothing runs each case beside a twin that differs only in the private columns of rows that its
// one user may not read. The user must hear the very same, at the same times. The nodes must also have counted the same
// work and sizes, or some other budget would have told the two apart.
func TestHiddenValuesChangeNothing(t *testing.T) {
	total := Counts{}
	var next, failures atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), 16) {
		dir := t.TempDir()
		workers.Go(func() {
			for n := next.Add(1) - 1; n < *twinSeeds && failures.Load() < maxFailures; n = next.Add(1) - 1 {
				c := spyCase(*firstSeed + n)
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
	for _, name := range []string{
		"rows that differ", "queries refused", "reopenings", "common views", "views with a guard", "views that rank",
		"views with a private join", "views with a driver", "views with an anchor", "views in crowds",
		"common views with a guard",
	} {
		if total[name] == 0 && *twinSeeds >= 200 && !t.Failed() {
			t.Errorf("no case had %s", name)
		}
	}
}

func keepTwins(t *testing.T, c *Case, dir string, failure *Failure) {
	c = Shrink(c, func(smaller *Case) bool {
		defer func() { _ = recover() }() // it may be no case at all
		_, again := runTwins(smaller, dir)
		if again != nil && again.Kind == failure.Kind {
			failure = again
		}
		return again == failure
	})
	path := filepath.Join(*keepDir, fmt.Sprintf("seed-%d.json", c.Seed))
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
	twin, differing := twinOf(c)
	second, failure := Run(twin, dir, nil)
	if failure != nil {
		return nil, &Failure{"twin " + failure.Kind, fmt.Sprintf("%s\nin\n%s", failure.Detail, twin.JSON())}
	}
	if first.Digest != second.Digest {
		return nil, &Failure{"heard", fmt.Sprintf("something else with the steps %s", encode(twin.Steps))}
	}
	for _, name := range slices.Sorted(maps.Keys(first.Counts)) {
		if a, b := first.Counts[name], second.Counts[name]; a != b {
			return nil, &Failure{"counted", fmt.Sprintf("%s: %d, but %d with %s", name, a, b, encode(twin.Steps))}
		}
	}
	first.Counts["rows that differ"] = differing
	return first.Counts, nil
}

// spyCase has one user, rules that hide much, queries that ask about private columns, and mostly small budgets.
func spyCase(seed uint64) *Case {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 3)), c: &Case{Seed: seed}, domains: map[*palette][]any{}}
	g.narrow = g.chance(15)
	g.personal = !g.narrow && g.chance(30)
	g.tables()
	g.hidingRules()
	walled := g.chance(25)
	for _, t := range g.c.Tables {
		for i, p := range []*palette{integers, texts, t.column("p").palette()} {
			t.Columns = append(t.Columns, g.column(privateColumns[i], p))
		}
	}
	g.populate()
	g.c.Users = []object{g.claims(g.existing(g.members)["u"])}
	if walled {
		g.c.Users[0]["tenant"] = g.valueOf(g.members.column("p").palette())
		for _, t := range g.c.Tables {
			g.c.Rules[t.Name] = object{"and": []any{wall, pick(g, true, true, g.c.Rules[t.Name])}}
		}
	}
	for range 2 + g.IntN(4) {
		g.addQuery()
		q := g.c.Queries[len(g.c.Queries)-1]
		if g.personal && g.chance(50) { // few that are drawn blindly may have a common view
			t := g.c.table(q["from"])
			q["where"] = []any{"p", "=", g.valueOf(t.column("p").palette())}
			delete(q, "related")
		}
		g.pry(q, nil)
	}
	for _, t := range g.c.Tables {
		t.Indexes = slices.DeleteFunc(t.Indexes, func(x Index) bool { return isPrivate(string(encode(x))) })
		readByRule := strings.Contains(string(encode(g.c.Rules)), `"from":"`+t.Name) // which may go along any index
		for i := 0; walled && !readByRule && i < 2; i++ {
			g.addIndex(t, append([]string{"p"}, some(g, 1+i, privateColumns)...), nil)
		}
	}
	g.knobs()
	g.smallBudgets()
	g.steps()
	g.tame()
	return g.c
}

var wall = []any{"p", "=", object{"auth": "tenant"}}

func isPrivate(text string) bool {
	return slices.ContainsFunc(privateColumns, func(name string) bool { return strings.Contains(text, `["`+name+`"`) })
}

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
		test := pick[any](g, a.test(private), []any{private.Name, "=", g.valueOf(private.palette())},
			[]any{"x", pick(g, "=", "!="), object{"auth": "sub"}})
		q["where"] = object{pick(g, "and", "and", "and", "or"): []any{where(q), test}}
	}
	if g.chance(20) && q["after"] == nil {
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
	k.Strain.Hashes = view.AllHashes // a collision is work, but no client can aim at one of a node's keyed hashes
	k.Rows, k.Bytes, k.OpenReads, k.TickWork, k.UserRows = small(40), small(600), small(200), small(40), small(100)
}

// tame leaves the steps for which it is plain what the user may read. It gives every version of a row a number, so
// that a row changes in the twin whenever it does in the case.
func (g *generator) tame() {
	serial, calm := 0, g.chance(70)
	for i := range g.c.Steps {
		step := &g.c.Steps[i]
		if slices.Contains([]string{doClaims, doCrash, doWrite, doReject}, step.Do) {
			*step = Step{Do: doWait, N: 1}
		}
		if calm {
			step.Noise = 0
		}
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

// twinOf draws other private values for each version of a row that is hidden throughout. That runs from the last time
// before its commit at which the nodes had no work left, to the first such time after it has gone.
func twinOf(c *Case) (twin *Case, differing int) {
	twin, _ = ParseCase(c.JSON())
	m, db := newModel(c), database{}
	puts, readable := map[*record]*Op{}, map[*record]bool{}
	var written, all []*record // since the last such time, and ever
	states := []database{db}
	for i, step := range twin.Steps {
		for j := 0; j < len(step.Ops) && step.Do == doCommit; j++ {
			var changes []change
			db, changes = m.apply(db, step.Ops[j:j+1])
			if step.Ops[j].Put != nil {
				r := changes[len(changes)-1].new
				puts[r], written, all = &step.Ops[j], append(written, r), append(all, r)
			}
			if i > 0 || step.Noise != 0 {
				states = append(states, db)
			}
		}
		if i == 0 && step.Noise == 0 { // no query has been opened
			states = []database{db}
		}
		if step.Noise == 0 || i == len(twin.Steps)-1 {
			markReadable(c, states, slices.Concat(append(slices.Collect(maps.Values(states[0])), written)...), readable)
			states, written = []database{db}, nil
		}
	}
	for _, r := range all {
		if serial, ok := r.values["serial"].(json.Number); ok && !readable[r] {
			n, _ := serial.Int64()
			g := &generator{Rand: rand.New(rand.NewPCG(uint64(n), 4))} // so that a smaller case has the same twin
			g.redraw(puts[r].Put, r.table, c.Queries)
			differing++
		}
	}
	return twin, differing
}

func markReadable(c *Case, states []database, rows []*record, readable map[*record]bool) {
	m := &mixture{known: map[asking]bool{}}
	for _, db := range states {
		m.states = append(m.states, newReference(c, db, binding{claims: c.Users[0]}))
		m.states[len(m.states)-1].rule = true
	}
	for _, r := range rows {
		rule := c.Rules[r.table.Name]
		if isPrivate(string(encode(r.table.Indexes))) {
			rule = wall
		}
		readable[r] = readable[r] || rule != nil && m.mayBe(yes, rule, r)
	}
}

type mixture struct {
	states []*reference
	known  map[asking]bool // or nested subqueries would take minutes
}

type asking struct {
	subquery
	want truth
}

// mayBe reports whether a rule can be true, or false, if each of its subqueries may be answered in any of some
// states. A view goes through the tick that changes one of its gates with the gate's former fact.
func (m *mixture) mayBe(want truth, cond any, on *record) bool {
	c := fields(cond)
	parts := slices.Concat(items(c["and"]), items(c["or"]))
	switch q := fields(c["exists"]); {
	case c["not"] != nil:
		return m.mayBe(-want, c["not"], on)
	case q != nil && limit(q) == 0:
		return want == no
	case q != nil:
		asked := asking{subquery{reflect.ValueOf(q).UnsafePointer(), on}, want}
		if may, ok := m.known[asked]; ok {
			return may
		}
		m.known[asked] = slices.ContainsFunc(m.states, func(state *reference) bool {
			early := func(child *record) bool { return !state.pastCursor(q, child) }
			children := slices.DeleteFunc(state.joined(q, on, nil), early)
			return mayCombine(want == yes, children, func(child *record) bool {
				return m.mayBe(want, where(q), child) || want == no && state.eval(where(q), child) == unknown
			})
		})
		return m.known[asked]
	case c != nil:
		return mayCombine((want == yes) == (c["or"] != nil), parts, func(part any) bool {
			return m.mayBe(want, part, on)
		})
	}
	return m.states[0].eval(cond, on) == want
}

func mayCombine[T any](oneIsEnough bool, parts []T, may func(T) bool) bool {
	return slices.ContainsFunc(parts, func(part T) bool { return may(part) == oneIsEnough }) == oneIsEnough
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
