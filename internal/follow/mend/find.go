package mend

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/phases"
)

const (
	pieceBytes = 256 << 10
	keysAtOnce = 256 // that a worker adds to a table's set, or looks up
)

// Options say what to compare.
type Options struct {
	Upstream *pg.DB
	Epoch    string
	Base     *snapshot.Base
	Copy     store.Snapshot // at the base
	Dir      string         // for the difference
	Workers  int
	Log      func(after uint64) Commits // is called only if a table is emptied during the scan
	Progress func(snapshot.Progress)    // may be nil

	scansAll  bool // whatever the WAL says
	rangeKeys int  // about how many rows of the copy one task reads
}

// finder is one comparison. Postgres gives the rows that have changed, and the keys of all others. The rows of the copy that
// neither accounts for have been deleted. If the WAL says which keys may have gone, only those are compared.
type finder struct {
	Options
	seed       maphash.Seed
	difference *Difference
	heirs      []*table // by the ids of the snapshot's schema; nil for a table that the copy lacks
	workers    []*worker
	shared     map[uint32]*keySet // as in table, by the ids of the base's schema
	holes      holes
}

// table is one that the copy has.
type table struct {
	had  *row.Table
	id   uint32 // in the snapshot's schema
	keys keySet // of the copy's rows that Postgres still has
	// shared has the keys of the copy's rows from before its fork. It is nil if there was none.
	shared *keySet

	mu    sync.Mutex
	found tally // the keys of the copy's rows that are in the set
	// suspects, unless it is nil, takes the place of the set. It has the keys that may have gone, and that nothing has accounted for.
	suspects map[string]bool
}

// Find reads each table in Postgres at most once. A snapshot.ErrCannotMend is final; after another error it may be called again.
func Find(ctx context.Context, options Options) (_ *Difference, err error) {
	options.rangeKeys = cmp.Or(options.rangeKeys, 256<<10)
	f := &finder{Options: options, seed: maphash.MakeSeed()}
	if f.difference, err = newDifference(f.Dir); err != nil {
		return nil, err
	}
	for range f.Workers {
		f.workers = append(f.workers, &worker{finder: f})
	}
	if err := f.run(ctx); err != nil {
		f.difference.Release()
		return nil, err
	}
	return f.difference, nil
}

func (f *finder) run(ctx context.Context) error {
	if err := f.dropForked(ctx); err != nil {
		return err
	}
	options := snapshot.CopyOptions{
		Workers: f.Workers, Base: f.Base, Begin: f.begin, Progress: f.Progress,
		Vanished:  func(v snapshot.Vanished) { f.holes.open = append(f.holes.open, v) },
		Sink:      func(w int, t *row.Table, r row.Row) error { return f.workers[w].changed(t, r) },
		Unchanged: func(w int, t *row.Table, key row.Row) error { return f.workers[w].unchanged(f.heirs[t.ID], key) },
	}
	if !f.scansAll {
		options.Suspects = f.suspect
	}
	_, err := snapshot.Copy(ctx, f.Upstream, f.Epoch, options)
	for _, w := range f.workers {
		w.flushKeys()
		err = cmp.Or(err, w.flushOps())
	}
	if err == nil {
		err = f.findDeleted(ctx, slices.DeleteFunc(f.heirs, func(t *table) bool { return t == nil }))
		phases.End(ctx, "read_copy")
	}
	if err == nil && len(f.holes.open) > 0 {
		err = f.holes.outlast(ctx, f.Log(f.difference.Version), f.difference)
	}
	if err != nil {
		return err
	}
	return f.difference.add(nil, false)
}

func (f *finder) isForked(r store.Stored) bool { return f.Base.Fork != 0 && r.Version > f.Base.Fork }

// dropForked starts the difference of a forked copy by deleting the rows that lost commits may have written. It notes the
// keys of the others, so that Postgres can be asked for each row that is not among them.
func (f *finder) dropForked(ctx context.Context) error {
	if f.Base.Fork == 0 {
		return nil
	}
	var tables []*table
	reader := f.Copy.Reader()
	f.shared = map[uint32]*keySet{}
	for _, t := range f.Base.Schema.Tables {
		if !t.Hidden {
			f.shared[t.ID] = &keySet{expected: reader.Rows(t)}
			tables = append(tables, &table{had: t, id: t.ID, shared: f.shared[t.ID]})
		}
	}
	return cmp.Or(reader.Close(), f.scanCopy(ctx, tables, func(w *worker, _, forked []row.Row) (err error) {
		w.table.shared.add(w.hashes)
		for _, r := range forked {
			err = cmp.Or(err, w.delete(r))
		}
		return err
	}))
}

func (f *finder) suspect(t *row.Table, keys []row.Row) {
	heir := f.heirs[t.ID]
	heir.suspects = make(map[string]bool, len(keys))
	for _, key := range keys {
		heir.suspects[string(key)] = true
	}
}

// findDeleted reads the copy's tables that have no suspects. The tallies then show that their keys will be exactly Postgres's.
func (f *finder) findDeleted(ctx context.Context, tables []*table) error {
	var scanned []*table
	for _, t := range tables {
		if t.suspects == nil {
			scanned = append(scanned, t)
		} else if err := (&worker{finder: f, table: t}).deleteSuspects(); err != nil {
			return err
		}
	}
	err := f.scanCopy(ctx, scanned, (*worker).deleteUnaccounted)
	for _, t := range scanned {
		if err == nil && t.found != t.keys.tally {
			err = fmt.Errorf("%w: it lacks a row of %s that Postgres has not changed", snapshot.ErrCannotMend, t.had.Name)
		}
	}
	return err
}

