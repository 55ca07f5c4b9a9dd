package route

import (
	"slices"
	"unsafe"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/threshold"
)

// keyer computes the keys of changes.
type keyer struct {
	batch   *Batch
	reader  store.Reader // once a template has needed another row
	buffer  []byte
	keyed   *keyedRows
	changes int  // that it has keyed
	still   bool // the change moves nothing, so its row is not split: each view looks for its own rows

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
		if row.IsComputed(column) {
			dst = t.Table.Type(column).AppendJoinKey(dst, t.Table.Cell(r, column))
			continue
		}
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

// appendChange adds the keys of a change's old and new row.
func (k *keyer) appendChange(keys []changeKey, t *Template, c *store.Change, number int32) []changeKey {
	if !c.Alters(t.keyed) {
		return k.appendKeys(keys, t, c.New.Row, number)
	}
	start := len(keys)
	if t.Parent == nil && !c.Alters(t.values) {
		return k.appendMoved(k.appendKeys(keys, t, c.New.Row, number), start, t, c.Old.Row)
	}
	keys = k.appendKeys(keys, t, c.Old.Row, number)
	middle := len(keys)
	if keys = k.appendKeys(keys, t, c.New.Row, number); slices.Equal(keys[start:middle], keys[middle:]) {
		return keys[:middle]
	}
	return keys
}

// appendMoved repeats the keys from some place on for the old version of their row, which differs only in its point.
func (k *keyer) appendMoved(keys []changeKey, from int, t *Template, old row.Row) []changeKey {
	point, ranged := k.pointOf(t, old)
	for _, key := range keys[from:] {
		if key.point != point || key.ranged != ranged {
			key.point, key.ranged = point, ranged
			keys = append(keys, key)
		}
	}
	return keys
}

// A row has a key for each member of what an Inside names, and those are made while all else waits. So a row whose cell is
// beyond these bounds has only the key of the template's columns, which every view of that template registers too.
var (
	longestInside = threshold.New("bytes in a cell to route by", 16<<10, 3, 12)
	mostMembers   = threshold.New("members to route by", 128, 1, 2)
)

// pointOf returns a row's place in the template's Order, if it is routed by that. A part of a long value is not looked for.
func (k *keyer) pointOf(t *Template, r row.Row) (point uint64, ranged bool) {
	if t.Order == nil || t.Order[0].Path != "" && longestInside.ExceededBy(len(r.Cell(t.Order[0].Column))) {
		return 0, false
	}
	k.buffer = AppendOrder(k.buffer[:0], t.Table, t.Order, r)
	return Point(k.buffer, 0), true
}

func (k *keyer) appendKeys(keys []changeKey, t *Template, r row.Row, change int32) []changeKey {
	if r == nil {
		return keys
	}
	start, hasher := len(keys), k.batch.Hasher
	if t.Parent != nil {
		keys = k.appendKeys(keys, t.Parent, k.parentOf(t, r), change)
	} else {
		point, ranged := k.pointOf(t, r)
		keys = append(keys, changeKey{change: change, point: point, ranged: ranged})
	}
	k.buffer = k.keyed.appendValues(k.buffer[:0], t, r)
	for i := start; i < len(keys); i++ {
		keys[i].key = t.Key(hasher, k.buffer, keys[i].key)
	}
	if t.Children != nil {
		return k.splitByChildren(keys, t.Children, r)
	}
	if t.Inside == nil || k.still || k.isRegistered != nil && !k.isRegistered(keys[start].key) { // each view of a member has this key too
		return keys
	} else if t.Inside.Words != nil {
		return k.splitByWords(keys, t, r)
	}
	whole, cell := keys[start], r.Cell(t.Inside.Column)
	if longestInside.ExceededBy(len(cell)) {
		return keys
	}
	keys = keys[:start]
	for rest := t.Table.Type(t.Inside.Column).Members(cell, t.Inside.Path, mostMembers.Value()); len(rest) > 0; {
		if mostMembers.ExceededBy(len(keys) - start + 1) {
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
