// Package draw makes a case from a seed. A seed always gives the same case, and its range says which features the case
// dwells on. Calls share no state.
package draw

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/reference"
)

type object = map[string]any

// generator draws one case. Every table has the columns id, p and u, so that rules and joins often take the shapes of
// a real app (a row belongs to a project p and a user u), beside shapes drawn with no plan.
type generator struct {
	dice
	c       *cases.Case
	values  valueSource
	members *cases.Table
	// A narrow case has only short lists that hang on a subquery, whose rows come and go. Drivers and nudges go wrong
	// there, and the other cases seldom get there.
	narrow   bool
	personal bool // see common.go
	large    bool // its tables have up to ten times the rows
	theme    theme
	long     bool                    // see long.go
	tracker  bool                    // a long case with only lists of a table whose rows are public or private
	params   []map[string]func() any // for each query, how to draw each of its params

	model *cases.Model
	db    cases.Database
}

// Case returns the same case for the same seed.
func Case(seed uint64) *cases.Case {
	switch {
	case seed >= FirstZonedSeed:
		return themedCase(seed, seed-FirstZonedSeed, zoned)
	case seed >= FirstComputedSeed:
		return themedCase(seed, seed-FirstComputedSeed, computes)
	case seed >= FirstLongMeasureSeed:
		c := long(FirstLongSubtotalSeed+seed-FirstLongMeasureSeed, 0, measured)
		c.Seed = seed
		return c
	case seed >= FirstMeasureSeed:
		return themedCase(seed, seed-FirstMeasureSeed, measured)
	case seed >= FirstRankingSeed:
		return themedCase(seed, seed-FirstRankingSeed, ranks)
	case seed >= FirstComparisonSeed:
		return themedCase(seed, seed-FirstComparisonSeed, compares)
	case seed >= FirstAssertedSeed:
		return themedCase(seed, seed-FirstAssertedSeed, asserts)
	case seed >= FirstLongSeed:
		return Long(seed, 0)
	}
	return shortCase(seed, plain)
}

// theme is a form of query that a case has often.
type theme uint8

const (
	plain    theme = iota
	asserts        // assertion.go
	compares       // comparison.go
	ranks          // ranking.go
	computes       // computed.go
	measured       // measure.go
	zoned          // computed.go
)

func (t theme) computes() bool { return t == computes || t == zoned }

// themedCase is otherwise like the nth of one of the earlier kinds.
func themedCase(seed, n uint64, theme theme) *cases.Case {
	kinds := []uint64{0, 0, FirstAggregateSeed, FirstSubtotalSeed, FirstFamilySeed, FirstTokenSeed, FirstLagSeed}
	c := shortCase(kinds[n%uint64(len(kinds))]+n, theme)
	c.Seed = seed
	return c
}

func shortCase(seed uint64, theme theme) *cases.Case {
	g := newGenerator(seed, theme)
	if theme == measured || theme.computes() && seed%4 == 1 {
		defer g.measures()
	}
	if theme.computes() {
		defer g.computations()
	}
	if theme == ranks || (theme.computes() || theme == measured) && seed%5 == 0 {
		defer g.rankings()
	}
	if g.knobs(); seed >= FirstLagSeed {
		return g.lagging()
	} else if g.hasSubtotals() && g.chance(30) {
		g.aggregates()
		return g.lagging()
	}
	g.steps()
	g.c.Knobs.Tick, g.c.Knobs.RecordMS = Pick(g, 0, 0, 2, 100), Pick(g, 0, 1, 10, 10, 200)
	for after, n := 0, Pick(g, 0, 0, 1, 3, 10); n > 0; n-- {
		after += 1 + g.IntN(1<<g.IntN(11)) // so that some fall in the recovery from the last
		g.c.Knobs.Crashes = append(g.c.Knobs.Crashes, cases.Crash{After: after, Victim: g.IntN(8), Back: g.IntN(4)})
	}
	if g.chance(25) {
		g.migrations()
	}
	g.stalls()
	if seed >= FirstAggregateSeed && (seed < FirstFamilySeed || g.chance(25)) {
		g.aggregates()
	}
	if seed >= FirstFamilySeed && (seed < FirstSearchSeed || g.chance(25)) || g.hasSubtotals() && g.chance(15) {
		g.families()
	}
	g.c.Knobs.Tuning.Greedy = seed >= FirstSearchSeed && g.chance(70)
	return g.c
}

