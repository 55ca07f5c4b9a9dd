package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

const Patience = time.Minute

// Fixture is a database with Levada installed, and a copy that is kept as a node would keep it.
type Fixture struct {
	testing.TB
	Ctx          context.Context
	URL          string
	DB           *pg.DB
	Installation *install.Installation
	Source       *tail.Source
	Tail         *tail.Tail
	options      tail.Options // of tail
	IsSecond     bool         // likewise

	Schema  *row.Schema
	Copy    Rows
	Version uint64
	Line    string // of the commit at version; empty for a snapshot
}

// Rows holds a copy by table and key.
type Rows map[RowID]row.Row

type RowID struct {
	Table string // its name and its birth
	Key   string
}

func Storage(t *row.Table) string { return fmt.Sprint(t.Name, " ", t.Birth) }

func Tables(names ...string) (list []pg.Table) {
	for _, name := range names {
		list = append(list, pg.Table{Name: name, SyncNewColumns: true, LevadaOrder: true})
	}
	return list
}

func New(t testing.TB, url string, tables []pg.Table) *Fixture {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*Patience)
	t.Cleanup(cancel)
	f := &Fixture{TB: t, Ctx: ctx, URL: url}
	db, err := pg.New(url, tables, slog.New(slog.DiscardHandler))
	f.Must(err)
	db.Lease = Patience / 2
	f.Use(db)
	return f
}

// Use goes on as another process, which has this pg.DB.
func (f *Fixture) Use(db *pg.DB) {
	f.DB, f.Installation, f.Source = db, install.New(db), tail.NewSource(db)
	f.Installation.PollForMigrations = true // a test chooses by its role
}

// WithRealLease is for a test of what Postgres takes from a silent process. It holds from the next Tail on.
func (f *Fixture) WithRealLease() *Fixture {
	f.DB.Lease = pg.DefaultLease
	return f
}

// Follow installs, tails and copies.
func Follow(t testing.TB, url string, tables []pg.Table) *Fixture {
	t.Helper()
	f := New(t, url, tables)
	f.Install()
	f.Recopy()
	return f
}

func (f *Fixture) Install() {
	f.Helper()
	_, err := f.Installation.Install(f.Ctx)
	f.Must(err)
	f.Retail(tail.Options{})
}

func (f *Fixture) Must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *Fixture) WantError(err, want error, parts ...string) {
	f.Helper()
	if !errors.Is(err, want) {
		f.Fatalf("got error %v, want %v", err, want)
	}
	for _, part := range parts {
		if !strings.Contains(err.Error(), part) {
			f.Errorf("the error lacks %q: %v", part, err)
		}
	}
}

func (f *Fixture) Exec(statements ...string) {
	f.Helper()
	pgtest.Exec(f, f.URL, statements...)
}

func Ask[T any](f *Fixture, sql string, args ...any) (answer T) {
	f.Helper()
	conn, err := pgx.Connect(f.Ctx, f.URL)
	f.Must(err)
	defer pg.HangUp(conn)
	f.Must(conn.QueryRow(f.Ctx, sql, args...).Scan(&answer))
	return answer
}

// Await polls for a state of Postgres, of which nothing tells us. Each look costs Postgres a process, so they thin out.
func (f *Fixture) Await(what string, done func() bool) {
	f.Helper()
	began := time.Now()
	for !done() {
		waited := time.Since(began)
		if waited > Patience {
			f.Fatalf("gave up waiting until %s", what)
		}
		<-time.After(min(10*time.Millisecond+waited/4, 100*time.Millisecond))
	}
}

func (f *Fixture) AwaitSQL(condition string) {
	f.Helper()
	f.Await(condition, func() bool { return Ask[bool](f, "select "+condition) })
}

// Retail closes the Tail, if there is one, and opens the next.
func (f *Fixture) Retail(options tail.Options) {
	f.Helper()
	if f.Tail != nil {
		f.Tail.Close()
	}
	var err error
	f.options, f.IsSecond = options, false
	f.Await("the slot is free", func() bool {
		f.Tail, err = f.Source.Tail(f.Ctx, options)
		return !errors.Is(err, pg.ErrSlotBusy)
	})
	f.Must(err)
	f.Cleanup(f.Tail.Close)
}

func (f *Fixture) Snapshot() (_ Rows, schema *row.Schema, _ uint64, _ error) {
	var mu sync.Mutex
	got := Rows{}
	version, err := snapshot.Copy(f.Ctx, f.DB, f.Tail.Epoch().ID, snapshot.CopyOptions{Workers: 2,
		Begin: func(_ uint64, s *row.Schema) error { schema = s; return nil },
		Sink: func(_ int, t *row.Table, r row.Row) error {
			mu.Lock()
			defer mu.Unlock()
			return got.Insert(t, slices.Clone(r))
		}})
	return got, schema, version, err
}

