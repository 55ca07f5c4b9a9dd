package registry

import (
	"cmp"
	"slices"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
)

// Watch is Acquire for the first part of a query.Common, for one who only needs to know whether that mentions its user.
// The subscriber is told when that may have changed, and never of the view's rows.
//
// Watch reports false, and does nothing, if the common views of this shape have lately served too few users to be worth
// hydrating another.
func (r *Registry) Watch(u *Use, c *query.Common, s Subscriber, class sched.Class) bool {
	form := c.Parts[0]
	if p := r.plans.byShape[form.Key.Shape]; p != nil && p.sharing < 0 && r.views.find(r.keyOf(form, nil, s)) == nil {
		p.sharing++
		return false
	}
	r.Acquire(u, form, nil, s, class)
	u.subscribers[u.place].watches = r.config.Env.Hasher.Key(0, c.User) | 1
	return true
}

// Judge reports whether the common view of a Watch mentions a user in its latest result, and returns the tick of that
// result. The view must be Ready.
func (r *Registry) Judge(u *Use, user []byte) (mentioned bool, since int64) {
	// One common view that serves only its first user costs about as much as one that serves a second user saves. When
	// the balance of a shape is negative, so many of its next queries get no common view.
	const mostSaved, skipped = 256, 32
	mentioned, p := u.newest.Mentioned(user), u.plan
	switch first := !u.judged; {
	case mentioned && first:
		if p.sharing--; p.sharing < 0 {
			p.sharing = -skipped
		}
	case !mentioned && !first && p.sharing >= 0:
		p.sharing = min(p.sharing+1, mostSaved)
	}
	u.judged = true
	return mentioned, u.newest.from
}

// firstSharing is the balance that a shape starts with.
const firstSharing = 64

// tellMentioned tells the watchers whose users a new result mentions, or no longer mentions.
func (v *View) tellMentioned(before, after rows.Set) {
	var changed []uint32
	rows.Diff(before, after, func(old, new rows.Row) {
		if old.IsZero() || new.IsZero() {
			changed = append(changed, v.registry.config.Env.Hasher.Key(0, cmp.Or(old, new).KeyCells())|1)
		}
	})
	slices.Sort(changed)
	for i := 0; i < len(v.subscribers) && len(changed) > 0; i++ {
		if _, found := slices.BinarySearch(changed, v.subscribers[i].watches); found {
			v.subscribers[i].use.mentions++
			v.subscribers[i].StateChanged()
		}
	}
}

// Revision returns a number that grows whenever a gate's fact changes, or a Watch may have to be judged again.
func (u *Use) Revision() uint32 { return u.revision + u.mentions }

// Shared reports whether the view has any other use.
func (u *Use) Shared() bool { return len(u.subscribers) > 1 }
