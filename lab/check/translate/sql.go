// Package translate writes the SQL that says what a query should answer under the rules, and which rows a client needs
// for it. It reads queries and rules as the documents describe them. A Translation is for one goroutine.
package translate

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

// Translation writes one SQL statement for one query. Parameters and claims become arguments, so that Postgres plans
// each query text once. It keeps the first mistake in err and goes on, which spares every caller a test.
type Translation struct {
	Catalog   pgdata.Catalog
	Rules     map[string]Rule
	OnReplica bool // read the temporary tables that hold a replica, which need no rules
	ByteOrder bool // the database's default collation is C
	Params    map[string]json.RawMessage
	Claims    map[string]json.RawMessage
	Denied    map[*Query][]string // on a replica: the tags of the rows that each asserted list leaves out

	Arguments Arguments
	aliases   int
	Err       error

	unusable int // how many times a claim was missing, null or not of its type
}

// Source is one occurrence of a table in a statement.
type Source struct {
	Table *pgdata.Table
	Alias string
	raw   bool // it is read for a rule, and so sees every row
	// denying says that an odd number of the rule's conditions around this place are negated.
	denying  bool
	computed map[string]computed
	total    func(name string) operand // set in the place of all the rest, for the tests of a having
}

func (x *Translation) Fail(err error) {
	if x.Err == nil {
		x.Err = err
	}
}

func (x *Translation) Source(name string, raw bool) Source {
	t, err := x.Catalog.Table(name)
	if err != nil {
		x.Fail(err)
		t = &pgdata.Table{}
	}
	x.aliases++
	return Source{Table: t, Alias: "t" + strconv.Itoa(x.aliases), raw: raw}
}

func ReplicaTable(t *pgdata.Table) string { return "pg_temp.lab_replica_" + strconv.Itoa(t.Index) }

func (x *Translation) From(s Source) string {
	if x.OnReplica {
		return ReplicaTable(s.Table) + " " + s.Alias
	}
	return s.Table.SQL + " " + s.Alias
}

// Tag is an expression that names a row in the same way in every statement, and readably.
func (s Source) Tag() string { return TagOf(s.Table, s.Key()) }

func (s Source) Key() (key []string) {
	for _, position := range s.Table.Key {
		key = append(key, s.Alias+"."+s.Table.Columns[position].SQL())
	}
	return key
}

// TagOf leaves out the padding of a char(n), which Postgres's rows have and a replica's lack.
func TagOf(t *pgdata.Table, key []string) string {
	for i, position := range t.Key {
		if t.Columns[position].Type.Name == "bpchar" {
			key[i] += "::text"
		}
	}
	return fmt.Sprintf("(%s || ROW(%s)::text)", pgdata.Quote(t.Name), strings.Join(key, ", "))
}

// operand is a column made ready for comparing.
type operand struct {
	*pgdata.Column
	plain   string // for equality
	ordered string
}

func (x *Translation) Operand(s Source, name string) operand {
	if s.total != nil {
		return s.total(name)
	}
	c, sql := x.column(s, name)
	o := operand{Column: c, plain: sql}
	if c.Type.Kind == "text" || c.Type.Kind == "enum" {
		o.plain += "::" + castType(c.Type)
	}
	o.ordered = inOrder(c.Type, o.plain)
	if c.Type.Name == "citext" {
		return o
	}
	// Naming the collation that a column has anyway would keep Postgres from using its indexes.
	if c.Type.Kind == "text" && !(x.ByteOrder && c.DefaultCollation) {
		o.ordered += c.Type.CollateClause()
	}
	return o
}

// inOrder makes a value ready for comparing with an operand's ordered form. In Levada's order a curly quote is a straight
// one with an accent, which only some versions of ICU know without being told.
func inOrder(t *pgdata.Type, sql string) string {
	if sql = lowered(t, sql); t.Collated && t.Kind == "text" {
		for i, quote := range []rune("‘’‚‛“”„‟") {
			sql = fmt.Sprintf("replace(%s, chr(%d), chr(%d) || chr(%d))", sql, quote, `'"`[i/4], []rune("\u0301\u0300\u0306\u0302")[i%4])
		}
	}
	return sql
}

// lowered gives citext in the lower case that it is compared by.
func lowered(t *pgdata.Type, sql string) string {
	if t.Name == "citext" {
		return "(lower(" + sql + `::text COLLATE "default")` + t.CollateClause() + ")"
	}
	return sql
}

// forLike restores the padding of a char(n), which a pattern sees.
func (o operand) forLike(sql string) string {
	if o.Type.Name == "bpchar" {
		return "(textin(bpcharout(" + o.plain + "::" + o.Declared + `)) COLLATE "C")`
	}
	return sql
}

