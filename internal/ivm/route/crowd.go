package route

import (
	"cmp"
	"iter"
	"slices"

	"github.com/levada-sync/levada/internal/sys/threshold"
)

// crowd is the interval index of a bucket in which many views have one key, and differ by their ranges: the pages of a
// ladder, or the boxes on a map. The bucket's first registrations are sorted by where their ranges begin, and each segment of
// them has a range that covers all of theirs. A change then looks only into the segments that have its point, and at the
// registrations that have come since.
//
// Invariant: a segment's range covers that of each live owner in it, but for one whose SetRange has yet to return.
type crowd struct {
	segments []Range
	// regret is how many registrations changes have passed over since the bucket was sorted. Sorting it again waits until
	// that has cost as much, so it at most doubles the work where it does not help.
	regret int
}

var (
	segmentLength = threshold.New("registrations in a sorted bucket", 16, 1, 1, 2)
	// leastCrowd is how many views a change must pass over before their bucket is worth an index.
	leastCrowd = threshold.New("views passed over", 64, 1)
	// sortCost is that of sorting one registration, in passes over one.
	sortCost = threshold.New("passes over a bucket", 64, 1)
)

// parts yields the parts of a bucket in which some changes may find views. A nil crowd has one.
func (c *crowd) parts(all []registration, changes Changes) iter.Seq[[]registration] {
	return func(yield func([]registration) bool) {
		for i := 0; c != nil && i < len(c.segments); i++ {
			if len(changes.within(c.segments[i])) > 0 && !yield(all[:segmentLength.Value()]) {
				return
			}
			all = all[segmentLength.Value():]
		}
		yield(all)
	}
}

// regret notes that a change has passed over some of a bucket's views, and sorts the bucket if that is due.
func (x *Index[V]) regret(b *bucket, s *stripe, passed int) {
	if !leastCrowd.ExceededBy(passed + 1) {
		return
	} else if s.crowds == nil {
		s.crowds = map[*bucket]*crowd{}
	}
	c := s.crowds[b]
	if c == nil {
		c = new(crowd)
		s.crowds[b] = c
	}
	if c.regret += passed; sortCost.ExceededBy(c.regret/max(int(b.length), 1) + 1) {
		x.makeRoom(b, s)
		s.crowds[b] = x.sort(b.all())
	}
}

func (x *Index[V]) sort(all []registration) *crowd {
	type ranged struct {
		registration
		Range
	}
	if !segmentLength.ExceededBy(len(all)) {
		return new(crowd)
	}
	sorted := make([]ranged, len(all))
	for i, r := range all {
		_, o := x.at(r.owner)
		sorted[i] = ranged{r, o.bounds()}
	}
	slices.SortStableFunc(sorted, func(a, b ranged) int {
		return cmp.Or(cmp.Compare(a.check, b.check), cmp.Compare(a.Low, b.Low), cmp.Compare(a.High, b.High))
	})
	c := &crowd{segments: slices.Repeat([]Range{{Low: Everything.High}}, len(all)/segmentLength.Value())}
	for i, r := range sorted {
		if all[i] = r.registration; i/segmentLength.Value() < len(c.segments) {
			c.segments[i/segmentLength.Value()].cover(r.Range)
		}
	}
	return c
}

func (r *Range) cover(other Range) { r.Low, r.High = min(r.Low, other.Low), max(r.High, other.High) }

// SetRange says which points concern a view, under the templates that have an Order. If that is more than before, it must
// be given the keys that the view has registered under those.
func (x *Index[V]) SetRange(o Owner, bounds Range, keys ...Key) {
	_, record := x.at(o)
	before := record.bounds()
	if record.setBounds(bounds); before.Low <= bounds.Low && bounds.High <= before.High {
		return
	}
	for _, key := range keys {
		b, s := x.bucketOf(key)
		s.Lock()
		if c := s.crowds[b]; c != nil {
			for i, r := range b.all()[:len(c.segments)*segmentLength.Value()] {
				if r.owner == o {
					c.segments[i/segmentLength.Value()].cover(bounds)
				}
			}
		}
		s.Unlock()
	}
}
