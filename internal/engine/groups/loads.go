package groups

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/engine/patch"
	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/protocol"
)

// A patch is all or nothing, so one that answered a large query would keep every write and commit waiting for as long as the
// link takes. Such a query is left loading instead. Its rows go to the client's patch.Loader, which sends them beside the
// patches, and an ordinary patch then completes the query at whatever version the group has reached.
//
// A patch does wait for the repair of a loading query's views, so that the rows which its commits take away are
// withdrawn first.
//
// Invariant: a load decides only when its query is answered. It has no slot, and is no part of the replica. Only a first patch,
// which waits for all its queries, tells of one: later it depends on which queries are ready together, and so on hidden rows.

// load is the rows of one subscription on their way.
type load struct {
	patch.Load
	sent bool
	// checked has the subscription's rows as of the last patch, and is retained. Each row that the Loader may still send
	// is in it.
	checked [2]rows.Set
}

// withdrawal is a change of a load's rows, which a patchStep has yet to pass on.
type withdrawal struct {
	*patch.Load
	before, now [2]rows.Set
}

// checkLoads has a step withdraw from each load the rows that have since left its views, or have changed. The user may
// no longer be allowed to read those.
func (p *patcher) checkLoads(step *patchStep) {
	for i := 0; p.loads > 0 && i < len(p.group.queries.all); i++ {
		s := p.group.queries.all[i]
		if !s.isLoading() {
			continue
		}
		if l, now := s.load, s.setsAt(math.MaxInt64); now != l.checked {
			step.sets.Retainer.Retain(l.checked[0], l.checked[1], now[0], now[1])
			step.withdrawals = append(step.withdrawals, withdrawal{&l.Load, l.checked, now})
			l.check(now)
		}
	}
}

func (l *load) check(sets [2]rows.Set) {
	for i, set := range sets {
		set.Retain()
		l.checked[i].Release()
	}
	l.checked = sets
}

// hasUncheckedLoad reports whether a load has just begun with rows that its views have since gone past.
func (p *patcher) hasUncheckedLoad() bool {
	return slices.ContainsFunc(p.group.queries.all, func(s *subscription) bool {
		return s.isLoading() && s.setsAt(math.MaxInt64) != s.load.checked
	})
}

// withdraw precedes the step's patch.
func (p *patchStep) withdraw() {
	const bytesAtOnce = 128 << 10
	var stale protocol.Items
	for _, w := range p.withdrawals {
		passOn := func() {
			p.group.patcher.loader.Withdraw(w.Load, stale)
			stale = stale[:0]
		}
		for part := range w.before {
			rows.Diff(w.before[part], w.now[part], func(old, _ rows.Row) {
				p.pause(1, len(old.Cells()))
				stays := func(set rows.Set) bool { r, has := set.Has(old.Key); return has && r.SameCells(old) }
				if old.IsZero() || slices.ContainsFunc(w.now[:], stays) {
					return
				} else if stale = old.AppendPut(stale); len(stale) >= bytesAtOnce {
					passOn()
				}
			})
		}
		if len(stale) > 0 {
			passOn()
		}
	}
}

// isLoading reports whether a ready subscription waits for its rows to be sent.
func (s *subscription) isLoading() bool {
	return s.load != nil && !s.load.sent && !s.load.Cancelled.Load()
}

// awaitsPatch reports whether the next patch should answer the subscription.
func (s *subscription) awaitsPatch() bool { return s.isUnanswered() && !s.isLoading() }

func (s *subscription) isUnanswered() bool { return s.state == ready && !s.complete }

// cancelLoad stops rows that the user may no longer be allowed to read. The client keeps those that it has, until endLoad.
func (s *subscription) cancelLoad() {
	if s.load != nil {
		s.load.Cancelled.Store(true)
		s.load.check([2]rows.Set{})
	}
}

func (s *subscription) endLoad() {
	if s.cancelLoad(); s.load != nil {
		s.load = nil
		s.group.patcher.loads--
	}
}

// setsAt returns the rows of an answerable subscription.
func (s *subscription) setsAt(tick int64) (sets [2]rows.Set) {
	for i, u := range s.parts {
		if u.View != nil {
			sets[i], _ = u.Rows(tick)
		}
	}
	return sets
}

// owesAnswer reports whether some query is ready, and waits for nothing but a patch.
func (p *patcher) owesAnswer() bool {
	t := &p.group.queries
	return t.mayAnswer() && (p.loads == 0 || slices.ContainsFunc(t.all, (*subscription).awaitsPatch))
}

