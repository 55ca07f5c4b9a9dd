package run

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/extsort"
	"github.com/levada-sync/levada/internal/store/filter"
	"github.com/levada-sync/levada/internal/store/trigram"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// Local describes an index that a node has added to a table in its own copy.
type Local struct {
	// ID is a hash of the definition. It is the same after a restart, and so tells which side files are still good.
	ID    uint64
	Index *row.Index
	// Trigram says that this is no order, but an index of the trigrams in the first column of Index.Order.
	Trigram bool
	// Words, together with Trigram, says that it has the words of all the columns of Index.Order instead.
	Words bool
}

// AppendHashes adds to dst what a Trigram index lists a row under, repeats included.
func (l Local) AppendHashes(dst []trigram.Hash, r row.Row) []trigram.Hash {
	if l.Words {
		return trigram.AppendWords(dst, l.Index.Order, r)
	}
	return trigram.AppendCell(dst, l.Index.Table, l.Index.Order[0].Column, r)
}

// Side is one local index of one run, in a file beside the run's.
//
// A side file covers all the rows of its run, dead or not, and knows each row by its position in the run's primary
// index. It has no death marks, and reads the primary index's. So a tick does no work for it, it can be built while
// rows die, and the manifest need not name it.
//
//	file      an index's leaves and directory, as in a run, or chunks of posting lists; the contents; the footer
//	footer    a pointer to the contents (16), the index's id (8), the run's size (8) and checksum (4),
//	          and the checksum of all that comes before (4)
type Side struct {
	Mapping
	ID uint64

	run    *Run
	index  Index   // of an ordered index
	memory []byte  // holds what that keeps in memory
	chunks []chunk // of a trigram index
}

const (
	sideFooterSize = pointerSize + 24
	// UnfinishedSuffix ends the name of a side file until all of it is on the disk, since opening one does not read it all.
	UnfinishedSuffix = ".next"
	// sealedSum is the checksum of any bytes that end with their own checksum.
	sealedSum = 0x48674bc7
)

// SideSpec describes a side file to be written.
type SideSpec struct {
	Local
	Path    string
	Durable bool
	Pager   *pager.Pager // or nil
	Workers int          // how many goroutines may work on it
	// Pace is called every few thousand rows, by any of the workers. It may wait, and its error ends the writing.
	Pace func() error
}

// BuildSide writes a side file for the run, and opens it. Whatever fails leaves no file.
func (r *Run) BuildSide(spec SideSpec) (*Side, error) {
	unfinished := spec.Path + UnfinishedSuffix
	_ = os.Remove(unfinished) // of an earlier process; if it stays, the next call says so
	file, err := CreateFile(unfinished, spec.Durable, spec.Pager)
	if err != nil {
		return nil, err
	}
	defer file.Abort()
	write := r.writeOrder
	if spec.Trigram {
		write = r.writeTrigrams
	}
	contents, err := write(file, spec)
	if err != nil {
		return nil, err
	}
	file.pad(8)
	_, _ = file.Write(r.appendOwner(file.appendPointer(contents), spec.ID)) // Finish reports errors
	_, _ = file.Write(le.AppendUint32(nil, file.checksum()))
	if _, err := file.Finish(); err != nil {
		return nil, err
	}
	if err := os.Rename(unfinished, spec.Path); err != nil {
		return nil, errors.Join(err, os.Remove(unfinished))
	}
	s := r.newSide(spec.Local)
	if s, err = s.load(spec.Path, spec.Local, s.openWritten(file, spec.Path, spec.Pager)); err != nil {
		_ = os.Remove(spec.Path) // a bad file that stays is found out when it is next opened
		// The cause is not wrapped, since an ErrDamaged from here would mean that the run itself cannot be trusted.
		return nil, errors.New("a new side file cannot be opened: " + err.Error())
	}
	return s, nil
}

// appendOwner adds the part of the footer that ties a side file to its index and its run.
func (r *Run) appendOwner(dst []byte, id uint64) []byte {
	return le.AppendUint32(le.AppendUint64(le.AppendUint64(dst, id), uint64(r.Seal.Size)), r.Seal.Sum)
}

// OpenSide maps a side file, as Open does a run. The side must not be read once the run is closed.
func (r *Run) OpenSide(path string, local Local, p *pager.Pager) (*Side, error) {
	s := r.newSide(local)
	return s.load(path, local, s.openSaved(path, p))
}

func (r *Run) newSide(local Local) *Side {
	return &Side{Mapping: Mapping{table: r.table, sum: sealedSum}, ID: local.ID, run: r}
}

