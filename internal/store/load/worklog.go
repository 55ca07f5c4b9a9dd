package load

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/extsort"
	"github.com/levada-sync/levada/internal/store/folder"
)

// A load keeps its worklog and its sorted rows in this folder within the copy's.
const loadFolder, worklogFile = "load", "worklog"

// step is one entry of a worklog: a beginning, a spill, the plan, or a run.
type step struct {
	Origin json.RawMessage `json:",omitempty"` // at a beginning, and with the plan
	Schema []byte          `json:",omitempty"` // at a beginning

	Table  string         `json:",omitempty"` // as loadedTable.name
	Spill  *extsort.Spill `json:",omitempty"`
	Pieces []string       `json:",omitempty"` // all of whose rows are in this spill and earlier ones

	Tasks []*buildTask `json:",omitzero"`
	Built *builtRun    `json:",omitempty"`

	end int64 // in the file
}

// worklog is the steps of a load. Neither it nor the spills wait for the disk: both have checksums, and a load goes on
// from the first step that a power cut has damaged.
type worklog struct {
	mu   sync.Mutex
	file *os.File
}

// openWorklog keeps only the steps that it is given, which are the file's first.
func openWorklog(path string, steps []step) (*worklog, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	var end int64
	if len(steps) > 0 {
		end = steps[len(steps)-1].end
	}
	return &worklog{file: file}, file.Truncate(end)
}

func (w *worklog) add(s step) error {
	text, _ := json.Marshal(s) // cannot fail
	w.mu.Lock()
	defer w.mu.Unlock()
	_, err := w.file.Write(folder.AppendSection(nil, text))
	return err
}

func (w *worklog) close() {
	if w != nil {
		w.file.Close()
	}
}

// Unfinished is a load that was interrupted.
type Unfinished struct {
	Origin folder.Origin
	// Read says that it has all its rows, so it needs only Target.Finish. Otherwise it needs Target.Continue.
	Read bool

	steps []step
}

// Unfinished returns the folder's interrupted load. That is zero if there is none.
func (target Target) Unfinished() (u Unfinished) {
	content, _ := os.ReadFile(filepath.Join(target.Dir.Path, loadFolder, worklogFile)) // what cannot be read is done again
	var schema []byte
	for rest := bytes.NewReader(content); ; {
		var next step
		text, err := folder.ReadSection(rest)
		if err != nil || json.Unmarshal(text, &next) != nil {
			break
		}
		if next.Schema != nil {
			schema = next.Schema
		}
		if next.Origin != nil {
			u.Origin, _ = folder.DecodeOrigin(next.Origin) // it is JSON
		}
		next.end = int64(len(content) - rest.Len())
		u.steps, u.Read = append(u.steps, next), u.Read || next.Tasks != nil
	}
	var err error
	if u.Origin.Epoch.Schema, err = row.ParseSchema(schema); err != nil {
		return Unfinished{}
	}
	return u
}

// Continue starts a load of one version, in a folder that is new or has an unfinished load of the same history. It keeps the rows
// of the tables that are still the same. If there are any, the copy is a draft, with the earlier load's horizon.
func (target Target) Continue(origin folder.Origin, version uint64) (_ *Loader, err error) {
	origin.Loaded = version
	l, earlier := target.newLoader(origin), target.Unfinished()
	steps := earlier.steps
	if plan := slices.IndexFunc(steps, func(s step) bool { return s.Tasks != nil }); plan >= 0 {
		steps = steps[:plan]
	}
	steps = steps[:adoptSpills(steps, l.tables)]
	if slices.ContainsFunc(l.tables, func(t *loadedTable) bool { return len(t.pieces) > 0 || t.Pairs() > 0 }) {
		l.origin.Draft = true
	}
	if len(steps) > 0 {
		l.origin.Horizon = min(origin.Horizon, earlier.Origin.Horizon)
	}
	if l.log, err = openWorklog(l.path(worklogFile), steps); err == nil {
		err = l.log.add(step{Origin: l.origin.Encode(), Schema: origin.Epoch.Schema.Text()})
	}
	if err != nil {
		l.Abort()
		return nil, fmt.Errorf("start a copy in %s: %w", target.Dir.Path, err)
	}
	return l, nil
}

// Finish returns the loader of an unfinished load that has all its rows, for a Commit. A failure wipes the folder.
func (target Target) Finish(u Unfinished) (_ *Loader, err error) {
	l, runs := target.newLoader(u.Origin), folder.Manifest{}
	for _, step := range u.steps {
		if step.Tasks != nil {
			l.tasks = step.Tasks
		} else if step.Built != nil {
			l.tasks[step.Built.Task].built = step.Built
			runs.Runs = append(runs.Runs, folder.Run{RunHeader: folder.RunHeader{ID: step.Built.ID}})
		}
	}
	target.Dir.RemoveStrays(runs)
	var needed []*loadedTable
	for _, task := range l.tasks {
		if task.built == nil {
			needed = append(needed, l.tables[task.Table])
		}
	}
	if err = extsort.ErrDamaged; adoptSpills(u.steps, needed) == len(u.steps) {
		l.log, err = openWorklog(l.path(worklogFile), u.steps)
	}
	if err != nil {
		l.Abort()
		return nil, fmt.Errorf("go on with the copy in %s: %w", target.Dir.Path, err)
	}
	return l, nil
}

// adoptSpills gives some tables their spills, as far as the first that is damaged. It returns the number of steps before that.
func adoptSpills(steps []step, tables []*loadedTable) int {
	named := map[string]*loadedTable{}
	for _, t := range tables {
		named[t.name] = t
	}
	for i, step := range steps {
		if t := named[step.Table]; t != nil {
			if t.Adopt(*step.Spill) != nil {
				return i
			}
			for _, piece := range step.Pieces {
				t.pieces[piece] = true
			}
		}
	}
	return len(steps)
}
