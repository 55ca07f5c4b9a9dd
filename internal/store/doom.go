package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
)

// doom is the rows of the copy that a stage replaces or deletes. It knows each by where it lies, so that the commit need not
// search for any. It changes nothing in the copy until then.
//
// Its invariant is that each doomed row is in a layer of base. When a flush or a merge has moved some, follow finds them
// again.
type doom struct {
	base      *snapshot // keeps its layers mapped. It may be read only while the snapshot given to follow is held.
	rows      map[layer]doomedRows
	truncated []*row.Table // all their rows are doomed
	searches  run.DeleteBatch
	key       []byte
	err       error // of take
}

// doomedRows is those of one layer.
type doomedRows interface {
	Rows(yield func(ref uint64) bool)
	Alive() bool
	Kill(tick uint64)
	Close()
}

// doomedInMemory is those of a memtable.
type doomedInMemory struct {
	table *memtable.Table
	refs  map[uint64]struct{}
}

func (d doomedInMemory) Rows(yield func(uint64) bool) { maps.Keys(d.refs)(yield) }
func (d doomedInMemory) Close()                       {}

func (d doomedInMemory) Alive() bool {
	for ref := range d.refs {
		if !d.table.Alive(ref) {
			return false
		}
	}
	return true
}

func (d doomedInMemory) Kill(tick uint64) {
	for ref := range d.refs {
		d.table.Kill(ref, tick)
	}
}

// take dooms the row with a primary sort key, and returns it. There is no row if it was doomed before.
func (d *doom) take(t *row.Table, key []byte) Stored {
	if slices.Contains(d.truncated, t) {
		return Stored{}
	}
	layers, hash := &d.base.layout.tables[t.ID], filter.Of(key)
	for _, l := range slices.Backward(layers.all) {
		ref, found, added := d.add(l, key, hash)
		if added {
			cells, version := l.Row(ref)
			if layers.direct != t {
				cells = t.From(tableOf(l)).Row(cells)
			}
			return Stored{cells, version}
		} else if found {
			break
		}
	}
	return Stored{}
}

func (d *doom) add(l layer, key []byte, hash filter.Hash) (ref uint64, found, added bool) {
	r, isRun := l.(*run.Run)
	if !isRun {
		if ref, found = l.Find(key, hash, d.base.tick); !found {
			return 0, false, false
		}
		if d.rows[l] == nil {
			d.rows[l] = doomedInMemory{l.(*memtable.Table), map[uint64]struct{}{}}
		}
		refs := d.rows[l].(doomedInMemory).refs
		_, had := refs[ref]
		refs[ref] = struct{}{}
		return ref, true, !had
	}
	position, ref, found := r.Locate(d.searches.Turn, key, hash, d.base.tick)
	if !found {
		return 0, false, false
	}
	set, ok := d.rows[l].(*run.Doomed)
	if !ok {
		var err error
		if set, err = r.NewDoomed(); err != nil {
			d.err = err
			return 0, true, false
		}
		d.rows[l] = set
	}
	return ref, true, d.searches.Doom(set, position, ref)
}

// finish completes the calls of take so far.
func (d *doom) finish() error {
	return cmp.Or(run.Guard(func() error { d.searches.Finish(); return nil }), d.err)
}

// truncate dooms a whole table. It must follow finish.
func (d *doom) truncate(t *row.Table) {
	if !slices.Contains(d.truncated, t) {
		d.truncated = append(d.truncated, t)
	}
	for l, rows := range d.rows {
		if d.base.layout.schema.Heir(tableOf(l)) == t {
			rows.Close()
			delete(d.rows, l)
		}
	}
}

var errRowChanged = errors.New("another transaction has changed one of its rows")

// follow moves on to a later snapshot, in whose schema the doomed rows' tables must be unchanged.
func (d *doom) follow(now *snapshot) error {
	was := d.base
	d.searches.Turn = now.engine.pager.Turn()
	if d.base = now.another(); was == nil {
		return nil
	}
	defer was.Release()
	if was.layout == now.layout {
		return nil
	}
	moved := map[layer]doomedRows{}
	for l, rows := range d.rows {
		if now.layout.holding(l) == nil {
			moved[l] = rows
			delete(d.rows, l)
			defer rows.Close()
		}
	}
	return cmp.Or(run.Guard(func() error {
		for l, rows := range moved {
			t := now.layout.schema.Heir(tableOf(l))
			for ref := range rows.Rows {
				cells, version := l.Row(ref)
				d.key = tableOf(l).Indexes[0].AppendSortKey(d.key[:0], cells)
				if found := d.take(t, d.key); found.Row == nil || found.Version != version {
					return errRowChanged
				}
			}
		}
		return nil
	}), d.finish())
}

// check fails unless every doomed row is still alive. Postgres's row locks see to that, unless they were given up by a
// rollback. It needs the engine's lock.
func (d *doom) check() error {
	for _, rows := range d.rows {
		if !rows.Alive() {
			return errRowChanged
		}
	}
	return nil
}

// kill marks the rows dead from a tick onwards. It follows check, under the same lock.
func (d *doom) kill(e *engine, tick uint64) {
	for l, rows := range d.rows {
		rows.Kill(tick)
		if died := e.beingCopied[l]; died != nil {
			*died = slices.AppendSeq(*died, rows.Rows)
		}
	}
}

func (d *doom) close() {
	for _, rows := range d.rows {
		rows.Close()
	}
	d.base.Release()
}
