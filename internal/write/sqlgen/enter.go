package sqlgen

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// entry is what the statement that enters some tables depends on.
type entry struct {
	tables         string // their ids
	first          bool   // it runs in the trusted path. Postgres plans a statement again whenever it runs in another.
	inert, deletes bool   // the first table must be inert, for deletes or for the other verbs
	owns           bool   // as Manner.Denied
}

// enter returns the statement that comes before a run of operations with one verb on the same tables. It locks those, makes
// sure that they are as the node takes them to be, and gives the first one's triggers the search path that they have in the app.
func (p *Policy) enter(o *operation, tables []*row.Table, first bool) Statement {
	var ids []byte
	for _, t := range tables {
		ids = binary.AppendUvarint(ids, uint64(t.ID))
	}
	key := entry{string(ids), first, o.inert, o.inert && o.verb == remove, o.relies.Denied}
	sql, made := p.entries.Load(key)
	if !made {
		sql, _ = p.entries.LoadOrStore(key, enterSQL(tables, key))
	}
	return Statement{SQL: sql.(string), Op: o.number, Enters: true, assumes: &use{o.table, o.verb == remove}}
}

// enterSQL has no arguments, so that the planner runs the functions that search the catalog. Those then run again only after
// a migration of the tables, which needs no event trigger. Each WITH query fails if a table lacks a column: in the app's path,
// Postgres would take r.title for title(r) once that column is gone. Nobody reads those queries, so they are not planned,
// which could need the app's path for an index's function.
func enterSQL(tables []*row.Table, e entry) string {
	types := map[string]string{}
	for _, c := range tables[0].Columns {
		if types[c.Name] = c.Type.Name; c.Type.Kind == row.Array {
			types[c.Name] = "_" + c.Type.Elem.Name
		}
	}
	var names, probes, secured, sealed []string
	for i, t := range tables {
		var columns []string
		for _, c := range t.Columns {
			if c.Name != "" {
				columns = append(columns, quote(c.Name))
			}
		}
		name, class := tableName(t), literal([]byte(tableName(t)))+"::pg_catalog.regclass"
		names = append(names, name)
		probes = append(probes, fmt.Sprintf(`unread%d AS (SELECT %s FROM ONLY %s "levada probe")`, i, strings.Join(columns, ", "), name))
		secured = append(secured, "pg_catalog.row_security_active("+class+"::oid)") // a role's rights are no part of a plan
		sealed = append(sealed, "levada.is_sealed("+class+")")
	}
	typesJSON, _ := json.Marshal(types) // neither can fail
	namesJSON, _ := json.Marshal(names)
	b := sqlBuilder{inline: true}
	b.add("WITH", mark, strings.Join(probes, ", "),
		" SELECT CASE WHEN ", strings.Join(secured, " OR "), " THEN levada.expect('row_security') END,",
		" CASE WHEN NOT (", strings.Join(sealed, " AND "), ") THEN levada.expect_tables(true) END,",
		" pg_catalog.set_config('search_path', levada.path_once(", b.arg(namesJSON), ", ", b.arg(typesJSON), "), true)")
	if !e.first {
		b.add(" AS again")
	}
	if e.inert {
		b.add(", ", use{tables[0], e.deletes}.expectInert())
	}
	if e.owns {
		b.add(`, levada.expect((SELECT CASE WHEN pg_catalog.bool_and(pg_catalog.pg_has_role(relowner, 'usage')) THEN 'ok' ELSE 'not_owner' END
			FROM pg_catalog.jsonb_array_elements_text(`, b.arg(namesJSON), `) AS t (name)
			JOIN pg_catalog.pg_class ON oid OPERATOR(pg_catalog.=) t.name::pg_catalog.regclass))`)
	}
	return string(b.text)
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
