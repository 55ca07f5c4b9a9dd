package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/row"
)

func TestMain(m *testing.M) {
	if url := os.Getenv(holdSlotAt); url != "" {
		fmt.Fprintln(os.Stderr, holdSlot(url))
		os.Exit(1)
	}
	pgtest.Main(m)
}

const patience = time.Minute

// fixture is a database with Levada installed, and a copy that is kept as a node would keep it.
type fixture struct {
	testing.TB
	ctx  context.Context
	url  string
	db   *DB
	tail *Tail

	schema  *row.Schema
	copy    rows
	version uint64
	line    string // of the commit at version; empty for a snapshot
}

// rows holds a copy by table and key.
type rows map[rowID]row.Row

type rowID struct {
	table string // its name and its birth
	key   string
}

func storage(t *row.Table) string { return fmt.Sprint(t.Name, " ", t.Birth) }

func tables(names ...string) (list []Table) {
	for _, name := range names {
		list = append(list, Table{Name: name, SyncNewColumns: true, LevadaOrder: true})
	}
	return list
}

func newFixture(t testing.TB, url string, tables []Table) *fixture {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	f := &fixture{TB: t, ctx: ctx, url: url}
	var err error
	f.db, err = New(url, tables, slog.New(slog.DiscardHandler))
	f.must(err)
	f.db.Installation.PollForMigrations = true // a test chooses by its role
	return f
}

// follow installs, tails and copies.
func follow(t testing.TB, url string, tables []Table) *fixture {
	t.Helper()
	f := newFixture(t, url, tables)
	f.install()
	f.recopy()
	return f
}

