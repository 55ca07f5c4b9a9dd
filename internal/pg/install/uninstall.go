package install

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/schema"
)

// Uninstall removes the slot, the publication, the triggers, and the schema levada with all that this package and the
// other scripts have made in it. It removes nothing while a tailer runs (pg.ErrSlotBusy) or a node is connected, or if
// anything else is in the schema or depends on it. Otherwise it begins by giving Identity.Database to first, unless
// nothing is installed.
func (in *Installation) Uninstall(ctx context.Context, first func(database string) error, otherScripts ...string) error {
	own := ownObjectsArgs(installSQL + strings.Join(otherScripts, "\n")) // first, since the lock's session may not be idle for long
	conn, err := lockAlone(ctx, in.DB)
	if err != nil {
		return err
	}
	defer pg.UnlockAll(conn)
	drop, err := dropSQL(ctx, conn, own)
	if err != nil {
		return err
	}
	// Whoever uses one of the app's tables waits behind a statement that queues for it.
	if _, err := conn.Exec(ctx, "set lock_timeout = '"+schema.TablePatience+"'"); err != nil {
		return err
	}
	// The log and the slot cannot be brought back, so they go only after a trial of the rest.
	if _, err := conn.Exec(ctx, "begin; "+drop+"; rollback"); err != nil {
		_, _ = conn.Exec(ctx, "rollback")
		return explainDrop(err)
	}
	identity, err := readIdentity(ctx, conn)
	if err == nil {
		err = epochs.KeepingLock(ctx, conn, func() error { return first(identity.Database) })
	} else if errors.Is(err, pg.ErrSetup) {
		err = nil
	}
	if err == nil {
		err = epochs.DropSlot(ctx, conn)
	}
	if err == nil {
		_, err = conn.Exec(ctx, drop)
	}
	return explainDrop(err)
}

// dropSQL returns the statements that drop Levada's objects, and then their schema.
// Only the functions of Levada's triggers take anything with them, so Postgres refuses if the app would lose an object.
func dropSQL(ctx context.Context, conn *pgx.Conn, ownObjectsArgs []any) (sql string, err error) {
	err = conn.QueryRow(ctx, `with own as (`+ownObjectsSQL+`)
		select concat_ws('; ',
			'drop publication if exists levada', -- first, or Postgres would refuse updates of the tables without an identity
			(select 'select ' || identity from own where identity = 'levada.reset_identities()'),
			(select 'drop function ' || string_agg(identity, ', ') || ' cascade' from own where fired),
			(select 'alter table levada.arrival drop constraint if exists counted' from own where identity = 'levada.arrival'),
			(select 'drop routine ' || string_agg(identity, ', ') from own where not fired),
			(select 'drop table ' || string_agg(identity, ', ') from own where type = 'table'),
			(select 'drop sequence if exists ' || string_agg(identity, ', ') from own where type = 'sequence'),
			'drop schema if exists levada')`, ownObjectsArgs...).Scan(&sql)
	return sql, err
}

func explainDrop(err error) error {
	const dependentObjects = "2BP01"
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == dependentObjects {
		return fmt.Errorf("objects that are not Levada's would go with it; move them to another schema, or drop them, "+
			"and try again:\n%s", failure.Detail)
	}
	if pg.SQLState(err) == pg.LockNotAvailable {
		return fmt.Errorf("a long transaction, such as pg_dump's or a report's, uses a table that must be changed; "+
			"try again once it has ended: %w", err)
	}
	return err
}
