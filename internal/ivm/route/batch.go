package route

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Batch is the changes of one tick, with their keys. It is kept for as long as some view is still behind that tick,
// because such a view may yet register keys that the tick would have hit.
type Batch struct {
	Changes  []store.Change
	Snapshot store.Snapshot // after the changes
	Hasher   rows.Hasher
	// Apart has the tables whose changes are so many that they are matched in ranges. Their keys are not kept.
	Apart []*row.Table

	templates map[*row.Table][]*templateUse // as they were when it was begun
	edits     int64                         // of the index's templates, by then
	failure   atomic.Pointer[error]
	altered   alteredJoins

	mu     sync.Mutex // guards the rest
	made   bool
	keys   []changeKey    // under those templates, in the order of the changes; never changed once they are made
	later  []*templateUse // the templates that views have since asked Missed about
	sorted []changeKey    // by key: the keys under all of those, once that has been worth making
}

type changeKey struct {
	key      Key
	point    uint64
	change   int32
	template uint8 // its place among those of the change's table
	ranged   bool  // its template has an Order, so that point counts
	still    bool  // as Changes.MoveNothing says
}

func (k changeKey) within(r Range) bool { return !k.ranged || r.Low <= k.point && k.point <= r.High }

// Err returns the first failed read of the snapshot. The keys are then incomplete.
func (b *Batch) Err() error {
	if err := b.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// IsApart reports whether a change is in one of the tables that are set apart.
func (b *Batch) IsApart(change int) bool { return slices.Contains(b.Apart, b.Changes[change].Table) }

// Templates returns how many keys a row of a table has, if none is split.
func (b *Batch) Templates(t *row.Table) int { return len(b.templates[t]) }

// Splits reports whether a row of a table has a key for each of its words or members, and so may have dozens.
func (b *Batch) Splits(t *row.Table) bool {
	return slices.ContainsFunc(b.templates[t], func(u *templateUse) bool { return u.Inside != nil })
}

// Reads reports whether the keys of a table's rows depend on their parents or children, which are read from the copy.
func (b *Batch) Reads(t *row.Table) bool {
	return slices.ContainsFunc(b.templates[t], func(u *templateUse) bool { return u.Parent != nil || u.Children != nil })
}

func (b *Batch) sieves(k *changeKey) bool {
	c := &b.Changes[k.change]
	return b.templates[c.Table][k.template].sieves(c)
}

var spareKeys = sync.Pool{New: func() any { return new([]changeKey) }}

// Recycle takes the memory of keys that are no longer needed, for the next.
func (b *Batch) Recycle() {
	const largest = 1 << 14
	if keys := b.keys[:0]; cap(keys) > 0 && cap(keys) <= largest {
		spareKeys.Put(&keys)
	}
	b.keys = nil
}

// makeKeys is done by whoever needs them first.
func (b *Batch) makeKeys(isRegistered func(Key) bool) {
	if !b.made {
		all := selection{to: len(b.Changes), templates: b.templates}
		b.keys, b.made = b.appendKeys(*spareKeys.Get().(*[]changeKey), all, isRegistered), true
	}
}

// selection is some of a batch's changes, and the templates to make their keys by.
type selection struct {
	from, to  int
	apart     []*row.Table // if nil, those that are not set apart
	templates map[*row.Table][]*templateUse
	exact     []bool // by change: it is not to be taken for one that moves nothing; nil if none is
}

func (s *selection) has(b *Batch, change int) bool {
	return s.apart == nil && !b.IsApart(change) || slices.Contains(s.apart, b.Changes[change].Table)
}

var spareKeyed = sync.Pool{New: func() any { return new(keyedRows) }}

// appendKeys computes keys. If isRegistered is nil, no children are read.
func (b *Batch) appendKeys(keys []changeKey, of selection, isRegistered func(Key) bool) []changeKey {
	const ahead, mostLines = 2, 24
	k := keyer{batch: b, keyed: spareKeyed.Get().(*keyedRows), isRegistered: isRegistered}
	var table *row.Table
	var templates []*templateUse
	for i := of.from; i < of.to; i++ {
		c := &b.Changes[i]
		if c.Table != table {
			if table, templates = c.Table, of.templates[c.Table]; !of.has(b, i) {
				templates = nil
			}
		}
		if of.apart != nil && len(templates) > 0 && i+ahead < of.to {
			b.Changes[i+ahead].Prefetch(mostLines)
		}
		for place, t := range templates {
			if of.apart != nil && t.sieves(c) { // these keys are not kept, so no later plan can miss them
				continue
			}
			start := len(keys)
			k.still = of.exact != nil && !of.exact[i] && t.movesNothing(c)
			keys = k.appendChange(keys, t.Template, c, int32(i))
			for ; start < len(keys); start++ {
				keys[start].template, keys[start].still = uint8(place), k.still
			}
		}
		if len(templates) > 0 {
			k.changes++
			k.keyed.forget()
		}
	}
	if spareKeyed.Put(k.keyed); k.reader != nil {
		if err := k.reader.Close(); err != nil {
			b.failure.CompareAndSwap(nil, &err)
		}
	}
	return keys
}

// addLaterKeys computes the keys under those of a view's templates that were added after the batch was begun. It leaves
// out the templates of other views, which may look up a table that the batch's snapshot does not have yet.
func (b *Batch) addLaterKeys(templates []*Template) {
	var byTable map[*row.Table][]*templateUse
	for _, t := range templates {
		if placeOf(b.templates[t.Table], t) >= 0 || placeOf(b.later, t) >= 0 {
			continue
		} else if byTable == nil {
			byTable = map[*row.Table][]*templateUse{}
		}
		use := &templateUse{Template: t}
		byTable[t.Table], b.later = append(byTable[t.Table], use), append(b.later, use)
	}
	if byTable != nil {
		b.sortWith(b.appendKeys(nil, selection{to: len(b.Changes), templates: byTable}, nil))
	}
}

func (b *Batch) sortWith(more []changeKey) {
	if b.sorted == nil {
		b.sorted = b.keys
	}
	b.sorted = slices.Concat(b.sorted, more)
	slices.SortFunc(b.sorted, func(p, q changeKey) int { return cmp.Compare(p.key, q.key) })
}

// Missed calls hit for each change of a batch that has one of a view's keys, unless it is set apart. The keys must be
// sorted, the templates must have been added, and the batch must have been begun.
func (x *Index[V]) Missed(b *Batch, templates []*Template, keys []Key, bounds Range, hit func(change int)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.makeKeys(x.isRegistered)
	if b.edits != x.edits.Load() {
		b.addLaterKeys(templates)
	}
	if b.sorted == nil && len(b.keys) > 4*len(keys) {
		b.sortWith(nil)
	}
	all := b.keys
	if b.sorted != nil {
		all = b.sorted
	}
	if len(all) <= 4*len(keys) {
		for _, k := range all {
			if _, found := slices.BinarySearch(keys, k.key); found && k.within(bounds) {
				hit(int(k.change))
			}
		}
		return
	}
	for _, key := range keys {
		i, _ := slices.BinarySearchFunc(all, key, func(k changeKey, key Key) int { return cmp.Compare(k.key, key) })
		for ; i < len(all) && all[i].key == key; i++ {
			if all[i].within(bounds) {
				hit(int(all[i].change))
			}
		}
	}
}
