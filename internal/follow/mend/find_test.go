package mend

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/changelog"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/dev/logtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/store/load"
)

var seeds = flag.Int("seeds", 6, "how many random cases to run")

func TestMain(m *testing.M) { pgtest.Main(m) }

const tablesSQL = `
	create table a (id int primary key, n int, body text, place inet, twice int generated always as (n * 2) stored);
	create index on a (n);
	create table b (amount numeric, name text, n int, primary key (name, amount));
	create table p (id int primary key, n int) partition by range (id);
	create table p1 partition of p for values from (minvalue) to (100);
	create table p2 partition of p for values from (100) to (maxvalue);
	insert into a select i, i, 'first', '10.0.0.1' from generate_series(1, 200) i;
	insert into b select i, 'k' || i % 7, i from generate_series(1, 200) i;
	insert into p select i, i from generate_series(1, 200) i`

// rig keeps a store as a node would, from a Tail of its own.
type rig struct {
	testing.TB
	conn   *pgx.Conn
	url    string
	db     *pg.DB
	source *tail.Source
	tail   *tail.Tail
	copy   *store.Store
	from   uint64 // the commits up to here are in the copy, though its version may be earlier

	rangeKeys int
	scansAll  bool
	read      snapshot.Progress // by the last find
}

func newRig(t testing.TB, ddl string, names ...string) *rig {
	return newRigAt(t, pgtest.Server(t, localpg.Options{}).URL("postgres"), ddl, names...) // the horizon is the whole server's
}

func newRigAt(t testing.TB, url, ddl string, names ...string) *rig {
	r := &rig{TB: t, url: url}
	r.conn = pgtest.Connect(t, r.url)
	r.exec(ddl)
	var tables []pg.Table
	for _, name := range names {
		tables = append(tables, pg.Table{Name: name, SyncNewColumns: true, LevadaOrder: true})
	}
	var err error
	r.db, err = pg.New(r.url, tables, logtest.New(t))
	r.must(err)
	r.db.FailoverMayLoseWrites = true
	r.source = tail.NewSource(r.db)
	in := install.New(r.db)
	in.PollForMigrations = true // if its role may not make event triggers
	_, err = in.Install(t.Context())
	r.must(err)
	r.retail()
	r.copy, err = store.Open(t.TempDir())
	r.must(err)
	t.Cleanup(func() { r.must(r.copy.Close()) })
	var loader *load.Loader
	var sink *load.Sink
	r.from, err = snapshot.Copy(t.Context(), r.db, r.tail.Epoch().ID, snapshot.CopyOptions{
		Begin: func(version uint64, schema *row.Schema) (err error) {
			if loader, err = r.copy.Load(store.Origin{Epoch: row.Epoch{ID: r.tail.Epoch().ID, Schema: schema}}, version); err == nil {
				sink = loader.Sink()
			}
			return err
		},
		Sink: func(_ int, t *row.Table, cells row.Row) error { return sink.Add(t, cells) },
	})
	r.must(err)
	r.must(errors.Join(sink.Close(), loader.Commit(t.Context())))
	r.catchUp()
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) exec(sql string) {
	r.Helper()
	if _, err := r.conn.Exec(r.Context(), sql); err != nil {
		r.Fatalf("%s: %v", sql, err)
	}
}

func (r *rig) holds(condition string) (holds bool) {
	r.Helper()
	r.must(r.conn.QueryRow(r.Context(), "select "+condition).Scan(&holds))
	return holds
}

func (r *rig) await(condition string) {
	r.Helper()
	for began := time.Now(); !r.holds(condition); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			r.Fatalf("gave up waiting for %s", condition)
		}
	}
}

func (r *rig) retail() {
	r.Helper()
	var err error
	var options tail.Options
	if r.copy != nil {
		options = tail.Options{SeenEpoch: r.tail.Epoch().ID, SeenVersion: r.copy.Version()}
	}
	r.tail, err = r.source.Tail(r.Context(), options)
	r.must(err)
	r.Cleanup(r.tail.Close)
}

func (r *rig) apply(tx row.Transaction) {
	r.Helper()
	for rest := []row.Transaction{tx}; len(rest) > 0; {
		var next []row.Transaction
		next, rest = store.Cut(rest)
		tick, err := r.copy.Apply(next)
		r.must(err)
		tick.Snapshot.Release()
		rest = append(tick.Rest, rest...)
	}
}

