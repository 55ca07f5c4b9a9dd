// Package upstream owns Levada's reading of Postgres: what is installed there, epochs, the slot, the first copy,
// and migrations.
//
// It promises that within an epoch, a Copy and the commits after its version, as any Tail gives them, add up to exactly
// the rows that Postgres has, under the schema of each version. A lost slot leaves a gap, which shows in Tail.Start.
// Whatever else would break that promise ends the epoch, and the next Tail mints another.
//
// Any goroutine may use a DB and its parts. It holds no connection between calls, so a thousand idle nodes cost Postgres nothing.
package upstream

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/time/rate"

	"github.com/levada-sync/levada/internal/pg/pghosts"
	"github.com/levada-sync/levada/internal/pg/pgurl"
	"github.com/levada-sync/levada/internal/row"
)

var (
	// ErrSetup marks an error that trying again will not cure. Its text says what the operator should change.
	ErrSetup = errors.New("cannot sync from this Postgres")
	// ErrNoEpoch says that the last epoch has ended, or none has begun, and that a tailer has yet to mint the next.
	ErrNoEpoch = errors.New("no current epoch: waiting for a tailer to mint one")
	// ErrEpochEnded says that the caller's epoch is over.
	ErrEpochEnded = errors.New("the epoch has ended")
	// ErrSlotBusy says that another tailer holds the slot.
	ErrSlotBusy = errors.New("another tailer holds the slot")
	// ErrRestart ends a Tail only so that the next one reads another slot.
	ErrRestart = errors.New("the slot must be read again")
	// ErrCopyBusy says that another node is copying from Postgres.
	ErrCopyBusy = errors.New("another node is copying from Postgres")
)

// Table is a table to sync.
type Table struct {
	Name    string   `json:"name"`              // "issue" is public.issue; "other.t" names a schema
	Columns []string `json:"columns,omitempty"` // if empty, those that it has when it is first configured
	Exclude []string `json:"exclude,omitempty"` // columns that are not synced
	// Unnamed says that nobody has named its columns or asked for all, so it is refused unless Postgres has synced it before.
	Unnamed bool `json:"-"`
	// SyncNewColumns admits a column that a migration adds, although no configuration names it.
	SyncNewColumns bool `json:"sync_new_columns,omitempty"`
	// ByteOrder names text columns that are ordered by their bytes, whatever their collation.
	ByteOrder []string `json:"byte_order,omitempty"`
	// LevadaOrder asks for Levada's order of text in the columns that Postgres does not order by bytes.
	LevadaOrder bool `json:"levada_order,omitempty"`
	// PostgresOrder says that the file asks for the opposite, and is not just silent. See withKeptOrder.
	PostgresOrder bool     `json:"-"`
	Indexes       [][]Sort `json:"indexes,omitempty"` // beside those that Postgres has

	Rules json.RawMessage `json:"rules,omitempty"`
	// Queries are the declared queries that select from this table, by name.
	Queries map[string]json.RawMessage `json:"queries,omitempty"`
}

// Sort is one column of an index.
type Sort struct {
	Column string `json:"column"`
	Desc   bool   `json:"desc"`
}

// wantedTable is a Table as it is stored.
type wantedTable struct {
	Table
	Namespace string `json:"namespace"`
	Relation  string `json:"relation"`
	// Closed is as in row.Table. No file has it, so any apply takes it away.
	Closed bool `json:"closed,omitempty"`
}

func newWantedTable(t Table) wantedTable {
	namespace, relation, qualified := strings.Cut(t.Name, ".")
	if !qualified {
		namespace, relation = "public", t.Name
	}
	t.Columns, t.Exclude = slices.Sorted(slices.Values(t.Columns)), slices.Sorted(slices.Values(t.Exclude))
	return wantedTable{Table: t, Namespace: namespace, Relation: relation}
}

// typeOf returns the type that a column is synced as. The receiver may be nil.
func (s *wantedTable) typeOf(c columnShape) typeShape {
	switch {
	case s == nil:
	case s.Name == row.Ledger().Name: // it is the same table on every node, whatever the database's default collation
		c.Type.Collated, c.Type.Locale = false, locale{}
	case slices.Contains(s.ByteOrder, c.Name):
		c.Type.Collated, c.Type.OwnOrder = false, true
	default:
		c.Type.OwnOrder = s.LevadaOrder
	}
	return c.Type
}

func (s wantedTable) quoted() string { return pgx.Identifier{s.Namespace, s.Relation}.Sanitize() }

// DB is the app's database.
type DB struct {
	// BackfillRate is the most rows a second that a Tail backfills hidden tables with. It is set only before any use.
	BackfillRate int
	// FailoverMayLoseWrites has a Tail wait for no standby but a synchronous one. It too is set only before any use.
	FailoverMayLoseWrites bool

	Wanted       *Wanted
	Installation *Installation
	Primaries    *pghosts.Primaries

	connector *connector
	log       *slog.Logger
	silence   time.Duration
	past      pastTails
}

// Wanted is the tables that the caller's configuration asks for, which need not be those in force. It reads what Postgres
// has of them, and changes nothing.
type Wanted struct {
	connector *connector
	log       *slog.Logger
	sources   []wantedTable // in the order of the schema's tables
}

