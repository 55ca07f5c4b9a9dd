package systemtest

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

var (
	randomSeed   = flag.Int("random-seed", 0, "the first seed of TestRandomTransactions")
	randomSeeds  = flag.Int("random-seeds", 6, "how many it tries; any six in a row cover each Postgres with and without event triggers")
	randomRounds = flag.Int("random-rounds", 2, "the rounds for each seed")
)

// Sessions write, migrate, set savepoints, roll back, prepare and commit at random, while the tailer, its slot and Postgres
// fail. Each column of each version must be as SQL read it after the last commit before that version.
// The seed fixes what the sessions try first. Which of their statements meet a lock of the tailer's is up to chance.
func TestRandomTransactionsAndMigrationsGiveOnlyCommittedVersions(t *testing.T) {
	t.Parallel()
	for seed := *randomSeed; seed < *randomSeed+*randomSeeds; seed++ {
		major, triggered := []string{"default", "17", "18"}[seed%3], seed%2 == 0
		t.Run(fmt.Sprintf("seed=%d,postgres=%s,triggered=%t", seed, major, triggered), func(t *testing.T) {
			t.Parallel()
			r := startRandomRun(t, uint64(seed), major, triggered)
			for round := range *randomRounds {
				faults := []func(){r.restartTailer, r.endSender, r.loseSlot, r.restartTailer}
				r.round(faults[(seed/2+round)%len(faults)], (seed+round)%3 == 2)
			}
			t.Logf("%d commits, and %d columns of versions compared with them", len(r.committed), r.compared)
		})
	}
}

// digests has a hash of all the ids and values in each "table.column".
type digests map[string]uint64

var digestSeed = maphash.MakeSeed()

func (d digests) add(table string, columns []row.Column, all []row.Row) {
	id := slices.IndexFunc(columns, func(c row.Column) bool { return c.Name == "id" })
	for i, c := range columns {
		var sum uint64
		for _, r := range all {
			sum += maphash.Comparable(digestSeed, [2]uint64{maphash.Bytes(digestSeed, r.Cell(id)), maphash.Bytes(digestSeed, r.Cell(i))})
		}
		d[table+"."+c.Name] = sum
	}
}

// moment is what a version showed, or what SQL read after a commit. The latter lacks the tables that were locked.
type moment struct {
	from, to uint64 // the commit lies between these positions in the WAL
	digests
	step int // of the load
}

// randomRun has two goroutines in each round. The load's owns load, oracle and committed, and the test's owns the rest.
type randomRun struct {
	*harness.Fixture
	server           *localpg.Server
	load             randomLoad
	oracle           *pgx.Conn
	committed, shown []moment
	compared         int
}

func startRandomRun(t *testing.T, seed uint64, major string, triggered bool) *randomRun {
	options := localpg.Options{Settings: map[string]string{"max_prepared_transactions": "8"}}
	if major != "default" {
		options.Bin = harness.PostgresBin(t, major)
	}
	r := &randomRun{server: pgtest.Server(t, options)}
	pgtest.Exec(t, r.server.URL("postgres"), harness.SpillSoon, "create database app")
	r.Fixture = harness.FollowAs(t, r.server.URL("app"), triggered, randomDDL(), harness.Tables(randomTables...))
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(*randomRounds)*harness.Patience)
	t.Cleanup(cancel)
	r.Ctx = ctx
	r.restartTailer()
	r.load = randomLoad{Rand: rand.New(rand.NewPCG(seed, 0)), ctx: r.Ctx, ending: r.record}
	r.connect()
	t.Cleanup(func() {
		for step, line := range r.load.trace {
			if t.Failed() {
				t.Logf("%d %.300s", step+1, line)
			}
		}
		if log, _ := os.ReadFile(r.server.LogFile()); t.Failed() {
			t.Logf("Postgres's log ends:\n%s", log[max(0, len(log)-4000):])
		}
	})
	return r
}

func (r *randomRun) connect() {
	r.oracle, r.load.sessions = pgtest.Connect(r, r.URL), nil
	for _, home := range randomTables {
		prepared := harness.Ask[bool](r.Fixture, "select count(*) > 0 from pg_prepared_xacts where gid = $1", home)
		r.load.sessions = append(r.load.sessions,
			&randomSession{conn: pgtest.Connect(r, r.URL+"&lock_timeout=30ms"), home: home, prepared: prepared})
	}
	r.Must(r.record(func() error { return nil }))
}

