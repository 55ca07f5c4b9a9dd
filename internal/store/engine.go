package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/invariants"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
)

// tuning changes costs, and never answers.
type tuning struct {
	durable bool
	scrub   bool
	// deterministic says that nothing a reader sees may depend on the timing of the background work.
	deterministic bool

	spillBytes       int           // what one sink, or one table being built, may hold unsorted
	flushEvery       time.Duration // bounds the log that a restart must replay
	flushBytes       int           // of recent rows
	memtableLimit    int           // bytes of recent rows at which ticks wait for the disk
	forgetEvery      uint64        // ticks
	mergeRatio       int64         // a run is merged with the smaller ones when it is at most so many times their size
	smallRun         int64         // runs below this size count as this size
	smallMerge       int64         // merges up to this size never queue behind larger ones
	countSamples     int           // how many leaves of a run, or entries of a memtable, an estimate rests on
	leastIndexBudget int64         // a smaller copy has the same budget for local indexes as one of this size
}

var defaultTuning = tuning{
	durable: true, scrub: invariants.Enabled, spillBytes: 48 << 20,
	flushEvery: 20 * time.Second, flushBytes: 32 << 20, memtableLimit: 128 << 20,
	forgetEvery: 128, mergeRatio: 4, smallRun: 256 << 10, smallMerge: 64 << 20, countSamples: 16,
	leastIndexBudget: 64 << 20,
}

var errClosed = errors.New("the copy was closed")

// engine is an open copy. Ticks add recent rows and mark old ones dead; goroutines of its own turn recent rows into
// runs, and merge runs.
type engine struct {
	tuning
	dir                    string
	origin                 Origin
	version                atomic.Uint64 // the last whole one
	time                   atomic.Int64  // of that version, as in a manifest
	failure                atomic.Pointer[error]
	flushes, merges, waits atomic.Int64
	unindexedScans         atomic.Int64
	indexer                *indexer
	uncached               atomic.Int64 // the bytes of the runs that are not wholly in memory
	stop                   context.CancelFunc
	workers                sync.WaitGroup

	// mu is held for a whole tick. The background holds it only for moments, and never while it waits for the disk.
	mu       sync.Mutex
	changed  sync.Cond // a flush began or ended, or the engine stopped
	netter   netter
	reaper   run.Reaper
	key      []byte
	inside   bool                // a transaction is half applied
	building bool                // some index is unbuilt
	watching []*snapshot         // those that may still be reading the active arena, oldest first
	living   []*snapshot         // all that may still be held, in the order of their ticks
	doomed   map[layer]*[]uint64 // layers whose rows are being copied to a new run, and the rows that died meanwhile
	flush    *flush              // in progress
	saved    uint64              // the manifest's version
	retired  []runID             // out of the layout, but still on disk

	currentMu sync.Mutex // changing current takes both locks, so that Snapshot need not wait for a tick
	current   *snapshot

	files    sync.Mutex     // held while the manifest is replaced and runs are deleted
	manifest map[runID]bool // the runs that it names
}

// start runs the engine on the runs of a manifest.
func (e *engine) start(version uint64, schema *row.Schema, runs []*runFile, wanted *atomic.Pointer[wishes]) error {
	e.changed.L = &e.mu
	e.doomed, e.manifest, e.saved = map[layer]*[]uint64{}, map[runID]bool{}, version
	e.version.Store(version)
	l := &layout{schema: schema, tables: make([]layers, len(schema.Tables))}
	if err := e.renewArena(l, 0); err != nil {
		return err
	}
	for _, r := range runs {
		t := &l.tables[schema.Heir(r.Table).ID]
		t.runs, e.manifest[r.id] = append(t.runs, r), true
	}
	l.schema, e.building = l.markUnbuilt()
	e.publish(l, 0)
	var ctx context.Context
	ctx, e.stop = context.WithCancel(context.Background())
	e.indexer = newIndexer(ctx, e, wanted)
	e.workers.Go(e.indexer.loop)
	e.workers.Go(func() { e.flushLoop(ctx) })
	e.workers.Go(func() { every(ctx, e.flushEvery, e.flushIfUnsaved) })
	e.workers.Go(func() { e.tendCache(ctx) })
	e.workers.Go(func() { e.mergeLoop(ctx, false) })
	e.workers.Go(func() { e.mergeLoop(ctx, true) })
	e.workers.Go(func() { e.rewriteLoop(ctx) })
	return nil
}

func every(ctx context.Context, gap time.Duration, do func()) {
	ticker := time.NewTicker(gap)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			do()
		}
	}
}

// renewArena gives a layout empty recent tables, with room for a tick of some size.
func (e *engine) renewArena(l *layout, need int) error {
	for id, t := range l.schema.Tables {
		need += memtable.Need(t, l.tables[id].localSpecs(), nil)
	}
	a, err := memtable.NewArena(4*e.memtableLimit + need)
	if err != nil {
		return err
	}
	l.active = &arena{a, holders{free: a.Close}}
	for id, t := range l.schema.Tables {
		l.tables[id].active = a.NewTable(t, l.tables[id].localSpecs())
	}
	e.watching = nil
	return nil
}

func (e *engine) publish(l *layout, tick uint64) {
	if l.snapshots.Add(1) == 1 {
		l.complete()
	}
	next, previous := &snapshot{engine: e, layout: l, tick: tick}, e.current
	next.Retain()
	e.currentMu.Lock()
	e.current = next
	e.currentMu.Unlock()
	e.living = append(e.living, next)
	e.watching = append(e.watching, next)
	if previous != nil {
		previous.Release()
	}
}

