package upstream

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/planless"
	"github.com/levada-sync/levada/internal/row"
)

// This file copies and backfills the tables that package planless finds.

// A backfill without a plan can lock no row, so it keeps the whole table's writers waiting. These bound that wait.
const (
	maxPlanlessTable = 16 << 20 // in Postgres
	maxPlanlessChunk = 32 << 20
)

// oversizedColumn is errTooLarge, with the column that has the value.
type oversizedColumn string

func (c oversizedColumn) Error() string { return fmt.Sprintf("in %s, %v", string(c), errTooLarge) }
func (oversizedColumn) Unwrap() error   { return errTooLarge }

// parseRow makes a row of a table from its values as Postgres prints them.
func parseRow(dst row.Row, t *row.Table, texts [][]byte) (_ row.Row, err error) {
	for i, text := range texts {
		if dst, err = appendText(dst, t.Type(i), text); errors.Is(err, errTooLarge) {
			return dst, oversizedColumn(t.Columns[i].Name)
		} else if err != nil {
			return dst, err
		}
	}
	return dst, nil
}

func namesOfColumns(t *row.Table) (names []string) {
	for _, c := range t.Columns {
		names = append(names, c.Name)
	}
	return names
}

// copyPlanless leaves the same values to a hidden table's backfill as copySQL does.
func (p part) copyPlanless(ctx context.Context, conn *pgx.Conn, sink func(*row.Table, row.Row) error) error {
	var r row.Row
	return planless.Read(ctx, conn, p.leaf.Name, namesOfColumns(p.table), func(texts [][]byte) (err error) {
		if r, err = parseRow(r[:0], p.table, texts); err == nil {
			return sink(p.table, r)
		} else if p.table.Hidden && errors.Is(err, errTooLarge) {
			return nil
		}
		return err
	})
}

// hideGenerated is for a table with generated columns, which only a query can read. This copy fails, and has those columns
// hidden for the next.
func (c *copier) hideGenerated(ctx context.Context, conn *pgx.Conn, t *row.Table, cause planless.Relation) (err error) {
	for _, column := range t.Columns {
		if column.Generated && err == nil {
			err = c.state.spoil(ctx, conn, t, column.Name)
		}
	}
	return errors.Join(errors.New(cannotCopy(cause).String()), err)
}

// backfillPlanless sends a whole table as one chunk. If it cannot, it leaves a backfill that has not ended in levada.fill,
// which planlessNeed reports.
func (r *reconciler) backfillPlanless(f *backfill, e *entry, cause planless.Relation) (moved bool, _ error) {
	f.notBefore = time.Now().Add(publishRetry)
	var size int64
	err := r.conn.QueryRow(r.running, "select coalesce(sum(pg_table_size(leaf)), 0) from unnest($1::oid[]) leaf",
		e.Note.Shape.leafOIDs()).Scan(&size)
	if err != nil {
		return false, err
	}
	switch {
	case e.Note.Shape.syncsGenerated(e.Shadow):
		return false, errors.New(cannotCopy(cause).String())
	case size > maxPlanlessTable || time.Since(f.readInVain) < time.Minute:
		err = errTooLargeToLock
	default:
		err = pgx.BeginFunc(r.running, r.conn, func(pgx.Tx) error { return r.sendWhole(f, e) })
		if state := sqlState(err); err != nil && state != lockNotAvailable && state != deadlockDetected {
			f.readInVain = time.Now()
		}
	}
	if err == nil {
		return true, r.finish(f)
	}
	_, failure := r.conn.Exec(r.running, fillEndedSQL, r.epoch.ID, f.birth, f.name, false)
	return false, errors.Join(fmt.Errorf("%v (%v)", cannotBackfill(cause), err), failure)
}

var errTooLargeToLock = errors.New("the table is too large to read while its writers wait")

const fillEndedSQL = `insert into levada.fill (epoch, birth, name, ended) values ($1, $2, $3, $4)
	on conflict (epoch, birth) do update set ended = $4, after = null, obstacle = null`