// BlankGenerator has drawn nothing yet.
func BlankGenerator(seed, stream uint64) *generator {
	d := dice{rand.New(rand.NewPCG(seed, stream))}
	return &generator{dice: d, c: &cases.Case{Seed: seed}, values: valueSource{d, map[*cases.Palette][]any{}}}
}

// newGenerator draws the tables, rules, users and queries.
func newGenerator(seed uint64, theme theme) *generator {
	g := BlankGenerator(seed, 1)
	g.narrow, g.large, g.theme = g.chance(20), g.chance(4), theme
	g.personal = !g.narrow && (g.chance(25) || seed >= FirstLagSeed && g.chance(50))
	if g.hasTokens() || g.hasSubtotals() {
		g.narrow, g.personal = false, true
	}
	if g.tables(); theme == compares {
		g.addPeers()
	} else if theme.computes() {
		g.addOperands()
	}
	g.rules()
	g.populate()
	for range 1 + g.IntN(4) {
		g.c.Users = append(g.c.Users, g.values.claims(cmp.Or(g.existing(g.members)["u"], g.values.valueOf(cases.Integers))))
		if g.personal {
			g.c.Users = append(g.c.Users, g.values.claims(g.values.stranger()))
		}
	}
	if g.hasSubtotals() {
		g.dashboards()
		return g
	}
	for range 1 + g.IntN(5) {
		g.addQuery()
		if g.chance(30) {
			g.addTwin()
		}
	}
	return g
}

func (g *generator) knobs() {
	k := &g.c.Knobs
	*k = cases.Knobs{Nodes: g.IntN(2), Lag: g.chance(50), GapMS: Pick(g, 0, 0, 10, 50)}
	k.HoldMS = Pick(g, 0, k.GapMS)
	if g.chance(5) {
		k.Rows = 1 + g.IntN(10)
	} else if g.chance(2) {
		k.Bytes = 1 + g.IntN(300)
	} else if g.chance(3) {
		k.UserBytes = 2000 + g.IntN(8000)
	}
	switch g.c.Seed % 40 {
	case 7:
		k.NodeBytes = 2000 + 300*int(g.c.Seed/40%40)
	case 27:
		k.WaitMS = 1 << (g.c.Seed / 40 % 4 * 2)
	}
	k.Tuning = ivm.Tuning{Gathered: Pick(g, 0, 0, 1, 2), Slack: Pick(g, 0, 0, 1, 3), SliceWork: Pick(g, 0, 0, 0, 1, 20)}
	k.Tuning.Impatient, k.Tuning.SortBatch = g.chance(70), Pick(g, 0, 1, 3)
	if k.Tuning.Impatient && g.chance(70) {
		k.Tuning.Whim = uint64(1 + g.IntN(1000))
	}
	k.Hashes, k.Unshared, k.Polled = Pick[uint64](g, 0, 0, 0, 0, 0, 1, 2, 3, 7, 20), g.chance(15), g.chance(5)
	k.Large = [...]int{0, 1, 2, 4, 1000, 0, 1000}[g.c.Seed%7]
	k.Breaks = [...]int{0, 2, 0, 0, 6, 0, 0, 0, 0, 0, 0, 0, 0}[g.c.Seed%13]
	k.Room = [...]int{0, 1, 0, 60, 0, 0, 1, 0, 300, 0, 0}[g.c.Seed%11]
	k.Slices = k.Tuning.SliceWork > 0 && g.chance(50)
	for range 1 + g.c.Knobs.Nodes {
		g.c.Knobs.Spare = append(g.c.Knobs.Spare, Pick(g, 0, 0, 1, 2, 8))
	}
}

