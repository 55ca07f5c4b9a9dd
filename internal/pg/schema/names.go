package schema

import (
	"maps"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// FirstNamesVersion is the earliest pg.InstallVersion whose notes have Names.
const FirstNamesVersion = 39

// RenumberSQL notes each table that has no note since an upgrade or a restore, so that its next rename can be followed.
const RenumberSQL = `select levada.renote(name, '{}', false) from levada.synced
	where note->'wanted' <> 'null' and note->'names'->'place' is distinct from (select levada.catalog_name()) order by name`

// Names is the part of a note that says what has become of the names which devices may know. sql/52-names.sql describes the fields.
type Names struct {
	Former [][2]string       `json:"former,omitempty"`
	Reused map[string]uint64 `json:"reused,omitempty"`
	Tables []string          `json:"tables,omitempty"`
	Ceded  map[string]uint64 `json:"ceded,omitempty"`
	Taken  map[string]uint64 `json:"taken,omitempty"`
}

// addTo tells a table and its columns of their former names.
func (n *Names) addTo(t *row.Table) {
	for _, pair := range n.Former {
		if column := t.Column(pair[1]); column >= 0 {
			t.Columns[column].Formerly = append(t.Columns[column].Formerly, pair[0])
		}
	}
	t.Formerly, t.Reused, t.Ceded = n.Tables, n.Reused, n.Ceded
	if len(n.Taken) > 0 {
		t.Ceded = maps.Clone(n.Taken)
		maps.Copy(t.Ceded, n.Ceded) // a table can cede a name only after it has taken it
	}
}

// withFormer has whatever uses a column's former name wait for that column, while it is away for the moment.
func (n *Names) withFormer(lacks map[string]row.Absence) map[string]row.Absence {
	all := maps.Clone(lacks)
	for _, pair := range n.Former {
		if _, reused := n.Reused[pair[0]]; lacks[pair[1]].Passing && !reused {
			all[pair[0]] = lacks[pair[1]]
		}
	}
	return all
}

// explainFormerNames has whatever uses a table's former name wait for that table, while it is away for the moment.
func (s *State) explainFormerNames(lacks map[string]row.Absence) {
	for _, e := range s.Entries {
		for _, name := range e.Note.Names.Tables {
			if other := s.Entries[name]; e.Served == nil && e.Absence.Passing && (other == nil || other.Note.Wanted == nil) {
				lacks[name] = row.Absence{Reason: "it was renamed, and is not served under its new name yet", Passing: true}
			}
		}
	}
}

// lackPosition reports whether the table needs another note, to fill in when one of its names passed on.
func (n *Names) lackPosition() bool {
	return slices.ContainsFunc([]map[string]uint64{n.Reused, n.Ceded, n.Taken}, func(positions map[string]uint64) bool {
		return slices.Contains(slices.Collect(maps.Values(positions)), row.Unplaced)
	})
}
