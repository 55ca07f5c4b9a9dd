package snapshot

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/wal"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/sys/phases"
)

// A Copy from a Base need not read all of a table. The WAL since the base says on which pages rows were written, and which keys
// rows have lost. Only SQL says what became of those, so the WAL may name too many. Journal 2760 shows that it misses none.

const (
	// The WAL is read if it is shorter than this, or than the tables that it would spare, and if that takes no longer than this.
	shortWAL    = 64 << 20
	walPatience = 2 * time.Minute

	pagesAtOnce, keysAtOnce = 2048, 4096 // in one part
)

var errAltered = errors.New("it has been altered")

// walStartSQL returns a position before all the WAL of the transactions from $1 on, or 0. One mark was written by a transaction
// that began before those, and that mark's snapshot shows another as committed, whose position was therefore read earlier still.
const walStartSQL = `with mark as (
		select position, horizon, horizon + ((writer - horizon) & x'ffffffff'::int8) as writer
		from (select position, horizon::text::int8, xmin::text::int8 as writer from levada.mark) m where horizon > ` + oldestHorizonSQL + `)
	select coalesce(max(position), 0) from mark where writer < (select max(horizon) from mark where writer <= $1)`

// steadySQL returns a leaf's wal.Columns, if it has had its file and its replica identity since before a horizon.
func steadySQL(horizon uint64) string {
	return fmt.Sprintf(`select case when relam = (select oid from pg_am where amname = 'heap') and not (%s) and (relreplident = 'f' or exists (
			select from pg_index i where indrelid = c.oid and (relreplident = 'd' and indisprimary or relreplident = 'i' and indisreplident) and not (%s)))
		then %s end from pg_class c where oid = $1`,
		recentSQL("c", horizon), recentSQL("i", horizon), wal.ColumnsSQL("c.oid", "$2::text[]"))
}

// sharedFilesSQL lists the numbers that several files have, as they can in two tablespaces. The WAL is read by that number alone.
const sharedFilesSQL = "select array(select relfilenode from pg_class where relfilenode <> 0 group by 1 having count(*) > 1)"

// narrow replaces the parts of each table about which the WAL leaves no doubt. A failure to read the WAL only costs time.
func (c *copier) narrow(ctx context.Context, timeline int32, position uint64) error {
	base := c.options.Base
	if base == nil || base.state == nil || c.options.Suspects == nil {
		return nil
	}
	span := wal.Span{Timeline: timeline, To: position, FirstXID: uint32(base.horizon)}
	heaps, spared, err := c.findSteady(ctx, &span.From)
	switch {
	case err != nil || len(heaps) == 0:
		return err
	case span.From == 0:
		err = errors.New("the marks do not reach back far enough")
	case span.To-span.From > uint64(max(spared, shortWAL)):
		err = errors.New("more has been written than the tables hold")
	default:
		brief, cancel := context.WithTimeout(ctx, walPatience)
		defer cancel()
		err = wal.Survey(brief, c.db, span, heaps)
	}
	if phases.End(ctx, "read_wal"); err != nil {
		c.db.Log.Info("scanning whole tables, since the WAL does not say what has changed", "reason", err)
		return ctx.Err()
	}
	for _, t := range c.state.Schema.Tables {
		if err := c.narrowTable(t, heaps); err != nil {
			c.db.Log.Info("scanning a whole table, since the WAL does not say what has changed", "table", t.Name, "reason", err)
		}
	}
	c.progress.TotalBytes = 0
	for _, p := range c.parts {
		c.progress.TotalBytes += p.bytes
	}
	c.db.Log.Info("read the WAL of the gap", "mib", (span.To-span.From)>>20, "mib_of_tables_to_read", c.progress.TotalBytes>>20)
	return nil
}

// findSteady returns the leaves that are stored as they were at the base, by their files, and their size.
func (c *copier) findSteady(ctx context.Context, walStart *uint64) (heaps map[uint32]*wal.Heap, size int64, _ error) {
	base := c.options.Base
	heaps = map[uint32]*wal.Heap{}
	var batch pgx.Batch
	batch.Queue(walStartSQL, base.horizon).QueryRow(func(r pgx.Row) error { return r.Scan(walStart) })
	var shared []uint32
	batch.Queue(sharedFilesSQL).QueryRow(func(r pgx.Row) error { return r.Scan(&shared) })
	for _, s := range c.sources {
		if s.horizon == 0 || s.planless {
			continue
		}
		var key []string
		for _, column := range keyOf(s.table).Columns {
			key = append(key, column.Name)
		}
		batch.Queue(steadySQL(s.horizon), s.leaf.OID, key).QueryRow(func(r pgx.Row) error {
			heap := new(wal.Heap)
			err := r.Scan(&heap.Columns)
			if s.key = keyColumns(heap.Columns); len(s.key) == len(key) && !slices.Contains(shared, s.file) {
				heaps[s.file], size = heap, size+s.size
			}
			return err
		})
	}
	err := c.workers[0].conn.SendBatch(ctx, &batch).Close()
	return heaps, size, err
}

