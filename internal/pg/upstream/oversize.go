package upstream

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg/planless"
	"github.com/levada-sync/levada/internal/pg/stream"
	"github.com/levada-sync/levada/internal/row"
)

// maxValueBytes bounds a value that can be synced: the bytes of a bytea, the text of any other scalar, and the
// arraySize of an array.
//
// A column with a longer value is hidden and backfilled again, as after a migration, while all else goes on being synced.
// The backfill waits at the row until that is changed or deleted. The stream, the backfill and a first copy must agree exactly
// on which values are too long, since a first copy leaves such rows of a hidden table to the backfill: appendText and
// appendValue decide it in Go, and oversizeSQL in Postgres.
const maxValueBytes = stream.MaxValueBytes

const maxTextBytes = stream.MaxTextBytes

// arraySize measures an array in the same way whether it came as text or in binary. Neither form is longer than the
// trimmer allows if this is within bounds.
type arraySize int

const arrayOverhead, elementOverhead = 64, 20

// add counts an element, as it was sent and as a cell, and fails if the array has become too large.
func (s *arraySize) add(elem *row.Type, sent []byte, cell row.Cell) error {
	if *s += elementOverhead; elem.Kind == row.Text {
		*s += arraySize(len(sent)) // with the padding of a char(n)
	} else if elementBytesSQL(elem) != "0" {
		*s += arraySize(len(cell))
	}
	if *s+arrayOverhead > maxValueBytes {
		return errTooLarge
	}
	return nil
}

// elementBytesSQL is what the element e of an array counts, beyond elementOverhead.
func elementBytesSQL(elem *row.Type) string {
	switch elem.Kind {
	case row.Bytes:
		return "pg_catalog.octet_length(e)"
	case row.Text, row.Enum, row.Numeric, row.JSON, row.Other:
		return "levada.printed_bytes(e)"
	}
	return "0"
}

var errTooLarge = fmt.Errorf("a value takes over %d MiB", maxValueBytes>>20)

// maxRowBytes bounds what is read of one row, since a node needs about ten times that to take the row in. No one column
// is at fault in such a row. So its whole table is hidden, and the backfill waits at the row until that is mended. In the
// stream it ends the epoch instead, if it might not be too long for a tailer that reads the other form; see package stream.
const maxRowBytes = stream.MaxRowBytes

// rowOverhead is more than a row takes besides the values that oversizeSQL measures.
const rowOverhead = 1 << 20

var errRowTooLong = stream.ErrRowTooLong

// oversizeSQL returns an expression for the name of the first column of the row t whose value is too long. If there is
// none, it gives the empty text for a row that is too long as a whole, and otherwise NULL.
func oversizeSQL(table *row.Table) string {
	named, sizes := "(null::text, 0::int8)", []string{}
	for _, c := range table.Columns {
		var size string
		value := "t." + pgx.Identifier{c.Name}.Sanitize()
		switch c.Type.Kind {
		case row.Bytes:
			size = "pg_catalog.octet_length(" + value + ")"
		case row.Array:
			size = fmt.Sprintf(`(select %d operator(pg_catalog.+) pg_catalog.sum(%d operator(pg_catalog.+) coalesce(%s, 0))
				from (select pg_catalog.unnest(%s) e) a)`, arrayOverhead, elementOverhead, elementBytesSQL(c.Type.Elem), value)
		case row.Text, row.Enum, row.JSON, row.Other:
			size = "levada.printed_bytes(" + value + ")"
		default:
			continue
		}
		named += fmt.Sprintf(", (E'%s', %s)", strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(c.Name), size)
		sizes = append(sizes, size)
	}
	// The subquery prints the row again, so it is only for a row that may need it. The first long value shows that.
	suspect := "false"
	for _, size := range sizes {
		suspect += fmt.Sprintf(" or %s operator(pg_catalog.>) %d", size, min(maxValueBytes, (maxRowBytes-rowOverhead)/len(sizes)))
	}
	return fmt.Sprintf(`(case when %s then (
		select coalesce((pg_catalog.array_agg(v.name) filter (where v.bytes operator(pg_catalog.>) %d))[1],
		case when pg_catalog.sum(v.bytes) operator(pg_catalog.>) %d then '' end) from (values %s) v(name, bytes)) end)`,
		suspect, maxValueBytes, maxRowBytes-rowOverhead, named)
}

