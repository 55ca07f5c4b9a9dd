package follow

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"slices"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store"
	"github.com/levada-sync/levada/internal/sys/checked"
)

// lastSchema remembers the rules and columns of the folder's latest copy, which only the folders know after a restore of
// Postgres. Its file outlives the copy. It belongs to the follower's goroutine.
type lastSchema struct {
	path   string
	logger *slog.Logger
	origin store.Origin // zero if the folder has had no schema; only its database and epoch count
}

type lastSchemaJSON struct {
	Database string          `json:"database"`
	Epoch    string          `json:"epoch"`
	Schema   json.RawMessage `json:"schema"`
}

// openLastSchema prefers whatever is left of a copy to the file, which may have missed a migration.
func openLastSchema(path string, copy *store.Store, logger *slog.Logger) *lastSchema {
	l := &lastSchema{path: path, logger: logger}
	var kept lastSchemaJSON
	_ = json.Unmarshal(checked.ReadFile(path), &kept) // a new folder has none
	if schema, err := row.ParseSchema(kept.Schema); err == nil {
		l.origin = store.Origin{Database: kept.Database, Epoch: row.Epoch{ID: kept.Epoch, Schema: schema}}
	}
	origin := copy.Origin()
	if origin.Epoch.Schema == nil {
		origin = copy.Remains()
	}
	l.note(origin)
	return l
}

// note ignores an origin that has no schema. A failure stops nothing, since only replacing the copy may free a full disk.
func (l *lastSchema) note(origin store.Origin) {
	if origin.Epoch.Schema == nil {
		return
	}
	l.origin = origin
	text, _ := json.Marshal(lastSchemaJSON{origin.Database, origin.Epoch.ID, origin.Epoch.Schema.Text()}) // cannot fail
	if bytes.Equal(text, checked.ReadFile(l.path)) {
		return
	}
	if err := checked.WriteDurably(l.path, text); err != nil {
		l.logger.Warn("cannot note the tables and rules beside the copy", "error", err)
	}
}

// misleadsAbout reports whether a later schema has another configuration, or has lost a column. Other migrations need not
// wait for the disk, since a column that is not remembered only stays hidden. A schema must have been noted.
func (l *lastSchema) misleadsAbout(later *row.Schema) bool {
	noted := l.origin.Epoch.Schema
	return !bytes.Equal(noted.Stored, later.Stored) || slices.ContainsFunc(noted.Tables, func(t *row.Table) bool {
		if later.Has(t) || t.Name == "" {
			return false
		}
		heir := later.Heir(t)
		return heir == nil || slices.ContainsFunc(t.Columns, func(c row.Column) bool { return heir.Column(c.Name) < 0 })
	})
}

// had returns the copy's origin, or else the last one's, if that was of this database. Check vouches only for a copy, so a
// folder without one may have been pointed at any database.
func (f *Follower) had(database string) store.Origin {
	if origin := f.copy.Origin(); origin.Epoch.Schema != nil || f.last.origin.Database != database {
		return origin
	}
	return f.last.origin
}