// sendWhole runs in a transaction. The table stays locked until the commit, so the stream has its rows as they are at
// exactly that version. The timeouts free the lock of a process that has frozen.
func (r *reconciler) sendWhole(f *backfill, e *entry) error {
	_, err := r.conn.Exec(r.running, outwaitSQL(e.Note.Shape.OID, false)+fmt.Sprintf(`select set_config(name, '%s', true) from unnest(array[
			'lock_timeout', 'idle_in_transaction_session_timeout', 'tcp_user_timeout']) name;
		lock table %s in share mode; select set_config('statement_timeout', '%[1]s', true)`, tablePatience, e.Note.Wanted.quoted()))
	if err != nil {
		return err
	}
	// The note may be older than the catalog, which the lock now keeps still.
	columns := namesOfColumns(e.Shadow)
	var leaves []string
	var types []uint32
	err = r.conn.QueryRow(r.running, `select
			array(select oid::regclass::text from pg_class
				where relkind = 'r' and oid in (select $1::oid union select relid from pg_partition_tree($1))),
			array(select coalesce(atttypid, 0) from unnest($3::name[]) with ordinality c(name, place)
				left join pg_attribute on (attrelid, attname) = ($1, name) order by place)
		where to_regclass($2) = $1`, e.Note.Shape.OID, e.Note.Wanted.quoted(), columns).Scan(&leaves, &types)
	if err != nil {
		return err
	}
	chunk, parsed := []byte{}, row.Row{}
	var unfit error // which the reader does not return, since that would close the connection
	for _, leaf := range leaves {
		err := planless.Read(r.running, r.conn, leaf, columns, func(texts [][]byte) error {
			if unfit == nil {
				parsed, unfit = parseRow(parsed[:0], e.Shadow, texts)
				chunk = appendPrintedRecord(chunk, types, texts)
			}
			if len(chunk) > maxPlanlessChunk {
				unfit = errTooLargeToLock
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if unfit != nil {
		return unfit
	}
	var batch pgx.Batch
	batch.Queue(fillEndedSQL, r.epoch.ID, f.birth, f.name, true)
	batch.Queue("delete from levada.missed where birth = $1", f.birth)
	batch.Queue("select pg_logical_emit_message(true, $1, $2::bytea)", chunkPrefix(r.epoch.ID, f.birth), chunk)
	return r.conn.SendBatch(r.running, &batch).Close()
}

// appendPrintedRecord writes what record_send would, but with texts for values, which it marks by a negative width.
func appendPrintedRecord(dst []byte, types []uint32, texts [][]byte) []byte {
	dst = binary.BigEndian.AppendUint32(dst, uint32(-len(texts)))
	for i, text := range texts {
		size := len(text)
		if text == nil {
			size = -1
		}
		dst = binary.BigEndian.AppendUint32(dst, types[i])
		dst = append(binary.BigEndian.AppendUint32(dst, uint32(size)), text...)
	}
	return dst
}

func cannotBackfill(r planless.Relation) Need {
	return Need{Why: r.Why + ", so the table's backfill waits", Command: r.Remedy}
}

func cannotCopy(r planless.Relation) Need {
	return Need{Why: r.Why + ", so its generated columns cannot be read, and a copy or a repair hides them", Command: r.Remedy}
}

// syncsGenerated reports whether a table that has this shape syncs a generated column.
func (t *tableShape) syncsGenerated(synced *row.Table) bool {
	return slices.ContainsFunc(synced.Columns, func(c row.Column) bool { return t.named(c.Name).Generated })
}

// planlessNeed finds the tables that must be read with a plan, and cannot be.
func planlessNeed(ctx context.Context, conn *pgx.Conn) (needs []Need, _ error) {
	var leaves []uint32
	var unfinished []string
	err := conn.QueryRow(ctx, `select
		array(with recursive tree(relid) as (
				select prrelid from pg_publication_rel join pg_publication p on p.oid = prpubid where pubname = 'levada'
				union all select inhrelid from tree join pg_inherits on inhparent = relid)
			table tree),
		array(select name from levada.fill f join levada.epoch e on e.id = f.epoch where not f.ended)`).Scan(&leaves, &unfinished)
	if err != nil {
		return nil, err
	}
	found, err := planless.Hopeless(ctx, conn, leaves)
	if err != nil || len(found) == 0 {
		return nil, err
	}
	notes, err := readNotes(ctx, conn)
	for _, n := range notes {
		i := slices.IndexFunc(found, func(r planless.Relation) bool { return n.Shape.leaf(r.OID) != nil })
		switch {
		case i < 0:
		case n.Shape.syncsGenerated(n.read(nil).table):
			needs = append(needs, cannotCopy(found[i]))
		case slices.Contains(unfinished, n.Wanted.Name):
			needs = append(needs, cannotBackfill(found[i]))
		}
	}
	return needs, err
}

// examinePlanless says, of each table that has no plan, what Levada cannot do or could not later. It needs no installation.
func examinePlanless(ctx context.Context, conn *pgx.Conn, schema *row.Schema, shapes []tableShape) (needs []Need, _ error) {
	for i, shape := range shapes {
		switch found, err := planless.Hopeless(ctx, conn, shape.leafOIDs()); {
		case err != nil:
			return nil, err
		case len(found) == 0:
		case shape.syncsGenerated(schema.Tables[i]):
			needs = append(needs, cannotCopy(found[0]))
		default:
			needs = append(needs, Need{Warning: true, Command: found[0].Remedy, Why: fmt.Sprintf(
				"%s, so the table is copied more slowly, and cannot be backfilled once it has over %d MiB", found[0].Why, maxPlanlessTable>>20)})
		}
	}
	return needs, nil
}
