package views

import (
	"slices"

	"github.com/levada-sync/levada/internal/engine/sched"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/row"
)

// Watch is a Use of the first part of a compile.Common, by one who only needs to know whether that mentions its user's tokens.
// The subscriber is told when that may have changed, and never of the view's rows.
type Watch struct {
	Use
	tokens   []uint32 // their hashes
	mentions uint32   // how often the view has begun or ceased to mention one
}

// Watch is Acquire for a Watch. It reports false, and does nothing, if the view would be new, and those like it have lately
// served too few users to be worth hydrating.
func (r *Registry) Watch(w *Watch, c *compile.Common, s Subscriber, class sched.Class) bool {
	form := c.Parts[0]
	if p := r.plans.byShape[form.Key.Shape]; p != nil && r.views.find(r.keyOf(form, nil, s)) == nil && !p.sharing.of(c).allows() {
		return false
	}
	r.Acquire(&w.Use, form, nil, s, class)
	ids, listed := c.Tokens()
	w.tokens, w.subscribers()[w.place].watch = r.appendHashes(r.appendHashes(nil, ids), listed), w
	return true
}

func (r *Registry) appendHashes(hashes []uint32, tokens row.Row) []uint32 {
	for len(tokens) > 0 {
		var token row.Cell
		token, tokens = tokens.Next()
		hashes = append(hashes, r.config.Env.Hasher.Key(0, token))
	}
	return hashes
}

// Judge is compile.Common.Next for the latest result of a Watch's view, which must be Ready. It also returns the tick of that
// result.
func (r *Registry) Judge(w *Watch, c *compile.Common) (next *compile.Common, since int64) {
	next, first, sharing := w.newest.Next(c), !w.judged, &w.plan.sharing
	switch w.judged = true; {
	case first && (next != c || c.Round > 0):
		sharing.of(c).lose()
	case !first && next == c:
		sharing.first.gain()
		if c.Round > 0 {
			sharing.later.gain()
		}
	}
	if ids, _ := c.Tokens(); next == nil {
		w.tokens = r.appendHashes(w.tokens[:0], ids) // no change of the others would bring the user back
	}
	return next, w.newest.from
}

// sharing is how well the common views of one shape have lately paid off: those that users try first, and the others.
type sharing struct{ first, later balance }

func (s *sharing) of(c *compile.Common) *balance {
	if c.Round > 0 {
		return &s.later
	}
	return &s.first
}

// balance counts the users who have joined a view of others, less the views that were hydrated in the hope of that. One such
// view costs about as much as one such user saves. Once its credit is spent, further views are only tried now and then, and
// ever more rarely: a view for nobody can cost many times a user's own, as it cannot start from the user's rows.
type balance struct {
	saved       int
	skips, left int // between two tries, and until the next
}

const balanceCredit, mostSaved, fewestSkips, mostSkips = 64, 192, 32, 512

func (b *balance) gain() { b.saved, b.skips = min(b.saved+1, mostSaved), 0 }

func (b *balance) lose() {
	if b.saved > -balanceCredit {
		b.saved--
	} else if b.left == 0 {
		b.skips = min(max(2*b.skips, fewestSkips), mostSkips)
		b.left = b.skips
	}
}

func (b *balance) allows() bool {
	if b.saved > -balanceCredit {
		b.left = 0
	}
	if b.left > 0 {
		b.left--
		return false
	}
	return true
}

// tellMentioned tells the watchers whose tokens a new result mentions, or no longer mentions.
func (v *View) tellMentioned(before, after rows.Set, at *tick, class sched.Class) {
	var changed []uint32
	rows.Diff(before, after, func(old, new rows.Row) {
		if old.IsZero() {
			changed = append(changed, v.plan.registry.config.Env.Hasher.Key(0, new.KeyCells()))
		} else if new.IsZero() {
			changed = append(changed, v.plan.registry.config.Env.Hasher.Key(0, old.KeyCells()))
		}
	})
	slices.Sort(changed)
	hasChanged := func(token uint32) bool {
		_, found := slices.BinarySearch(changed, token)
		return found
	}
	for i := 0; i < len(v.subscribers()) && len(changed) > 0; i++ {
		if w := v.subscribers()[i].watch; w != nil && slices.ContainsFunc(w.tokens, hasChanged) {
			w.mentions++
			if v.state == behind {
				v.subscribers()[i].RowsChanged(v.id, at.newsOfRebinding(class, 1), at.arrived)
			}
			v.subscribers()[i].StateChanged()
		}
	}
}

// Revision returns a number that grows whenever a gate's fact changes.
func (u *Use) Revision() uint32 { return u.extra().revision }

// Revision returns a number that grows whenever the Watch may have to be judged again.
func (w *Watch) Revision() uint32 { return w.extra().revision + w.mentions }

// IsCommon reports whether the view is the first part of a compile.Common.
func (v *View) IsCommon() bool { return v.plan.Form.Kind == compile.CommonRows }

// Shared reports whether the view has any other subscriber.
func (w *Watch) Shared() bool {
	const mostOwn = 2 // a subscription watches the view that it shares
	own := w.subscribers()[w.place].Subscriber
	return len(w.subscribers()) > mostOwn || slices.ContainsFunc(w.subscribers(), func(s subscription) bool { return s.Subscriber != own })
}
