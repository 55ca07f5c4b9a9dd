package upstream

import (
	"context"
	"errors"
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
	rows  string // SQL: what follows FROM
	bytes int64
	// awaited says that the table's backfill is waiting at a row that is too long as a whole, and will then begin again.
	awaited bool
	// planless is the leaf's name if no query of it can be planned. The part is then the whole leaf.
	planless string
}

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
					return errors.New(cannotCopy(c.planless[i]).String())
				}
				c.parts = slices.Insert(c.parts, 0, part{table: t, bytes: size, planless: leaf.Name}) // long parts go first
				continue
			}
			for start := int64(0); start < size; start += partBytes {
				end := min(start+partBytes, size)
				rows := fmt.Sprintf("only %s t where ctid >= '(%d,0)' and ctid < '(%d,0)'",
					leaf.Name, start/pageBytes, end/pageBytes)
				c.parts = append(c.parts, part{table: t, rows: rows, bytes: end - start, awaited: awaited})
			}
		}
	}
	return nil
}

// copy gives the part's rows to a sink.
func (p part) copy(ctx context.Context, conn *pgx.Conn, sink func(*row.Table, row.Row) error) (rows int64, _ error) {
	if p.planless != "" {
		return p.copyPlanless(ctx, conn, sink)
	}
	tag, err := conn.PgConn().CopyTo(ctx, &rowWriter{table: p.table, sink: sink}, p.copySQL())
	return tag.RowsAffected(), err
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
	table  *row.Table
	sink   func(*row.Table, row.Row) error
	inBody bool
	row    row.Row
}

func (r *rowWriter) Write(message []byte) (_ int, err error) {
	const signatureAndFlags, trailer = 11 + 4, -1
	w := stream.Reader{Rest: message}
	if !r.inBody {
		w.Take(signatureAndFlags)
		w.Value() // the header's extension
		r.inBody = true
	}
	width := w.Int16()
	if width == trailer {
		return len(message), nil
	}
	r.row = r.row[:0]
	for i := range r.table.Columns {
		if r.row, err = appendValue(r.row, r.table.Type(i), w.Value()); err != nil {
			return 0, err
		}
	}
	if w.Short || len(w.Rest) > 0 || width != len(r.table.Columns) {
		return 0, errMalformed
	}
	return len(message), r.sink(r.table, r.row)
}
