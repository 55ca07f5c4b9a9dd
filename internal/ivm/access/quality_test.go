package access_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"unique"

	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
)

var (
	firstSchema = flag.Uint64("first-schema", 1, "the seed of the first schema")
	schemaCount = flag.Uint64("schemas", 12, "how many schemas to generate")
	outliers    = flag.Int("outliers", 0, "how many of the worst cases to print")
)

// Each schema gets so many shapes of query, and each shape so many views with other values, which share one plan.
const shapesOfSchema, viewsOfShape = 40, 5

// outcome is one view, beside the best that the reference finds for it.
type outcome struct {
	name             string
	shape            uint64
	reads, bestReads int // seeks, counts and rows
	hasSubquery      bool
	hits, bestHits   int // rows whose changes reach the view
	repairs          int // those of the hits that get past the ivm.Filter
	bestRepairs      int
	views            []hydrated // its own, and its gates
	wanted           []row.Row  // that the view must have
}

type hydrated struct {
	*ivm.View
	plan *ivm.Plan
	args row.Row
}

// Of all views, 99% must be within three times the best. The routes miss that, and their bounds only keep them from getting
// worse. journal/0681 has the figures for schemas on which nothing was tuned.
func TestPlansAreNearlyAsGoodAsTheBest(t *testing.T) {
	outcomes := trySchemas(t, trySchema)
	reads := func(o outcome) (int, int) { return o.reads, o.bestReads }
	judge(t, "reads", outcomes, reads, 99, 99.5)
	judge(t, "hits", outcomes, func(o outcome) (int, int) { return o.hits, o.bestHits }, 91, 96)
	judge(t, "repairs", outcomes, func(o outcome) (int, int) { return o.repairs, o.bestHits }, 94, 97)
	judge(t, "reads without a subquery", slices.DeleteFunc(outcomes, func(o outcome) bool { return o.hasSubquery }), reads, 99, 99.9)
}

func trySchemas(t *testing.T, try func(t *testing.T, seed uint64) []outcome) []outcome {
	all := make([][]outcome, *schemaCount)
	var running sync.WaitGroup
	for i := range all {
		running.Go(func() { all[i] = try(t, *firstSchema+uint64(i)) })
	}
	running.Wait()
	return slices.Concat(all...)
}

// judge fails unless so many percent of views are within three times the best, and so many within a few rows more.
func judge(t *testing.T, what string, outcomes []outcome, of func(outcome) (got, best int), wantStrict, wantLenient float64) {
	const few = 100 // which take 40 µs to read
	var sum, bestSum int
	var strict, lenient float64
	for _, o := range outcomes {
		got, best := of(o)
		if sum, bestSum = sum+got, bestSum+best; got <= 3*best {
			strict += 100 / float64(len(outcomes))
		}
		if got <= 3*best+few {
			lenient += 100 / float64(len(outcomes))
		}
	}
	t.Logf("%s, of %d views: %.1f%% are within three times the best, and %.1f%% within %d more; in all %d, and at best %d",
		what, len(outcomes), strict, lenient, few, sum, bestSum)
	if strict < wantStrict || lenient < wantLenient || sum > 2*bestSum {
		t.Errorf("that should be %v%% and %v%%, and at most twice the best; -outliers 20 shows the worst", wantStrict, wantLenient)
	}

	excess := func(o outcome) int { got, best := of(o); return 100 * got / (3*best + few) }
	slices.SortStableFunc(outcomes, func(a, b outcome) int { return excess(b) - excess(a) })
	shown := map[uint64]bool{}
	for _, o := range outcomes {
		if got, best := of(o); len(shown) < *outliers && !shown[o.shape] {
			t.Logf("%d %s, and at best %d: %s", got, what, best, o.name)
			shown[o.shape] = true
		}
	}
}

// countingReader counts each seek, count and row as one read.
type countingReader struct {
	store.Reader
	reads *int
}

type countingCursor struct {
	store.Cursor
	reads *int
}

func (r countingReader) Get(t *row.Table, key []byte) (store.Stored, bool) {
	*r.reads++
	return r.Reader.Get(t, key)
}

