// Package room divides the connections that Postgres allows, so that a node and its tailer leave some for the app even on
// a server that allows only 25. It has no state.
package room

import (
	"context"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
)

// Allowed is how many connections a role may have to a database, whoever uses them now.
type Allowed int

// A limit of -1 is none.
const allowedSQL = `select least(
	current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int
		- coalesce(current_setting('reserved_connections', true)::int, 0),
	(select nullif(rolconnlimit, -1) from pg_roles where rolname = session_user),
	(select nullif(datconnlimit, -1) from pg_database where datname = current_database()))`

// Ask returns what Postgres allows a connection's role.
func Ask(ctx context.Context, conn *pgconn.PgConn) (Allowed, error) {
	result := conn.ExecParams(ctx, allowedSQL, nil, nil, nil, nil).Read()
	if result.Err != nil {
		return 0, result.Err
	}
	n, err := strconv.Atoi(string(result.Rows[0][0]))
	return Allowed(n), err
}

// ForWrites is a node's default for its clients' writes. With two, a write that is stuck cannot keep out the others.
func (a Allowed) ForWrites() int { return min(max(int(a)/6, 2), 16) }

// ForFences is the most on which a tailer's fences overlap.
func (a Allowed) ForFences() int { return min(max(int(a)/24, 1), 8) }

// ForCopy is the most workers of a first copy.
func (a Allowed) ForCopy() int { return min(max(int(a)/12, 1), 32) }
