package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/run"
)

// Origin says whose rows a copy holds.
type Origin struct {
	Database string    // opaque to the store
	Epoch    row.Epoch // its schema is in the manifest, since it changes with the version
	// Loaded is the version of the snapshot that the rows were first copied from. A row that has not changed since claims
	// that version, however old it is.
	Loaded  uint64
	History uint64 // of Postgres at that snapshot; opaque to the store
	Horizon uint64 // likewise: the first transaction whose work the load may have missed
	// Draft says that the load's pieces were read at different times. Until its first commit the copy is then of no version.
	Draft bool
	// Forked names the copy of another epoch that the draft was made of, if any; see Store.Fork.
	Forked string
}

// The origin's file is written last and removed first, so a folder without it is empty whatever else it holds.
const originFile = "origin"

type originJSON struct {
	Database string `json:"database"`
	Epoch    string `json:"epoch"`
	Loaded   uint64 `json:"loaded"`
	History  uint64 `json:"history"`
	Horizon  uint64 `json:"horizon,omitempty"`
	Draft    bool   `json:"draft,omitempty"`
	Forked   string `json:"forked,omitempty"`
}

func (o Origin) encode() []byte {
	text, _ := json.Marshal(originJSON{o.Database, o.Epoch.ID, o.Loaded, o.History, o.Horizon, o.Draft, o.Forked}) // cannot fail
	return text
}

func decodeOrigin(text []byte) (Origin, error) {
	var o originJSON
	if err := json.Unmarshal(text, &o); err != nil {
		return Origin{}, damaged("origin: %v", err)
	}
	return Origin{o.Database, row.Epoch{ID: o.Epoch}, o.Loaded, o.History, o.Horizon, o.Draft, o.Forked}, nil
}

func readOrigin(dir string) (Origin, error) {
	text, err := readSealed(filepath.Join(dir, originFile))
	if err != nil {
		return Origin{}, err
	}
	return decodeOrigin(text)
}

// Remains returns the origin and the schema of a copy that cannot be opened, because it is unfinished, of another format, or
// has a damaged run. It is zero if those cannot be read either.
func (s *Store) Remains() Origin {
	origin, err := readOrigin(s.dir)
	if err != nil {
		return s.Unfinished().Origin
	}
	content, _ := readSealed(filepath.Join(s.dir, manifestFile)) // there is then no head
	_, content, _ = bytes.Cut(content, []byte("\n"))
	m, _, err := decodeHead(content, nil)
	if err != nil {
		return Origin{}
	}
	origin.Epoch.Schema = m.schema
	return origin
}

func removeOrigin(dir string, durable bool) error {
	err := os.Remove(filepath.Join(dir, originFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil || !durable {
		return err
	}
	return syncPath(dir)
}

// Fork makes the copy a draft of another origin, as of an earlier version. Its rows keep their own, which may be later.
// A failure may leave the store Empty.
func (s *Store) Fork(origin Origin, version uint64) error {
	if err := s.Sync(); err != nil {
		return err
	}
	s.set(Origin{}, nil, nil)
	_, m, err := readManifest(s.dir)
	if err = cmp.Or(removeOrigin(s.dir, s.durable), err); err != nil {
		return err
	}
	m.version, m.time, m.line = version, 0, ""
	origin.Epoch.Schema, origin.Loaded, origin.Draft = m.schema, version, true
	return s.adopt(origin, m.append(nil))
}

// writeSealed replaces a file, all or nothing, by content and its checksum.
func writeSealed(path string, content []byte, durable bool) error {
	next := path + ".next"
	sealed := binary.LittleEndian.AppendUint32(content, run.Checksum(0, content))
	if err := os.WriteFile(next, sealed, 0o600); err != nil {
		return err
	}
	if !durable {
		return os.Rename(next, path)
	}
	if err := syncPath(next); err != nil {
		return err
	}
	if err := os.Rename(next, path); err != nil {
		return err
	}
	return syncPath(filepath.Dir(path))
}

func readSealed(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return unseal(content, path)
}

func unseal(content []byte, name string) ([]byte, error) {
	end := len(content) - crc32.Size
	if end < 0 || run.Checksum(0, content[:end]) != binary.LittleEndian.Uint32(content[end:]) {
		return nil, damaged("%s fails its checksum", name)
	}
	return content[:end], nil
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
