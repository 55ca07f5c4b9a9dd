package store

import (
	"errors"
	"os"
	"slices"

	"github.com/levada-sync/levada/internal/store/run"
)

// sideFile is an open side file. Its run retains it for as long as the index is wanted, and so does every layout that was
// made meanwhile.
type sideFile struct {
	*run.Side
	owners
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
	file := &sideFile{Side: side, owners: owners{free: side.Close}}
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
func (e *engine) openSide(r *runFile, local localIndex) (*run.Side, error) {
	path := r.id.SidePath(e.folder.Path, local.ID)
	side, err := r.OpenSide(path, local.Local, e.pager)
	if errors.Is(err, ErrDamaged) {
		_ = os.Remove(path) // if it stays, building it anew fails and says so
		return nil, errNoSide
	}
	return side, err
}

// buildSide writes a run's side file for an index. An ErrDamaged is then about the run itself.
func (e *engine) buildSide(r *runFile, local localIndex, workers int, pace func() error) (*run.Side, error) {
	// A side file and its sort's scratch file together are seldom larger than the run.
	if err := e.folder.CheckRoom(r.Size(), r.Size()); err != nil {
		return nil, err
	}
	return r.BuildSide(run.SideSpec{
		Local: local.Local, Path: r.id.SidePath(e.folder.Path, local.ID), Durable: e.durable, Pager: e.pager,
		Workers: workers, Pace: pace,
	})
}
