package registry

import (
	"math"
	"slices"
	"time"
	"unsafe"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// View is one ivm.View, with its subscribers, the changes that it has yet to take in, and its recent results.
type View struct {
	// The view has a known result at every tick from since to through. Through is the tick before its first hit, and is
	// unbounded if it has none.
	since, through int64

	newest result
	id     ID
	state  state
	class  sched.Class // of its hydration

	hits        []hit // sorted by tick and then by change
	subscribers []subscription
	task        sched.Task
	pinned      *tick    // the first tick that it has yet to finish, if any; that and all later ones are kept for it
	older       []result // results before the newest, the oldest first

	registry *Registry
	plan     *plan
	key      viewKey
	created  int64   // the latest tick when it was first asked for
	extras   *extras // nil until one of them is set

	owner         route.Owner // 0 if it is polled, or not hydrated
	polled        bool
	listed        bool           // it is among the registry's caughtUp
	hitCount      uint8          // since its routing was last charged
	isThawed      bool           // it is on the list of the registry's freezer
	stepped       bool           // since the freezer last looked at it
	isReviewed    bool           // it is on the list of the registry's payerReview
	judged        bool           // some user has been looked for among its mentions
	revision      uint32         // counts the facts of a gate
	sameHash      ID             // the next in the viewTable
	basePlace     int32          // among its base's dependents
	payer         int32          // the subscriber that paid last
	unpaid        int32          // how many subscribers in a row could not pay for its routing
	size          int            // in bytes
	holder        *sched.Account // to which size is charged
	hydrationWork int32          // of its latest hydration
	repairWork    int32          // of its latest repair

	body body
	// first is the room for the first subscriber, since most views never have a second.
	first [1]subscription
}

// extras is the state that few views need. A node has hundreds of thousands of views, so it is kept out of View.
type extras struct {
	waiters    []Waiter
	dependents []*View // personal parts that have this view as their base
	err        error
	failedAt   int64         // the tick of the step that failed
	outgrewAt  int64         // the last tick inside a transaction at which it was over its budget
	skipped    time.Duration // when it last skipped ticks, or 0
	staleSince time.Duration // while it is stale: when the first tick that it had yet to take in arrived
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

func (v *View) wakeWaiters() {
	if v.extras != nil {
		wake(&v.extras.waiters)
	}
}

// viewSize is the memory of a View with its places in the registry.
const viewSize = int(unsafe.Sizeof(View{})) + 128

type state uint8

const (
	// empty: it has no result, and waits to be hydrated for the first time.
	empty state = iota
	// stale: it fell too far behind, and waits to be hydrated again. It has no result that may be used.
	stale
	// behind: it has hits, or is being repaired.
	behind
	// current: its newest result holds at the latest tick.
	current
	// ended: it has failed, or lost its last subscriber.
	ended
)

// subscription is the view's side of a Use. It is not a client's query, as package hub's type of that name is.
type subscription struct {
	Subscriber
	use     *Use
	watches uint32 // for a Watch: the hash of its user, which is never 0
}

// result is what a view found at one tick. It holds until the tick of the next result.
type result struct {
	from int64
	ivm.Result
}

func (r *Registry) newView(key viewKey, form query.Form, class sched.Class) *View {
	v := &View{registry: r, key: key, plan: r.plans.use(form), class: class}
	v.since = math.MaxInt64
	v.task.Job, v.size, v.created = v, viewSize+len(key.Args), r.ticks.latest().number
	v.subscribers = v.first[:0]
	r.views.add(v)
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

// Lags reports whether the view is further behind than a busy node's views are in passing.
func (v *View) Lags() bool {
	return v.state == stale || v.state == behind && v.registry.queue.Now-v.pinned.arrived > catchUpWithin
}

// BehindSince returns when the first tick that a hydrated view has yet to take in arrived, or else the present.
func (v *View) BehindSince() time.Duration {
	switch v.state {
	case behind:
		return v.pinned.arrived
	case stale:
		return v.extra().staleSince
	}
	return v.registry.queue.Now
}

// Ran returns for how long the hydration or repair that is under way has had a core.
func (v *View) Ran() time.Duration { return v.task.Ran() }

// Err returns why the view has failed, or nil.
func (v *View) Err() error { return v.extra().err }

// FailedAt returns the tick at which a hydration or a repair failed, or 0 if none has.
func (v *View) FailedAt() int64 { return v.extra().failedAt }

// Key returns the name of the view's form.
func (v *View) Key() query.Key { return v.key.Key }

// Fact returns a gate's latest fact. The gate has no result from before that began to hold.
func (v *View) Fact() query.Fact { return v.newest.Fact }

// Rows returns the view's rows at a tick in its Span, and whether it is known to have others at a later tick.
func (v *View) Rows(tick int64) (set rows.Set, superseded bool) {
	return v.resultAt(tick).Rows, v.newest.from > tick
}

func (v *View) resultAt(tick int64) *result {
	found := &v.newest
	for i := len(v.older) - 1; found.from > tick; i-- {
		found = &v.older[i]
	}
	return found
}

// Size returns the bytes that the view holds.
func (v *View) Size() int { return v.size }

// IsChargedTo reports whether the view's size counts as an account's memory.
func (v *View) IsChargedTo(a *sched.Account) bool { return v.holder == a }

// Users returns how many different users subscribe to the view, which takes a look at each subscriber.
func (v *View) Users() int {
	if len(v.subscribers) == 1 {
		return 1
	}
	users := map[*sched.Account]bool{}
	for _, s := range v.subscribers {
		users[s.Payer(sched.Opening).Account] = true
	}
	return len(users)
}

func (v *View) setState(s state) {
	count := func(s state) int64 { return bit(s == empty || s == stale) }
	v.registry.Stats.Hydrating += count(s) - count(v.state)
	v.state = s
	v.registry.views.mark(v.id, s == current)
}

func bit(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

// setSize charges the view's memory to its first subscriber.
func (v *View) setSize(size int) {
	charge := func(bytes int) {
		if v.holder != nil {
			v.holder.Memory += bytes
			v.plan.Memory += int64(bytes)
			v.registry.Stats.Memory += int64(bytes)
		}
	}
	before, holder := v.size, v.holder
	charge(-before)
	if v.size, v.holder = size, nil; v.state != ended {
		v.holder = v.subscribers[0].Payer(sched.Opening).Account
	}
	if charge(size); v.holder != holder {
		before = 0
	}
	v.registry.Stats.Charged += int64(max(size-before, 0))
}

// account returns who pays for the view's next task: the subscriber that paid last, until that is in debt.
func (v *View) account(class sched.Class) *sched.Client {
	const mostAsked = 64
	now, count := v.registry.queue.Now, len(v.subscribers)
	var best *sched.Client
	for range min(count, mostAsked) {
		a := v.subscribers[int(v.payer)%count].Payer(class)
		if a.Debt(now) == 0 {
			return a
		}
		if v.payer = (v.payer + 1) % int32(count); best == nil || a.Debt(now) < best.Debt(now) {
			best = a
		}
	}
	return best
}

// pin keeps a tick, and all later ones, for the view's sake.
func (v *View) pin(t *tick) {
	if v.pinned != nil {
		v.pinned.pins--
	}
	if v.pinned = t; t != nil {
		t.pins++
	}
}

// settle derives the state of a hydrated view that is not running from its hits.
func (v *View) settle() {
	if len(v.hits) == 0 {
		v.setState(current)
		v.through = math.MaxInt64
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
	q := v.registry.queue
	v.registry.payers.add(v)
	switch {
	case v.task.Begun():
	case v.state == empty || v.state == stale:
		q.Add(&v.task, v.account(v.class), v.class, q.Now)
	case v.state == behind && !v.task.Busy():
		if v.hasBulkWork() {
			class = sched.Bulk
		}
		q.Add(&v.task, v.account(class), class, v.hits[0].tick.arrived)
	}
}

// Wake implements Waiter, for a personal part that waits for its base.
func (v *View) Wake() { v.scheduleAs(sched.Bulk) }

// restart has the view hydrated again, even if a step of it has begun.
func (v *View) restart() {
	v.discard()
	v.registry.queue.Cancel(&v.task)
	v.schedule()
}

// discard throws away all that the view has found.
func (v *View) discard() {
	if v.state != empty {
		v.extend().staleSince = v.BehindSince()
		v.setState(stale)
		v.class = sched.Bulk
		v.registry.Stats.Rehydrations++
	}
	v.since, v.through, v.hits, v.older = math.MaxInt64, 0, nil, nil
	v.unroute()
	v.pin(nil)
}

func (v *View) unroute() {
	if v.owner != 0 {
		v.registry.index.RemoveOwner(v.owner)
	}
	v.registry.Stats.Polled -= bit(v.polled)
	v.owner, v.polled = 0, false
}

// end takes the view out of the registry. Its subscribers, if it has any, learn the reason from Err.
func (v *View) end(reason error) {
	r := v.registry
	if v.state == ended {
		return
	}
	v.setState(ended)
	r.Stats.Rows -= int64(v.newest.Rows.Len())
	if len(v.subscribers) > 0 {
		v.extend().err = reason
	}
	v.since, v.through, v.hits, v.older, v.newest = math.MaxInt64, 0, nil, nil, result{}
	v.unroute()
	v.pin(nil)
	v.setSize(0)
	if r.queue.Cancel(&v.task); !v.task.Begun() {
		v.body = body{}
	}
	r.views.removeKey(v)
	if v.key.base != nil {
		base := v.key.base.extras
		base.dependents = removeAt(base.dependents, v.basePlace, func(moved *View) { moved.basePlace = v.basePlace })
	}
	r.releasePlan(v.plan)
	r.Stats.Views--
	for _, s := range v.subscribers {
		s.StateChanged()
	}
	v.wakeWaiters()
}

// removeAt fills a place with the last of the views.
func removeAt(views []*View, place int32, moved func(*View)) []*View {
	last := len(views) - 1
	views[place] = views[last]
	moved(views[place])
	views[last] = nil
	return views[:last]
}

// publish adds the result of a step at a tick, and tells whoever depends on it. The class is that of the step's task.
func (v *View) publish(at *tick, out *ivm.Output, class sched.Class) {
	r, first := v.registry, v.state == empty
	factChanged, exportsChanged := out.Fact != v.newest.Fact, !slices.Equal(out.Exports, v.newest.Exports)
	r.Stats.Rows += int64(out.Rows.Len() - v.newest.Rows.Len())
	replaced, mentions, exports := !first && out.Rows != v.newest.Rows, v.newest.Mentions, v.newest.Exports
	switch next := (result{at.number, out.Result}); {
	case v.state != behind || factChanged:
		v.since, v.newest, v.older = at.number, next, nil
	case out.Rows == v.newest.Rows && !exportsChanged && out.Mentions == mentions:
		return
	case v.newest.from > r.ticks.wholeAt(at.number-1).Tick && v.since < v.newest.from:
		v.newest = next // the one before it was inside the same transaction
		r.aging = append(r.aging, agingResult{v, at.number, r.queue.Now})
	default:
		v.older, v.newest = append(v.older, v.newest), next
		r.aging = append(r.aging, agingResult{v, at.number, r.queue.Now})
	}

	news := NoNews
	if v.revision += uint32(bit(factChanged)); first || factChanged {
		for _, s := range v.subscribers {
			s.StateChanged()
		}
	} else if out.RowsChanged && class == sched.Bulk {
		news = BulkNews
	} else if out.RowsChanged {
		news = OwnNews
	}
	if replaced || news != NoNews {
		v.tellRowsChanged(news)
	}
	v.tellMentioned(mentions, out.Mentions)
	if exportsChanged && out.ExportsChanged {
		v.feedDependents(at, exports, class)
	}
}

// tellRowsChanged fetches each subscriber, and then its account, while it tells earlier ones. They are far apart in memory.
func (v *View) tellRowsChanged(news News) {
	const ahead, subscriberLines = 3, 6
	for i, all := -2*ahead, v.subscribers; i < len(all); i++ {
		if next := i + 2*ahead; next < len(all) {
			mapped.PrefetchBehind(all[next].Subscriber, subscriberLines)
		}
		if next := i + ahead; 0 <= next && next < len(all) {
			all[next].Payer(sched.Upkeep).Prefetch()
		}
		if i >= 0 && all[i].watches == 0 {
			all[i].RowsChanged(v.id, news)
		}
	}
}

// forgetBefore drops the results that had been replaced by a tick.
func (v *View) forgetBefore(tick int64) {
	switch {
	case len(v.older) == 0:
	case v.newest.from <= tick:
		v.since, v.older = v.newest.from, nil
	default:
		for len(v.older) > 1 && v.older[1].from <= tick {
			v.older = slices.Delete(v.older, 0, 1)
		}
		v.since = v.older[0].from
	}
}

// A ValueSet gives up once its fact has changed factBurst times more than once in each factEvery. Each new fact gives
// every query that depends on it another view, which is only worth it if the fact then lasts.
const (
	factEvery = 10 * time.Second
	factBurst = 8
)

func (v *View) changesTooOften(out *ivm.Output) bool {
	return v.plan.Form.Kind == query.ValueSet && v.state != empty && out.Fact != v.newest.Fact &&
		!v.extend().facts.Take(v.registry.queue.Now, factEvery, factBurst*factEvery)
}
