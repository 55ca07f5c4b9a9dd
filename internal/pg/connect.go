package pg

import (
	"context"
	"fmt"
	"maps"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg/pghosts"
	"github.com/levada-sync/levada/internal/pg/pgurl"
)

type Settings = map[string]string

// SessionSettings override whatever the role or the database sets for the app's own sessions.
var SessionSettings = Settings{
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
	"levada.release":                      strconv.Itoa(InstallVersion), // for levada.refuse_earlier_tailer
}

// liftTransactionTimeout does for one more setting what SessionSettings does. Postgres before 17 would refuse its name at
// the start of a session. It would also end a stream, since each commit is decoded in a transaction.
func liftTransactionTimeout(ctx context.Context, conn *pgconn.PgConn) error {
	if majorVersionOf(conn) < 17 {
		return nil
	}
	return conn.Exec(ctx, "set transaction_timeout = 0").Close()
}

func (db *DB) Configure(purpose string, extra Settings) *pgx.ConnConfig {
	config := db.Config.Copy()
	pghosts.KeepAlive(&config.Config, purpose != "control")
	maps.Copy(config.RuntimeParams, SessionSettings)
	maps.Copy(config.RuntimeParams, extra)
	config.RuntimeParams["application_name"] = "levada-" + purpose
	return config
}

func (db *DB) Connect(ctx context.Context, purpose string, extra Settings) (*pgx.Conn, error) {
	return pghosts.Connect(ctx, db.Primaries.Logins, pghosts.Pgx("pgx", db.Configure(purpose, extra)))
}

func (db *DB) ConfigureReplication(purpose string, extra Settings) *pgconn.Config {
	config := db.Configure(purpose, extra)
	config.RuntimeParams["replication"] = "database"
	return &config.Config
}

func (db *DB) ConnectReplication(ctx context.Context, purpose string, extra Settings) (*pgconn.PgConn, error) {
	return pghosts.Connect(ctx, db.Primaries.Logins, pghosts.Plain("plain", db.ConfigureReplication(purpose, extra)))
}

func ExplainConnect(err error) error {
	if advice := pgurl.Advice(err, "upstream"); advice != "" {
		return SetupError(fmt.Sprintf("%v: %s", err, advice))
	}
	return err
}

// WithConn lends a connection to the app's database, with Levada's settings. Use must leave no setting or lock in it.
func WithConn(ctx context.Context, db *DB, use func(*pgx.Conn) error) error {
	if db.KeepsAsking {
		return pghosts.Lend(ctx, db.Primaries.Logins, db.questions(), use)
	}
	conn, err := db.Connect(ctx, "control", nil)
	if err != nil {
		return err
	}
	defer HangUp(conn)
	return use(conn)
}

func (db *DB) questions() pghosts.Kind[*pgx.Conn] {
	return pghosts.Pgx("questions", db.Configure("control", nil))
}

// ConnectIf returns a connection in which a step has succeeded, such as taking a lock. A step that fails is like a use of
// WithConn, so processes that wait for one lock need no login for each try.
func ConnectIf(ctx context.Context, db *DB, step func(*pgx.Conn) error) (*pgx.Conn, error) {
	return pghosts.Claim(ctx, db.Primaries.Logins, db.questions(), func(conn *pgx.Conn) error {
		err := step(conn)
		if err != nil && !db.KeepsAsking {
			HangUp(conn)
		}
		return err
	})
}

// Ask is WithConn for a question that has an answer.
func Ask[T any](ctx context.Context, db *DB, ask func(*pgx.Conn) (T, error)) (answer T, err error) {
	err = WithConn(ctx, db, func(conn *pgx.Conn) (err error) {
		answer, err = ask(conn)
		return err
	})
	return answer, err
}

// UnlockAll does not leave it to the end of the session, which Postgres gets to only after we have moved on.
func UnlockAll(conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), CloseTimeout)
	defer cancel()
	_, _ = conn.Exec(ctx, "select pg_advisory_unlock_all()")
	HangUp(conn)
}

const SilenceTimeout = 10 * time.Second // after this much silence, we give Postgres up; every status asks for a reply

const CloseTimeout = time.Second

func MajorVersion(conn *pgx.Conn) int { return majorVersionOf(conn.PgConn()) }

func majorVersionOf(conn *pgconn.PgConn) (major int) {
	_, _ = fmt.Sscanf(conn.ParameterStatus("server_version"), "%d", &major)
	return major
}

func HangUp(conn interface{ Close(context.Context) error }) {
	ctx, cancel := context.WithTimeout(context.Background(), CloseTimeout)
	defer cancel()
	_ = conn.Close(ctx) // the socket is closed either way
}
