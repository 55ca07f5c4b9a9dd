package sqlgen

import (
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// sqlBuilder builds one statement. Values only ever become arguments, so the text depends on the shape of a write
// alone and is prepared once.
type sqlBuilder struct {
	text    []byte
	args    [][]byte
	aliases int
	inline  bool // the values become literals after all, for a statement that a trigger runs
	pattern bool // the text is for a SessionTest

	// These are for granted.go.
	grants     *grants
	op         int  // the operation's number
	checking   bool // the statement changes no row that a rule reads: it is the first check, or its table is inert
	locking    bool // the subqueries lock the rows that they find
	othersOnly bool // the subqueries pass over the rows that this transaction has written
	looksBack  bool // they make sure that such a row is not a frozen one; see grants.looksBack
	underBan   bool // a not exists here finds pardons; see notExists
	doubtsOwn  bool // each exists passes over the transaction's own rows, if another transaction has committed meanwhile
}

// subject is the row that a condition tests: a stored row, new values, or the one overlaid with the other.
type subject struct {
	table  *row.Table
	alias  string
	values []string // by column, the expression for a new value, if there is one
}

func (b *sqlBuilder) add(parts ...string) {
	for _, part := range parts {
		b.text = append(b.text, part...)
	}
}

// spareTexts has buffers for builders. A statement is some kilobytes, and growing one for each was a tenth of a node's garbage.
var spareTexts = sync.Pool{New: func() any { return new([]byte) }}

// borrowText gives a new builder a buffer, in which its text is valid until returnText.
func (b *sqlBuilder) borrowText() *[]byte {
	spare := spareTexts.Get().(*[]byte)
	b.text = (*spare)[:0]
	return spare
}

func (b *sqlBuilder) returnText(spare *[]byte) {
	const largestKept = 64 << 10
	if *spare, b.text = b.text, nil; cap(*spare) <= largestKept {
		spareTexts.Put(spare)
	}
}

func (b *sqlBuilder) list(columns []int, separator string, item func(column int) string) {
	for i, column := range columns {
		if i > 0 {
			b.add(separator)
		}
		b.add(item(column))
	}
}

func (b *sqlBuilder) arg(text []byte) string {
	if b.inline {
		return literal(text)
	}
	b.args = append(b.args, text)
	if b.pattern {
		return patternMark + strconv.Itoa(len(b.args)) + "$L"
	}
	return "$" + strconv.Itoa(len(b.args))
}

var literalEscapes = strings.NewReplacer(`\`, `\\`, "'", "''")

func literal(text []byte) string {
	if text == nil {
		return "NULL"
	}
	return "E'" + literalEscapes.Replace(string(text)) + "'"
}

func quote(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

func tableName(t *row.Table) string {
	if schema, name, ok := strings.Cut(t.Name, "."); ok {
		return quote(schema) + "." + quote(name)
	}
	return "public." + quote(t.Name)
}

func (s subject) column(column int) string {
	if s.values != nil && s.values[column] != "" {
		return s.values[column]
	}
	return s.alias + "." + quote(s.table.Columns[column].Name)
}

// exact is a column as Levada tests it for equality: text by its bytes, whatever its collation, and citext by those of its lower case.
func (s subject) exact(column int) string {
	switch t := s.table.Type(column); {
	case t.Fold.Lowercases():
		return "(pg_catalog.lower(" + s.column(column) + `::text COLLATE "default") COLLATE "C")`
	case t.Kind == row.Text:
		return "(" + s.column(column) + `::text COLLATE "C")`
	case t.Kind == row.Enum:
		return "coalesce(" + s.column(column) + ", NULL)" // a domain over an enum has no operators of its own
	}
	return asOwn(s.table.Type(column), s.column(column))
}

// inUTF8 makes text compare as it does on a node, whatever the database's encoding.
func inUTF8(text string) string { return "pg_catalog.convert_to(" + text + ", 'UTF8')" }

// forLike is a column as a pattern sees it. A cast to text would drop the padding of a char(n).
func (s subject) forLike(column int) string {
	if width := s.table.Type(column).Width; width > 0 {
		return "pg_catalog.rpad(" + s.exact(column) + ", " + strconv.Itoa(width) + ")"
	}
	return s.exact(column)
}

// exactOperator names an operator for the expression that exact returns, which for text is of the type text.
func exactOperator(t *row.Type, symbol string) string {
	if t.Kind == row.Other {
		return ownOperator(t, symbol)
	}
	return builtin(symbol)
}

// operand adds an argument that is compared with a column. An integer that is too wide for the column equals nothing,
// and is no error.
func (b *sqlBuilder) operand(t *row.Type, value row.Cell) string {
	if t.Kind == row.Int {
		return b.arg(cellText(t, value)) + "::int8"
	}
	return b.arg(cellText(t, t.Fold.Apply(value)))
}

func (b *sqlBuilder) operands(t *row.Type, values []row.Cell) string {
	if t.Kind == row.Int {
		return b.arg(arrayText(t, values)) + "::int8[]"
	}
	return b.arg(arrayText(t, values))
}

// equal also tests text in the column's own collation, which exact equality implies, so that its indexes are used.
func (b *sqlBuilder) equal(s subject, column int, other func(exact bool) string) {
	t := s.table.Type(column)
	if t.Kind == row.Text {
		b.add(asOwn(t, s.column(column)), ownOperator(t, "="), other(false), " AND ")
	}
	b.add(s.exact(column), exactOperator(t, "="), other(true))
}

var operators = map[query.Op]string{
	query.Equal: "=", query.NotEqual: "<>", query.Less: "<", query.LessEqual: "<=", query.Greater: ">", query.GreaterEqual: ">=",
	query.Like: "~~", query.NotLike: "!~~", query.ILike: "~~*", query.NotILike: "!~~*",
	query.IsNull: " IS NULL", query.NotNull: " IS NOT NULL", query.And: " AND ", query.Or: " OR ",
	query.True: "true", query.False: "false",
}

// cond adds a condition that is true when c holds, and otherwise false or NULL. So it must never be negated.
func (b *sqlBuilder) cond(c *query.Cond, s subject) {
	b.add("(")
	switch c.Op {
	case query.True, query.False:
		b.add(operators[c.Op])
	case query.And, query.Or:
		for i, part := range c.Parts {
			if i > 0 {
				b.add(operators[c.Op])
			}
			b.cond(part, s)
		}
	case query.NotExists:
		b.notExists(c, s)
	case query.Exists:
		b.add("EXISTS (")
		if b.locking {
			b.lockingSubquery(c.Query, s)
		} else {
			b.subquery("", c.Query, s)
		}
		b.add(")")
	case query.After:
		b.cond(after(c.Order, c.Values(), c.Inclusive), s)
	case query.Nested:
		b.nested(c, s)
	case query.Compare:
		b.compare(c.Compares, s, c.Order[0].Column, s.exact(c.Order[1].Column))
	default:
		b.test(c, s)
	}
	b.add(")")
}

func (b *sqlBuilder) test(c *query.Cond, s subject) {
	t := s.table.Type(c.Column)
	switch c.Op {
	case query.IsNull, query.NotNull:
		if t.Kind == row.Other { // IS NULL would look into the fields of a composite value
			b.add("CASE WHEN pg_catalog.num_nulls(", s.column(c.Column), ")", eq, "0 THEN 0 END", operators[c.Op])
		} else {
			b.add(s.column(c.Column), operators[c.Op])
		}
	case query.Equal:
		b.equal(s, c.Column, func(bool) string { return b.operand(t, c.Values()[0]) })
	case query.In:
		b.equal(s, c.Column, func(bool) string { return "ANY(" + b.operands(t, c.Values()) + ")" })
	case query.NotIn:
		b.add(s.exact(c.Column), exactOperator(t, "<>"), "ALL(", b.operands(t, c.Values()), ")")
	case query.Like, query.NotLike:
		b.add(s.forLike(c.Column), builtin(operators[c.Op]), b.operand(t, c.Values()[0]))
	case query.ILike, query.NotILike: // in the column's own collation, as on nodes
		b.add(s.column(c.Column), builtin(operators[c.Op]), b.arg(cellText(t, c.Values()[0])))
	default:
		b.compare(c.Op, s, c.Column, b.operand(t, c.Values()[0]))
	}
}

// compare tests a column by one of Equal to GreaterEqual. The other side is as exact gives it.
func (b *sqlBuilder) compare(op query.Op, s subject, column int, other string) {
	t, own := s.table.Type(column), s.exact(column)
	if t.Kind == row.Text && op >= query.Less {
		own, other = inUTF8(own), inUTF8(other)
	}
	b.add(own, exactOperator(t, operators[op]), other)
}

// subquery adds a SELECT that locks nothing, at any depth, and returns the row that it finds.
func (b *sqlBuilder) subquery(columns string, q *query.Query, parent subject) subject {
	defer func(locking bool) { b.locking = locking }(b.locking)
	b.locking = false
	b.aliases++
	child := subject{table: q.Table, alias: "s" + strconv.Itoa(b.aliases)}
	b.add("SELECT", columns, " FROM ", tableName(q.Table), " ", child.alias, " WHERE ")
	for _, join := range q.On {
		b.equal(child, join.Child, func(exact bool) string {
			if of := q.Table.Type(join.Child); of.Kind == row.Timestamp && of.Name != parent.table.Type(join.Parent).Name {
				return "pg_catalog.timezone('UTC', " + parent.column(join.Parent) + ")" // and not the session's zone
			}
			if exact {
				return parent.exact(join.Parent)
			}
			value := asOwn(q.Table.Type(join.Child), parent.column(join.Parent))
			return "(SELECT " + value + ` COLLATE "default")` // yields to the child's collation
		})
		b.add(" AND ")
	}
	if b.othersOnly {
		b.add("(NOT levada.own(", child.alias, ".xmin)")
		if b.looksBack {
			b.add(" OR levada.was_there(", literal([]byte(tableName(q.Table))), ", ", child.alias, ".tableoid, ", child.alias, ".ctid)")
		}
		b.add(") AND ")
	} else if b.doubtsOwn {
		// The planner takes this form to hold for nearly all rows, as it does.
		b.add("CASE WHEN ", undisturbed, " OR NOT levada.own(", child.alias, ".xmin) THEN 0 END IS NOT NULL AND ")
	}
	b.cond(q.Where, child)
	return child
}

// after spells out a cursor as plain tests.
func after(order []row.Sort, cursor []row.Cell, inclusive bool) *query.Cond {
	if len(order) == 0 && inclusive {
		return &query.Cond{Op: query.True}
	} else if len(order) == 0 {
		return &query.Cond{Op: query.False}
	}
	test := func(op query.Op) *query.Cond {
		return query.Cond{Op: op, Column: order[0].Column}.With(cursor[0])
	}
	join := func(op query.Op, parts ...*query.Cond) *query.Cond { return &query.Cond{Op: op, Parts: parts} }
	beyond, tie := test(query.Greater), test(query.Equal)
	if order[0].Desc {
		beyond = test(query.Less)
	}
	switch nullsFirst := order[0].Desc != order[0].NullsLow; {
	case cursor[0] == nil && nullsFirst:
		beyond, tie = test(query.NotNull), test(query.IsNull)
	case cursor[0] == nil:
		beyond, tie = test(query.False), test(query.IsNull)
	case !nullsFirst:
		beyond = join(query.Or, beyond, test(query.IsNull))
	}
	return join(query.Or, beyond, join(query.And, tie, after(order[1:], cursor[1:], inclusive)))
}

func cellText(t *row.Type, c row.Cell) []byte {
	if c == nil {
		return nil
	}
	return append([]byte{}, t.Text(c)...)
}

var arrayEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

func arrayText(t *row.Type, cells []row.Cell) []byte {
	elements := make([]string, len(cells))
	for i, c := range cells {
		if elements[i] = "NULL"; c != nil {
			elements[i] = `"` + arrayEscapes.Replace(t.Text(t.Fold.Apply(c))) + `"`
		}
	}
	return []byte("{" + strings.Join(elements, ",") + "}")
}

// needs reports whether a condition reads any column of its row for which lacking is true.
func needs(c *query.Cond, lacking func(column int) bool) bool {
	return slices.ContainsFunc(c.AppendColumns(nil), lacking)
}

// reads reports whether a condition has a subquery on a table, at any depth.
func reads(c *query.Cond, t *row.Table) bool {
	if c.Op == query.Exists || c.Op == query.NotExists {
		return c.Query.Table == t || reads(c.Query.Where, t)
	}
	return slices.ContainsFunc(c.Parts, func(part *query.Cond) bool { return reads(part, t) })
}
