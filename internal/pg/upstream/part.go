package upstream

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/planless"
	"github.com/levada-sync/levada/internal/pg/stream"
	"github.com/levada-sync/levada/internal/row"
)

// partBytes is how much of a table one COPY reads: enough to hide its start, little enough to keep all workers busy.
const partBytes = 16 << 20

// part is a range of pages of one leaf.
type part struct {
	table *row.Table
	leaf  string
	rows  string // SQL: what follows FROM
	bytes int64
	// awaited says that the table's backfill is waiting at a row that is too long as a whole, and will then begin again.
	awaited bool
	// planless is the leaf's name if no query of it can be planned. The part is then the whole leaf.
	planless string
	// horizon, unless it is 0, is that of a Base which has the table.
	horizon uint64
}

// rowSink takes a row, or a key.
type rowSink func(*row.Table, row.Row) error

// plan runs once the tables are locked. TRUNCATE and rewrites give a table a new file, in which an older snapshot sees
// no rows, so the file that the snapshot knows must still be the table's.
func (c *copier) plan(ctx context.Context) error {
	for _, t := range c.state.schema.Tables {
		var awaited bool
		if t.Hidden {
			err := c.workers[0].QueryRow(ctx, `select count(*) > 0 from levada.fill
				where (epoch, birth) = ($1, $2) and obstacle->>'column' = ''`, c.epoch, t.Birth).Scan(&awaited)
			if err != nil {
				return err
			}
		}
		var horizon uint64
		if base := c.options.Base; base != nil && base.Ancestor(t) != nil {
			horizon = base.horizon
		}
		for _, leaf := range c.state.leaves(t) {
			var size, pageBytes int64
			var sameFile bool
			err := c.workers[0].QueryRow(ctx, `select pg_relation_size(oid), current_setting('block_size')::int,
				relfilenode = pg_relation_filenode(oid) from pg_class where oid = $1`, leaf.OID).
				Scan(&size, &pageBytes, &sameFile)
			if err != nil {
				return err
			}
			if !sameFile {
				return fmt.Errorf("%s was truncated or rewritten as the copy began: try again", leaf.Name)
			}
			c.progress.TotalBytes += size
			if i := slices.IndexFunc(c.planless, func(r planless.Relation) bool { return r.OID == leaf.OID }); i >= 0 && size > 0 {
				if c.state.Entries[t.Name].Note.Shape.syncsGenerated(t) {
					if err := c.leaveToBackfill(ctx, t, c.planless[i]); err != nil {
						return err
					}
					continue
				}
				c.parts = slices.Insert(c.parts, 0, part{table: t, leaf: leaf.Name, bytes: size, planless: leaf.Name}) // long parts go first
				continue
			}
			if size > partBytes {
				c.large = append(c.large, leaf.Name)
			}
			for start := int64(0); start < size; start += partBytes {
				end := min(start+partBytes, size)
				rows := fmt.Sprintf("only %s t where ctid >= '(%d,0)' and ctid < '(%d,0)'",
					leaf.Name, start/pageBytes, end/pageBytes)
				c.parts = append(c.parts, part{table: t, leaf: leaf.Name, rows: rows, bytes: end - start, awaited: awaited, horizon: horizon})
			}
		}
	}
	return nil
}

// copy gives the part's rows to a sink.
func (p part) copy(ctx context.Context, conn *pgx.Conn, sink, unchanged rowSink) (rows int64, _ error) {
	if p.planless != "" {
		return p.copyPlanless(ctx, conn, sink)
	}
	w, sql := &rowWriter{table: p.table, sink: sink}, p.copySQL()
	if p.horizon != 0 {
		w.unchanged, sql = unchanged, p.changesSQL()
	}
	tag, err := conn.PgConn().CopyTo(ctx, w, sql)
	return tag.RowsAffected(), err
}

// changesSQL gives each row as a record, or as NULL if it is older than the horizon, and then its key. A frozen row keeps
// its xmin, whose age may have wrapped around to any number. At worst the row is then sent for nothing.
func (p part) changesSQL() string {
	key := new(row.Table)
	for _, column := range p.table.Key {
		key.Columns = append(key.Columns, p.table.Columns[column])
	}
	return fmt.Sprintf(`copy (select case when age(t.xmin) <= (select age('%d'::xid)) and age(t.xmin) >= 0
		then record_send(row(%s)) end, %s from %s) to stdout (format binary)`,
		uint32(p.horizon), selectList(p.table), selectList(key), p.rows)
}

// copySQL leaves out the rows of a hidden table that have a value which is too long. No backfill can have passed them, so
// the backfill will bring them once they are mended. A row can grow too long as a whole behind a backfill's back, a value
// at a time, so such rows are left out only if the backfill is sure to begin again.
func (p part) copySQL() string {
	t, rows := p.table, p.rows
	if p.awaited {
		rows += " and " + oversizeSQL(t) + " is null"
	} else if t.Hidden {
		rows += " and coalesce(" + oversizeSQL(t) + ", '') = ''"
	}
	return fmt.Sprintf("copy (select %s from %s) to stdout (format binary)", selectList(t), rows)
}

// rowWriter takes the output of a binary COPY, of which Postgres sends each row as one message.
type rowWriter struct {
	table     *row.Table
	sink      rowSink
	unchanged rowSink // nil unless the output is that of changesSQL
	inBody    bool
	row       row.Row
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
		if r.row, err = appendValue(r.row, r.table.Type(i), w.Value()); err != nil {
			return err
		}
	}
	if w.Short || len(w.Rest) > 0 || width != len(r.table.Columns) {
		return errMalformed
	}
	return r.sink(r.table, r.row)
}

func (r *rowWriter) takeChange(w *stream.Reader) (err error) {
	const oidBytes = 4
	if record := w.Value(); len(record) > stream.MaxTextBytes {
		return fmt.Errorf("%w: a row is too long to be read as one value", ErrNoRepair)
	} else if record != nil {
		fields := stream.Reader{Rest: record}
		return r.takeRow(&fields, fields.Int32(), oidBytes)
	}
	for _, column := range r.table.Key {
		if r.row, err = appendValue(r.row, r.table.Type(column), w.Value()); err != nil {
			return err
		}
	}
	if w.Short || len(w.Rest) > 0 {
		return errMalformed
	}
	return r.unchanged(r.table, r.row)
}
