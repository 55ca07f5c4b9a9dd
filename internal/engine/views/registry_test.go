package views

import (
	"errors"
	"fmt"
	"testing"
	"time"
	"unsafe"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/query/permit"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/storetest"
)

// fixture is a registry on a real copy of two tables, whose tasks run only when a test says so.
type fixture struct {
	*testing.T
	*Registry
	compiler *compile.Compiler
	table    *row.Table
	store    *store.Store
	version  uint64
	retained int // snapshots that the registry has not released
}

type countedSnapshot struct {
	store.Snapshot
	retained *int
}

func (s countedSnapshot) Retain()  { *s.retained++; s.Snapshot.Retain() }
func (s countedSnapshot) Release() { *s.retained--; s.Snapshot.Release() }

func newFixture(t *testing.T) *fixture {
	table := storetest.IntTable("post", 1, []string{"id", "board"}, []row.Sort{{Column: 1}})
	notes := storetest.IntTable("note", 1, []string{"id"})
	schema := row.NewSchema([]*row.Table{row.Ledger(), table, notes})
	rules, err := permit.ParseRules(schema, []byte(`{"post": {"read": true}, "note": {"read": true}}`))
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{T: t, compiler: compile.NewCompiler(schema, rules), table: table, store: storetest.Open(t, schema), version: 1, retained: 1}
	f.Registry = New(
		Config{Buckets: 64, Env: ivm.Env{Rows: rows.NewTable(rows.Hasher{}), MaxRows: 100, MaxBytes: 1 << 20}},
		&sched.Queue{Now: time.Hour}, store.Tick{Version: 1, Snapshot: countedSnapshot{f.store.Snapshot(), &f.retained}})
	t.Cleanup(func() {
		f.Close()
		f.queue.Close()
		f.config.Env.Rows.CheckEmpty()
		f.expect("views, rows, bytes, routes and snapshots in the end",
			[]any{f.Stats.Views, f.Stats.Rows, f.Stats.Memory, f.index.Owners(), f.retained}, []int{0, 0, 0, 0, 0})
	})
	return f
}

func (f *fixture) expect(what string, got, want any) {
	f.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		f.Errorf("%s: got %v, want %v", what, got, want)
	}
}

// reader is a subscriber with one view.
type reader struct {
	Use
	account                    sched.Account
	payer                      sched.Client
	rowChanges, states, wakeUp int
	paused                     bool
}

func (r *reader) PausedAt() (int64, bool) { return 0, r.paused }

func (r *reader) Meeting() (*int64, bool) { return nil, false }

func (r *reader) Payer(sched.Class) *sched.Client {
	r.payer.Account = &r.account
	return &r.payer
}
func (r *reader) RowsChanged(_ ID, news News, _ time.Duration) {
	r.rowChanges += int(bit(news != NoNews))
}
func (r *reader) Hydrated()     { r.states++ }
func (r *reader) StateChanged() { r.states++ }
func (r *reader) Wake()         { r.wakeUp++ }

func (r *reader) rowsAt(tick int64) int {
	set, _ := r.Rows(tick)
	return set.Len()
}

func (f *fixture) open(where string) *reader { return f.openOf("post", where) }

func (f *fixture) openOf(table, where string) *reader {
	request, err := f.compiler.Request([]byte(`{"from": "`+table+`", "where": `+where+`}`), nil)
	if err != nil {
		f.Fatal(err)
	}
	compiled, err := f.compiler.For(nil).Compile(request)
	if err != nil {
		f.Fatal(err)
	}
	parts, _ := compiled.Parts(nil)
	r := new(reader)
	f.Acquire(&r.Use, parts[0], nil, r, sched.Opening)
	f.Cleanup(func() { f.Release(&r.Use) })
	return r
}

func (f *fixture) board(number int) *reader { return f.open(fmt.Sprintf(`["board", "=", %d]`, number)) }

func (f *fixture) post(id, board int) row.Op { return storetest.IntOp(row.Insert, f.table, id, board) }

// tick returns the number of the tick that it has made.
func (f *fixture) tick(more bool, ops ...row.Op) int64 {
	number := f.stage(more, ops...)
	for f.Match(); !f.Publish(); f.Match() {
	}
	return number
}

func (f *fixture) stage(more bool, ops ...row.Op) int64 {
	tick, err := f.store.Apply([]row.Transaction{{Version: f.version + 1, Ops: ops, More: more}})
	if err != nil {
		f.Fatal(err)
	}
	if !more {
		f.version++
	}
	f.retained, tick.Snapshot = f.retained+1, countedSnapshot{tick.Snapshot, &f.retained}
	f.Stage(tick)
	return f.ticks.latest().number
}

func (f *fixture) commit(ops ...row.Op) int64 { return f.tick(false, ops...) }

