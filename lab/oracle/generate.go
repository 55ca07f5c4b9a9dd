package oracle

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/ivm"
)

// generator draws one case. Every table has the columns id, p and u, so that rules and joins often take the shapes of
// a real app (a row belongs to a project p and a user u), beside shapes drawn with no plan.
type generator struct {
	dice
	c       *Case
	values  valueSource
	members *Table
	// A narrow case has only short lists that hang on a subquery, whose rows come and go. Drivers and nudges go wrong
	// there, and the other cases seldom get there.
	narrow   bool
	personal bool                    // see gencommon.go
	large    bool                    // its tables have up to ten times the rows
	long     bool                    // see long.go
	tracker  bool                    // a long case with only lists of a table whose rows are public or private
	params   []map[string]func() any // for each query, how to draw each of its params

	model *model
	db    database
}

// Generate returns the same case for the same seed.
func Generate(seed uint64) *Case {
	if seed >= FirstLongSeed {
		return generateLong(seed, 0)
	}
	g := newGenerator(seed)
	if g.knobs(); seed >= FirstLagSeed {
		return g.lagging()
	}
	g.steps()
	g.c.Knobs.Tick, g.c.Knobs.RecordMS = pick(g, 0, 0, 2, 100), pick(g, 0, 1, 10, 10, 200)
	for after, n := 0, pick(g, 0, 0, 1, 3, 10); n > 0; n-- {
		after += 1 + g.IntN(1<<g.IntN(11)) // so that some fall in the recovery from the last
		g.c.Knobs.Crashes = append(g.c.Knobs.Crashes, Crash{after, g.IntN(8), g.IntN(4)})
	}
	if g.chance(25) {
		g.migrations()
	}
	g.stalls()
	if seed >= FirstAggregateSeed && (seed < FirstFamilySeed || g.chance(25)) {
		g.aggregates()
	}
	if seed >= FirstFamilySeed && (seed < FirstSearchSeed || g.chance(25)) {
		g.families()
	}
	g.c.Knobs.Tuning.Greedy = seed >= FirstSearchSeed && g.chance(70)
	return g.c
}

// newGenerator draws the tables, rules, users and queries.
func blankGenerator(seed, stream uint64) *generator {
	d := dice{rand.New(rand.NewPCG(seed, stream))}
	return &generator{dice: d, c: &Case{Seed: seed}, values: valueSource{d, map[*palette][]any{}}}
}

