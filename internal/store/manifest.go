package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/run"
)

// The manifest is the copy at one whole version: which runs it has, and which of their rows are dead. It is replaced
// all at once, after the runs that it names are on the disk. The log is the copy's only write-ahead log.
const (
	manifestFile  = "manifest"
	manifestMagic = "levada copy 2\n"
	runSuffix     = ".run"
)

func (id runID) path(dir string) string {
	return filepath.Join(dir, fmt.Sprintf("%016x%s", uint64(id), runSuffix))
}

type manifest struct {
	version uint64
	runs    []manifestRun
}

type manifestRun struct {
	runHeader
	marks []byte
}

type runHeader struct {
	ID    runID
	Table uint32
	Seal  run.Seal
	Marks uint64 // their length
}

func appendManifest(dst []byte, version uint64, runs []*runFile, tick uint64) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, manifestMagic...), version)
	for _, r := range runs {
		header := runHeader{ID: r.id, Table: r.Table.ID, Seal: r.Seal}
		dst, _ = binary.Append(dst, binary.LittleEndian, header) // fails only for a type of no fixed size
		start := len(dst)
		dst = r.AppendMarks(dst, tick)
		binary.LittleEndian.PutUint64(dst[start-8:], uint64(len(dst)-start))
	}
	return dst
}

func decodeManifest(b []byte, schema *row.Schema) (manifest, error) {
	b, ok := bytes.CutPrefix(b, []byte(manifestMagic))
	if !ok || len(b) < 8 {
		return manifest{}, damaged("its manifest is not of this release's format")
	}
	m := manifest{version: binary.LittleEndian.Uint64(b)}
	for b = b[8:]; len(b) > 0; {
		var h runHeader
		n, err := binary.Decode(b, binary.LittleEndian, &h)
		if err != nil || int(h.Table) >= len(schema.Tables) || h.Seal.Size < 0 || h.Marks > uint64(len(b)-n) {
			return manifest{}, damaged("its manifest is malformed")
		}
		m.runs, b = append(m.runs, manifestRun{h, b[n:][:h.Marks]}), b[n:][h.Marks:]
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

func readManifest(dir string, schema *row.Schema) (content []byte, m manifest, err error) {
	content, err = readSealed(filepath.Join(dir, manifestFile))
	if errors.Is(err, os.ErrNotExist) {
		err = damaged("its manifest is missing")
	}
	if err == nil {
		m, err = decodeManifest(content, schema)
	}
	return content, m, err
}

// openEngine checks every byte of the copy in a folder, and starts it.
func openEngine(dir string, origin Origin, tune tuning) (*engine, error) {
	schema := origin.Epoch.Schema
	_, m, err := readManifest(dir, schema)
	if err != nil {
		return nil, err
	}
	runs := make([]*runFile, len(m.runs))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, named := range m.runs {
		group.Go(func() error {
			r, err := run.Open(named.ID.path(dir), schema.Tables[named.Table], named.Seal)
			if err != nil {
				return err
			}
			runs[i] = newRunFile(named.ID, r)
			return r.SetMarks(named.marks)
		})
	}
	e := &engine{tuning: tune, dir: dir, origin: origin, schema: schema}
	if err = group.Wait(); err == nil {
		removeStrays(dir, m)
		err = e.start(m.version, runs)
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

// removeStrays deletes the runs that were written after the manifest, or retired before it.
func removeStrays(dir string, m manifest) {
	entries, _ := os.ReadDir(dir) // strays only take room
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		named := slices.ContainsFunc(m.runs, func(r manifestRun) bool { return r.ID.path(dir) == path })
		if !named && strings.HasSuffix(path, runSuffix) {
			_ = os.Remove(path)
		}
	}
}