// Installation is what Levada keeps in the database: the schema levada, with the configuration that is in force.
type Installation struct {
	// PollForMigrations allows a new installation without event triggers. It is set before Install.
	PollForMigrations bool
	// MayInstall, if set, can refuse a first installation, given the Identity.Database that this would make.
	MayInstall func(database string) error
	// LastStart is what NoteStart last noted, if the caller has kept that. It is set before Install.
	LastStart json.RawMessage
	// AppliesFile says that the caller will Apply its tables, if Identity.Newer. It is set before Install.
	AppliesFile bool
	// Had, if set, returns the last schema that the caller's folder has had from a database, or nil. It too is set before Install.
	Had func(database string) *row.Schema
	// Known, if set, returns the Identity.Database of the caller's folder or log, or "". It too is set before Install.
	Known func(context.Context) string

	connector    *connector
	log          *slog.Logger
	wanted       *Wanted
	remembered   atomic.Pointer[string] // see Remember
	followedHere atomic.Bool            // see FollowedHere
}

// pastTails is what each Tail of a process learns for the next.
type pastTails struct {
	// silences counts the streams that were given up as silent since one last got further than all before it, which is to
	// the commit at furthest. Each stream begins by giving again the commits that were not confirmed.
	silences    atomic.Uint32
	furthest    atomic.Uint64
	backends    atomic.Pointer[backends] // see keepBackends
	lookedAside rate.Sometimes
	publication atomic.Uint32 // the OID of the last Tail's
	workMem     atomic.Pointer[raisedWorkMem]
	// metText is set once a binary stream has ended with errNeedsText.
	metText atomic.Bool
	// unsent counts the streams that Postgres has failed after furthest, and undecoded those that the decoder has, by xid.
	unsent, undecoded failureStreak
}

// The SQLSTATEs of a statement that did not get a lock.
const (
	lockNotAvailable = "55P03"
	deadlockDetected = "40P01"
)

// Keys of advisory locks. Their high bytes spell "levada". The next is levada.lock_vouched's.
const (
	slowCopyLock int64 = 0x6c6576616461_0000 + iota
	installLock
	slotLock
	copyLock
)

// New checks its arguments and does not connect. Of several hosts in the URL, the primary is used.
func New(url string, tables []Table, log *slog.Logger) (*DB, error) {
	pool, err := pgurl.Parse(url)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrSetup, err)
	}
	config := pool.ConnConfig
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, 10*time.Second)
	primaries := pghosts.ChoosePrimary(&config.Config)
	config.DialFunc, config.BuildFrontend = watching(config.DialFunc), watchedFrontend
	config.DefaultQueryExecMode = pgx.QueryExecModeCacheStatement

	ledger := Table{Name: row.Ledger().Name}
	for _, column := range row.Ledger().Columns {
		ledger.Columns = append(ledger.Columns, column.Name)
	}
	byName := slices.SortedFunc(slices.Values(tables), func(a, b Table) int { return cmp.Compare(a.Name, b.Name) })
	log = cmp.Or(log, slog.Default())
	c := &connector{config: config, log: log, patience: suspectAfter}
	wanted := &Wanted{connector: c, log: log}
	config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		go c.watchConn(watched(conn.Conn()), conn.PID(), c.patience)
		return liftTransactionTimeout(ctx, conn)
	}
	for _, t := range slices.Insert(byName, row.LedgerTable, ledger) {
		wanted.sources = append(wanted.sources, newWantedTable(t))
	}
	return &DB{
		BackfillRate: DefaultBackfillRate, Wanted: wanted, Installation: &Installation{connector: c, log: log, wanted: wanted},
		Primaries: primaries, connector: c, log: log, silence: silenceTimeout,
		past: pastTails{lookedAside: rate.Sometimes{Interval: catalogInterval}},
	}, nil
}

func majorVersion(conn *pgx.Conn) int { return majorVersionOf(conn.PgConn()) }

func majorVersionOf(conn *pgconn.PgConn) (major int) {
	_, _ = fmt.Sscanf(conn.ParameterStatus("server_version"), "%d", &major)
	return major
}

func hangUp(conn interface{ Close(context.Context) error }) {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = conn.Close(ctx) // the socket is closed either way
}

// SQLSTATEs that we act on.
const (
	insufficientPrivilege = "42501"
	undefinedTable        = "42P01"
	undefinedColumn       = "42703"
	undefinedFunction     = "42883"
	duplicateObject       = "42710"
	objectInUse           = "55006"
	limitExceeded         = "53400"
)

func sqlState(err error) string {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return failure.Code
	}
	return ""
}

func ended(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrEpochEnded, fmt.Sprintf(format, args...))
}

// reasonOf undoes ended.
func reasonOf(err error) string { return strings.TrimPrefix(err.Error(), ErrEpochEnded.Error()+": ") }

// setupError joins problems, each of which says how to fix it. It is nil if there are none.
func setupError(problems ...string) error {
	if len(problems) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrSetup, strings.Join(problems, "\n  and: "))
}
