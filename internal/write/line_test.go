package write

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/query"
)

// Attempts come with random ages, leave and end, while the limit changes.
func TestALineLetsInTheOldestAndNoMoreThanItsLimit(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random, limit, running := rand.New(rand.NewPCG(seed, 0)), 2, 0
			l, let := newLine(limit), make(chan int, 1000)
			var waiting []int // their ages, in order
			leave := map[int]context.CancelFunc{}
			for _, age := range random.Perm(300) {
				switch step := random.IntN(10); {
				case step < 5:
					ctx, cancel := context.WithCancel(waitingSince(t.Context(), time.Now().Add(-time.Duration(age))))
					waiting, leave[age] = append(waiting, age), cancel
					go func() {
						if l.acquire(ctx) == nil {
							let <- age
						}
					}()
				case step < 8 && running > 0:
					running--
					l.release()
				case step == 8 && len(waiting) > 0:
					i := random.IntN(len(waiting))
					leave[waiting[i]]()
					waiting = slices.Delete(waiting, i, i+1)
				case step == 9:
					limit = 1 + random.IntN(4)
					l.setLimit(limit)
				}
				synctest.Wait()
				slices.Sort(waiting)
				stay := len(waiting) - min(max(limit-running, 0), len(waiting))
				var got []int
				for len(let) > 0 {
					got = append(got, <-let)
				}
				if slices.Sort(got); !slices.Equal(got, waiting[stay:]) {
					t.Fatalf("seed %d: with %d of %d running, it let in %v of %v", seed, running, limit, got, waiting)
				}
				waiting, running = waiting[:stay], running+len(got)
			}
		})
	}
}

func TestANodeTakesAnotherConnectionOnlyIfThatCanHelp(t *testing.T) {
	for name, c := range map[string]struct {
		census
		width, want int
	}{
		"Postgres has room":            {census{computing: 2, room: 8, waiting: 1}, 2, 3},
		"and attempts are stuck":       {census{room: 8, waiting: 50, stuck: 4, opening: 1}, 5, 9},
		"nobody waits":                 {census{computing: 2, room: 8}, 2, 2},
		"the last is not open yet":     {census{computing: 2, room: 8, waiting: 1, opening: 1}, 3, 3},
		"Postgres is busy":             {census{computing: 6, room: 8, waiting: 1}, 3, 3},
		"it is crowded":                {census{computing: 30, room: 8, waiting: 1}, 5, 4},
		"it is crowded by others":      {census{computing: 30, room: 8, waiting: 1}, 2, 2},
		"and an attempt here is stuck": {census{computing: 30, room: 8, waiting: 1, stuck: 1}, 2, 3},
	} {
		if got := c.nextWidth(c.width); got != c.want {
			t.Errorf("%s: %d became %d", name, c.width, got)
		}
	}
}

// Their wait has no limit, so the other write can be saved only on a further connection.
func TestWritesThatWaitForALockLeaveOthersAConnection(t *testing.T) {
	const stuck = 3
	f := newFixture(t)
	commit := f.begin("SELECT pg_advisory_xact_lock(7)")
	defer commit()
	w := f.node(Config{Connections: 8})
	w.pool.config.RuntimeParams["lock_timeout"], w.pool.config.RuntimeParams["statement_timeout"] = "0", "0"
	w.pool.timeout = time.Hour
	go w.Run(t.Context())
	f.until("the node is narrow", func() bool { width, _, _ := w.pool.all.counts(); return width == leastWidth })
	for i := range stuck {
		go w.pool.run(t.Context(), attempt{user: strconv.Itoa(i), statements: []statement{{sql: "SELECT pg_advisory_xact_lock(7)"}}})
	}
	f.until("all wait in Postgres", func() bool {
		return f.value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'advisory' AND datname = current_database()") == fmt.Sprint(stuck)
	})
	q, _ := f.open(w, "free")
	q.Submit(event(1), query.Values{"sub": []byte("1")})
	f.untilLast("free", "1")
}

func TestABatchThatHasWaitedForALockGoesBehindLaterOnes(t *testing.T) {
	f := newFixture(t)
	defer f.begin("INSERT INTO event VALUES (7, 0)")()
	w := f.node(Config{Connections: 1})
	leave, err := w.pool.places.take(t.Context(), "", false)
	if err != nil {
		t.Fatal(err)
	}
	q, _ := f.open(w, "c")
	defer q.Close()
	q.stayAlone(time.Hour)
	q.Submit(ops(1, newEvent(7, "")), personOne)
	f.until("it is in line", func() bool { _, _, waiting := w.pool.all.counts(); return waiting == 1 })
	// The first lets the write come back to the line, and the second shows where it has gone.
	last := waitingSince(t.Context(), time.Now())
	var before atomic.Int64
	go func() {
		if leave, err := w.pool.places.take(last, "first", false); err == nil {
			defer leave()
			for _, _, waiting := w.pool.all.counts(); waiting < 2 && t.Context().Err() == nil; _, _, waiting = w.pool.all.counts() {
				runtime.Gosched()
			}
		}
	}()
	f.until("it is in line", func() bool { _, _, waiting := w.pool.all.counts(); return waiting == 2 })
	done := make(chan result)
	note := func(*attempt) error { before.Store(w.pool.roundTrips.Load()); return nil }
	go func() { done <- w.pool.run(last, attempt{statements: []statement{{sql: "SELECT 1"}}, admit: note}) }()
	f.until("it is in line", func() bool { _, _, waiting := w.pool.all.counts(); return waiting == 3 })
	began := w.pool.roundTrips.Load()
	leave()
	if <-done; before.Load()-began != 1 {
		t.Errorf("%d attempts of the write came before a later one", before.Load()-began)
	}
}
