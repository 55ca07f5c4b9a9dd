package capture

import (
	"encoding/json"
	"slices"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/protocol"
)

// Reuse is a name that has passed to another column of its table, as Postgres's catalog has it.
//
// A migration cannot know where it will commit. So Version is that of the table's next note after the first that syncs the new
// column. A device that has got so far has seen the name pass on.
type Reuse struct {
	pgdata.ColumnName
	Version uint64
}

// Reuses are the causes that promise 122 gives for a hold.
type Reuses []Reuse

// Hold reports whether a write that was settled by a version has a name that had passed on since its basis.
func (all Reuses) Hold(w *protocol.Write, settled uint64) bool {
	_, basis, _ := protocol.SplitBasis(w.Basis)
	return slices.ContainsFunc(all, func(r Reuse) bool {
		return basis < r.Version && r.Version <= settled && slices.ContainsFunc(w.Ops, func(op protocol.Op) bool {
			return op.Table() == r.Table && op.Row[r.Name] != nil
		})
	})
}

// names follows which column has each name.
type names struct {
	owners  map[pgdata.ColumnName]int  // the number of the last column that had it
	passing map[pgdata.ColumnName]bool // whether a note has synced its new column
}

func newNames(first pgdata.Catalog) *names {
	n := &names{map[pgdata.ColumnName]int{}, map[pgdata.ColumnName]bool{}}
	n.assign(first)
	return n
}

func (n *names) assign(tables pgdata.Catalog) {
	for _, t := range tables {
		for _, c := range t.Stored() {
			name := pgdata.ColumnName{Table: t.Name, Name: c.Name}
			if owner, had := n.owners[name]; had && owner != c.Number {
				n.passing[name] = false
			}
			n.owners[name] = c.Number
		}
	}
}

// take returns the reuses that have a commit's version.
func (n *names) take(tx *Transaction, tables pgdata.Catalog) (ended Reuses) {
	if tx.Migration != nil {
		n.assign(tx.Migration.Catalog)
	}
	for name, synced := range n.passing {
		if !tx.syncs(name, tables) {
			continue
		}
		if n.passing[name] = true; synced {
			ended = append(ended, Reuse{name, tx.End})
			delete(n.passing, name)
		}
	}
	return ended
}

// syncs reports whether a commit stores a note by which a column is synced.
func (tx *Transaction) syncs(column pgdata.ColumnName, tables pgdata.Catalog) bool {
	return slices.ContainsFunc(tx.Changes, func(c Change) bool {
		var note struct{ Admitted map[string]string }
		t := tables[c.Table]
		return t.Name == SettingsName && c.Values != nil && c.Key[0] == column.Table &&
			json.Unmarshal([]byte(c.Values[t.Position("note")]), &note) == nil && note.Admitted[column.Name] != ""
	})
}
