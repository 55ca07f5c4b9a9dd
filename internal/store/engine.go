package store

import (
	"context"
	"errors"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/folder"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/store/warm"
	"github.com/levada-sync/levada/internal/sys/clock"
	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/internal/sys/invariants"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// tuning is the store's settings. They change what the work costs, and never which rows a read returns.
type tuning struct {
	durable bool // files are synced to the disk
	poison  bool // a reader returns copies of rows, and overwrites them when it is closed; see reader.lend
	// deterministic says that nothing a reader sees may depend on the timing of the background work.
	deterministic bool
	pager         *pager.Pager // has the budget of memory for all the store's files

	spillBytes       int           // how much a load or a rewrite sorts in memory before it spills to the disk
	flushEvery       time.Duration // the longest time between flushes, which bounds the log that a restart must replay
	flushBytes       int           // the size of the memtables at which a flush starts
	memtableLimit    int           // their size at which ticks wait for the flush under way
	spreadOver       int           // a tick with more ops is made on all cores, in ranges of this size
	mostCarried      int           // how many rows a migration moves to new memtables, in place of a flush
	trimEvery        uint64        // how many ticks pass between calls of trimDeaths
	mergeRatio       int64         // a run is merged with the smaller ones when it is at most so many times their size
	smallRun         int64         // runs below this size count as this size
	idleGiver        time.Duration // after which a fetch asks a peer for a run that another is giving
	smallMerge       int64         // merges up to this size never queue behind larger ones
	largestRun       int64         // no merge makes a larger run, so none takes time or room in proportion to its table
	leastRunLimit    int64         // see runLimit
	manifestMarks    int           // how many bytes of a run's death marks the manifest may have
	countSamples     int           // how many leaves of a run, or entries of a memtable, an estimate rests on
	leastIndexBudget int64         // a smaller copy has the same budget for local indexes as one of this size
}

var defaultTuning = tuning{
	durable: true, poison: invariants.Enabled, spillBytes: 48 << 20,
	flushEvery: 20 * time.Second, flushBytes: 32 << 20, memtableLimit: 128 << 20, mostCarried: 4096, spreadOver: 512,
	trimEvery: 128, mergeRatio: 4, smallRun: 256 << 10, smallMerge: 64 << 20, largestRun: 2 << 30, countSamples: 6,
	leastIndexBudget: 64 << 20, manifestMarks: 8 << 10, leastRunLimit: 64 << 20, idleGiver: time.Second,
}

var errClosed = errors.New("the copy was closed")

// engine is an open copy: the present layout of its layers, and the things that change that layout, which are a
// tick, a flush and the installing of a new run. Its parts decide what else to do in the background, and keep the files.
// The Store replaces the engine whenever the copy is loaded, restored or rolled back.
type engine struct {
	tuning
	folder    *folder.Folder
	compactor *compactor
	indexer   *indexer
	stop      context.CancelFunc
	workers   sync.WaitGroup

	version atomic.Uint64          // of the last transaction that was applied in full
	time    atomic.Int64           // of that version, as in a manifest
	line    atomic.Pointer[string] // likewise
	failure atomic.Pointer[error]  // once it is set, nothing more is applied or saved

	// These are counted for Stats.
	waits, unindexedScans atomic.Int64

	// mu guards the fields below, and is held for a whole tick. The background goroutines hold it only for moments, and
	// never while they wait for the disk.
	mu        sync.Mutex
	changed   sync.Cond // broadcast when a flush begins or ends, when a merge or rewrite ends, and when the engine stops
	coalescer coalescer
	hands     []hand
	deaths    run.Deaths

	midTransaction bool // the present state has a part of a transaction, and must not be saved
	moreToCome     bool // the last tick ended so. Otherwise that lasts only from a prune or migration to its tick's end.
	building       bool // some index of the schema waits for a rewrite, or for a tick to bring it into use

	unfinished []*row.Table // that the ticks of the unfinished transaction have changed

	// arenaReaders is the snapshots that may still be reading the active memtables, oldest first. A dead row is unlinked
	// from its skip lists only when the oldest of them is at or past its death.
	arenaReaders []*snapshot
	// maybeRetained is all the snapshots that may still be retained, in the order of their ticks. The runs keep the deaths that
	// the oldest must not see.
	maybeRetained []*snapshot
	// beingCopied has the layers that a flush, merge or rewrite has claimed, so that no other takes them. For each it
	// lists the rows that have died since the claim, which install must mark dead in the new run too.
	beingCopied map[layer]*[]uint64

	flusher flusher

	// Changing current takes both mu and currentMu, so that taking a snapshot need not wait for a tick.
	currentMu sync.Mutex
	current   *snapshot
}

// openEngine starts the copy in a folder.
func openEngine(dir folder.Dir, origin Origin, tune tuning, wanted *atomic.Pointer[indexRequest], known []localIndex) (*engine, error) {
	m, err := dir.Manifest(origin.Epoch.Schema) // so that the caller's tables are the copy's
	if err != nil {
		return nil, err
	}
	runs := make([]*runFile, len(m.Runs))
	var group errgroup.Group
	group.SetLimit(cores.Most())
	for i, named := range m.Runs {
		group.Go(func() error {
			r, saved, err := dir.OpenRun(named)
			if err == nil {
				runs[i] = newRunFile(named.ID, r)
				runs[i].saved = saved
			}
			return err
		})
	}
	e := &engine{tuning: tune, folder: dir.Open(origin, m, 2*int64(tune.memtableLimit), tune.manifestMarks)}
	if err = group.Wait(); err == nil {
		dir.RemoveStrays(m)
		e.time.Store(m.Time)
		e.line.Store(&m.Line)
		err = e.start(m.Version, m.Schema, runs)
	}
	if err != nil {
		for _, r := range runs {
			if r != nil {
				r.Close()
			}
		}
		return nil, err
	}
	e.startWorkers(wanted, known)
	return e, nil
}

// start gives the engine the runs of a manifest.
func (e *engine) start(version uint64, schema *row.Schema, runs []*runFile) error {
	l, err := e.emptyLayout(schema)
	if err != nil {
		return err
	}
	e.flusher.saved = version
	e.version.Store(version)
	for _, r := range runs {
		t := &l.tables[schema.Heir(r.Table).ID]
		t.runs = append(t.runs, r)
	}
	marked, building := l.markUnbuilt()
	e.building = building || marked != schema
	e.publish(l, 0)
	return nil
}

func (e *engine) emptyLayout(schema *row.Schema) (*layout, error) {
	e.changed.L, e.flusher.engine, e.beingCopied = &e.mu, e, map[layer]*[]uint64{}
	l := &layout{schema: schema, tables: make([]layers, len(schema.Tables))}
	return l, e.renewArena(l, 0)
}

func (e *engine) startWorkers(wanted *atomic.Pointer[indexRequest], known []localIndex) {
	var ctx context.Context
	ctx, e.stop = context.WithCancel(context.Background())
	e.indexer = newIndexer(ctx, e, wanted, known)
	e.compactor = &compactor{engine: e, short: make(chan struct{}, 1)}
	e.compactor.reviewRoom()
	warmer := &warm.Warmer{Pager: e.pager, WithFiles: e.withFiles, SmallFile: e.smallRun, Damaged: e.fail}
	e.workers.Go(e.indexer.loop)
	e.workers.Go(func() { e.flusher.loop(ctx) })
	e.workers.Go(func() { clock.Every(ctx, e.flushEvery, e.flusher.startIfUnsaved) })
	e.workers.Go(func() { warmer.Run(ctx) })
	e.workers.Go(func() { warm.ReviewBudget(ctx, e.pager) })
	e.compactor.start(ctx, &e.workers)
}

// renewArena gives a layout empty memtables in a new arena, which has room for at least need bytes of rows.
func (e *engine) renewArena(l *layout, need int) error {
	for id, t := range l.schema.Tables {
		need += memtable.Need(t, l.tables[id].localSpecs(), nil)
	}
	a, err := memtable.NewArena(4*e.memtableLimit + need)
	if err != nil {
		return err
	}
	l.active = &arena{a, owners{free: a.Close}}
	for id, t := range l.schema.Tables {
		l.tables[id].active = a.NewTable(t, l.tables[id].localSpecs())
	}
	e.arenaReaders = nil
	return nil
}

// publish makes a layout, as of a tick, the snapshot that readers get from now on. The layout must not change
// afterwards.
func (e *engine) publish(l *layout, tick uint64) {
	if l.snapshots.Add(1) == 1 {
		l.complete()
		// A released snapshot still points to its layout, and a flush makes one of those for each table.
		e.maybeRetained = slices.DeleteFunc(e.maybeRetained, (*snapshot).isReleased)
		e.arenaReaders = slices.DeleteFunc(e.arenaReaders, (*snapshot).isReleased)
	}
	next, previous := &snapshot{engine: e, layout: l, tick: tick}, e.current
	next.Retain()
	e.currentMu.Lock()
	e.current = next
	e.currentMu.Unlock()
	e.maybeRetained = append(e.maybeRetained, next)
	e.arenaReaders = append(e.arenaReaders, next)
	if previous != nil {
		previous.Release()
	}
}

// snapshot returns the current snapshot, for the caller to release, or nil once the engine is closed.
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

// stopWorkers leaves the layout as it is for good. What they had not yet installed is dropped.
func (e *engine) stopWorkers() {
	e.fail(errClosed)
	e.mu.Lock()
	e.stop()
	e.changed.Broadcast()
	e.mu.Unlock()
	e.workers.Wait()
}

func (e *engine) close() {
	e.folder.Close()
	e.stopWorkers()
	if m, err := e.folder.Manifest(nil); err == nil && errors.Is(e.failed(), errClosed) {
		e.folder.RemoveStrays(m)
	}

	e.mu.Lock()
	defer e.mu.Unlock()
	e.currentMu.Lock()
	defer e.currentMu.Unlock()
	e.current.Release()
	e.current = nil
}

// apply makes one tick. It first works out all the edits without changing anything, so that a transaction which does
// not fit the copy leaves no trace.
func (e *engine) apply(given []row.Transaction) (Tick, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.coalescer.longest) > 0 {
		e.shedCopies()
	}
	if err := e.failed(); err != nil {
		return Tick{}, err
	}
	transactions, schema, err := e.migrate(given)
	if err != nil {
		return Tick{}, err
	}
	transactions, pruned, err := e.prune(transactions)
	if e.midTransaction {
		defer e.changed.Broadcast() // for awaitWholeTick, and for merges that wait for its end
	}
	if err != nil {
		e.fail(err)
		return Tick{}, err
	}
	before := e.current.layout
	var tick Tick
	if err = e.lookUp(transactions); err == nil {
		err = run.Guard(func() (err error) {
			tick, transactions, err = e.coalescer.coalesce(e.current, e.hands[0].turn, e.version.Load(), transactions)
			return err
		})
	}
	if err == nil {
		err = e.makeRoom(tick.More)
	}
	if err == nil {
		err = run.Guard(func() error { return e.write(before) })
	}
	if err != nil {
		if errors.Is(err, ErrDamaged) || schema != nil || pruned != nil {
			e.fail(err)
		}
		return Tick{}, err
	}
	for i, t := range transactions {
		if len(given[i].Ops) == 0 && !given[i].NoHeartbeat && !e.midTransaction { // t has lost its Migrate, if it had one
			tick.Heartbeat = t.Time
		}
		e.midTransaction, e.moreToCome = t.More, t.More
		if !t.More {
			e.version.Store(t.Version)
			e.time.Store(t.Time.UnixMicro())
			if t.Line != *e.line.Load() {
				e.line.Store(new(t.Line))
			}
		}
	}
	tick.Snapshot, tick.Schema = e.snapshot(), schema
	tick.notePruned(pruned)
	e.noteUnfinished(&tick)
	checkTick(tick)
	return tick, nil
}