func (r countingReader) Count(index *row.Index, low, high []byte) int {
	*r.reads++
	return r.Reader.Count(index, low, high)
}

func (r countingReader) Scan(index *row.Index, low, high []byte, reverse bool) store.Cursor {
	*r.reads++
	return countingCursor{r.Reader.Scan(index, low, high, reverse), r.reads}
}

func (c countingCursor) Next() (store.Stored, bool) {
	found, ok := c.Cursor.Next()
	if ok {
		*c.reads++
	}
	return found, ok
}

// hitCounter counts, for each view, the changes that reach it.
type hitCounter map[*outcome]map[int]bool

func (c hitCounter) Hit(o *outcome, changes route.Changes) int {
	change := changes.Change(0)
	if c[o] == nil {
		c[o] = map[int]bool{}
	}
	c[o][change] = true
	return 1
}

func (hitCounter) Passed(*outcome) {}

func trySchema(t *testing.T, seed uint64) (outcomes []outcome) {
	w := newWorld(seed)
	var ops []row.Op
	for _, table := range w.tables {
		for _, r := range table.records {
			ops = append(ops, storetest.IntOp(row.Insert, table.Table, r[:]...))
		}
	}
	return tryShapes(t, seed, shapesOfSchema, w.schema, ops, func(shape int, b *bench, o *outcome) error {
		return w.tryView(b, o, 1000*seed+uint64(shape))
	})
}

// bench runs the views of one shape.
type bench struct {
	schema   *row.Schema
	snapshot store.Snapshot
	plans    map[unique.Handle[string]]*ivm.Plan
	index    *route.Index[*outcome]

	advisor *access.Advisor
	wrap    func(store.Reader) store.Reader
}

func newBench(schema *row.Schema, snapshot store.Snapshot) *bench {
	b := &bench{schema: schema, snapshot: snapshot, index: route.NewIndex[*outcome](1 << 10)}
	b.plans, b.wrap = map[unique.Handle[string]]*ivm.Plan{}, func(r store.Reader) store.Reader { return r }
	return b
}

// tryShapes has views made of each shape, and counts the changes that reach them.
func tryShapes(
	t *testing.T, seed uint64, shapes int, schema *row.Schema, inserts []row.Op,
	try func(shape int, b *bench, o *outcome) error,
) (outcomes []outcome) {
	// The tick that inserts every row also serves as one change of each.
	tick, err := storetest.Open(t, schema).Apply([]row.Transaction{{Version: 2, Ops: inserts}})
	if err != nil {
		t.Error(err)
		return nil
	}
	defer tick.Snapshot.Release()
	for shape := range shapes {
		b := newBench(schema, tick.Snapshot)
		views := make([]outcome, viewsOfShape)
		for i := range views {
			if err := try(shape, b, &views[i]); err != nil {
				t.Errorf("%v: %s", err, views[i].name)
			}
			views[i].shape = 1000*seed + uint64(shape)
			views[i].name = fmt.Sprintf("schema %d, shape %d, view %d\n%s", seed, shape, i, views[i].name)
		}
		reached, filter := hitCounter{}, new(ivm.Filter)
		b.index.Route(&route.Batch{Changes: tick.Changes, Snapshot: tick.Snapshot}, reached)
		for i := range views {
			o, heard := &views[i], map[string]bool{}
			for change := range reached[o] {
				heard[string(tick.Changes[change].New.Row)] = true
				concerns := func(v hydrated) bool { return filter.MayConcern(v.plan, v.args, v.View, &tick.Changes[change]) }
				if o.hits++; slices.ContainsFunc(o.views, concerns) {
					o.repairs++
				}
			}
			if slices.ContainsFunc(o.wanted, func(cells row.Row) bool { return !heard[string(cells)] }) {
				t.Errorf("the view does not hear of one of its own rows: %s", o.name)
			}
			o.views, o.wanted = nil, nil
		}
		outcomes = append(outcomes, views...)
	}
	return outcomes
}

