package store

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/cores"
)

// The manifest is the copy at one whole version: its schema, its runs, and which of their rows are dead. It is replaced
// all at once, after the runs that it names are on the disk. The log is the copy's only write-ahead log.
const (
	manifestFile  = "manifest"
	manifestMagic = "levada copy 11\n"
	runSuffix     = ".run"
)

func (id runID) path(dir string) string {
	return filepath.Join(dir, fmt.Sprintf("%016x%s", uint64(id), runSuffix))
}

type manifest struct {
	version uint64
	time    int64  // of the commit at version, in microseconds since 1970; 0 for the version of a Load
	line    string // in which that commit came, as in row.Transaction; empty for the version of a Load
	schema  *row.Schema
	runs    []manifestRun
}

type manifestRun struct {
	runHeader
	table                *row.Table // whose cells and indexes it has
	older, marks, prunes []byte     // as their lengths say
}

type runHeader struct {
	ID     runID
	Table  uint32
	Seal   run.Seal
	Older  uint32 // the length of the table's text, if the run was written for another revision of it
	Marks  uint64 // the length of the latest death marks; see savedMarks
	Filed  filedMarks
	Prunes uint32 // their length
	Dead   int64  // as run.Run.DeadCells
}

// appendManifest takes a manifest that lacks its runs.
func appendManifest(dst []byte, m manifest, runs []*runFile, tick uint64) []byte {
	for _, r := range runs {
		t := m.schema.Heir(r.Table)
		header := runHeader{ID: r.id, Table: t.ID, Seal: r.Seal, Filed: r.marks.filed, Dead: r.deadAtCut}
		named := manifestRun{runHeader: header, marks: r.marks.latest, prunes: r.Prunes.Append(nil, tick)}
		if outdated(t)(r.Run) {
			named.older, _ = json.Marshal(r.Table) // cannot fail
		}
		m.runs = append(m.runs, named)
	}
	return m.append(dst)
}

func (m manifest) append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, manifestMagic...), m.version)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(m.time))
	text := m.schema.Text()
	dst = append(binary.LittleEndian.AppendUint32(dst, uint32(len(text))), text...)
	dst = append(append(dst, m.line...), '\n')
	for _, r := range m.runs {
		r.Older, r.Marks, r.Prunes = uint32(len(r.older)), uint64(len(r.marks)), uint32(len(r.prunes))
		dst, _ = binary.Append(dst, binary.LittleEndian, r.runHeader) // fails only for a type of no fixed size
		dst = append(append(append(dst, r.marks...), r.older...), r.prunes...)
	}
	return dst
}

// decodeHead takes what follows the magic, which begins alike in every released format, and returns the rest.
func decodeHead(b []byte, schema *row.Schema) (m manifest, rest []byte, err error) {
	const head = 8 + 8 + 4
	if len(b) < head || int64(binary.LittleEndian.Uint32(b[16:])) > int64(len(b)-head) {
		return manifest{}, nil, damaged("its manifest is malformed")
	}
	end := head + int(binary.LittleEndian.Uint32(b[16:]))
	m = (manifest{version: binary.LittleEndian.Uint64(b), time: int64(binary.LittleEndian.Uint64(b[8:])), schema: schema})
	if schema == nil {
		if m.schema, err = row.ParseSchema(b[head:end]); err != nil {
			return manifest{}, nil, damaged("its manifest: %v", err)
		}
	}
	return m, b[end:], nil
}

// decodeManifest parses the schema too, unless it is given.
func decodeManifest(b []byte, schema *row.Schema) (m manifest, err error) {
	b, ok := bytes.CutPrefix(b, []byte(manifestMagic))
	if !ok {
		return manifest{}, damaged("its manifest is not of this release's format")
	}
	if m, b, err = decodeHead(b, schema); err != nil {
		return manifest{}, err
	}
	line, b, ok := bytes.Cut(b, []byte("\n"))
	if m.line = string(line); !ok {
		return manifest{}, damaged("its manifest is malformed")
	}
	for len(b) > 0 {
		var h runHeader
		n, err := binary.Decode(b, binary.LittleEndian, &h)
		if err != nil || int(h.Table) >= len(m.schema.Tables) || h.Seal.Size < 0 || h.Marks > uint64(len(b)-n) ||
			uint64(h.Older)+uint64(h.Prunes) > uint64(len(b)-n)-h.Marks {
			return manifest{}, damaged("its manifest is malformed")
		}
		rest := bytes.NewBuffer(b[n:])
		r := manifestRun{runHeader: h, table: m.schema.Tables[h.Table], marks: rest.Next(int(h.Marks))}
		r.older, r.prunes = rest.Next(int(h.Older)), rest.Next(int(h.Prunes))
		if h.Older > 0 {
			if r.table, err = row.ParseTable(r.older); err != nil || m.schema.Heir(r.table) == nil {
				return manifest{}, damaged("its manifest is malformed")
			}
		}
		m.runs, b = append(m.runs, r), rest.Bytes()
	}
	return m, nil
}

