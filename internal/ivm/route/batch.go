package route

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/levada-sync/levada/internal/ivm/rows"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// Batch is the changes of one tick, with their keys. It is kept for as long as some view is still behind that tick,
// because such a view may yet register keys that the tick would have hit.
type Batch struct {
	Changes  []store.Change
	Snapshot store.Snapshot // after the changes
	Hasher   rows.Hasher

	// Err is the first failed read of the snapshot. The keys are then incomplete.
	Err error

	keys   []changeKey
	serial int   // the keys are those of the templates up to this one,
	later  []int // and of these
	sorted bool  // by key, and no longer by change
}

type changeKey struct {
	key    Key
	point  uint64
	change int32
	ranged bool // its template has an Order, so that point counts
}

func (k changeKey) within(r Range) bool { return !k.ranged || r.Low <= k.point && k.point <= r.High }

// addKeys computes the keys of a batch under some templates. If isRegistered is nil, no children are read.
func (b *Batch) addKeys(byTable map[*row.Table][]*templateUse, keyed *keyedRows, isRegistered func(Key) bool) {
	k := keyer{batch: b, keyed: keyed, isRegistered: isRegistered}
	var table *row.Table
	var templates []*templateUse
	for i := range b.Changes {
		c := &b.Changes[i]
		if c.Table != table {
			table, templates = c.Table, byTable[c.Table]
		}
		for _, t := range templates {
			k.add(t.Template, c, i)
		}
		keyed.forget()
	}
	if b.sorted = false; k.reader != nil {
		b.Err = cmp.Or(b.Err, k.reader.Close())
	}
}

// addLaterKeys computes the keys of a batch under those of a view's templates that were added after it was routed. It
// leaves out the templates of other views, which may look up a table that the batch's snapshot does not have yet.
func (x *Index[V]) addLaterKeys(b *Batch, templates []*Template) {
	if b.serial == x.serial {
		return
	}
	byTable := map[*row.Table][]*templateUse{}
	for _, t := range templates {
		if use := x.templates[t.name]; use.serial > b.serial && !slices.Contains(b.later, use.serial) {
			byTable[t.Table], b.later = append(byTable[t.Table], use), append(b.later, use.serial)
		}
	}
	if len(byTable) > 0 {
		b.addKeys(byTable, &x.keyed, nil)
	}
}

// Recycle takes the memory of a batch that is no longer needed, for the next.
func (x *Index[V]) Recycle(b *Batch) {
	const mostSpare, largest = 16, 1 << 14
	if len(x.spareKeys) < mostSpare && cap(b.keys) > 0 && cap(b.keys) <= largest {
		x.spareKeys, b.keys = append(x.spareKeys, b.keys[:0]), nil
	}
}

// Missed calls hit for each change of a batch, already routed, that has one of a view's keys. They must be sorted.
func (x *Index[V]) Missed(b *Batch, templates []*Template, keys []Key, bounds Range, hit func(change int)) {
	x.addLaterKeys(b, templates)
	if len(b.keys) <= 4*len(keys) {
		for _, k := range b.keys {
			if _, found := slices.BinarySearch(keys, k.key); found && k.within(bounds) {
				hit(int(k.change))
			}
		}
		return
	}
	if !b.sorted {
		slices.SortFunc(b.keys, func(p, q changeKey) int { return cmp.Compare(p.key, q.key) })
		b.sorted = true
	}
	for _, key := range keys {
		i, _ := slices.BinarySearchFunc(b.keys, key, func(k changeKey, key Key) int { return cmp.Compare(k.key, key) })
		for ; i < len(b.keys) && b.keys[i].key == key; i++ {
			if b.keys[i].within(bounds) {
				hit(int(b.keys[i].change))
			}
		}
	}
}

// keyer computes the keys of changes.
type keyer struct {
	batch  *Batch
	reader store.Reader // once a template has needed another row
	buffer []byte
	keyed  *keyedRows

	wordKeys []Key // of the row that is being split by words

	isRegistered func(Key) bool
	children     *childFinder

	// The latest parent row that was looked up. Several templates mostly ask for the same one.
	parentTable *row.Table
	parentKey   []byte
	parent      row.Row
}

// keyedRow remembers the join keys of a row's columns, since most of a table's templates have the same few columns.
type keyedRow struct {
	cells row.Split
	keys  [][]byte // by column; nil until it is asked for
	room  []byte
}

// keyedRows has the latest rows that were keyed: a change's old and new row, and their parents.
type keyedRows struct {
	rows [4]keyedRow
	next int
}

