package ivm

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/levada-sync/levada/internal/ivm/access"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/slab"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// ownJoins is a filter of the join values for which a personal part's user has rows, such as the ids of all the posts
// that the user has voted for. When a post enters or leaves a list that 5,000 users share, the filter spares nearly all of
// their personal parts a repair. A view makes its filter only once its parents have changed, so quiet lists pay nothing.
type ownJoins struct {
	// prints is sorted. Invariant: if complete is set, it has the fingerprint of every row that passes the tests of a pinned
	// root. It may have others, since nothing is taken out.
	prints   []uint16
	complete bool
	fed      uint32 // repairs for other parents, while it was not complete
}

// mostOwnJoins bounds a filter. At that size it takes 8 KB, and lets one parent in 16 through in vain.
var mostOwnJoins = threshold.New("join values of a user", 4096, 0, 1)

func fingerprint(feed int, hash uint32) uint16 { return uint16(hash) + uint16(feed) }

func (o *ownJoins) size() int {
	if o == nil {
		return 0
	}
	return slab.SizeOf[ownJoins](1) + 2*cap(o.prints)
}

// learnOwnJoins follows a repair for other parents. It tries to make the filter after 1, 2, 4 and so on of those, each time
// with about as much work as they have taken, so a user with very many rows costs at most twice what no filter would.
func (p *pass) learnOwnJoins() {
	const leastWork, workOfARepair, mostWork = 64, 16, 4096
	if !slices.ContainsFunc(p.plan.Lists, func(n *Node) bool { return n.Parent == nil && n.unjoined != nil }) {
		return
	}
	if p.own == nil {
		p.own = new(ownJoins)
	}
	if p.own.fed++; p.own.complete || bits.OnesCount32(p.own.fed) != 1 {
		return
	}
	var prints []uint16
	most := min(leastWork+workOfARepair*int(p.own.fed), mostWork)
	for _, n := range p.plan.Lists {
		add := func(found store.Stored) bool {
			if hash, ok := p.hashJoin(n, found.Row, false); ok {
				prints = append(prints, fingerprint(n.Query.Feed, hash))
			}
			return true
		}
		if n.Parent == nil && n.unjoined != nil && p.Each(access.Request{Source: n.unjoined, Want: access.All, Most: most}, add) == access.GaveUp {
			return
		}
	}
	slices.Sort(prints)
	*p.own = ownJoins{prints: slices.Clone(slices.Compact(prints)), complete: true}
}

// noteOwnJoins keeps the filter complete. A pinned root is routed by its constants, so it is given every new row of the user's.
func (s *stage) noteOwnJoins(changes []*store.Change) {
	n, o := s.node, s.own
	if o == nil || n.unjoined == nil {
		return
	}
	for _, c := range changes {
		if !o.complete || c.Table != n.Query.Table || !n.passes(&s.Reader, c.New.Row) {
			continue
		}
		hash, joins := s.hashJoin(n, c.New.Row, false)
		i, found := slices.BinarySearch(o.prints, fingerprint(n.Query.Feed, hash))
		switch {
		case found || !joins:
		case mostOwnJoins.ExceededBy(len(o.prints) + 1):
			*o = ownJoins{}
		default:
			o.prints = slices.Insert(o.prints, i, fingerprint(n.Query.Feed, hash))
		}
	}
}

// FeedChange is how the exports of a shared part have changed.
type FeedChange struct {
	after   []rows.Set
	feeds   uint64   // has the bit of each export that has changed, modulo 64
	prints  []uint16 // of the join values that came or went, and of the subtotals that changed
	gained  uint64   // like feeds, for the exports that have a new key
	tooMany bool     // to be worth looking for
	diffs   []subtotalDiff
}

// RetainIn keeps the rows that the change leads to. Those that it starts from are its reader's feeds, or an earlier change's.
func (c *FeedChange) RetainIn(r *rows.Retainer) { r.Retain(c.after...) }

// IsLarge reports whether taking the change in may be much work for each personal part.
func (c *FeedChange) IsLarge() bool { return c != nil && c.tooMany }

var mostPrints = threshold.New("parents that come or go", 64, 1, 2)

// DiffFeeds compares two results of one shared part.
func (p *Plan) DiffFeeds(h rows.Hasher, before, after []rows.Set) *FeedChange {
	c := &FeedChange{after: after, tooMany: len(before) != len(after)}
	for feed := 0; feed < len(after) && len(before) == len(after); feed++ {
		hasSubtotals := slices.ContainsFunc(p.Lists, func(n *Node) bool { return n.hasSubtotals() && n.export == feed })
		diff := subtotalDiff{feed: feed, before: before[feed], after: after[feed]}
		rows.Diff(diff.before, diff.after, func(old, new rows.Row) {
			if !hasSubtotals && (c.tooMany || !old.IsZero() && !new.IsZero()) {
				return
			}
			print := fingerprint(feed, h.Key(0, cmp.Or(old, new).KeyCells()))
			if c.tooMany = c.tooMany || mostPrints.ExceededBy(len(c.prints)+1); !c.tooMany {
				c.feeds, c.prints = c.feeds|1<<(feed%64), append(c.prints, print)
			}
			if old.IsZero() {
				c.gained |= 1 << (feed % 64)
			}
			if hasSubtotals {
				diff.add(subtotalChange{old, new, print})
			}
		})
		if diff.sort(); hasSubtotals {
			c.diffs = append(c.diffs, diff)
		}
	}
	return c
}

// SkipTo gives a personal part its new parents without a repair, if they are sure to leave its result as it is. It
// reports whether it has. The view must have the parents from before the change, and must not be running.
func (v *View) SkipTo(c *FeedChange) bool {
	if v.lists == nil || !v.own.rulesOut(v.plan, c, func(list int) *totals { return v.lists[list].totals }) {
		return false
	}
	v.setFeeds(c.after)
	return true
}

// SkipTo is View.SkipTo, without a thaw.
func (f *Frozen) SkipTo(plan *Plan, c *FeedChange) bool {
	var rest unserialized
	if f.rest != nil {
		rest = *f.rest
	}
	if !rest.own.rulesOut(plan, c, func(list int) *totals { return rest.totals[list] }) {
		return false
	}
	_, feeds := f.sets(plan)
	retainAll(c.after)
	releaseAll(feeds)
	copy(feeds, c.after)
	return true
}

// rulesOut reports whether a change of its parents is sure to leave a personal part as it is. The filter may be nil.
func (o *ownJoins) rulesOut(plan *Plan, c *FeedChange, totalsOf func(list int) *totals) bool {
	if c.tooMany {
		return false
	}
	for _, n := range plan.Lists {
		switch feed := uint64(1) << (n.Query.Feed % 64); {
		case n.Parent != nil || c.feeds&feed == 0:
		case n.isSums(): // only a repair can tell whether the user may read a new subtotal
			if c.gained&feed != 0 || slices.ContainsFunc(c.prints, totalsOf(n.number).admitted.mayHave) {
				return false
			}
		case plan.Kind == compile.PersonalRows && (n.unjoined == nil || o == nil || !o.complete):
			return false
		}
	}
	for i := 0; o != nil && i < len(c.prints); i++ {
		if _, found := slices.BinarySearch(o.prints, c.prints[i]); found {
			return false
		}
	}
	return true
}
