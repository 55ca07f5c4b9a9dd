package main

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

// prober reads by integer keys without allocating.
type prober struct {
	store.Reader
	rows int
	sum  byte // of the rows' last bytes, so that the rows are really fetched
}

func (p *prober) saw(r row.Row) { p.rows, p.sum = p.rows+1, p.sum+r[len(r)-1] }

var keys [2][64]byte // the first for scans, the second for gets

func intKey(dst []byte, values ...int64) []byte {
	var cell [8]byte
	integer := row.Type{Kind: row.Int}
	for _, v := range values {
		dst = integer.AppendSortKey(dst, row.AppendInt(cell[:0], v), false)
	}
	return dst
}

func (p *prober) get(t *row.Table, key ...int64) row.Row {
	stored, ok := p.Get(t, intKey(keys[1][:0], key...))
	if ok {
		p.saw(stored.Row)
	}
	return stored.Row
}

func (p *prober) scan(x *row.Index, limit int, visit func(row.Row), prefix ...int64) {
	low := intKey(keys[0][:0], prefix...)
	cursor := p.Scan(x, low, append(low, 0xff), false)
	for ; limit > 0; limit-- {
		stored, ok := cursor.Next()
		if !ok {
			break
		}
		p.saw(stored.Row)
		visit(stored.Row)
	}
	cursor.Close()
}

func ignore(row.Row) {}

// coldRead is a top-50 scan, 100 gets and 50 short scans, all on unrelated keys drawn uniformly.
func coldRead(p *prober) {
	p.scan(recent, 50, ignore, 2+rand.Int64N(projects()-1))
	for range 50 {
		p.get(issue, 1+rand.Int64N(issues()))
		p.get(comment, 1+rand.Int64N(comments()))
		p.scan(issueLabel.Indexes[0], 50, ignore, 1+rand.Int64N(issues()))
	}
}

// busyBoard is a board with its people and labels, in a project drawn as writes draw it. It meets the most dead rows.
func busyBoard(p *prober) {
	p.scan(board, 50, func(r row.Row) {
		p.get(person, r.Cell(2).Int())
		p.get(person, r.Cell(3).Int())
		p.scan(issueLabel.Indexes[0], 50, ignore, r.Cell(0).Int())
	}, projectAt(rand.Float64()), rand.Int64N(3))
}

func read(s *store.Store) string {
	return "cold " + timeReads(s, coldRead) + "; busy board " + timeReads(s, busyBoard)
}

func timeReads(s *store.Store, one func(*prober)) string {
	snapshot := s.Snapshot()
	defer snapshot.Release()
	times := make([]time.Duration, 0, int(*seconds*50_000))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	p, began := new(prober), start()
	for now := time.Now(); now.Sub(began.wall).Seconds() < *seconds/2; now = time.Now() {
		p.Reader = snapshot.Reader()
		one(p)
		check(p.Close())
		times = append(times, time.Since(now))
	}
	n := len(times)
	cpu := micros(began.spent()) / float64(n)
	runtime.ReadMemStats(&after)
	return fmt.Sprintf("CPU %.0f µs, %s, %d rows, %d allocations",
		cpu, tail(times), p.rows/n, (after.Mallocs-before.Mallocs)/uint64(n))
}

// uncached is the worst case of a copy that is far larger than memory.
func uncached(s *store.Store) string {
	snapshot := s.Snapshot()
	defer snapshot.Release()
	evict()
	time.Sleep(2 * time.Second) // for the copy to notice
	var times []time.Duration
	var before, after unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &before))
	for began := time.Now(); time.Since(began).Seconds() < *seconds; {
		evict()
		p, now := &prober{Reader: snapshot.Reader()}, time.Now()
		coldRead(p)
		check(p.Close())
		times = append(times, time.Since(now))
	}
	check(unix.Getrusage(unix.RUSAGE_SELF, &after))
	fromDisk := float64(after.Inblock-before.Inblock) * 512 / 1e6 / float64(len(times))
	return fmt.Sprintf("%d reads, %s, %.1f MB from the disk for each", len(times), tail(times), fromDisk)
}