// patternType is that of a pattern, which keeps its trailing spaces whatever its column does.
var patternType = &pgdata.Type{Kind: "text", Name: "text", SQL: "text"}

func castType(t *pgdata.Type) string {
	switch {
	case t.Kind == "text" && t.Name != "citext":
		return "text"
	case t.Kind == "int":
		return "int8"
	}
	return t.SQL
}

// resolve returns the literal that a VALUE stands for, and a name for it if it is not part of the query's text.
// A claim that is not of the type is NULL; with no type, the claim is returned as it is.
func (x *Translation) resolve(t *pgdata.Type, value json.RawMessage) (literal json.RawMessage, name string) {
	var reference struct{ Param, Auth *string }
	if len(value) == 0 || value[0] != '{' || json.Unmarshal(value, &reference) != nil {
		return value, ""
	}
	switch {
	case reference.Param != nil:
		literal, ok := x.Params[*reference.Param]
		if !ok {
			x.Fail(fmt.Errorf("the parameter %q is missing", *reference.Param))
		}
		return literal, "param " + *reference.Param
	case reference.Auth != nil:
		if literal = findClaim(x.Claims, *reference.Auth); t != nil {
			literal = x.usable(t, *reference.Auth, literal)
		}
		return literal, "auth " + *reference.Auth
	}
	return value, ""
}

func (x *Translation) Text(t *pgdata.Type, literal json.RawMessage) *string {
	text, err := t.LiteralText(literal)
	if err != nil {
		x.Fail(fmt.Errorf("the value %s: %w", literal, err))
	}
	return text
}

// Arguments is the parameters of one statement, each once.
type Arguments struct {
	Values []any
	Slots  map[string]string // the placeholder for each name and type
}

// Bind returns SQL for a text: an argument if it has a name, and otherwise a constant, which partial indexes need.
func (a *Arguments) Bind(text *string, name, cast string) string {
	if name == "" {
		if text == nil {
			return "NULL::" + cast
		}
		return pgdata.Quote(*text) + "::" + cast
	}
	name += " as " + cast
	if a.Slots[name] == "" {
		a.Values = append(a.Values, text)
		a.Slots[name] = fmt.Sprintf("$%d::%s", len(a.Values), cast)
	}
	return a.Slots[name]
}

func (x *Translation) value(t *pgdata.Type, value json.RawMessage) (sql string, null bool) {
	literal, name := x.resolve(t, value)
	return x.Arguments.Bind(x.Text(t, literal), name, castType(t)), pgdata.IsNull(literal)
}

func (x *Translation) list(t *pgdata.Type, value json.RawMessage) string {
	literal, name := x.resolve(nil, value)
	claim, isClaim := strings.CutPrefix(name, "auth ")
	if pgdata.IsNull(literal) && !isClaim {
		return x.Arguments.Bind(nil, name, castType(t)+"[]")
	}
	var elements []json.RawMessage
	if json.Unmarshal(literal, &elements) != nil || pgdata.IsNull(literal) {
		elements = []json.RawMessage{literal}
	}
	parts := make([]string, len(elements))
	for i, element := range elements {
		if isClaim {
			element = x.usable(t, claim, element)
		} else {
			element, _ = x.resolve(t, element)
		}
		parts[i] = "NULL"
		if !pgdata.IsNull(element) && x.Text(t, element) != nil {
			parts[i] = pgdata.QuoteElement(*x.Text(t, element))
		}
	}
	return x.Arguments.Bind(new("{"+strings.Join(parts, ",")+"}"), name, castType(t)+"[]")
}

// ilike goes by the column's own collation. A part of a jsonb value has the default one.
func (x *Translation) ilike(o operand, value json.RawMessage) string {
	pattern, _ := x.value(patternType, value)
	return "(" + o.forLike(o.plain) + ") COLLATE " + cmp.Or(o.Type.Collation, `"default"`) + " ILIKE " + pattern
}

