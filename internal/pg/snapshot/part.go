package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/planless"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/stream"
	"github.com/levada-sync/levada/internal/pg/wal"
	"github.com/levada-sync/levada/internal/row"
)

// partBytes is how much of a table one COPY reads: enough to hide its start, little enough to keep all workers busy.
const partBytes = 16 << 20

const pastLastPage = 1<<32 - 1

// source is one leaf of a table, as a copy's snapshot has it.
type source struct {
	table           *row.Table
	leaf            schema.LeafShape
	file            uint32
	size, pageBytes int64
	// sameColumns is SQL for whether the table's columns are still the snapshot's. COPY names them by the latest catalog.
	sameColumns string
	// awaited says that the table's backfill is waiting at a row that is too long as a whole, and will then begin again.
	awaited bool
	// needsPath and planless say that a query of it can be planned only in its planless.PathSQL, or not at all.
	needsPath, planless bool
	// horizon, unless it is 0, is that of a Base which has the table.
	horizon uint64
	forked  bool         // as that base is
	key     []wal.Column // if its parts are narrow

	replaced atomic.Bool // a worker has found that it has another file
}

// part is a range of pages of a source. A narrow one has only some of those, or else keys to look up.
type part struct {
	*source
	from, to int64
	bytes    int64
	anew     bool // it is all of whichever file the leaf has now

	pages    []uint32 // in order
	suspects []wal.Key
}

// rows returns the SQL that follows FROM.
func (p part) rows() string {
	return fmt.Sprintf("only %s t where ctid >= '(%d,0)' and ctid < '(%d,0)'", p.leaf.Name, p.from, p.to)
}

// piece names a part for a Draft. A row that does not change stays in its place for as long as its file lasts.
func (p part) piece() string { return fmt.Sprint(p.leaf.OID, p.file, p.from, p.to) }

// rowSink takes a row, or a key.
type rowSink func(*row.Table, row.Row) error

// sourceSQL waits for no lock, so for a leaf that is locked its size is an estimate.
const sourceSQL = `select relfilenode, case when oid = any ($3) or relfilenode is distinct from pg_relation_filenode(oid)
		then greatest(relpages, 1) * current_setting('block_size')::int8 else coalesce(pg_relation_size(oid), 1) end,
	(select string_agg(format('pg_typeof((null::%s).%I)::oid = %s and (pg_identify_object_as_address(%s, %s, %s)).object_names[3] = %2$L',
			$4::text, attname, atttypid, c.tableoid, attrelid, attnum), ' and ')
		from pg_attribute where attrelid = c.oid and attname = any ($2)),
	relfilenode is not distinct from pg_relation_filenode(oid), current_setting('block_size')::int8
	from pg_class c where oid = $1`