func keyColumns(all []wal.Column) []wal.Column {
	key := slices.DeleteFunc(slices.Clone(all), func(c wal.Column) bool { return c.Place == 0 })
	slices.SortFunc(key, func(a, b wal.Column) int { return a.Place - b.Place })
	return key
}

func (c *copier) narrowTable(t *row.Table, heaps map[uint32]*wal.Heap) error {
	base := c.options.Base
	if base.Ancestor(t) == nil {
		return nil
	} else if had := base.state.Entries[t.Name]; had == nil || !sameLeaves(&had.Note, &c.state.Entries[t.Name].Note) {
		return errAltered
	}
	var parts []part
	var suspects []row.Row
	for _, s := range c.sources {
		heap := heaps[s.file]
		switch {
		case s.table != t:
			continue
		case heap == nil:
			return errAltered
		case heap.Doubt != nil:
			return heap.Doubt
		}
		for pages := range slices.Chunk(slices.Sorted(maps.Keys(heap.Pages)), pagesAtOnce) {
			parts = append(parts, part{
				source: s, pages: pages, from: int64(pages[0]), to: int64(pages[len(pages)-1]) + 1, bytes: int64(len(pages)) * s.pageBytes,
			})
		}
		for keys := range slices.Chunk(heap.Keys, keysAtOnce) {
			parts = append(parts, part{source: s, suspects: keys})
		}
		for _, values := range heap.Keys {
			key, err := appendKey(nil, t, values)
			if err != nil {
				return err
			}
			suspects = append(suspects, key)
		}
	}
	c.parts = append(slices.DeleteFunc(c.parts, func(p part) bool { return p.table == t }), parts...)
	c.suspects[t] = suspects
	return nil
}

// sameLeaves reports whether a table has had the same leaves all the time between two notes. A partition can come and go.
func sameLeaves(was, now *schema.Note) bool {
	return was.Number == now.Number || now.Shape.Kind == "r" && was.Shape.OID == now.Shape.OID
}

func appendKey(key row.Row, t *row.Table, values [][]byte) (_ row.Row, err error) {
	for i, column := range t.Key {
		if cell.NeedsText(t.Type(column)) {
			return nil, errors.New("its key is synced as text")
		} else if key, err = cell.AppendValue(key, t.Type(column), values[i]); err != nil {
			return nil, err
		}
	}
	return key, nil
}

// pagesSQL gives the rows on the part's pages that are not older than the horizon.
func (p part) pagesSQL() string {
	var first, past []byte
	for i, page := range p.pages {
		if i == 0 || p.pages[i-1] != page-1 {
			first = fmt.Appendf(first, `,"(%d,0)"`, page)
		}
		if i == len(p.pages)-1 || p.pages[i+1] != page+1 {
			past = fmt.Appendf(past, `,"(%d,0)"`, page+1)
		}
	}
	return fmt.Sprintf(`copy (select r.* from unnest('{%s}'::tid[], '{%s}'::tid[]) pages(first, past), lateral (
		select %s from only %s t where t.ctid >= pages.first and t.ctid < pages.past and %s offset 0) r) to stdout (format binary)`,
		first[1:], past[1:], cell.SelectList(p.table), p.leaf.Name, recentSQL("t", p.horizon))
}

// lookUp gives the keys of the rows that equal one of the part's suspects. Their age plays no part, since a row that the base has can
// seem recent, and yet lie on a page that the WAL does not name.
func (p part) lookUp(ctx context.Context, conn *pgx.Conn, unchanged rowSink) error {
	var arrays, names, tests []string
	var values [][]byte
	for i, c := range p.key {
		name := pgx.Identifier{p.table.Columns[p.table.Key[i]].Name}.Sanitize()
		arrays, names = append(arrays, fmt.Sprintf("$%d::%s[]", i+1, c.TypeName)), append(names, name)
		tests = append(tests, fmt.Sprintf("t.%s::%s operator(%s.=) k.%[1]s", name, c.TypeName, c.Schema))
		values = append(values, binaryArray(c.Type, p.suspects, i))
	}
	sql := fmt.Sprintf("select %s from only %s t where exists (select from unnest(%s) k(%s) where %s)",
		cell.SelectList(keyOf(p.table)), p.leaf.Name,
		strings.Join(arrays, ", "), strings.Join(names, ", "), strings.Join(tests, " and "))
	inBinary := []int16{pgx.BinaryFormatCode}
	result := conn.PgConn().ExecParams(ctx, sql, values, nil, inBinary, inBinary).Read()
	for _, found := range result.Rows {
		key, err := appendKey(nil, p.table, found)
		if err == nil {
			err = unchanged(p.table, key)
		}
		if err != nil {
			return err
		}
	}
	return result.Err
}

// binaryArray has one column of some keys.
func binaryArray(element uint32, keys []wal.Key, column int) (array []byte) {
	const dimensions, flags, lowerBound = 1, 0, 1
	for _, n := range []uint32{dimensions, flags, element, uint32(len(keys)), lowerBound} {
		array = binary.BigEndian.AppendUint32(array, n)
	}
	for _, key := range keys {
		array = append(binary.BigEndian.AppendUint32(array, uint32(len(key[column]))), key[column]...)
	}
	return array
}