func (ks *keyedRows) appendValues(dst []byte, t *Template, r row.Row) []byte {
	i := 0
	for i < len(ks.rows) && unsafe.SliceData(ks.rows[i].cells.Row) != unsafe.SliceData(r) {
		i++
	}
	if i == len(ks.rows) {
		i, ks.next = ks.next, (ks.next+1)%len(ks.rows)
		k := &ks.rows[i]
		k.cells.Reset(r)
		k.keys, k.room = append(k.keys[:0], make([][]byte, len(t.Table.Columns))...), k.room[:0]
	}
	for _, column := range t.Columns {
		k := &ks.rows[i]
		if start := len(k.room); k.keys[column] == nil {
			k.room = t.Table.Type(column).AppendJoinKey(k.room, k.cells.Cell(column))
			k.keys[column] = k.room[start:]
		}
		dst = append(dst, k.keys[column]...)
	}
	return dst
}

// forget comes between two changes. An old table and its successor can have the very same row, under other types.
func (ks *keyedRows) forget() {
	for i := range ks.rows {
		ks.rows[i].cells.Row = nil
	}
}

// add appends the keys of a change's old and new row.
func (k *keyer) add(t *Template, c *store.Change, number int) {
	b, start := k.batch, len(k.batch.keys)
	b.keys = k.appendKeys(b.keys, t, c.Old.Row, int32(number))
	middle := len(b.keys)
	if b.keys = k.appendKeys(b.keys, t, c.New.Row, int32(number)); slices.Equal(b.keys[start:middle], b.keys[middle:]) {
		b.keys = b.keys[:middle]
	}
}

// A row has a key for each member of what an Inside names, and those are made while all else waits. So a row whose cell is
// beyond these bounds has only the key of the template's columns, which every view of that template registers too.
const longestInside, mostMembers = 16 << 10, 128

// hasPoint reports whether a row is routed by its place in the template's Order. A part of a long value is not looked for.
func (t *Template) hasPoint(r row.Row) bool {
	return t.Order != nil && (t.Order[0].Path == "" || len(r.Cell(t.Order[0].Column)) <= longestInside)
}

func (k *keyer) appendKeys(keys []changeKey, t *Template, r row.Row, change int32) []changeKey {
	if r == nil {
		return keys
	}
	start, hasher := len(keys), k.batch.Hasher
	if t.Parent != nil {
		keys = k.appendKeys(keys, t.Parent, k.parentOf(t, r), change)
	} else if keys = append(keys, changeKey{change: change}); t.hasPoint(r) {
		k.buffer = AppendOrder(k.buffer[:0], t.Table, t.Order, r)
		keys[start].point, keys[start].ranged = Point(k.buffer, 0), true
	}
	k.buffer = k.keyed.appendValues(k.buffer[:0], t, r)
	for i := start; i < len(keys); i++ {
		keys[i].key = t.Key(hasher, k.buffer, keys[i].key)
	}
	if t.Children != nil {
		return k.splitByChildren(keys, t.Children, r)
	}
	if t.Inside == nil {
		return keys
	} else if t.Inside.Words != nil {
		return k.splitByWords(keys, t, r)
	}
	whole, cell := keys[start], r.Cell(t.Inside.Column)
	if len(cell) > longestInside {
		return keys
	}
	keys = keys[:start]
	for rest := t.Table.Type(t.Inside.Column).Members(cell, t.Inside.Path, mostMembers); len(rest) > 0; {
		if len(keys)-start == mostMembers {
			return append(keys[:start], whole)
		}
		var member row.Cell
		member, rest = rest.Next()
		keys = append(keys, whole)
		keys[len(keys)-1].key = t.MemberKey(hasher, member, whole.key)
	}
	return keys
}

// parentOf looks the parent up as it is after the batch. If the batch changed the parent too, that change has its own keys.
func (k *keyer) parentOf(t *Template, child row.Row) row.Row {
	table := t.Parent.Table
	k.buffer = k.buffer[:0]
	for _, column := range table.Key {
		j := t.On[slices.IndexFunc(t.On, func(j query.Join) bool { return j.Parent == column })]
		k.buffer = table.Type(column).AppendSortKey(k.buffer, child.Cell(j.Child), false)
	}
	if table != k.parentTable || !slices.Equal(k.buffer, k.parentKey) {
		found, _ := k.store().Get(table, k.buffer)
		k.parentTable, k.parentKey, k.parent = table, append(k.parentKey[:0], k.buffer...), found.Row
	}
	return k.parent
}

func (k *keyer) store() store.Reader {
	if k.reader == nil {
		k.reader = k.batch.Snapshot.Reader()
	}
	return k.reader
}
