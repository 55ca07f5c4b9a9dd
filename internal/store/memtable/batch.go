package memtable

import (
	"slices"

	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/trigram"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// batchSize is how many changes to the skip lists are made together.
//
// A search of a skip list is a chain of cache misses, which would be most of a tick's cost. So changes are queued, and
// their searches take turns, one step each, so that the misses overlap.
const batchSize = 32

// listEdit is a queued change to a skip list: a node to link, with its height, or to unlink, with height 0.
type listEdit struct {
	list   *list
	node   place
	height int
}

// Job is to bring one index up to date with the rows that were inserted, and with UnlinkDead. Jobs may run side by side.
type Job struct {
	table    *Table
	number   int // of a list, unless text is set
	text     *textIndex
	from, to int // the fresh rows that a text job takes
}

// textJobRows is a multiple of blockRows.
const textJobRows = 16 * blockRows

// Jobs returns what is left to do. EndJobs must follow.
func (a *Arena) Jobs() []Job {
	for _, t := range a.touched {
		for number := range t.lists {
			a.jobs = append(a.jobs, Job{table: t, number: number})
		}
		t.rows.Add(int64(len(t.fresh)))
	}
	for _, t := range a.touched { // these are short, so they come last
		for _, x := range t.texts {
			for from := 0; from < len(t.fresh); from += textJobRows {
				a.jobs = append(a.jobs, Job{table: t, text: x, from: from, to: min(from+textJobRows, len(t.fresh))})
			}
		}
	}
	return a.jobs
}

// EndJobs says that the jobs are done.
func (a *Arena) EndJobs() {
	for _, t := range a.touched {
		t.fresh, t.stale = t.fresh[:0], t.stale[:0]
	}
	a.touched, a.jobs = a.touched[:0], a.jobs[:0]
}

// Finish does all the jobs on this goroutine.
func (a *Arena) Finish() {
	var e Editor
	for _, job := range a.Jobs() {
		e.Do(job)
	}
	e.Finish()
	a.EndJobs()
}

// Editor does jobs on one goroutine.
type Editor struct {
	arena    *Arena // of the pending edits
	pending  []listEdit
	hashes   []filter.Hash // of the pending inserts, for the filter
	keys     []byte
	trigrams []trigram.Hash
}

// Do begins a job, which Finish completes. Until then it may be given other jobs of the same arena.
func (e *Editor) Do(job Job) {
	t := job.table
	a := t.arena
	if e.arena = a; job.text != nil {
		e.addTexts(job)
		return
	}
	if n := uint64(len(t.fresh)); n > batchSize && n*sparsest >= t.lists[job.number].nodes {
		e.merge(t, job.number)
	} else {
		for records := range slices.Chunk(t.fresh, batchSize) {
			e.link(t, job.number, records)
		}
	}
	for _, at := range t.stale {
		if node := a.words[at+recordWords+place(job.number)]; node != 0 {
			e.queue(listEdit{list: &t.lists[job.number], node: node})
		}
	}
}

// link takes the room for the nodes of a few records at once, since other editors take from the same arena.
func (e *Editor) link(t *Table, number int, records []place) {
	a, l, x := t.arena, &t.lists[number], t.orders[number]
	var keys [batchSize][]byte
	var heights [batchSize]int
	words := 0
	e.keys = e.keys[:0]
	for i, at := range records {
		if cells, _ := t.Row(uint64(at)); x.Has(cells) {
			start := len(e.keys)
			e.keys = x.AppendEntryKey(e.keys, cells)
			keys[i], heights[i] = e.keys[start:], l.nextHeight()
			words += nodeWords(keys[i], heights[i])
		}
	}
	next := a.take(4 * words)
	for i, at := range records {
		if heights[i] == 0 {
			continue
		}
		first := len(e.hashes)
		e.hashes = filter.AppendAll(e.hashes, x, keys[i])
		for j := first; j < len(e.hashes); j++ {
			e.hashes[j] ^= l.salt
		}
		node := a.putNode(next, keys[i], at)
		a.words[at+recordWords+place(number)], next = node, node+place(heights[i])
		e.queue(listEdit{list: l, node: node, height: heights[i]})
	}
}

func (e *Editor) queue(edit listEdit) {
	if e.pending = append(e.pending, edit); len(e.pending) == batchSize {
		e.Finish()
	}
}

// Finish completes the inserts and unlinks that have been queued.
func (e *Editor) Finish() {
	a := e.arena
	if len(e.pending) == 0 {
		return
	}
	for _, h := range e.hashes {
		mapped.Fetch(a.filter.Span(h))
	}
	var paths [batchSize]path
	a.findPaths(&paths, e.pending)
	for _, h := range e.hashes {
		a.filter.Add(h)
	}
	// Nodes are linked first, since a path that leads through an unlinked one is of no use.
	for i, edit := range e.pending {
		if edit.height > 0 {
			a.link(&paths[i], edit.node, edit.height)
		}
	}
	unlinked := make([]place, 0, batchSize)
	for i, edit := range e.pending {
		if edit.height > 0 {
			continue
		}
		if slices.ContainsFunc(paths[i][:], func(node place) bool { return slices.Contains(unlinked, node) }) {
			edit.list.search(&paths[i], a.keyOf(edit.node), a.recordOf(edit.node))
		}
		a.unlink(&paths[i], edit.node)
		unlinked = append(unlinked, edit.node)
	}
	e.pending, e.hashes = e.pending[:0], e.hashes[:0]
}

// findPaths finds the path to each pending edit, as the lists stand before any of the edits.
func (a *Arena) findPaths(paths *[batchSize]path, pending []listEdit) {
	type walk struct {
		path      *path
		key       []byte
		record    place
		at, after place // after is the next node to compare, and has been prefetched
		level     int
	}
	var all [batchSize]walk
	var order [batchSize]uint8
	var spans [batchSize]mapped.Span
	going := order[:len(pending)]
	for i, e := range pending {
		all[i], going[i] = walk{&paths[i], a.keyOf(e.node), a.recordOf(e.node), e.list.head, 0, levels}, uint8(i)
	}
	for len(going) > 0 {
		still := going[:0]
		for _, i := range going {
			w := &all[i]
			next := w.after
			if w.after != 0 && a.before(w.after, w.key, w.record) {
				w.at, next = w.after, a.next(w.after, w.level)
				w.path[w.level] = w.at
			}
			for (next == 0 || next == w.after) && w.level > 0 {
				w.level--
				w.path[w.level], next = w.at, a.next(w.at, w.level)
			}
			if next != 0 && next != w.after {
				const usualKey = 8 // words, with its length and its record
				spans[len(still)] = mapped.SpanOf(&a.words[next-usualKey], 2)
				w.after, still = next, append(still, i)
			}
		}
		going = still
		mapped.Fetch(spans[:len(going)]...)
	}
}
