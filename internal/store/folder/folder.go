package folder

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/store/run"
)

// Folder is the files of an open copy. It keeps each run for as long as the manifest or a checkpoint names it.
type Folder struct {
	Dir
	Free func() (int64, error) // how many bytes the disk has left

	origin        Origin
	flushRoom     int64 // the most that flushes may need of the disk while a merge is running
	manifestMarks int   // how many bytes of a run's death marks the manifest may have

	Naming  sync.Mutex     // is locked while the manifest is replaced, and while runs are deleted or opened for a checkpoint
	named   map[RunID]bool // the runs that the manifest names
	offered map[RunID]int  // how many checkpoints that are being given name each run
	closed  bool           // the path may now have another copy
}

var errClosed = errors.New("the copy was closed")

// Open takes the manifest that the folder has.
func (d Dir) Open(origin Origin, m Manifest, flushRoom int64, manifestMarks int) *Folder {
	f := &Folder{
		Dir: d, origin: origin, Free: func() (int64, error) { return freeBytes(d.Path) },
		flushRoom: flushRoom, manifestMarks: manifestMarks, named: map[RunID]bool{}, offered: map[RunID]int{},
	}
	for _, r := range m.Runs {
		f.named[r.ID] = true
	}
	return f
}

// CheckRoom keeps background work, which can wait, from filling the disk under a flush, which cannot. The work makes a
// file of at most size bytes, and has yet to write remaining of them.
func (f *Folder) CheckRoom(size, remaining int64) error {
	free, err := f.Free()
	if need := remaining + f.Reserve(size); err == nil && free < need {
		return fmt.Errorf("it needs %d MiB of the disk, and %d are free", need>>20+1, free>>20)
	}
	return err
}

func freeBytes(path string) (int64, error) {
	var disk unix.Statfs_t
	err := unix.Statfs(path, &disk)
	return int64(disk.Bavail) * int64(disk.Bsize), err
}

// Reserve returns how much of the disk is left to flushes while a file of some size is made.
func (f *Folder) Reserve(size int64) int64 { return min(size, max(size/4, f.flushRoom/8), f.flushRoom) }

// Unsaved says what a failed flush means for the operator.
func (f *Folder) Unsaved(err error) error {
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return fmt.Errorf("the disk of %s is full: free at least %d MiB, and the node goes on from the log: %w",
			f.Path, f.flushRoom>>20, err)
	}
	return fmt.Errorf("save the copy in %s: %w", f.Path, err)
}

// Save replaces the manifest.
func (f *Folder) Save(m Manifest) error {
	f.Naming.Lock()
	defer f.Naming.Unlock()
	if err := f.writeManifest(m); err != nil {
		return err
	}
	clear(f.named)
	for _, r := range m.Runs {
		f.named[r.ID] = true
	}
	return nil
}

// Remove deletes some runs with their side files. It keeps those that the manifest or a checkpoint still names, and returns them.
func (f *Folder) Remove(ids []RunID) (kept []RunID) {
	f.Naming.Lock()
	defer f.Naming.Unlock()
	for _, id := range ids {
		if f.named[id] || f.offered[id] > 0 {
			kept = append(kept, id)
		} else {
			for _, path := range []string{id.Path(f.Path), id.MarksPath(f.Path, 0), id.MarksPath(f.Path, 1)} {
				_ = os.Remove(path) // a stray file goes when the store is next opened
			}
		}
	}
	if len(ids) > len(kept) {
		f.RemoveSides(func(id RunID, _ uint64) bool { return slices.Contains(ids, id) && !f.named[id] })
	}
	return kept
}

// Offer returns what a checkpoint begins with. Its runs stay on the disk until Withdraw is called.
func (f *Folder) Offer() (_ Origin, m Manifest, err error) {
	f.Naming.Lock()
	defer f.Naming.Unlock()
	if f.closed {
		return Origin{}, m, errClosed
	}
	m, err = f.WholeManifest()
	if err != nil {
		return Origin{}, m, err
	}
	for _, r := range m.Runs {
		f.offered[r.ID]++
	}
	return f.origin, m, nil
}

// Withdraw ends an Offer.
func (f *Folder) Withdraw(m Manifest) {
	f.Naming.Lock()
	defer f.Naming.Unlock()
	for _, r := range m.Runs {
		if f.offered[r.ID]--; f.offered[r.ID] == 0 {
			delete(f.offered, r.ID)
		}
	}
}

// OpenOffered opens a run of an Offer.
func (f *Folder) OpenOffered(id RunID) (*os.File, error) {
	f.Naming.Lock()
	defer f.Naming.Unlock()
	if f.closed {
		return nil, errClosed
	}
	file, err := os.Open(id.Path(f.Path))
	if errors.Is(err, os.ErrNotExist) {
		err = run.Damaged("%v", err)
	}
	return file, err
}

// Close makes every checkpoint fail, at its next run.
func (f *Folder) Close() {
	f.Naming.Lock()
	defer f.Naming.Unlock()
	f.closed = true
}
