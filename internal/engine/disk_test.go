package engine

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// slowDisk is a snapshot whose next query misses, and waits until the disk answers.
type slowDisk struct {
	store.Snapshot
	missNext *atomic.Bool
	answer   chan struct{}
}

type missingReader struct {
	store.Reader
	disk slowDisk
}

func (d slowDisk) Reader() store.Reader { return missingReader{d.Snapshot.Reader(), d} }

func (r missingReader) ReadFor(class pager.Class, worker store.Worker) {
	if class == pager.Query && r.disk.missNext.Swap(false) {
		worker.StepAside()
		<-r.disk.answer
	}
}

func TestAMissDelaysOnlyItsOwnQuery(t *testing.T) {
	for _, ending := range []string{"the query is answered", "its client leaves", "the engine stops"} {
		epoch, commit := newCounter(t)
		synctest.Test(t, func(t *testing.T) {
			disk := slowDisk{missNext: new(atomic.Bool), answer: make(chan struct{})}
			next := func() store.Tick {
				tick := commit()
				tick.Snapshot = slowDisk{tick.Snapshot, disk.missNext, disk.answer}
				return tick
			}
			e, warm, cold := begin(t, Config{Workers: 1}, epoch, next()), &watcher{t: t}, &watcher{t: t}
			disk.missNext.Store(true)
			waiting := join(t, e, 0, counterQuery(0, 0), cold)
			time.Sleep(100 * time.Millisecond)
			join(t, e, 1, counterQuery(0, 1), warm)
			e.Tick(next())
			time.Sleep(100 * time.Millisecond)
			latest := e.State().Version
			if at, _ := warm.state(); at != latest {
				t.Errorf("another client is at version %d of %d", at, latest)
			}
			switch ending {
			case "its client leaves":
				waiting.Leave()
			case "the engine stops":
				go e.End(nil)
			}
			synctest.Wait()
			close(disk.answer)
			time.Sleep(100 * time.Millisecond)
			if at, _ := cold.state(); (at == latest) != (ending == "the query is answered") {
				t.Errorf("when %s, the client that missed is at version %d of %d", ending, at, latest)
			}
		})
	}
}
