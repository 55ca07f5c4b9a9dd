package upstream

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Uninstall removes the slot, the publication, the triggers, and the schema levada with all that this package and the
// other scripts have made in it. It removes nothing while a tailer runs (ErrSlotBusy) or a node is connected, or if
// anything else is in the schema or depends on it. Otherwise it begins by giving Identity.Database to first, unless
// nothing is installed.
func (in *Installation) Uninstall(ctx context.Context, first func(database string) error, otherScripts ...string) error {
	conn, err := in.connector.lockAlone(ctx)
	if err != nil {
		return err
	}
	defer unlockAll(conn)
	drop, err := dropSQL(ctx, conn, installSQL+keptForEarlierReleases+strings.Join(otherScripts, "\n"))
	if err != nil {
		return err
	}
	// Whoever uses one of the app's tables waits behind a statement that queues for it.
	if _, err := conn.Exec(ctx, "set lock_timeout = '"+tablePatience+"'"); err != nil {
		return err
	}
	// The log and the slot cannot be brought back, so they go only after a trial of the rest.
	if _, err := conn.Exec(ctx, "begin; "+drop+"; rollback"); err != nil {
		_, _ = conn.Exec(ctx, "rollback")
		return explainDrop(err)
	}
	identity, err := readIdentity(ctx, conn)
	if err == nil {
		err = first(identity.Database)
	} else if errors.Is(err, ErrSetup) {
		err = nil
	}
	if err == nil {
		err = dropSlot(ctx, conn)
	}
	if err == nil {
		_, err = conn.Exec(ctx, drop)
	}
	return explainDrop(err)
}

// keptForEarlierReleases names the functions that no script makes or drops, since an earlier release's nodes call them
// during a rolling upgrade.
const keptForEarlierReleases = "\nfunction levada.before_update, levada.trigger_sets;\n"

// A script also names, in lists of what it drops, the functions that only an earlier release has.
var (
	declaration = regexp.MustCompile(
		`\b(function|table|sequence)(?: if (?:not )?exists)? (levada\.\w+(?:(?:\([^()]*\))?,\s+levada\.\w+)*)`)
	declaredName = regexp.MustCompile(`levada\.(\w+)`)
)

// dropSQL returns the statements that drop the objects of the schema levada that a script declares, and then the schema.
// Levada has one function of each name, so if there are two, both are left.
// Only the functions of Levada's triggers take anything with them, so Postgres refuses if the app would lose an object.
func dropSQL(ctx context.Context, conn *pgx.Conn, script string) (sql string, err error) {
	names := map[string][]string{} // by kind, since a table of the app's may have the name of one of Levada's functions
	for _, match := range declaration.FindAllStringSubmatch(strings.ToLower(script), -1) {
		for _, name := range declaredName.FindAllStringSubmatch(match[2], -1) {
			names[match[1]] = append(names[match[1]], name[1])
		}
	}
	err = conn.QueryRow(ctx, `
		with function as (
			select oid::regprocedure::text as name, prorettype in ('trigger'::regtype, 'event_trigger'::regtype) as fired
			from pg_proc where pronamespace = to_regnamespace('levada') and proname = any ($1)
				and (select count(*) = 1 from pg_proc p where (p.pronamespace, p.proname) = (to_regnamespace('levada'), pg_proc.proname))),
		relation as (
			select oid::regclass::text as name, relkind
			from pg_class where relnamespace = to_regnamespace('levada')
				and (relkind = 'r' and relname = any ($2) or relkind = 'S' and relname = any ($3)))
		select concat_ws('; ',
			'drop publication if exists levada', -- first, or Postgres would refuse updates of the tables without an identity
			(select 'select ' || name from function where name = 'levada.reset_identities()'),
			(select 'drop function ' || string_agg(name, ', ') || ' cascade' from function where fired),
			(select 'drop function ' || string_agg(name, ', ') from function where not fired),
			(select 'drop table ' || string_agg(name, ', ') from relation where relkind = 'r'),
			(select 'drop sequence if exists ' || string_agg(name, ', ') from relation where relkind = 'S'),
			'drop schema if exists levada')`, names["function"], names["table"], names["sequence"]).Scan(&sql)
	return sql, err
}

func explainDrop(err error) error {
	const dependentObjects = "2BP01"
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == dependentObjects {
		return fmt.Errorf("objects that are not Levada's would go with it; move them to another schema, or drop them, "+
			"and try again:\n%s", failure.Detail)
	}
	if sqlState(err) == lockNotAvailable {
		return fmt.Errorf("a long transaction, such as pg_dump's or a report's, uses a table that must be changed; "+
			"try again once it has ended: %w", err)
	}
	return err
}
