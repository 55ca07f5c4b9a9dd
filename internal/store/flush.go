package store

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"

	"github.com/levada-sync/levada/internal/store/run"
)

// flush is the writing of the frozen memtables to new runs, one for each that has rows. It is also how
// the copy is saved: the flush ends by writing a manifest.
type flush struct {
	at      *snapshot
	version uint64  // to put in the manifest, if whole
	time    int64   // of that version
	whole   bool    // inside a transaction the runs are written but not named, so a crash forgets them
	retired []runID // before the snapshot, so its manifest names none of them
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

// startFlush freezes the active memtables, and opens new ones with room for need bytes. No flush may be under way.
func (e *engine) startFlush(need int) error { return e.startFlushInto(e.current.layout.clone(), need) }

// startFlushInto is startFlush with a clone of the layout, whose local indexes the caller may have changed.
func (e *engine) startFlushInto(l *layout, need int) error {
	was := e.current.layout
	if err := e.renewArena(l, need); err != nil {
		return err
	}
	l.frozen = append(slices.Clip(was.frozen), was.active)
	for id, t := range was.tables {
		l.tables[id].frozen = t.memtables()
		for _, rows := range l.tables[id].frozen {
			e.beingCopied[rows] = new([]uint64)
		}
		for i := 0; i < len(t.runs) && !e.midTransaction; i++ {
			t.runs[i].CutMarks()
		}
	}
	e.publish(l, e.current.tick)
	at := e.current.another() // the flush reads only what is frozen
	e.maybeHeld = append(e.maybeHeld, at)
	e.flush = &flush{at: at, version: e.version.Load(), time: e.time.Load(), whole: !e.midTransaction, retired: e.retired}
	e.retired = nil
	e.changed.Broadcast()
	return nil
}

// sync returns once the manifest has the present version, and none of the runs retired so far.
func (e *engine) sync() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.flush != nil {
		e.awaitFlush()
	}
	if e.flush == nil && e.failed() == nil && e.unsaved() {
		if e.midTransaction {
			return errMidTransaction
		}
		if err := e.startFlush(0); err != nil {
			return err
		}
	}
	if f := e.flush; f != nil { // ours, or one that a tick began meanwhile
		e.awaitFlush()
		if !f.whole {
			return cmp.Or(e.failed(), errMidTransaction)
		}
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

func (e *engine) awaitFlush() {
	for f := e.flush; e.flush == f; {
		e.changed.Wait()
	}
}

func (e *engine) flushIfUnsaved() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.flush == nil && e.failed() == nil && !e.midTransaction && e.unsaved() {
		if err := e.startFlush(0); err != nil {
			e.fail(err)
		}
	}
}

func (e *engine) unsaved() bool { return e.version.Load() != e.saved || len(e.retired) > 0 }

func (e *engine) flushLoop(ctx context.Context) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for {
		for e.flush == nil && ctx.Err() == nil {
			e.changed.Wait()
		}
		f := e.flush
		if f == nil {
			return
		}
		e.mu.Unlock()
		kept, err := e.runFlush(ctx, f)
		e.mu.Lock()
		if err != nil {
			e.fail(e.folder.unsaved(err))
		} else if e.retired = append(e.retired, kept...); f.whole {
			e.saved = f.version
		}
		f.at.Release()
		e.flush = nil
		e.flushes.Add(1)
		e.indexer.wake() // the budget and the indexes' sizes have changed
		e.changed.Broadcast()
	}
}

// runFlush returns the retired runs that must stay on disk for now.
func (e *engine) runFlush(ctx context.Context, f *flush) (kept []runID, err error) {
	pace := func() error { runtime.Gosched(); return ctx.Err() }
	var made []*replacement
	defer func() {
		for _, r := range made {
			r.release()
		}
	}()
	for _, t := range f.at.layout.tables {
		for _, rows := range t.frozen {
			spec, name := e.folder.newRun(rows.Table(), pace)
			spec.Rows = rows.Rows()
			r, err := run.Write(spec, func(w *run.Writer) error { return rows.Fill(w, f.at.tick) })
			if err != nil {
				return nil, err
			}
			made = append(made, newReplacement([]layer{rows}, f.at.tick, name, r))
		}
	}
	if f.whole {
		if err := e.folder.save(f, f.runs(made)); err != nil {
			return nil, err
		}
	}
	kept = e.folder.remove(f.retired)
	for _, r := range made {
		if err := e.install(r, pace); err != nil {
			return nil, err
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, r := range made {
		delete(e.beingCopied, r.sources[0])
	}
	l := e.current.layout.clone()
	l.frozen = slices.Clone(l.frozen[len(f.at.layout.frozen):]) // a stage may have brought others meanwhile
	e.publish(l, e.current.tick)
	return kept, nil
}
