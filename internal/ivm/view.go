package ivm

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/ivm/routing"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query/compile"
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

// ErrAbandoned is the error of a pass whose Pause asked for that.
var ErrAbandoned = errors.New("the pass was abandoned")

// View is one running compile.Form. It knows nothing of ticks or subscribers, which registry.View adds.
// After a pass that ends in an error, it can only be hydrated again. It retains rows until it is closed or frozen.
type View struct {
	plan     *Plan
	args     row.Row
	lists    []list // by Node.number
	result   Result
	feeds    []rows.Set // of a personal part: the exports of its shared part, as of its last pass
	own      *ownJoins  // of a personal part whose parents have changed
	routes   routing.State
	retained retained
	active   *pass // the pass that is under way, if any
}

// Result is what a view has found at one tick. Nothing in it ever changes. The view retains its sets only until
// its next pass, so whoever keeps a Result must Retain it.
type Result struct {
	Rows     rows.Set     // that a client needs; none for a gate
	Mentions rows.Set     // of a common view: the users for whom its rows may be wrong
	Exports  []rows.Set   // the join values that personal parts need, by query.Query.Feed
	Fact     compile.Fact // of a gate; Something for a common view that has given up
}

// Input is what one pass of a view is given.
type Input struct {
	Snapshot store.Reader    // after the tick
	Changes  []*store.Change // in the order of their ticks, and each once; only for Repair
	Earlier  int             // how many of them are of earlier ticks than the snapshot (merge.go)
	Final    []*store.Change // further ones, of other rows, which no later tick up to the snapshot has changed again
	Feeds    []rows.Set      // for a personal part: its shared part's Exports at that tick, or nil if they are the same
	Steps    []*FeedChange   // optional: how those came about, in order; their sets must be retained
	Loans    Loans           // optional, for Hydrate
	KeyRoom  []route.Key     // optional: memory for the keys of the Output
	// Pause, if set, is called after each slice of work, with the work done so far. It returns false to abandon the pass.
	Pause func(work int) bool
	// Late, if set, is asked every few microseconds of work whether the slice has taken too long, and is to end before
	// its work is done.
	Late func() bool
}