// unprintable reports whether Postgres failed because a value would take over 1 GB as text, which is its own limit.
func unprintable(err error) bool {
	const programLimitExceeded = "54000"
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (failure.Code == programLimitExceeded || strings.HasPrefix(failure.Routine, "MemoryContextSizeFailure") ||
		strings.HasPrefix(failure.Message, "invalid memory alloc request size"))
}

// unconvertible reports whether Postgres failed because a text has bytes for which UTF-8 has no character. That can happen
// only in a database of another encoding. Such a value is treated as one that is too long.
func unconvertible(err error) bool {
	const notInRepertoire, untranslatable = "22021", "22P05"
	return sqlState(err) == notInRepertoire || sqlState(err) == untranslatable
}

// whyUnreadable returns the reason to give up the slot for an error of its stream, or "". The slot would fail at that commit
// for ever, and only a new one starts past it.
func whyUnreadable(err error) string {
	switch {
	case unprintable(err) || errors.Is(err, errRowTooLong):
		return "a commit has a row that is too long to read, or a value that is over 1 GB as text"
	case unconvertible(err):
		return "a commit has a text that Postgres cannot convert to UTF-8: correct that row, and whatever wrote it"
	case lacksWAL(err):
		return "WAL that the slot needs has been removed"
	}
	return ""
}

// lacksWAL is the only sign of WAL that was removed behind Postgres's back: the slot still looks well.
func lacksWAL(err error) bool {
	const undefinedFile = "58P01"
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == undefinedFile && failure.Routine == "WalSndSegmentOpen"
}

// hideTables gives up the tables that have a relation's rows, at a change of it that was too long to read.
func (d *decoder) hideTables(oid uint32) error {
	r := d.relations[oid]
	if r == nil {
		return errMalformed
	} else if r.Own != "" {
		return ended("a row of levada.%s is too long to read", r.Own)
	}
	if err := d.remap(oid, r); err != nil {
		return err
	}
	for _, t := range r.targets {
		d.drafted().doubt(t.table.Name, d.state.Entries[t.table.Name].Note.Shape.Key)
	}
	return nil
}

// hideOversized has the column hidden that keeps a part from being copied, so that the next copy succeeds without it.
// For a row that is too long as a whole, that is a column of the key, without which nothing of the table is served.
func (c *copier) hideOversized(ctx context.Context, p part, cause error) error {
	if p.table.Hidden {
		return errRowTooLong // the next copy succeeds once the backfill has come to that row
	}
	conn, err := c.db.connector.connect(ctx, "copy", copySettings)
	if err != nil {
		return err
	}
	defer hangUp(conn)
	var column string
	if named, ok := errors.AsType[oversizedColumn](cause); ok {
		column = string(named)
	} else if p.planless {
		return nil // only a query could find the column
	} else {
		if p.needsPath {
			_, _ = conn.Exec(ctx, "begin; "+planless.PathSQL(p.leaf.OID)) // or else the query fails too
		}
		err = conn.QueryRow(ctx, fmt.Sprintf("select name from (select %s from %s offset 0) s(name) where name is not null limit 1",
			oversizeSQL(p.table), p.rows())).Scan(&column)
		_, _ = conn.Exec(ctx, "rollback")
	}
	if errors.Is(err, pgx.ErrNoRows) {
		return errRowTooLong // or else the value has been mended since the snapshot, and the next copy succeeds
	} else if err != nil {
		return err
	}
	if column == "" {
		column = p.table.Columns[p.table.Key[0]].Name
		warnLongRow(c.db, p.table.Name)
	} else {
		c.db.warnOversized(p.table.Name, column)
	}
	return c.state.spoil(ctx, conn, p.table, column)
}

