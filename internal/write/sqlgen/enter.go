package sqlgen

import (
	"encoding/json"
	"slices"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// enter returns the statement that comes before a run of operations with one verb on the same tables. It makes sure that
// those are as the node takes them to be, and gives the first one's triggers the search path that they have in the app.
func (o *operation) enter(tables []*row.Table) Statement {
	types := map[string]string{}
	for _, c := range o.table.Columns {
		if types[c.Name] = c.Type.Name; c.Type.Kind == row.Array {
			types[c.Name] = "_" + c.Type.Elem.Name
		}
	}
	names, columns := []string{}, map[string][]string{}
	for _, t := range tables {
		name := tableName(t)
		names = append(names, name)
		for _, c := range t.Columns {
			if c.Name != "" {
				columns[name] = append(columns[name], c.Name)
			}
		}
	}
	typesJSON, _ := json.Marshal(types) // none can fail
	namesJSON, _ := json.Marshal(names)
	columnsJSON, _ := json.Marshal(columns)
	return Statement{
		SQL:  "SELECT" + mark + "levada.enter($1, $2), levada.hold_columns($3)",
		Args: [][]byte{namesJSON, typesJSON, columnsJSON}, Op: o.number, Enters: true,
	}
}

// ExpectOwnership makes a write wait unless Levada's role has the rights of its tables' owners. It is for the attempt after
// one that Postgres has denied, since a role that has other grants instead may go on writing.
func ExpectOwnership(statements []Statement) {
	for i := range statements {
		if statements[i].Enters {
			statements[i].SQL += `, levada.expect((
				SELECT CASE WHEN pg_catalog.bool_and(pg_catalog.pg_has_role(relowner, 'usage')) THEN 'ok' ELSE 'not_owner' END
				FROM pg_catalog.jsonb_array_elements_text($1) AS t (name)
				JOIN pg_catalog.pg_class ON oid OPERATOR(pg_catalog.=) t.name::pg_catalog.regclass))`
		}
	}
}

// tables returns the operation's table, and then the others that its rules read.
func (o *operation) tables() []*row.Table {
	tables := []*row.Table{o.table}
	for _, rule := range []*query.Cond{o.stored.Before, o.stored.After, o.fresh, o.read, o.readFixed} {
		tables = appendTablesRead(tables, rule)
	}
	for _, unsure := range o.unsure {
		tables = appendTablesRead(tables, unsure.readable)
	}
	return tables
}

func appendTablesRead(tables []*row.Table, c *query.Cond) []*row.Table {
	if c == nil {
		return tables
	}
	if c.Op == query.Exists || c.Op == query.NotExists {
		if !slices.Contains(tables, c.Query.Table) {
			tables = append(tables, c.Query.Table)
		}
		return appendTablesRead(tables, c.Query.Where)
	}
	for _, part := range c.Parts {
		tables = appendTablesRead(tables, part)
	}
	return tables
}