func newGenerator(seed uint64) *generator {
	g := blankGenerator(seed, 1)
	g.narrow, g.large = g.chance(20), g.chance(4)
	g.personal = !g.narrow && (g.chance(25) || seed >= FirstLagSeed && g.chance(50))
	if g.hasTokens() {
		g.narrow, g.personal = false, true
	}
	g.tables()
	g.rules()
	g.populate()
	for range 1 + g.IntN(4) {
		g.c.Users = append(g.c.Users, g.values.claims(cmp.Or(g.existing(g.members)["u"], g.values.valueOf(integers))))
		if g.personal {
			g.c.Users = append(g.c.Users, g.values.claims(g.values.stranger()))
		}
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
	*k = Knobs{Nodes: g.IntN(2), Lag: g.chance(50), GapMS: pick(g, 0, 0, 10, 50)}
	k.HoldMS = pick(g, 0, k.GapMS)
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
	k.Tuning = ivm.Tuning{Gathered: pick(g, 0, 0, 1, 2), Slack: pick(g, 0, 0, 1, 3), SliceWork: pick(g, 0, 0, 0, 1, 20)}
	k.Tuning.Impatient, k.Tuning.SortBatch = g.chance(70), pick(g, 0, 1, 3)
	if k.Tuning.Impatient && g.chance(70) {
		k.Tuning.Whim = uint64(1 + g.IntN(1000))
	}
	k.Hashes, k.Unshared, k.Polled = pick[uint64](g, 0, 0, 0, 0, 0, 1, 2, 3, 7, 20), g.chance(15), g.chance(5)
	k.Large = [...]int{0, 1, 2, 4, 1000, 0, 1000}[g.c.Seed%7]
	k.Room = [...]int{0, 1, 0, 60, 0, 0, 1, 0, 300, 0, 0}[g.c.Seed%11]
	k.Slices = k.Tuning.SliceWork > 0 && g.chance(50)
	for range 1 + g.c.Knobs.Nodes {
		g.c.Knobs.Spare = append(g.c.Knobs.Spare, pick(g, 0, 0, 1, 2, 8))
	}
}

func (g *generator) tables() {
	g.values.domains[integers] = some(g, pick(g, 3, 4, 5, 6, 8, 12), integers.values)
	if g.large || g.tracker {
		g.values.domains[integers] = some(g, len(integers.values), integers.values)
	}
	project := pick(g, integers, integers, pick(g, orderedPalettes...))
	others := append(some(g, 2, orderedPalettes), integers, pick(g, texts, project))
	if g.hasSearches() {
		others = []*palette{texts}
	}
	for _, name := range []string{"s", "t", "v", "w"}[:pick(g, 1, 2, 2, 3, 3, 4)] {
		name += strconv.FormatUint(g.c.Seed, 10) // so that cases can share a database
		t := &Table{Name: name}
		t.Columns = []Column{g.values.column("id", integers), g.values.column("p", project), g.values.column("u", integers)}
		more := g.IntN(4)
		if g.long {
			more = 3
		}
		for _, name := range []string{"a", "b", "c"}[:more] {
			t.Columns = append(t.Columns, g.values.column(name, pick(g, others...)))
		}
		var ordered []string
		for _, c := range t.Columns {
			ordered = append(ordered, c.Name)
		}
		if g.chance(25) || g.c.Seed >= FirstNestedSeed {
			t.Columns = append(t.Columns, g.values.column("j", pick(g, unorderedPalettes[0], pick(g, unorderedPalettes...))))
		}
		t.Columns = some(g, len(t.Columns), t.Columns)
		t.Key = pick(g, []string{"id"}, []string{"id"}, []string{"p", "u"}, []string{"p", "id"}, []string{"id", "u"},
			some(g, 1+g.IntN(3), ordered))
		if g.tracker || g.long && g.chance(30) {
			t.Key = []string{"id", "p"} // which leaves room for more rows
		}
		for _, name := range t.Key {
			t.column(name).Nullable = false
		}
		for range pick(g, 0, 1, 2, 4) {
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
func (g *generator) addIndex(t *Table, columns []string, order []any, only ...[]any) {
	var index [][]string
	for _, name := range columns {
		index = append(index, []string{name, pick(g, "asc", "asc", "desc")})
	}
	reverse := g.chance(30)
	for _, pair := range order {
		name, direction := items(pair)[0].(string), "asc"
		if (items(pair)[1] == "desc") != reverse {
			direction = "desc"
		}
		words := []string{name, direction}
		if len(items(pair)) > 2 && g.chance(70) {
			words = append(words, map[bool]string{true: "nulls first", false: "nulls last"}[(items(pair)[2] == "nulls first") != reverse])
		}
		if !slices.Contains(columns, name) {
			index = append(index, words)
		}
	}
	if len(index) > 0 {
		t.Indexes = append(t.Indexes, Index{index, only})
	}
}

func (g *generator) populate() {
	g.model = newModel(g.c)
	var first []Op
	for _, t := range g.c.Tables {
		rows := pick(g, 1, 6, 8, 8, 12, 12, 12, 24, 24)
		if g.large {
			rows *= 10
		} else if g.long {
			rows += 12
		}
		for range rows {
			first = append(first, Op{Table: t.Name, Put: g.values.row(t)})
		}
	}
	g.add(Step{Do: doCommit, Ops: first})
}

func (g *generator) steps() {
	noise, opens := pick(g, 0, 50, 80, 90, 100), 1+g.IntN(6)
	for i := range opens + 5 + g.IntN(30) {
		step := Step{Do: doOpen, Client: g.IntN(len(g.c.Users))}
		if i >= opens {
			step.Do = g.action()
		}
		if g.chance(noise) {
			step.Noise = 1 + g.Uint32N(1<<20)
		}
		if step.Do == doCommit && g.chance(6) {
			g.changeBack(step.Client)
		} else {
			g.add(g.fill(step))
		}
	}
}

// changeBack has a client move while rows change and change back, so that it can hold what its next node never saw.
func (g *generator) changeBack(client int) {
	there, back := Step{Do: doCommit}, Step{Do: doCommit}
	for _, t := range g.c.Tables {
		for _, r := range some(g, 3, g.db[t.Name]) {
			there.Ops = append(there.Ops, Op{Table: t.Name, Put: g.values.edit(t, r.values)})
			back.Ops = append(back.Ops, Op{Table: t.Name, Put: r.values})
		}
	}
	for _, step := range []Step{there, {Do: doReconnect, Client: client, N: 1}, back} {
		step.Noise = 1 + g.Uint32N(1<<20)
		g.add(step)
	}
}

func (g *generator) action() string {
	if g.chance(55) {
		return doCommit
	}
	return pick(g, doOpen, doOpen, doOpen, doOpen, doClose, doClose, doClaims, doWait, doWait, doReconnect, doReconnect,
		doReconnect, doReload, doCrash, doWrite, doReject)
}

func (g *generator) add(step Step) {
	g.c.Steps = append(g.c.Steps, step)
	if step.Do == doCommit {
		g.db, _ = g.model.apply(g.db, step.Ops)
	}
}

func (g *generator) fill(step Step) Step {
	switch step.Do {
	case doCommit:
		step.Client = 0
		for range pick(g, 0, 1, 1, 1, 1, 2, 2, 3, 6) {
			step.Ops = append(step.Ops, g.ops()...)
		}
	case doOpen:
		step.N = g.IntN(len(g.c.Queries))
		step.Values = drawParams(g.params[step.N])
		for try := 0; try < 2 && !g.finds(g.c.Queries[step.N], step.Values, g.c.Users[step.Client]); try++ {
			step.Values = drawParams(g.params[step.N])
		}
		if g.personal && g.chance(60) {
			return g.imitate(step)
		}
	case doClaims:
		step.Values = g.values.claims(g.c.Users[step.Client]["sub"])
	case doCrash:
		step.N, step.Back = g.IntN(2), g.IntN(4)
	case doWait:
		step.N = pick(g, 1, 2, 3) * int(grace.Milliseconds()) / 2
	case doWrite, doReject:
		t := pick(g, g.c.Tables...)
		put, remove := Op{Table: t.Name, Put: g.edited(t)}, Op{Table: t.Name, Delete: keyOf(t, g.existing(t))}
		step.Ops = []Op{pick(g, put, remove)}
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
	return len(newReference(g.c, g.db, binding{params, claims}).results(q, nil)) > 0
}

func (g *generator) existing(t *Table) object {
	if len(g.db[t.Name]) == 0 {
		return g.values.row(t)
	}
	return maps.Clone(pick(g, g.db[t.Name]...).values)
}

func (g *generator) edited(t *Table) object { return g.values.edit(t, g.existing(t)) }

func keyOf(t *Table, values object) object {
	key := object{}
	for _, name := range t.Key {
		key[name] = values[name]
	}
	return key
}

func (g *generator) ops() []Op {
	t := pick(g, g.c.Tables...)
	if g.narrow && g.chance(25) {
		return g.toggle(t)
	}
	old := g.existing(t)
	remove := Op{Table: t.Name, Delete: keyOf(t, old)}
	switch n := g.IntN(100); {
	case n < 32:
		return []Op{{Table: t.Name, Put: g.values.row(t)}}
	case n < 70:
		return []Op{{Table: t.Name, Delete: remove.Delete, Put: g.values.edit(t, old)}}
	case n < 84:
		return []Op{remove}
	case n < 88:
		return []Op{remove, {Table: t.Name, Put: old}}
	case n < 94:
		return g.moveFamily()
	case n < 99:
		return g.deleteWindow()
	}
	return []Op{{Table: t.Name, Truncate: true}, {Table: t.Name, Put: old}}
}

// toggle deletes every row with some value in a column, or adds a few if there is none.
func (g *generator) toggle(t *Table) (ops []Op) {
	name := pick(g, "p", "u")
	value := g.values.valueOf(t.column(name).palette())
	for _, r := range g.db[t.Name] {
		if r.values[name] == value {
			ops = append(ops, Op{Table: t.Name, Delete: keyOf(t, r.values)})
		}
	}
	for more := ops == nil; more; more = g.chance(60) {
		values := g.values.row(t)
		values[name] = value
		ops = append(ops, Op{Table: t.Name, Put: values})
	}
	return ops
}

// moveFamily gives one value of a column another, in every table: parents and children change together.
func (g *generator) moveFamily() (ops []Op) {
	name := pick(g, "id", "p", "p", "u")
	p := g.members.column(name).palette()
	from, to := g.values.valueOf(p), g.values.valueOf(p)
	for _, t := range g.c.Tables {
		for _, r := range g.db[t.Name] {
			if r.values[name] == from {
				moved := maps.Clone(r.values)
				moved[name] = to
				ops = append(ops, Op{Table: t.Name, Delete: keyOf(t, r.values), Put: moved})
			}
		}
	}
	return ops
}

// deleteWindow deletes the rows of a query that was opened, and perhaps some spare rows behind them.
func (g *generator) deleteWindow() (ops []Op) {
	step := pick(g, g.c.Steps...)
	for step.Do != doOpen {
		step = pick(g, g.c.Steps...)
	}
	q := maps.Clone(g.c.Queries[step.N])
	if limit(q) >= 0 {
		q["limit"] = number(limit(q) + g.IntN(3))
	}
	for _, r := range newReference(g.c, g.db, binding{step.Values, g.c.Users[step.Client]}).results(q, nil) {
		ops = append(ops, Op{Table: r.table.Name, Delete: keyOf(r.table, r.values)})
	}
	return ops
}