func (f *Fixture) Recopy() {
	f.Helper()
	var err error
	f.Copy, f.Schema, f.Version, err = f.Snapshot()
	f.Line = ""
	f.Must(err)
	if f.Tail.Start() > f.Version {
		f.Fatalf("the tail starts at %d, after the copy at %d", f.Tail.Start(), f.Version)
	}
}

func (c Rows) Insert(t *row.Table, r row.Row) error {
	id := RowID{Storage(t), string(t.AppendKey(nil, r))}
	if c[id] != nil && !t.Hidden {
		return fmt.Errorf("%s already has the key %q", t.Name, id.Key)
	}
	c[id] = r
	return nil
}

// apply is strict, so that a commit that is missed, or is both in a copy and after its version, shows.
func (c Rows) apply(t *row.Table, op row.Op) error {
	stored := Storage(t)
	if op.Kind == row.Prune {
		portion, err := row.ParsePortion(t, op.Row)
		maps.DeleteFunc(c, func(id RowID, r row.Row) bool { return id.Table == stored && portion.Has(t, r) })
		return err
	}
	switch op.Kind {
	case row.Truncate:
		maps.DeleteFunc(c, func(id RowID, _ row.Row) bool { return id.Table == stored })
		return nil
	case row.Insert, row.Backfill:
		return c.Insert(t, op.Row)
	}
	if op.Key == nil {
		op.Key = t.AppendKey(nil, op.Row)
	}
	old := c[RowID{stored, string(op.Key)}]
	if old == nil && t.Hidden && len(op.Kept) > 0 {
		return nil
	} else if old == nil && !t.Hidden {
		return fmt.Errorf("%s lacks the key %q", t.Name, op.Key)
	}
	delete(c, RowID{stored, string(op.Key)})
	if op.Kind == row.Delete {
		return nil
	}
	var filled row.Row
	for column := range t.Columns {
		if slices.Contains(op.Kept, column) {
			filled = filled.Append(old.Cell(column))
		} else {
			filled = filled.Append(op.Row.Cell(column))
		}
	}
	return c.Insert(t, filled)
}

func (f *Fixture) Next() (row.Transaction, error) { return f.Tail.Next(f.Ctx) }

// Step applies the next commit, unless the copy already has it, and returns it.
func (f *Fixture) Step() (row.Transaction, error) {
	f.Helper()
	tx, err := f.Next()
	for ops := tx.Ops; err == nil && tx.More; ops = tx.Ops {
		tx, err = f.Next()
		tx.Ops = append(ops, tx.Ops...)
	}
	if errors.Is(err, tail.ErrNeedsText) || errors.Is(err, tail.ErrRestart) && !f.IsSecond { // as a tailer would
		f.Retail(f.options)
		return f.Step()
	}
	if err != nil || tx.Version <= f.Version {
		return row.Transaction{}, err
	}
	f.Apply(tx)
	return tx, nil
}

func (f *Fixture) Apply(tx row.Transaction) {
	f.Helper()
	for _, op := range tx.Ops {
		if op.Kind == row.Migrate {
			f.migrate(op.Row)
		} else {
			f.Must(f.Copy.apply(f.Schema.Tables[op.Table], op))
		}
	}
	if !tx.More {
		f.Version, f.Line = tx.Version, tx.Line
	}
}

func (f *Fixture) migrate(text []byte) {
	f.Helper()
	next, err := f.Schema.Amended(text)
	f.Must(err)
	if next.Number != f.Schema.Number+1 {
		f.Fatalf("schema %d follows %d", next.Number, f.Schema.Number)
	}
	for _, t := range f.Schema.Tables {
		heir, stored := next.Heir(t), Storage(t)
		for id, r := range f.Copy {
			if id.Table == stored && heir == nil {
				delete(f.Copy, id)
			} else if id.Table == stored {
				f.Copy[id] = heir.From(t).Row(r)
			}
		}
	}
	f.Schema = next
}

// CatchUp applies everything committed so far, and returns its ops. It commits a heartbeat so as not to wait for one.
func (f *Fixture) CatchUp() (ops []row.Op) {
	f.Helper()
	for end := f.Heartbeat(); f.Version < end; {
		tx, err := f.Step()
		f.Must(err)
		ops = append(ops, tx.Ops...)
	}
	return ops
}