func (r *rig) catchUp() {
	r.Helper()
	var end uint64
	r.must(r.conn.QueryRow(r.Context(), "select "+pg.HeartbeatSQL+" - '0/0'").Scan(&end))
	for r.copy.Version() < end {
		tx, err := r.tail.Next(r.Context())
		r.must(err)
		if tx.Version > r.from {
			r.apply(tx)
		}
	}
}

// mark returns once the copy is past a mark that was made after the call.
func (r *rig) mark() {
	r.Helper()
	r.exec("select set_config('test.now', (pg_current_wal_insert_lsn() - '0/0')::text, false)")
	r.exec("select " + pg.HeartbeatSQL)
	r.await("max(position) > current_setting('test.now')::int8 from levada.mark")
	r.catchUp()
}

// markThrice leaves enough marks to say where the WAL of a later gap starts.
func (r *rig) markThrice() {
	r.Helper()
	for range 3 {
		r.mark()
	}
}

func (r *rig) loseSlot() {
	r.Helper()
	r.tail.Close()
	const slot = " from pg_replication_slots where database = current_database() and not temporary"
	r.await("not bool_or(active)" + slot)
	r.exec("select pg_drop_replication_slot(slot_name)" + slot)
}

func (r *rig) find() (*Difference, error) {
	r.Helper()
	epoch, copied := r.copy.Origin().Epoch, r.copy.Snapshot()
	defer copied.Release()
	base, err := snapshot.FindBase(r.Context(), r.db, epoch.ID, r.copy.Version(), r.tail.History(), epoch.Schema)
	if origin := r.copy.Origin(); origin.Draft {
		base, err = snapshot.BaseFrom(r.Context(), r.db, epoch.ID, r.tail.History(), origin.Horizon, epoch.Schema)
		base.Fork = r.copy.Version()
	}
	r.must(err)
	return Find(r.Context(), Options{
		Upstream: r.db, Epoch: epoch.ID, Base: base, Copy: copied, Dir: r.TempDir(), Workers: 4,
		Progress: func(p snapshot.Progress) { r.read = p }, rangeKeys: r.rangeKeys, scansAll: r.scansAll,
	})
}

// pastMigrations tries again while the tailer is behind a migration, or a backfill is under way.
func (r *rig) pastMigrations(do func() error) {
	r.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if err := do(); err == nil || !strings.Contains(err.Error(), "migration") || time.Since(began) > time.Minute {
			r.must(err)
			return
		}
	}
}

// repair applies the difference as another node would get it, and returns how many ops it had.
func (r *rig) repair() int {
	r.Helper()
	var found *Difference
	r.pastMigrations(func() (err error) { found, err = r.find(); return err })
	defer found.Release()
	d, err := Receive(r.TempDir(), found.Open())
	r.must(err)
	defer d.Release()
	for pieces := d.Open(); ; {
		piece, err := changelog.ReadPiece(pieces)
		if r.must(err); !piece.More {
			break
		}
		r.apply(piece)
	}
	r.from = d.Version
	r.catchUp()
	return d.Ops
}

// rows returns the version of each row, by its table's name and its cells.
func (r *rig) rows() map[string]uint64 {
	all, snapshot := map[string]uint64{}, r.copy.Snapshot()
	defer snapshot.Release()
	reader := snapshot.Reader()
	for _, t := range r.copy.Origin().Epoch.Schema.Tables {
		cursor := reader.Scan(t.Indexes[0], nil, []byte{0xff}, false)
		for s, ok := cursor.Next(); ok; s, ok = cursor.Next() {
			all[fmt.Sprintf("%s %q", t.Name, s.Row)] = s.Version
		}
		cursor.Close()
	}
	r.must(reader.Close())
	return all
}

// verify compares the copy with a new one.
func (r *rig) verify() {
	r.Helper()
	var extra map[string]uint64
	r.pastMigrations(func() error {
		r.catchUp()
		extra = r.rows()
		_, err := snapshot.Copy(r.Context(), r.db, r.tail.Epoch().ID, snapshot.CopyOptions{
			Begin: func(_ uint64, s *row.Schema) error {
				filling := slices.ContainsFunc(s.Tables, func(t *row.Table) bool { return t.Hidden && t.Name != "" })
				if filling || s.Number != r.copy.Origin().Epoch.Schema.Number {
					return errors.New("a migration is under way")
				}
				return nil
			},
			Sink: func(_ int, t *row.Table, cells row.Row) error {
				id := fmt.Sprintf("%s %q", t.Name, cells)
				if _, has := extra[id]; !has {
					return fmt.Errorf("the copy lacks %.200s", id)
				}
				delete(extra, id)
				return nil
			},
		})
		return err
	})
	for id := range maps.Keys(extra) {
		r.Fatalf("the copy still has %.200s", id)
	}
}