// load reads the contents, unless the file could not be opened.
func (s *Side) load(path string, local Local, err error) (*Side, error) {
	if err == nil {
		err = Guard(func() error {
			contents, footer := s.contents(sideFooterSize), s.data[len(s.data)-sideFooterSize:]
			if string(footer[pointerSize:len(footer)-crc32.Size]) != string(s.run.appendOwner(nil, local.ID)) {
				return fmt.Errorf("%w: the file is of another run or index", ErrDamaged)
			}
			if local.Trigram {
				s.loadTrigrams(contents)
				return nil
			}
			return s.loadOrder(contents)
		})
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Close frees the side's memory.
func (s *Side) Close() {
	s.File.Close()
	mapped.Free(s.memory)
}

// Run returns the run that the side belongs to.
func (s *Side) Run() *Run { return s.run }

// Index returns the entries of an ordered index.
func (s *Side) Index() *Index { return &s.index }

func (s *Side) loadOrder(contents []byte) (err error) {
	summary := cut[summary](&contents, 1)[0]
	leaves := groups(int(summary.entries), leafEntries)
	if s.memory, err = mapped.Zeroes(8 * max(leaves, 1)); err != nil {
		return err
	}
	x, memory := &s.index, s.memory
	x.run, x.file, x.side = s.run, &s.Mapping, true
	x.load(summary)
	x.deadSince = cut[atomic.Uint64](&memory, leaves)
	return nil
}

// sortBytes is how much one worker sorts at a time. Small batches stay in the processor's cache.
const sortBytes = 8 << 20

// writeOrder sorts the run's rows by an index, and writes the entries. It returns the file's contents.
func (r *Run) writeOrder(file *File, spec SideSpec) ([]byte, error) {
	sorter := extsort.New(filepath.Dir(spec.Path))
	defer sorter.Close()
	var group errgroup.Group
	leaves := r.indexes[0].leaves
	workers := min(spec.Workers, groups(leaves, paceEvery))
	for worker := range workers {
		group.Go(func() error { return r.sortRows(sorter, spec, worker*leaves/workers, (worker+1)*leaves/workers) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	w := &Writer{spec: Spec{Table: r.Table, Pace: spec.Pace}, file: file, order: spec.Index}
	if !r.wholeKeys { // like the run's own indexes, it has no filter if the run has most of what is sought
		w.filter = filter.New(sorter.Pairs())
	}
	err := sorter.Merge(func(key, value []byte) error {
		w.leaf.positions = append(w.leaf.positions, value[:positionSize]...)
		return w.AddEntry(key, le.Uint64(value[positionSize:]))
	})
	if err = cmp.Or(err, w.writeDirectory()); err != nil {
		return nil, err
	}
	return bytesOf(w.summaries), nil
}

// sortRows gives a sorter the sort key, the position and the ref of each row in some leaves.
func (r *Run) sortRows(sorter *extsort.Sorter, spec SideSpec, from, to int) error {
	var batch extsort.Batch
	var key, value []byte
	held := 0
	err := r.eachRow(spec, from, to, func(position int, at Ref, cells row.Row) error {
		if !spec.Index.Has(cells) {
			return nil
		}
		key = spec.Index.AppendEntryKey(key[:0], cells)
		value = le.AppendUint64(le.AppendUint32(value[:0], uint32(position)), at)
		if held += batch.Add(key, value); held < sortBytes {
			return nil
		}
		held = 0
		return sorter.Spill(&batch)
	})
	return cmp.Or(err, sorter.Spill(&batch))
}

// eachRow visits the rows, dead or not, of a range of the primary index's leaves. It casts them to the index's table.
func (r *Run) eachRow(spec SideSpec, from, to int, visit func(position int, at Ref, cells row.Row) error) error {
	return Guard(func() (err error) {
		x, cast := &r.indexes[0], spec.Index.Table.From(r.Table)
		var ahead readAhead
		var l leaf
		turn := pager.NewTurn(pager.Background)
		for number := from; number < to && err == nil; number++ {
			ahead.advance(turn, x, number, false)
			x.read(turn, &l, number)
			for i := 0; i < l.entries && err == nil; i++ {
				cells, _ := r.RowIn(turn, l.ref(i))
				err = visit(number*leafEntries+i, l.ref(i), cast.Row(cells))
			}
			if err == nil && number%paceEvery == 0 {
				err = spec.Pace()
			}
		}
		return err
	})
}

// EstimateSide guesses the bytes of a side file from a sample of the run's rows. For an ordered index it guesses too
// high, since it does not know how much neighbouring keys have in common.
func (r *Run) EstimateSide(local Local) (size int64, err error) {
	const sampleLeaves, forEachEntry = 16, 10 // an entry has a bound, a ref, a position and a share of its leaf's header
	spec, leaves := SideSpec{Local: local, Pace: func() error { return nil }}, r.indexes[0].leaves
	var key []byte
	var rows int64
	having := map[trigram.Hash]int64{} // how many rows have each trigram
	for number := 0; number < leaves && err == nil; number += groups(leaves, sampleLeaves) {
		err = r.eachRow(spec, number, number+1, func(_ int, _ Ref, cells row.Row) error {
			if rows++; local.Trigram {
				hashes := local.AppendHashes(nil, cells)
				slices.Sort(hashes)
				for _, h := range slices.Compact(hashes) {
					having[h]++
				}
			} else if local.Index.Has(cells) {
				key = local.Index.AppendEntryKey(key[:0], cells)
				size += int64(len(key) + forEachEntry)
			}
			return nil
		})
	}
	for _, n := range having {
		if n*128 < rows { // its gaps take two bytes
			n *= 2
		}
		size += min(n, rows/8+1)
	}
	return size * int64(r.Rows()) / max(rows, 1), err
}
