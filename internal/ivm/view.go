package ivm

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/internal/sys/slab"
)

// Env is what all the views of a node have in common.
type Env struct {
	Hasher  rows.Hasher
	Rows    *rows.Table
	Advisor *access.Advisor // may be nil
	// MaxRows and MaxBytes bound the rows that one view sends. Only rows that the user may read count, so a refusal says
	// nothing about hidden ones.
	MaxRows, MaxBytes int
	Tuning            Tuning
	// Trace, if set, is told of every lookup.
	Trace func(*access.Source, access.Path)
}

// Tuning makes what is rare on a node common enough for a test's few rows to reach it. It changes no answer, and a node
// leaves it zero.
type Tuning struct {
	access.Tuning
	Spare     int `json:"spare,omitempty"`      // if not 0, one more than the rows that a list keeps past its limit
	Gathered  int `json:"gathered,omitempty"`   // in place of mostGathered
	Slack     int `json:"slack,omitempty"`      // in place of slack
	SliceWork int `json:"slice_work,omitempty"` // in place of sliceWork
}

// ErrOverBudget is wrapped by the error of a view that needs too many rows.
var ErrOverBudget = errors.New("over budget")

// ErrTooManyRows is the ErrOverBudget of a query that is too large by itself.
var ErrTooManyRows = fmt.Errorf("%w", ErrOverBudget)

// ErrFull is the error of a view that is not hydrated because the process has nearly all the rows that it can number.
var ErrFull = errors.New("this node has no room for more rows")

// ErrAbandoned is the error of a run whose Pause asked for that.
var ErrAbandoned = errors.New("the run was abandoned")

// View is one running query.Form. It knows nothing of ticks or subscribers, which registry.View adds.
// After a run that ends in an error, it can only be hydrated again. It holds rows until it is closed or frozen.
type View struct {
	plan   *Plan
	args   row.Row
	lists  []list // by Node.number
	result Result
	feeds  []rows.Set // of a personal part: the exports of its shared part, as of its last run
	own    *ownJoins  // of a personal part whose parents have changed
	routes routeState
	holds  holds
	active *run // the run that is under way, if any
}

// Result is what a view has found at one tick. Nothing in it ever changes. The view holds its sets only until
// its next run, so whoever keeps a Result must Hold it.
type Result struct {
	Rows     rows.Set   // that a client needs; none for a gate
	Mentions rows.Set   // of a common view: the users for whom its rows may be wrong
	Exports  []rows.Set // the join values that personal parts need, by query.Query.Feed
	Fact     query.Fact // of a gate; Holds for a common view that has given up
}

// Input is what one run of a view is given.
type Input struct {
	Snapshot store.Reader    // after the tick
	Changes  []*store.Change // in the order of their ticks, and each once; only for Repair
	Earlier  int             // how many of them are of earlier ticks than the snapshot (merge.go)
	Feeds    []rows.Set      // for a personal part: its shared part's Exports at that tick, or nil if they are the same
	// Pause, if set, is called after each slice of work, with the work done so far. It returns false to abandon the run.
	Pause func(work int) bool
}

// Output is what one run of a view gives.
type Output struct {
	Result
	RowsChanged, ExportsChanged bool
	Routes                      Routes
	Work                        int // in rows read
	Err                         error
}

// NewView returns a view that has yet to be hydrated.
func NewView(plan *Plan, args row.Row) View { return View{plan: plan, args: args} }

// Open is NewView, in the memory that another view of the plan has left, which is likely to be of the right size.
func (p *Plan) Open(args row.Row) *View {
	v, _ := p.spare.Get().(*View)
	if v == nil {
		v = &View{plan: p}
	}
	v.args = args
	return v
}

// Close lets go of the view's rows, and leaves its memory to Open. It frees nothing itself, so it is quick.
func (v *View) Close() {
	v.release()
	v.recycle()
}

func (v *View) recycle() {
	if v.Places() <= mostFrozen.Value() {
		v.empty()
		v.args = nil
		v.plan.spare.Put(v)
	}
}

// empty keeps the memory of the view's lists. Its holds must have ended, or passed to another.
func (v *View) empty() {
	for i := range v.lists {
		v.lists[i].empty()
	}
	*v = View{
		plan: v.plan, args: v.args, lists: v.lists[:0], routes: routeState{keys: v.routes.keys[:0]},
		holds: holds{table: v.holds.table, rows: v.holds.rows[:0]},
	}
}

// Size estimates the memory that the view holds, in bytes, as if it shared no row with another view. It may be
// called while a run is paused, and then includes all that the run holds. It counts hidden rows, so it must never decide
// that a query is over budget.
func (v *View) Size() int {
	const perRoute = 12
	size := len(v.args) + v.active.size() + v.own.size() + perRoute*int(v.routes.registered) +
		v.result.Rows.Bytes() + rowOverhead*v.result.Rows.Len() + max(v.holds.bytes, v.holds.needed+v.spareBytes())
	for i := range v.lists {
		l := &v.lists[i]
		size += slab.SizeOf[list](1) + bytesOf(l.entries) + bytesOf(l.windows)
		if l.totals != nil {
			size += l.totals.bytes
		}
	}
	return size
}

