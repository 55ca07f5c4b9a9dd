package folder

import (
	"bytes"
	"encoding/json"
	"errors"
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
	// Forked names the copy of another epoch that the draft was made of, if any; see store.Store.Fork.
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

// Encode returns all but the schema.
func (o Origin) Encode() []byte {
	text, _ := json.Marshal(originJSON{o.Database, o.Epoch.ID, o.Loaded, o.History, o.Horizon, o.Draft, o.Forked}) // cannot fail
	return text
}

// DecodeOrigin is the inverse of Encode.
func DecodeOrigin(text []byte) (Origin, error) {
	var o originJSON
	if err := json.Unmarshal(text, &o); err != nil {
		return Origin{}, run.Damaged("origin: %v", err)
	}
	return Origin{o.Database, row.Epoch{ID: o.Epoch}, o.Loaded, o.History, o.Horizon, o.Draft, o.Forked}, nil
}

// Origin reads the origin, without its schema. An empty folder gives os.ErrNotExist.
func (d Dir) Origin() (Origin, error) {
	text, err := readSealed(filepath.Join(d.Path, originFile))
	if err != nil {
		return Origin{}, err
	}
	return DecodeOrigin(text)
}

// Remains returns the origin and the schema of a copy that cannot be opened, because it is of another format, or has a
// damaged run. It is zero if those cannot be read either.
func (d Dir) Remains() Origin {
	origin, err := d.Origin()
	if err != nil {
		return Origin{}
	}
	content, _ := readSealed(filepath.Join(d.Path, manifestFile)) // there is then no head
	_, content, _ = bytes.Cut(content, []byte("\n"))
	m, _, err := decodeHead(content, nil)
	if err != nil {
		return Origin{}
	}
	origin.Epoch.Schema = m.Schema
	return origin
}

// Disown makes the folder count as empty, and leaves its runs.
func (d Dir) Disown() error {
	err := os.Remove(filepath.Join(d.Path, originFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil || !d.Durable {
		return err
	}
	return syncPath(d.Path)
}
