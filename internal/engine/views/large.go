package views

import (
	"cmp"
	"errors"
	"slices"
	"time"
	"unsafe"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// A tick that changes very many rows of a table, or truncates it, is published before the views of that table have their
// hits. Those views are parked at the tick before, while tasks match the changes in ranges on all cores. Views of other tables,
// and their clients, go on at once through this tick and later ones.

const (
	// manyChanges of one table are set apart. Fewer are matched in about a millisecond.
	manyChanges = 1024
	// These bound the ticks that wait to be matched, and their changes as a multiple of manyChanges. Further ticks are matched
	// before they are published.
	mostLarge, mostWaiting = 16, 64
	// mostHelpers is how many cores may work on one tick.
	mostHelpers = 8
	// A helper takes a millisecond or two for the keys of so many changes, and a tenth of one under the lock for so many views.
	changesAtOnce, keysAtOnce, viewsAtOnce = 1024, 8192, 512
)

// largeTicks is the ticks whose changes are still being matched.
type largeTicks struct {
	*Registry
	all     []*largeTick // the oldest first
	helpers []*helper
	meter   sched.Meter // of their steps
	open    openCommit
}

// largeTick is the work that is left of a tick.
type largeTick struct {
	*tick
	routed     []*row.Table // whose changes are matched in ranges
	nextChange int          // the first that no helper has taken
	nextView   ID           // the first that has yet to be told of the truncated tables, or 0 if there is none
	matching   int          // helpers
	parked     []parkedView
	gathering  gathering
	isMatched  bool // so only the views that the gathering awaits are still parked
	nextTold   int  // the first place in the gathering that may await a view
}

// openCommit is what the ticks of the latest commit have cost so far. A commit of a million rows comes in dozens of them.
type openCommit struct {
	bytes    int
	matching map[*row.Table]time.Duration
	routed   []*row.Table // whose views are parked anyway, so the rest of their changes is set apart too
	givenUp  []*row.Table // whose views will all be hydrated again
}

var (
	// mostOpenBytes bounds the changes that are kept of a commit that has yet to end, beyond the views' share.
	mostOpenBytes = threshold.New("bytes in an open commit", 32<<20, 0, 300)
	givenUpTables = threshold.NewPath("changes of a table that a commit has given up")
)

// setApart chooses what becomes of each table that has many changes. It returns those whose changes are to be matched. The
// others count as truncated, since hydrating all their views costs less.
func (r *largeTicks) setApart(t *tick) (routed []*row.Table) {
	many, open := cmp.Or(r.config.LargeTick, manyChanges), &r.open
	if open.bytes += t.bytes + len(t.Changes)*changeSize; t.isWhole() {
		defer func() { *open = openCommit{} }()
	}
	if t.unlisted = t.isPiece && mostOpenBytes.ExceededBy(open.bytes-viewsShare(r.Stats.Views)); len(t.Changes) < many && !t.isPiece && open.routed == nil {
		return nil
	}
	if t.findOrdinary(); open.matching == nil {
		open.matching = map[*row.Table]time.Duration{}
	}
	for _, n := range countByTable(t.Changes) {
		if t.isPiece {
			t.tables = append(t.tables, n.table)
		}
		cost := r.meter.Correct(time.Duration(n.changes*(1+t.Templates(n.table))) * matchPrice)
		// While the helpers keep up, matching delays nobody, and spares the views that the commit misses.
		if open.matching[n.table] += cost; r.isFull() {
			cost = open.matching[n.table]
		}
		switch {
		case n.changes<<(2*bit(t.isPiece)) < many && !slices.Contains(open.routed, n.table):
		case slices.Contains(open.givenUp, n.table):
			givenUpTables.Take()
			t.Apart = append(t.Apart, n.table)
		case r.plans.hydrationCost(n.table) < cost:
			t.Apart, t.truncated = append(t.Apart, n.table), append(slices.Clip(t.truncated), n.table)
			open.givenUp = append(open.givenUp, n.table)
		case !r.isFull():
			t.Apart, routed = append(t.Apart, n.table), append(routed, n.table)
			if !slices.Contains(open.routed, n.table) {
				open.routed = append(open.routed, n.table)
			}
		}
	}
	return routed
}

// viewsShare is how many more bytes of an open commit are kept for the sake of so many views, which would else be hydrated again.
// It is about a tenth of what they take themselves.
func viewsShare(views int64) int { return int(views>>10) << 19 }

const changeSize = int(unsafe.Sizeof(store.Change{}))

func (r *largeTicks) isFull() bool {
	changes := 0
	for _, l := range r.all {
		changes += len(l.Changes)
	}
	return len(r.all) >= mostLarge || changes >= mostWaiting*cmp.Or(r.config.LargeTick, manyChanges)
}

func (r *largeTicks) isMatching(t *tick) bool {
	return slices.ContainsFunc(r.all, func(l *largeTick) bool { return l.tick == t })
}

// matchPrice is for one unit of matching: making a key, looking one up, or judging a change for a view.
const matchPrice = 150 * time.Nanosecond

type tableCount struct {
	table   *row.Table
	changes int
}

func countByTable(changes []store.Change) (counts []tableCount) {
	places, place := map[*row.Table]int{}, 0
	for i := range changes {
		if t := changes[i].Table; i == 0 || counts[place].table != t {
			var seen bool
			if place, seen = places[t]; !seen {
				place, places[t], counts = len(counts), len(counts), append(counts, tableCount{table: t})
			}
		}
		counts[place].changes++
	}
	return counts
}

// mostStrides is about 20 ms of matching. The views of one hot row are no reason to go on elsewhere, since they take one lookup.
var mostStrides = threshold.New("calls that match a tick", 8, 0, 1)

// takeOver has the helpers match the rest of a tick whose changes are few, but reach so many views that everybody would wait long.
func (r *largeTicks) takeOver(m *matcher) {
	t, next := m.tick, m.cursor.Change()
	if next <= m.reached {
		return
	}
	if m.reached, m.strides = next, m.strides+1; !mostStrides.ExceededBy(m.strides) || r.isFull() {
		return
	}
	var routed []*row.Table
	for _, n := range countByTable(t.Changes[next+1:]) {
		if !slices.Contains(t.Apart, n.table) && t.Templates(n.table) > 0 {
			routed = append(routed, n.table)
		}
	}
	if routed != nil {
		m.cursor.EndBefore(next + 1) // some of that change's keys may have been looked up
		t.findOrdinary()
		r.add(t, routed, next+1)
	}
}

// add queues the matching of some of a tick's tables from a change on, and of its truncated ones, if any view may need that.
func (r *largeTicks) add(t *tick, routed []*row.Table, from int) {
	l, helpers := &largeTick{tick: t, routed: routed, nextChange: len(t.Changes)}, 0
	if slices.ContainsFunc(t.truncated, func(table *row.Table) bool { return r.plans.hydrationCost(table) > 0 }) {
		l.nextView, helpers = 1, 1
	}
	if routed != nil {
		l.gathering = newGathering(len(r.views.byID))
		l.nextChange, helpers = from, min(1+(len(t.Changes)-from)/r.rangeSize(l), mostHelpers)
	}
	if helpers == 0 {
		return
	}
	t.pins++
	r.all, l.matching = append(r.all, l), helpers
	for range helpers {
		h := &helper{of: l, matcher: matcher{registry: r.Registry, tick: t, gathering: l.gathering}}
		h.task.Job, r.helpers = h, append(r.helpers, h)
		h.enqueue()
	}
}

func (r *largeTicks) rangeSize(l *largeTick) int {
	if slices.ContainsFunc(l.routed, l.Splits) || slices.ContainsFunc(l.routed, l.Reads) {
		return cmp.Or(r.config.LargeTick, changesAtOnce/8)
	}
	return cmp.Or(r.config.LargeTick, changesAtOnce)
}

// awaitedBy returns the first large tick that may yet have hits for a hydrated view, or nil.
func (r *largeTicks) awaitedBy(v *View) *largeTick {
	for _, l := range r.all {
		if l.number > v.latestStep() && l.mayHit(v) {
			return l
		}
	}
	return nil
}

func (l *largeTick) mayHit(v *View) bool {
	if l.isMatched {
		return l.gathering.awaits(v)
	}
	return l.truncates(v.plan) || slices.ContainsFunc(l.routed, v.plan.build().Reads)
}

// handOut lets some views go on, first those for which something waits. It reports whether that was all.
func (l *largeTick) handOut() bool {
	parked := l.parked[:min(len(l.parked), viewsAtOnce)]
	l.parked = l.parked[len(parked):]
	for _, p := range parked {
		l.gathering.tell(p.View, l.tick)
	}
	unpark(parked)
	for told := len(parked); told < viewsAtOnce && l.nextTold < len(l.gathering); l.nextTold++ {
		if v := l.gathering.viewAt(l.nextTold); v != nil {
			l.gathering.tell(v, l.tick)
			told++
		}
	}
	return len(l.parked) == 0 && l.nextTold == len(l.gathering)
}

// helper is a task that works on a large tick, one short step at a time.
type helper struct {
	matcher
	of           *largeTick
	from, to     int           // the changes that its step begins
	fits         int           // how many would have made keysAtOnce keys in its last, if none was read from the copy
	price, spent time.Duration // of its step, and of all so far
	task         sched.Task
	payer        sched.Client
	account      sched.Account
}

// enqueue puts the next step behind the tasks that wait now, unless the commit has ended, so that clients wait for it, and the tick's
// helpers have had less than one core since. The work is the node's own, so it runs up no debt.
func (h *helper) enqueue() {
	h.account, h.payer = sched.Account{}, sched.Client{Account: &h.account}
	q, since := h.registry.queue, h.registry.queue.Now
	if end := h.tick.end; end != nil {
		since = min(since, end.arrived+h.spent*time.Duration(h.of.matching))
	} else {
		h.spent = 0
	}
	q.Add(&h.task, &h.payer, sched.Upkeep, since)
}

// Start implements sched.Job.
func (h *helper) Start() sched.Step {
	if l := h.of; h.cursor.Done() {
		h.from, h.to = l.nextChange, min(l.nextChange+max(h.registry.large.rangeSize(l), h.fits), len(l.Changes))
		l.nextChange = h.to
	}
	h.registry.queue.PriceBy(&h.task, &h.registry.large.meter)
	return h
}

// Run implements sched.Step.
func (h *helper) Run(fiber *sched.Fiber) {
	work := 0
	if h.from < h.to {
		keys := h.registry.index.StartApart(&h.cursor, &h.tick.Batch, h.of.routed, h.from, h.to, h.exact())
		if h.registry.config.LargeTick == 0 && !slices.ContainsFunc(h.of.routed, h.tick.Reads) {
			h.fits = min((h.to-h.from)*keysAtOnce/(keys+1), changesAtOnce)
		}
		work, h.from = h.to-h.from+keys, h.to
	}
	h.price = time.Duration(work+h.match()) * matchPrice
	fiber.Spent(h.price)
}

// exact returns which changes have to be listed for each view, though they may move nothing. Nil stands for all.
func (h *helper) exact() []bool {
	if h.tick.unlisted || h.registry.config.Unfiltered {
		return nil
	}
	return h.tick.ordinary
}

// Finish implements sched.Step.
func (h *helper) Finish(err error) {
	r, l := h.registry, h.of
	if crash := (*sched.Panic)(nil); errors.As(err, &crash) {
		panic(crash) // a view may have been missed, so none can be trusted
	} else if err != nil {
		return
	}
	h.spent += max(r.large.meter.Correct(h.price), sched.SliceTime/4) // a step that matches nothing has its work under the lock
	r.router.take(&h.matcher)
	switch {
	case l.isMatched:
	case !h.cursor.Done() || l.nextChange < len(l.Changes):
	case l.nextView != 0:
		r.large.tellTruncated(l)
	case l.matching > 1:
		l.matching--
		h.end()
		return
	default:
		l.isMatched = true
		r.queue.StartBacklog(sched.Bulk)
	}
	if !l.isMatched || !l.handOut() {
		h.enqueue()
		return
	}
	l.pins--
	l.gathering.recycle()
	r.large.all = slices.DeleteFunc(r.large.all, func(other *largeTick) bool { return other == l })
	r.resume()
	h.end()
}

func (h *helper) end() {
	h.registry.large.helpers = slices.DeleteFunc(h.registry.large.helpers, func(other *helper) bool { return other == h })
}

// tellTruncated goes on through the views. A tick lists no change of a truncated table, so no route can match. A view that
// is being hydrated finds out for itself.
func (r *largeTicks) tellTruncated(l *largeTick) {
	end := min(int(l.nextView)+viewsAtOnce, len(r.views.byID))
	for _, v := range r.views.byID[l.nextView:end] {
		if v != nil && v.isHydrated() && l.isNewsTo(v) && l.truncates(v.plan) {
			v.hitAndSchedule(hit{tick: l.tick, change: allChanges}, sched.Upkeep) // unless it is bulk work
		}
	}
	if l.nextView = ID(end); end == len(r.views.byID) {
		l.nextView = 0
	}
}

// IsMatching reports whether views are parked for a large tick, so that every core is needed.
func (r *Registry) IsMatching() bool { return len(r.large.all) > 0 }

// Stop cancels the registry's own tasks. No tick may follow.
func (r *Registry) Stop() {
	for _, h := range r.large.helpers {
		r.queue.Cancel(&h.task)
	}
}