func writeManifest(dir string, content []byte, durable bool) error {
	if durable { // the runs' names must reach the disk first
		if err := syncPath(dir); err != nil {
			return err
		}
	}
	return writeSealed(filepath.Join(dir, manifestFile), content, durable)
}

// readManifest returns the manifest with all the death marks in it, so that the runs are all that it needs.
func readManifest(dir string) (content []byte, m manifest, err error) {
	_, m, err = readStoredManifest(dir)
	for i := 0; i < len(m.runs) && err == nil; i++ {
		m.runs[i].marks, err = m.runs[i].allMarks(dir)
		m.runs[i].Filed = filedMarks{}
	}
	if err != nil {
		return nil, m, err
	}
	return m.append(nil), m, nil
}

func readStoredManifest(dir string) (content []byte, m manifest, err error) {
	content, err = readSealed(filepath.Join(dir, manifestFile))
	if errors.Is(err, os.ErrNotExist) {
		err = damaged("its manifest is missing")
	}
	if err == nil {
		m, err = decodeManifest(content, nil)
	}
	return content, m, err
}

// openEngine starts the copy in a folder. Of a large run it reads only the end.
func openEngine(dir string, origin Origin, tune tuning, wanted *atomic.Pointer[indexRequest]) (*engine, error) {
	content, m, err := readStoredManifest(dir)
	if given := origin.Epoch.Schema; err == nil && given != nil && bytes.Equal(given.Text(), m.schema.Text()) {
		m, err = decodeManifest(content, given) // so that the caller's tables are the copy's
	}
	if err != nil {
		return nil, err
	}
	runs := make([]*runFile, len(m.runs))
	var group errgroup.Group
	group.SetLimit(cores.Most())
	for i, named := range m.runs {
		group.Go(func() error {
			r, err := run.Open(named.ID.path(dir), named.table, named.Seal, tune.pager)
			if err != nil {
				return err
			}
			runs[i] = newRunFile(named.ID, r)
			runs[i].marks = savedMarks{named.Filed, bytes.Clone(named.marks)}
			r.DeadCells.Store(named.Dead)
			marks, err := named.allMarks(dir)
			if err != nil {
				return err
			}
			return r.SetMarks(marks, named.prunes)
		})
	}
	e := &engine{tuning: tune, folder: newFolder(dir, origin, tune, m)}
	if err = group.Wait(); err == nil {
		removeStrays(dir, m)
		e.time.Store(m.time)
		e.line.Store(&m.line)
		err = e.start(m.version, m.schema, runs, wanted)
	}
	if err != nil {
		closeRuns(runs)
		return nil, err
	}
	return e, nil
}

func closeRuns(runs []*runFile) {
	for _, r := range runs {
		if r != nil {
			r.Close()
		}
	}
}

// removeStrays deletes the runs that were written after the manifest, or retired before it, with the files beside them.
func removeStrays(dir string, m manifest) {
	named := map[runID]bool{}
	for _, r := range m.runs {
		named[r.ID] = true
	}
	removeSides(dir, func(id runID, _ uint64) bool { return !named[id] })
	entries, _ := os.ReadDir(dir) // strays only take room
	for _, entry := range entries {
		var id runID
		if kind := filepath.Ext(entry.Name()); kind == runSuffix || kind == marksSuffix {
			if _, err := fmt.Sscanf(entry.Name(), "%x", &id); err != nil || !named[id] {
				_ = os.Remove(filepath.Join(dir, entry.Name()))
			}
		}
	}
}
