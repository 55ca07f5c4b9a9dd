package ivm

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/ivm/routing"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// Frozen is the state of a small View that has nothing to do, serialized. Most of a node's views wait minutes for a
// change. Frozen, the windows and entries of one take a tenth of the memory, outside Go's heap. Thawing one takes about a
// microsecond, and gives back exactly the View that was frozen. It has the view's references, until it is thawed or released.
type Frozen struct {
	// The bundle's sets are the result's and then the feeds. Its data is the routes and the lists, in which a row is a place
	// among the result's rows and then the bundle's. It is zero for a view that has given up.
	bundle rows.Bundle
	Mark   uint32 // is for the owner's use, and takes no room
	rest   *unserialized
}

// unserialized is what a Frozen keeps as it is. Most have none of it.
type unserialized struct {
	own    *ownJoins
	driven []routing.DrivenSite
	totals []*totals // for each list, if any has them
}

// mostFrozen is the most entries, windows, groups and routes in a view that is frozen. A larger one would take a good part
// of a slice to freeze, and is hit more often.
var mostFrozen = threshold.New("places in a view", 4096, 8, 30)

// freezer writes a view's state as varints, and thawer reads it back. Their methods come in pairs.
type freezer struct {
	out      []byte
	sets     []rows.Set
	sent     rows.Directory // of the result
	retained *retained
	unsent   int        // how many other rows have been named
	thawed   []rows.Row // room for a thawer
}

type thawer struct {
	in   []byte
	at   int
	rows []rows.Row // the result's, and then the bundle's
	unserialized
}

var freezers = sync.Pool{New: func() any { return new(freezer) }}

// MayFreeze reports whether the view is small enough.
func (v *View) MayFreeze() bool {
	return !mostFrozen.ExceededBy(len(v.routes.Keys)+v.Places()) && v.result.Rows.Len() <= 2*mostFrozen.Value()
}

// Freeze returns the view's state, unless that is large. If it does, the View is closed. The view's last
// run must have succeeded.
func (v *View) Freeze() (Frozen, bool) {
	if v.lists == nil {
		return Frozen{}, true
	} else if !v.MayFreeze() {
		return Frozen{}, false
	}
	f := freezers.Get().(*freezer)
	defer freezers.Put(f)
	kept := len(v.retained.rows)
	f.out, f.retained, f.unsent = f.out[:0], &v.retained, 0
	f.sent.Reset(v.result.Rows)
	f.sets = append(append(append(f.sets[:0], v.result.Rows, v.result.Mentions), v.result.Exports...), v.feeds...)
	f.word(0) // the bytes that it retains
	f.routes(&v.routes)
	rest := unserialized{own: v.own, driven: v.routes.Driven}
	for i := range v.lists {
		v.lists[i].ranks, v.lists[i].rankBytes = nil, 0
		if f.list(&v.lists[i], v.plan.Lists[i]); v.lists[i].totals != nil {
			rest.totals = append(rest.totals, make([]*totals, i-len(rest.totals))...)
			rest.totals = append(rest.totals, v.lists[i].totals)
		}
	}
	for _, t := range rest.totals {
		t.eachRow(func(r *rows.Row) { f.name(r) })
	}
	v.retained.keepNoted(kept)
	binary.LittleEndian.PutUint64(f.out, uint64(v.retained.bytes))
	f.retained = nil
	frozen := Frozen{bundle: v.retained.table.NewBundle(f.sets, v.retained.rows, f.out)}
	if len(rest.driven)+len(rest.totals) > 0 || v.own != nil {
		frozen.rest = new(rest)
	}
	if invariants.Enabled {
		v.checkFrozen(&frozen)
	}
	v.recycle()
	return frozen, true
}

// Release lets go of the view's rows, in constant time. It does nothing to the zero Frozen.
func (f *Frozen) Release() {
	f.bundle.Release()
	*f = Frozen{}
}

// Thaw returns the View that was frozen, given the plan, the args and the last Result that it had. It leaves the Frozen zero.
func (f *Frozen) Thaw(plan *Plan, args row.Row, last Result) *View {
	f.bundle.Prefetch()
	last.Rows.Prefetch()
	v := plan.Open(args)
	if f.bundle == (rows.Bundle{}) {
		v.GiveUp()
		return v
	}
	f.read(v, last)
	f.bundle.Unwrap()
	*f = Frozen{}
	return v
}

// sets returns the result's rows, mentions and exports, and the feeds.
func (f *Frozen) sets(plan *Plan) (result, feeds []rows.Set) {
	all, _, _ := f.bundle.Contents()
	return all[:2+plan.exports], all[2+plan.exports:]
}

func (f *Frozen) addRetainedBytes(more int) {
	_, _, data := f.bundle.Contents()
	binary.LittleEndian.PutUint64(data, binary.LittleEndian.Uint64(data)+uint64(more))
}