// Hydrate computes the view from nothing.
func (v *View) Hydrate(env *Env, in Input) Output { return v.execute(env, in, (*run).hydrate) }

// Repair takes the view through one or more ticks.
func (v *View) Repair(env *Env, in Input) Output { return v.execute(env, in, (*run).repair) }

// run is one call of Hydrate or Repair, with the memory that such calls reuse.
type run struct {
	access.Reader
	*View
	env    *Env
	in     Input
	split  row.Split // of the view's args
	fresh  bool      // the view is being hydrated
	stage  stage
	out    Output
	router router
	judge  judge

	deltas        []rows.Member   // of the result's rows
	exports       [][]rows.Member // likewise, for each export
	demands       [][]demand      // by Node.number
	mentionDeltas []rows.Member
	key           []byte
	piece         row.Row
	made          []rows.Row // room for the holds of a hydration, during which it has the view's own
}

var runs = sync.Pool{New: func() any {
	r := new(run)
	r.router.run, r.judge.run = r, r
	r.Args, r.Reader.Pause, r.Relies = &r.split, r.pause, r.router.watchBindings
	return r
}}

// size estimates what a run holds that is not yet part of its view, or never will be. Every buffer that can grow with
// the data must be in it. It goes by lengths, since capacities depend on which runs have used the buffers before.
func (r *run) size() int {
	if r == nil {
		return 0
	}
	size := r.Reader.Held() + r.judge.remembered + bytesOf(r.stage.read) + bytesOf(r.stage.rejudge) +
		bytesOf(r.deltas) + bytesOf(r.mentionDeltas) + bytesOf(r.judge.evidence) + bytesOf(r.judge.mentions) +
		bytesOf(r.router.newKeys) + bytesOf(r.router.windowKeys)
	for _, exported := range r.exports {
		size += bytesOf(exported)
	}
	for _, demands := range r.demands {
		size += bytesOf(demands)
	}
	return size
}

func bytesOf[T any](list []T) int { return slab.SizeOf[T](len(list)) }

// abort unwinds a run, from however deep in its lookups.
type abort struct{ err error }

// sliceWork is the work between two calls of Input.Pause: about half a millisecond.
const sliceWork = 1250

func or(tuned, normal int) int {
	if tuned != 0 {
		return tuned
	}
	return normal
}

func (v *View) execute(env *Env, in Input, body func(*run)) (out Output) {
	r := runs.Get().(*run)
	r.View, r.env, r.in, r.out, r.fresh = v, env, in, Output{}, false
	r.Store, r.Advisor, r.Tuning, r.Trace = in.Snapshot, env.Advisor, env.Tuning.Tuning, env.Trace
	r.Work, r.PauseAt = 0, or(env.Tuning.SliceWork, sliceWork)
	r.split.Reset(v.args)
	v.active, v.holds.table, r.judge.remembered = r, env.Rows, 0
	defer func() {
		v.active = nil
		switch cause := recover().(type) {
		case nil:
			r.recycle()
		case abort:
			if out = (Output{Err: cause.err, Work: r.Work}); cause.err == errTooBroad {
				out = v.GiveUp()
				out.Work = r.Work
			}
		default:
			panic(cause)
		}
	}()
	body(r)
	r.publish()
	if invariants.Enabled {
		r.check()
	}
	return r.out
}

func (r *run) pause() {
	if r.plan.Kind == query.ValueSet && r.Work >= sliceWork {
		panic(abort{errTooBroad})
	}
	if r.PauseAt = r.Work + or(r.env.Tuning.SliceWork, sliceWork); r.in.Pause != nil && !r.in.Pause(r.Work) {
		panic(abort{ErrAbandoned})
	}
}

func (r *run) recycle() {
	const largest = 1 << 15
	if r.deltas = r.deltas[:0]; len(r.judge.findings) > 64 {
		r.judge.findings = nil
	}
	clear(r.judge.findings)
	r.Reader.Reset()
	r.View, r.in, r.out = nil, Input{}, Output{}
	if cap(r.deltas)+cap(r.made) <= 2*largest {
		runs.Put(r)
	}
}

func (r *run) hydrate() {
	if slab.Full() {
		panic(abort{ErrFull})
	}
	feeds := r.feeds
	if r.in.Feeds != nil {
		feeds = r.in.Feeds
	}
	routes := routeState{keys: r.routes.keys[:0], wasted: r.routes.wasted, narrowedAt: r.routes.narrowedAt}
	HoldAll(feeds)
	r.release()
	r.empty()
	r.holds.rows, r.made = r.made[:0], r.holds.rows
	r.lists, r.feeds, r.routes = slices.Grow(r.lists, len(r.plan.Lists))[:len(r.plan.Lists)], feeds, routes
	r.active, r.fresh, r.in.Feeds, r.in.Changes = r, true, nil, nil
	r.out.Routes.Replace, r.out.RowsChanged, r.out.ExportsChanged = true, true, true
	r.runLists()
}