func (x *Translation) test(c *condition, o operand) string {
	switch c.operator {
	case "in":
		return o.plain + " = ANY (" + x.list(o.Type, c.value) + ")"
	case "ilike":
		return x.ilike(o, c.value)
	case "like":
		pattern, _ := x.value(patternType, c.value)
		return o.forLike(lowered(o.Type, o.plain)) + " LIKE " + lowered(o.Type, pattern)
	case "is", "is not":
		if literal, _ := x.resolve(o.Type, c.value); pgdata.IsNull(literal) {
			return o.plain + " " + c.operator + " NULL"
		}
	}
	value, _ := x.value(o.Type, c.value)
	switch c.operator {
	case "=", "!=":
		return o.plain + " " + c.operator + " " + value
	case "is":
		return o.plain + " IS NOT DISTINCT FROM " + value
	case "is not":
		return o.plain + " IS DISTINCT FROM " + value
	case "<", "<=", ">", ">=":
		return o.ordered + " " + c.operator + " " + inOrder(o.Type, value)
	}
	x.Fail(fmt.Errorf("there is no operator %q", c.operator))
	return ""
}

func compareColumns(a operand, operator string, b operand) string {
	if strings.ContainsAny(operator, "<>") {
		return a.ordered + " " + operator + " " + b.ordered
	} else if a.Type.Kind == "text" && a.Type.Name != "citext" {
		b.plain += ` COLLATE "C"` // the two may have different collations, which are equal by their bytes
	}
	return a.plain + " " + cmp.Or(map[string]string{"is": "IS NOT DISTINCT FROM", "is not": "IS DISTINCT FROM"}[operator], operator) + " " + b.plain
}

func (x *Translation) Condition(c *condition, s Source) string {
	var sql string
	before := x.unusable
	s.denying = s.raw && s.denying != c.negated
	switch c.form {
	case formTest:
		if o := x.Operand(s, c.column); c.operator == "search" {
			sql = x.search(c, s)
		} else if c.other != "" {
			sql = compareColumns(o, c.operator, x.Operand(s, c.other))
		} else if c.testsInside() {
			sql = x.denyOtherTypes(x.inside(c, o), c, o, s)
		} else {
			sql = x.test(c, o)
		}
	case formClaim:
		sql = x.claimTest(c)
	case formCursor:
		sql = x.cursor(c.query, x.order(c.query, s))
	case formHaving:
		sql = x.having(c.query.Having, func(name string) operand { return x.sortOperand(c.query, s, name) })
	case formExists:
		child := x.rows(c.query, s.raw)
		child.denying = s.denying
		sql = fmt.Sprintf("EXISTS (SELECT FROM %s WHERE %s)", x.From(child), x.matching(c.query, child, s))
	case formAnd, formOr:
		parts, joint := []string{"true"}, " AND "
		if c.form == formOr {
			parts, joint = []string{"false"}, " OR "
		}
		for _, branch := range c.branches {
			parts = append(parts, x.Condition(branch, s))
		}
		sql = strings.Join(parts, joint)
	}
	if c.negated {
		sql = "NOT (" + sql + ")"
	}
	// In a rule, nothing that would hold of NULL may hold of an unusable claim.
	if s.raw && x.unusable > before && (c.negated || c.form == formCursor || strings.HasPrefix(c.operator, "is")) {
		sql = "(" + sql + ") AND false"
	}
	return "(" + sql + ")"
}

// Readable says that the user may read a row.
func (x *Translation) Readable(s Source) string {
	if s.raw || x.OnReplica {
		return "true"
	}
	if x.Rules[s.Table.Name].Read == nil {
		return "false"
	}
	s.raw = true
	return x.Condition(x.Rules[s.Table.Name].Read, s)
}

// joined says that a row is readable and belongs to its parent, if it has one.
func (x *Translation) joined(q *Query, s, parent Source) string {
	if q.Via != nil {
		junction, target := q.ByJunction()
		between := x.Source(junction.From, s.raw)
		return fmt.Sprintf("EXISTS (SELECT FROM %s WHERE %s AND %s)",
			x.From(between), x.joined(junction, between, parent), x.joined(target, s, between))
	}
	parts := []string{x.Readable(s), x.Has(s, x.uses(q))}
	for _, name := range slices.Sorted(maps.Keys(q.On)) {
		if parent.Table != nil {
			parts = append(parts, x.Operand(s, name).plain+" = "+x.Operand(parent, q.On[name]).plain)
		}
	}
	return strings.Join(parts, " AND ")
}

func (x *Translation) matching(q *Query, s, parent Source) string {
	if q.empty() {
		return "false"
	}
	return x.joined(q, s, parent) + " AND " + x.Condition(q.filter(), s)
}

// term is one column of an order.
type term struct {
	operand
	descending, nullsFirst bool
}

// order returns the given order with the primary key to break its ties.
func (x *Translation) order(q *Query, s Source) []term {
	return totalOrder(q.Order, KeyColumns(s.Table), func(name string) operand { return x.sortOperand(q, s, name) })
}

