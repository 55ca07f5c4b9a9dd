package store

import (
	"slices"
	"sync/atomic"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/memtable"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/cores"
)

// A tick has two parts that take time: finding the old rows, and changing the indexes. A large tick spreads each over all cores.
// The first is shared out by ranges of ops, and the second by index, so that each index still has one writer.

// hand is the scratch memory of one goroutine that works on a tick.
type hand struct {
	finder
	deletes run.DeleteBatch
	editor  memtable.Editor
}

// handsFor returns those among which the work on so many ops or edits is shared.
func (e *engine) handsFor(work int) []hand {
	const mostHands = 16
	n := 1
	if work > e.spreadOver {
		cores.LargeCommit()
		n = min(cores.Most(), mostHands)
	}
	if len(e.hands) < n {
		e.hands = make([]hand, n)
	}
	for i := range e.hands[:n] {
		h := &e.hands[i]
		h.turn = e.pager.Turn()
		h.deletes.Turn = h.turn
	}
	return e.hands[:n]
}

// spread does some jobs that may read the copy.
func spread(hands []hand, jobs int, do func(h *hand, job int)) error {
	return cores.Spread(len(hands), jobs, func(worker, job int) error {
		return run.Guard(func() error { do(&hands[worker], job); return nil })
	})
}

// spreadRanges is spread for the ranges of so many items.
func (e *engine) spreadRanges(items int, do func(h *hand, from, to int)) error {
	size := max(e.spreadOver, 1)
	return spread(e.handsFor(items), (items+size-1)/size, func(h *hand, job int) { do(h, job*size, min(job*size+size, items)) })
}

// roomNeeded returns the most that the tick can take of an arena. It depends on the layout's local indexes.
func (e *engine) roomNeeded() int {
	tables, edits := e.current.layout.tables, e.coalescer.edits
	var need atomic.Int64
	for _, t := range e.coalescer.truncated {
		need.Add(int64(tables[t.ID].active.Need(nil)))
	}
	_ = e.spreadRanges(len(edits), func(_ *hand, from, to int) { // it reads only the heap
		sum := 0
		for i := from; i < to; i++ {
			sum += tables[edits[i].Table.ID].active.Need(edits[i].New.Row)
		}
		need.Add(int64(sum))
	})
	return int(need.Load())
}

// write makes the coalescer's edits, whose old rows were found in some layout, and stamps them with the number of the next tick.
// No snapshot has that number until they are all made, so readers go on meanwhile and see none of them.
func (e *engine) write(foundIn *layout) error {
	l, tick, edits := e.current.layout, e.current.tick+1, e.coalescer.edits
	for len(e.arenaReaders) > 1 && e.arenaReaders[0].isReleased() {
		e.arenaReaders = e.arenaReaders[1:]
	}
	hands := e.handsFor(len(edits) + l.active.UnlinkDead(e.arenaReaders[0].tick))
	moved := l != foundIn
	if truncated := e.coalescer.truncated; len(truncated) > 0 {
		l = l.clone()
		e.truncate(l, truncated)
	}
	for i := range edits {
		edit := &edits[i]
		t := &l.tables[edit.Table.ID]
		if edit.Old.Row != nil {
			if moved && !slices.Contains(t.all, edit.home.layer) { // by a flush or a merge, while the tick waited for room
				edit.home = t.locate(hands[0].turn, edit.key, edit.hash, tick)
			}
			e.markDead(edit, tick)
		}
		if edit.New.Row != nil {
			t.active.Insert(edit.New.Row, edit.New.Version, tick)
		}
	}
	if err := e.updateIndexes(hands, l.active.Arena, tick); err != nil {
		return err
	}
	e.publish(l, tick)
	if tick%e.trimEvery == 0 {
		e.trimDeaths()
	}
	return nil
}

// markDead marks an edit's old row as dead from a tick onwards. In a run's other indexes that is left to updateIndexes.
func (e *engine) markDead(edit *edit, tick uint64) {
	switch in := edit.home.layer.(type) {
	case *memtable.Table:
		in.MarkDead(edit.home.ref, tick)
	case *run.Run:
		cells := edit.Old.Row
		if in.Table != edit.Table {
			cells, _ = in.RowIn(e.hands[0].turn, edit.home.ref)
		}
		e.deaths.Add(in, edit.home.position, edit.home.ref, cells, tick)
	default:
		panic("a row that was just read is gone")
	}
	if died := e.beingCopied[edit.home.layer]; died != nil {
		*died = append(*died, edit.home.ref)
	}
}

// updateIndexes links the new rows into an arena's indexes, and marks the dead ones in those of their runs.
func (e *engine) updateIndexes(hands []hand, arena *memtable.Arena, tick uint64) error {
	links, marks := arena.Jobs(), e.deaths.Jobs()
	defer e.deaths.Reset()
	defer arena.EndJobs()
	return spread(hands, len(links)+len(marks), func(h *hand, job int) {
		if job < len(links) {
			h.editor.Do(links[job])
		} else {
			h.deletes.Do(marks[job-len(links)], tick)
		}
		// A single hand goes on filling its batches from the next job.
		if len(hands) > 1 || job == len(links)+len(marks)-1 {
			h.editor.Finish()
			h.deletes.Finish()
		}
	})
}

// truncate empties some tables of a layout that has not been published.
func (e *engine) truncate(l *layout, tables []*row.Table) {
	for _, t := range tables {
		e.flusher.retire(l.tables[t.ID].runs...)
		l.tables[t.ID] = layers{active: l.active.NewTable(t, l.tables[t.ID].localSpecs()), locals: l.tables[t.ID].locals}
	}
}
