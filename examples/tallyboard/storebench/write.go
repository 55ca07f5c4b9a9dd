package main

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
)

const (
	tickLength   = 5 * time.Millisecond
	activeIssues = 100
)

// writer makes transactions in Tallyboard's mix, a stretch at a time, from a snapshot of the copy.
type writer struct {
	prober
	version uint64
	active  map[int64][]issueCells // each project's latest issues, where writes go
	present map[string]bool        // keys that this stretch has added or removed
	ops     []row.Op
}

func (w *writer) insert(t *row.Table, r row.Row) {
	w.ops = append(w.ops, row.Op{Kind: row.Insert, Table: t.ID, Row: r})
	w.present[t.Name+string(t.AppendKey(nil, r))] = true
}

func (w *writer) update(t *row.Table, r row.Row) {
	w.ops = append(w.ops, row.Op{Kind: row.Update, Table: t.ID, Row: r})
}

func (w *writer) remove(t *row.Table, r row.Row) {
	key := t.AppendKey(nil, r)
	if present, known := w.present[t.Name+string(key)]; present || !known {
		w.ops = append(w.ops, row.Op{Kind: row.Delete, Table: t.ID, Key: key})
		w.present[t.Name+string(key)] = false
	}
}

func (w *writer) toggle(t *row.Table, a, b int64) {
	present, known := w.present[t.Name+string(ints(a, b))]
	if present || !known && w.get(t, a, b) != nil {
		w.remove(t, ints(a, b))
	} else {
		w.insert(t, ints(a, b))
	}
}

func (w *writer) issuesOf(project int64) []issueCells {
	if _, ok := w.active[project]; !ok {
		w.scan(recent, activeIssues, func(r row.Row) {
			at := func(column int) int64 { return r.Cell(column).Int() }
			cells := issueCells{at(0), at(1), at(2), at(3), at(4), at(5), at(6), at(7)}
			w.active[project] = append(w.active[project], cells)
		}, project)
	}
	return w.active[project]
}

func (w *writer) deleteFromBoard(project int64) {
	var id int64
	w.scan(board, 1+rand.IntN(30), func(r row.Row) { id = r.Cell(0).Int() }, project, rand.Int64N(3))
	if id == 0 {
		return
	}
	w.remove(issue, ints(id))
	for _, x := range []*row.Index{issueLabel.Indexes[0], watcher.Indexes[0], commentsOfIssue} {
		w.scan(x, 1000, func(r row.Row) { w.remove(x.Table, r) }, id)
	}
	w.active[project] = slices.DeleteFunc(w.active[project], func(c issueCells) bool { return c.id == id })
}

func (w *writer) transaction() row.Transaction {
	w.version++
	w.ops = nil
	id, now, project := 1e9+int64(w.version), seedTime+int64(w.version)*333, projectAt(rand.Float64())
	active, kind := w.issuesOf(project), rand.IntN(3000)
	if kind < 250 || len(active) == 0 {
		made := newIssue(id, project, now, now)
		w.insert(issue, made.row())
		w.insert(issueLabel, ints(id, project*10))
		w.active[project] = append(slices.Delete(active, 0, len(active)/activeIssues), made)
		return row.Transaction{Version: w.version, Ops: w.ops}
	}
	switch c := &active[rand.IntN(len(active))]; {
	case kind < 500:
		w.deleteFromBoard(project)
	case kind < 650:
		w.toggle(issueLabel, c.id, project*10+rand.Int64N(10))
	case kind < 750:
		w.toggle(watcher, c.id, someoneIn(project))
	case kind < 900:
		w.update(notification, ints(1+rand.Int64N(issues()*47/100), c.assignee, c.id, now, 1))
	case kind < 1300:
		w.insert(comment, newComment(id, c.id, project, now))
	case kind < 1600:
		w.insert(comment, newComment(id, c.id, project, now))
		w.insert(notification, ints(id, c.assignee, c.id, now, 0))
		fallthrough
	default:
		c.updated, c.status, c.priority = now, (c.status+int64(kind%4/3))%4, (c.priority+int64(kind%3/2))%5
		w.update(issue, c.row())
	}
	if rand.IntN(3) == 0 {
		w.update(ledger, ledgerRow(1+rand.Int64N(scaled(clients)), id))
	}
	return row.Transaction{Version: w.version, Ops: w.ops}
}

// stretch returns the next ticks, and how many changes they hold.
func (w *writer) stretch(s *store.Store, ticks, changesPerTick int) (all [][]row.Transaction, total int) {
	snapshot := s.Snapshot()
	defer snapshot.Release()
	w.Reader, w.present = snapshot.Reader(), map[string]bool{}
	for range ticks {
		var tick []row.Transaction
		for total < (len(all)+1)*changesPerTick || tick == nil {
			tick = append(tick, w.transaction())
			total += len(w.ops)
		}
		all = append(all, tick)
	}
	check(w.Close())
	return all, total
}

// write applies changes, at a rate or, given 0, flat out. The CPU time of making them up is not counted.
func write(s *store.Store, changes int, perSecond float64) string {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	w := &writer{version: s.Version(), active: map[int64][]issueCells{}}
	var times []time.Duration
	var making time.Duration
	done, began := 0, start()
	for done < changes {
		before := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
		ticks, n := w.stretch(s, 400, int(*rate*tickLength.Seconds()))
		making += cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - before
		for _, transactions := range ticks {
			at := time.Now()
			tick, err := s.Apply(transactions)
			check(err)
			tick.Snapshot.Release()
			times = append(times, time.Since(at))
			if done += n / len(ticks); perSecond > 0 {
				time.Sleep(time.Until(began.wall.Add(time.Duration(float64(done) / perSecond * float64(time.Second)))))
			}
		}
	}
	check(s.Sync())
	return fmt.Sprintf("%.0f changes a second, CPU %.1f µs each, ticks %s",
		float64(done)/time.Since(began.wall).Seconds(), micros(began.spent()-making)/float64(done), tail(times))
}