func (f *Fixture) Heartbeat() uint64 {
	return Ask[uint64](f, "select pg_logical_emit_message(true, $1, '') - '0/0'", pg.HeartbeatPrefix)
}

// UntilFailure applies commits until the Tail fails, and returns their ops.
func (f *Fixture) UntilFailure() (ops []row.Op, err error) {
	for err == nil {
		var tx row.Transaction
		tx, err = f.Step()
		ops = append(ops, tx.Ops...)
	}
	return ops, err
}

// Verify catches up, with any migration and its fill too, and compares the copy with a new one.
func (f *Fixture) Verify() {
	f.Helper()
	var want Rows
	var refused error
	failedBefore := f.Failed()
	defer func() {
		if f.Failed() && !failedBefore {
			f.Logf("the last copy: %v\nthe schema: %s\nthe state: %s", refused, f.Schema.Text(), f.Tail.Status().State.Text())
		}
	}()
	f.Await("every migration has been followed", func() bool {
		f.CatchUp()
		unready := func(a row.Absence) bool {
			return a.Reason == "it is not yet published" || strings.Contains(a.Reason, "trigger")
		}
		if slices.ContainsFunc(f.Schema.Tables, func(t *row.Table) bool {
			return t.Hidden && t.Name != "" || slices.ContainsFunc(slices.Collect(maps.Values(t.Lacks)), unready) ||
				len(f.Tail.Status().State.Entries[cmp.Or(t.Name, "levada.ledger")].Doubted) > 0
		}) || slices.ContainsFunc(slices.Collect(maps.Values(f.Schema.Lacks)), unready) {
			return false
		}
		copied, synced, _, err := f.Snapshot()
		want, refused = copied, err
		if !errors.Is(err, schema.ErrMigrating) {
			f.Must(err)
		}
		return err == nil && string(synced.Text()) == string(f.Schema.Text())
	})
	for id, r := range want {
		if string(f.Copy[id]) != string(r) {
			f.Fatalf("table %s: followed to %.200q, but a new copy has %.200q", id.Table, f.Copy[id], r)
		}
	}
	if len(f.Copy) != len(want) {
		f.Fatalf("followed to %d rows, but a new copy has %d", len(f.Copy), len(want))
	}
}

// WantNewEpoch opens the next Tail, and checks that it can be followed in another epoch.
func (f *Fixture) WantNewEpoch(options tail.Options) {
	f.Helper()
	old := f.Tail.Epoch()
	f.Retail(options)
	if f.Tail.Epoch().ID == old.ID {
		f.Fatal("the epoch went on")
	}
	f.WantError(epochs.CheckCopy(f.Ctx, f.DB, old.ID, "", 0), pg.ErrEpochEnded)
	f.Recopy()
	f.Verify()
	f.AwaitSQL("count(*) = 1 from pg_replication_slots where database = current_database()")
}

// WantGap opens the next Tail, and checks that it has another slot in the same epoch, and that the copy could be mended.
// Package mend tests the rest.
func (f *Fixture) WantGap(options tail.Options) {
	f.Helper()
	old, history := f.Tail.Epoch(), f.Tail.History()
	f.Retail(options)
	if f.Tail.Epoch().ID != old.ID || f.Tail.Start() <= f.Version {
		f.Fatalf("epoch %s goes on from %d, after %d in %s", f.Tail.Epoch().ID, f.Tail.Start(), f.Version, old.ID)
	}
	f.Must(epochs.CheckCopy(f.Ctx, f.DB, old.ID, f.Line, f.Version))
	_, err := snapshot.FindBase(f.Ctx, f.DB, old.ID, f.Version, history, f.Schema)
	f.Must(err)
	f.Recopy()
	f.Verify()
	f.AwaitSQL("count(*) = 1 from pg_replication_slots where database = current_database()")
}

// WantSameEpoch opens the next Tail, and checks that the copy can go on from it.
func (f *Fixture) WantSameEpoch() {
	f.Helper()
	old := f.Tail.Epoch()
	f.Retail(tail.Options{SeenEpoch: old.ID, SeenVersion: f.lastCommit()})
	if f.Tail.Epoch().ID != old.ID {
		f.Fatal("the epoch ended")
	}
	f.Must(epochs.CheckCopy(f.Ctx, f.DB, old.ID, f.Line, f.Version))
	if f.Tail.Start() > f.Version {
		f.Fatalf("the tail starts at %d, after the copy at %d", f.Tail.Start(), f.Version)
	}
	f.Verify()
}

func (f *Fixture) lastCommit() uint64 { return f.Tail.Status().Delivered }