// lookUp gives the coalescer a lookup for each op.
func (e *engine) lookUp(transactions []row.Transaction) error {
	c := &e.coalescer
	c.begin(transactions)
	for i := range e.hands {
		e.hands[i].keys = emptied(e.hands[i].keys)
	}
	var read atomic.Int64
	return e.spreadRanges(len(c.ops), func(h *hand, from, to int) { h.findAll(e.current, c.ops[from:to], c.lookups[from:to], &read) })
}

// shedCopies follows a tick with a very long row. An op of a few bytes makes several copies of such a row, so the next
// waits until those of the flush and the garbage are gone. The collector's own pace would let them double the heap.
func (e *engine) shedCopies() {
	e.coalescer.begin(nil) // forgets the last tick's old rows
	for e.flusher.hurry(); e.flusher.underWay != nil && e.failed() == nil; {
		e.changed.Wait()
	}
	e.mu.Unlock()
	defer e.mu.Lock()
	debug.FreeOSMemory() // a longer row cannot use the room of the last
}

// makeRoom returns once the active arena has room for the tick, and starts a flush if one is due. It waits only if
// changes come faster than the disk takes them, or than merges free its room.
func (e *engine) makeRoom(more bool) error {
	l, need := e.current.layout, e.roomNeeded()
	e.compactor.expect(need)
	entering := more && !e.midTransaction // nothing can be saved until the transaction ends, so save now
	limit := e.memtableLimit
	if e.moreToCome { // a large commit would fill whatever room there is for waiting out a slow disk
		limit = max(limit/3, e.flushBytes)
	}
	for e.failed() == nil {
		if l != e.current.layout {
			l, need = e.current.layout, e.roomNeeded()
		}
		fits := need <= l.active.Room() && l.active.Used() < limit
		if !fits || l.active.Used() >= e.flushBytes {
			e.flusher.hurry()
		}
		switch {
		case e.compactor.delaysTicks():
		case e.flusher.underWay == nil && (!fits || entering || l.memtableBytes() >= e.flushBytes):
			return e.flusher.start(need)
		case fits:
			return nil
		}
		e.waits.Add(1)
		e.changed.Wait()
	}
	return e.failed()
}

// trimDeaths frees the records of the deaths that every retained snapshot already sees. It spares the runs that are being
// copied, because a merge reads them at its own tick without retaining a snapshot.
func (e *engine) trimDeaths() {
	e.maybeRetained = slices.DeleteFunc(e.maybeRetained, (*snapshot).isReleased)
	for _, t := range e.current.layout.tables {
		for _, r := range t.runs {
			if e.beingCopied[r.Run] == nil {
				r.TrimDeaths(e.maybeRetained[0].tick)
			}
		}
	}
}
