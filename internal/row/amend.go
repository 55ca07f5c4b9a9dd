package row

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// A schema is a set of tables that never change, so the next schema shares all but those that were migrated. The log
// carries only those.

// amendment is a schema in which null stands for the table that the schema before has at that place.
type amendment struct {
	Schema
	Same []string `json:"same,omitempty"` // those of its texts that are left out, because they have not changed
}

func (s *Schema) texts() map[string]*json.RawMessage {
	return map[string]*json.RawMessage{"rules": &s.Rules, "queries": &s.Queries, "kept": &s.KeptQueries, "stored": &s.Stored}
}

// TextAfter returns what Amended reads. It leaves out the tables that are the very ones of the earlier schema.
func (s *Schema) TextAfter(earlier *Schema) []byte {
	a := amendment{Schema: *s}
	a.Tables = slices.Clone(s.Tables)
	for id, t := range a.Tables {
		if earlier.Has(t) {
			a.Tables[id] = nil
		}
	}
	had := earlier.texts()
	for name, text := range a.texts() {
		if bytes.Equal(*text, *had[name]) {
			*text, a.Same = nil, append(a.Same, name)
		}
	}
	slices.Sort(a.Same)
	text, _ := json.Marshal(a) // nothing in a Schema can fail to marshal
	return text
}

// Amended returns the schema that follows this one, given its TextAfter or its whole Text.
func (s *Schema) Amended(text []byte) (*Schema, error) {
	var a amendment
	if err := json.Unmarshal(text, &a); err != nil {
		return nil, fmt.Errorf("schema: %w", err)
	} else if len(a.Tables) == 0 || len(a.Tables) > maxTables {
		return nil, errors.New("schema: it has no tables, or too many")
	}
	for id, t := range a.Tables {
		switch {
		case t == nil && id < len(s.Tables):
			a.Tables[id] = s.Tables[id]
		case t == nil || int(t.ID) != id || !t.wellFormed():
			return nil, fmt.Errorf("schema: table %d is malformed", id)
		default:
			t.Complete()
		}
	}
	had := s.texts()
	for name, text := range a.texts() {
		if slices.Contains(a.Same, name) {
			*text = *had[name]
		}
	}
	return a.Replacing(a.Tables), nil
}

// Replacing returns a schema like this one, with other tables. Each must be complete, and have its place as its id.
func (s *Schema) Replacing(tables []*Table) *Schema {
	next := *s
	next.Tables = tables
	next.index()
	return &next
}

// Clone returns a complete table that shares nothing with t, and has none of a node's marks.
func (t *Table) Clone() *Table {
	text, _ := json.Marshal(t)   // nothing in a Table can fail to marshal
	clone, _ := ParseTable(text) // it is well formed
	return clone
}