// Output is what one pass of a view gives.
type Output struct {
	Result
	RowsChanged, ExportsChanged bool
	Routes                      routing.Routes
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

// empty keeps the memory of the view's lists. Its references must have ended, or passed to another.
func (v *View) empty() {
	for i := range v.lists {
		v.lists[i].empty()
	}
	*v = View{
		plan: v.plan, args: v.args, lists: v.lists[:0], routes: v.routes.Emptied(),
		retained: retained{table: v.retained.table, rows: v.retained.rows[:0]},
	}
}

// Size estimates the memory that the view retains, in bytes, as if it shared no row with another view. It may be
// called while a pass is paused, and then includes all that the pass retains. It counts hidden rows, so it must never decide
// that a query is over budget.
func (v *View) Size() int {
	const perRoute, perRank = 12, 64
	size := len(v.args) + v.active.size() + v.own.size() + perRoute*v.routes.Registered() +
		v.result.Rows.Bytes() + rowOverhead*v.result.Rows.Len() + max(v.retained.bytes, v.retained.needed+v.spareBytes())
	for i := range v.lists {
		l := &v.lists[i]
		size += slab.SizeOf[list](1) + bytesOf(l.entries) + bytesOf(l.windows) + perRank*len(l.ranks) + l.rankBytes
		if l.totals != nil {
			size += l.totals.Bytes + bytesOf(l.totals.admitted.prints)
		}
	}
	return size
}

// Hydrate computes the view from nothing.
func (v *View) Hydrate(env *Env, in Input) Output { return v.execute(env, in, (*pass).hydrate) }

// Repair takes the view through one or more ticks.
func (v *View) Repair(env *Env, in Input) Output { return v.execute(env, in, (*pass).repair) }

// pass is one call of Hydrate or Repair, with the memory that such calls reuse.
type pass struct {
	access.Reader
	*View
	env      *Env
	in       Input
	split    row.Split // of the view's args
	fresh    bool      // the view is being hydrated
	sliceEnd int       // the Work at which the present slice ends
	stage    stage
	reading  stage // of a measure, while its list has it read a total
	out      Output
	router   routing.Router
	judge    judge

	deltas        []rows.Member   // of the result's rows
	exports       [][]rows.Member // likewise, for each export
	demands       [][]demand      // by Node.number
	mentionDeltas []rows.Member
	unkept        rows.Batch     // the rows of the stage's last candidates, which have yet to be copied
	sent          rows.Directory // of the result, for shed
	key           []byte
	piece         row.Row
	rankKey       row.Row
	made          []rows.Row // room for the references of a hydration, during which it has the view's own
}

var passes = sync.Pool{New: func() any { return new(pass).wired() }}

func (p *pass) wired() *pass {
	p.router.Reader, p.router.Out, p.judge.pass = &p.Reader, &p.out.Routes, p
	p.Args, p.Reader.Pause, p.Relies = &p.split, p.pause, p.router.WatchBindings
	return p
}

// size estimates what a pass retains that is not yet part of its view, or never will be. Every buffer that can grow with
// the data must be in it. It goes by lengths, since capacities depend on which runs have used the buffers before.
func (p *pass) size() int {
	if p == nil {
		return 0
	}
	size := p.Reader.Retained() + p.judge.remembered + bytesOf(p.stage.read) + bytesOf(p.stage.rejudge) +
		bytesOf(p.stage.best) + p.stage.bestBytes +
		bytesOf(p.deltas) + bytesOf(p.mentionDeltas) + bytesOf(p.judge.evidence) + bytesOf(p.judge.mentions) +
		slab.SizeOf[route.Key](p.router.Collected())
	for _, exported := range p.exports {
		size += bytesOf(exported)
	}
	for _, demands := range p.demands {
		size += bytesOf(demands)
	}
	return size
}

func bytesOf[T any](list []T) int { return slab.SizeOf[T](len(list)) }

// abort unwinds a pass, from however deep in its lookups.
type abort struct{ err error }

// sliceWork is the work between two calls of Input.Pause: about half a millisecond.
const sliceWork = 1250

// glanceWork is the work between two calls of Input.Late.
const glanceWork = 32

func or(tuned, normal int) int {
	if tuned != 0 {
		return tuned
	}
	return normal
}

func (v *View) execute(env *Env, in Input, body func(*pass)) (out Output) {
	p := passes.Get().(*pass)
	p.View, p.env, p.in, p.out, p.fresh = v, env, in, Output{}, false
	p.Store, p.Advisor, p.Tuning, p.Trace = in.Snapshot, env.Advisor, env.Tuning.Tuning, env.Trace
	p.Work = 0
	p.beginSlice()
	p.split.Reset(v.args)
	p.out.Routes.Keys = in.KeyRoom[:0]
	p.router.Begin(v.plan.Routing, &v.routes, env.Hasher, p.slack())
	v.active, v.retained.table, p.judge.remembered = p, env.Rows, 0
	defer func() {
		v.active = nil
		switch cause := recover().(type) {
		case nil:
			p.recycle()
		case abort:
			if out = (Output{Err: cause.err, Work: p.Work}); cause.err == errTooBroad {
				out = v.GiveUp()
				out.Work = p.Work
				p.salvage()
			}
		default:
			panic(cause)
		}
	}()
	body(p)
	p.publish()
	if invariants.Enabled {
		p.check()
	}
	return p.out
}

func (p *pass) beginSlice() {
	p.sliceEnd = p.Work + or(p.env.Tuning.SliceWork, sliceWork)
	p.planPause()
}

func (p *pass) planPause() {
	if p.PauseAt = p.sliceEnd; p.in.Late != nil {
		p.PauseAt = min(p.sliceEnd, p.Work+glanceWork)
	}
}

func (p *pass) pause() {
	if p.Work < p.sliceEnd && (p.in.Late == nil || !p.in.Late()) {
		p.planPause()
		return
	}
	if p.plan.Kind == compile.ValueSet && p.Work >= sliceWork || p.plan.speculative && p.fresh && p.Work >= mostSpeculation {
		panic(abort{errTooBroad})
	}
	if p.beginSlice(); p.in.Pause != nil && !p.in.Pause(p.Work) {
		panic(abort{ErrAbandoned})
	}
}

func (p *pass) recycle() {
	const largest = 1 << 15
	if p.deltas = p.deltas[:0]; len(p.judge.findings) > 64 {
		p.judge.findings = nil
	}
	clear(p.judge.findings)
	p.Reader.Reset()
	p.View, p.in, p.out, p.reading = nil, Input{}, Output{}, stage{}
	if cap(p.deltas)+cap(p.made)+p.sent.Len() <= 3*largest {
		passes.Put(p)
	}
}

// salvage is recycle for a pass that has stopped halfway, as is usual for some gates. It keeps only memory that it has emptied.
func (p *pass) salvage() {
	if p.IsReading() {
		return
	}
	clear(p.stage.read)
	*p = pass{Reader: p.Reader, stage: stage{read: p.stage.read[:0]}, deltas: p.deltas, made: p.made[:0]}
	p.wired().recycle()
}

func (p *pass) hydrate() {
	if slab.Full() {
		panic(abort{ErrFull})
	}
	feeds := p.feeds
	if p.in.Feeds != nil {
		feeds = p.in.Feeds
	}
	routes := p.routes.Restarted()
	retainAll(feeds)
	p.release()
	p.empty()
	p.retained.rows, p.made = p.made[:0], p.retained.rows
	p.lists, p.feeds, p.routes = slices.Grow(p.lists, len(p.plan.Lists))[:len(p.plan.Lists)], feeds, routes
	p.active, p.fresh, p.in.Feeds, p.in.Changes = p, true, nil, nil
	p.out.Routes.Replace, p.out.RowsChanged, p.out.ExportsChanged = true, true, true
	for _, z := range p.plan.zones {
		p.deltas = append(p.deltas, rows.Member{Row: p.copyOf(row.Aggregates, store.Stored{Row: z.Row(), Version: unknownVersion}), Count: 1})
	}
	p.runLists()
}

// copyOf returns a copy of a stored row that the view can keep.
func (p *pass) copyOf(of *row.Table, found store.Stored) rows.Row {
	p.Work += len(found.Row) / bytesPerWork
	return p.retained.take(p.env.Rows.Intern(of, found.Row, found.Version))
}

// tuple returns a row that has r.key as its key, and that the view can keep.
func (p *pass) tuple(cells row.Row) rows.Row {
	return p.retained.take(p.env.Rows.Tuple(cells, p.key))
}

// bytesPerWork is how many bytes are copied in the time that reading a small row takes.
const bytesPerWork = 512

func (p *pass) repair() {
	if p.in.Earlier > 0 && p.lists != nil {
		p.mergeChanges()
	}
	if len(p.in.Changes) == 0 {
		p.in.Changes = p.in.Final
	} else if len(p.in.Final) > 0 {
		p.in.Changes = slices.Concat(p.in.Changes, p.in.Final)
	}
	switch {
	case p.lists == nil: // it has given up
	case p.plan.Kind == compile.AnyRow && p.concerned(), p.overgrown():
		p.hydrate()
	default:
		p.runLists()
	}
}

func (p *pass) concerned() bool {
	return slices.ContainsFunc(p.in.Changes, func(c *store.Change) bool { return p.plan.concerns(&p.Reader, c) })
}

// runLists runs the pipeline.
func (p *pass) runLists() {
	for len(p.demands) < len(p.plan.Lists) {
		p.demands = append(p.demands, nil)
	}
	for len(p.exports) < p.plan.exports {
		p.exports = append(p.exports, nil)
	}
	if p.fresh {
		p.router.WatchPinned()
	}
	for _, n := range p.plan.Lists {
		if n.isMeasure() {
			continue
		}
		p.runMeasures(n)
		s := p.beginStage(n)
		if n.isSums() {
			operator(sums{}).apply(s, p.in.Changes)
			continue
		}
		if n.Parent == nil && p.plan.Kind == compile.PersonalRows {
			operator(feed{}).apply(s, p.in.Changes)
		}
		for _, sub := range n.below {
			operator(exists{sub}).apply(s, p.in.Changes)
		}
		if s.followMeasures(); n.Query.Aggregate != nil {
			operator(aggregate{}).apply(s, p.in.Changes)
		} else {
			operator(s.list).apply(s, p.in.Changes)
		}
		if n.Parent == nil && p.plan.Kind != compile.PersonalRows && (s.fresh || s.reread) {
			s.router.WatchRoot(&n.routing, s.tally, s.fresh, s.fresh && !s.windows[0].complete)
		}
	}
	if p.in.Feeds != nil {
		p.setFeeds(p.in.Feeds)
		p.learnOwnJoins()
	}
}

// publish makes the pass's result.
func (p *pass) publish() {
	p.out.RowsChanged = p.apply(&p.result.Rows, p.deltas) || p.out.RowsChanged
	p.Work += len(p.deltas) / 2
	p.checkBudget(p.result.Rows.Len(), p.result.Rows.Bytes())

	if p.fresh && p.plan.exports > 0 {
		p.result.Exports = make([]rows.Set, p.plan.exports)
	}
	for i, deltas := range p.exports[:min(p.plan.exports, len(p.exports))] {
		next := p.result.Exports[i]
		if changed := p.apply(&next, deltas); next != p.result.Exports[i] {
			p.result.Exports = slices.Clone(p.result.Exports)
			p.result.Exports[i], p.out.ExportsChanged = next, p.out.ExportsChanged || changed
		}
		p.exports[i] = deltas[:0]
	}
	p.apply(&p.result.Mentions, p.mentionDeltas)
	p.checkMentions(p.result.Mentions.Len())
	p.mentionDeltas = p.mentionDeltas[:0]
	if p.plan.isGate() && p.lists != nil {
		p.result.Fact = p.fact()
	}
	if !p.out.RowsChanged && !p.out.ExportsChanged {
		p.routes.Waste(repairWork + p.Work)
	}
	p.publishRoutes()
	p.shed()
	p.out.Result, p.out.Work = p.result, p.Work
}

func (p *pass) checkBudget(count, bytes int) {
	switch {
	case p.plan.Kind == compile.ValueSet && count > or(p.env.Tuning.Gathered, mostGathered):
		panic(abort{errTooBroad})
	case p.plan.isGate():
	case count <= p.env.MaxRows && bytes <= p.env.MaxBytes:
	case p.plan.Kind == compile.CommonRows: // some user's own view may be smaller
		panic(abort{errTooBroad})
	default:
		panic(abort{p.env.OverBudget()})
	}
}

// OverBudget returns the error for a query that needs over MaxRows or MaxBytes. Both have one message, since which is
// reached first depends on the access path, and so on hidden rows.
func (e *Env) OverBudget() error {
	return fmt.Errorf("%w: the query needs over %d rows or %d bytes; give it and each of its relations a smaller "+
		"limit, put no exists inside a negated one, or raise budget.query_rows and budget.query_mib", ErrTooManyRows, e.MaxRows, e.MaxBytes)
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

// passesBoth is passes for the old and the new row of a change.
func (n *Node) passesBoth(r *access.Reader, c *store.Change) (had, has bool) {
	if has = n.passes(r, c.New.Row); c.Alters(n.tested) {
		return n.passes(r, c.Old.Row), has
	}
	return has, has
}
