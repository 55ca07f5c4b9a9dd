package write

import (
	"encoding/json"
	"errors"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

var errLapsed = errors.New("another commit took away its right while it was under way")

// passingVerdicts are those that make a write wait and run again, with the reason that the operator is told.
var passingVerdicts = map[string]error{
	verdictRaced:  errors.New("another commit took away its row or one that its rule read, and may have inserted another"),
	verdictLapsed: errLapsed,
	"retyped":     errors.New("a migration has changed a column's type, and this node has yet to hear of it"),
	"row_security": errors.New("row-level security would hide rows from a write or its rule: " +
		"give Levada's role BYPASSRLS, and let the rules hide them"),
}

// enter returns the statement that comes before a run of operations with one verb on one table. It makes sure that
// the table is as the node takes it to be, and gives the table's triggers the search path that they have in the app.
func (o *operation) enter() statement {
	types := map[string]string{}
	for _, c := range o.table.Columns {
		if types[c.Name] = c.Type.Name; c.Type.Kind == row.Array {
			types[c.Name] = "_" + c.Type.Elem.Name
		}
	}
	tables := []string{tableName(o.table)}
	for _, rule := range []*query.Cond{o.stored.Before, o.stored.After, o.fresh, o.read, o.readFixed} {
		tables = appendTablesRead(tables, rule)
	}
	typesJSON, _ := json.Marshal(types) // neither can fail
	tablesJSON, _ := json.Marshal(tables)
	return statement{sql: "SELECT" + mark + "levada.enter($1, $2)", args: [][]byte{tablesJSON, typesJSON}, op: o.number}
}

func appendTablesRead(tables []string, c *query.Cond) []string {
	if c == nil {
		return tables
	}
	if c.Op == query.Exists || c.Op == query.NotExists {
		return appendTablesRead(append(tables, tableName(c.Query.Table)), c.Query.Where)
	}
	for _, part := range c.Parts {
		tables = appendTablesRead(tables, part)
	}
	return tables
}
