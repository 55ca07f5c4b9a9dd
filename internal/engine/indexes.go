package engine

import (
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/engine/groups"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// indexes tells the store which indexes to build: those that the declared queries need, and those that the views have shown
// a need for. It outlasts each instance, so a copy that is taken afresh gets the same ones.
type indexes struct {
	advisor access.Advisor
	want    func([]store.IndexSpec)
	log     *slog.Logger
	started time.Time
	news    atomic.Bool // the advisor wants a further index

	mu       sync.Mutex
	reviewed time.Duration
	wanted   []store.IndexSpec
	// The declared queries were last looked at under this schema, and need these indexes. Those only grow in number while
	// the schema lasts, so that a table near a threshold does not have one built and dropped by turns.
	schema     *row.Schema
	declared   []store.IndexSpec
	foreseeing bool
}

func newIndexes(config Config) *indexes {
	x := &indexes{want: config.Want, log: config.Log, started: time.Now()}
	x.advisor.Wake = func() { x.news.Store(true) }
	x.advisor.Earlier = config.LearnedIndexes
	return x
}

// LearnedIndexes returns what to give the next process as Config.LearnedIndexes.
func (e *Engine) LearnedIndexes() []byte { return e.indexes.advisor.Learned() }

// review follows each tick. It looks at the declared queries whenever the schema has changed, and also once a minute, since
// tables grow.
func (x *indexes) review(in *instance) {
	const reviewEvery = time.Minute
	if x.want == nil {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	schema, due := in.schema.Load().Epoch.Schema, time.Since(x.started)-x.reviewed >= reviewEvery
	if (due || schema != x.schema) && !x.foreseeing {
		x.foreseeing = in.do(func(h *groups.Hub) {
			_, snapshot := h.Views().LatestCommit()
			compiler := h.Compiler()
			snapshot.Retain()
			in.running.Go(func() { x.foresee(compiler, snapshot) })
		})
	}
	if x.news.Swap(false) || due {
		x.tellStore(schema)
	}
}

// foresee works out the indexes of the declared queries, while ticks go on. It releases the snapshot.
func (x *indexes) foresee(compiler *compile.Compiler, snapshot store.Snapshot) {
	defer snapshot.Release()
	schema := compiler.Schema()
	x.mu.Lock()
	var known []store.IndexSpec
	if schema == x.schema {
		known = slices.Clone(x.declared)
	}
	isNew := schema != x.schema
	x.mu.Unlock()

	declared, err := declare.Parse(schema, schema.Queries)
	if isNew {
		x.warnOfMisfits(schema, err)
	}
	specs := x.declaredIndexes(compiler, declared, snapshot, known)

	x.mu.Lock()
	defer x.mu.Unlock()
	x.schema, x.declared, x.foreseeing = schema, specs, false
	x.advisor.Declare(specs)
	x.tellStore(schema)
}

func (x *indexes) warnOfMisfits(schema *row.Schema, ofDeclared error) {
	const remedy = "unless a column is only being backfilled, correct them and run levada apply"
	if _, err := permit.RulesOf(schema); err != nil {
		x.log.Warn("some rules do not fit the schema, so their tables are closed; "+remedy, "error", err)
	}
	if ofDeclared != nil {
		x.log.Warn("some declared queries do not fit the schema; "+remedy, "error", ofDeclared)
	}
}

// declaredIndexes adds to some indexes those that the schema's declared queries need in a snapshot.
func (x *indexes) declaredIndexes(
	compiler *compile.Compiler, declared *declare.Set, snapshot store.Snapshot, known []store.IndexSpec,
) (all []store.IndexSpec) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	reader := snapshot.Reader()
	foresight := access.Foresight{Store: reader, Specs: known}
	defer func() {
		if cause := recover(); cause != nil {
			x.log.Warn("the indexes of some declared queries cannot be foreseen, and are built once those are slow", "cause", cause)
		}
		all, _ = foresight.Specs, reader.Close() // damage to the copy is left for a view to find
	}()
	for _, optional := range []bool{false, true} {
		for _, instance := range declared.Instances() {
			if instance.Filtered != optional {
				continue
			}
			for _, form := range compiler.Examples(instance.Template) {
				for _, source := range ivm.NewPlan(form).Sources() {
					foresight.Add(source, form.Key.ArgsRow(), optional)
				}
			}
		}
	}
	return foresight.Specs
}

func (x *indexes) tellStore(schema *row.Schema) {
	x.reviewed = time.Since(x.started)
	specs := x.advisor.Wanted(x.reviewed, schema)
	for _, spec := range specs {
		isIt := func(other store.IndexSpec) bool { return sameIndex(spec, other) }
		if slices.ContainsFunc(x.wanted, isIt) {
			continue
		}
		why := "queries read much more without it"
		if slices.ContainsFunc(x.declared, isIt) {
			why = "a declared query needs it"
		}
		x.log.Info("building an index in this node's copy, since "+why, "index", spec.String())
	}
	if !slices.EqualFunc(specs, x.wanted, sameIndex) {
		x.wanted = specs
		x.want(specs)
	}
}

// sameIndex does not go by names alone, since a table that is copied afresh keeps those, and computed columns may share one.
func sameIndex(a, b store.IndexSpec) bool {
	sameValues := func(p, q row.Sort) bool { return p.Column == q.Column || !row.IsComputed(p.Column) }
	return a.String() == b.String() && a.Table.Birth == b.Table.Birth && slices.EqualFunc(a.Order, b.Order, sameValues)
}
