package tail

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/schema"
)

// To publish a table takes a lock that conflicts with migrations, index builds and VACUUM. If a mint waited for one table
// while it had another, it could hold up the app's use of that, or deadlock with the app. So it never waits in the transaction
// that publishes the free tables. It first publishes each busy one in a transaction of its own, and needs no lock on it again.

// busyTablesError has the notes of the tables that a mint could not lock at once.
type busyTablesError []schema.Note

func (e busyTablesError) Error() string { return e[0].Wanted.Name + " is locked" }

// publishWhenFree commits publish. After a failure it leaves no table published, since nobody would look after its key.
func (c *slotClaim) publishWhenFree(ctx context.Context) (first *schema.State, err error) {
	for begun := false; ; begun = true {
		err = pgx.BeginFunc(ctx, c.conn, func(pgx.Tx) (err error) {
			first, err = c.publish(ctx)
			return err
		})
		busy, again := errors.AsType[busyTablesError](err)
		for i := 0; i < len(busy) && again; i++ {
			c.db.Log.Info("the new epoch waits for a migration, an index build or a VACUUM", "table", busy[i].Wanted.Name)
			err = publishAlone(ctx, c.conn, busy[i])
			// The next attempt sees what has become of a table that was changed or dropped meanwhile.
			again = err == nil || errors.Is(err, pg.ErrSetup) ||
				slices.Contains([]string{pg.UndefinedTable, pg.LockNotAvailable, pg.DeadlockDetected}, pg.SQLState(err))
		}
		if again {
			continue
		} else if err != nil && (begun || len(busy) > 0) {
			_, failure := c.conn.Exec(ctx, "drop publication if exists levada")
			err = errors.Join(err, failure)
		}
		return first, err
	}
}

// publishAlone waits for a table, and then goes by its shape as it is under the lock.
func publishAlone(ctx context.Context, conn *pgx.Conn, n schema.Note) error {
	relations, err := relationsToLock(ctx, conn, &n)
	if err != nil {
		return err
	}
	reread := func() error {
		n.Shape = schema.TableShape{}
		return conn.QueryRow(ctx, "select levada.table_shape($1)", n.Wanted).Scan(&n.Shape)
	}
	return pgx.BeginFunc(ctx, conn, func(pgx.Tx) error {
		if _, err := conn.Exec(ctx, lockSQL(relations, "")); err != nil {
			return err
		}
		if err := reread(); err != nil {
			return err
		}
		if err := schema.Prepare(ctx, conn, []schema.Note{n}, false); err != nil {
			return err
		}
		if err := reread(); err != nil {
			return err
		}
		if err := n.Check(ctx, conn); err != nil {
			return err
		}
		return publishTables(ctx, conn, []schema.Note{n})
	})
}

// lockSQL uses a mode that holds up no reader or writer.
func lockSQL(relations []string, option string) string {
	if len(relations) == 0 {
		return "select"
	}
	return "lock table only " + strings.Join(relations, ", only ") + " in share update exclusive mode " + option
}

// relationsToLock names what publishing a table will lock, and what prepare will change. That fills the session's catalog
// cache, without which LOCK would queue with a snapshot, for which an index build would wait.
func relationsToLock(ctx context.Context, conn *pgx.Conn, n *schema.Note) ([]string, error) {
	var changed []uint32
	for _, leaf := range n.Shape.Leaves {
		if leaf.LacksIdentity() || !slices.Equal(leaf.Emitted.Columns(), n.TriggerColumns()) {
			changed = append(changed, leaf.OID)
		}
	}
	if changed == nil && n.Shape.Published != 0 {
		return nil, nil
	}
	rows, _ := conn.Query(ctx, `select coalesce(to_regclass(oid::regclass::text), oid::regclass)::text from pg_class
		where (oid = any ($1) or oid = any ($2) and not relispartition)
			and has_table_privilege(oid, 'update, delete, truncate') order by oid`,
		append(changed, n.Shape.OID), n.Shape.LeafOIDs())
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// lockTables waits for none of the tables. Its error names all that are busy.
func lockTables(ctx context.Context, conn *pgx.Conn, notes []schema.Note) error {
	var busy busyTablesError
	for _, n := range notes {
		if err := n.Prepared().Check(ctx, conn); errors.Is(err, pg.ErrSetup) {
			continue
		} else if err != nil {
			return err
		}
		relations, err := relationsToLock(ctx, conn, &n)
		if err != nil {
			return err
		}
		_, err = conn.Exec(ctx, "savepoint one; "+lockSQL(relations, "nowait")+"; release one")
		if pg.SQLState(err) == pg.LockNotAvailable {
			busy = append(busy, n)
			_, err = conn.Exec(ctx, "rollback to one; release one")
		}
		if err != nil {
			return err
		}
	}
	if busy != nil {
		return busy
	}
	return nil
}

// publishTables adds those that are not yet published. The first call makes the publication.
func publishTables(ctx context.Context, conn *pgx.Conn, notes []schema.Note) error {
	var exists bool
	if err := conn.QueryRow(ctx, "select exists (select from pg_publication where pubname = 'levada')").Scan(&exists); err != nil {
		return err
	}
	var names []string
	for _, n := range notes {
		if n.Shape.Published == 0 {
			names = append(names, n.Wanted.Quoted())
		}
	}
	var err error
	if !exists {
		_, err = conn.Exec(ctx, "create publication levada for table "+strings.Join(append(names, ownPublished...), ", ")+handOverSQL)
	} else if names != nil {
		_, err = conn.Exec(ctx, "alter publication levada add table "+strings.Join(names, ", "))
	}
	return err
}
