package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/planless"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/row"
)

// copyWorker reads parts through one connection, which between parts is at the savepoint "part" and has no lock. So it never
// waits for one table while it keeps another from a migration, and a migration waits for one part at most.
type copyWorker struct {
	copier     *copier
	number     int
	conn       *pgx.Conn
	inSnapshot bool
}

func (w *copyWorker) work(ctx context.Context) error {
	defer pg.HangUp(w.conn)
	for p, ok := w.copier.nextPart(); ok; p, ok = w.copier.nextPart() {
		err := w.read(ctx, p)
		isLocked := pg.SQLState(err) == pg.LockNotAvailable || pg.SQLState(err) == pg.DeadlockDetected
		if err == nil || isLocked {
			_, err = w.conn.Exec(ctx, "rollback to part")
		}
		if err != nil {
			return fmt.Errorf("copying %s: %w", p.table.Name, err)
		}
		if isLocked {
			w.copier.postpone(p)
			w.copier.report(Progress{Awaited: fmt.Sprintf("the lock on %s%s", p.leaf.Name, w.lockers(ctx, p.leaf.OID))})
		}
	}
	return nil
}

func (w *copyWorker) lockers(ctx context.Context, relation uint32) (clause string) {
	_ = w.conn.QueryRow(ctx, `select ', which is held or awaited by ' || string_agg(coalesce('process ' || pid, 'a prepared transaction'), ', ')
		from pg_locks join pg_database d on d.oid = database and datname = current_database()
		where relation = $1 and locktype = 'relation' and mode = 'AccessExclusiveLock'`, relation).Scan(&clause) // it is only a hint
	return clause
}

// leaveSnapshot has the next part take a snapshot of its own, which it does once it has its lock.
func (w *copyWorker) leaveSnapshot(ctx context.Context) error {
	w.copier.mu.Lock()
	w.inSnapshot, w.copier.options.Draft.Mixed = false, true
	w.copier.mu.Unlock()
	_, err := w.conn.Exec(ctx, "rollback; begin isolation level repeatable read read only; savepoint part")
	return err
}

// read fails for want of a lock only if it has given no row.
func (w *copyWorker) read(ctx context.Context, p part) error {
	if p.replaced.Load() && !p.anew {
		w.copier.report(Progress{Bytes: p.bytes})
		return nil
	}
	if w.copier.adrift.Load() {
		if err := w.leaveSnapshot(ctx); err != nil {
			return err
		}
	}
	var rows int64
	sameFile, err := w.lock(ctx, p)
	if err == nil && !w.inSnapshot {
		if err := w.copier.flusher.flush(ctx, w.copier.db); err != nil {
			return err
		}
	}
	switch {
	case errors.Is(err, errLeafGone) && w.copier.options.Vanished != nil, err == nil && !sameFile && !p.anew:
		return w.giveUpFile(ctx, p)
	case err == nil:
		sink := func(t *row.Table, r row.Row) error { rows++; return w.copier.options.Sink(w.number, t, r) }
		unchanged := func(t *row.Table, key row.Row) error { rows++; return w.copier.options.Unchanged(w.number, t, key) }
		err = p.copy(ctx, w.conn, sink, unchanged)
	}
	switch {
	case errors.Is(err, cell.ErrTooLarge) || cell.WhyUnreadable(err) != "":
		return errors.Join(err, w.copier.hideOversized(ctx, p, err))
	case isTablesFault(err):
		return errors.Join(err, w.copier.hideTable(ctx, p.table, err))
	case err != nil && rows > 0 && pg.SQLState(err) != "":
		return errors.New(err.Error())
	case err != nil:
		return err
	}
	if draft := w.copier.options.Draft; draft != nil && !p.anew {
		draft.Done(w.number, p.table, p.piece())
	}
	w.copier.report(Progress{Rows: rows, Bytes: p.bytes})
	return nil
}

var ErrRewritten = errors.New("truncated or rewritten during the copy: try again")

var errLeafGone = fmt.Errorf("it was dropped or renamed during the copy, so %w", schema.ErrMigrating)

// lock takes a part's leaf, and checks that it is still what the snapshot has. TRUNCATE and rewrites give a leaf a new file,
// in which an older snapshot may see no rows.
func (w *copyWorker) lock(ctx context.Context, p part) (sameFile bool, _ error) {
	const invalidSchema = "3F000"
	sql := fmt.Sprintf(`lock table only %s in access share mode;
		select pg_relation_filenode(%d) = %d, pg_typeof(null::%[1]s) = (select reltype from pg_class where oid = %[2]d), %[4]s`,
		p.leaf.Name, p.leaf.OID, p.file, p.sameColumns)
	if p.needsPath {
		sql += "; " + planless.PathSQL(p.leaf.OID)
	}
	results, err := w.conn.PgConn().Exec(ctx, sql).ReadAll()
	holds := func(column int) bool { return string(results[1].Rows[0][column]) == "t" }
	switch state := pg.SQLState(err); {
	case state == pg.UndefinedTable, state == invalidSchema, err == nil && !holds(1):
		return false, errLeafGone
	case state == pg.UndefinedColumn, err == nil && !holds(2):
		return false, fmt.Errorf("its columns changed during the copy, so %w", schema.ErrMigrating)
	}
	return err == nil && holds(0), err
}

// giveUpFile goes on without the file that the snapshot has for a leaf, if the options allow that.
func (w *copyWorker) giveUpFile(ctx context.Context, p part) error {
	switch first := !p.replaced.Swap(true); {
	case !first:
	case w.copier.options.Draft != nil:
		w.copier.adrift.Store(true)
		w.copier.postpone(part{source: p.source, to: pastLastPage, anew: true})
	case w.copier.options.Vanished == nil:
		return fmt.Errorf("%s was %w", p.leaf.Name, ErrRewritten)
	default:
		now, err := w.copier.db.Now(ctx)
		if err != nil {
			return err
		}
		gone := Vanished{Table: p.table, Before: now.Position}
		if !p.table.Hidden {
			gone.Portion = w.copier.state.Entries[p.table.Name].Portion([]schema.LeafShape{p.leaf})
		}
		w.copier.mu.Lock()
		w.copier.options.Vanished(gone)
		w.copier.mu.Unlock()
	}
	w.copier.report(Progress{Bytes: p.bytes})
	return nil
}

// isTablesFault reports whether a read failed in a way that will last, and that spares other tables.
func isTablesFault(err error) bool {
	const dataCorrupted, indexCorrupted = "XX001", "XX002"
	return slices.Contains([]string{pg.InsufficientPrivilege, dataCorrupted, indexCorrupted}, pg.SQLState(err))
}

// hideTable leaves a table to a backfill, so that the next copy succeeds without it. The backfill reports the cause.
func (c *copier) hideTable(ctx context.Context, t *row.Table, cause error) error {
	if t.ID == row.LedgerTable {
		return nil
	}
	c.db.Log.Warn("a table cannot be read, and is hidden from clients until it can", "table", t.Name, "error", cause)
	return pg.WithConn(ctx, c.db, func(conn *pgx.Conn) error { return c.state.Spoil(ctx, conn, t, t.Columns[t.Key[0]].Name) })
}
