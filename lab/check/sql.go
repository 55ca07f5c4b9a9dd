package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// translation writes one SQL statement for one query. Parameters and claims become arguments, so that Postgres plans
// each query text once. It keeps the first mistake in err and goes on, which spares every caller a test.
type translation struct {
	catalog   catalog
	rules     map[string]rule
	onReplica bool // read the temporary tables that hold a replica, which need no rules
	byteOrder bool // the database's default collation is C
	params    map[string]json.RawMessage
	claims    map[string]json.RawMessage

	arguments arguments
	aliases   int
	err       error

	unusable int // how many times a claim was missing, null or not of its type
}

// source is one occurrence of a table in a statement.
type source struct {
	table *table
	alias string
	raw   bool // it is read for a rule, and so sees every row
	// denying says that an odd number of the rule's conditions around this place are negated.
	denying bool
}

func (x *translation) fail(err error) {
	if x.err == nil {
		x.err = err
	}
}

func (x *translation) source(name string, raw bool) source {
	t, err := x.catalog.table(name)
	if err != nil {
		x.fail(err)
		t = &table{}
	}
	x.aliases++
	return source{table: t, alias: "t" + strconv.Itoa(x.aliases), raw: raw}
}

func replicaTable(t *table) string { return "pg_temp.lab_replica_" + strconv.Itoa(t.Index) }

func (x *translation) from(s source) string {
	if x.onReplica {
		return replicaTable(s.table) + " " + s.alias
	}
	return s.table.SQL + " " + s.alias
}

// tag is an expression that names a row in the same way in every statement, and readably.
func (s source) tag() string { return tagOf(s.table, s.key()) }

func (s source) key() (key []string) {
	for _, position := range s.table.Key {
		key = append(key, s.alias+"."+s.table.Columns[position].sql())
	}
	return key
}

// tagOf leaves out the padding of a char(n), which Postgres's rows have and a replica's lack.
func tagOf(t *table, key []string) string {
	for i, position := range t.Key {
		if t.Columns[position].Type.Name == "bpchar" {
			key[i] += "::text"
		}
	}
	return fmt.Sprintf("(%s || ROW(%s)::text)", quote(t.Name), strings.Join(key, ", "))
}

// operand is a column made ready for comparing.
type operand struct {
	*column
	plain   string // for equality
	ordered string
}

func (x *translation) operand(s source, name string) operand {
	c, err := s.table.column(name)
	if err != nil {
		x.fail(err)
		c = &column{Type: &valueType{Kind: "text"}}
	}
	o := operand{column: c, plain: s.alias + "." + c.sql()}
	if c.Type.Kind == "text" || c.Type.Kind == "enum" {
		o.plain += "::" + castType(c.Type)
	}
	o.ordered = inOrder(c.Type, o.plain)
	if c.Type.Name == "citext" {
		return o
	}
	// Naming the collation that a column has anyway would keep Postgres from using its indexes.
	if c.Type.Kind == "text" && !(x.byteOrder && c.DefaultCollation) {
		o.ordered += c.Type.collateClause()
	}
	return o
}

// collateClause names the order that text of the type is promised to have. ICU's root collation stands in for Levada's
// order, from which it differs only in rare characters, and in curly quotes.
func (t *valueType) collateClause() string {
	if t.Collated {
		return ` COLLATE "und-x-icu"`
	}
	return ` COLLATE "C"`
}

// inOrder makes a value ready for comparing with an operand's ordered form. In Levada's order a curly quote is a straight
// one with an accent, which only some versions of ICU know without being told.
func inOrder(t *valueType, sql string) string {
	if sql = lowered(t, sql); t.Collated && t.Kind == "text" {
		for i, quote := range []rune("‘’‚‛“”„‟") {
			sql = fmt.Sprintf("replace(%s, chr(%d), chr(%d) || chr(%d))", sql, quote, `'"`[i/4], []rune("\u0301\u0300\u0306\u0302")[i%4])
		}
	}
	return sql
}

