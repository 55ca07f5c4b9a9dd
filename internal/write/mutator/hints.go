package mutator

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"

	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Tables is what the node itself knows of the tables in a write's hints.
type Tables struct {
	// Synced has the columns that are synced, or are missing only for the moment. A backend can then tell a column that is
	// newer than itself from one that is gone.
	Synced map[string][]string    `json:"synced,omitempty"`
	Spare  map[string]spareFields `json:"spare,omitempty"`
	// Called has, by their present names, the former ones under which the device has guessed new rows of renamed tables.
	Called map[string]string `json:"called,omitempty"`
	// Unsure says that Called may lack a rename, and allows Referral.Names.
	Unsure bool `json:"unsure,omitempty"`
}

// Describe leaves out a table of which it cannot tell.
func (d *Describer) Describe(schema *row.Schema, write *protocol.Write) Tables {
	synced, spare := map[string][]string{}, map[string]spareFields{}
	for name, hint := range write.Hints {
		t := schema.Table(name)
		if t == nil || len(hint.Unchanged)+len(hint.Related) == 0 {
			continue
		}
		spare[name] = d.spare(schema)[name]
		for _, c := range t.Columns {
			if c.Name != "" {
				synced[name] = append(synced[name], c.Name)
			}
		}
		for column, absence := range t.Lacks {
			if absence.Passing {
				synced[name] = append(synced[name], column)
			}
		}
	}
	return Tables{Synced: synced, Spare: spare, Called: calledBy(schema, write)}
}

func calledBy(schema *row.Schema, write *protocol.Write) map[string]string {
	if !schema.HasFormerNames() {
		return nil
	}
	called := map[string]string{}
	for _, guessed := range protocol.GuessedRows(write.Guessed) {
		if present := schema.PresentName(guessed.Table); present != guessed.Table {
			called[present] = guessed.Table
		}
	}
	return called
}

// UnknownField is a field of a row that the backend's schema lacks.
type UnknownField struct {
	Table, Column string
	Known         []string // the columns that the backend has, if it says so
}

// mayBe reports whether the field can stand for a column. An app may call page_count pageCount, but if the backend has that
// column already, then no release would help.
func (f UnknownField) mayBe(column string) bool {
	bare := func(name string) string { return strings.ToLower(strings.ReplaceAll(name, "_", "")) }
	return column == f.Column || f.Known != nil && bare(column) == bare(f.Column) && !slices.Contains(f.Known, column)
}

// IsSynced reports whether the field can stand for a column that is synced, or is missing only for the moment.
func (f UnknownField) IsSynced(schema *row.Schema) bool {
	if t := schema.Table(f.Table); t != nil {
		if slices.ContainsFunc(t.Columns, func(c row.Column) bool { return c.Name != "" && f.mayBe(c.Name) }) {
			return true
		}
		for name, absence := range t.Lacks {
			if absence.Passing && f.mayBe(name) {
				return true
			}
		}
	}
	return schema.Lacks[f.Table].Passing
}

// spareFields are the fields that a row on a device can have besides its table's synced columns. A backend leaves no other
// field out of a row that a mutator saves, whatever a client's hints say.
type spareFields struct {
	Former []string `json:"former,omitempty"` // columns that were synced
	// Relations are the names that declared queries give to the table's relations. It is nil just if no query is declared.
	Relations []string `json:"relations,omitzero"`
}

type declaredQuery struct {
	From    string
	Related map[string]declaredQuery
}

// Describer has the spare fields of the last schema, by table.
type Describer struct {
	mu     sync.Mutex
	schema *row.Schema
	fields map[string]spareFields
}

func (d *Describer) spare(schema *row.Schema) map[string]spareFields {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.schema != schema {
		d.schema, d.fields = schema, spareFieldsOf(schema)
	}
	return d.fields
}

func spareFieldsOf(schema *row.Schema) map[string]spareFields {
	var declared map[string]declaredQuery
	_ = json.Unmarshal(schema.Queries, &declared) // the engine tells the operator of a malformed declaration
	relations := map[string][]string{}
	for _, q := range declared {
		q.noteRelations(relations)
	}
	for _, kept := range declare.KeptIn(schema.KeptQueries) {
		var q declaredQuery
		_ = json.Unmarshal(kept.Query, &q) // it was a declaration
		q.noteRelations(relations)
	}
	spare := map[string]spareFields{}
	for _, t := range schema.Tables {
		var fields spareFields
		for column, absence := range t.Lacks {
			if !absence.Passing {
				fields.Former = append(fields.Former, column)
			}
		}
		if len(declared) > 0 {
			fields.Relations = append([]string{}, relations[t.Name]...)
		}
		spare[t.Name] = fields
	}
	return spare
}

func (q declaredQuery) noteRelations(byTable map[string][]string) {
	for name, child := range q.Related {
		if !slices.Contains(byTable[q.From], name) {
			byTable[q.From] = append(byTable[q.From], name)
		}
		child.noteRelations(byTable)
	}
}
