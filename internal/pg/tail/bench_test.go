package tail_test

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCopy copies a table of its own, or every public table of the database at LEVADA_BENCH_UPSTREAM.
func BenchmarkCopy(b *testing.B) {
	url := os.Getenv("LEVADA_BENCH_UPSTREAM")
	if url == "" {
		url = pgtest.Database(b, `create table t as select i::int8 as id, now() as at, md5(i::text) as v
			from generate_series(1, 3000000) i; alter table t add primary key (id)`)
	}
	f := harness.New(b, url, nil)
	names := harness.Ask[[]string](f, "select array_agg(tablename) from pg_tables where schemaname = 'public'")
	f = harness.New(b, url, harness.Tables(names...))
	f.Install()
	for _, workers := range []int{2, 8} {
		b.Run(fmt.Sprint("workers=", workers), func(b *testing.B) {
			b.ReportAllocs()
			var rows, last int64
			cpu := cpuTime()
			for b.Loop() {
				_, err := snapshot.Copy(b.Context(), f.DB, f.Tail.Epoch().ID, snapshot.CopyOptions{Workers: workers,
					Sink:     func(int, *row.Table, row.Row) error { return nil },
					Progress: func(p snapshot.Progress) { last = p.Rows }})
				f.Must(err)
				rows += last
			}
			b.ReportMetric(float64(rows)/b.Elapsed().Seconds(), "rows/s")
			b.ReportMetric(float64(cpuTime()-cpu)/float64(rows), "cpu-ns/row")
		})
	}
}

// BenchmarkTail measures from a commit's timestamp to Next, at 3,000 commits a second. For a slow disk, see scripts/slowflush.c.
func BenchmarkTail(b *testing.B) {
	const writers, perSecond, seconds = 150, 3000, 10
	for _, kind := range []string{"plain", "standby", "no-trigger"} {
		b.Run(kind, func(b *testing.B) {
			flushing := map[string]string{"fsync": "on"}
			f, primary := harness.FollowServer(b, localpg.Options{Settings: flushing})
			switch kind {
			case "standby":
				withStandby(f, primary, flushing)
			case "no-trigger":
				f.Exec("drop event trigger levada_ddl")
				f.Retail(tail.Options{})
			}
			var group sync.WaitGroup
			defer group.Wait()
			for writer := range writers {
				conn := pgtest.Connect(b, f.URL)
				group.Go(func() {
					time.Sleep(time.Duration(writer) * time.Second / perSecond)
					tick := time.Tick(time.Second * writers / perSecond)
					for i := range perSecond * seconds / writers {
						<-tick
						id := 10 + i*writers + writer
						if _, err := conn.Exec(f.Ctx, "insert into t values ($1, 'v')", id); err != nil {
							b.Error(err)
						}
					}
				})
			}
			var waits []time.Duration
			for began := time.Now(); len(waits) < perSecond*seconds; {
				tx, err := f.Tail.Next(f.Ctx)
				f.Must(err)
				if len(tx.Ops) > 0 {
					waits = append(waits, time.Since(tx.Time))
					b.ReportMetric(float64(len(waits))/time.Since(began).Seconds(), "commits/s")
				}
			}
			slices.Sort(waits)
			b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
		})
	}
}

// BenchmarkDrain measures how fast a Tail catches up, and what each commit costs this process.
func BenchmarkDrain(b *testing.B) {
	const commits = 200_000
	f, _ := harness.FollowServer(b, localpg.Options{Settings: map[string]string{"fsync": "on"}})
	f.Tail.Close()
	f.Exec("set synchronous_commit = off", fmt.Sprintf(`do $$ begin for i in 1..%d loop
		insert into t values (10 + i, md5(i::text)); commit; end loop; end $$`, commits))
	began, cpu := time.Now(), cpuTime()
	f.Retail(tail.Options{})
	for n := 0; n < commits; {
		tx, err := f.Tail.Next(f.Ctx)
		f.Must(err)
		n += len(tx.Ops)
	}
	b.ReportMetric(commits/time.Since(began).Seconds(), "commits/s")
	b.ReportMetric(float64(cpuTime()-cpu)/commits, "cpu-ns/commit")
}

// BenchmarkLargeTransaction measures from the commit of a million rows to their last piece.
func BenchmarkLargeTransaction(b *testing.B) {
	for name, values := range map[string]string{
		"narrow": "'row ' || i as v",
		"wide": `gen_random_uuid() as u, i % 1000 as project, md5(i::text) as title, i % 2 = 0 as done, random() as rank,
			round(i / 7.0, 2) as price, clock_timestamp() as made, clock_timestamp() as changed, array[i, 2, 3] as tags`,
	} {
		b.Run(name, func(b *testing.B) {
			rows := "select i::int8 as id, " + values + " from generate_series(1, 1000000) i"
			benchmarkInsert(b, "create table t as "+rows+" with no data; alter table t add primary key (id)", rows)
		})
	}
}

func benchmarkInsert(b *testing.B, ddl, rows string) {
	f := harness.Follow(b, pgtest.Database(b, ddl), harness.Tables("t"))
	f.Exec("insert into t " + rows)
	began, cpu := time.Now(), cpuTime()
	for done := false; !done; {
		tx, err := f.Tail.Next(f.Ctx)
		f.Must(err)
		done = len(tx.Ops) > 0 && !tx.More
	}
	b.ReportMetric(time.Since(began).Seconds(), "s")
	b.ReportMetric((cpuTime() - cpu).Seconds(), "cpu-s")
}

// BenchmarkGeneratedColumn measures what the trigger for generated columns adds to each row that the app writes.
func BenchmarkGeneratedColumn(b *testing.B) {
	const rows = 20_000
	for name, exclude := range map[string][]string{"synced": nil, "excluded": {"g"}} {
		b.Run(name, func(b *testing.B) {
			ddl := "create table t (id int primary key, v text, g text generated always as (lower(v)) stored)"
			f := harness.Follow(b, pgtest.Database(b, ddl), []pg.Table{{Name: "t", Exclude: exclude}})
			began := time.Now()
			f.Exec(fmt.Sprintf("insert into t select i, md5(i::text) from generate_series(1, %d) i", rows))
			b.ReportMetric(float64(time.Since(began).Microseconds())/rows, "µs/row")
		})
	}
}
