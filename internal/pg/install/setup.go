package install

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/relay"
)

const (
	setupCommand = "levada setup --upstream ADMIN_URL"
	bothRemedies = "run " + setupCommand + ", with the URL of a superuser or of your provider's administrator; " +
		`or, if your provider has no event triggers, add "poll_for_migrations": true to the configuration`
)

// Setup installs the event triggers, given the database as its administrator. See package relay.
func Setup(ctx context.Context, admin *pg.DB) error {
	conn, err := admin.Connect(ctx, "control", pg.Settings{"lock_timeout": "10s"})
	if err != nil {
		return pg.ExplainConnect(err)
	}
	defer pg.HangUp(conn)
	err = pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "select pg_advisory_xact_lock($1)", pg.InstallLock); err != nil {
			return err
		}
		return relay.Install(ctx, tx)
	})
	if errors.Is(err, relay.ErrNotAllowed) {
		return fmt.Errorf("%w: %s", err, bothRemedies)
	}
	return explainDrop(err)
}

// TrySetup is Setup for a developer's own role, which need be no administrator. It reports whether the database has the
// event triggers afterwards, whoever made them.
func TrySetup(ctx context.Context, db *pg.DB) (triggered bool, _ error) {
	if err := Setup(ctx, db); !errors.Is(err, relay.ErrNotAllowed) && !errors.Is(err, relay.ErrOutdated) {
		return err == nil, err
	}
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return false, err
	}
	defer pg.HangUp(conn)
	err = conn.QueryRow(ctx, "select exists (select from pg_event_trigger where evtname = 'levada_ddl')").Scan(&triggered)
	return triggered, err
}

// UndoSetup follows Uninstall. It reports whether anything is left that only an administrator may remove.
func UndoSetup(ctx context.Context, db *pg.DB) (left bool, _ error) {
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return false, err
	}
	defer pg.HangUp(conn)
	return relay.Remove(ctx, conn)
}

// RequireTriggers refuses a new installation, which the caller has yet to commit, if its tailers would have to poll.
func RequireTriggers(ctx context.Context, conn *pgx.Conn) error {
	var triggered bool
	if err := conn.QueryRow(ctx, "select levada.triggered()").Scan(&triggered); err != nil || triggered {
		return err
	}
	return pg.SetupError("Levada follows migrations by event triggers, and this database has none that work: " + bothRemedies)
}

// AdviseOnTriggers says what an operator should do about the event triggers of an installation, or returns "".
func AdviseOnTriggers(ctx context.Context, conn *pgx.Conn, choseToPoll bool) (string, error) {
	if bypassed, err := relay.Bypassed(ctx, conn); err != nil {
		return "", err
	} else if bypassed {
		return "Levada's role can replace the function that its event triggers call, and so act as whoever migrates: " +
			"run " + setupCommand, nil
	}
	var fine bool
	if err := conn.QueryRow(ctx, "select $1 or levada.triggered()", choseToPoll).Scan(&fine); err != nil || fine {
		return "", err
	}
	return "there are no working event triggers, so Levada polls for migrations: " + bothRemedies, nil
}
