package replica

import (
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// The rows without the pending writes are a view of those with them. It shares their tables and indexes, and has for itself only
// the rows that those writes have changed. So it costs as much as they do, however large the tables are.

// overlay is how a table differs without the pending writes.
type overlay struct {
	table                  // the rows that they have replaced or deleted
	keys   map[string]bool // of those, and of the rows that they have added
	made   table           // the rows that they have in their place
	isMade map[*byte]bool
}

// withoutPending returns a replica of the confirmed rows, for answering queries until the next change.
func (r *Replica) withoutPending() *Replica {
	if r.overlays != nil {
		return r
	}
	if r.confirmed == nil {
		r.confirmed = &Replica{schema: r.schema, whole: r.whole, tables: r.tables, CompleteQueries: r.CompleteQueries, overlays: r.overlay()}
	}
	return r.confirmed
}

func (r *Replica) overlay() map[uint32]*overlay {
	all := map[uint32]*overlay{}
	for _, e := range slices.Backward(r.undo) {
		o, whole, key := all[e.table], r.whole.Tables[e.table], e.key
		if o == nil {
			o = &overlay{keys: map[string]bool{}, isMade: map[*byte]bool{}}
			all[e.table] = o
		}
		if whole.Families() != 0 {
			key = key[:len(key)-familyCellSize]
		}
		if !o.keys[key] {
			o.keys[key] = true
			if shown := r.tables[e.table].visible(whole)[key]; shown != nil {
				o.isMade[&shown[0]] = true
				store(&o.made.rows, key, shown)
				o.made.joined = o.made.rows
			}
			for family := range whole.Families().Each() {
				store(&o.rows, pieceKey(key, family), r.tables[e.table].rows[pieceKey(key, family)])
			}
		}
		if store(&o.rows, e.key, e.old); whole.Families() != 0 {
			o.join(whole, key)
		}
	}
	return all
}

// get returns the row that queries read under a key, or nil.
func (r *Replica) get(t *row.Table, key []byte) row.Row {
	if o := r.overlays[t.ID]; o != nil && o.keys[string(key)] {
		return o.visible(t)[string(key)]
	}
	return r.tables[t.ID].visible(t)[string(key)]
}

// group returns the rows that have some values in some columns, in no order. The key is as appendGroupKey makes it.
func (r *Replica) group(t *row.Table, columns []int, key []byte) []row.Row {
	rows, o := r.tables[t.ID].groups(t, columns)[string(key)], r.overlays[t.ID]
	if o == nil {
		return rows
	}
	return append(slices.DeleteFunc(slices.Clone(rows), o.hides), o.groups(t, columns)[string(key)]...)
}

// hides reports whether a row of the table is one that the pending writes have made. The overlay may be nil.
func (o *overlay) hides(data row.Row) bool { return o != nil && o.isMade[&data[0]] }