// HideOvergrown has a table hidden in which a node has found a row too long, unless its rows have been given up since. The
// backfill then names that row, and waits at it.
func HideOvergrown(ctx context.Context, db *DB, epoch string, t *row.Table) error {
	return WithConn(ctx, db, func(conn *pgx.Conn) error {
		s, err := latestState(ctx, conn, epoch)
		if err != nil {
			return err
		}
		if t = s.schema.Heir(t); t == nil {
			return nil
		}
		warnLongRow(db, t.Name)
		return s.spoil(ctx, conn, t, t.Columns[t.Key[0]].Name)
	})
}

// spoil has a column hidden until it has been backfilled anew.
func (s *state) spoil(ctx context.Context, conn *pgx.Conn, t *row.Table, column string) error {
	_, err := conn.Exec(ctx, `select levada.renote(name, jsonb_build_object('spoiled',
		coalesce(note->'spoiled', '{}') || jsonb_build_object($2::int, note->'number')), false)
		from levada.synced where name = $1`, t.Name, s.Entries[t.Name].Note.Shape.named(column).Number)
	return err
}

func warnLongRow(db *DB, table string) {
	db.log.Warn("a table is hidden from clients for now, because "+errRowTooLong.Error(), "table", table)
}

const oversizeRemedy = `shorten the value, delete its row, or name the column under "exclude" in the configuration`

func (db *DB) warnOversized(table, column string) {
	db.log.Warn(fmt.Sprintf("%v, or cannot be converted to UTF-8, so its column is hidden from clients for now: %s", errTooLarge, oversizeRemedy),
		"table", table, "column", column)
}

// Obstacle is why a backfill waits. Mostly that is a row with a value that is too long to be synced.
type Obstacle struct {
	Failure       string // if the table cannot be read at all
	Table, Column string // no column if the row is too long as a whole
	Key           []string
	Converted     bool // the database is not in UTF-8, so the value may instead be one that cannot be converted
}

func (o Obstacle) String() string {
	if o.Failure != "" {
		return fmt.Sprintf("%s cannot be read, and what the nodes lack of it is hidden from clients until it can: %s", o.Table, o.Failure)
	} else if o.Column == "" {
		return fmt.Sprintf("copying %s waits at the row with the key (%s), because %v",
			o.Table, strings.Join(o.Key, ", "), errRowTooLong)
	}
	cause := errTooLarge.Error()
	if o.Converted {
		cause += ", or has bytes that cannot be converted to UTF-8 and must be corrected"
	}
	return fmt.Sprintf("%s.%s is hidden from clients, because in the row with the key (%s) %v: %s",
		o.Table, o.Column, strings.Join(o.Key, ", "), cause, oversizeRemedy)
}

// Obstacles returns the rows that the current epoch's backfills are waiting at.
func (db *DB) Obstacles(ctx context.Context) (obstacles []Obstacle, err error) {
	conn, err := db.connector.connect(ctx, "control", nil)
	if err != nil {
		return nil, err
	}
	defer hangUp(conn)
	e, err := db.readEpoch(ctx, conn)
	if err != nil {
		return nil, err
	}
	s, err := latestState(ctx, conn, e.ID)
	if err != nil {
		return nil, err
	}
	err = conn.QueryRow(ctx, `select jsonb_agg(obstacle order by name) from levada.fill
		where obstacle is not null and epoch = $1 and birth = any ($2::int8[])`, e.ID, hiddenBirths(s.schema)).Scan(&obstacles)
	return obstacles, err
}

func hiddenBirths(schema *row.Schema) (births []uint32) {
	for _, t := range schema.Tables {
		if t.Hidden {
			births = append(births, t.Birth)
		}
	}
	return births
}
