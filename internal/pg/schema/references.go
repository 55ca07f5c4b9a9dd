package schema

import (
	"reflect"
	"slices"

	"github.com/levada-sync/levada/internal/row"
)

// referenceShape is a validated foreign key. Its columns go by their numbers, so a migration of its target leaves it as it is.
type referenceShape struct {
	Target   uint32 // the table's OID
	From, To []int
}

// link gives each served table of a draft its references. Those depend on the entries of their targets too.
func (s *State) link() {
	served := make(map[uint32]*Entry, len(s.Entries))
	for _, e := range s.Entries {
		if e.Served != nil {
			served[e.Note.Shape.OID] = e
		}
	}
	for name, e := range s.Entries {
		if e.Served == nil {
			continue
		}
		var references []row.Reference
		for _, key := range e.Note.Shape.References {
			if columns := e.referringColumns(key, served[key.Target]); columns != nil {
				references = append(references, row.Reference{Table: served[key.Target].Served.ID, Columns: columns})
			}
		}
		if !reflect.DeepEqual(references, e.Served.References) {
			s.Edit(name).Served.References = references
		}
	}
}

// referringColumns returns the served columns that a foreign key ties to its target's key, or nil if it does not do that for
// every row. It may have further columns, but Postgres does not check a row in which any of those is NULL.
func (e *Entry) referringColumns(key referenceShape, target *Entry) []int {
	if target == nil {
		return nil
	}
	columns := slices.Repeat([]int{-1}, len(target.Note.Shape.Key))
	for i, number := range key.From {
		from, _ := e.Note.Shape.numbered(number)
		to, _ := target.Note.Shape.numbered(key.To[i])
		if place := slices.Index(target.Note.Shape.Key, to.Name); place >= 0 {
			columns[place] = e.Served.Column(from.Name)
		} else if from.Nullable {
			return nil
		}
	}
	if slices.Contains(columns, -1) {
		return nil
	}
	return columns
}
