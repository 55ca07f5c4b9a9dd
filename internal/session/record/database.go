package record

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg/pghosts"
	"github.com/levada-sync/levada/internal/pg/pgurl"
)

func parseURL(url string) (*pgx.ConnConfig, error) {
	pooled, err := pgurl.Parse(url)
	if err != nil {
		return nil, fmt.Errorf("the URL of the record database: %w", err)
	}
	settings := pooled.ConnConfig
	settings.RuntimeParams["application_name"] = "levada-record"
	settings.RuntimeParams["search_path"] = "pg_catalog, pg_temp"              // others may put functions in public
	settings.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary // of several hosts
	// At a higher level, a write of a record that another node has just written would fail, and not be fenced off.
	settings.RuntimeParams["default_transaction_isolation"] = "read committed"
	pghosts.KeepAliveUnlessPooled(&settings.Config)
	return settings, nil
}

func execOnce(ctx context.Context, url, sql string) error {
	settings, err := parseURL(url)
	if err != nil {
		return err
	}
	conn, err := pghosts.Connect(ctx, new(pghosts.Logins), pghosts.Pgx("", settings))
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = conn.Exec(ctx, sql)
	return err
}

// Examine reports whether a Store could work in a database, and changes nothing there.
func Examine(ctx context.Context, url string) error {
	err := execOnce(ctx, url, "BEGIN;"+installSQL+"; DELETE FROM levada.record WHERE false; ROLLBACK")
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == insufficientPrivilege {
		return fmt.Errorf("%w: grant this role CREATE on the database, or use the owner of the schema levada", err)
	}
	return err
}

// CheckURL fails only if Postgres refuses what the URL says. A node does without records while their database is away.
func CheckURL(ctx context.Context, url string) error {
	err := execOnce(ctx, url, "SELECT")
	if advice := pgurl.Advice(err, "records"); advice != "" {
		return fmt.Errorf("--records: %w: %s", err, advice)
	}
	return nil
}

// Script returns the SQL that makes the table of records.
func Script() string { return installSQL }

// Uninstall drops the table of records, and its schema unless that has something else.
func Uninstall(ctx context.Context, url string) error {
	return execOnce(ctx, url, `DO $$ BEGIN
		DROP TABLE IF EXISTS levada.record;
		BEGIN
			DROP SCHEMA IF EXISTS levada;
		EXCEPTION WHEN dependent_objects_still_exist THEN NULL;
		END;
	END $$`)
}