// plan cuts the tables into parts. The other connection is outside the snapshot.
func (c *copier) plan(ctx context.Context, outside *pgx.Conn) error {
	conn := c.workers[0].conn
	var leaves, locked []uint32
	var begun, awaited []int64
	var horizon uint64
	for _, t := range c.state.Schema.Tables {
		for _, leaf := range c.state.Leaves(t) {
			leaves = append(leaves, leaf.OID)
		}
	}
	unplanned, err := planless.Find(ctx, outside, leaves)
	if err == nil {
		err = conn.QueryRow(ctx, `select array(select relation from pg_locks where mode = 'AccessExclusiveLock' and locktype = 'relation'),
			array(select birth from levada.fill where epoch = $1 and (after is not null or ended)),
			array(select birth from levada.fill where epoch = $1 and obstacle->>'column' = ''),
			pg_snapshot_xmin(pg_current_snapshot())::text::int8`, c.epoch).Scan(&locked, &begun, &awaited, &horizon)
	}
	if err != nil {
		return err
	} else if c.options.Draft != nil {
		c.options.Draft.Horizon = horizon
	}
	var batch pgx.Batch
	for _, t := range c.state.Schema.Tables {
		if t.Hidden && !slices.Contains(begun, int64(t.Birth)) {
			continue
		}
		for _, leaf := range c.state.Leaves(t) {
			s := &source{table: t, leaf: leaf, awaited: t.Hidden && slices.Contains(awaited, int64(t.Birth))}
			if base := c.options.Base; base != nil && base.Ancestor(t) != nil {
				s.horizon, s.forked = base.horizon, base.Fork != 0
			}
			if i := slices.IndexFunc(unplanned, func(r planless.Relation) bool { return r.OID == leaf.OID }); i >= 0 {
				s.needsPath, s.planless = unplanned[i].HasPath, !unplanned[i].HasPath
				if s.planless && c.state.Entries[t.Name].Note.Shape.SyncsGenerated(t) {
					return c.hideGenerated(ctx, outside, t, unplanned[i])
				}
			}
			batch.Queue(sourceSQL, leaf.OID, schema.NamesOfColumns(t), locked, leaf.Name).QueryRow(func(r pgx.Row) error { return c.cut(s, r) })
		}
	}
	batch.Queue("rollback to part")
	err = conn.SendBatch(ctx, &batch).Close()
	// Parts that cannot be shared go first. Small tables follow, since the sooner one is read, the less can happen to it.
	rank := func(p part) int64 {
		if p.planless {
			return 0
		}
		return p.size
	}
	slices.SortStableFunc(c.parts, func(a, b part) int { return cmp.Compare(rank(a), rank(b)) })
	return err
}

// cut makes the parts of a source, given its row of sourceSQL.
func (c *copier) cut(s *source, r pgx.Row) error {
	var sameFile bool
	if err := r.Scan(&s.file, &s.size, &s.sameColumns, &sameFile, &s.pageBytes); err != nil {
		return err
	} else if !sameFile { // it has been replaced just now, so it may only seem empty
		s.size = max(s.size, 1)
	}
	c.sources, c.progress.TotalBytes = append(c.sources, s), c.progress.TotalBytes+s.size
	for start := int64(0); start < s.size; {
		p := part{source: s, from: start / s.pageBytes, to: pastLastPage, bytes: s.size - start}
		if p.bytes > partBytes && !s.planless {
			p.to, p.bytes = (start+partBytes)/s.pageBytes, partBytes
		}
		c.parts, start = append(c.parts, p), start+p.bytes
	}
	return nil
}

// copy gives the part's rows to a sink.
func (p part) copy(ctx context.Context, conn *pgx.Conn, sink, unchanged rowSink) error {
	switch {
	case p.planless:
		return p.copyPlanless(ctx, conn, sink)
	case p.suspects != nil:
		return p.lookUp(ctx, conn, unchanged)
	case p.pages != nil:
		_, err := conn.PgConn().CopyTo(ctx, &rowWriter{table: p.table, sink: sink}, p.pagesSQL())
		return err
	}
	rows := p.rows()
	if p.horizon != 0 {
		w := &rowWriter{table: p.table, sink: sink, unchanged: unchanged, withPlaces: p.forked}
		if _, err := conn.PgConn().CopyTo(ctx, w, p.changesSQL()); err != nil || w.wanted == nil {
			return err
		}
		rows = fmt.Sprintf("only %s t where ctid = any ('{%s}')", p.leaf.Name, w.wanted[1:])
	}
	_, err := conn.PgConn().CopyTo(ctx, &rowWriter{table: p.table, sink: sink}, p.copySQL(rows))
	return err
}

// changesSQL gives each row as a record, or as NULL if it is older than the horizon, and then its key.
func (p part) changesSQL() string {
	list := cell.SelectList(keyOf(p.table))
	if p.forked {
		list += ", t.ctid"
	}
	return fmt.Sprintf("copy (select case when %s then record_send(row(%s)) end, %s from %s) to stdout (format binary)",
		recentSQL("t", p.horizon), cell.SelectList(p.table), list, p.rows())
}

