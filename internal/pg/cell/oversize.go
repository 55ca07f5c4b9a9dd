package cell

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/stream"
	"github.com/levada-sync/levada/internal/row"
)

// MaxValueBytes bounds a value that can be synced: the bytes of a bytea, the text of any other scalar, and the
// arraySize of an array.
//
// A column with a longer value is hidden and backfilled again, as after a migration, while all else goes on being synced.
// The backfill waits at the row until that is changed or deleted. The stream, the backfill and a first copy must agree exactly
// on which values are too long, since a first copy leaves such rows of a hidden table to the backfill: AppendText and
// AppendValue decide it in Go, and OversizeSQL in Postgres.
const MaxValueBytes = stream.MaxValueBytes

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
	if *s+arrayOverhead > MaxValueBytes {
		return ErrTooLarge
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

var ErrTooLarge = fmt.Errorf("a value takes over %d MiB", MaxValueBytes>>20)

// maxRowBytes bounds what is read of one row, since a node needs about ten times that to take the row in. No one column
// is at fault in such a row. So its whole table is hidden, and the backfill waits at the row until that is mended. In the
// stream it ends the epoch instead, if it might not be too long for a tailer that reads the other form; see package stream.
const maxRowBytes = stream.MaxRowBytes

// rowOverhead is more than a row takes besides the values that OversizeSQL measures.
const rowOverhead = 1 << 20

var ErrRowTooLong = stream.ErrRowTooLong

// OversizeSQL returns an expression for the name of the first column of the row t whose value is too long. If there is
// none, it gives the empty text for a row that is too long as a whole, and otherwise NULL.
func OversizeSQL(table *row.Table) string {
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
		suspect += fmt.Sprintf(" or %s operator(pg_catalog.>) %d", size, min(MaxValueBytes, (maxRowBytes-rowOverhead)/len(sizes)))
	}
	return fmt.Sprintf(`(case when %s then (
		select coalesce((pg_catalog.array_agg(v.name) filter (where v.bytes operator(pg_catalog.>) %d))[1],
		case when pg_catalog.sum(v.bytes) operator(pg_catalog.>) %d then '' end) from (values %s) v(name, bytes)) end)`,
		suspect, MaxValueBytes, maxRowBytes-rowOverhead, named)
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
	return pg.SQLState(err) == notInRepertoire || pg.SQLState(err) == untranslatable
}

// WhyUnreadable returns the reason to give up the slot for an error of its stream, or "". The slot would fail at that commit
// for ever, and only a new one starts past it.
func WhyUnreadable(err error) string {
	switch {
	case unprintable(err) || errors.Is(err, ErrRowTooLong):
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

// OversizedColumn is ErrTooLarge, with the column that has the value.
type OversizedColumn string

func (c OversizedColumn) Error() string { return fmt.Sprintf("in %s, %v", string(c), ErrTooLarge) }

func (OversizedColumn) Unwrap() error { return ErrTooLarge }
