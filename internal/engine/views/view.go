package views

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/sys/invariants"
)

// View is one ivm.View, with its subscribers, the changes that it has yet to take in, and its recent results.
//
// Invariants, while no step of it has begun:
//   - It is current or behind if and only if it has a result that may be used. Changes then reach it: it is routed or polled.
//   - It is behind if and only if it has hits. It then pins the tick of the first.
//   - Unless it is current or has ended, its task is queued, or it is among the waiters for its base, or
//     it is parked until a tick has been published.
//
// A node has hundreds of thousands of views, and nearly all are current. So a View has only what those need.
type View struct {
	*activity // the registry's resting one while the view is current
	history
	audience
	body   body
	plan   *plan
	args   string
	base   *View   // of a personal part
	extras *extras // nil until one of them is set

	routing
	id            ID
	sameHash      ID           // the next in the viewTable
	basePlace     int32        // among its base's dependents
	hydrationWork atomic.Int32 // of its latest hydration; matching reads it without the lock
	size          int32        // in bytes

	state  state
	class  sched.Class // of its hydration
	warmth warmth
	lists  lists
	judged bool // some user has been looked for among its mentions
}

// lists says which of the registry's lists have a view, so that none has it twice.
type lists uint8

const (
	onCaughtUp lists = 1 << iota // router.caughtUp
	onParked                     // Registry.parked, or that of a large tick
	onReview                     // payerReview.views
)

// enter reports whether the view is yet to be put on a list.
func (l *lists) enter(list lists) bool {
	was := *l
	*l |= list
	return was != *l
}

// extras is the state that few views need. A node has hundreds of thousands of views, so it is kept out of View.
type extras struct {
	waiters    []Waiter
	dependents []*View // personal parts that have this view as their base
	err        error
	failedAt   int64         // the tick of the step that failed
	staleSince time.Duration // while it is stale: when the first tick that it had yet to take in arrived
	revision   uint32        // counts the facts of a gate, after its first
	facts      sched.Bucket  // limits how often a ValueSet's fact may change
}

// extra returns the view's extras, to be read.
func (v *View) extra() extras {
	if v.extras == nil {
		return extras{}
	}
	return *v.extras
}

// extend returns the view's extras, to be changed.
func (v *View) extend() *extras {
	if v.extras == nil {
		v.extras = new(extras)
	}
	return v.extras
}

func (e *extras) wakeWaiters() {
	if e != nil {
		wake(&e.waiters)
	}
}

// viewSize is the memory of a View with its places in the registry.
const viewSize = int(unsafe.Sizeof(View{})) + 64

type state uint8

const (
	// empty: it has no result, and waits to be hydrated for the first time.
	empty state = iota
	// stale: it fell too far behind, and waits to be hydrated again. It has no result that may be used.
	stale
	// behind: it has hits, or is being repaired.
	behind
	// current: its newest result is valid at the latest tick.
	current
	// ended: it has failed, or lost its last subscriber.
	ended
)

func (r *Registry) newView(key viewKey, form compile.Form, class sched.Class) *View {
	v := &View{activity: &r.activities.resting, plan: r.plans.use(form, r), args: key.Args, base: key.base, class: class}
	r.activities.rouse(v)
	v.through = 0
	v.size, v.created = int32(viewSize+len(key.Args)), r.ticks.latest().whole.Tick
	r.views.add(v, key)
	if key.base != nil {
		base := key.base.extend()
		v.basePlace, base.dependents = int32(len(base.dependents)), append(base.dependents, v)
	}
	r.Stats.Views++
	r.Stats.Hydrating++
	return v
}

// ID returns the view's ID, or 0 for the nil View.
func (v *View) ID() ID {
	if v == nil {
		return 0
	}
	return v.id
}

// Ready reports whether the view has been hydrated, and has not failed.
func (v *View) Ready() bool { return v.state != empty && v.state != ended }

// isHydrated reports whether the view has results that may be used.
func (v *View) isHydrated() bool { return v.state == current || v.state == behind }

// Lags reports whether the view is further behind than a busy node's views are in passing.
func (v *View) Lags() bool {
	const inPassing = 250 * time.Millisecond
	return v.state == stale || v.plan.registry.queue.Now-v.BehindSince() > inPassing
}

// BehindSince returns when the first commit that a hydrated view has yet to take in arrived, or else the present.
func (v *View) BehindSince() time.Duration {
	switch {
	case v.state == behind && v.pinned.end != nil:
		return v.pinned.end.arrived
	case v.state == stale:
		return v.extra().staleSince
	}
	return v.plan.registry.queue.Now
}

// Ran returns for how long the hydration or repair that is under way has had a core.
func (v *View) Ran() time.Duration { return v.task.Ran() }

// Err returns why the view has failed, or nil.
func (v *View) Err() error { return v.extra().err }

// FailedAt returns the tick at which a hydration or a repair failed, or 0 if none has.
func (v *View) FailedAt() int64 { return v.extra().failedAt }

// Key returns the name of the view's form.
func (v *View) Key() compile.Key { return compile.Key{Shape: v.plan.Form.Key.Shape, Args: v.args} }

// Fact returns a gate's latest fact. The gate has no result from before that became true.
func (v *View) Fact() compile.Fact { return v.newest.Fact }