// copyOf returns a copy of a stored row that the view can keep.
func (r *run) copyOf(of *row.Table, found store.Stored) rows.Row {
	r.Work += len(found.Row) / bytesPerWork
	return r.holds.take(r.env.Rows.Intern(of, found.Row, found.Version))
}

// tuple returns a row that has r.key as its key, and that the view can keep.
func (r *run) tuple(cells row.Row) rows.Row {
	return r.holds.take(r.env.Rows.Tuple(cells, r.key))
}

// bytesPerWork is how many bytes are copied in the time that reading a small row takes.
const bytesPerWork = 512

func (r *run) repair() {
	if r.in.Earlier > 0 && r.lists != nil {
		r.mergeChanges()
	}
	switch {
	case r.lists == nil: // it has given up
	case r.plan.Kind == query.AnyRow && r.concerned(), r.routes.overgrown(r):
		r.hydrate()
	default:
		r.runLists()
	}
}

func (r *run) concerned() bool {
	return slices.ContainsFunc(r.in.Changes, func(c *store.Change) bool { return r.plan.concerns(&r.Reader, c) })
}

// runLists runs the pipeline.
func (r *run) runLists() {
	for len(r.demands) < len(r.plan.Lists) {
		r.demands = append(r.demands, nil)
	}
	for len(r.exports) < r.plan.exports {
		r.exports = append(r.exports, nil)
	}
	if r.fresh {
		r.router.watchPinned()
	}
	for _, n := range r.plan.Lists {
		s := r.beginStage(n)
		if n.Parent == nil && r.plan.Kind == query.PersonalRows {
			operator(feed{}).apply(s, r.in.Changes)
		}
		for _, sub := range n.below {
			operator(exists{sub}).apply(s, r.in.Changes)
		}
		if n.Query.Aggregate != nil {
			operator(aggregate{}).apply(s, r.in.Changes)
		} else {
			operator(s.list).apply(s, r.in.Changes)
		}
		if n.Parent == nil && r.plan.Kind != query.PersonalRows && (s.fresh || s.reread) {
			s.watchRoot()
		}
	}
	if r.in.Feeds != nil {
		r.setFeeds(r.in.Feeds)
		r.learnOwnJoins()
	}
}

// publish makes the run's result.
func (r *run) publish() {
	r.out.RowsChanged = r.apply(&r.result.Rows, r.deltas) || r.out.RowsChanged
	r.Work += len(r.deltas) / 2
	r.checkBudget(r.result.Rows.Len(), r.result.Rows.Bytes())

	if r.fresh && r.plan.exports > 0 {
		r.result.Exports = make([]rows.Set, r.plan.exports)
	}
	for i, deltas := range r.exports[:min(r.plan.exports, len(r.exports))] {
		next := r.result.Exports[i]
		if changed := r.apply(&next, deltas); next != r.result.Exports[i] {
			r.result.Exports = slices.Clone(r.result.Exports)
			r.result.Exports[i], r.out.ExportsChanged = next, r.out.ExportsChanged || changed
		}
		r.exports[i] = deltas[:0]
	}
	r.apply(&r.result.Mentions, r.mentionDeltas)
	r.checkMentions(r.result.Mentions.Len())
	r.mentionDeltas = r.mentionDeltas[:0]
	if r.plan.isGate() && r.lists != nil {
		r.result.Fact = r.fact()
	}
	if !r.out.RowsChanged {
		r.routes.waste(repairWork + r.Work)
	}
	r.router.publish()
	r.shed()
	r.out.Result, r.out.Work = r.result, r.Work
}

func (r *run) checkBudget(count, bytes int) {
	switch {
	case r.plan.Kind == query.ValueSet && count > or(r.env.Tuning.Gathered, mostGathered):
		panic(abort{errTooBroad})
	case r.plan.isGate():
	case count <= r.env.MaxRows && bytes <= r.env.MaxBytes:
	case r.plan.Kind == query.CommonRows: // some user's own view may be smaller
		panic(abort{errTooBroad})
	default:
		panic(abort{r.env.OverBudget()})
	}
}

// OverBudget returns the error for a query that needs over MaxRows or MaxBytes. Both have one message, since which is
// reached first depends on the access path, and so on hidden rows.
func (e *Env) OverBudget() error {
	return fmt.Errorf("%w: the query needs over %d rows or %d bytes; give it and each of its relations a smaller "+
		"limit, or raise budget.query_rows and budget.query_mib", ErrTooManyRows, e.MaxRows, e.MaxBytes)
}

func (p *Plan) concerns(r *access.Reader, c *store.Change) bool {
	for _, n := range p.nodes {
		if n.Query.Table == c.Table && !n.ignores(c) && (n.passes(r, c.New.Row) || n.passes(r, c.Old.Row)) {
			return true
		}
	}
	return false
}

// passes reports whether there is a row, and it passes those of the node's tests that need no other row.
func (n *Node) passes(r *access.Reader, cells row.Row) bool {
	return cells != nil && r.Passes(n.Query.Table, n.Source.Tests, cells)
}
