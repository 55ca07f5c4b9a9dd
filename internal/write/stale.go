package write

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg/pghosts"
)

// stale reports whether an attempt that failed on a connection might go otherwise on a new one.
//
// Any rejection may come from a variable's old type, so the catalog is asked after each. Asking only after some would let
// a stranger tell those by their time. Only a migration changes the answer, so no client can have connections replaced.
func (c *conn) stale(ctx context.Context, r result) bool {
	if mayBeStale(r.err) {
		return true
	}
	if failure, ok := errors.AsType[*pgconn.PgError](r.err); !ok || r.failed <= 0 || transient(failure) {
		return false
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), max(connectTimeout, pghosts.Patience(c.PgConn)))
	defer cancel()
	now, err := copiedTypes(ctx, c.PgConn)
	return err != nil || now != c.copiedTypes
}

// mayBeStale reports whether an error may come from a function that its connection compiled before a migration.
// PL/pgSQL keeps the types that it first saw for the life of a session, whether or not they are in the synced schema.
// Only a new connection can tell that from a function which is broken. A client must not be able to cause that with a
// bad value, which fails either before any function runs, or as a syntax error, as in to_tsquery.
func mayBeStale(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && strings.Contains(failure.Where, "PL/pgSQL") && !raised(failure) &&
		failure.Code != "42501" && failure.Code != "42601" && slices.Contains([]string{"0A", "42", "XX"}, class(failure))
}

// copiedTypesSQL names the present versions of the columns of each table from which a function takes a %TYPE.
// It also names the search paths of roles, since a connection keeps the one that it has found for a table.
// The app's objects have ids from 16384.
const copiedTypesSQL = `
	WITH named AS (
		SELECT DISTINCT btrim(part[1], '"') AS name FROM pg_proc, regexp_matches(prosrc, $1, 'gi') part
		WHERE oid >= 16384 AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql')
			AND pronamespace <> (SELECT oid FROM pg_namespace WHERE nspname = 'levada') AND prosrc ~* $2)
	SELECT coalesce(sum(hashtextextended(concat_ws(' ', attrelid, attnum, xmin), 0)), 0) || ' ' || (
		SELECT coalesce(sum(hashtextextended(concat_ws(' ', setdatabase, setrole, setting), 0)), 0)
		FROM pg_db_role_setting, unnest(setconfig) setting WHERE starts_with(setting, 'search_path=')
			AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))) FROM pg_attribute
	WHERE attnum > 0 AND attrelid = ANY(ARRAY(
		SELECT oid FROM pg_class WHERE relpersistence <> 't'
			AND relname = ANY(ARRAY(SELECT name FROM named UNION SELECT lower(name) FROM named)::name[])))`

const (
	copiedTypesName   = "copied_types" // as which each connection prepares it, since planning it costs more than running it
	identifierPattern = `("[^"]+"|(?:[\w$]|[^[:ascii:]])+)`
	typePattern       = `%\s*type`
)

// copiedTypes returns a text that changes with any type that PL/pgSQL copies into a variable. A session makes that copy
// once, when it first runs the function.
func copiedTypes(ctx context.Context, c *pgconn.PgConn) (string, error) {
	patterns := [][]byte{[]byte(identifierPattern + `\s*\.\s*` + identifierPattern + `\s*` + typePattern), []byte(typePattern)}
	answer := c.ExecPrepared(ctx, copiedTypesName, patterns, nil, nil).Read()
	if answer.Err != nil {
		return "", answer.Err
	}
	return string(answer.Rows[0][0]), nil
}