// lowered gives citext in the lower case that it is compared by.
func lowered(t *valueType, sql string) string {
	if t.Name == "citext" {
		return "(lower(" + sql + `::text COLLATE "default")` + t.collateClause() + ")"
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
var patternType = &valueType{Kind: "text", Name: "text", SQL: "text"}

func castType(t *valueType) string {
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
func (x *translation) resolve(t *valueType, value json.RawMessage) (literal json.RawMessage, name string) {
	var reference struct{ Param, Auth *string }
	if len(value) == 0 || value[0] != '{' || json.Unmarshal(value, &reference) != nil {
		return value, ""
	}
	switch {
	case reference.Param != nil:
		literal, ok := x.params[*reference.Param]
		if !ok {
			x.fail(fmt.Errorf("the parameter %q is missing", *reference.Param))
		}
		return literal, "param " + *reference.Param
	case reference.Auth != nil:
		if literal = findClaim(x.claims, *reference.Auth); t != nil {
			literal = x.usable(t, *reference.Auth, literal)
		}
		return literal, "auth " + *reference.Auth
	}
	return value, ""
}

func (x *translation) text(t *valueType, literal json.RawMessage) *string {
	text, err := t.literalText(literal)
	if err != nil {
		x.fail(fmt.Errorf("the value %s: %w", literal, err))
	}
	return text
}

// arguments is the parameters of one statement, each once.
type arguments struct {
	values []any
	slots  map[string]string // the placeholder for each name and type
}

// bind returns SQL for a text: an argument if it has a name, and otherwise a constant, which partial indexes need.
func (a *arguments) bind(text *string, name, cast string) string {
	if name == "" {
		if text == nil {
			return "NULL::" + cast
		}
		return quote(*text) + "::" + cast
	}
	name += " as " + cast
	if a.slots[name] == "" {
		a.values = append(a.values, text)
		a.slots[name] = fmt.Sprintf("$%d::%s", len(a.values), cast)
	}
	return a.slots[name]
}

func (x *translation) value(t *valueType, value json.RawMessage) (sql string, null bool) {
	literal, name := x.resolve(t, value)
	return x.arguments.bind(x.text(t, literal), name, castType(t)), isNull(literal)
}

func (x *translation) list(t *valueType, value json.RawMessage) string {
	literal, name := x.resolve(nil, value)
	claim, isClaim := strings.CutPrefix(name, "auth ")
	if isNull(literal) && !isClaim {
		return x.arguments.bind(nil, name, castType(t)+"[]")
	}
	var elements []json.RawMessage
	if json.Unmarshal(literal, &elements) != nil || isNull(literal) {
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
		if !isNull(element) && x.text(t, element) != nil {
			parts[i] = quoteElement(*x.text(t, element))
		}
	}
	return x.arguments.bind(new("{"+strings.Join(parts, ",")+"}"), name, castType(t)+"[]")
}

// ilike goes by the column's own collation. A part of a jsonb value has the default one.
func (x *translation) ilike(o operand, value json.RawMessage) string {
	pattern, _ := x.value(patternType, value)
	return "(" + o.forLike(o.plain) + ") COLLATE " + cmp.Or(o.Type.Collation, `"default"`) + " ILIKE " + pattern
}

func (x *translation) test(c *condition, o operand) string {
	switch c.operator {
	case "in":
		return o.plain + " = ANY (" + x.list(o.Type, c.value) + ")"
	case "ilike":
		return x.ilike(o, c.value)
	case "like":
		pattern, _ := x.value(patternType, c.value)
		return o.forLike(lowered(o.Type, o.plain)) + " LIKE " + lowered(o.Type, pattern)
	case "is", "is not":
		if literal, _ := x.resolve(o.Type, c.value); isNull(literal) {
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
	x.fail(fmt.Errorf("there is no operator %q", c.operator))
	return ""
}

func (x *translation) condition(c *condition, s source) string {
	var sql string
	before := x.unusable
	s.denying = s.raw && s.denying != c.negated
	switch c.form {
	case formTest:
		if o := x.operand(s, c.column); c.operator == "search" {
			sql = x.search(c, s)
		} else if c.testsInside() {
			sql = x.denyOtherTypes(x.inside(c, o), c, o, s)
		} else {
			sql = x.test(c, o)
		}
	case formClaim:
		sql = x.claimTest(c)
	case formCursor:
		sql = x.cursor(c.query, s)
	case formExists:
		child := x.source(c.query.From, s.raw)
		child.denying = s.denying
		sql = fmt.Sprintf("EXISTS (SELECT FROM %s WHERE %s)", x.from(child), x.matching(c.query, child, s))
	case formAnd, formOr:
		parts, joint := []string{"true"}, " AND "
		if c.form == formOr {
			parts, joint = []string{"false"}, " OR "
		}
		for _, branch := range c.branches {
			parts = append(parts, x.condition(branch, s))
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

// readable says that the user may read a row.
func (x *translation) readable(s source) string {
	if s.raw || x.onReplica {
		return "true"
	}
	if x.rules[s.table.Name].Read == nil {
		return "false"
	}
	s.raw = true
	return x.condition(x.rules[s.table.Name].Read, s)
}

// joined says that a row is readable and belongs to its parent, if it has one.
func (x *translation) joined(q *query, s, parent source) string {
	if q.Via != nil {
		junction, target := q.byJunction()
		between := x.source(junction.From, s.raw)
		return fmt.Sprintf("EXISTS (SELECT FROM %s WHERE %s AND %s)",
			x.from(between), x.joined(junction, between, parent), x.joined(target, s, between))
	}
	parts := []string{x.readable(s), x.has(s, x.uses(q))}
	for _, name := range slices.Sorted(maps.Keys(q.On)) {
		if parent.table != nil {
			parts = append(parts, x.operand(s, name).plain+" = "+x.operand(parent, q.On[name]).plain)
		}
	}
	return strings.Join(parts, " AND ")
}

func (x *translation) matching(q *query, s, parent source) string {
	if q.empty() {
		return "false"
	}
	return x.joined(q, s, parent) + " AND " + x.condition(q.filter(), s)
}

// term is one column of an order.
type term struct {
	operand
	descending, nullsFirst bool
}

// order returns the given order with the primary key to break its ties.
func (x *translation) order(order [][]string, s source) []term {
	var terms []term
	for _, o := range order {
		terms = append(terms, term{x.operand(s, o[0]), o[1] == "desc", o[len(o)-1] == "desc" || o[len(o)-1] == "nulls first"})
	}
	for _, position := range s.table.Key {
		c := s.table.Columns[position]
		if !slices.ContainsFunc(terms, func(t term) bool { return t.column == c }) {
			terms = append(terms, term{operand: x.operand(s, c.Name)})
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
func (x *translation) beyond(terms []term, values []string, reversed, inclusive, firstNotNull bool) string {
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
		if i == 0 && firstNotNull && terms[0].NotNull && !x.onReplica {
			sql = fmt.Sprintf("(%s >= %s AND %s)", large, small, sql)
		}
	}
	return sql
}

func (x *translation) cursor(q *query, s source) string {
	terms := x.order(q.Order, s)
	var values []string
	cursor, firstNotNull := q.After, true
	if q.Start != nil {
		cursor = q.Start
	}
	for i, t := range terms[:min(len(terms), len(cursor))] {
		if _, ok := cursor[t.Name]; !ok {
			x.fail(fmt.Errorf("the cursor lacks %q", t.Name))
		}
		value, null := x.value(t.Type, cursor[t.Name])
		values, firstNotNull = append(values, inOrder(t.Type, value)), firstNotNull && (i > 0 || !null)
	}
	return x.beyond(terms, values, false, q.Start != nil, firstNotNull)
}

// answer returns an expression whose JSON is an answer. Evidence is left out on a replica.
func (x *translation) answer(q *query, parent source) string {
	if q.Aggregate != nil {
		return x.aggregate(q, parent)
	}
	scan, row := x.source(q.From, false), x.source(q.From, false)
	window, limit := scan.alias+"_window", ""
	if q.Limit != nil {
		limit = fmt.Sprintf(" LIMIT %d", *q.Limit)
	}
	var related []string
	for _, name := range q.relatedNames() {
		related = append(related, x.answer(q.Related[name], row))
	}
	included, excluded, held := noEvidence, noEvidence, "NULL"
	matching, shown := x.matching(q, scan, parent), x.shows(q, scan.table)
	if x.onReplica {
		matching += " AND " + x.has(scan, shown&^x.rules[q.From].guarded())
	} else if q.Via != nil {
		junction, _ := q.byJunction()
		held = x.answer(junction, parent)
	} else {
		included = x.evidence(q.filter(), row, true) + " || " + x.pieces(row, x.uses(q)|shown)
		excluded = x.exclusions(q, parent, window)
	}
	rows := fmt.Sprintf(
		"SELECT json_agg(json_build_object('tag', %s, 'evidence', %s, 'related', ARRAY[%s]::json[]) %s) FROM %s %s",
		row.tag(), included, strings.Join(related, ", "), orderBy(x.order(q.Order, row)), window, row.alias)
	return fmt.Sprintf(
		"(WITH %s AS (SELECT * FROM %s WHERE %s %s%s) SELECT json_build_object('rows', (%s), 'evidence', %s, 'held', %s))",
		window, x.from(scan), matching, orderBy(x.order(q.Order, scan)), limit, rows, excluded, held)
}
