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
	made   table           // the rows that they have in their place, and those that they have added
	isMade map[*byte]bool  // the same
	keys   map[string]bool // of both, and of their pieces
}

// overlays has one for each table that some leading edits of the undo list have changed.
type overlays struct {
	byTable map[uint32]*overlay
	edits   int
}

// withoutPending returns a replica of the confirmed rows, for answering queries until the next change.
func (r *Replica) withoutPending() *Replica {
	if r.beneath != nil {
		return r
	}
	if r.confirmed == nil {
		if r.overlays.byTable == nil {
			r.overlays.byTable = map[uint32]*overlay{}
		}
		for ; r.overlays.edits < len(r.undo); r.overlays.edits++ {
			r.overlay(r.undo[r.overlays.edits])
		}
		r.confirmed = &Replica{
			schema: r.schema, whole: r.whole, tables: r.tables, beneath: r.overlays.byTable,
			CompleteQueries: r.CompleteQueries, Indexed: r.Indexed,
		}
	}
	return r.confirmed
}

// overlay takes in an edit. The table may have had later ones already.
func (r *Replica) overlay(e edit) {
	o, t, whole, key := r.overlays.byTable[e.table], &r.tables[e.table], r.whole.Tables[e.table], e.key
	if o == nil {
		o = &overlay{keys: map[string]bool{}, isMade: map[*byte]bool{}}
		r.overlays.byTable[e.table] = o
	}
	if whole.Families() != 0 {
		key = key[:len(key)-familyCellSize]
	}
	if !o.keys[e.key] { // the first edit has the confirmed piece, and the table has those that no edit has changed
		for family := range whole.Families().Each() {
			if piece := pieceKey(key, family); !o.keys[key] {
				store(&o.rows, piece, t.rows[piece])
			}
		}
		o.keys[key], o.keys[e.key] = true, true
		was, now := row.Row(nil), e.old
		if store(&o.rows, e.key, e.old); whole.Families() != 0 {
			was, now = o.join(whole, key)
		}
		o.reindex(whole, was, now)
	}
	was, now := o.made.rows[key], t.visible(whole)[key]
	if was != nil {
		delete(o.isMade, &was[0])
	}
	if now != nil {
		o.isMade[&now[0]] = true
	}
	store(&o.made.rows, key, now)
	o.made.joined = o.made.rows
	o.made.reindex(whole, was, now)
}

// get returns the row that queries read under a key, or nil.
func (r *Replica) get(t *row.Table, key []byte) row.Row {
	if o := r.beneath[t.ID]; o != nil && o.keys[string(key)] {
		return o.visible(t)[string(key)]
	}
	return r.tables[t.ID].visible(t)[string(key)]
}

// group returns the rows that have some values in some columns, in no order. The key is as appendGroupKey makes it.
func (r *Replica) group(t *row.Table, columns []int, key []byte) []row.Row {
	rows, o := r.tables[t.ID].groups(t, columns)[string(key)], r.beneath[t.ID]
	if o == nil {
		return rows
	}
	return append(slices.DeleteFunc(slices.Clone(rows), o.hides), o.groups(t, columns)[string(key)]...)
}

// hides reports whether a row of the table is one that the pending writes have made. The overlay may be nil.
func (o *overlay) hides(data row.Row) bool { return o != nil && o.isMade[&data[0]] }
