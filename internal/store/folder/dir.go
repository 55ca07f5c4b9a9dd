// Package folder owns the files of a copy: its origin, its manifest, its runs, and the files beside those.
//
// It promises that after a crash the folder is either empty or has every run that its manifest names. It knows nothing of ticks
// or layouts. A Dir is the folder while no copy is open in it, and belongs to one goroutine. A Folder is for any.
package folder

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/pager"
)

// Dir is where a copy is kept.
type Dir struct {
	Path    string
	Durable bool // files are synced to the disk
	Pager   *pager.Pager
}

// The ends of files' names.
const (
	RunSuffix  = ".run"
	SideSuffix = ".index"
)

// RunID names a run's file. It is random, so that no name is ever used twice.
type RunID uint64

// NewRunID returns one that is not 0.
func NewRunID() RunID { return RunID(max(rand.Uint64(), 1)) }

// Path names the run's file.
func (id RunID) Path(dir string) string {
	return filepath.Join(dir, fmt.Sprintf("%016x%s", uint64(id), RunSuffix))
}

// SidePath names the side file that holds a local index for a run.
func (id RunID) SidePath(dir string, index uint64) string {
	return filepath.Join(dir, fmt.Sprintf("%016x-%016x%s", uint64(id), index, SideSuffix))
}

// RemoveStrays deletes the runs that were written after the manifest, or retired before it, with the files beside them.
func (d Dir) RemoveStrays(m Manifest) {
	named := map[RunID]bool{}
	for _, r := range m.Runs {
		named[r.ID] = true
	}
	d.RemoveSides(func(id RunID, _ uint64) bool { return !named[id] })
	entries, _ := os.ReadDir(d.Path) // strays only take room
	for _, entry := range entries {
		var id RunID
		if kind := filepath.Ext(entry.Name()); kind == RunSuffix || kind == marksSuffix {
			if _, err := fmt.Sscanf(entry.Name(), "%x", &id); err != nil || !named[id] {
				_ = os.Remove(filepath.Join(d.Path, entry.Name()))
			}
		}
	}
}

// RemoveSides deletes the side files that a test picks. Failing to only wastes room.
func (d Dir) RemoveSides(unwanted func(id RunID, index uint64) bool) {
	entries, _ := os.ReadDir(d.Path)
	for _, entry := range entries {
		var id RunID
		var index uint64
		if name, ok := strings.CutSuffix(strings.TrimSuffix(entry.Name(), run.UnfinishedSuffix), SideSuffix); ok {
			if _, err := fmt.Sscanf(name, "%x-%x", &id, &index); err == nil && unwanted(id, index) {
				_ = os.Remove(filepath.Join(d.Path, entry.Name()))
			}
		}
	}
}

// NewRun names the file of a new run.
func (d Dir) NewRun(t *row.Table, pace func() error) (run.Spec, RunID) {
	id := NewRunID()
	return run.Spec{Path: id.Path(d.Path), Table: t, Durable: d.Durable, Pager: d.Pager, Pace: pace}, id
}

// Wipe deletes the folder.
func (d Dir) Wipe() error {
	if err := d.Disown(); err != nil {
		return fmt.Errorf("wipe the copy: %w", err)
	}
	return os.RemoveAll(d.Path)
}

// Prepare makes an empty folder for a new copy.
func (d Dir) Prepare() error {
	if err := d.Wipe(); err != nil {
		return err
	}
	if err := os.Mkdir(d.Path, 0o700); err != nil {
		return fmt.Errorf("start a copy: %w", err)
	}
	if d.Durable {
		return syncPath(filepath.Dir(d.Path))
	}
	return nil
}

// Adopt makes a copy of the runs in the folder.
func (d Dir) Adopt(origin Origin, m Manifest) error {
	if err := d.writeManifest(m); err != nil {
		return err
	}
	return writeSealed(filepath.Join(d.Path, originFile), origin.Encode(), d.Durable)
}