// record reads the tables after something that may commit.
func (r *randomRun) record(end func() error) error {
	const position = "select pg_current_wal_insert_lsn() - '0/0'"
	m := moment{digests: digests{}}
	err := errors.Join(r.oracle.QueryRow(r.Ctx, position).Scan(&m.from), end(), r.oracle.QueryRow(r.Ctx, position).Scan(&m.to))
	for _, table := range randomTables {
		err = cmp.Or(err, r.read(table, m.digests))
	}
	m.step = len(r.load.trace)
	r.committed = append(r.committed, m)
	return err
}

func (r *randomRun) read(table string, into digests) error {
	var fields []pgconn.FieldDescription // a Result has none if the table is empty
	var rows [][][]byte
	results := r.oracle.PgConn().Exec(r.Ctx, "lock "+table+" in access share mode nowait; table "+table)
	for results.NextResult() {
		fields = slices.Clone(results.ResultReader().FieldDescriptions())
		rows = results.ResultReader().Read().Rows
	}
	err := results.Close()
	if pg.SQLState(err) == pg.LockNotAvailable {
		return nil
	} else if err != nil {
		return err
	}
	columns, all := []row.Column{}, make([]row.Row, len(rows))
	for i, field := range fields {
		columns = append(columns, row.Column{Name: field.Name})
		for j, values := range rows {
			if field.DataTypeOID != pgtype.Int4OID {
				all[j] = all[j].Append(values[i])
			} else if all[j], err = cell.AppendText(all[j], &row.Type{Kind: row.Int}, values[i]); err != nil {
				return err
			}
		}
	}
	into.add(table, columns, all)
	return nil
}

// round has one fault amid the load. At its end, Postgres may crash with transactions open.
func (r *randomRun) round(fault func(), crash bool) {
	const stepsPerRound = 200
	var steps atomic.Int64
	var recovered, ended atomic.Bool
	var load sync.WaitGroup
	defer load.Wait()
	load.Go(func() {
		defer ended.Store(true)
		var err error
		for err == nil && steps.Add(1) < stepsPerRound {
			err = r.load.step()
		}
		if err == nil && (!crash || !recovered.Load()) { // a new slot waits for open transactions
			err = r.load.endAll()
		} else if crash {
			ended.Store(true)
			r.server.Kill()
		}
		if err != nil {
			r.Error(err)
		}
	})
	r.Must(r.followWhile(func() bool { return !ended.Load() && steps.Load() < stepsPerRound/2 }))
	fault()
	recovered.Store(true)
	if err := r.followWhile(func() bool { return !ended.Load() }); !crash || !ended.Load() {
		r.Must(err)
	}
	if load.Wait(); crash {
		r.server.Kill()
		r.Must(r.server.Restart(r.Ctx))
		r.connect()
		r.Must(r.load.endAll())
		r.recover()
	}
	r.judge()
}

// nextTail reports whether the copy can go on from it.
func (r *randomRun) nextTail() (goesOn bool, err error) {
	r.Tail.Close()
	var next *tail.Tail
	r.Await("there is a tail", func() bool {
		next, err = r.Source.Tail(r.Ctx, tail.Options{})
		return !errors.Is(err, pg.ErrSlotBusy) && !errors.Is(err, tail.ErrRestart) && !errors.Is(err, schema.ErrMigrating)
	})
	if err != nil {
		return false, err
	}
	r.Cleanup(next.Close)
	goesOn = next.Epoch().ID == r.Tail.Epoch().ID && next.Start() <= r.Version
	r.Tail = next
	return goesOn, nil
}

func (r *randomRun) tailAgain() error {
	r.Tail.Confirm(r.Version)
	goesOn, err := r.nextTail()
	if err == nil && !goesOn {
		return errors.New("the copy cannot go on after a restart of the tailer")
	}
	return err
}

func (r *randomRun) restartTailer() { r.Must(r.tailAgain()) }

func (r *randomRun) endSender() {
	r.Exec("select pg_terminate_backend(active_pid) from pg_replication_slots where not temporary")
	r.restartTailer()
}

func (r *randomRun) loseSlot() {
	r.Tail.Close()
	r.AwaitSQL("not bool_or(active) from pg_replication_slots where not temporary")
	r.Exec("select pg_drop_replication_slot(slot_name) from pg_replication_slots where not temporary")
	r.recover()
}

