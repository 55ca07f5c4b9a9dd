// Package relay owns Levada's event triggers, and what an administrator installs so that a role without special rights
// can have them.
//
// An event trigger runs in the session of whoever migrates, who may be a superuser, and Levada's role can replace any
// function in the schema levada. So the triggers call the relay: functions that Levada's role cannot change, and that call
// Levada's as the role levada_relay, which has no rights. The relay knows only the names levada.on_event and
// levada.on_detach, so Levada's role can install, upgrade and remove everything else by itself.
//
// Nothing here runs a function of Levada's with the caller's rights. The package has no state; each call needs its
// connection to itself, with only pg_catalog in the search path.
package relay

import (
	"context"
	_ "embed"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

//go:embed relay.sql
var relaySQL string

// ConnectSQL ends both Install and an installation of the schema levada, so the two can come in either order.
//
//go:embed connect.sql
var ConnectSQL string

var (
	// ErrNotAllowed says that the connection's role is no administrator.
	ErrNotAllowed = errors.New("this role may not install event triggers")
	// ErrOutdated says that the schema levada lacks what the relay calls. Its tailers would rely on triggers that do nothing.
	ErrOutdated = errors.New("an earlier release of Levada is installed: upgrade it first, and then run levada setup")
)

// Install makes or mends the relay and the event triggers. It leaves alone the triggers that are right, since a change of
// them ends the epoch. Hosted services grant the right to make them in ways of their own, so only trying tells.
func Install(ctx context.Context, tx pgx.Tx) error {
	if err := checkInstallation(ctx, tx); err != nil {
		return err
	}
	const insufficientPrivilege = "42501"
	_, err := tx.Exec(ctx, relaySQL+ConnectSQL)
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == insufficientPrivilege {
		return fmt.Errorf("%w (%s)", ErrNotAllowed, failure.Message)
	} else if err != nil {
		return err
	}
	var made bool
	err = tx.QueryRow(ctx, `select count(*) = 4 from pg_event_trigger where evtfoid = 'levada_relay.on_event()'::regprocedure`).Scan(&made)
	if err == nil && !made {
		return ErrNotAllowed
	}
	return err
}

// checkInstallation fails if there is a schema levada that this role cannot connect to the relay.
func checkInstallation(ctx context.Context, tx pgx.Tx) error {
	var current, mayGrant bool
	var grant string
	err := tx.QueryRow(ctx, `select exists (select from pg_proc where (pronamespace, proname) = (p.pronamespace, 'on_event')),
			pg_has_role(proowner, 'usage'), format('GRANT %s TO %I', proowner::regrole, current_user)
		from pg_proc p where (pronamespace, proname) = (to_regnamespace('levada'), 'footing')`).Scan(&current, &mayGrant, &grant)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return nil
	case err != nil:
		return err
	case !current:
		return ErrOutdated
	case !mayGrant:
		return fmt.Errorf("%w (an administrator who is no superuser must first run %s)", ErrNotAllowed, grant)
	}
	return nil
}

// Bypassed reports whether an event trigger calls a function of Levada's directly, although that function's owner has
// fewer rights than whoever made the trigger. Install mends that.
func Bypassed(ctx context.Context, conn *pgx.Conn) (bypassed bool, _ error) {
	err := conn.QueryRow(ctx, `select exists (select from pg_event_trigger join pg_proc p on p.oid = evtfoid
		where pronamespace = to_regnamespace('levada') and not pg_has_role(proowner, evtowner, 'member'))`).Scan(&bypassed)
	return bypassed, err
}

// Remove drops the relay with its triggers, and its role unless another database uses that. If this role may not, the relay
// is left, and does nothing without the schema levada.
func Remove(ctx context.Context, conn *pgx.Conn) (left bool, _ error) {
	_, err := conn.Exec(ctx, `do $$
		begin
			if to_regnamespace('levada_relay') is null then
				return;
			end if;
			drop function if exists levada_relay.on_event(), levada_relay.on_detach(), levada_relay.left_behind() cascade;
			drop schema levada_relay;
			begin
				drop role if exists levada_relay;
			exception when dependent_objects_still_exist or insufficient_privilege then
				null;
			end;
		exception when insufficient_privilege then
			null;
		end $$`)
	if err == nil {
		err = conn.QueryRow(ctx, "select to_regnamespace('levada_relay') is not null").Scan(&left)
	}
	return left, err
}
