package pghosts

import (
	"context"
	"fmt"
	"maps"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// KeepAlive has Postgres end a session 16 s after its client's machine has vanished, which by default takes two hours.
// Until then the session counts as a running node's.
//
// Keepalives are not sent while an answer is unacknowledged. The limit on that also ends a session whose client has
// stopped reading, so it is not for a stream, whose reader may pause for long.
func KeepAlive(config *pgconn.Config, streams bool) {
	maps.Copy(config.RuntimeParams, map[string]string{
		"tcp_keepalives_idle": "10", "tcp_keepalives_interval": "2", "tcp_keepalives_count": "3",
	})
	if !streams {
		config.RuntimeParams["tcp_user_timeout"] = "16000"
	}
}

// KeepAliveUnlessPooled is KeepAlive for a connection that may lead to a pooler. That would refuse the settings at the
// login, and lend them to others later. A pooler makes up the process id that it reports.
func KeepAliveUnlessPooled(config *pgconn.Config) {
	wanted := pgconn.Config{RuntimeParams: map[string]string{}}
	KeepAlive(&wanted, false)
	var calls []string
	for name, value := range wanted.RuntimeParams {
		calls = append(calls, fmt.Sprintf("pg_catalog.set_config('%s', '%s', false)", name, value))
	}
	config.AfterConnect = func(ctx context.Context, c *pgconn.PgConn) error {
		return c.Exec(ctx, fmt.Sprintf("select %s where pg_catalog.pg_backend_pid() operator(pg_catalog.=) %d",
			strings.Join(calls, ", "), c.PID())).Close()
	}
}
