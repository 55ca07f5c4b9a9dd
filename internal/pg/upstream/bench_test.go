package upstream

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
	f := newFixture(b, url, nil)
	names := ask[[]string](f, "select array_agg(tablename) from pg_tables where schemaname = 'public'")
	f = newFixture(b, url, tables(names...))
	f.install()
	for _, workers := range []int{2, 8} {
		b.Run(fmt.Sprint("workers=", workers), func(b *testing.B) {
			b.ReportAllocs()
			var rows, last int64
			cpu := cpuTime()
			for b.Loop() {
				_, err := f.db.Copy(b.Context(), f.tail.Epoch().ID, CopyOptions{Workers: workers,
					Sink:     func(int, *row.Table, row.Row) error { return nil },
					Progress: func(p Progress) { last = p.Rows }})
				f.must(err)
				rows += last
			}
			b.ReportMetric(float64(rows)/b.Elapsed().Seconds(), "rows/s")
			b.ReportMetric(float64(cpuTime()-cpu)/float64(rows), "cpu-ns/row")
		})
	}
}

// BenchmarkTail measures from a commit's timestamp to Next, at 3,000 commits a second. For a slow disk, see scripts/slowflush.c.
func BenchmarkTail(b *testing.B) {
	const writers, perSecond, seconds = 30, 3000, 10
	for _, kind := range []string{"plain", "standby", "no-trigger"} {
		b.Run(kind, func(b *testing.B) {
			flushing := map[string]string{"fsync": "on"}
			f, primary := followServer(b, localpg.Options{Settings: flushing})
			switch kind {
			case "standby":
				f.withStandby(primary, flushing)
			case "no-trigger":
				f.exec("drop event trigger levada_ddl")
				f.retail(TailOptions{})
			}
			var group sync.WaitGroup
			defer group.Wait()
			for writer := range writers {
				conn := pgtest.Connect(b, f.url)
				group.Go(func() {
					time.Sleep(time.Duration(writer) * time.Second / perSecond)
					tick := time.Tick(time.Second * writers / perSecond)
					for i := range perSecond * seconds / writers {
						<-tick
						id := 10 + i*writers + writer
						if _, err := conn.Exec(f.ctx, "insert into t values ($1, 'v')", id); err != nil {
							b.Error(err)
						}
					}
				})
			}
			var waits []time.Duration
			for began := time.Now(); len(waits) < perSecond*seconds; {
				tx, err := f.tail.Next(f.ctx)
				f.must(err)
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
	f, _ := followServer(b, localpg.Options{Settings: map[string]string{"fsync": "on"}})
	f.tail.Close()
	f.exec("set synchronous_commit = off", fmt.Sprintf(`do $$ begin for i in 1..%d loop
		insert into t values (10 + i, md5(i::text)); commit; end loop; end $$`, commits))
	began, cpu := time.Now(), cpuTime()
	f.retail(TailOptions{})
	for n := 0; n < commits; {
		tx, err := f.tail.Next(f.ctx)
		f.must(err)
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
	f := follow(b, pgtest.Database(b, ddl), tables("t"))
	f.exec("insert into t " + rows)
	began, cpu := time.Now(), cpuTime()
	for done := false; !done; {
		tx, err := f.tail.Next(f.ctx)
		f.must(err)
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
			f := follow(b, pgtest.Database(b, ddl), []Table{{Name: "t", Exclude: exclude}})
			began := time.Now()
			f.exec(fmt.Sprintf("insert into t select i, md5(i::text) from generate_series(1, %d) i", rows))
			b.ReportMetric(float64(time.Since(began).Microseconds())/rows, "µs/row")
		})
	}
}
