package views

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/levada-sync/levada/internal/query/compile"
)

// Check panics unless the registry's invariants are true. It takes the number of uses that the caller knows each view to have,
// and recounts everything that the registry keeps a count of. It looks at every view, so only builds with the tag
// invariants call it.
func (r *Registry) Check(uses map[*View]int) {
	var counted Stats
	pins, planViews := map[*tick]int{}, map[*plan]int64{}
	for v := range r.views.all() {
		key := r.keyOf(compile.Form{Key: v.Key()}, v.base, v.subscribers()[0].Subscriber)
		require(r.View(v.id) == v && r.views.find(key) == v, "a view is not where the registry looks for it")
		require(len(v.subscribers()) > 0 && len(v.subscribers()) == uses[v], "a view's subscribers are not those who use it")
		checkView(v)
		pins[v.pinned]++
		planViews[v.plan]++
		counted.Views, counted.Polled = counted.Views+1, counted.Polled+bit(v.way == polled)
		counted.Hydrating += bit(v.state == empty || v.state == stale)
		counted.Rows, counted.Memory = counted.Rows+int64(v.newest.Rows.Len()), counted.Memory+int64(v.size)
	}
	kept := Stats{
		Views: r.Stats.Views, Polled: r.Stats.Polled, Hydrating: r.Stats.Hydrating, Rows: r.Stats.Rows, Memory: r.Stats.Memory,
	}
	if counted != kept || int64(r.views.keys) != counted.Views {
		panic(fmt.Sprintf("registry: it has %+v, but says %+v", counted, kept))
	}
	require(reflect.DeepEqual(r.activities.resting, activity{backlog: backlog{through: never}}), "a resting view has been given work")
	for p, views := range planViews {
		require(p.Views == views, "a plan has miscounted its views")
	}
	for _, l := range r.large.all {
		pins[l.tick]++
	}
	delete(pins, nil)
	require(r.ticks.kept[0].isWhole(), "the start of a commit is gone")
	for _, t := range r.ticks.kept {
		require(t.pins == pins[t], "a tick has miscounted its pins")
		delete(pins, t)
	}
	require(len(pins) == 0, "a view has pinned a tick whose snapshot was released")
	r.audit()
}

func checkView(v *View) {
	for i, s := range v.subscribers() {
		require(s.use.View == v && int(s.use.place) == i, "a use does not lead back to its view")
	}
	require(v.plan.registry.views.isCurrent(v.id) == (v.state == current), "a view's bit does not say whether it is current")
	base := v.base
	require(base == nil || base.extra().dependents[v.basePlace] == v, "a personal part is unknown to its base")
	require(slices.IsSortedFunc(v.hits, compareHits), "a view's hits are out of order")
	for _, older := range v.older() {
		require(older.from < v.newest.from, "a view's results are out of order")
	}
	if v.task.Begun() {
		return // the step's Finish settles the rest
	}
	switch v.state {
	case current:
		require(len(v.hits) == 0 && v.through == never && v.pinned == nil, "a view with hits claims to be current")
	case behind:
		require(v.pinned == v.hits[0].tick && v.through == v.pinned.number-1, "a view claims a tick that it has not taken in")
	default:
		require(v.state != ended && v.through == 0 && v.past == nil, "a view that is not hydrated claims a result")
	}
	require(v.state != current && v.state != behind || v.way != unreached, "no change can reach a hydrated view")
	waits := base != nil || v.lists&onParked != 0 || v.warmth == freezing
	require(v.state == current || v.task.Busy() || waits, "a view has work, but no task")
}

func require(ok bool, otherwise string) {
	if !ok {
		panic("registry: " + otherwise)
	}
}