func (g *generator) tables() {
	g.values.domains[cases.Integers] = some(g, Pick(g, 3, 4, 5, 6, 8, 12), cases.Integers.Values)
	if g.large || g.tracker {
		g.values.domains[cases.Integers] = some(g, len(cases.Integers.Values), cases.Integers.Values)
	}
	project := Pick(g, cases.Integers, cases.Integers, Pick(g, cases.OrderedPalettes...))
	others := append(some(g, 2, cases.OrderedPalettes), cases.Integers, Pick(g, cases.Texts, project))
	if g.hasSearches() {
		others = []*cases.Palette{cases.Texts}
	}
	for _, name := range []string{"s", "t", "v", "w"}[:Pick(g, 1, 2, 2, 3, 3, 4)] {
		name += strconv.FormatUint(g.c.Seed, 10) // so that cases can share a database
		t := &cases.Table{Name: name}
		t.Columns = []cases.Column{g.values.column("id", cases.Integers), g.values.column("p", project), g.values.column("u", cases.Integers)}
		more := g.IntN(4)
		if g.long {
			more = 3
		}
		for _, name := range []string{"a", "b", "c"}[:more] {
			t.Columns = append(t.Columns, g.values.column(name, Pick(g, others...)))
		}
		var ordered []string
		for _, c := range t.Columns {
			ordered = append(ordered, c.Name)
		}
		if g.chance(25) || g.c.Seed >= FirstNestedSeed {
			t.Columns = append(t.Columns, g.values.column("j", Pick(g, cases.UnorderedPalettes[0], Pick(g, cases.UnorderedPalettes...))))
		}
		t.Columns = some(g, len(t.Columns), t.Columns)
		t.Key = Pick(g, []string{"id"}, []string{"id"}, []string{"p", "u"}, []string{"p", "id"}, []string{"id", "u"},
			some(g, 1+g.IntN(3), ordered))
		if g.tracker || g.long && g.chance(30) {
			t.Key = []string{"id", "p"} // which leaves room for more rows
		}
		for _, name := range t.Key {
			t.Column(name).Nullable = false
		}
		for range Pick(g, 0, 1, 2, 4) {
			if g.personal && g.chance(70) {
				continue // a guard is for the columns that no index has
			}
			g.addIndex(t, some(g, 1+g.IntN(3), ordered), nil)
		}
		g.c.Tables = append(g.c.Tables, t)
	}
	g.members = g.c.Tables[0]
}

// addIndex adds an index on some columns in any direction, followed by an order or its reverse.
func (g *generator) addIndex(t *cases.Table, columns []string, order []any, only ...[]any) {
	var index [][]string
	for _, name := range columns {
		index = append(index, []string{name, Pick(g, "asc", "asc", "desc")})
	}
	reverse := g.chance(30)
	for _, pair := range order {
		name, direction := cases.Items(pair)[0].(string), "asc"
		if (cases.Items(pair)[1] == "desc") != reverse {
			direction = "desc"
		}
		words := []string{name, direction}
		if len(cases.Items(pair)) > 2 && g.chance(70) {
			words = append(words, map[bool]string{true: "nulls first", false: "nulls last"}[(cases.Items(pair)[2] == "nulls first") != reverse])
		}
		if !slices.Contains(columns, name) {
			index = append(index, words)
		}
	}
	if len(index) > 0 {
		t.Indexes = append(t.Indexes, cases.Index{Order: index, Only: only})
	}
}

func (g *generator) populate() {
	g.model = cases.NewModel(g.c)
	var first []cases.Op
	for _, t := range g.c.Tables {
		rows := Pick(g, 1, 6, 8, 8, 12, 12, 12, 24, 24)
		if g.large {
			rows *= 10
		} else if g.long {
			rows += 12
		}
		for range rows {
			first = append(first, cases.Op{Table: t.Name, Put: g.values.row(t)})
		}
	}
	g.add(cases.Step{Do: cases.DoCommit, Ops: first})
}

