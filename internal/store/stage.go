package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/run"
)

// ErrUnfit means that a stage cannot be committed. The copy is as it was, and takes the transaction through Apply.
var ErrUnfit = errors.New("a staged transaction no longer fits the copy")

// stagedVersion is that of a stage's rows, until the commit raises the floor of their layers.
const stagedVersion = 1

// Stage is a transaction that is made ready beside the ticks, while it is open, so that its commit takes only a moment.
//
// Its new rows are in an engine of its own, with memtables, flushes and merges, but no manifest and no readers. The rows
// that it replaces are doomed. It relies on Postgres's locks to keep other commits off its keys, and the commit checks that
// they have. It is only a shortcut: after any error it must be closed, and nothing is lost.
//
// One goroutine at a time may use it, and it must be closed before the copy is replaced or rolled back.
type Stage struct {
	Schema *row.Schema // of its ops: the copy's when it began

	copy, own *engine
	doom      doom
	listing   listing
	tables    []*row.Table // that it has changed
	bytes     int          // of the rows that it was given
	adopted   []runID      // the runs that are now the copy's
}

// Stage begins one.
func (s *Store) Stage() (*Stage, error) {
	e, err := s.whole()
	if err != nil {
		return nil, err
	}
	now := e.snapshot()
	defer now.Release()
	g := &Stage{Schema: now.layout.schema, copy: e, doom: doom{rows: map[layer]doomedRows{}}}
	g.listing = listing{mostChanges: e.mostListed, mostBytes: e.mostListedBytes}
	g.own = &engine{tuning: e.tuning, midTransaction: true, coalescer: coalescer{under: &g.doom}}
	g.own.memtableLimit = min(e.memtableLimit, 2*e.flushBytes)
	g.own.folder = &folder{path: e.folder.path, durable: e.durable, pager: e.pager, flushRoom: e.folder.flushRoom, staged: true}
	l, err := g.own.emptyLayout(now.layout.schema, now.layout.locals())
	if err != nil {
		return nil, err
	}
	g.own.publish(l, 0)
	var noRequest atomic.Pointer[indexRequest] // followLocals chooses its indexes
	noRequest.Store(new(indexRequest))
	g.own.startWorkers(&noRequest)
	return g, g.doom.follow(now)
}

// Add takes the transaction's next ops. The copy must have every commit that came before them. Given none, it only keeps up
// with the copy's flushes and merges, for which it should be called every so often.
func (g *Stage) Add(ops []row.Op) error {
	now := g.copy.snapshot()
	if now == nil {
		return errClosed
	}
	defer now.Release()
	tables := g.Schema.Tables
	for i := range ops {
		if int(ops[i].Table) >= len(tables) || tables[ops[i].Table].Hidden || ops[i].Kind > row.Truncate {
			return fmt.Errorf("%w: it does more than change rows of served tables", ErrUnfit)
		}
		if t := tables[ops[i].Table]; !slices.Contains(g.tables, t) {
			g.tables = append(g.tables, t)
		}
		g.bytes += len(ops[i].Row)
	}
	err := g.follow(now)
	if err == nil {
		err = g.followLocals(now.layout)
	}
	if err == nil && g.bytes > g.own.flushBytes/4 { // it will need files, and must leave the copy room for its own
		err = g.own.folder.checkRoom(g.own.folder.flushRoom, g.own.folder.flushRoom)
	}
	for rest := []row.Transaction{{More: true, Ops: ops}}; err == nil && len(ops) > 0 && len(rest) > 0; {
		rest, err = g.apply(rest)
	}
	if err != nil {
		return unfit(err)
	}
	return nil
}

// unfit hides the kind of its cause: what is damage in a commit may only show that a stage has been rolled back.
func unfit(cause error) error {
	return fmt.Errorf("%w: %s", ErrUnfit, strings.Replace(cause.Error(), ErrDamaged.Error()+": ", "", 1))
}

func (g *Stage) apply(pieces []row.Transaction) (rest []row.Transaction, _ error) {
	tick, err := g.own.apply(pieces)
	if err != nil {
		return nil, err
	}
	tick.Snapshot.Release()
	if err := g.doom.finish(); err != nil {
		return nil, err
	}
	for _, t := range tick.Truncated {
		g.doom.truncate(t)
	}
	g.listing.add(tick)
	return tick.Rest, nil
}

