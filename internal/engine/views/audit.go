package views

import (
	"fmt"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// auditWork is how many rows an audit may read after one tick. That is all views of a random test, and a few of a test of size.
const auditWork = 4000

// audit panics unless the views that claim the published tick have what a hydration finds there. A change that some shortcut has
// wrongly kept from a view causes no step, so no check of steps would find it. Each audit begins where the last one ran out.
func (r *Registry) audit() {
	at, left, passed := r.ticks.published, auditWork, 0
	if !at.isWhole() || r.damage != nil {
		return
	}
	for v := range r.views.all() {
		if passed++; passed <= r.audited {
			continue
		} else if left -= v.audit(at, left); left <= 0 {
			r.audited = passed
			return
		}
	}
	r.audited = 0
}

func (v *View) audit(at *tick, most int) (work int) {
	var feeds []rows.Set
	if !v.standsAt(at) || v.base != nil && !v.base.standsAt(at) {
		return 0
	} else if v.base != nil {
		feeds = v.base.newest.Exports
	}
	snapshot := at.Snapshot.Reader()
	store.ReadFor(snapshot, pager.Background, nil) // which leaves the cache as it is
	work, err := v.named().Audit(v.plan.registry.config.Env, v.newest.Result, snapshot, feeds, most)
	if snapshot.Close() == nil && err != nil {
		panic(fmt.Sprintf("registry: a view is wrong at tick %d: %v", at.number, err))
	}
	return work
}

func (v *View) standsAt(t *tick) bool { return v.newest.from <= t.number && t.number <= v.known() }