// Rows returns the view's rows at a tick in its Span, and whether it is known to have others at a later tick.
func (v *View) Rows(tick int64) (set rows.Set, superseded bool) {
	if invariants.Enabled {
		passed := slices.ContainsFunc(v.older(), func(p pastResult) bool { return p.gap.has(tick) })
		require(!passed, "a view is asked for its rows at a tick that it has passed over")
	}
	return v.resultAt(tick).Rows, v.newest.from > tick
}

// Size returns the bytes that the view retains.
func (v *View) Size() int { return int(v.size) }

// IsChargedTo reports whether the view's size counts as an account's memory.
func (v *View) IsChargedTo(a *sched.Account) bool { return v.chargedTo() == a }

func (v *View) setState(s state) {
	count := func(s state) int64 { return bit(s == empty || s == stale) }
	v.plan.registry.Stats.Hydrating += count(s) - count(v.state)
	v.state = s
	v.plan.registry.views.mark(v.id, s == current)
}

func bit(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

// chargedTo returns the account that has the view's memory, which is that of its first subscriber, or nil.
func (v *View) chargedTo() *sched.Account {
	if len(v.subscribers()) == 0 || v.state == ended {
		return nil
	}
	return v.subscribers()[0].Payer(sched.Opening).Account
}

func (v *View) setSize(size int) {
	size = min(size, math.MaxInt32)
	v.plan.registry.Stats.Charged += int64(max(size-v.Size(), 0))
	v.charge(v.chargedTo(), size-v.Size())
	v.size = int32(size)
}

// moveCharge follows a change of the first subscriber. It takes the account that had the view's memory before.
func (v *View) moveCharge(from *sched.Account) {
	if to := v.chargedTo(); to != from {
		v.charge(from, -v.Size())
		v.charge(to, v.Size())
		v.plan.registry.Stats.Charged += int64(v.size) * bit(to != nil)
	}
}

func (v *View) charge(to *sched.Account, bytes int) {
	if to != nil {
		to.Memory += bytes
		v.plan.Memory += int64(bytes)
		v.plan.registry.Stats.Memory += int64(bytes)
	}
}

// settle derives the state of a hydrated view that is not running from its hits.
func (v *View) settle() {
	if len(v.hits) == 0 {
		v.setState(current)
		v.through = never
		v.pin(nil)
		return
	}
	v.setState(behind)
	v.through = v.hits[0].tick.number - 1
	v.pin(v.hits[0].tick)
}

// schedule queues the view's next step, if it has one and that has not begun.
func (v *View) schedule() { v.scheduleAs(sched.Upkeep) }

func (v *View) scheduleAs(class sched.Class) {
	q := v.plan.registry.queue
	v.plan.registry.payers.add(v)
	switch {
	case v.task.Begun(), v.warmth == freezing:
	case v.state == empty || v.state == stale:
		v.task.Worth = 0
		q.Add(&v.task, v.account(v.class, q.Now), v.class, q.Now)
	case v.state != behind || v.task.Busy():
	case v.pinned.end == nil || v.pinned.end.number > v.horizon():
		v.plan.registry.park(v, class)
	default:
		v.queueRepair(class)
	}
}

// Wake implements Waiter, for a personal part that waits for its base. It keeps the place that it had out of the backlog.
func (v *View) Wake() {
	if class := v.task.Class(); class > sched.Awaited {
		v.scheduleAs(sched.Bulk)
	} else {
		v.scheduleAs(class)
		v.goOn()
	}
}

// restart has the view hydrated again, even if a step of it has begun.
func (v *View) restart() {
	v.discard()
	v.plan.registry.queue.Cancel(&v.task)
	v.schedule()
}

// discard throws away all that the view has found.
func (v *View) discard() {
	if v.state != empty {
		v.extend().staleSince = v.BehindSince()
		v.setState(stale)
		v.class = sched.Bulk
		v.plan.registry.Stats.Rehydrations++
	}
	v.outdate()
	v.drop()
	v.plan.registry.router.setWay(v, unreached)
}

// end takes the view out of the registry. Its subscribers, if it has any, learn the reason from Err.
func (v *View) end(reason error) {
	r := v.plan.registry
	if v.state == ended {
		return
	}
	v.setSize(0)
	v.setState(ended)
	v.takesAll.Store(hasEnded)
	r.Stats.Rows -= int64(v.newest.Rows.Len())
	if len(v.subscribers()) > 0 {
		v.extend().err = reason
	}
	if v.clear(); v.activity != &r.activities.resting {
		v.drop()
		r.queue.Cancel(&v.task)
	}
	if !v.task.Begun() && v.warmth != freezing {
		v.body.release()
	}
	r.router.setWay(v, unreached)
	r.views.removeKey(v)
	if v.base != nil {
		base := v.base.extras
		base.dependents = removeAt(base.dependents, v.basePlace, func(moved *View) { moved.basePlace = v.basePlace })
	}
	r.releasePlan(v.plan)
	r.Stats.Views--
	v.tellStateChanged()
	v.extras.wakeWaiters()
}

// removeAt fills a place with the last of the views.
func removeAt(views []*View, place int32, moved func(*View)) []*View {
	last := len(views) - 1
	views[place] = views[last]
	moved(views[place])
	views[last] = nil
	return views[:last]
}
