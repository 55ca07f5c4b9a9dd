package sqlgen

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// rowBuilder spells an operation's row in one statement: the stored one, which is called r, and the given values.
// It judges nothing. A given value becomes an argument at its first use, and only once.
type rowBuilder struct {
	sqlBuilder
	*operation
	name  string
	row   subject
	given []string // by column, the expression for its value, once it has been used
}

func (o *operation) newRowBuilder() rowBuilder {
	return rowBuilder{
		sqlBuilder: sqlBuilder{args: make([][]byte, 0, len(o.columns)+4), grants: o.relies, op: o.number},
		operation:  o, name: tableName(o.table), row: subject{table: o.table, alias: "r"},
		given: make([]string, len(o.table.Columns)),
	}
}

// value is a given column's value. It takes its type and collation from the table, so the catalog need not be read.
func (b *rowBuilder) value(column int) string {
	if b.given[column] == "" {
		var arg string
		if b.generates(column) { // only once its id has been noted
			arg = b.arg(b.generated.temporary)
		} else if slices.Contains(b.drawn, column) {
			arg = b.drawnValue(column)
		} else {
			arg = b.arg(b.values[slices.Index(b.columns, column)])
		}
		if b.generates(column) || slices.Contains(b.references, column) {
			arg = b.realID(arg, column)
		}
		b.given[column] = b.typed(column, arg)
	}
	return b.given[column]
}

func (b *rowBuilder) typed(column int, arg string) string {
	return "coalesce(" + arg + ", (NULL::" + b.name + ")." + b.columnName(column) + ")"
}

func (b *rowBuilder) columnName(column int) string { return quote(b.table.Columns[column].Name) }

// proposed is the stored row with the values of these columns in place. It makes arguments only of those that the
// rule reads, since Postgres refuses an argument that is never used.
func (b *rowBuilder) proposed(rule *query.Cond, columns []int) subject {
	values := make([]string, len(b.given))
	for _, column := range columns {
		if needs(rule, func(read int) bool { return read == column }) {
			values[column] = b.rounded(column)
		}
	}
	return subject{table: b.table, alias: b.row.alias, values: values}
}

// rounded is a given column's value as the column's precision leaves it. A varchar(n) cuts off nothing but spaces.
func (b *rowBuilder) rounded(column int) string {
	t := b.table.Type(column)
	spaced := t.Name == "varchar" && bytes.HasSuffix(b.values[slices.Index(b.columns, column)], []byte(" "))
	if !spaced && !slices.Contains([]row.Kind{row.Numeric, row.Timestamp, row.Array, row.Other}, t.Kind) {
		return b.value(column)
	}
	return "(SELECT levada.rounded(" + b.value(column) + ", " + b.target() + ", " + b.arg([]byte(b.table.Columns[column].Name)) + "))"
}

func (b *rowBuilder) whereKey() {
	b.add(" WHERE ")
	b.list(b.table.Key, " AND ", b.hasGiven)
}

// hasGiven returns the test of whether the row r has the given value in a column of its key.
func (b *rowBuilder) hasGiven(column int) string {
	t := b.table.Type(column)
	if t.Kind == row.Enum {
		return b.row.exact(column) + eq + b.value(column)
	}
	return asOwn(t, b.row.column(column)) + ownOperator(t, "=") + asOwn(t, b.value(column))
}

func (b *rowBuilder) fromRow() {
	b.add(" FROM ", b.name, " r")
	b.whereKey()
}

// differs returns the test of whether the row r has another value in a column than the given one.
func (b *rowBuilder) differs(column int) string {
	assigned := make([]string, len(b.given))
	assigned[column] = b.assigned(column)
	was, now := b.row.exact(column), subject{table: b.table, values: assigned}.exact(column)
	switch t := b.table.Type(column); {
	case t.Kind == row.Other: // it may have no equality, or one that is not in the search path
		was, now = was+"::text", now+"::text"
	case t.Kind == row.Array && t.Elem.Name == "bpchar": // without the padding, which clients never see
		was, now = was+"::text[]", now+"::text[]"
	case !t.Ordered(): // json has no equality, in an array or alone, and jsonb refuses some of what it takes
		other := distinct(toJSONB(was), toJSONB(now))
		if t.Kind == row.Array && t.Elem.Kind == row.JSON { // a plain null may stand for either, but JSON's only for itself
			other += " OR EXISTS (SELECT FROM ROWS FROM (pg_catalog.unnest(" + was + "), pg_catalog.unnest(" + now + "))" +
				" element (stored, given) WHERE element.stored IS NULL AND element.given IS NOT NULL)"
		}
		return "CASE WHEN " + was + "::text" + eq + now + "::text THEN false ELSE " + other + " END"
	}
	return distinct(was, now)
}

func (b *rowBuilder) numberArg() string { return b.arg(strconv.AppendInt(nil, int64(b.number), 10)) }

func toJSONB(value string) string { return "pg_catalog.to_jsonb(" + value + ")" }