// answer has a patch complete the queries that are answerable at its tick, but for those that it leaves loading.
func (p *patcher) answer(step *patchStep, tick int64) {
	if !p.owesAnswer() {
		return
	}
	if p.group.state == live && !p.group.usage.waived {
		(&audit{group: p.group}).markUncertain(tick)
	}
	if p.loader != nil {
		p.startLoads(step, tick)
	}
	for _, s := range p.group.queries.all {
		if s.awaitsPatch() && s.answerable(tick) && !s.withheld && !s.uncertain {
			s.endLoad()
			s.setComplete(true)
			p.slots.assign(s)
			step.patch.Queries = append(step.patch.Queries, protocol.QueryState{ID: s.id, State: protocol.Complete})
		}
	}
}

// startLoads gives the room of one patch to the new queries, by priority and then the smallest first. Those that do not fit load.
func (p *patcher) startLoads(step *patchStep, tick int64) {
	type sized struct {
		*subscription
		bytes int
	}
	fresh, total, room := make([]sized, 0, 32), 0, p.loader.Room()
	for _, s := range p.group.queries.all {
		// A first patch takes away the rows of a query that it does not complete, so there the client must have said that it may.
		mayLoad := (s.mayLoad || p.group.state == live) && s.expires == 0 && (s.load == nil || s.load.Cancelled.Load())
		if mayLoad && s.answerable(tick) && !s.withheld && !s.uncertain {
			sets := s.setsAt(tick)
			bytes := sets[0].Bytes() + sets[1].Bytes()
			fresh, total = append(fresh, sized{s, bytes}), total+bytes
		}
	}
	if total <= room {
		return
	}
	// How a query is split depends on rows that the user may not read, so a row that both parts have must count once.
	a := audit{group: p.group}
	for i, s := range fresh {
		_, fresh[i].bytes = a.size(s.subscription, tick)
	}
	slices.SortStableFunc(fresh, func(a, b sized) int { return cmp.Or(cmp.Compare(b.priority, a.priority), a.bytes-b.bytes) })
	for _, s := range fresh {
		if s.bytes <= room {
			room -= s.bytes
		} else if p.gainsByLoading(s.subscription, tick) {
			p.startLoad(step, s.subscription, tick)
		}
	}
}

// gainsByLoading reports false for a query whose rows a returning client mostly has, as after it has closed that query and opened
// it again. The first patch would take those away, only for the load to bring them back. A sample decides, since the lock is taken.
// It is of the whole query, because the client hears the decision, and how a query is split depends on hidden rows.
func (p *patcher) gainsByLoading(s *subscription, tick int64) bool {
	const sampled, longestSampled = 32, 8 << 10
	g := p.group
	if g.state == live || g.arrival.replica == nil {
		return true
	}
	a := audit{group: g}
	var others []rows.Set // whose rows stay in any case
	for _, other := range g.queries.all {
		if !other.answerable(tick) {
			continue
		}
		sets := other.setsAt(tick)
		if _, bytes := a.sizeOf(other, sets); !other.mayLoad || bytes <= p.loader.Room() && other != s {
			others = append(others, sets[:]...)
		}
	}
	lacking, lost, replica, schema := 0, 0, g.arrival.replica, g.schema.Client.Whole
	sets := s.setsAt(tick)
	for _, r := range rows.Sample(sets[:], sampled) {
		switch {
		case len(r.Cells()) > longestSampled || !replica.Shows(schema.SentTable(r.Table()), r.Cells()):
			lacking++
		case !slices.ContainsFunc(others, func(other rows.Set) bool { _, has := other.Has(r.Key); return has }):
			lost++
		}
	}
	g.charge(p.sendClass(), time.Duration(sampled*len(others))*sched.CheckPrice)
	return lacking > lost
}

func (p *patcher) startLoad(step *patchStep, s *subscription, tick int64) {
	if s.load == nil {
		p.loads++
	}
	if step.patch.First {
		step.patch.Queries = append(step.patch.Queries, protocol.QueryState{ID: s.id, State: protocol.Loading})
	}
	l, sets := new(load), s.setsAt(tick)
	l.Priority, l.Sent = s.priority, func() {
		p.post(func() {
			if l.sent = true; !l.Cancelled.Load() {
				p.sendSoon()
			}
		})
	}
	l.check(sets)
	s.load, s.passedOver = l, 0
	step.sets.Retainer.Retain(sets[:]...)
	step.loads = append(step.loads, startingLoad{&l.Load, sets})
}

// startingLoad is a load whose rows a patchStep has yet to hand over.
type startingLoad struct {
	*patch.Load
	sets [2]rows.Set
}

// sendLoads follows the step's patch, and leaves out the rows that the replica has by then.
func (p *patchStep) sendLoads() {
	for _, l := range p.loads {
		p.group.patcher.loader.Load(l.Load, p.maker.Lacking(&p.sets, l.sets[:]))
	}
}