func (f *Frozen) read(v *View, last Result) {
	_, unsent, data := f.bundle.Contents()
	result, feeds := f.sets(v.plan)
	if v.result = last; result[0] != last.Rows || result[1] != last.Mentions || !slices.Equal(result[2:], last.Exports) {
		panic("ivm: a view is thawed with another result than its last")
	}
	scratch := freezers.Get().(*freezer)
	defer freezers.Put(scratch)
	scratch.thawed = append(last.Rows.AppendRows(scratch.thawed[:0]), unsent...)
	t := thawer{in: data, rows: scratch.thawed}
	if f.rest != nil {
		t.unserialized = *f.rest
	}
	bytes := int(t.word())
	t.routes(&v.routes)
	v.feeds, v.own = slices.Concat(feeds), t.own
	v.lists = slices.Grow(v.lists, len(v.plan.Lists))[:len(v.plan.Lists)]
	for i := range v.lists {
		if t.list(&v.lists[i], v.plan.Lists[i]); i < len(t.totals) {
			v.lists[i].totals = t.totals[i]
		}
	}
	v.retained = retained{f.bundle.Table(), append(v.retained.rows, unsent...), bytes, bytes}
}

func (f *freezer) numbers(numbers ...int) {
	for _, n := range numbers {
		f.out = binary.AppendUvarint(f.out, uint64(n))
	}
}

func (t *thawer) number() (n int) {
	for shift := 0; ; shift += 7 {
		b := t.in[t.at]
		if n, t.at = n|int(b&0x7f)<<(shift%64), t.at+1; b < 0x80 {
			return n
		}
	}
}

func (f *freezer) word(w uint64) { f.out = binary.LittleEndian.AppendUint64(f.out, w) }

func (t *thawer) word() uint64 {
	t.at += 8
	return binary.LittleEndian.Uint64(t.in[t.at-8:])
}

// withFlag appends one bit to a number, and flagOf takes it off again.
func withFlag(n int, set bool) int {
	if set {
		return n<<1 | 1
	}
	return n << 1
}

func flagOf(n int) (int, bool) { return n >> 1, n&1 != 0 }

// name returns a number for a row of an operator, which is 0 for none.
func (f *freezer) name(r *rows.Row) int {
	number, sent := f.sent.Find(r.Key)
	if sent == *r || !f.retained.note(r, sent) {
		return number
	}
	f.unsent++
	return f.sent.Len() + f.unsent
}

func (t *thawer) named(name int) rows.Row {
	if name == 0 {
		return rows.Row{}
	}
	return t.rows[name-1]
}

func (f *freezer) routes(s *routing.State) {
	numbers := s.Numbers()
	f.numbers(numbers[:]...)
	f.numbers(len(s.Keys))
	for _, key := range s.Keys {
		f.word(uint64(key))
	}
}

func (t *thawer) routes(s *routing.State) {
	var numbers routing.Numbers
	for i := range numbers {
		numbers[i] = t.number()
	}
	s.SetNumbers(&numbers)
	s.Keys, s.Driven = openGap(s.Keys, 0, t.number()), t.driven
	for i := range s.Keys {
		s.Keys[i] = route.Key(t.word())
	}
}

func (f *freezer) list(l *list, n *Node) {
	f.numbers(int(l.nextID), int(l.fillWork), len(l.windows), len(l.entries))
	for i := range l.windows {
		w := &l.windows[i]
		f.out = binary.LittleEndian.AppendUint32(f.out, w.hash)
		f.numbers(f.name(&w.parent), int(w.id), withFlag(int(w.parents), w.complete))
		if n.earns {
			f.numbers(int(w.earned))
		}
	}
	if n.hasEvidence {
		count := 0
		for _, evidence := range l.evidence {
			count += len(evidence)
		}
		f.numbers(count)
	}
	window := uint32(0)
	for i := range l.entries {
		e := &l.entries[i]
		f.numbers(withFlag(withFlag(f.name(&e.row), e.passes), e.shown), int(e.window-window))
		if window = e.window; n.hasEvidence {
			f.numbers(len(l.evidence[i]))
			for j := range l.evidence[i] {
				f.numbers(f.name(&l.evidence[i][j]))
			}
		}
	}
}

func (t *thawer) list(l *list, n *Node) {
	l.nextID, l.fillWork = uint32(t.number()), int32(t.number())
	l.windows = openGap(l.windows, 0, t.number())
	l.entries = openGap(l.entries, 0, t.number())
	for i := range l.windows {
		w := &l.windows[i]
		w.dirty = false
		w.hash, t.at = binary.LittleEndian.Uint32(t.in[t.at:]), t.at+4
		w.parent, w.id = t.named(t.number()), uint32(t.number())
		parents, complete := flagOf(t.number())
		if w.parents, w.complete, w.earned = int32(parents), complete, 0; n.earns {
			w.earned = uint16(t.number())
		}
	}
	var evidence []rows.Row // of all the entries
	if n.hasEvidence {
		l.evidence, evidence = openGap(l.evidence, 0, len(l.entries)), make([]rows.Row, t.number())
	}
	window := uint32(0)
	for i := range l.entries {
		e, name := &l.entries[i], t.number()
		name, e.shown = flagOf(name)
		name, e.passes = flagOf(name)
		window += uint32(t.number())
		if e.row, e.window = t.named(name), window; !n.hasEvidence {
			continue
		}
		count := t.number()
		l.evidence[i], evidence = evidence[:count:count], evidence[count:]
		for j := range l.evidence[i] {
			l.evidence[i][j] = t.named(t.number())
		}
	}
}
