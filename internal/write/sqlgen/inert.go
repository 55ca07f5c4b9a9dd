package sqlgen

import (
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// A table is inert if nothing can skip or alter a written row, defer work to the commit, or notice that a transaction has
// several writes: see levada.is_inert. A hopeful attempt takes its tables to be inert, and has that checked before and after.

// VerdictActive says that a table is not inert.
const VerdictActive = "active"

// use is a way to write a table. A foreign key that cascades matters only to deletes, and a default only to inserts.
type use struct {
	table *row.Table
	verb  verb
	gives bool // each of the table's unforeseen columns, of which there is one at least
}

// useOf takes a test for whether an operation gives a column's value.
func useOf(t *row.Table, v verb, gives func(column int) bool) use {
	u := use{table: t, verb: v}
	if t == nil || v != insert && v != upsert {
		return u
	}
	for i := range t.Columns {
		if unforeseen(&t.Columns[i]) {
			if u.gives = gives(i); !u.gives {
				break
			}
		}
	}
	return u
}

// unforeseen reports whether a column has a default that is no constant, and so may read the transaction.
func unforeseen(c *row.Column) bool {
	return string(c.Default) == row.Unforeseen && !c.Generated && !c.Serial
}

func (o *operation) use() use {
	return useOf(o.table, o.verb, func(column int) bool { return !o.lacks(column) })
}

// ask returns the SQL of a question to the catalog, which costs nothing once it is planned.
func (u use) ask(function string, more ...string) string {
	return function + "(" + classOf(u.table) + ", '" + verbNames[u.verb] + "'::pg_catalog.text" + strings.Join(more, "") + ")"
}

func (u use) expectInert() string {
	var given []row.Cell
	for _, c := range u.table.Columns {
		if u.gives && unforeseen(&c) {
			given = append(given, row.Cell(c.Name))
		}
	}
	names := literal(arrayText(&row.Type{Kind: row.Text}, given)) + "::pg_catalog.name[]"
	return "CASE WHEN NOT " + u.ask("levada.is_inert", ", ", names) + " THEN levada.expect('" + VerdictActive + "') END"
}

// confirmInert returns the statement that tests a table again after its changes. Only their lock keeps out a new trigger.
func (u use) confirmInert() Statement {
	return Statement{SQL: "SELECT" + mark + u.expectInert(), assumes: &u}
}

// SeemsInert reports whether all of a write's tables are taken to be inert.
func (p *Policy) SeemsInert(w *protocol.Write) bool {
	return !slices.ContainsFunc(w.Ops, func(op protocol.Op) bool {
		verb, name, _ := verbOf(op)
		t := p.Schema.TableCalled(name)
		_, active := p.active.Load(useOf(t, verb, func(column int) bool {
			return op.Row[t.Columns[column].Name] != nil && op.Serial != t.Columns[column].Name
		}))
		return active
	})
}

// NoteActive is told of a statement that has failed with VerdictActive.
func (p *Policy) NoteActive(failed Statement) {
	if failed.assumes != nil {
		p.active.Store(*failed.assumes, true)
	}
}