// recentSQL is true of a row that is not older than a horizon. A frozen row keeps its xmin, whose age may have wrapped around
// to any number. At worst the row is then sent for nothing.
func recentSQL(alias string, horizon uint64) string {
	return fmt.Sprintf("age(%s.xmin) <= (select age('%d'::xid)) and age(%[1]s.xmin) >= 0", alias, uint32(horizon))
}

// keyOf returns a table that has only the columns of another's key.
func keyOf(t *row.Table) *row.Table {
	key := new(row.Table)
	for _, column := range t.Key {
		key.Columns = append(key.Columns, t.Columns[column])
	}
	return key
}

// copySQL leaves out the rows of a hidden table that have a value which is too long. No backfill can have passed them, so
// the backfill will bring them once they are mended. A row can grow too long as a whole behind a backfill's back, a value
// at a time, so such rows are left out only if the backfill is sure to begin again.
func (p part) copySQL(rows string) string {
	t := p.table
	if p.awaited {
		rows += " and " + cell.OversizeSQL(t) + " is null"
	} else if t.Hidden {
		rows += " and coalesce(" + cell.OversizeSQL(t) + ", '') = ''"
	}
	return fmt.Sprintf("copy (select %s from %s) to stdout (format binary)", cell.SelectList(t), rows)
}

// rowWriter takes the output of a binary COPY, of which Postgres sends each row as one message.
type rowWriter struct {
	table      *row.Table
	sink       rowSink
	unchanged  rowSink // nil unless the output is that of changesSQL
	withPlaces bool    // each key there is followed by its row's ctid
	wanted     []byte  // the ctids that ErrRowWanted has asked for, each after a comma
	inBody     bool
	row        row.Row
}

func (r *rowWriter) Write(message []byte) (int, error) {
	const signatureAndFlags, trailer = 11 + 4, -1
	w := stream.Reader{Rest: message}
	if !r.inBody {
		w.Take(signatureAndFlags)
		w.Value() // the header's extension
		r.inBody = true
	}
	r.row = r.row[:0]
	switch width := w.Int16(); {
	case width == trailer:
		return len(message), nil
	case r.unchanged == nil:
		return len(message), r.takeRow(&w, width, 0)
	}
	return len(message), r.takeChange(&w)
}

// takeRow reads values that each follow a header of so many bytes.
func (r *rowWriter) takeRow(w *stream.Reader, width, header int) (err error) {
	for i := range r.table.Columns {
		w.Take(header)
		if r.row, err = cell.AppendValue(r.row, r.table.Type(i), w.Value()); err != nil {
			return err
		}
	}
	if w.Short || len(w.Rest) > 0 || width != len(r.table.Columns) {
		return cell.ErrMalformed
	}
	return r.sink(r.table, r.row)
}

func (r *rowWriter) takeChange(w *stream.Reader) (err error) {
	const oidBytes = 4
	if record := w.Value(); len(record) > stream.MaxTextBytes {
		return fmt.Errorf("%w: a row is too long to be read as one value", ErrCannotMend)
	} else if record != nil {
		fields := stream.Reader{Rest: record}
		return r.takeRow(&fields, fields.Int32(), oidBytes)
	}
	for _, column := range r.table.Key {
		if r.row, err = cell.AppendValue(r.row, r.table.Type(column), w.Value()); err != nil {
			return err
		}
	}
	var place stream.Reader
	if r.withPlaces {
		place.Rest = w.Value()
	}
	if w.Short || len(w.Rest) > 0 {
		return cell.ErrMalformed
	}
	if err = r.unchanged(r.table, r.row); err == ErrRowWanted && r.withPlaces {
		r.wanted, err = fmt.Appendf(r.wanted, `,"(%d,%d)"`, place.Uint32(), place.Int16()), nil
	}
	return err
}