// recover takes a new copy if the next Tail cannot go on from this one.
func (r *randomRun) recover() {
	goesOn, err := r.nextTail()
	if r.Must(err); goesOn {
		return
	}
	r.Await("there is a new copy", func() bool {
		var err error
		const snapshotTooLarge = "40001" // beside very many savepoints; a node tries again after each of these
		r.Copy, r.Schema, r.Version, err = r.Snapshot()
		if !errors.Is(err, schema.ErrMigrating) && !errors.Is(err, snapshot.ErrRewritten) && pg.SQLState(err) != snapshotTooLarge {
			r.Must(err)
		}
		if err != nil {
			r.keepTailing()
		}
		return err == nil
	})
}

// keepTailing does a tailer's work while there is no copy, for the next may need a migration followed. That copy has the
// commits that are dropped here, and so would hide the loss of the slot or of the epoch.
func (r *randomRun) keepTailing() {
	epoch, slotBegan := r.Tail.Status().Epoch.ID, r.Tail.Status().Epoch.Began
	for r.Tail.Buffered() || r.Tail.Status().Failed {
		_, err := r.Next()
		if asksForAnotherTail(err) {
			_, err = r.nextTail()
		}
		r.Must(err)
		if r.Tail.Status().Epoch.ID != epoch || r.Tail.Status().Epoch.Began != slotBegan {
			r.Fatal("the slot or the epoch was given up while there was no copy")
		}
	}
}

func asksForAnotherTail(err error) bool {
	return errors.Is(err, tail.ErrNeedsText) || errors.Is(err, tail.ErrRestart)
}

// followWhile keeps what each version shows. It applies only whole ones, as a node would.
func (r *randomRun) followWhile(more func() bool) error {
	for ops := []row.Op(nil); len(ops) > 0 || more(); {
		tx, err := r.Next()
		if asksForAnotherTail(err) {
			tx, ops, err = row.Transaction{}, nil, r.tailAgain()
		}
		if err != nil {
			return err
		} else if tx.Version <= r.Version {
			continue
		}
		for _, op := range tx.Ops {
			op.Row, op.Key, op.Kept = slices.Clone(op.Row), slices.Clone(op.Key), slices.Clone(op.Kept)
			ops = append(ops, op)
		}
		if !tx.More {
			tx.Ops, ops = ops, nil
			r.Apply(tx)
			r.shown = append(r.shown, moment{to: r.Version, digests: r.served()})
		}
	}
	return nil
}

func (r *randomRun) served() digests {
	stored, d := map[string][]row.Row{}, digests{}
	for id, cells := range r.Copy {
		stored[id.Table] = append(stored[id.Table], cells)
	}
	for _, name := range randomTables {
		if t := r.Schema.Table(name); t != nil {
			d.add(name, t.Columns, stored[harness.Storage(t)])
		}
	}
	return d
}

// judge follows the rest of a round, and compares its versions. The last must serve every column.
func (r *randomRun) judge() {
	end := r.Heartbeat()
	r.Must(r.followWhile(func() bool { return r.Version < end }))
	for _, m := range r.shown {
		// The version may lie within a commit's bounds, and then be before or after that commit.
		next, _ := slices.BinarySearchFunc(r.committed, m.to, func(c moment, version uint64) int { return cmp.Compare(c.from, version) })
		latest := r.committed[max(next-1, 0)]
		if wrong := r.differences(m, latest); wrong != nil && (m.to >= latest.to || r.differences(m, r.committed[max(next-2, 0)]) != nil) {
			r.Fatalf("version %d, after step %d, has other values than Postgres had in %v", m.to, latest.step, wrong)
		}
	}
	r.shown = nil
	r.Verify()
	r.Must(install.ReassignAll(r.Ctx, r.DB)) // the load swaps names
	r.Verify()
	r.Await("no table is locked", func() bool {
		r.Must(r.record(func() error { return nil }))
		return len(r.committed[len(r.committed)-1].digests) >= len(r.served())
	})
	if got, want := r.served(), r.committed[len(r.committed)-1].digests; !maps.Equal(got, want) {
		r.Fatalf("the copy ends with\n%v, and Postgres with\n%v", got, want)
	}
}

func (r *randomRun) differences(shown, committed moment) (columns []string) {
	for column, got := range shown.digests {
		table, _, _ := strings.Cut(column, ".")
		if _, read := committed.digests[table+".id"]; read {
			if r.compared++; got != committed.digests[column] {
				columns = append(columns, column)
			}
		}
	}
	return columns
}