// begin starts the difference with the snapshot's schema, if that is another. It empties the tables that come whole, which
// may have inherited part of a backfill.
func (f *finder) begin(version uint64, schema *row.Schema) error {
	had := f.Base.Schema
	for had.Number+1 < schema.Number { // a copy takes each number in turn, and these are never shown
		next := had.Replacing(had.Tables)
		next.Number++
		if err := f.difference.add([]row.Op{{Kind: row.Migrate, Row: next.TextAfter(had)}}, true); err != nil {
			return err
		}
		had = next
	}
	f.difference.Version, f.holes.schema, f.heirs = version, schema, make([]*table, len(schema.Tables))
	var ops []row.Op
	tables, reader := slices.Clone(schema.Tables), f.Copy.Reader()
	for id, t := range tables {
		if ancestor := f.Base.Ancestor(t); ancestor != nil {
			f.heirs[id] = &table{had: ancestor, id: t.ID, keys: keySet{expected: reader.Rows(ancestor)}, shared: f.shared[ancestor.ID]}
		} else if t.Name != "" {
			ops = append(ops, row.Op{Kind: row.Truncate, Table: t.ID})
		}
		if id < len(had.Tables) && t.Same(had.Tables[id]) {
			tables[id] = had.Tables[id]
		}
	}
	if schema.Number != had.Number {
		ops = slices.Insert(ops, 0, row.Op{Kind: row.Migrate, Row: schema.Replacing(tables).TextAfter(had)})
	}
	return cmp.Or(reader.Close(), f.difference.add(ops, true))
}

// worker is what one goroutine has gathered.
type worker struct {
	*finder
	ops     []row.Op
	bytes   int // of ops
	table   *table
	hashes  []uint64 // of keys in that table
	key     row.Row
	sortKey []byte
}

// changed looks a row up by its sort key, since an update may have changed the key's bytes alone, as from 1.0 to 1.00.
func (w *worker) changed(t *row.Table, r row.Row) error {
	op := row.Op{Kind: row.Insert, Table: t.ID, Row: bytes.Clone(r)}
	if heir := w.heirs[t.ID]; heir != nil {
		w.key = t.AppendKey(w.key[:0], r)
		w.sortKey = heir.had.AppendKeySortKey(w.sortKey[:0], w.key)
		reader := w.Copy.Reader()
		if old, found := reader.Get(heir.had, w.sortKey); found && !w.isForked(old) {
			op.Kind, op.Key = row.Update, heir.had.AppendKey(nil, old.Row)
		}
		if err := reader.Close(); err != nil {
			return err
		}
		if op.Kind == row.Update {
			w.keep(heir, op.Key)
		}
	} else if t.Hidden {
		op.Kind = row.Backfill
	}
	return w.add(op)
}

func (w *worker) unchanged(t *table, key row.Row) error {
	if t.shared != nil && !t.shared.has(maphash.Bytes(w.seed, key)) {
		return snapshot.ErrRowWanted
	}
	w.keep(t, key)
	return nil
}

// keep accounts for a key that is not to be deleted.
func (w *worker) keep(t *table, key row.Row) {
	if t.suspects != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.suspects, string(key))
		return
	}
	if t != w.table || len(w.hashes) == keysAtOnce {
		w.flushKeys()
	}
	w.table, w.hashes = t, append(w.hashes, maphash.Bytes(w.seed, key))
}

func (w *worker) flushKeys() {
	if len(w.hashes) > 0 {
		w.table.keys.add(w.hashes)
		w.hashes = w.hashes[:0]
	}
}

// deleteUnaccounted is a visit of scanCopy.
func (w *worker) deleteUnaccounted(rows, _ []row.Row) (err error) {
	var all, deleted tally
	all.add(w.hashes...)
	w.table.keys.lacking(w.hashes, func(i int) {
		deleted.add(w.hashes[i])
		err = cmp.Or(err, w.delete(rows[i]))
	})
	t := w.table
	t.mu.Lock()
	defer t.mu.Unlock()
	t.found = tally{t.found.count + all.count - deleted.count, t.found.sum + all.sum - deleted.sum}
	return err
}

// deleteSuspects goes by a key's bytes. The copy's row may have an equal key with others, which a changed row has accounted for.
func (w *worker) deleteSuspects() (err error) {
	t, reader := w.table.had, w.Copy.Reader()
	for key := range w.table.suspects {
		w.sortKey = t.AppendKeySortKey(w.sortKey[:0], row.Row(key))
		if old, found := reader.Get(t, w.sortKey); found && string(t.AppendKey(w.key[:0], old.Row)) == key {
			err = cmp.Or(err, w.delete(old.Row))
		}
	}
	return cmp.Or(reader.Close(), err, w.flushOps())
}

func (w *worker) delete(r row.Row) error {
	return w.add(row.Op{Kind: row.Delete, Table: w.table.id, Key: w.table.had.AppendKey(nil, r)})
}

func (w *worker) add(op row.Op) error {
	const opBytes = 16
	w.ops, w.bytes = append(w.ops, op), w.bytes+opBytes+len(op.Key)+len(op.Row)
	if w.bytes < pieceBytes {
		return nil
	}
	return w.flushOps()
}

func (w *worker) flushOps() error {
	ops := w.ops
	if w.ops, w.bytes = ops[:0], 0; len(ops) == 0 {
		return nil
	}
	return w.difference.add(ops, true)
}