// snapshot returns nil once the engine is closed.
func (e *engine) snapshot() *snapshot {
	e.currentMu.Lock()
	defer e.currentMu.Unlock()
	if e.current != nil {
		e.current.Retain()
	}
	return e.current
}

// fail stops all further ticks and saves. Snapshots go on, as each read checks its own bytes.
func (e *engine) fail(err error) { e.failure.CompareAndSwap(nil, &err) }

func (e *engine) failed() error {
	if err := e.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (e *engine) close() {
	e.files.Lock() // no checkpoint may be between its test of failure and its opening of files
	e.fail(errClosed)
	e.files.Unlock()
	e.mu.Lock()
	e.stop()
	e.changed.Broadcast()
	e.mu.Unlock()
	e.workers.Wait()
	if _, m, err := readManifest(e.dir); err == nil && errors.Is(e.failed(), errClosed) {
		removeStrays(e.dir, m)
	}

	e.mu.Lock()
	defer e.mu.Unlock()
	e.currentMu.Lock()
	defer e.currentMu.Unlock()
	e.current.Release()
	e.current = nil
}

func (e *engine) apply(transactions []row.Transaction) (Tick, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if err := e.failed(); err != nil {
		return Tick{}, err
	}
	transactions, schema, err := e.migrate(transactions)
	if err != nil {
		return Tick{}, err
	}
	before := &reader{snapshot: e.current, lately: true}
	e.netter.schema = e.current.layout.schema
	var tick Tick
	err = run.Guard(func() (err error) {
		tick, err = e.netter.net(before, e.version.Load(), transactions)
		return err
	})
	err = cmp.Or(before.Close(), err)
	if err == nil {
		err = e.makeRoom(tick.More)
	}
	if err == nil {
		err = run.Guard(func() error { e.write(e.netter.truncated, e.netter.edits); return nil })
	}
	if err != nil {
		if errors.Is(err, ErrDamaged) || schema != nil {
			e.fail(err)
		}
		return Tick{}, err
	}
	for _, t := range transactions {
		e.inside = t.More
		if !t.More {
			e.version.Store(t.Version)
			e.time.Store(t.Time.UnixMicro())
		}
	}
	tick.Snapshot, tick.Schema = e.snapshot(), schema
	checkTick(tick)
	return tick, nil
}

// makeRoom starts a flush when one is due. It waits only if changes come faster than the disk takes them.
func (e *engine) makeRoom(more bool) error {
	entering := more && !e.inside // nothing can be saved until the transaction ends, so save now
	for e.failed() == nil {
		a, need := e.current.layout.active, e.roomNeeded()
		fits := need <= a.Room() && a.Used() < e.memtableLimit
		switch {
		case e.flush == nil && (!fits || entering || a.Used() >= e.flushBytes):
			return e.startFlush(need)
		case fits:
			return nil
		}
		e.waits.Add(1)
		e.changed.Wait()
	}
	return e.failed()
}

// roomNeeded returns the most that the tick can take of an arena. It can change whenever the lock is let go, since it
// depends on the local indexes.
func (e *engine) roomNeeded() (need int) {
	tables := e.current.layout.tables
	for _, t := range e.netter.truncated {
		need += tables[t.ID].active.Need(nil)
	}
	for _, edit := range e.netter.edits {
		need += tables[edit.Table.ID].active.Need(edit.New.Row)
	}
	return need
}

// write makes the edits under the next tick's number, which no snapshot has until they are all made.
func (e *engine) write(truncated []*row.Table, edits []Change) {
	l, tick := e.current.layout, e.current.tick+1
	for len(e.watching) > 1 && e.watching[0].holders.Load() == 0 {
		e.watching = e.watching[1:]
	}
	l.active.Bury(e.watching[0].tick)
	if len(truncated) > 0 {
		l = l.clone()
	}
	for _, t := range truncated {
		e.retire(l.tables[t.ID].runs...)
		l.tables[t.ID] = layers{active: l.active.NewTable(t, l.tables[t.ID].localSpecs()), locals: l.tables[t.ID].locals}
	}
	for _, edit := range edits {
		t := &l.tables[edit.Table.ID]
		if edit.Old.Row != nil {
			e.key = edit.Table.Indexes[0].AppendSortKey(e.key[:0], edit.Old.Row)
			e.kill(t, e.key, tick)
		}
		if edit.New.Row != nil {
			t.active.Insert(edit.New.Row, edit.New.Version, tick)
		}
	}
	l.active.Settle()
	e.reaper.Settle()
	e.publish(l, tick)
	if tick%e.forgetEvery == 0 {
		e.forget()
	}
}

// forget lets the runs drop what only a snapshot older than any now held would need. A merge reads without one.
func (e *engine) forget() {
	e.living = slices.DeleteFunc(e.living, func(s *snapshot) bool { return s.holders.Load() == 0 })
	for _, t := range e.current.layout.tables {
		for _, r := range t.runs {
			if e.doomed[r.Run] == nil {
				r.Forget(e.living[0].tick)
			}
		}
	}
}

func (e *engine) kill(t *layers, key []byte, tick uint64) {
	hash := filter.Of(key)
	for _, l := range slices.Backward(t.all) {
		var ref uint64
		var ok bool
		if r, isRun := l.(*run.Run); isRun {
			ref, ok = e.reaper.Kill(r, key, hash, tick)
		} else {
			ref, ok = l.(*memtable.Table).Kill(key, hash, tick)
		}
		if ok {
			if died := e.doomed[l]; died != nil {
				*died = append(*died, ref)
			}
			return
		}
	}
	panic("a row that was just read is gone")
}

func (e *engine) retire(runs ...*runFile) {
	for _, r := range runs {
		e.retired = append(e.retired, r.id)
	}
}
