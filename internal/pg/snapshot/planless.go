package snapshot

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/planless"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/row"
)

// This file copies and backfills the tables that package planless finds.

// A backfill without a plan can lock no row, so it keeps the whole table's writers waiting. These bound that wait.
const (
	MaxPlanlessTable = 16 << 20 // in Postgres
	maxPlanlessChunk = 32 << 20
)

// copyPlanless leaves the same values to a hidden table's backfill as copySQL does.
func (p part) copyPlanless(ctx context.Context, conn *pgx.Conn, sink func(*row.Table, row.Row) error) error {
	var r row.Row
	return planless.Read(ctx, conn, p.leaf.Name, schema.NamesOfColumns(p.table), func(texts [][]byte) (err error) {
		if r, err = cell.ParseRow(r[:0], p.table, texts); err == nil {
			return sink(p.table, r)
		} else if p.table.Hidden && errors.Is(err, cell.ErrTooLarge) {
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
			err = c.state.Spoil(ctx, conn, t, column.Name)
		}
	}
	return errors.Join(errors.New(CannotCopy(cause).String()), err)
}

// backfillPlanless sends a whole table as one chunk. If it cannot, it leaves a backfill that has not ended in levada.fill,
// which planlessNeed reports.
func (b *Backfiller) backfillPlanless(f *backfill, e *schema.Entry, cause planless.Relation) (moved bool, _ error) {
	f.notBefore = time.Now().Add(PublishRetry)
	var size int64
	err := b.Conn.QueryRow(b.Running, "select coalesce(sum(pg_table_size(leaf)), 0) from unnest($1::oid[]) leaf",
		e.Note.Shape.LeafOIDs()).Scan(&size)
	if err != nil {
		return false, err
	}
	switch {
	case e.Note.Shape.SyncsGenerated(e.Shadow):
		return false, errors.New(CannotCopy(cause).String())
	case size > MaxPlanlessTable || time.Since(f.readInVain) < time.Minute:
		err = errTooLargeToLock
	default:
		err = pgx.BeginFunc(b.Running, b.Conn, func(pgx.Tx) error { return b.sendWhole(f, e) })
		if state := pg.SQLState(err); err != nil && state != pg.LockNotAvailable && state != pg.DeadlockDetected {
			f.readInVain = time.Now()
		}
	}
	if err == nil {
		b.ended = append(b.ended, f)
		return true, nil
	}
	_, failure := b.Conn.Exec(b.Running, fillEndedSQL, b.Epoch, f.birth, f.name, false)
	return false, errors.Join(fmt.Errorf("%v (%v)", CannotBackfill(cause), err), failure)
}

var errTooLargeToLock = errors.New("the table is too large to read while its writers wait")

const fillEndedSQL = `insert into levada.fill (epoch, birth, name, ended) values ($1, $2, $3, $4)
	on conflict (epoch, birth) do update set ended = $4, after = null, obstacle = null`

// sendWhole runs in a transaction. The table stays locked until the commit, so the stream has its rows as they are at
// exactly that version. The timeouts free the lock of a process that has frozen.
func (b *Backfiller) sendWhole(f *backfill, e *schema.Entry) error {
	_, err := b.Conn.Exec(b.Running, schema.OutwaitSQL(e.Note.Shape.OID, false)+fmt.Sprintf(`select set_config(name, '%s', true) from unnest(array[
			'lock_timeout', 'idle_in_transaction_session_timeout', 'tcp_user_timeout']) name;
		lock table %s in share mode; select set_config('statement_timeout', '%[1]s', true)`, schema.TablePatience, e.Note.Wanted.Quoted()))
	if err != nil {
		return err
	}
	// The note may be older than the catalog, which the lock now keeps still.
	columns := schema.NamesOfColumns(e.Shadow)
	var leaves []string
	var types []uint32
	err = b.Conn.QueryRow(b.Running, `select
			array(select oid::regclass::text from pg_class
				where relkind = 'r' and oid in (select $1::oid union select relid from pg_partition_tree($1))),
			array(select coalesce(atttypid, 0) from unnest($3::name[]) with ordinality c(name, place)
				left join pg_attribute on (attrelid, attname) = ($1, name) order by place)
		where to_regclass($2) = $1`, e.Note.Shape.OID, e.Note.Wanted.Quoted(), columns).Scan(&leaves, &types)
	if err != nil {
		return err
	}
	chunk, parsed := []byte{}, row.Row{}
	var unfit error // which the reader does not return, since that would close the connection
	for _, leaf := range leaves {
		err := planless.Read(b.Running, b.Conn, leaf, columns, func(texts [][]byte) error {
			if unfit == nil {
				parsed, unfit = cell.ParseRow(parsed[:0], e.Shadow, texts)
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
	batch.Queue(fillEndedSQL, b.Epoch, f.birth, f.name, true)
	batch.Queue("delete from levada.missed where birth = $1", f.birth)
	batch.Queue("select pg_logical_emit_message(true, $1, $2::bytea)", ChunkPrefix(b.Epoch, f.birth), chunk)
	return b.Conn.SendBatch(b.Running, &batch).Close()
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

func CannotBackfill(r planless.Relation) pg.Need {
	return pg.Need{Why: r.Why + ", so the table's backfill waits", Command: r.Remedy}
}

func CannotCopy(r planless.Relation) pg.Need {
	return pg.Need{Why: r.Why + ", so its generated columns cannot be read, and a copy or a repair hides them", Command: r.Remedy}
}