// open hydrates a query's gates and its view, and counts their reads. It fails if the view lacks one of some rows, since a
// plan that reads little is worth nothing unless it finds them.
func (b *bench) open(o *outcome, text, rules string, t *row.Table, wanted []row.Row) error {
	compiled, err := compileFor(b.schema, rules, text)
	if err != nil {
		return err
	}
	paths, reader := map[string]int{}, b.wrap(b.snapshot.Reader())
	env := &ivm.Env{Rows: rows.NewTable(rows.Hasher{}), MaxRows: math.MaxInt, MaxBytes: math.MaxInt, Tuning: ivm.Tuning{Spare: 1}}
	if env.Advisor = b.advisor; *outliers > 0 {
		env.Trace = func(s *access.Source, p access.Path) { paths[describePath(s, p)] += p.Work }
	}
	hydrate := func(form compile.Form) ivm.Output {
		plan := b.plans[form.Key.Shape]
		if plan == nil {
			plan = ivm.NewPlan(form)
			b.plans[form.Key.Shape] = plan
			b.index.AddTemplates(plan.Routing.Templates, 1)
		}
		view, owner := ivm.NewView(plan, form.Key.ArgsRow()), b.index.NewOwner(o)
		out := view.Hydrate(env, ivm.Input{Snapshot: countingReader{reader, &o.reads}})
		o.views = append(o.views, hydrated{&view, plan, form.Key.ArgsRow()})
		b.index.Add(owner, out.Routes.Keys)
		b.index.SetRange(owner, out.Routes.Range)
		err = errors.Join(err, out.Err)
		return out
	}
	var facts []compile.Fact
	for _, gate := range compiled.Gates {
		facts = append(facts, hydrate(gate).Fact)
	}
	var out ivm.Output
	if parts, _ := compiled.Parts(facts); len(parts) > 0 {
		out = hydrate(parts[0])
	}
	if *outliers > 0 {
		o.name += fmt.Sprintf("\nwork by path: %v", paths)
	}
	o.wanted = wanted
	for _, cells := range wanted {
		if key := t.AppendKey(nil, cells); out.Rows.Find(t.ID, key).IsZero() {
			err = fmt.Errorf("the view lacks the row with the key %x", key)
		}
	}
	return errors.Join(err, reader.Close())
}

func (w *world) tryView(b *bench, o *outcome, shape uint64) error {
	root, hidden := w.drawQuery(shape)
	text, rules := w.texts(root, hidden)
	o.hasSubquery = strings.Contains(text+rules, "exists")
	if o.name = text; hidden {
		o.name += "\nunder " + condition{exists: root.exists, either: root.either}.json()
	}
	var wanted []row.Row
	for _, r := range root.answer(noParent[0]) {
		wanted = append(wanted, storetest.IntRow(r[:]...))
	}
	err := b.open(o, text, rules, root.table.Table, wanted)
	o.bestReads, o.bestHits = root.least(reads, noParent, o.reads), root.least(hits, noParent, math.MaxInt32)
	if *outliers > 0 {
		o.name += w.describeIndexes()
	}
	return err
}

func compileFor(schema *row.Schema, rules, text string) (*compile.Compiled, error) {
	parsed, err := permit.ParseRules(schema, []byte(rules))
	if err != nil {
		return nil, err
	}
	compiler := compile.NewCompiler(schema, parsed)
	request, err := compiler.Request([]byte(text), nil)
	if err != nil {
		return nil, err
	}
	return compiler.For(query.Values{"sub": []byte("1")}).Compile(request)
}

func describeIndex(index *row.Index) string {
	var columns []string
	for _, s := range index.Order {
		columns = append(columns, index.Table.Columns[s.Column].Name+map[bool]string{true: " desc"}[s.Desc])
	}
	if index.Only != nil {
		columns = append(columns, "in part")
	}
	return "(" + strings.Join(columns, ", ") + ")"
}

func (w *world) describeIndexes() (text string) {
	for _, t := range w.tables[1:] {
		text += "\n" + t.Name
		for _, index := range t.Indexes {
			text += " " + describeIndex(index)
		}
	}
	return text
}

func describePath(s *access.Source, p access.Path) string {
	text := s.Table.Name
	for _, leg := range p.Legs {
		if text += describeIndex(leg.Index); leg.Driver != nil {
			text += "from " + leg.Driver.Table.Name
		}
	}
	return text
}