func (f *fixture) install() {
	f.Helper()
	_, err := f.db.Installation.Install(f.ctx)
	f.must(err)
	f.retail(TailOptions{})
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) wantError(err, want error, parts ...string) {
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

func (f *fixture) exec(statements ...string) {
	f.Helper()
	pgtest.Exec(f, f.url, statements...)
}

func ask[T any](f *fixture, sql string, args ...any) (answer T) {
	f.Helper()
	conn, err := pgx.Connect(f.ctx, f.url)
	f.must(err)
	defer hangUp(conn)
	f.must(conn.QueryRow(f.ctx, sql, args...).Scan(&answer))
	return answer
}

// await polls for a state of Postgres, of which nothing tells us. Each look costs Postgres a process, so they thin out.
func (f *fixture) await(what string, done func() bool) {
	f.Helper()
	began := time.Now()
	for !done() {
		waited := time.Since(began)
		if waited > patience {
			f.Fatalf("gave up waiting until %s", what)
		}
		<-time.After(min(10*time.Millisecond+waited/4, 100*time.Millisecond))
	}
}

func (f *fixture) awaitSQL(condition string) {
	f.Helper()
	f.await(condition, func() bool { return ask[bool](f, "select "+condition) })
}

// retail closes the Tail, if there is one, and opens the next.
func (f *fixture) retail(options TailOptions) {
	f.Helper()
	if f.tail != nil {
		f.tail.Close()
	}
	var err error
	f.await("the slot is free", func() bool {
		f.tail, err = f.db.Tail(f.ctx, options)
		return !errors.Is(err, ErrSlotBusy)
	})
	f.must(err)
	f.Cleanup(f.tail.Close)
}

func (f *fixture) snapshot() (_ rows, schema *row.Schema, _ uint64, _ error) {
	var mu sync.Mutex
	got := rows{}
	version, err := f.db.Copy(f.ctx, f.tail.Epoch().ID, CopyOptions{Workers: 2,
		Begin: func(_ uint64, s *row.Schema) error { schema = s; return nil },
		Sink: func(_ int, t *row.Table, r row.Row) error {
			mu.Lock()
			defer mu.Unlock()
			return got.insert(t, slices.Clone(r))
		}})
	return got, schema, version, err
}

func (f *fixture) recopy() {
	f.Helper()
	var err error
	f.copy, f.schema, f.version, err = f.snapshot()
	f.line = ""
	f.must(err)
	if f.tail.Start() > f.version {
		f.Fatalf("the tail starts at %d, after the copy at %d", f.tail.Start(), f.version)
	}
}

func (c rows) insert(t *row.Table, r row.Row) error {
	id := rowID{storage(t), string(t.AppendKey(nil, r))}
	if c[id] != nil && !t.Hidden {
		return fmt.Errorf("%s already has the key %q", t.Name, id.key)
	}
	c[id] = r
	return nil
}

// apply is strict, so that a commit that is missed, or is both in a copy and after its version, shows.
func (c rows) apply(t *row.Table, op row.Op) error {
	stored := storage(t)
	if op.Kind == row.Prune {
		portion, err := row.ParsePortion(t, op.Row)
		maps.DeleteFunc(c, func(id rowID, r row.Row) bool { return id.table == stored && portion.Has(t, r) })
		return err
	}
	switch op.Kind {
	case row.Truncate:
		maps.DeleteFunc(c, func(id rowID, _ row.Row) bool { return id.table == stored })
		return nil
	case row.Insert, row.Backfill:
		return c.insert(t, op.Row)
	}
	if op.Key == nil {
		op.Key = t.AppendKey(nil, op.Row)
	}
	old := c[rowID{stored, string(op.Key)}]
	if old == nil && t.Hidden && len(op.Kept) > 0 {
		return nil
	} else if old == nil && !t.Hidden {
		return fmt.Errorf("%s lacks the key %q", t.Name, op.Key)
	}
	delete(c, rowID{stored, string(op.Key)})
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
	return c.insert(t, filled)
}

func (f *fixture) next() (row.Transaction, error) { return f.tail.Next(f.ctx) }

// step applies the next piece, unless the copy already has it, and returns it.
func (f *fixture) step() (row.Transaction, error) {
	f.Helper()
	tx, err := f.next()
	if errors.Is(err, errNeedsText) || errors.Is(err, ErrRestart) && !f.tail.second { // as a tailer would
		f.retail(f.tail.options)
		return f.step()
	}
	if err != nil || tx.Version <= f.version {
		return row.Transaction{}, err
	}
	f.apply(tx)
	return tx, nil
}

func (f *fixture) apply(tx row.Transaction) {
	f.Helper()
	for _, op := range tx.Ops {
		if op.Kind == row.Migrate {
			f.migrate(op.Row)
		} else {
			f.must(f.copy.apply(f.schema.Tables[op.Table], op))
		}
	}
	if !tx.More {
		f.version, f.line = tx.Version, tx.Line
	}
}

func (f *fixture) migrate(text []byte) {
	f.Helper()
	next, err := f.schema.Amended(text)
	f.must(err)
	if next.Number != f.schema.Number+1 {
		f.Fatalf("schema %d follows %d", next.Number, f.schema.Number)
	}
	for _, t := range f.schema.Tables {
		heir, stored := next.Heir(t), storage(t)
		for id, r := range f.copy {
			if id.table == stored && heir == nil {
				delete(f.copy, id)
			} else if id.table == stored {
				f.copy[id] = heir.From(t).Row(r)
			}
		}
	}
	f.schema = next
}

// catchUp applies everything committed so far, and returns its ops. It commits a heartbeat so as not to wait for one.
func (f *fixture) catchUp() (ops []row.Op) {
	f.Helper()
	for end := f.heartbeat(); f.version < end; {
		tx, err := f.step()
		f.must(err)
		ops = append(ops, tx.Ops...)
	}
	return ops
}

func (f *fixture) heartbeat() uint64 {
	return ask[uint64](f, "select pg_logical_emit_message(true, $1, '') - '0/0'", heartbeatPrefix)
}

// untilFailure applies commits until the Tail fails, and returns their ops.
func (f *fixture) untilFailure() (ops []row.Op, err error) {
	for err == nil {
		var tx row.Transaction
		tx, err = f.step()
		ops = append(ops, tx.Ops...)
	}
	return ops, err
}

// verify catches up, with any migration and its fill too, and compares the copy with a new one.
func (f *fixture) verify() {
	f.Helper()
	var want rows
	var refused error
	failedBefore := f.Failed()
	defer func() {
		if f.Failed() && !failedBefore {
			f.Logf("the last copy: %v\nthe schema: %s\nthe state: %s", refused, f.schema.Text(), f.tail.state.Load().text())
		}
	}()
	f.await("every migration has been followed", func() bool {
		f.catchUp()
		unready := func(a row.Absence) bool {
			return a.Reason == "it is not yet published" || strings.Contains(a.Reason, "trigger")
		}
		if slices.ContainsFunc(f.schema.Tables, func(t *row.Table) bool {
			return t.Hidden && t.Name != "" || slices.ContainsFunc(slices.Collect(maps.Values(t.Lacks)), unready) ||
				len(f.tail.state.Load().Entries[cmp.Or(t.Name, "levada.ledger")].Doubted) > 0
		}) || slices.ContainsFunc(slices.Collect(maps.Values(f.schema.Lacks)), unready) {
			return false
		}
		copied, schema, _, err := f.snapshot()
		want, refused = copied, err
		if !errors.Is(err, errMigrating) {
			f.must(err)
		}
		return err == nil && string(schema.Text()) == string(f.schema.Text())
	})
	for id, r := range want {
		if string(f.copy[id]) != string(r) {
			f.Fatalf("table %s: followed to %.200q, but a new copy has %.200q", id.table, f.copy[id], r)
		}
	}
	if len(f.copy) != len(want) {
		f.Fatalf("followed to %d rows, but a new copy has %d", len(f.copy), len(want))
	}
}

// wantNewEpoch opens the next Tail, and checks that it can be followed in another epoch.
func (f *fixture) wantNewEpoch(options TailOptions) {
	f.Helper()
	old := f.tail.Epoch()
	f.retail(options)
	if f.tail.Epoch().ID == old.ID {
		f.Fatal("the epoch went on")
	}
	f.wantError(f.db.CheckCopy(f.ctx, old.ID, "", 0), ErrEpochEnded)
	f.recopy()
	f.verify()
	f.awaitSQL("count(*) = 1 from pg_replication_slots where database = current_database()")
}

// wantGap opens the next Tail, and checks that it has another slot in the same epoch, and that the copy could be repaired.
// Package repair tests the rest.
func (f *fixture) wantGap(options TailOptions) {
	f.Helper()
	old, history := f.tail.Epoch(), f.tail.History()
	f.retail(options)
	if f.tail.Epoch().ID != old.ID || f.tail.Start() <= f.version {
		f.Fatalf("epoch %s goes on from %d, after %d in %s", f.tail.Epoch().ID, f.tail.Start(), f.version, old.ID)
	}
	f.must(f.db.CheckCopy(f.ctx, old.ID, f.line, f.version))
	_, err := f.db.FindBase(f.ctx, old.ID, f.version, history, f.schema)
	f.must(err)
	f.recopy()
	f.verify()
	f.awaitSQL("count(*) = 1 from pg_replication_slots where database = current_database()")
}

// wantSameEpoch opens the next Tail, and checks that the copy can go on from it.
func (f *fixture) wantSameEpoch() {
	f.Helper()
	old := f.tail.Epoch()
	f.retail(TailOptions{SeenEpoch: old.ID, SeenVersion: f.lastCommit()})
	if f.tail.Epoch().ID != old.ID {
		f.Fatal("the epoch ended")
	}
	f.must(f.db.CheckCopy(f.ctx, old.ID, f.line, f.version))
	if f.tail.Start() > f.version {
		f.Fatalf("the tail starts at %d, after the copy at %d", f.tail.Start(), f.version)
	}
	f.verify()
}

func (f *fixture) lastCommit() uint64 { return f.tail.delivered.Load() }