func (g *generator) steps() {
	noise, opens := Pick(g, 0, 50, 80, 90, 100), 1+g.IntN(6)
	for i := range opens + 5 + g.IntN(30) {
		step := cases.Step{Do: cases.DoOpen, Client: g.IntN(len(g.c.Users))}
		if i >= opens {
			step.Do = g.action()
		}
		if g.chance(noise) {
			step.Noise = 1 + g.Uint32N(1<<20)
		}
		if step.Do == cases.DoCommit && g.chance(6) {
			g.changeBack(step.Client)
		} else {
			g.add(g.fill(step))
		}
	}
}

// changeBack has a client move while rows change and change back, so that it can hold what its next node never saw.
func (g *generator) changeBack(client int) {
	there, back := cases.Step{Do: cases.DoCommit}, cases.Step{Do: cases.DoCommit}
	for _, t := range g.c.Tables {
		for _, r := range some(g, 3, g.db[t.Name]) {
			there.Ops = append(there.Ops, cases.Op{Table: t.Name, Put: g.values.edit(t, r.Values)})
			back.Ops = append(back.Ops, cases.Op{Table: t.Name, Put: r.Values})
		}
	}
	for _, step := range []cases.Step{there, {Do: cases.DoReconnect, Client: client, N: 1}, back} {
		step.Noise = 1 + g.Uint32N(1<<20)
		g.add(step)
	}
}

func (g *generator) action() string {
	if g.chance(55) {
		return cases.DoCommit
	}
	return Pick(g, cases.DoOpen, cases.DoOpen, cases.DoOpen, cases.DoOpen, cases.DoClose, cases.DoClose,
		cases.DoClaims, cases.DoWait, cases.DoWait, cases.DoReconnect, cases.DoReconnect,
		cases.DoReconnect, cases.DoReload, cases.DoCrash, cases.DoWrite, cases.DoReject)
}

func (g *generator) add(step cases.Step) {
	g.c.Steps = append(g.c.Steps, step)
	if step.Do == cases.DoCommit {
		g.db, _ = g.model.Apply(g.db, step.Ops)
	}
}

func (g *generator) fill(step cases.Step) cases.Step {
	switch step.Do {
	case cases.DoCommit:
		step.Client = 0
		for range Pick(g, 0, 1, 1, 1, 1, 2, 2, 3, 6) {
			step.Ops = append(step.Ops, g.ops()...)
		}
	case cases.DoOpen:
		step.N = g.IntN(len(g.c.Queries))
		step.Values = drawParams(g.params[step.N])
		for try := 0; try < 2 && !g.finds(g.c.Queries[step.N], step.Values, g.c.Users[step.Client]); try++ {
			step.Values = drawParams(g.params[step.N])
		}
		if g.personal && g.chance(60) {
			return g.imitate(step)
		}
	case cases.DoClaims:
		step.Values = g.values.claims(g.c.Users[step.Client]["sub"])
	case cases.DoCrash:
		step.N, step.Back = g.IntN(2), g.IntN(4)
	case cases.DoWait:
		step.N = Pick(g, 1, 2, 3) * int(cases.Grace.Milliseconds()) / 2
	case cases.DoWrite, cases.DoReject:
		t := Pick(g, g.c.Tables...)
		put, remove := cases.Op{Table: t.Name, Put: g.edited(t)}, cases.Op{Table: t.Name, Delete: cases.KeyOf(t, g.existing(t))}
		step.Ops = []cases.Op{Pick(g, put, remove)}
	default:
		step.N = g.IntN(4)
	}
	return step
}

func drawParams(draw map[string]func() any) object {
	params := object{}
	for _, name := range slices.Sorted(maps.Keys(draw)) {
		params[name] = draw[name]()
	}
	return params
}

// finds reports whether a query has rows now. Most that are drawn blindly have none, ever, and test little.
func (g *generator) finds(q, params, claims object) bool {
	return len(reference.New(g.c, g.db, cases.Binding{Params: params, Claims: claims}).Results(q, nil)) > 0
}

