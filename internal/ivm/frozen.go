package ivm

import (
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"github.com/levada-sync/levada/internal/ivm/route"
	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/invariants"
)

// Frozen is the state of a small View that has nothing to do, serialized. Most of a node's views wait minutes for a
// change. Frozen, the windows and entries of one take a quarter of the memory, and hold hardly any pointer for the garbage
// collector to follow. Thawing one takes a microsecond or two, and gives back exactly the View that was frozen.
type Frozen struct {
	block rows.Block // the rows that the view was hydrated with
	state string     // its routes and lists; a row in them is an offset in block, or a place in rest.rows
	rest  *unserialized
}

// unserialized is what a Frozen keeps as it is. Many have none of it.
type unserialized struct {
	rows   []rows.Row
	feeds  []rows.Set
	own    *ownJoins
	driven []drivenSite
	totals []*totals // for each list, if any has them
}

// mostFrozen is the most entries, windows and routes in a view that is frozen. A larger one would take long to thaw, and
// is hit more often.
const mostFrozen = 1024

var freezers = sync.Pool{New: func() any { return new(freezer) }}

// Freeze returns the view's state, unless that is large. If it does, the View may be Reset for another form, and then uses
// its memory again. The view's last run must have succeeded.
func (v *View) Freeze() (Frozen, bool) {
	count := len(v.routes.keys)
	for i := range v.lists {
		count += len(v.lists[i].entries) + len(v.lists[i].windows)
	}
	if count > mostFrozen {
		return Frozen{}, false
	}
	f := freezers.Get().(*freezer)
	defer freezers.Put(f)
	f.out, f.block, f.usesBlock = f.out[:0], v.block, false
	f.routes(&v.routes)
	f.numbers(len(v.lists))
	rest := unserialized{feeds: v.feeds, driven: v.routes.driven}
	for i := range v.lists {
		if f.list(&v.lists[i], v.plan.Lists[i]); v.lists[i].totals != nil {
			rest.totals = append(rest.totals, make([]*totals, i-len(rest.totals))...)
			rest.totals = append(rest.totals, v.lists[i].totals)
		}
	}
	frozen := Frozen{state: string(f.out)}
	if f.usesBlock {
		frozen.block = v.block
	}
	if len(f.others)+len(rest.feeds)+len(rest.driven)+len(rest.totals) > 0 || v.own != nil {
		frozen.rest = &unserialized{slices.Clone(f.others), rest.feeds, v.own, rest.driven, rest.totals}
	}
	clear(f.others)
	f.others, f.block = f.others[:0], nil
	if invariants.Enabled {
		v.checkFrozen(&frozen)
	}
	return frozen, true
}

// Thaw returns the View that was frozen, given the plan, the args and the last Result that it had.
func (f *Frozen) Thaw(plan *Plan, args row.Row, last Result) *View {
	t := thawer{in: unsafe.Slice(unsafe.StringData(f.state), len(f.state)), block: f.block}
	if f.rest != nil {
		t.unserialized = *f.rest
	}
	v := &View{plan: plan, args: args, result: last, block: f.block, feeds: t.feeds, own: t.own}
	t.routes(&v.routes)
	if n := t.number(); n > 0 { // a view that has given up has none
		v.lists = make([]list, n)
	}
	for i := range v.lists {
		if t.list(&v.lists[i], plan.Lists[i]); i < len(t.totals) {
			v.lists[i].totals = t.totals[i]
		}
	}
	return v
}

// freezer writes a view's state as varints, and thawer reads it back. Their methods come in pairs.
type freezer struct {
	out       []byte
	block     rows.Block
	usesBlock bool
	others    []rows.Row
}

type thawer struct {
	in    []byte
	block rows.Block
	unserialized
}

func (f *freezer) numbers(numbers ...int) {
	for _, n := range numbers {
		f.out = binary.AppendUvarint(f.out, uint64(n))
	}
}

func (t *thawer) number() int {
	n, size := binary.Uvarint(t.in)
	t.in = t.in[size:]
	return int(n)
}

func (f *freezer) word(w uint64) { f.out = binary.LittleEndian.AppendUint64(f.out, w) }

func (t *thawer) word() uint64 {
	w := binary.LittleEndian.Uint64(t.in)
	t.in = t.in[8:]
	return w
}

// withFlag appends one bit to a number, and flagOf takes it off again.
func withFlag(n int, set bool) int {
	if set {
		return n<<1 | 1
	}
	return n << 1
}

func flagOf(n int) (int, bool) { return n >> 1, n&1 != 0 }

// name returns a number for a row, which is 0 for nil.
func (f *freezer) name(r rows.Row) int {
	if offset, ok := f.block.Offset(r); ok {
		f.usesBlock = true
		return withFlag(offset, true)
	} else if r.IsZero() {
		return 0
	}
	f.others = append(f.others, r)
	return withFlag(len(f.others), false)
}

func (t *thawer) named(name int) rows.Row {
	if n, inBlock := flagOf(name); inBlock {
		return t.block.Row(n)
	} else if n > 0 {
		return t.rows[n-1]
	}
	return rows.Row{}
}

func (f *freezer) routes(s *routeState) {
	flags := withFlag(int(s.narrowedAt), s.drivers)
	f.numbers(int(s.registered), int(s.windows), int(s.firstKeys), int(s.wasted), int(s.axis), flags, len(s.keys))
	f.numbers(int(s.bounds.Low), int(^s.bounds.High)) // both are 0 for route.Everything
	for _, key := range s.keys {
		f.word(uint64(key))
	}
}

func (t *thawer) routes(s *routeState) {
	s.registered, s.windows, s.firstKeys, s.wasted = int32(t.number()), int32(t.number()), int32(t.number()), int32(t.number())
	s.axis = uint8(t.number())
	flags := t.number()
	flags, s.drivers = flagOf(flags)
	s.narrowedAt = int32(flags)
	s.keys, s.driven = make([]route.Key, t.number()), t.driven
	s.bounds = route.Range{Low: uint64(t.number()), High: ^uint64(t.number())}
	for i := range s.keys {
		s.keys[i] = route.Key(t.word())
	}
}

func (f *freezer) list(l *list, n *Node) {
	f.numbers(int(l.nextID), int(l.fillWork), len(l.windows), len(l.entries))
	for _, w := range l.windows {
		f.out = binary.LittleEndian.AppendUint32(f.out, w.hash)
		f.numbers(f.name(w.parent), int(w.id), withFlag(int(w.parents), w.complete))
	}
	window := uint32(0)
	for i, e := range l.entries {
		f.numbers(withFlag(withFlag(f.name(e.row), e.passes), e.shown), int(e.window-window))
		if window = e.window; n.hasEvidence {
			f.numbers(len(l.evidence[i]))
			for _, r := range l.evidence[i] {
				f.numbers(f.name(r))
			}
		}
	}
}

func (t *thawer) list(l *list, n *Node) {
	l.nextID, l.fillWork = uint32(t.number()), int32(t.number())
	l.windows = make([]window, t.number())
	l.entries = make([]entry, t.number())
	for i := range l.windows {
		w := &l.windows[i]
		w.hash, t.in = binary.LittleEndian.Uint32(t.in), t.in[4:]
		w.parent, w.id = t.named(t.number()), uint32(t.number())
		parents, complete := flagOf(t.number())
		w.parents, w.complete = int32(parents), complete
	}
	if n.hasEvidence {
		l.evidence = make([][]rows.Row, len(l.entries))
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
		l.evidence[i] = make([]rows.Row, t.number())
		for j := range l.evidence[i] {
			l.evidence[i][j] = t.named(t.number())
		}
	}
}