func totalOrder(order [][]string, key []string, named func(name string) operand) (terms []term) {
	for _, o := range order {
		terms = append(terms, term{named(o[0]), o[1] == "desc", o[len(o)-1] == "desc" || o[len(o)-1] == "nulls first"})
	}
	for _, name := range key {
		if !slices.ContainsFunc(order, func(o []string) bool { return o[0] == name }) {
			terms = append(terms, term{operand: named(name)})
		}
	}
	return terms
}

func orderBy(terms []term) string {
	parts := make([]string, len(terms))
	for i, t := range terms {
		parts[i] = t.ordered
		if t.descending {
			parts[i] += " DESC"
		}
		if t.nullsFirst != t.descending {
			parts[i] += map[bool]string{true: " NULLS FIRST", false: " NULLS LAST"}[t.nullsFirst]
		}
	}
	return "ORDER BY " + strings.Join(parts, ", ")
}

// beyond says that a row comes after some values in an order, or with reversed, before them. A row that ties with them
// passes if inclusive is set. If the first of the values cannot be NULL, it also bounds an index scan.
func (x *Translation) beyond(terms []term, values []string, reversed, inclusive, firstNotNull bool) string {
	sql := strconv.FormatBool(inclusive)
	for i, value := range slices.Backward(values) {
		large, small := terms[i].ordered, value
		if terms[i].descending != reversed {
			large, small = small, large
		}
		null, present := large, small
		if terms[i].nullsFirst != terms[i].descending {
			null, present = small, large
		}
		sql = fmt.Sprintf("(%s > %s OR %s IS NULL AND %s IS NOT NULL OR %[1]s IS NOT DISTINCT FROM %[2]s AND %[5]s)",
			large, small, null, present, sql)
		if i == 0 && firstNotNull && terms[0].NotNull && !x.OnReplica {
			sql = fmt.Sprintf("(%s >= %s AND %s)", large, small, sql)
		}
	}
	return sql
}

func (x *Translation) cursor(q *Query, terms []term) string {
	var values []string
	cursor, firstNotNull := q.After, true
	if q.Start != nil {
		cursor = q.Start
	}
	for i, t := range terms[:min(len(terms), len(cursor))] {
		if _, ok := cursor[t.Name]; !ok {
			x.Fail(fmt.Errorf("the cursor lacks %q", t.Name))
		}
		value, null := x.value(t.Type, cursor[t.Name])
		values, firstNotNull = append(values, inOrder(t.Type, value)), firstNotNull && (i > 0 || !null)
	}
	return x.beyond(terms, values, false, q.Start != nil, firstNotNull)
}

// Answer returns an expression whose JSON is an answer. Evidence is left out on a replica.
func (x *Translation) Answer(q *Query, parent Source) string {
	if q.Aggregate != nil {
		return x.aggregate(q, parent)
	}
	scan, row := x.rows(q, false), x.rows(q, false)
	window, limit := scan.Alias+"_window", ""
	if q.Limit != nil {
		limit = fmt.Sprintf(" LIMIT %d", *q.Limit)
	}
	var related []string
	for _, name := range q.RelatedNames() {
		related = append(related, x.Answer(q.Related[name], row))
	}
	included, excluded, held, asserted := noEvidence, noEvidence, "NULL", "NULL"
	matching, shown := x.matching(q, scan, parent), x.shows(q, scan.Table)
	if x.OnReplica {
		matching += " AND " + x.Has(scan, shown&^x.Rules[q.From].Guarded()) + " AND " + x.undenied(q, scan)
	} else if q.Via != nil {
		junction, _ := q.ByJunction()
		held = x.Answer(junction, parent)
	} else {
		included = x.evidence(q.filter(), row, true) + " || " + x.pieces(row, x.uses(q)|shown) + " || " + x.rankEvidence(q, row)
		if q.Assert {
			asserted = x.assertions(q, window)
		} else {
			excluded = x.exclusions(q, parent, window)
		}
	}
	if q.ranked {
		matching += " AND " + x.leads(q, scan, parent)
	}
	rows := fmt.Sprintf(
		"SELECT json_agg(json_build_object('tag', %s, 'evidence', %s, 'related', ARRAY[%s]::json[]) %s) FROM %s %s",
		row.Tag(), included, strings.Join(related, ", "), orderBy(x.order(q, row)), window, row.Alias)
	return fmt.Sprintf(
		"(WITH %s AS (SELECT * FROM %s WHERE %s %s%s) SELECT json_build_object('rows', (%s), 'evidence', %s, 'held', %s, 'totals', %s))",
		window, x.From(scan), matching, orderBy(x.order(q, scan)), limit, rows, excluded, held, asserted)
}
