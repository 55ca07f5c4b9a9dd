package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/store/run"
)

const sideSuffix = ".index"

// sidePath names the side file that holds a local index for a run.
func (id runID) sidePath(dir string, index uint64) string {
	return filepath.Join(dir, fmt.Sprintf("%016x-%016x%s", uint64(id), index, sideSuffix))
}

// sideFile is an open side file. Its run holds it for as long as the index is wanted, and so does every layout that was
// made meanwhile.
type sideFile struct {
	*run.Side
	holders
}

// side returns the run's side file for an index, or nil.
func (r *runFile) side(index uint64) *sideFile {
	sides := r.sideFiles()
	if i := slices.IndexFunc(sides, func(s *sideFile) bool { return s.ID == index }); i >= 0 {
		return sides[i]
	}
	return nil
}

// sideFiles returns the side files as they are now. The slice is never changed, only replaced.
func (r *runFile) sideFiles() []*sideFile {
	if sides := r.sides.Load(); sides != nil {
		return *sides
	}
	return nil
}

// attach gives the run a side file. Like detachUnwanted, it needs the engine's lock once the run is in a layout.
func (r *runFile) attach(side *run.Side) {
	file := &sideFile{Side: side, holders: holders{free: side.Close}}
	file.retain()
	r.sides.Store(new(append(slices.Clip(r.sideFiles()), file)))
}

// detachUnwanted lets go of the side files that serve none of some indexes.
func (r *runFile) detachUnwanted(locals []localIndex) {
	if len(r.sideFiles()) == 0 {
		return
	}
	r.sides.Store(new(slices.DeleteFunc(slices.Clone(r.sideFiles()), func(s *sideFile) bool {
		unwanted := !slices.ContainsFunc(locals, func(l localIndex) bool { return l.ID == s.ID })
		if unwanted {
			s.release()
		}
		return unwanted
	})))
}

// errNoSide means that a run has no good side file for an index.
var errNoSide = errors.New("the index has yet to be built")

// openSide opens the side file that an earlier process has left. It removes one that is damaged or half written.
func (f *folder) openSide(r *runFile, local localIndex) (*run.Side, error) {
	path := r.id.sidePath(f.path, local.ID)
	side, err := r.OpenSide(path, local.Local, f.pager)
	if errors.Is(err, ErrDamaged) {
		_ = os.Remove(path) // if it stays, building it anew fails and says so
		return nil, errNoSide
	}
	return side, err
}

// buildSide writes a run's side file for an index. An ErrDamaged is then about the run itself.
func (f *folder) buildSide(r *runFile, local localIndex, workers int, pace func() error) (*run.Side, error) {
	// A side file and its sort's scratch file together are seldom larger than the run.
	if err := f.checkRoom(r.Size(), r.Size()); err != nil {
		return nil, err
	}
	return r.BuildSide(run.SideSpec{
		Local: local.Local, Path: r.id.sidePath(f.path, local.ID), Durable: f.durable, Pager: f.pager,
		Workers: workers, Pace: pace,
	})
}

// removeSides deletes the side files in a folder that a test picks. Failing to only wastes room.
func removeSides(dir string, unwanted func(id runID, index uint64) bool) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		var id runID
		var index uint64
		if name, ok := strings.CutSuffix(strings.TrimSuffix(entry.Name(), run.UnfinishedSuffix), sideSuffix); ok {
			if _, err := fmt.Sscanf(name, "%x-%x", &id, &index); err == nil && unwanted(id, index) {
				_ = os.Remove(filepath.Join(dir, entry.Name()))
			}
		}
	}
}
