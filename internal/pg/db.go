package pg

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/levada-sync/levada/internal/pg/pghosts"
	"github.com/levada-sync/levada/internal/pg/pgurl"
	"github.com/levada-sync/levada/internal/row"
)

// DB is the app's database. It opens all connections to it. Each goes to the primary, has Levada's settings whatever the role's
// are, and is closed if it goes silent. Its fields are set before any use, and never change afterwards.
type DB struct {
	// Wanted is the tables that the caller's configuration asks for, in the order of a schema's. Others may be in force.
	Wanted []WantedTable
	// FailoverMayLoseWrites says that nothing waits for any standby but a synchronous one.
	FailoverMayLoseWrites bool
	// Lease is how long a process may be silent before Postgres takes the slot from it, so that a frozen tailer soon has a
	// successor. Tests make it longer, unless that is their subject, since an overloaded machine freezes every process.
	Lease     time.Duration
	Primaries *pghosts.Primaries
	// KeepsAsking says that the process runs for long, so WithConn keeps its connection for the next question.
	KeepsAsking bool

	Config *pgx.ConnConfig
	Log    *slog.Logger
	// Patience is how long a connection waits for Postgres before watchConn asks about it.
	Patience time.Duration
}

// Keys of advisory locks. Their high bytes spell "levada". The one after CopyLock is levada.lock_vouched's.
const (
	SlowCopyLock int64 = 0x6c6576616461_0000 + iota
	InstallLock
	SlotLock
	CopyLock

	SecondLock = SlowCopyLock + 0x100
)

// New checks its arguments and does not connect. Of several hosts in the URL, the primary is used.
func New(url string, tables []Table, log *slog.Logger) (*DB, error) {
	pool, err := pgurl.Parse(url)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrSetup, err)
	}
	config := pool.ConnConfig
	primaries := pghosts.ChoosePrimary(&config.Config)
	config.DialFunc, config.BuildFrontend = Watching(config.DialFunc), watchedFrontend
	config.DefaultQueryExecMode = pgx.QueryExecModeCacheStatement

	ledger := Table{Name: row.Ledger().Name}
	for _, column := range row.Ledger().Columns {
		ledger.Columns = append(ledger.Columns, column.Name)
	}
	byName := slices.SortedFunc(slices.Values(tables), func(a, b Table) int { return cmp.Compare(a.Name, b.Name) })
	db := &DB{Primaries: primaries, Config: config, Log: cmp.Or(log, slog.Default()), Patience: SuspectAfter, Lease: DefaultLease}
	config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		go db.watchConn(Watched(conn.Conn()), conn.PID(), db.Patience)
		return liftTransactionTimeout(ctx, conn)
	}
	for _, t := range slices.Insert(byName, row.LedgerTable, ledger) {
		db.Wanted = append(db.Wanted, NewWantedTable(t))
	}
	return db, nil
}

func NewID() string { return strings.ToLower(rand.Text()[:20]) }

// A backup need not have the schema levada. After its restore only Levada's processes know that the database is not a new
// one, what its name was, which columns were synced, and which roles ran mutators.

// Address says which database the URL names, without its credentials.
func (db *DB) Address() string {
	return fmt.Sprintf("%s:%d/%s", db.Config.Host, db.Config.Port, db.Config.Database)
}

// DefaultLease is a DB's Lease.
const DefaultLease = 2 * time.Second

// StreamTimeout is the Lease as a setting of Postgres.
func (db *DB) StreamTimeout() string { return fmt.Sprint(db.Lease.Milliseconds(), "ms") }

// LockTimeout is the same for the lock of a process that is about to take the slot, which gets half as long again.
func (db *DB) LockTimeout() string { return fmt.Sprint(db.Lease.Milliseconds()*3/2, "ms") }
