package route

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/levada-sync/levada/internal/row"
)

// Watcher receives what an Index finds.
type Watcher[V any] interface {
	// Hit says that a view has the key of some changes, and returns how many of those it has looked at. It may be given one
	// change more than once.
	Hit(view V, changes Changes) (work int)
	// Passed says that about PassedLot more lookups had a key of the view, but were outside its range.
	Passed(view V)
}

// PassedLot is how many lookups outside a view's range are reported at once.
const PassedLot = 1024

// Changes is some changes that have the same key, in the order of their points. It is looked up once, so many changes that
// reach many views cost the sum of those numbers, and not their product.
type Changes []changeKey

// Change returns the place in the batch of one of the changes.
func (cs Changes) Change(i int) int { return int(cs[i].change) }

// MoveNothing reports whether the changes concern only views that keep their rows.
func (cs Changes) MoveNothing() bool { return cs[0].still }

// within returns the changes that concerns a view with some range.
func (cs Changes) within(bounds Range) Changes {
	if !cs[0].ranged || bounds.Low <= cs[0].point && cs[len(cs)-1].point <= bounds.High {
		return cs
	} else if bounds.High < cs[0].point || cs[len(cs)-1].point < bounds.Low {
		return nil
	}
	cs = cs[sort.Search(len(cs), func(i int) bool { return cs[i].point >= bounds.Low }):]
	return cs[:sort.Search(len(cs), func(i int) bool { return cs[i].point > bounds.High })]
}

// Cursor is one goroutine's way through the keys of some changes. It can be used again and again.
type Cursor[V any] struct {
	batch  *Batch
	keys   []changeKey // that are yet to be looked up
	room   []changeKey // for the keys of a range
	apart  bool        // the keys have been sieved, and sorted
	found  []reached[V]
	told   int // of those
	passed []V
	passes Sampler
}

type reached[V any] struct {
	view V
	by   Changes
}

// Done reports whether all the keys have been looked up, and the watcher told.
func (c *Cursor[V]) Done() bool { return len(c.keys)+len(c.found) == 0 }

// Change returns the place of the change whose key a cursor from Start looks up next, or -1 if none is left.
func (c *Cursor[V]) Change() int {
	if len(c.keys) == 0 {
		return -1
	}
	return int(c.keys[0].change)
}

// EndBefore has a cursor from Start leave out a change and all later ones.
func (c *Cursor[V]) EndBefore(change int) {
	c.keys = c.keys[:sort.Search(len(c.keys), func(i int) bool { return int(c.keys[i].change) >= change })]
}

// Start puts a cursor before the changes of a batch that are not set apart, whose keys it makes. It returns its work.
func (x *Index[V]) Start(c *Cursor[V], b *Batch) (work int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.makeKeys(x.isRegistered)
	c.batch, c.keys, c.apart = b, b.keys, false
	return len(c.keys)
}

// StartApart is Start for those changes in a range that are in some of the tables that are set apart. Only those
// come several at a time, and only those may MoveNothing: none if exact is nil, and else those for which it has false.
func (x *Index[V]) StartApart(c *Cursor[V], b *Batch, tables []*row.Table, from, to int, exact []bool) (work int) {
	c.room = b.appendKeys(c.room[:0], selection{from, to, tables, b.templates, exact}, x.isRegistered)
	made := len(c.room)
	if slices.ContainsFunc(tables, b.Splits) { // nobody searches for most of a row's words, and sorting costs more than a look
		c.room = x.keepRegistered(c.room)
	}
	slices.SortFunc(c.room, func(p, q changeKey) int {
		if p.key != q.key {
			return cmp.Compare(p.key, q.key)
		} else if p.still != q.still {
			return order(p.still)
		}
		return cmp.Compare(p.point, q.point)
	})
	c.batch, c.keys, c.apart = b, c.room, true
	return made
}

func order(later bool) int {
	if later {
		return 1
	}
	return -1
}

// keepRegistered drops the keys that no view has, but for those of changes that move nothing, which many share.
func (x *Index[V]) keepRegistered(keys []changeKey) []changeKey {
	kept := keys[:0]
	for some := range slices.Chunk(keys, keysAtOnce) {
		var room [keysAtOnce]Key
		x.fetchBuckets(firstKeys(&room, some))
		for _, k := range some {
			if k.still || x.isRegistered(k.key) {
				kept = append(kept, k)
			}
		}
	}
	return kept
}

