package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// folder is the files of an open copy: its manifest, its runs and their side files. It knows nothing of ticks or layouts.
//
// Its invariant is that every run which the manifest names is on the disk. Any goroutine may use it, and none holds the
// engine's lock while it does, so a slow disk delays no tick.
type folder struct {
	path    string
	origin  Origin
	durable bool // files are synced to the disk
	pager   *pager.Pager
	free    func() (int64, error) // how many bytes the disk has left
	// flushRoom is the most that flushes may need of the disk while a merge is running.
	flushRoom     int64
	manifestMarks int // as in tuning

	mu      sync.Mutex     // held while the manifest is replaced, and while runs are deleted or opened for a checkpoint
	named   map[runID]bool // the runs that the manifest names
	offered map[runID]int  // how many checkpoints that are being given name each run
	closed  bool           // the path may now hold another copy
}

func newFolder(path string, origin Origin, tune tuning, m manifest) *folder {
	f := &folder{
		path: path, origin: origin, durable: tune.durable, pager: tune.pager, free: func() (int64, error) { return freeBytes(path) },
		flushRoom: 2 * int64(tune.memtableLimit), manifestMarks: tune.manifestMarks, named: map[runID]bool{}, offered: map[runID]int{},
	}
	for _, r := range m.runs {
		f.named[r.ID] = true
	}
	return f
}

// newRun names the file of a new run.
func (f *folder) newRun(t *row.Table, pace func() error) (run.Spec, runID) {
	id := newRunID()
	return run.Spec{Path: id.path(f.path), Table: t, Durable: f.durable, Pager: f.pager, Pace: pace}, id
}

// checkRoom keeps background work, which can wait, from filling the disk under a flush, which cannot. The work makes a
// file of at most size bytes, and has yet to write remaining of them.
func (f *folder) checkRoom(size, remaining int64) error {
	free, err := f.free()
	if need := remaining + f.reserve(size); err == nil && free < need {
		return fmt.Errorf("it needs %d MiB of the disk, and %d are free", need>>20+1, free>>20)
	}
	return err
}

func freeBytes(path string) (int64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(path, &disk)
	return int64(disk.Bavail) * int64(disk.Bsize), err
}

// reserve returns how much of the disk is left to flushes while a file of some size is made.
func (f *folder) reserve(size int64) int64 { return min(size, max(size/4, f.flushRoom/8), f.flushRoom) }

// unsaved says what a failed flush means for the operator.
func (f *folder) unsaved(err error) error {
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return fmt.Errorf("the disk of %s is full: free at least %d MiB, and the node goes on from the log: %w",
			f.path, f.flushRoom>>20, err)
	}
	return fmt.Errorf("save the copy in %s: %w", f.path, err)
}

// save replaces the manifest by one that names some runs, as they were at a flush.
func (f *folder) save(as *flush, runs []*runFile) error {
	for _, r := range runs {
		if err := f.saveMarks(r, as.at.tick); err != nil {
			return err
		}
	}
	content := appendManifest(nil, manifest{version: as.version, time: as.time, line: as.line, schema: as.at.layout.schema}, runs, as.at.tick)

	f.mu.Lock()
	defer f.mu.Unlock()
	if err := writeManifest(f.path, content, f.durable); err != nil {
		return err
	}
	clear(f.named)
	for _, r := range runs {
		f.named[r.id] = true
	}
	return nil
}

// remove deletes some runs with their side files. It keeps those that the manifest or a checkpoint still names, and returns them.
func (f *folder) remove(ids []runID) (kept []runID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range ids {
		if f.named[id] || f.offered[id] > 0 {
			kept = append(kept, id)
		} else {
			for _, path := range []string{id.path(f.path), id.marksPath(f.path, 0), id.marksPath(f.path, 1)} {
				_ = os.Remove(path) // a stray file goes when the store is next opened
			}
		}
	}
	if len(ids) > len(kept) {
		removeSides(f.path, func(id runID, _ uint64) bool { return slices.Contains(ids, id) && !f.named[id] })
	}
	return kept
}

// offer returns the start of a checkpoint. Its runs stay on the disk until withdraw is called.
func (f *folder) offer() (head []byte, m manifest, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil, m, errClosed
	}
	content, m, err := readManifest(f.path)
	if err != nil {
		return nil, m, err
	}
	for _, r := range m.runs {
		f.offered[r.ID]++
	}
	return appendSection(appendSection([]byte(checkpointMagic), f.origin.encode()), content), m, nil
}

func (f *folder) withdraw(m manifest) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range m.runs {
		if f.offered[r.ID]--; f.offered[r.ID] == 0 {
			delete(f.offered, r.ID)
		}
	}
}

func (f *folder) openOffered(id runID) (*os.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil, errClosed
	}
	file, err := os.Open(id.path(f.path))
	if errors.Is(err, os.ErrNotExist) {
		err = damaged("%v", err)
	}
	return file, err
}

// close makes every checkpoint fail, at its next run.
func (f *folder) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
}
