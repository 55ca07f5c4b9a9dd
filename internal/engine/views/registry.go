// Package views keeps every view of a node: once for all who need it, and current with the copy.
//
// When a tick arrives, the registry only routes it (stage.go). It looks up which views each change may concern, notes those
// changes as the views' hits, and queues a task for each such view. All other views are thereby known to be unchanged,
// and their subscribers can move on at once. The tasks then repair the views on any core. A view is repaired
// only at the end of a commit, and one that has fallen behind takes its ticks as one.
//
// So at any moment different views have reached different ticks. Each keeps its results of the last few, and Span finds a
// tick at which all the views of one client have a result.
//
// The package has no clock or goroutine. It is called under the lock of its sched.Queue, and so are its callbacks. Only Match
// and the steps run without that (stage.go).
package views

import (
	"cmp"
	"errors"
	"math"
	"time"
	"unique"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// Config is what a Registry needs to know.
type Config struct {
	Env ivm.Env
	// Buckets is the size of the predicate index, a power of two.
	Buckets int
	// Kept bounds the ticks that are kept for views that are behind.
	Kept Kept

	// The next three switches gain only coverage in tests, which was not measured for each. They are off because each
	// makes a node do more work for the same answers, so turn them on only in a test. See
	// journal/0151-making-the-rare-common.md, which has the method, and 341,270 unshared views with no failure.

	// Unshared gives each subscriber views of its own. A test uses it to show that sharing changes no answer.
	Unshared bool
	// Polled routes no change, and has every view look at every tick. A test uses it to reach that rare path.
	Polled bool
	// Unfiltered has every hit repaired, even one that plainly changes nothing. A test uses it to make repairs costly.
	Unfiltered bool
	// ReadPrice, if set, replaces sched.ReadPrice. A test uses it to have tiny views run in many slices.
	ReadPrice time.Duration
	// LargeTick, if set, replaces the number of changes from which a tick is large, and all that is matched at once.
	LargeTick int
}

// Registry is the views of one node, and the recent ticks that some of them have yet to take in.
type Registry struct {
	Stats Stats

	config Config
	queue  *sched.Queue
	index  *route.Index[*View]
	views  viewTable
	plans  plans
	ticks  ticks

	matcher             matcher // of the staged tick
	isAhead             bool    // a view has been hydrated at that
	large               largeTicks
	parked, spareParked []parkedView // until the next whole tick

	aging      []agingResult // results that have been replaced, in the order in which that happened
	waiters    []Waiter      // for the next whole tick
	reported   time.Duration // when subscribers were last told of views that lag
	merged     time.Duration // when a view last passed over a whole tick
	freezer    freezer
	payers     payerReview
	router     router
	activities activities
	steps      []*step // spare ones
	audited    int     // views, since the audit last began with the first
	damage     error
}

// Stats counts what a Registry has done.
type Stats struct {
	Views, Polled, Hydrating int64 // now
	Rows, Memory             int64 // that all views retain now, as if no two shared a row
	Charged                  int64 // the sum of every rise in some user's memory

	Hydrations, HydrationWork int64
	Rehydrations              int64 // of the hydrations: those of a view that had fallen behind
	Skips, Restarts           int64 // of those: because that was cheaper than a repair, and because of Config.Kept
	Repairs, RepairWork       int64
	VainRepairs               int64 // of the repairs: those that changed nothing
	Merges                    int64 // repairs and skips that passed over a whole tick
	Hits                      int64
}

type viewKey struct {
	compile.Key
	base  *View
	alone Subscriber // only with Config.Unshared
}

// Subscriber is what uses views, which is a client's group. None of its methods may call the Registry.
type Subscriber interface {
	// PausedAt returns the tick that the subscriber has reached, and whether it waits for a view that is behind.
	PausedAt() (tick int64, paused bool)
	// Meeting returns where its own views keep the tick at which they are to meet, if it cares, and whether it waits for that.
	Meeting() (tick *int64, awaited bool)
	// Payer pays for the subscriber's views, in turn with their other subscribers.
	Payer(sched.Class) *sched.Client
	// RowsChanged says that one of its views has another result as of some tick, or has long been behind and so may have.
	// The time is when that tick arrived.
	RowsChanged(ID, News, time.Duration)
	// Hydrated says that one of its views has become ready.
	Hydrated()
	// StateChanged says that one of its views has failed, that a gate has another fact, or that a Watch has another revision.
	StateChanged()
}

// News says what a change of a view's rows means for a client.
type News uint8

// The kinds of news.
const (
	NoNews   News = iota // the client has nothing to learn: only a count has changed, for example
	OwnNews              // the client needs a patch
	BulkNews             // so do very many others, because of the same commit
	ViewNews             // the client may need other views, and few others do
)

// Waiter is told, once, that what it gave to Await has moved on.
type Waiter interface{ Wake() }

// Use is one subscriber's reference to one view. It must stay at one address from Acquire to Release.
type Use struct {
	*View
	place int32 // among the view's subscribers
}

// Inspect reports whether some views are all ready, and returns the sum of their revisions and the first of their errors.
func Inspect(uses ...Use) (allReady bool, revisions uint32, err error) {
	allReady = true
	for _, u := range uses {
		if u.View == nil {
			continue
		}
		if err := u.Err(); err != nil {
			return false, 0, err
		}
		allReady, revisions = allReady && u.Ready(), revisions+u.Revision()
	}
	return allReady, revisions, nil
}

// ErrRetired is the error of a view that reads what a migration has removed.
var ErrRetired = errors.New("a migration has removed what the view reads")

// New starts at a whole version, and takes over the tick's snapshot.
func New(config Config, queue *sched.Queue, first store.Tick) *Registry {
	r := &Registry{
		config: config, queue: queue, index: route.NewIndex[*View](config.Buckets), views: newViewTable(),
		plans: plans{byShape: map[unique.Handle[string]]*plan{}},
	}
	r.activities.resting.through = never
	r.large.Registry = r
	r.router.Registry, r.config.Kept = r, config.Kept.withDefaults()
	r.matcher.registry, r.ticks.published = r, newTick(first, &config.Env, queue.Now)
	r.ticks.add(r.ticks.published)
	return r
}

// Close releases every snapshot. All uses must have been released, and all tasks must have finished.
func (r *Registry) Close() {
	r.freezer.finish()
	r.ticks.close()
	r.index.Close()
}

// Err returns the first failed read of the copy. No result that was published since can be trusted.
func (r *Registry) Err() error { return r.damage }

// Acquire fills in a Use of the view of a form. A personal part needs the view of its shared part as base, and must be
// released before that. If the view is new, it is hydrated by a task of the given class.
func (r *Registry) Acquire(u *Use, form compile.Form, base *View, s Subscriber, class sched.Class) {
	key := r.keyOf(form, base, s)
	v := r.views.find(key)
	if v == nil {
		v = r.newView(key, form, class)
		v.plan.noteUser(s.Payer(sched.Opening).Account)
	}
	*u = Use{View: v}
	v.join(s, u)
	if v.class = min(v.class, class); u.place == 0 {
		v.moveCharge(nil)
	}
	if v.state != current {
		r.queue.Foreground(&v.task, s.Payer(class), class)
		v.schedule()
		r.queue.Transfer(&v.task, s.Payer(v.task.Class()))
	}
}

func (r *Registry) keyOf(form compile.Form, base *View, s Subscriber) viewKey {
	if !r.config.Unshared {
		s = nil
	}
	return viewKey{form.Key, base, s}
}

// Release ends a Use, if it has a view. The view ends with its last.
func (r *Registry) Release(u *Use) {
	v := u.View
	if v == nil {
		return
	}
	if u.place > 0 {
		v.leave(u)
	} else {
		charged := v.chargedTo()
		v.leave(u)
		v.moveCharge(charged)
	}
	if len(v.subscribers()) == 0 {
		v.end(sched.ErrCancelled)
		r.views.removeID(v)
	}
	*u = Use{}
}

// Move hands a Use over to another address.
func (r *Registry) Move(to, from *Use) {
	if *to, *from = *from, (Use{}); to.View != nil {
		to.subscribers()[to.place].use = to
	}
}

// Await wakes a waiter when a view has taken in a further tick. Without a view, it waits for the next whole tick.
func (r *Registry) Await(v *View, w Waiter) {
	if v == nil {
		r.waiters = append(r.waiters, w)
		return
	}
	v.extend().waiters = append(v.extend().waiters, w)
	if v.isHydrated() && v.horizon() < min(v.through, r.ticks.latest().number) {
		r.park(v, sched.Upkeep)
	}
}

func wake(waiters *[]Waiter) {
	woken := *waiters
	*waiters = nil
	for _, w := range woken {
		w.Wake()
	}
}

// Latest returns the number of the latest tick, and its snapshot, which is valid until the next Stage.
func (r *Registry) Latest() (tick int64, snapshot store.Snapshot) {
	return r.ticks.latest().number, r.ticks.latest().Snapshot
}

// LatestCommit is Latest for the last tick that is whole.
func (r *Registry) LatestCommit() (tick int64, snapshot store.Snapshot) {
	return r.ticks.latestWhole().number, r.ticks.latestWhole().Snapshot
}

// Retire fails every view that reads a column for which gone reports true, with ErrRetired.
func (r *Registry) Retire(gone func(t *row.Table, column int) bool) {
	if !r.plans.retire(gone) {
		return
	}
	for v := range r.views.all() {
		if v.plan.retired {
			v.end(ErrRetired)
		}
	}
}

// Subscribers returns how many uses the view of a shared part or a gate has.
func (r *Registry) Subscribers(key compile.Key) int {
	if v := r.views.find(viewKey{Key: key}); v != nil {
		return len(v.subscribers())
	}
	return 0
}

// reportLag tells the subscribers of views that have long been behind, so that their wait has a deadline too. They
// otherwise hear of a view only once it has been repaired. This passes over all views, and so is rare.
func (r *Registry) reportLag() {
	const reportAfter = 2 * time.Second
	now, oldest := r.queue.Now, r.ticks.oldestPinned()
	if oldest == nil || oldest.end == nil || now-max(oldest.end.arrived, r.reported) < reportAfter {
		return
	}
	r.reported = now
	for v := range r.views.all() {
		for i := 0; v.Lags() && i < len(v.subscribers()); i++ {
			v.subscribers()[i].RowsChanged(v.id, OwnNews, v.BehindSince())
		}
	}
}

// Kept bounds the memory of ticks. A view that is behind keeps every later tick, with the old and new rows of all its
// changes, in whatever table. Beyond any of these bounds it lets go of them, and is hydrated again when it has its turn.
// A field that is zero takes its default.
type Kept struct {
	For     time.Duration
	Changes int
	Bytes   int
}

var (
	// mostKeptChanges applies whatever Kept.Changes is.
	mostKeptChanges = threshold.New("changes in kept ticks", 1<<20, 4, 12)
	lostTicks       = threshold.NewPath("views that start over")
)

func (k Kept) withDefaults() Kept {
	return Kept{For: cmp.Or(k.For, time.Minute), Changes: cmp.Or(k.Changes, math.MaxInt), Bytes: cmp.Or(k.Bytes, 256<<20)}
}

func (r *Registry) abandonOldTicks() {
	oldest, most := r.ticks.oldestPinned(), &r.config.Kept
	commit := r.ticks.latest().whole.Tick // which is kept in any case, with all that follow
	if oldest == nil || oldest.number >= commit || r.queue.Now-oldest.arrived < most.For && r.ticks.changes < most.Changes && r.ticks.bytes < most.Bytes &&
		!mostKeptChanges.ExceededBy(r.ticks.changes+1) {
		return
	}
	// Letting go of the older half keeps this pass over all views rare.
	middle := min((oldest.number+r.ticks.latest().number)/2, commit)
	for v := range r.views.all() {
		if v.pinned != nil && v.pinned.number < middle {
			v.restart()
			lostTicks.Take()
			r.Stats.Restarts++
		}
	}
}

// keepResults is for how long a result that has been replaced is kept for the sake of views that are behind. After that,
// it is kept only if it is valid at a meeting that one of its subscribers waits for.
const keepResults = time.Second

// agingResult says that a view's results before a tick will not be needed once every view has reached that tick.
type agingResult struct {
	view     *View
	tick     int64
	replaced time.Duration // or when they were last spared
	spared   bool
}

// forget drops the ticks and results that no view or subscriber can need any more.
func (r *Registry) forget() {
	r.ticks.trim()
	r.ticks.trimPieces(r.large.isMatching)
	reached, whole := r.ticks.kept[0].whole.Tick, r.ticks.latest().whole.Tick
	if r.merged != 0 && r.queue.Now-r.merged < keepResults {
		reached = 0 // views may then meet only at an earlier tick than all have reached
	}
	slowest := r.ticks.oldestPinned()
	lags := reached == 0 || slowest != nil && r.queue.Now-slowest.arrived >= keepResults
	n := 0
	for count := len(r.aging); n < count; n++ {
		a := r.aging[n]
		if (a.spared || a.tick > reached) && (a.tick > whole || r.queue.Now-a.replaced < keepResults) {
			break
		}
		wantedFrom := int64(never)
		if lags {
			wantedFrom = a.view.wantedFrom()
		}
		if a.view.forgetBefore(a.tick, &r.ticks, wantedFrom) && a.tick == a.view.newest.from { // no later result comes back to them
			r.aging = append(r.aging, agingResult{a.view, a.tick, r.queue.Now, true})
		}
	}
	if rest := copy(r.aging[:n], r.aging[n:]); rest == len(r.aging)-n { // the usual case, in which the room is used again
		clear(r.aging[rest:])
		r.aging = r.aging[:rest]
	} else {
		clear(r.aging[:n])
		r.aging = r.aging[n:]
	}
}