func (k *changeKey) goesWith(other *changeKey) bool {
	return k.key == other.key && k.ranged == other.ranged && k.still == other.still
}

func (c *Cursor[V]) nextChanges() (changes Changes) {
	n := 1
	for c.apart && n < len(c.keys) && c.keys[n].goesWith(&c.keys[0]) {
		n++
	}
	changes, c.keys = c.keys[:n], c.keys[n:]
	return changes
}

// Match tells the watcher of every view that has one of a cursor's keys. It stops after about so much work, of which a lookup
// is one unit, and returns how much it has done.
func (x *Index[V]) Match(c *Cursor[V], w Watcher[V], most int) (work int) {
	for unfetched := len(c.keys); !c.Done() && work < most; {
		if len(c.found) == 0 {
			if len(c.keys) <= unfetched {
				x.fetchOwners(c.keys)
				unfetched = len(c.keys) - keysAtOnce
			}
			work += 1 + x.lookUp(c, c.nextChanges())/16
		}
		for len(c.found) > c.told {
			work, c.told = work+w.Hit(c.found[c.told].view, c.found[c.told].by), c.told+1
			if work >= most {
				return work
			}
		}
		for _, view := range c.passed {
			w.Passed(view)
		}
		clear(c.found)
		clear(c.passed)
		c.found, c.passed, c.told = c.found[:0], c.passed[:0], 0
	}
	if c.Done() {
		c.batch, c.keys = nil, nil
	}
	return work
}

// lookUp lists the views that some changes reach, and returns how many it has looked at.
func (x *Index[V]) lookUp(c *Cursor[V], changes Changes) (met int) {
	bucket, guard := x.bucketOf(changes[0].key)
	guard.Lock()
	defer guard.Unlock()
	var t tally
	for part := range guard.crowds[bucket].parts(bucket.all(), changes) {
		if !x.scan(c, changes, part, &t) {
			break
		}
	}
	if t.removed > int(bucket.length/4) {
		x.makeRoom(bucket, guard) // or every later change would pass over them, and nobody would pay for that
	} else {
		x.regret(bucket, guard, t.passed+t.removed)
	}
	return t.met
}

// tally counts the registrations that have one key.
type tally struct{ met, passed, removed int }

// scan reports false if the changes can concern no view.
func (x *Index[V]) scan(c *Cursor[V], changes Changes, part []registration, t *tally) bool {
	check := uint32(changes[0].key >> 32)
	for _, r := range part {
		if r.check != check {
			continue
		}
		// The sieve costs about as much as judging the change for one view, so it is asked only once there are two.
		if t.met++; t.met == 2 && !c.apart && c.batch.sieves(&changes[0]) {
			clear(c.found)
			c.found = c.found[:0]
			return false
		}
		present, o := x.at(r.owner)
		if present.Load() != uint32(r.owner) {
			t.removed++
			continue
		}
		inside := changes.within(o.bounds())
		if len(inside) == 0 {
			if t.passed++; !c.passes.Draws(PassedLot) {
				continue
			}
		}
		if view, isLive := x.view(r.owner); isLive && len(inside) > 0 {
			c.found = append(c.found, reached[V]{view, inside})
		} else if isLive {
			c.passed = append(c.passed, view)
		}
	}
	return true
}

// Route begins a batch of which no change is set apart, and matches all of it.
func (x *Index[V]) Route(b *Batch, w Watcher[V]) {
	var c Cursor[V]
	x.Begin(b)
	x.Start(&c, b)
	x.Match(&c, w, math.MaxInt)
}

// Sampler draws some of many events, so that those can be counted for each view without writing to any. Its gaps vary, or
// views that take turns would not be drawn alike. The zero Sampler is ready, and always draws the same.
type Sampler struct {
	left   int
	random rand.PCG
}

// Draws reports true for one call in so many, on average.
func (s *Sampler) Draws(every int) bool {
	if s.left == 0 {
		s.left = 1 + int(s.random.Uint64()%uint64(2*every-1))
	}
	s.left--
	return s.left == 0
}
