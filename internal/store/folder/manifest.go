package folder

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/run"
)

// The manifest is the copy at one whole version: its schema, its runs, and which of their rows are dead. It is replaced
// all at once, after the runs that it names are on the disk. The log is the copy's only write-ahead log.
const (
	manifestFile  = "manifest"
	manifestMagic = "levada copy 11\n"
	// A manifest that begins so has no line, and is otherwise the same.
	withoutLine = "levada copy 10\n"
)

// Manifest is a decoded one.
type Manifest struct {
	Version uint64
	Time    int64  // of the commit at version, in microseconds since 1970; 0 for the version of a Load
	Line    string // in which that commit came, as in row.Transaction; empty for the version of a Load
	Schema  *row.Schema
	Runs    []Run
}

// Run is what a manifest knows of a run.
type Run struct {
	RunHeader
	Revision              *row.Table // whose cells and indexes it has
	older, Latest, Pruned []byte     // as their lengths say
}

// RunHeader is the part of a Run that has a fixed size.
type RunHeader struct {
	ID     RunID
	Table  uint32
	Seal   run.Seal
	Older  uint32 // the length of the table's text, if the run was written for another revision of it
	Marks  uint64 // the length of the latest death marks; see Saved
	Filed  FiledMarks
	Prunes uint32 // their length
	Dead   int64  // as run.Run.DeadCells
}

// Append encodes the manifest.
func (m Manifest) Append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, manifestMagic...), m.Version)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(m.Time))
	text := m.Schema.Text()
	dst = append(binary.LittleEndian.AppendUint32(dst, uint32(len(text))), text...)
	dst = append(append(dst, m.Line...), '\n')
	for _, r := range m.Runs {
		r.Older, r.Marks, r.Prunes = uint32(len(r.older)), uint64(len(r.Latest)), uint32(len(r.Pruned))
		dst, _ = binary.Append(dst, binary.LittleEndian, r.RunHeader) // fails only for a type of no fixed size
		dst = append(append(append(dst, r.Latest...), r.older...), r.Pruned...)
	}
	return dst
}

// decodeHead takes what follows the magic, which begins alike in every released format, and returns the rest.
func decodeHead(b []byte, schema *row.Schema) (m Manifest, rest []byte, err error) {
	const head = 8 + 8 + 4
	if len(b) < head || int64(binary.LittleEndian.Uint32(b[16:])) > int64(len(b)-head) {
		return Manifest{}, nil, run.Damaged("its manifest is malformed")
	}
	end := head + int(binary.LittleEndian.Uint32(b[16:]))
	m = (Manifest{Version: binary.LittleEndian.Uint64(b), Time: int64(binary.LittleEndian.Uint64(b[8:])), Schema: schema})
	if schema == nil {
		if m.Schema, err = row.ParseSchema(b[head:end]); err != nil {
			return Manifest{}, nil, run.Damaged("its manifest: %v", err)
		}
	}
	return m, b[end:], nil
}

// DecodeManifest parses the schema too, unless it is given.
func DecodeManifest(b []byte, schema *row.Schema) (m Manifest, err error) {
	hasLine := bytes.HasPrefix(b, []byte(manifestMagic))
	if !hasLine && !bytes.HasPrefix(b, []byte(withoutLine)) {
		return Manifest{}, run.Damaged("its manifest is not of this release's format")
	}
	if m, b, err = decodeHead(b[len(manifestMagic):], schema); err != nil {
		return Manifest{}, err
	}
	if hasLine {
		line, rest, ok := bytes.Cut(b, []byte("\n"))
		if m.Line, b = string(line), rest; !ok {
			return Manifest{}, run.Damaged("its manifest is malformed")
		}
	}
	for len(b) > 0 {
		var h RunHeader
		n, err := binary.Decode(b, binary.LittleEndian, &h)
		if err != nil || int(h.Table) >= len(m.Schema.Tables) || h.Seal.Size < 0 || h.Marks > uint64(len(b)-n) ||
			uint64(h.Older)+uint64(h.Prunes) > uint64(len(b)-n)-h.Marks {
			return Manifest{}, run.Damaged("its manifest is malformed")
		}
		rest := bytes.NewBuffer(b[n:])
		r := Run{RunHeader: h, Revision: m.Schema.Tables[h.Table], Latest: rest.Next(int(h.Marks))}
		r.older, r.Pruned = rest.Next(int(h.Older)), rest.Next(int(h.Prunes))
		if h.Older > 0 {
			if r.Revision, err = row.ParseTable(r.older); err != nil || m.Schema.Heir(r.Revision) == nil {
				return Manifest{}, run.Damaged("its manifest is malformed")
			}
		}
		m.Runs, b = append(m.Runs, r), rest.Bytes()
	}
	return m, nil
}

// Name adds a run as it was at a tick.
func (m *Manifest) Name(id RunID, r *run.Run, saved Saved, tick uint64) {
	t := m.Schema.Heir(r.Table)
	named := Run{
		RunHeader: RunHeader{ID: id, Table: t.ID, Seal: r.Seal, Filed: saved.filed, Dead: saved.Dead},
		Latest:    saved.latest, Pruned: r.Prunes.Append(nil, tick),
	}
	if r.Table != t && !t.From(r.Table).Idle {
		named.older, _ = json.Marshal(r.Table) // cannot fail
	}
	m.Runs = append(m.Runs, named)
}

func (d Dir) writeManifest(m Manifest) error {
	if d.Durable { // the runs' names must reach the disk first
		if err := syncPath(d.Path); err != nil {
			return err
		}
	}
	return writeSealed(filepath.Join(d.Path, manifestFile), m.Append(nil), d.Durable)
}

// WholeManifest returns the manifest with all the death marks in it, so that the runs are all that it needs.
func (d Dir) WholeManifest() (m Manifest, err error) {
	m, err = d.Manifest(nil)
	for i := 0; i < len(m.Runs) && err == nil; i++ {
		m.Runs[i].Latest, err = m.Runs[i].allMarks(d.Path)
		m.Runs[i].Filed = FiledMarks{}
	}
	return m, err
}

// Manifest reads the manifest. If its schema is like the given one, which may be nil, it gets the very tables of that.
func (d Dir) Manifest(like *row.Schema) (Manifest, error) {
	content, err := readSealed(filepath.Join(d.Path, manifestFile))
	if errors.Is(err, os.ErrNotExist) {
		return Manifest{}, run.Damaged("its manifest is missing")
	} else if err != nil {
		return Manifest{}, err
	}
	m, err := DecodeManifest(content, nil)
	if err == nil && like != nil && bytes.Equal(like.Text(), m.Schema.Text()) {
		return DecodeManifest(content, like)
	}
	return m, err
}

// OpenRun opens a run of the manifest, with its dead rows. Of a large one it reads only the end.
func (d Dir) OpenRun(named Run) (*run.Run, Saved, error) {
	r, err := run.Open(named.ID.Path(d.Path), named.Revision, named.Seal, d.Pager)
	if err != nil {
		return nil, Saved{}, err
	}
	r.DeadCells.Store(named.Dead)
	marks, err := named.allMarks(d.Path)
	if err == nil {
		err = r.SetMarks(marks, named.Pruned)
	}
	if err != nil {
		r.Close()
		return nil, Saved{}, err
	}
	return r, Saved{filed: named.Filed, latest: bytes.Clone(named.Latest)}, nil
}
