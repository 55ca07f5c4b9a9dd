package install

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/row"
)

// goneBackSQL says whether the database of the identity $1 lacks a configuration that was applied at $2 in the place $3, and
// whether it is known to have lost that. A copy has the identity too, so a database that was already in its own place at
// that time may be the original, and the configuration that of a copy for staging. That is not so if the configuration came
// from this very address ($4): the database has then been put back in that copy's place.
//
// The time is in levada.applied and the rules are in levada.synced, which may have been restored alone. The ledger's note
// then names another configuration than levada.meta does, and its own time counts.
const goneBackSQL = `select database = $1 and (at < $2 or exists (
		select from levada.synced where name = 'levada.ledger' and note->>'applied' is distinct from meta.applied
		and coalesce((note->>'appliedAt')::int8, 0) < $2)),
	$4 or levada.place() = $3 or copied_at > $2 or exists (select from levada.epoch where ` + epochs.ElsewhereSQL + `)
	from levada.meta, levada.applied`

// ErrLaterRules says that a folder from another address knows later rules than this database has. Either the folder has
// strayed from a copy for staging, and must close nothing here, or a restore has been undone, and these rules must not be served.
var ErrLaterRules = errors.New("this node's folder comes from another address, and knows later tables or rules than this database has: " +
	"if you have gone back to this database, run levada resume or levada apply with the file that is right for it; " +
	"otherwise correct --upstream or --data")

// FollowedHere says that the schema which the node has had came from this address.
func (in *Installation) FollowedHere() { in.followedHere.Store(true) }

// CloseIfGoneBack takes a schema that a node has had from the database of that identity. If Postgres has gone back to an
// earlier configuration, it closes the tables that differ. That ends the epoch, and the error is then pg.ErrEpochEnded.
// If it may merely be another database, nothing is closed, and the error is ErrLaterRules.
func (in *Installation) CloseIfGoneBack(ctx context.Context, database string, had *row.Schema) error {
	var c schema.Configuration
	if had == nil || json.Unmarshal(had.Stored, &c) != nil { // an earlier release made the schema
		return nil
	}
	conn, err := in.DB.Connect(ctx, "control", nil)
	if err != nil {
		return err
	}
	defer pg.HangUp(conn)
	goneBack := func() (bool, error) {
		var lacks, lost bool
		err := conn.QueryRow(ctx, goneBackSQL, database, c.AppliedAt, c.AppliedIn, in.followedHere.Load()).Scan(&lacks, &lost)
		if lacks && !lost {
			return false, ErrLaterRules
		}
		return lacks, err
	}
	if back, err := goneBack(); err != nil || !back {
		return err
	}
	var differs bool
	err = pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "select from levada.meta for no key update"); err != nil { // as levada.want does
			return err
		}
		back, err := goneBack() // an apply may have had the lock
		if back {
			if err := rememberColumns(ctx, conn, had); err != nil {
				return err
			}
			if differs, err = closeDiffering(ctx, &c, conn); err == nil {
				_, err = tx.Exec(ctx, "select levada.keep(levada.unexpired($1))", keptOf(had))
			}
		}
		return err
	})
	if err != nil || !differs {
		return err
	}
	in.DB.Log.Warn(epochs.ReasonGoneBack + "; run levada apply with the file that is right for the data as it now is")
	return pg.Ended(epochs.ReasonGoneBack)
}

// closeDiffering moves the time on even if no table differs. Another configuration may have been in force between the
// two, and a node that has been away since then would close tables for that.
func closeDiffering(ctx context.Context, c *schema.Configuration, conn *pgx.Conn) (differs bool, _ error) {
	notes, err := schema.ReadNotes(ctx, conn)
	if err != nil || len(notes) == 0 {
		return false, err
	}
	tables, alike := map[string]pg.WantedTable{}, map[string]bool{row.Ledger().Name: true}
	for name, t := range c.Tables {
		t.Rules = nil // the last release does not know what closed means, and would put them in force
		tables[name] = t
	}
	for _, n := range notes {
		name := n.Wanted.Name
		later := c.Tables[name]
		tables[name], alike[name] = *n.Wanted, alike[name] || pg.SameWanted(n.Wanted, &later)
	}
	for name, t := range c.Tables {
		if !alike[name] && row.HasSessionRule(t.Rules) { // which guarded all the others
			alike = map[string]bool{row.Ledger().Name: true}
		}
	}
	var wanted []pg.WantedTable
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		t := tables[name]
		t.Closed, differs = t.Closed || !alike[name], differs || !alike[name]
		wanted = append(wanted, t)
	}
	if !differs {
		_, err = conn.Exec(ctx, "update levada.applied set at = $1", c.AppliedAt)
	} else if _, err = conn.Exec(ctx, "select levada.want($1, $2)", wanted, c.AppliedAt); err == nil {
		_, err = conn.Exec(ctx, "insert into levada.ended (reason) values ($1)", epochs.ReasonGoneBack)
	}
	return differs, err
}

// Closed returns the names of the tables that are closed until a levada apply.
func (in *Installation) Closed(ctx context.Context) (names []string, _ error) {
	conn, err := in.DB.Connect(ctx, "control", nil)
	if err != nil {
		return nil, err
	}
	defer pg.HangUp(conn)
	return ClosedTables(ctx, conn)
}

func ClosedTables(ctx context.Context, conn *pgx.Conn) (names []string, err error) {
	err = conn.QueryRow(ctx, "select array(select name from levada.synced where note->'wanted' ? 'closed' order by name)").
		Scan(&names)
	return names, err
}

// ApplyDurably is Apply, but also waits until a failover could not take the configuration back. No node hears of it sooner.
func (in *Installation) ApplyDurably(
	ctx context.Context, check func(*row.Schema) error, patience time.Duration,
) (applied Applied, err error) {
	conn, err := in.DB.Connect(ctx, "control", nil) // beforehand, so that it cannot be to the next primary
	if err != nil {
		return applied, pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	if applied, err = in.Apply(ctx, check); err != nil {
		return applied, err
	}
	return applied, awaitStandbys(ctx, conn, in.DB.FailoverMayLoseWrites, patience)
}

func awaitStandbys(ctx context.Context, conn *pgx.Conn, mayLoseWrites bool, patience time.Duration) error {
	var position uint64
	err := conn.QueryRow(ctx, "select pg_current_wal_flush_lsn() - '0/0'").Scan(&position)
	if err == nil {
		err = failover.Await(ctx, conn, mayLoseWrites, position, patience)
	}
	if err == nil {
		return nil
	}
	return fmt.Errorf("the configuration is stored, but a failover could take it back, so run this again: %w", err)
}
