package upstream

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"
)

// A mint locks many tables in one transaction, in a mode that conflicts with migrations, index builds and VACUUM. If it
// waited for one table while it had another, it would hold up the app's use of that, or deadlock with the app. So it takes
// them all without waiting. If one is busy, it lets go of everything, waits for that one alone, and begins again.

// busyTableError is the quoted name of a table that a mint could not lock at once.
type busyTableError string

func (e busyTableError) Error() string { return string(e) + " is locked" }

// publishWhenFree commits publish.
func (c *slotClaim) publishWhenFree(ctx context.Context) (first *state, err error) {
	for {
		err = pgx.BeginFunc(ctx, c.conn, func(pgx.Tx) (err error) { first, err = c.publish(ctx); return err })
		table, busy := errors.AsType[busyTableError](err)
		if !busy {
			return first, err
		}
		c.db.log.Info("the new epoch waits for a migration, an index build or a VACUUM", "table", string(table))
		if err := awaitTable(ctx, c.conn, string(table)); err != nil {
			return nil, err
		}
	}
}

// awaitTable queues in a mode that holds up no reader or writer. Each wait outlasts deadlock_timeout, which is when an
// autovacuum gives way. It ends before twice that, so an index build that has begun to wait for this session's
// snapshot never finds a deadlock.
func awaitTable(ctx context.Context, conn *pgx.Conn, table string) error {
	for {
		_, err := conn.Exec(ctx, `select set_config('lock_timeout', least(setting::int * 1.5, 1e9)::int::text, true)
			from pg_settings where name = 'deadlock_timeout'; lock table only `+table+` in share update exclusive mode`)
		if state := sqlState(err); state != lockNotAvailable && state != deadlockDetected {
			return err
		}
	}
}

// lockTables locks what the publication will, and the partitions that prepare will change.
func lockTables(ctx context.Context, conn *pgx.Conn, notes []note) error {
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
	for _, table := range tables {
		_, err := conn.Exec(ctx, "lock table only "+table+" in share update exclusive mode nowait")
		if sqlState(err) == lockNotAvailable {
			return busyTableError(table)
		} else if err != nil {
			return err
		}
	}
	return nil
}
