package upstream

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// A mint locks many tables in one transaction, in a mode that conflicts with migrations, index builds and VACUUM. If it
// waited for one table while it had another, it could hold up the app's use of that, or deadlock with the app. So if a table
// is busy, it lets go of everything and begins again, by queueing for that table alone.
//
// There may never be a moment at which all tables are free, and nothing is synced until the mint ends. So later attempts
// wait for the other tables too, and keep what they have: first briefly, and in the end for as long as it takes.
const (
	attemptsWithoutWaiting = 2
	attemptsWithALimit     = 20
)

// lockTimeout is the lock_timeout of an attempt, in SQL. The brief one outlasts deadlock_timeout, which is when an autovacuum
// gives way. It ends before twice that, so whoever begins to wait for this session meanwhile never finds a deadlock.
func lockTimeout(attempt int) string {
	if attempt < attemptsWithALimit {
		return "(select least(setting::int * 1.5, 1e9)::int from pg_settings where name = 'deadlock_timeout')"
	}
	return "0"
}

// busyTableError is the quoted name of a table that a mint could not lock in time.
type busyTableError struct {
	table string
	all   []string // those that the attempt wanted
}

func (e busyTableError) Error() string { return e.table + " is locked" }

// publishWhenFree commits publish.
func (c *slotClaim) publishWhenFree(ctx context.Context) (first *state, err error) {
	var awaited busyTableError
	for attempt := 0; ; attempt++ {
		err = pgx.BeginFunc(ctx, c.conn, func(pgx.Tx) (err error) {
			if awaited.table != "" {
				if err := awaitTable(ctx, c.conn, awaited); err != nil {
					return err
				}
			}
			first, err = c.publish(ctx, attempt)
			return err
		})
		table, busy := errors.AsType[busyTableError](err)
		if !busy {
			return first, err
		}
		awaited = table
		c.db.log.Info("the new epoch waits for a migration, an index build or a VACUUM", "table", awaited.table)
		// This fills the session's catalog cache. Else LOCK would queue with a snapshot, for which an index build would wait.
		if _, err := c.conn.Exec(ctx, "select has_table_privilege($1::text, 'update')", awaited.table); err != nil {
			return nil, err
		}
	}
}

// awaitTable queues for the busy table, and tries for all others in the same round trip. So it is there before a job
// that goes through the tables one by one, as vacuumdb does.
func awaitTable(ctx context.Context, conn *pgx.Conn, busy busyTableError) error {
	statements := []string{lockSQL(busy.table), "savepoint others"}
	for _, table := range busy.all {
		statements = append(statements, lockSQL(table)+" nowait")
	}
	_, err := conn.Exec(ctx, strings.Join(statements, ";")+";release others")
	if err != nil {
		if _, undone := conn.Exec(ctx, "rollback to others"); undone == nil {
			return nil
		}
	}
	return busy.explain(err)
}

// lockSQL uses a mode that holds up no reader or writer.
func lockSQL(table string) string {
	return "lock table only " + table + " in share update exclusive mode"
}

func (e busyTableError) explain(err error) error {
	if state := sqlState(err); state == lockNotAvailable || state == deadlockDetected {
		return e
	}
	return err
}

// lockTables locks what the publication will, and the partitions that prepare will change.
func lockTables(ctx context.Context, conn *pgx.Conn, notes []note, attempt int) error {
	var changed, leaves []uint32
	for _, n := range notes {
		if err := n.prepared().check(ctx, conn); errors.Is(err, ErrSetup) {
			continue
		} else if err != nil {
			return err
		}
		changed = append(changed, n.Shape.OID)
		for _, leaf := range n.Shape.Leaves {
			leaves = append(leaves, leaf.OID)
			if leaf.lacksIdentity() || !slices.Equal(leaf.Emitted.columns(), n.triggerColumns()) {
				changed = append(changed, leaf.OID)
			}
		}
	}
	rows, _ := conn.Query(ctx, `select oid::regclass::text from pg_class
		where (oid = any ($1) or oid = any ($2) and not relispartition or oid = any ($3::text[]::regclass[]))
			and has_table_privilege(oid, 'update, delete, truncate') order by oid`, changed, leaves, ownPublished)
	tables, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, "select set_config('lock_timeout', "+lockTimeout(attempt)+"::text, true)"); err != nil {
		return err
	}
	option := ""
	if attempt < attemptsWithoutWaiting {
		option = " nowait"
	}
	for _, table := range tables {
		if _, err := conn.Exec(ctx, lockSQL(table)+option); err != nil {
			return busyTableError{table, tables}.explain(err)
		}
	}
	_, err = conn.Exec(ctx, "set local lock_timeout = 0")
	return err
}
