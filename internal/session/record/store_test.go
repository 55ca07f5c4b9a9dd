package record

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/engine/patch"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func open(t testing.TB, cfg Config) *Store {
	cfg.Log = slog.New(slog.DiscardHandler)
	s, err := Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close(t.Context()) })
	return s
}

func until(t testing.TB, what string, holds func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for !holds() {
		if !pause(ctx, 2*time.Millisecond) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

// put reports whether the record was said to be stored by the time that it left the queue.
func put(t testing.TB, s *Store, r *patch.Record, fence Fence) bool {
	var stored atomic.Bool
	s.Put(r, fence, func() { stored.Store(true) })
	until(t, "the queue emptied", func() bool { return s.queue.length() == 0 })
	return stored.Load()
}

// expect allows for a read that runs out of patience on a busy machine, but not for a wrong one.
func expect(t *testing.T, s *Store, want *patch.Record, wantFence Fence) {
	t.Helper()
	until(t, "the record was found", func() bool {
		got, fence := get(t.Context(), s, want.Client)
		if got != nil && (!sameRecord(got, want) || fence != wantFence) {
			t.Fatalf("got %v with fence %d, want %v with %d", got.Position, fence, want.Position, wantFence)
		}
		return got != nil
	})
}

func TestAFormerOwnerCannotOverwrite(t *testing.T) {
	cfg := Config{URL: pgtest.Database(t)}
	former, newer := open(t, cfg), open(t, cfg)
	now := time.Now()
	formerFence := NextFence(0, now.Add(time.Hour)) // its clock is ahead
	put(t, former, typical("c", 10), formerFence)
	expect(t, newer, typical("c", 10), formerFence)

	fence := NextFence(formerFence, now)
	if !put(t, newer, typical("c", 8), fence) {
		t.Fatal("the newer owner, whose client missed two patches, was fenced off")
	}
	if put(t, former, typical("c", 20), formerFence) || put(t, newer, typical("c", 7), fence) {
		t.Error("an older record was said to be stored")
	}
	expect(t, former, typical("c", 8), fence)
}

func TestAWriteThatWaitsForAnotherSucceedsWhateverTheDefaultIsolation(t *testing.T) {
	url := pgtest.Database(t, `do $$ begin
		execute format('alter database %I set default_transaction_isolation = serializable', current_database()); end $$`)
	s := open(t, Config{URL: url})
	put(t, s, typical("c", 1), 1)
	other := pgtest.Connect(t, url)
	if _, err := other.Exec(t.Context(), "begin; update levada.record set touched = now()"); err != nil {
		t.Fatal(err)
	}
	done := make(chan error, 1)
	go func() {
		done <- s.lend(t.Context(), "write", func(ctx context.Context, conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, "update levada.record set touched = now()")
			return err
		})
	}()
	until(t, "the write waited", func() (waits bool) {
		err := other.QueryRow(t.Context(),
			"select exists (select from pg_locks where not granted and pg_backend_pid() = any (pg_blocking_pids(pid)))").Scan(&waits)
		return err == nil && waits
	})
	if _, err := other.Exec(t.Context(), "commit"); err != nil {
		t.Fatal(err)
	}
	if err := <-done; err != nil {
		t.Fatal(err)
	}
}

func TestRecordsOutlastAnOutageAndAWipe(t *testing.T) {
	server := pgtest.Server(t, localpg.Options{})
	cfg := Config{URL: server.URL("postgres")}
	s, other := open(t, cfg), open(t, cfg)
	put(t, s, typical("before", 1), 1)

	server.Kill()
	var stored [3]atomic.Bool
	for step := range stored {
		s.Put(typical("during", uint64(step)), 1, func() { stored[step].Store(true) })
	}
	until(t, "a write failed", s.failing.Load)
	if r, _ := get(t.Context(), s, "before"); r != nil {
		t.Error("a record came from a dead database")
	}
	expect(t, s, typical("during", 2), 1)
	if err := server.Restart(t.Context()); err != nil {
		t.Fatal(err)
	}
	until(t, "the latest record was stored", stored[2].Load)
	if stored[0].Load() || stored[1].Load() {
		t.Error("a record that was replaced in the queue was written")
	}
	expect(t, other, typical("before", 1), 1)

	pgtest.Exec(t, cfg.URL, "DROP SCHEMA levada CASCADE")
	put(t, s, typical("after", 1), 1)
	expect(t, other, typical("after", 1), 1)
}

func TestNobodyWaitsLongForADatabaseThatHangs(t *testing.T) {
	cfg := Config{URL: pgtest.Database(t)}
	s := open(t, cfg)
	put(t, s, typical("c", 1), 1)
	locker := pgtest.Connect(t, cfg.URL)
	if _, err := locker.Exec(t.Context(), "BEGIN; LOCK levada.record"); err != nil {
		t.Fatal(err)
	}
	if r, _ := get(t.Context(), s, "c"); r != nil || s.failures.Load() > 0 {
		t.Errorf("the read waited for its statement to end: %v", s.Stats())
	}
	big := &patch.Record{Keys: make([]byte, 1<<20), Counts: make([]uint32, 1<<19)}
	for i := range 100 {
		r := *big
		r.Client = strconv.Itoa(i)
		s.Put(&r, 1, func() {})
	}
	if queued := s.queue.length(); queued*(3<<20) > maxQueuedBytes || s.dropped.Load() != int64(100-queued) {
		t.Errorf("the queue is not bounded: %v", s.Stats())
	}
}

func TestARecordThatComesLateIsUsedByAClientThatHasWaitedMeanwhile(t *testing.T) {
	cfg := Config{URL: pgtest.Database(t)}
	s := open(t, cfg)
	put(t, s, typical("c", 1), 1)
	locker := pgtest.Connect(t, cfg.URL)
	if _, err := locker.Exec(t.Context(), "BEGIN; LOCK levada.record"); err != nil {
		t.Fatal(err)
	}
	fetched := s.Fetch(t.Context(), "c", math.MaxInt)
	locker.Close(t.Context())
	until(t, "the answer came", func() bool { return len(fetched.answer) > 0 })
	if r, _ := fetched.Record(t.Context()); r == nil || !sameRecord(r, typical("c", 1)) {
		t.Errorf("its record is %v", r)
	}
}

func TestCloseWritesWhatIsQueued(t *testing.T) {
	cfg := Config{URL: pgtest.Database(t)}
	s := open(t, cfg)
	var stored atomic.Int64
	for i := range 1000 {
		s.Put(typical(strconv.Itoa(i), 1), 1, func() { stored.Add(1) })
	}
	s.Close(t.Context())
	if stored.Load() != 1000 {
		t.Fatalf("%d were stored", stored.Load())
	}
	expect(t, open(t, cfg), typical("999", 1), 1)
}

func TestOldRecordsAreCollected(t *testing.T) {
	url := pgtest.Database(t)
	s := open(t, Config{URL: url})
	put(t, s, typical("old", 1), 1)
	put(t, s, typical("new", 1), 1)
	pgtest.Exec(t, url, "UPDATE levada.record SET touched = now() + interval '1 hour' WHERE client = 'new'")
	collector := open(t, Config{URL: url, Retention: 10 * time.Millisecond})
	until(t, "a record was collected", func() bool { return collector.collected.Load() == 1 })
	if r, _ := get(t.Context(), s, "old"); r != nil {
		t.Error("the old record is still there")
	}
	expect(t, s, typical("new", 1), 1)
}

// fill stores records of a kilobyte, each a second newer than the one before.
func fill(t *testing.T, url string, records int) {
	put(t, open(t, Config{URL: url}), typical("first", 1), 1)
	pgtest.Exec(t, url, fmt.Sprintf(`TRUNCATE levada.record; INSERT INTO levada.record
		SELECT n, 1, 1, now() + (3600 + n) * interval '1 s', repeat('x', 900)::bytea
		FROM generate_series(1, %d) n ORDER BY random()`, records))
}

func TestTheOldestRecordsMakeRoom(t *testing.T) {
	url := pgtest.Database(t)
	fill(t, url, 14_000)
	s := open(t, Config{URL: url, Retention: 50 * time.Millisecond, MostBytes: 25e6})
	until(t, "records were collected", func() bool { return s.collected.Load() > 0 })
	var left, oldest int
	err := pgtest.Connect(t, url).QueryRow(t.Context(), "SELECT count(*), min(client::int) FROM levada.record").
		Scan(&left, &oldest)
	if err != nil || left < 5000 || left > 11_000 || oldest != 14_001-left {
		t.Errorf("%d are left, from number %d on; want about the newest 8,000 (%v)", left, oldest, err)
	}
}

func TestATableOverItsBoundTakesNoRecordUntilItIsEmptied(t *testing.T) {
	url := pgtest.Database(t)
	fill(t, url, 2000)
	dump := pgtest.Connect(t, url)
	if _, err := dump.Exec(t.Context(), "BEGIN; LOCK levada.record IN ACCESS SHARE MODE"); err != nil {
		t.Fatal(err)
	}
	s := open(t, Config{URL: url, Retention: 50 * time.Millisecond, MostBytes: 1 << 20})
	until(t, "the table was found too large", s.full.Load)
	if put(t, s, typical("c", 1), 1) {
		t.Error("a record was added")
	}
	dump.Close(t.Context())
	until(t, "a record was stored", func() bool { return put(t, s, typical("c", 1), 1) })
	var size int
	err := pgtest.Connect(t, url).QueryRow(t.Context(), "SELECT pg_total_relation_size('levada.record')").Scan(&size)
	if err != nil || size > 1<<20 {
		t.Errorf("the table has %d bytes (%v)", size, err)
	}
}

// BenchmarkStorm rewrites the records of one node's clients, then reads those of a quarter of them at once.
// Run it with -benchtime 1x.
func BenchmarkStorm(b *testing.B) {
	const clients, storm, rounds = 13_333, 3333, 6
	url := pgtest.Database(b)
	s, conn := open(b, Config{URL: url}), pgtest.Connect(b, url)
	number := func(sql string) (n float64) {
		if err := conn.QueryRow(b.Context(), sql).Scan(&n); err != nil {
			b.Fatal(err)
		}
		return n
	}
	const wal = "SELECT (pg_current_wal_lsn() - '0/0')::float8"
	start, walBefore := time.Now(), number(wal)
	for step := range uint64(rounds) {
		r := typical("", step)
		for i := range clients {
			own := *r
			own.Client = strconv.Itoa(i * 7919 % clients)
			s.Put(&own, 1, func() {})
		}
		until(b, "the queue emptied", func() bool { return s.queue.length() == 0 })
		pgtest.Exec(b, url, "VACUUM levada.record") // as autovacuum would: real rounds are a minute or more apart
	}
	b.ReportMetric(rounds*clients/time.Since(start).Seconds(), "writes/s")
	b.ReportMetric((number(wal)-walBefore)/(rounds*clients), "WAL-B/write")
	b.ReportMetric(number("SELECT pg_total_relation_size('levada.record')::float8")/clients, "disk-B/record")
	start = time.Now()
	var reads sync.WaitGroup
	for i := range storm {
		reads.Go(func() { get(b.Context(), s, strconv.Itoa(i)) })
	}
	reads.Wait()
	b.ReportMetric(time.Since(start).Seconds()*1000, "ms/storm")
	b.ReportMetric(float64(s.found.Load()), "found")
}

func get(ctx context.Context, s *Store, client string) (*patch.Record, Fence) {
	return s.Fetch(ctx, client, math.MaxInt).Record(ctx)
}

func TestALongRecordIsNotKeptWhileItsClientWaits(t *testing.T) {
	s := open(t, Config{URL: pgtest.Database(t)})
	put(t, s, typical("c", 10), 1)
	until(t, "the record was found", func() bool {
		f := s.Fetch(t.Context(), "c", 100)
		if len(f.stored.value) > 0 {
			t.Fatalf("it keeps %d bytes", len(f.stored.value))
		}
		got, _ := f.Record(t.Context())
		return got != nil && sameRecord(got, typical("c", 10))
	})
}

// A node's first read comes when another node has died, and has no time to connect.
func TestTheFirstReadFindsAConnectionOpen(t *testing.T) {
	url := pgtest.Database(t)
	s, look := open(t, Config{URL: url}), pgtest.Connect(t, url)
	const others = "from pg_stat_activity where datname = current_database() and pid <> pg_backend_pid()"
	var reader, readers []int32
	until(t, "the reader had connected", func() bool {
		err := look.QueryRow(t.Context(), "select array_agg(pid) "+others+" and query = '-- ping' and state = 'idle'").Scan(&reader)
		return err == nil && reader != nil
	})
	put(t, s, typical("c", 10), 1)
	expect(t, s, typical("c", 10), 1)
	err := look.QueryRow(t.Context(), "select array_agg(pid) "+others+" and query = $1", readSQL).Scan(&readers)
	if err != nil || !slices.Equal(reader, readers) {
		t.Errorf("processes %v had connected, and %v read: %v", reader, readers, err)
	}
}
