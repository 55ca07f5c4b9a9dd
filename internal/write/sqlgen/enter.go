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
	tables string // their ids
	first  bool   // it runs in the trusted path. Postgres plans a statement again whenever it runs in another.
	inert  bool   // the first table must be inert for the verb
	verb   verb
	gives  bool // as in use
	owns   bool // as Manner.Denied

	ofBackend bool // which keeps its own search path, and whose commit checks the seal
}

// enter returns the statement that comes before a series of operations with one verb on the same tables. It locks those, makes
// sure that they are as the node takes them to be, and gives the first one's triggers the search path that they have in the app.
func (p *Policy) enter(o *operation, tables []*row.Table, first bool) Statement {
	key := entry{first: first, inert: o.inert, owns: o.relies.Denied}
	if o.inert {
		key.verb, key.gives = o.verb, o.use().gives
	}
	return Statement{SQL: p.entrySQL(tables, key), Op: o.number, Enters: true, assumes: new(o.use())}
}

func (p *Policy) entrySQL(tables []*row.Table, key entry) string {
	var ids []byte
	for _, t := range tables {
		ids = binary.AppendUvarint(ids, uint64(t.ID))
	}
	key.tables = string(ids)
	sql, made := p.entries.Load(key)
	if !made {
		sql, _ = p.entries.LoadOrStore(key, enterSQL(tables, key))
	}
	return sql.(string)
}

// probe returns the start of a SELECT that fails if policies would hide rows of some tables, or if one lacks a column: in the
// app's path, Postgres would take r.title for title(r) once that column is gone. Nobody reads its WITH queries, so they are
// not planned, which could need the app's path for an index's function.
func probe(tables []*row.Table) string {
	var probes, secured []string
	for i, t := range tables {
		var columns []string
		for _, c := range t.Columns {
			if c.Name != "" {
				columns = append(columns, quote(c.Name))
			}
		}
		probes = append(probes, fmt.Sprintf(`unread%d AS (SELECT %s FROM ONLY %s "levada probe")`, i, strings.Join(columns, ", "), tableName(t)))
		secured = append(secured, "pg_catalog.row_security_active("+classOf(t)+"::oid)") // a role's rights are no part of a plan
	}
	return "WITH" + mark + strings.Join(probes, ", ") +
		" SELECT CASE WHEN " + strings.Join(secured, " OR ") + " THEN levada.expect('row_security') END"
}

func classOf(t *row.Table) string { return literal([]byte(tableName(t))) + "::pg_catalog.regclass" }

func namesOf(tables []*row.Table) []byte {
	var names []string
	for _, t := range tables {
		names = append(names, tableName(t))
	}
	text, _ := json.Marshal(names) // cannot fail
	return text
}

// enterSQL has no arguments, so that the planner runs the functions that search the catalog. Those then run again only after
// a migration of the tables, which needs no event trigger.
func enterSQL(tables []*row.Table, e entry) string {
	types := map[string]string{}
	for _, c := range tables[0].Columns {
		if types[c.Name] = c.Type.CatalogName(); c.Type.Kind == row.Array {
			types[c.Name] = "_" + c.Type.Elem.CatalogName()
		}
	}
	var sealed, numbered []string
	for _, t := range tables {
		sealed, numbered = append(sealed, "levada.is_sealed("+classOf(t)+")"), append(numbered, expectNumbers(t))
	}
	typesJSON, _ := json.Marshal(types) // cannot fail
	namesJSON := namesOf(tables)
	b := sqlBuilder{inline: true}
	if e.ofBackend { // each of its operations may have the number and the temporary id of the one before
		b.add(probe(tables), ", levada.path_once(", b.arg(namesJSON), ", ", b.arg(typesJSON), ") IS NULL AS entered,",
			" pg_catalog.set_config(", updatedSetting, ", '', true), pg_catalog.set_config('levada.ids', '', true)")
		return string(b.text)
	}
	b.add(probe(tables), ",",
		" CASE WHEN NOT (", strings.Join(sealed, " AND "), ") THEN levada.expect_tables(true) END, ", strings.Join(numbered, ", "), ",",
		" pg_catalog.set_config('search_path', levada.path_once(", b.arg(namesJSON), ", ", b.arg(typesJSON), "), true)")
	if !e.first {
		b.add(" AS again")
	}
	if e.inert {
		b.add(", ", use{tables[0], e.verb, e.gives}.expectInert())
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
