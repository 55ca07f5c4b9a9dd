package pghosts

import (
	"maps"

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