func (g *generator) existing(t *cases.Table) object {
	if len(g.db[t.Name]) == 0 {
		return g.values.row(t)
	}
	return maps.Clone(Pick(g, g.db[t.Name]...).Values)
}

func (g *generator) edited(t *cases.Table) object { return g.values.edit(t, g.existing(t)) }

func (g *generator) ops() []cases.Op {
	t := Pick(g, g.c.Tables...)
	if g.narrow && g.chance(25) {
		return g.toggle(t)
	}
	old := g.existing(t)
	remove := cases.Op{Table: t.Name, Delete: cases.KeyOf(t, old)}
	switch n := g.IntN(100); {
	case n < 32:
		return []cases.Op{{Table: t.Name, Put: g.values.row(t)}}
	case n < 70:
		return []cases.Op{{Table: t.Name, Delete: remove.Delete, Put: g.values.edit(t, old)}}
	case n < 84:
		return []cases.Op{remove}
	case n < 88:
		return []cases.Op{remove, {Table: t.Name, Put: old}}
	case n < 94:
		return g.moveFamily()
	case n < 99:
		return g.deleteWindow()
	}
	return []cases.Op{{Table: t.Name, Truncate: true}, {Table: t.Name, Put: old}}
}

// toggle deletes every row with some value in a column, or adds a few if there is none.
func (g *generator) toggle(t *cases.Table) (ops []cases.Op) {
	name := Pick(g, "p", "u")
	value := g.values.valueOf(t.Column(name).Palette())
	for _, r := range g.db[t.Name] {
		if r.Values[name] == value {
			ops = append(ops, cases.Op{Table: t.Name, Delete: cases.KeyOf(t, r.Values)})
		}
	}
	for more := ops == nil; more; more = g.chance(60) {
		values := g.values.row(t)
		values[name] = value
		ops = append(ops, cases.Op{Table: t.Name, Put: values})
	}
	return ops
}

// moveFamily gives one value of a column another, in every table: parents and children change together.
func (g *generator) moveFamily() (ops []cases.Op) {
	name := Pick(g, "id", "p", "p", "u")
	p := g.members.Column(name).Palette()
	from, to := g.values.valueOf(p), g.values.valueOf(p)
	for _, t := range g.c.Tables {
		for _, r := range g.db[t.Name] {
			if r.Values[name] == from {
				moved := maps.Clone(r.Values)
				moved[name] = to
				ops = append(ops, cases.Op{Table: t.Name, Delete: cases.KeyOf(t, r.Values), Put: moved})
			}
		}
	}
	return ops
}

// deleteWindow deletes the rows of a query that was opened, and perhaps some spare rows behind them.
func (g *generator) deleteWindow() (ops []cases.Op) {
	step := Pick(g, g.c.Steps...)
	for step.Do != cases.DoOpen {
		step = Pick(g, g.c.Steps...)
	}
	q := maps.Clone(g.c.Queries[step.N])
	if cases.Limit(q) >= 0 {
		q["limit"] = cases.Number(cases.Limit(q) + g.IntN(3))
	}
	for _, r := range reference.New(g.c, g.db, cases.Binding{Params: step.Values, Claims: g.c.Users[step.Client]}).Results(q, nil) {
		ops = append(ops, cases.Op{Table: r.Table.Name, Delete: cases.KeyOf(r.Table, r.Values)})
	}
	return ops
}

// Requests draws a case without steps, and so many params and claims for each of its queries, which take turns.
func Requests(seed uint64, each int) (c *cases.Case, requests []cases.Binding) {
	g := newGenerator(seed, plain)
	for i := range each * len(g.c.Queries) {
		params := drawParams(g.params[i%len(g.c.Queries)])
		requests = append(requests, cases.Binding{Params: params, Claims: g.values.claims(g.values.valueOf(cases.Integers))})
	}
	return g.c, requests
}
