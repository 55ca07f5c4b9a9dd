package memtable

import (
	"encoding/binary"
	"sync"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/extsort"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

// sparsest is how many nodes a list may have for each new one, if those are to be merged in.
const sparsest = 64

var batches = sync.Pool{New: func() any { return new(extsort.Batch) }}

// merge links a table's fresh records into a list in the order of their keys. Each search then starts from the last, and takes
// a few steps in place of twenty. Their nodes also lie in that order, for scans and the flush.
func (e *Editor) merge(t *Table, number int) {
	e.Finish()
	a, l, x := t.arena, &t.lists[number], t.orders[number]
	sorted := batches.Get().(*extsort.Batch)
	defer batches.Put(sorted)
	words, first := 0, l.nodes
	for i, at := range t.fresh {
		if cells := t.firstCells(t.fresh[i:]); x.Has(cells) {
			e.keys = x.AppendEntryKey(e.keys[:0], cells)
			sorted.Add(e.keys, binary.LittleEndian.AppendUint32(make([]byte, 0, 4), at))
			words += nodeWords(e.keys, l.nextHeight())
		}
	}
	l.nodes = first // so the same heights come again
	next := a.take(4 * words)
	var p path
	for level := range p {
		p[level] = l.head
	}
	for key, value := range sorted.Drain {
		at, height := binary.LittleEndian.Uint32(value), l.nextHeight()
		e.hashes = filter.AppendAll(e.hashes[:0], x, key)
		for _, h := range e.hashes {
			a.filter.Add(h ^ l.salt)
		}
		node := a.putNode(next, key, at)
		a.words[at+recordWords+place(number)], next = node, node+place(height)
		l.stepOn(&p, key, at)
		a.splice(&p, node, height)
		for level := range height {
			p[level] = node
		}
	}
	e.hashes = e.hashes[:0]
}

// firstCells returns those of the first of some records. It starts to fetch a later one's, which another core has written.
func (t *Table) firstCells(records []place) row.Row {
	const ahead, mostLines = 4, 16
	cells, _ := t.Row(uint64(records[0]))
	if len(records) > ahead {
		mapped.Prefetch(&t.arena.words[records[ahead]], min(len(cells)/mapped.CacheLine+2, mostLines))
	}
	return cells
}
