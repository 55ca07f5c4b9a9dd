package store

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/store/folder"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/cores"
)

// flush is the writing of the frozen memtables to new runs, one for each that has rows. It is also how
// the copy is saved: the flush ends by writing a manifest.
type flush struct {
	at      *snapshot
	version uint64         // to put in the manifest, if whole
	time    int64          // of that version
	line    string         // likewise
	whole   bool           // inside a transaction the runs are written but not named, so a crash forgets them
	retired []folder.RunID // before the snapshot, so its manifest names none of them
	urgent  atomic.Bool    // something waits for its end, or soon will, so it gives way to no burst
}

// runs returns all the runs of the flush's version: those of its snapshot, and those that it has made.
func (f *flush) runs(made []*replacement) (all []*runFile) {
	for _, t := range f.at.layout.tables {
		all = append(all, t.runs...)
	}
	for _, r := range made {
		if r.run != nil {
			all = append(all, r.run)
		}
	}
	return all
}

var errMidTransaction = errors.New("the copy cannot be saved inside a transaction")

// flusher runs an engine's flushes, one at a time, and knows what is saved. The engine's mu guards it.
type flusher struct {
	engine   *engine
	underWay *flush         // or nil
	saved    uint64         // the manifest's version
	retired  []folder.RunID // runs that have left the layout; their files stay until a manifest no longer names them
	finished atomic.Int64   // for Stats
}

// start freezes the active memtables, and opens new ones with room for need bytes. No flush may be under way.
func (fl *flusher) start(need int) error { return fl.startInto(fl.engine.current.layout.clone(), need) }

// startInto is start with a clone of the layout, whose local indexes the caller may have changed.
func (fl *flusher) startInto(l *layout, need int) error {
	was := fl.engine.current.layout
	if err := fl.engine.renewArena(l, need); err != nil {
		return err
	}
	l.frozen = append(slices.Clip(was.frozen), was.active)
	for id, t := range was.tables {
		l.tables[id].frozen = t.memtables()
		for _, rows := range l.tables[id].frozen {
			fl.engine.beingCopied[rows] = new([]uint64)
		}
		for i := 0; i < len(t.runs) && !fl.engine.midTransaction; i++ {
			t.runs[i].CutMarks()
			t.runs[i].saved.Dead = t.runs[i].DeadCells.Load()
		}
	}
	fl.engine.publish(l, fl.engine.current.tick)
	at := fl.engine.current.another() // the flush reads only what is frozen
	fl.engine.maybeRetained = append(fl.engine.maybeRetained, at)
	fl.underWay = &flush{
		at: at, version: fl.engine.version.Load(), time: fl.engine.time.Load(), line: *fl.engine.line.Load(),
		whole: !fl.engine.midTransaction, retired: fl.retired,
	}
	fl.retired = nil
	fl.engine.changed.Broadcast()
	return nil
}

// sync returns once the manifest has the present version, and none of the runs retired so far.
func (fl *flusher) sync() error {
	fl.engine.mu.Lock()
	defer fl.engine.mu.Unlock()
	if fl.underWay != nil {
		fl.await()
	}
	if fl.underWay == nil && fl.engine.failed() == nil && fl.unsaved() {
		if fl.engine.midTransaction {
			return errMidTransaction
		}
		if err := fl.start(0); err != nil {
			return err
		}
	}
	if f := fl.underWay; f != nil { // ours, or one that a tick began meanwhile
		fl.await()
		if !f.whole {
			return cmp.Or(fl.engine.failed(), errMidTransaction)
		}
	}
	return fl.engine.failed()
}

// startSync returns once the present version is saved, or being saved.
func (fl *flusher) startSync() error {
	e := fl.engine
	e.mu.Lock()
	defer e.mu.Unlock()
	for e.failed() == nil {
		switch f := fl.underWay; {
		case fl.saved == e.version.Load(), f != nil && f.whole && f.version == e.version.Load():
			return nil
		case e.midTransaction:
			return errMidTransaction
		case f == nil:
			return fl.start(0)
		}
		fl.await()
	}
	return e.failed()
}

