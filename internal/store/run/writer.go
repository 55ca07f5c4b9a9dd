package run

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/pager"
)

const (
	mostRows  = math.MaxUint32 - 1
	paceEvery = 64 // leaves
)

// Spec describes a run to be written.
type Spec struct {
	Path    string
	Table   *row.Table
	Durable bool
	Pager   *pager.Pager // or nil
	Floor   uint64       // no row's version is lower; the closer it is, the less room versions take
	Rows    int          // the most that will come
	// Largest says that the run has most of its table's rows, and so of what is sought. It gets a filter only for a
	// primary key of several columns: such a row mostly links two others, and is sought to learn whether they are linked.
	Largest bool
	// Pace is called every few thousand entries. It may wait, and its error ends the writing.
	Pace func() error
}

// Writer takes the rows in the order of the primary index, and then the entries of each further index in its order.
// The first error sticks.
type Writer struct {
	spec   Spec
	file   *File
	number int        // of the index being written
	order  *row.Index // that index

	leaf      leafBuilder
	index     directoryBuilder
	filter    filter.Filter
	summaries []summary
	translate func([]Ref) // for a merge: turns a leaf's refs into this file's, all at once so that misses overlap

	rows     int
	rowBytes uint64
	scratch  []byte
	hashes   []filter.Hash // of the current leaf
}

// Write makes a run of what fill gives to the writer, and opens it. If there are no rows it returns nil.
// Whatever fails, damage to a run that fill reads included, leaves no file.
func Write(spec Spec, fill func(*Writer) error) (*Run, error) {
	spec.Pager = pagerOf(spec.Table, spec.Pager)
	file, err := CreateFile(spec.Path, spec.Durable, spec.Pager)
	if err != nil {
		return nil, err
	}
	defer file.Abort()
	w := &Writer{spec: spec, file: file}
	w.reset()
	if err := Guard(func() error { return fill(w) }); err != nil || w.rows == 0 {
		return nil, err
	}
	if err := w.StartIndex(len(spec.Table.Indexes)); err != nil {
		return nil, err
	}
	file.pad(8)
	totals := []uint64{w.rowBytes, 0}
	if spec.Largest {
		totals[1] = 1
	}
	contents := slices.Concat(bytesOf(totals), bytesOf(w.summaries))
	_, _ = file.Write(le.AppendUint64(file.appendPointer(contents), spec.Floor)) // Finish reports errors
	seal, err := file.Finish()
	if err != nil {
		return nil, err
	}
	r := newRun(spec.Table, seal)
	if r, err = r.load(spec.Path, r.openWritten(file, spec.Path, spec.Pager)); err != nil {
		_ = os.Remove(spec.Path) // a stray file goes when the store is next opened
	}
	return r, err
}

func (w *Writer) reset() {
	w.index, w.filter = directoryBuilder{}, nil
	if w.number < len(w.spec.Table.Indexes) {
		w.order = w.spec.Table.Indexes[w.number]
	}
	switch t := w.spec.Table; {
	case w.spec.Largest && w.number == 0 && len(t.Key) > 1:
		w.filter = filter.New(w.spec.Rows)
	case w.spec.Largest:
	case w.number == 0:
		w.filter = filter.New(w.spec.Rows * len(t.Key))
	case w.number < len(t.Indexes):
		w.filter = filter.New(w.rows)
	}
}

// AddRow adds a row under its primary sort key, and returns what the other indexes must point at.
func (w *Writer) AddRow(key []byte, cells row.Row, version uint64) (Ref, error) {
	w.rows++
	if uint64(w.rows) > mostRows {
		return 0, fmt.Errorf("table %s has over 4 billion rows; leave it out of the configuration", w.spec.Table.Name)
	}
	w.scratch = binary.AppendUvarint(le.AppendUint32(w.scratch[:0], 0), uint64(len(cells)))
	w.scratch = append(binary.AppendUvarint(w.scratch, version-w.spec.Floor), cells...)
	w.rowBytes += uint64(len(w.scratch))
	at := w.file.writeChecked(w.scratch, 0)
	return at, w.AddEntry(key, at)
}

// AddEntry adds an entry to the current index.
func (w *Writer) AddEntry(key []byte, at Ref) error {
	if w.filter != nil && w.spec.Largest {
		w.hashes = append(w.hashes, filter.Of(key))
	} else if w.filter != nil {
		w.hashes = filter.AppendAll(w.hashes, w.order, key)
	}
	w.leaf.add(key, at)
	w.index.entries++
	if w.index.entries%leafEntries == 0 {
		return w.endLeaf()
	}
	return nil
}

func (w *Writer) endLeaf() error {
	for _, h := range w.hashes {
		mapped.Fetch(w.filter.Span(h))
	}
	if w.translate != nil {
		w.translate(w.leaf.refs)
	}
	if len(w.leaf.keys) > math.MaxInt32 {
		return fmt.Errorf("an index of table %s has keys of many megabytes; remove that index", w.spec.Table.Name)
	}
	w.scratch = w.leaf.encode(w.scratch)
	at := w.file.writeChecked(w.scratch, w.index.leaves)
	w.index.addLeaf(placeOf(at, len(w.scratch)), w.leaf.key(0), w.leaf.key(len(w.leaf.refs)-1))
	w.leaf.reset()
	for _, h := range w.hashes {
		w.filter.Add(h)
	}
	w.hashes = w.hashes[:0]
	if w.file.err == nil && w.index.leaves%paceEvery == 0 {
		return w.spec.Pace()
	}
	return w.file.err
}

// StartIndex goes on to an index, unless it is the current one. Those that it passes over are left empty.
func (w *Writer) StartIndex(number int) error {
	for w.number < number {
		if err := w.endIndex(); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) endIndex() error {
	if t, n := w.spec.Table, w.index.entries; n != w.rows && t.Indexes[w.number].Only == nil {
		return fmt.Errorf("%w: an index of %s has %d entries for %d rows", ErrDamaged, t.Name, n, w.rows)
	}
	if err := w.writeDirectory(); err != nil {
		return err
	}
	w.number++
	w.reset()
	return nil
}

// writeDirectory ends the current index with its last leaf and its directory.
func (w *Writer) writeDirectory() error {
	if len(w.leaf.refs) > 0 {
		if err := w.endLeaf(); err != nil {
			return err
		}
	}
	w.summaries = append(w.summaries, w.index.writeTo(w.file, w.filter.Shrink()))
	return nil
}
