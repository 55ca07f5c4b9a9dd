package store

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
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
	manifestMagic = "levada copy 9\n"
	runSuffix     = ".run"
)

func (id runID) path(dir string) string {
	return filepath.Join(dir, fmt.Sprintf("%016x%s", uint64(id), runSuffix))
}

type manifest struct {
	version uint64
	time    int64 // of the commit at version, in microseconds since 1970; 0 for the version of a Load
	schema  *row.Schema
	runs    []manifestRun
}

type manifestRun struct {
	runHeader
	table *row.Table // whose cells and indexes it has
	marks []byte
}

type runHeader struct {
	ID    runID
	Table uint32
	Seal  run.Seal
	Older uint32 // the length of the table's text, if the run was written for another revision of it
	Marks uint64 // their length
}

func appendManifest(dst []byte, version uint64, time int64, schema *row.Schema, runs []*runFile, tick uint64) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, manifestMagic...), version)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(time))
	text := schema.Text()
	dst = append(binary.LittleEndian.AppendUint32(dst, uint32(len(text))), text...)
	for _, r := range runs {
		t, older := schema.Heir(r.Table), []byte(nil)
		if outdated(t)(r.Run) {
			older, _ = json.Marshal(r.Table) // cannot fail
		}
		header := runHeader{ID: r.id, Table: t.ID, Seal: r.Seal, Older: uint32(len(older))}
		dst, _ = binary.Append(dst, binary.LittleEndian, header) // fails only for a type of no fixed size
		start := len(dst)
		dst = r.AppendMarks(dst, tick)
		binary.LittleEndian.PutUint64(dst[start-8:], uint64(len(dst)-start))
		dst = append(dst, older...)
	}
	return dst
}

// decodeManifest parses the schema too, unless it is given.
func decodeManifest(b []byte, schema *row.Schema) (m manifest, err error) {
	const head = 8 + 8 + 4
	b, ok := bytes.CutPrefix(b, []byte(manifestMagic))
	if !ok || len(b) < head || int64(binary.LittleEndian.Uint32(b[16:])) > int64(len(b)-head) {
		return manifest{}, damaged("its manifest is not of this release's format")
	}
	end := head + int(binary.LittleEndian.Uint32(b[16:]))
	m = (manifest{version: binary.LittleEndian.Uint64(b), time: int64(binary.LittleEndian.Uint64(b[8:])), schema: schema})
	if schema == nil {
		if m.schema, err = row.ParseSchema(b[head:end]); err != nil {
			return manifest{}, damaged("its manifest: %v", err)
		}
	}
	for b = b[end:]; len(b) > 0; {
		var h runHeader
		n, err := binary.Decode(b, binary.LittleEndian, &h)
		if err != nil || int(h.Table) >= len(m.schema.Tables) || h.Seal.Size < 0 || h.Marks > uint64(len(b)-n) ||
			uint64(h.Older) > uint64(len(b)-n)-h.Marks {
			return manifest{}, damaged("its manifest is malformed")
		}
		r := manifestRun{h, m.schema.Tables[h.Table], b[n:][:h.Marks]}
		b = b[n:][h.Marks:]
		if h.Older > 0 {
			if r.table, err = row.ParseTable(b[:h.Older]); err != nil || m.schema.Heir(r.table) == nil {
				return manifest{}, damaged("its manifest is malformed")
			}
		}
		m.runs, b = append(m.runs, r), b[h.Older:]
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

func readManifest(dir string) (content []byte, m manifest, err error) {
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
	content, m, err := readManifest(dir)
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
			return r.SetMarks(named.marks)
		})
	}
	e := &engine{tuning: tune, folder: newFolder(dir, origin, tune, m)}
	if err = group.Wait(); err == nil {
		removeStrays(dir, m)
		e.time.Store(m.time)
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

// removeStrays deletes the runs that were written after the manifest, or retired before it, and their side files.
func removeStrays(dir string, m manifest) {
	removeSides(dir, func(id runID, _ uint64) bool {
		return !slices.ContainsFunc(m.runs, func(r manifestRun) bool { return r.ID == id })
	})
	entries, _ := os.ReadDir(dir) // strays only take room
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		named := slices.ContainsFunc(m.runs, func(r manifestRun) bool { return r.ID.path(dir) == path })
		if !named && strings.HasSuffix(path, runSuffix) {
			_ = os.Remove(path)
		}
	}
}