func (f *fixture) finish(fiber *sched.Fiber) {
	fiber.Slice()
	f.queue.End(fiber)
}

func (f *fixture) work() {
	for fiber := f.queue.Next(); fiber != nil; fiber = f.queue.Next() {
		f.finish(fiber)
	}
}

// cut returns the latest whole tick at which all of some views have a result, or 0.
func (f *fixture) cut(readers ...*reader) int64 {
	span := f.Span(1)
	for _, r := range readers {
		span.Narrow(r.View)
	}
	if at, ok := f.Whole(span); ok {
		return at.Tick
	}
	return 0
}

func TestAViewIsSharedAndItsMemoryIsChargedOnce(t *testing.T) {
	f := newFixture(t)
	f.commit(f.post(1, 1))
	first, second := f.board(1), f.board(1)
	f.work()
	f.expect("hydrations, and how often each was told", []any{f.Stats.Hydrations, first.states, second.states}, []int{1, 1, 1})
	size := first.Size()
	f.expect("their memory", []int{first.account.Memory, second.account.Memory}, []int{size, 0})
	f.Release(&first.Use)
	f.expect("once the first has gone", []int{first.account.Memory, second.account.Memory}, []int{0, size})
	f.expect("a later one is ready at once", f.board(1).Ready(), true)
}

func TestAViewThatATickMissesIsCurrentWithoutAnyTask(t *testing.T) {
	f := newFixture(t)
	hit, missed := f.board(1), f.board(2)
	f.work()
	tick := f.commit(f.post(1, 1))
	f.Await(hit.View, hit)
	f.expect("tasks", f.queue.Waiting(), 1)
	f.expect("the ticks of each, and of both", []int64{f.cut(hit), f.cut(missed), f.cut(hit, missed)}, []int64{tick - 1, tick, tick - 1})
	f.work()
	f.expect("after the repair", []any{f.cut(hit, missed), hit.rowChanges, hit.wakeUp, missed.rowChanges}, []any{tick, 1, 1, 0})
}

func TestAViewKeepsOlderResultsForOneThatIsBehindButOnlyForAWhile(t *testing.T) {
	f := newFixture(t)
	slow, quick := f.board(1), f.board(2)
	f.work()
	start := f.commit(f.post(0, 2))
	f.work()
	f.commit(f.post(1, 1))
	stuck := f.queue.Next()
	for id := 2; id < 5; id++ {
		f.commit(f.post(id, 2))
		f.work()
	}
	f.expect("their common tick, and the quick view's rows then", []any{f.cut(slow, quick), quick.rowsAt(start)}, []any{start, 1})

	f.queue.Now += keepResults
	latest := f.commit()
	f.expect("their common tick later on, and the older results", []any{f.cut(slow, quick), len(quick.older())}, []int{0, 0})
	f.finish(stuck)
	f.expect("once the slow view has caught up", []any{f.cut(slow, quick), quick.rowsAt(latest)}, []any{latest, 4})
	f.commit()
	f.expect("snapshots retained", f.retained, 1)
}

func TestNoCutIsInsideATransaction(t *testing.T) {
	f := newFixture(t)
	r := f.board(1)
	f.work()
	before := f.commit(f.post(1, 1))
	f.Await(nil, r)
	for id := 2; id < 10; id++ {
		f.tick(true, f.post(id, 1))
		f.work()
	}
	late := f.open(`["id", ">", 0]`)
	f.work()
	f.expect("the cut, the rows there, and wake-ups", []any{f.cut(r), r.rowsAt(before), r.wakeUp}, []any{before, 1, 0})
	f.expect("results kept from inside it", len(r.older()), 0)
	f.expect("the cut and the rows of a view that was opened meanwhile", []any{f.cut(late), late.rowsAt(before)}, []any{before, 1})
	whole := f.commit()
	f.work()
	f.expect("once it is whole", []any{f.cut(r, late), r.rowsAt(whole), late.rowsAt(whole), r.wakeUp}, []any{whole, 9, 9, 1})
}

func TestAViewHearsOfTheTicksThatCameWhileItWasHydrated(t *testing.T) {
	f := newFixture(t)
	r := f.board(1)
	hydration := f.queue.Next()
	f.commit(f.post(1, 1))
	f.commit(f.post(2, 2))
	latest := f.commit(f.post(3, 1))
	f.finish(hydration)
	f.work()
	f.expect("its tick, rows and repairs", []any{f.cut(r), r.rowsAt(latest), f.Stats.Repairs}, []any{latest, 2, 1})
}

