package write

import (
	"encoding/json"
	"slices"
	"sync"

	"github.com/levada-sync/levada/internal/row"
)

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

// spareCache has the spare fields of the last schema, by table. Any goroutine may use it.
type spareCache struct {
	mu     sync.Mutex
	schema *row.Schema
	fields map[string]spareFields
}

func (c *spareCache) of(schema *row.Schema) map[string]spareFields {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.schema != schema {
		c.schema, c.fields = schema, spareFieldsOf(schema)
	}
	return c.fields
}

func spareFieldsOf(schema *row.Schema) map[string]spareFields {
	var declared map[string]declaredQuery
	_ = json.Unmarshal(schema.Queries, &declared) // the engine tells the operator of a malformed declaration
	relations := map[string][]string{}
	for _, q := range declared {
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
