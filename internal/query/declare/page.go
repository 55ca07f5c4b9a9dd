package declare

import (
	"encoding/json"

	"github.com/levada-sync/levada/internal/row"
)

// Page is what the cursor of a paged query is made of.
type Page struct {
	Columns []string // of the order and the key

	table *row.Table
}

// Called returns a column's value from a row that has it under any of its names, or nil.
func (p *Page) Called(column string, last map[string]json.RawMessage) json.RawMessage {
	return row.ByColumn(p.table, last)[p.table.ColumnCalled(column)]
}

// PageOf takes a query that Instantiate has made. It returns nil if the schema, which may be nil, lacks the query's table.
func PageOf(schema *row.Schema, text []byte) *Page {
	type list struct {
		Order [][]string
	}
	var q struct {
		list
		From  string
		Group []string
		Top   *list
	}
	if json.Unmarshal(text, &q) != nil || schema == nil || schema.TableCalled(q.From) == nil {
		return nil
	}
	key, table := q.Group, schema.TableCalled(q.From)
	if q.Top == nil {
		q.Top = &q.list
		for _, column := range table.Key {
			key = append(key, table.Columns[column].Name)
		}
	}
	p := &Page{Columns: key, table: table}
	for _, sort := range q.Top.Order {
		if len(sort) > 0 {
			p.Columns = append(p.Columns, sort[0])
		}
	}
	return p
}