func TestAViewThatNeverRunsLetsGoOfOldTicks(t *testing.T) {
	for _, begun := range []bool{false, true} {
		f := newFixture(t)
		r := f.board(1)
		f.work()
		f.commit(f.post(0, 1))
		var stuck *sched.Fiber
		if begun {
			stuck = f.queue.Next()
		}
		var latest int64
		for id := 1; id < 90; id++ {
			f.queue.Now += time.Minute / 10
			if latest = f.commit(f.post(id, 1)); f.retained > 15 {
				t.Fatalf("%d snapshots are held", f.retained)
			}
		}
		f.expect("it has a result that may be used, and its subscriber knows that it lags", []bool{f.cut(r) > 0, r.rowChanges > 0}, []bool{false, true})
		if begun {
			f.finish(stuck)
		}
		f.work()
		f.expect("its tick and rows in the end", []any{f.cut(r), r.rowsAt(latest)}, []any{latest, 90})
	}
}

func TestAViewThatLosesItsLastSubscriberWhileItRunsLeavesNothing(t *testing.T) {
	f := newFixture(t)
	r := f.board(1)
	fiber := f.queue.Next()
	f.Release(&r.Use)
	again := f.board(1)
	f.finish(fiber)
	f.expect("the new view is ready by the old one's run", again.Ready(), false)
	f.work()
	f.expect("by its own", []any{again.Ready(), f.Stats.Views, r.states}, []any{true, 1, 0})
}

func TestATruncationReachesEveryViewOfItsTable(t *testing.T) {
	f := newFixture(t)
	f.commit(f.post(1, 1), f.post(2, 2))
	emptied, refilled := f.board(1), f.board(2)
	f.work()
	tick := f.commit(row.Op{Kind: row.Truncate, Table: f.table.ID}, f.post(3, 2), f.post(4, 2))
	f.work()
	f.expect("rows", []int{emptied.rowsAt(tick), refilled.rowsAt(tick)}, []int{0, 2})
}

func TestAViewFailsAloneOverItsBudgetOrWithItsColumn(t *testing.T) {
	f := newFixture(t)
	growing, byBoard, byID := f.board(1), f.board(2), f.open(`["id", "=", 1]`)
	f.work()
	for id := range 101 {
		f.commit(f.post(id, 1))
	}
	f.work()
	f.Retire(func(_ *row.Table, column int) bool { return column == 1 })
	f.expect("how they ended", []bool{errors.Is(growing.Err(), ivm.ErrOverBudget), errors.Is(byBoard.Err(), ErrRetired), byID.Ready()},
		[]bool{true, true, true})
	f.expect("how often they were told", []int{growing.states, byBoard.states, byID.states}, []int{2, 2, 1})
}

func TestAViewThatIsHitTooOftenIsPolledAndStaysRight(t *testing.T) {
	f := newFixture(t)
	greedy, modest := f.open(`["board", "!=", 0]`), f.board(1)
	f.work()
	const size = manyChanges - 1 // with more, the views would be hydrated again, and not be hit at all
	for batch := range 3 * hitBurst / 2 / size {
		var ops []row.Op
		for i := range size {
			ops = append(ops, f.post(1+batch*size+i, 0))
		}
		f.commit(ops...)
		f.work()
	}
	hits := f.Stats.Hits
	tick := f.commit(f.post(0, 1))
	f.work()
	f.expect("polled views, and hits of the next change", []int64{f.Stats.Polled, f.Stats.Hits - hits}, []int{1, 1})
	f.expect("their tick and rows", []any{f.cut(greedy, modest), greedy.rowsAt(tick), modest.rowsAt(tick)}, []any{tick, 1, 1})
}

func TestTheRepairsOfAChangeThatHitsVeryManyViewsAreBulkWork(t *testing.T) {
	for _, views := range []int{manyChanges - 1, 4 * manyChanges} {
		f := newFixture(t)
		_, moves := f.boards(views)
		var ops []row.Op
		for board := range views {
			ops = append(ops, f.post(len(moves)+board, board))
		}
		f.commit(ops...)
		before, ran := f.Stats.Repairs, map[sched.Class]int{}
		for fiber := f.queue.Next(); fiber != nil; fiber = f.queue.Next() {
			if v, isView := fiber.Job().(*View); isView {
				ran[v.task.Class()]++
			}
			f.finish(fiber)
		}
		f.expect("repairs, upkeep and bulk", []any{f.Stats.Repairs - before, ran[sched.Upkeep], ran[sched.Bulk]}, []int{views, 0, views})
	}
}

func TestAViewAtRestIsOneSmallObject(t *testing.T) {
	f := newFixture(t)
	r := f.board(1)
	f.commit(f.post(1, 1))
	f.work()
	f.commit(f.post(2, 1))
	f.work()
	f.commit()
	f.expect("its activity, crowd, past results and extras are none",
		[]bool{r.activity == &f.activities.resting, r.crowd == nil, r.past == nil, r.extras == nil}, []bool{true, true, true, true})
	if size := unsafe.Sizeof(*r.View); size > 224 {
		t.Errorf("it has %d bytes", size)
	}
}