var changes = []string{
	"update a set n = n + 1 where id % 17 = N % 17",
	"update a set body = (select string_agg(md5(i::text), '') from generate_series(N, N + 300) i) where id = N",
	"update a set id = -id where id = N and not exists (select from a where id = -N)",
	"delete from a where id in (N, -N - 1)",
	"insert into a values (N, N) on conflict do nothing",
	"update b set amount = amount * 1.0 where n = N",
	"delete from b where n between N and N + 2",
	"insert into b values (N, 'k' || N % 7, N) on conflict do nothing",
	"begin; savepoint s; update b set n = -1; rollback to s; savepoint t; update b set n = n + 1 where amount = N; commit",
	"begin; delete from a; rollback",
	"update p set id = id + 100 where id = N and not exists (select from p where id = N + 100)",
	"delete from p where id = N",
	"insert into p values (N, 0) on conflict (id) do update set n = p.n + 1",
}

var upheavals = []string{
	"vacuum freeze", "vacuum full a", "cluster b using b_pkey", "truncate p1", "truncate b; insert into b values (N, 'new', N)",
	"alter table a add cN_R int default N", "alter table p add cN_R float8 default random()",
	"alter table b alter n type int using n + 1", "create index on b (n)",
}

// withoutMigrations is how many of the first upheavals keep the schema.
const withoutMigrations = 5

type randomSQL struct {
	*rand.Rand
	statements int
}

func (s *randomSQL) run(r *rig, from []string, times int) {
	for range times {
		s.statements++
		numbers := strings.NewReplacer("N", fmt.Sprint(1+s.IntN(220)), "R", fmt.Sprint(s.statements))
		r.exec(numbers.Replace(from[s.IntN(len(from))]))
	}
}

func TestRandomGapsAreRepairedExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random := newRig(t, tablesSQL, "a", "b", "p"), &randomSQL{Rand: rand.New(rand.NewPCG(seed, 0))}
			r.rangeKeys, r.scansAll = int(seed%6)*20, seed%2 == 1
			do := func(from []string, times int) { random.run(r, from, times) }
			slow := pgtest.Connect(t, r.url)
			r.markThrice()
			for round := range 4 {
				do(changes, 10)
				_, err := slow.Exec(t.Context(), fmt.Sprintf("begin; insert into p values (%d, 1)", 1000+round))
				r.must(err)
				do(changes, 5)
				r.mark() // which the slow transaction spans
				do(changes, 5)
				r.loseSlot()
				_, err = slow.Exec(t.Context(), "commit")
				r.must(err)
				do(changes, 15)
				do(upheavals, round)
				do(changes, 5)
				r.retail()
				do(upheavals, int(seed%3)*2)
				do(changes, 5)
				r.repair()
				do(changes, 5)
				r.verify()
			}
		})
	}
}

func TestOnlyWrittenRowsAreSentAndAllGetALaterVersion(t *testing.T) {
	t.Parallel()
	r := newRig(t, tablesSQL, "a", "b", "p")
	r.mark()
	before := r.rows()
	r.loseSlot()
	r.exec("update a set n = n + 1 where id <= 3")
	r.exec("update a set n = n - 1 where id <= 3; delete from p where id = 7")
	r.retail()
	if ops := r.repair(); ops != 4 {
		t.Errorf("%d ops for three updated rows and a deleted one", ops)
	}
	later := 0
	for id, version := range r.rows() {
		if version != before[id] && version >= r.tail.Start() {
			later++
		}
	}
	if r.verify(); later != 3 {
		t.Errorf("%d rows have a version after the gap", later)
	}
}

func TestABackfillThatAGapHasCutIsFinished(t *testing.T) {
	t.Parallel()
	r := newRig(t, tablesSQL, "a", "b", "p")
	r.source.BackfillRate = 10
	r.tail.Close()
	r.await("not bool_or(active) from pg_replication_slots where database = current_database()")
	r.retail()
	r.from = r.copy.Version()
	r.exec("alter table p add chance float8 default random()")
	r.await("count(*) > 0 from levada.fill where rows > 3")
	r.catchUp()
	r.loseSlot()
	r.exec("delete from p where id <= 2")
	r.retail()
	r.repair()
	if r.verify(); r.copy.Origin().Epoch.Schema.Table("p").Column("chance") < 0 {
		t.Error("the column is not served")
	}
}

