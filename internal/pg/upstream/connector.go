package upstream

import (
	"context"
	"log/slog"
	"maps"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg/pghosts"
	"github.com/levada-sync/levada/internal/pg/pgurl"
)

// connector opens all of a DB's connections. Each goes to the primary, has Levada's settings whatever the role's are,
// and is closed if it goes silent.
type connector struct {
	config *pgx.ConnConfig
	log    *slog.Logger
	// patience is how long a connection waits for Postgres before watchConn asks about it.
	patience time.Duration
}

type settings = map[string]string

// sessionSettings override whatever the role or the database sets for the app's own sessions.
var sessionSettings = settings{
	"client_encoding":                     "UTF8",
	"datestyle":                           "ISO",
	"intervalstyle":                       "postgres",
	"extra_float_digits":                  "1",
	"standard_conforming_strings":         "on",
	"array_nulls":                         "on",
	"bytea_output":                        "hex",
	"timezone":                            "UTC",
	"search_path":                         "pg_catalog, pg_temp",
	"default_transaction_isolation":       "read committed",
	"default_transaction_read_only":       "off",
	"synchronous_commit":                  "on",
	"statement_timeout":                   "0",
	"lock_timeout":                        "0",
	"idle_session_timeout":                "0",
	"idle_in_transaction_session_timeout": "10s", // a frozen process must not keep locks
	"row_security":                        "off", // fail instead of leaving rows out
	"quote_all_identifiers":               "off",
	"constraint_exclusion":                "off", // or planning would parse the functions of a partition's checks
	"exit_on_error":                       "off", // Levada's functions raise and catch errors
	"jit":                                 "off",
	"levada.release":                      strconv.Itoa(installVersion), // for levada.refuse_earlier_tailer
}

// liftTransactionTimeout does for one more setting what sessionSettings does. Postgres before 17 would refuse its name at
// the start of a session. It would also end a stream, since each commit is decoded in a transaction.
func liftTransactionTimeout(ctx context.Context, conn *pgconn.PgConn) error {
	if majorVersionOf(conn) < 17 {
		return nil
	}
	return conn.Exec(ctx, "set transaction_timeout = 0").Close()
}

func (c *connector) configure(purpose string, extra settings) *pgx.ConnConfig {
	config := c.config.Copy()
	pghosts.KeepAlive(&config.Config, purpose != "control")
	maps.Copy(config.RuntimeParams, sessionSettings)
	maps.Copy(config.RuntimeParams, extra)
	config.RuntimeParams["application_name"] = "levada-" + purpose
	return config
}

func (c *connector) connect(ctx context.Context, purpose string, extra settings) (*pgx.Conn, error) {
	return pgx.ConnectConfig(ctx, c.configure(purpose, extra))
}

func (c *connector) configureReplication(purpose string, extra settings) *pgconn.Config {
	config := c.configure(purpose, extra)
	config.RuntimeParams["replication"] = "database"
	return &config.Config
}

func (c *connector) connectReplication(ctx context.Context, purpose string, extra settings) (*pgconn.PgConn, error) {
	return pgurl.Connect(ctx, c.configureReplication(purpose, extra))
}
