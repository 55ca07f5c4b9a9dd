package route

import (
	"slices"
	"unsafe"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// Owner identifies one view's registration in an Index. The zero Owner is none.
//
// The low 24 bits are a slot, and the rest count the uses of that slot. Removing an owner only ends its use of the slot,
// so it takes constant time. Its keys are cleared out later, when a bucket is full or a change meets many of them.
type Owner uint32

const slotBits = 24

func (o Owner) slot() uint32 { return uint32(o) & (1<<slotBits - 1) }

// Index maps keys to the views, of type V, that have registered them.
type Index[V any] struct {
	buckets [][]registration // by the low bits of a key; their number is fixed, so nothing is ever rehashed
	uses    []uint8          // for each slot, the top bits of its present owner; apart, so that it stays in cache
	owners  []owner[V]       // by slot
	free    []uint32         // slots, the longest unused first

	templates map[string]*templateUse
	byTable   map[*row.Table][]*templateUse
	keyed     keyedRows
	spareKeys [][]changeKey
	serial    int // counts the templates that were ever added
}

type registration struct {
	check uint32 // the high bits of the key
	owner Owner
}

type owner[V any] struct {
	bounds Range
	view   V
	passed uint32 // changes that had one of its keys but were outside its range
	used   bool
}

type templateUse struct {
	*Template
	plans  int
	serial int
}

// maxTemplates bounds the templates of one table, because each costs a lookup for every change of that table.
const maxTemplates = 96

// NewIndex returns an empty index with the given number of buckets, which must be a power of two.
func NewIndex[V any](buckets int) *Index[V] {
	return &Index[V]{
		buckets: make([][]registration, buckets), uses: make([]uint8, 1), owners: make([]owner[V], 1),
		templates: map[string]*templateUse{}, byTable: map[*row.Table][]*templateUse{},
	}
}

// AddTemplates has changes looked up under a plan's templates. It adds none, and reports false, if one of their tables
// has too many already.
func (x *Index[V]) AddTemplates(templates []*Template) bool {
	for i, t := range templates {
		use := x.templates[t.name]
		if use == nil && len(x.byTable[t.Table]) >= maxTemplates {
			x.RemoveTemplates(templates[:i])
			return false
		}
		if use == nil {
			x.serial++
			use = &templateUse{Template: t, serial: x.serial}
			x.templates[t.name], x.byTable[t.Table] = use, append(x.byTable[t.Table], use)
		}
		use.plans++
	}
	return true
}

// RemoveTemplates undoes AddTemplates.
func (x *Index[V]) RemoveTemplates(templates []*Template) {
	for _, t := range templates {
		use := x.templates[t.name]
		if use.plans--; use.plans > 0 {
			continue
		}
		delete(x.templates, t.name)
		x.byTable[t.Table] = slices.DeleteFunc(x.byTable[t.Table], func(other *templateUse) bool { return other == use })
		if len(x.byTable[t.Table]) == 0 {
			delete(x.byTable, t.Table)
		}
	}
}

// NewOwner registers a view, with no keys yet and the range Everything.
func (x *Index[V]) NewOwner(view V) Owner {
	// A slot rests while many others are free. That makes it rare for its count of uses to come round while keys of an
	// earlier owner remain, which would only tell a view of a change in vain.
	slot := uint32(len(x.owners))
	if len(x.free) > len(x.owners)/8 {
		slot, x.free = x.free[0], x.free[1:]
	} else {
		x.uses, x.owners = append(x.uses, 0), append(x.owners, owner[V]{})
	}
	x.owners[slot] = owner[V]{bounds: Everything, view: view, used: true}
	return Owner(uint32(x.uses[slot])<<slotBits | slot)
}

// RemoveOwner ends a registration, with all its keys.
func (x *Index[V]) RemoveOwner(o Owner) {
	x.uses[o.slot()]++
	x.owners[o.slot()], x.free = owner[V]{}, append(x.free, o.slot())
}

// Owners returns the number of registrations.
func (x *Index[V]) Owners() int { return len(x.owners) - 1 - len(x.free) }

func (x *Index[V]) isLive(o Owner) bool { return x.uses[o.slot()] == uint8(o>>slotBits) }

// SetRange says which points concern a view, under the templates that have an Order.
func (x *Index[V]) SetRange(o Owner, bounds Range) { x.owners[o.slot()].bounds = bounds }

// Add registers keys. A key that is registered twice only takes more room.
func (x *Index[V]) Add(o Owner, keys []Key) {
	for _, key := range keys {
		bucket := &x.buckets[int(key)&(len(x.buckets)-1)]
		if len(*bucket) == cap(*bucket) {
			x.makeRoom(bucket)
		}
		*bucket = append(*bucket, registration{uint32(key >> 32), o})
	}
}

// makeRoom clears out removed owners, and leaves a quarter free so that the cost of this is spread over many additions.
func (x *Index[V]) makeRoom(bucket *[]registration) {
	live := slices.DeleteFunc(*bucket, func(r registration) bool { return !x.isLive(r.owner) })
	if want := len(live) + len(live)/4 + 4; cap(live) < want-len(live)/8 || cap(live) > 3*want {
		live = append(slices.Grow([]registration(nil), want), live...)
	}
	*bucket = live
}

func (x *Index[V]) isRegistered(key Key) bool {
	return slices.ContainsFunc(x.buckets[int(key)&(len(x.buckets)-1)], func(r registration) bool {
		return r.check == uint32(key>>32) && x.isLive(r.owner)
	})
}

// Watcher receives what an Index finds.
type Watcher[V any] interface {
	// Hit says that a view has the key of a change. It may be called more than once for one change.
	Hit(view V, change int)
	// Passed says that another PassedLot changes had a key of the view, but were outside its range.
	Passed(view V)
}

// PassedLot is how many changes outside a view's range are reported at once.
const PassedLot = 1024

// Route tells the watcher of every view that has a key of one of a batch's changes, in the order of the changes.
// The watcher may remove owners meanwhile, but must not add keys.
func (x *Index[V]) Route(b *Batch, w Watcher[V]) {
	if last := len(x.spareKeys) - 1; last >= 0 {
		b.keys, x.spareKeys[last], x.spareKeys = x.spareKeys[last], nil, x.spareKeys[:last]
	}
	b.serial = x.serial
	b.addKeys(x.byTable, &x.keyed, x.isRegistered)
	bucketOf := func(i int) *[]registration { return &x.buckets[int(b.keys[i].key)&(len(x.buckets)-1)] }
	for i, k := range b.keys {
		const ahead = 4 // The index is far larger than the processor's cache, so later buckets are fetched meanwhile.
		if i+2*ahead < len(b.keys) {
			mapped.Prefetch(bucketOf(i+2*ahead), 1)
			mapped.Prefetch(unsafe.SliceData(*bucketOf(i + ahead)), 2)
		}
		bucket, removed := bucketOf(i), 0
		for _, r := range *bucket {
			if r.check != uint32(k.key>>32) {
				continue
			}
			switch o := &x.owners[r.owner.slot()]; {
			case !x.isLive(r.owner) || !o.used:
				removed++
			case k.within(o.bounds):
				w.Hit(o.view, int(k.change))
			default:
				if o.passed++; o.passed%PassedLot == 0 {
					w.Passed(o.view)
				}
			}
		}
		if removed > len(*bucket)/4 {
			x.makeRoom(bucket) // or every later change would pass over them, and nobody would pay for that
		}
	}
}