// awaitWholeTick lets a tick that has pruned or migrated end, and reports whether no transaction is then left open.
func (e *engine) awaitWholeTick() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	for e.midTransaction && !e.moreToCome && e.failed() == nil {
		e.changed.Wait()
	}
	return !e.midTransaction
}

func (fl *flusher) hurry() {
	if fl.underWay != nil {
		fl.underWay.urgent.Store(true)
	}
}

func (fl *flusher) await() {
	fl.hurry()
	for f := fl.underWay; fl.underWay == f; {
		fl.engine.changed.Wait()
	}
}

func (fl *flusher) startIfUnsaved() {
	fl.engine.mu.Lock()
	defer fl.engine.mu.Unlock()
	if fl.underWay == nil && fl.engine.failed() == nil && !fl.engine.midTransaction && fl.unsaved() {
		if err := fl.start(0); err != nil {
			fl.engine.fail(err)
		}
	}
}

func (fl *flusher) unsaved() bool { return fl.engine.version.Load() != fl.saved || len(fl.retired) > 0 }

func (fl *flusher) loop(ctx context.Context) {
	fl.engine.mu.Lock()
	defer fl.engine.mu.Unlock()
	for {
		for fl.underWay == nil && ctx.Err() == nil {
			fl.engine.changed.Wait()
		}
		f := fl.underWay
		if f == nil {
			return
		}
		fl.engine.mu.Unlock()
		kept, err := fl.run(ctx, f)
		fl.engine.compactor.reviewRoom()
		fl.engine.mu.Lock()
		if err != nil {
			fl.engine.fail(fl.engine.folder.Unsaved(err))
		} else if fl.retired = append(fl.retired, kept...); f.whole {
			fl.saved = f.version
		}
		f.at.Release()
		fl.underWay = nil
		fl.finished.Add(1)
		fl.engine.indexer.wake() // the budget and the indexes' sizes have changed
		fl.engine.changed.Broadcast()
	}
}

// run returns the retired runs that must stay on disk for now.
func (fl *flusher) run(ctx context.Context, f *flush) (kept []folder.RunID, err error) {
	var chore cores.Chore
	pace := func() error {
		runtime.Gosched()
		chore.Pause(func() bool { return f.urgent.Load() || ctx.Err() != nil })
		return ctx.Err()
	}
	_ = pace() // a tiny run never calls it
	var made []*replacement
	defer func() {
		for _, r := range made {
			r.release()
		}
	}()
	for _, t := range f.at.layout.tables {
		for _, rows := range t.frozen {
			spec, name := fl.engine.folder.NewRun(rows.Table(), pace)
			spec.Rows = rows.Rows()
			r, err := run.Write(spec, func(w *run.Writer) error { return rows.Fill(w, f.at.tick) })
			if err != nil {
				return nil, err
			}
			made = append(made, newReplacement([]layer{rows}, f.at.tick, name, r))
		}
	}
	if f.whole {
		if err := fl.save(f, f.runs(made)); err != nil {
			return nil, err
		}
	}
	kept = fl.engine.folder.Remove(f.retired)
	for _, r := range made {
		if err := fl.engine.install(r, pace); err != nil {
			return nil, err
		}
	}
	fl.engine.mu.Lock()
	defer fl.engine.mu.Unlock()
	for _, r := range made {
		delete(fl.engine.beingCopied, r.sources[0])
	}
	l := fl.engine.current.layout.clone()
	l.frozen = nil
	fl.engine.publish(l, fl.engine.current.tick)
	return kept, nil
}

// save replaces the manifest by one that names some runs, as they were at a flush.
func (fl *flusher) save(as *flush, runs []*runFile) error {
	m := folder.Manifest{Version: as.version, Time: as.time, Line: as.line, Schema: as.at.layout.schema}
	for _, r := range runs {
		if err := fl.engine.folder.SaveMarks(r.id, r.Run, &r.saved, as.at.tick); err != nil {
			return err
		}
		m.Name(r.id, r.Run, r.saved, as.at.tick)
	}
	return fl.engine.folder.Save(m)
}

// retire notes that some runs have left the layout, so that a later flush deletes their files.
func (fl *flusher) retire(runs ...*runFile) {
	for _, r := range runs {
		fl.retired = append(fl.retired, r.id)
	}
}