func (g *Stage) follow(now *snapshot) error {
	for _, t := range g.tables {
		if !now.layout.schema.Has(t) {
			return fmt.Errorf("table %s has been migrated", t.Name)
		}
	}
	return g.doom.follow(now)
}

// followLocals gives the stage's layers the local indexes that the copy has, so that its commit leaves them ready.
func (g *Stage) followLocals(of *layout) error {
	own := g.own.snapshot()
	defer own.Release()
	var wanted []localIndex
	changed := false
	for id, t := range g.Schema.Tables {
		if of.schema.Has(t) {
			wanted = append(wanted, of.tables[id].locals...)
			changed = changed || !sameSet(of.tables[id].locals, own.layout.tables[id].locals)
		}
	}
	if !changed {
		return nil
	}
	err := g.own.adoptLocals(g.Schema, wanted)
	for i := 0; i < len(wanted) && err == nil; i++ {
		err = g.own.indexer.backfill(wanted[i], g.own.indexer.request.Load(), true)
	}
	return err
}

// Commit makes one tick of the stage, which must then be closed. It belongs to the goroutine that calls Apply.
func (g *Stage) Commit(version uint64, at time.Time) (Tick, error) {
	g.copy.setCommitting(true)
	defer g.copy.setCommitting(false)
	if err := g.Add(nil); err != nil { // whatever has moved is found again before the ticks' lock is taken
		return Tick{}, err
	}
	if err := g.own.failed(); err != nil {
		return Tick{}, unfit(err)
	}
	g.own.stopWorkers()
	if err := g.setVersion(version); err != nil {
		return Tick{}, unfit(err)
	}
	tick := Tick{Version: version, Time: at, Oldest: at}
	if err := g.install(&tick); err != nil {
		return Tick{}, err
	}
	g.listing.fill(&tick)
	checkTick(tick)
	return tick, nil
}

func (e *engine) setCommitting(committing bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.committing = committing
	e.changed.Broadcast() // which also lets the compactor see the stage's runs
}

func (g *Stage) setVersion(version uint64) error {
	for _, t := range g.tables {
		layers := &g.own.current.layout.tables[t.ID]
		for _, rows := range layers.memtables() {
			rows.SetFloor(version - stagedVersion)
		}
		for _, r := range layers.runs {
			r.unsynced.Store(true)
			if err := r.SetFloor(r.id.path(g.own.folder.path), version-stagedVersion); err != nil {
				return err
			}
		}
	}
	return nil
}

// install adds the stage's layers to the copy, and kills the doomed rows, in one tick. It gives that its snapshot.
func (g *Stage) install(tick *Tick) error {
	e, own := g.copy, g.own.current
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.midTransaction || tick.Version <= e.version.Load() {
		return fmt.Errorf("version %d does not follow the copy's %d", tick.Version, e.version.Load())
	}
	e.coalescer.truncated, e.coalescer.edits = g.doom.truncated, nil
	if err := e.makeRoom(false); err != nil {
		return err
	}
	if err := g.follow(e.current); err != nil {
		return unfit(err)
	}
	if err := g.doom.check(); err != nil {
		return unfit(err)
	}
	// The stage's layers have births and deaths by its own count of ticks, and all of those must lie in the past.
	number := max(e.current.tick, own.tick) + 1
	if err := run.Guard(func() error { g.doom.kill(e, number); return nil }); err != nil {
		e.fail(err)
		return err
	}
	l := e.current.layout.clone()
	e.truncate(l, g.doom.truncated)
	l.frozen = slices.Concat(l.frozen, own.layout.frozen, []*arena{own.layout.active})
	for _, t := range g.tables {
		from, to := &own.layout.tables[t.ID], &l.tables[t.ID]
		to.frozen, to.runs = slices.Concat(to.frozen, from.memtables()), append(to.runs, from.runs...)
		for _, r := range from.runs {
			g.adopted = append(g.adopted, r.id)
		}
	}
	e.publish(l, number)
	e.version.Store(tick.Version)
	e.time.Store(tick.Time.UnixMicro())
	tick.Snapshot = e.snapshot()
	return nil
}

// Close frees whatever the copy has not taken over.
func (g *Stage) Close() {
	g.own.stopWorkers()
	g.doom.close()
	g.own.current.Release()
	g.own.folder.remove(slices.DeleteFunc(g.own.folder.made, func(id runID) bool { return slices.Contains(g.adopted, id) }))
}