func TestATableWithoutAPlanIsRepairedButForItsGeneratedColumn(t *testing.T) {
	t.Parallel()
	r := newRig(t, tablesSQL, "a", "b")
	r.exec(`grant create on schema public to public;
		create function helper(text) returns text immutable language sql as 'select $1';
		create function norm(text) returns text immutable language sql as 'select helper($1)';
		create statistics st on (norm(body)), id from a`)
	r.mark()
	r.loseSlot()
	r.exec("update a set n = 0 where id = 1; delete from a where id = 2; delete from b where n = 3")
	r.retail()
	if _, err := r.find(); err == nil || !strings.Contains(err.Error(), "ALTER FUNCTION") {
		t.Fatalf("the first scan gave %v", err)
	}
	r.repair()
	if r.copy.Origin().Epoch.Schema.Table("a").Column("twice") >= 0 {
		t.Error("the generated column is served")
	}
	r.exec("alter function norm set search_path = public")
	if r.verify(); r.copy.Origin().Epoch.Schema.Table("a").Column("twice") < 0 {
		t.Error("the generated column has not come back")
	}
}

func TestAScanFindsThatACopyLacksAnOldRow(t *testing.T) {
	t.Parallel()
	r := newRig(t, tablesSQL, "p")
	r.scansAll = true
	r.mark()
	r.loseSlot()
	r.exec("delete from p where id = 7") // so that the counts agree
	r.retail()
	p, at := r.copy.Origin().Epoch.Schema.Table("p"), r.copy.Version()
	r.apply(row.Transaction{Version: at + 1, Ops: []row.Op{{Kind: row.Delete, Table: p.ID, Key: row.Row{}.Append(row.AppendInt(nil, 8))}}})
	if _, err := r.find(); !errors.Is(err, snapshot.ErrCannotMend) {
		t.Errorf("got %v", err)
	}
}

func TestAKeySetGrowsPastWhatWasExpected(t *testing.T) {
	s, random := keySet{expected: 10}, rand.New(rand.NewPCG(1, 2))
	hashes := make([]uint64, 1000)
	for i := range hashes {
		hashes[i] = random.Uint64()
	}
	for some := range slices.Chunk(hashes[2:], 7) {
		s.add(some)
	}
	var lacking []int
	if s.lacking(hashes, func(i int) { lacking = append(lacking, i) }); !slices.Equal(lacking, []int{0, 1}) {
		t.Errorf("it lacks %v", lacking)
	}
}

func TestADifferenceIsReceivedOnlyWhole(t *testing.T) {
	whole := changelog.AppendPiece(nil, &row.Transaction{Version: 9, More: true, Ops: []row.Op{{Kind: row.Truncate, Table: 1}}})
	whole = changelog.AppendPiece(whole, &row.Transaction{Version: 9})
	for i := range whole {
		flipped := bytes.Clone(whole)
		flipped[i] ^= 0x80
		for _, damaged := range [][]byte{whole[:i], flipped} {
			if _, err := Receive(t.TempDir(), bytes.NewReader(damaged)); err == nil {
				t.Fatalf("took %x for %x", damaged, whole)
			}
		}
	}
}

// BenchmarkFind repairs 3 million rows, of which one in a thousand has changed and as many have gone.
func BenchmarkFind(b *testing.B) {
	const rows = 3_000_000
	r := newRig(b, fmt.Sprintf(`create table a (id int8 primary key, owner int8, at timestamptz, title text, body text);
		insert into a select i, i %% 1000, now(), md5(i::text), repeat('x', 80) from generate_series(1, %d) i`, rows), "a")
	r.markThrice()
	r.loseSlot()
	r.exec("update a set owner = 0 where id % 1000 = 1; delete from a where id % 1000 = 0")
	r.retail()
	for _, r.scansAll = range []bool{true, false} {
		b.Run(fmt.Sprint("scan=", r.scansAll), func(b *testing.B) {
			for b.Loop() {
				d, err := r.find()
				r.must(err)
				d.Release()
			}
		})
	}
}
