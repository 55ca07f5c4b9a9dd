package pgsql

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/oracle/cases"
	"github.com/levada-sync/levada/lab/oracle/reference"
)

// Each table in Postgres has one more column, with the row's label, and a query's SQL gives its answer as one text.
const LabelColumn = `"#"`

func quoteName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

func quoteText(text string) string { return `'` + strings.ReplaceAll(text, `'`, `''`) + `'` }

// literalSQL leaves it to Postgres to read the value.
func literalSQL(column *cases.Column, v any) string {
	elem, isArray := strings.CutSuffix(column.Type, "[]")
	switch {
	case v == nil:
		return "NULL::" + column.Type
	case column.Type == "jsonb":
		return quoteText(string(cases.Encode(v))) + "::jsonb"
	case isArray:
		var elements []string
		for _, item := range cases.Items(v) {
			elements = append(elements, literalSQL(&cases.Column{Type: elem}, item))
		}
		return "ARRAY[" + strings.Join(elements, ",") + "]::" + column.Type
	case slices.Contains([]string{"int2", "int4", "int8"}, column.Type):
		return quoteText(fmt.Sprint(v)) + "::numeric::int8"
	case column.Type == "date" || strings.HasPrefix(column.Type, "timestamp"): // Postgres has neither signed years nor a year 0
		if rest, ok := strings.CutPrefix(v.(string), "0000-"); ok {
			v = "0001-" + rest + " BC"
		}
		v = strings.TrimPrefix(v.(string), "+")
	}
	return quoteText(fmt.Sprint(v)) + "::" + column.Type
}

// CreateSQL makes a case's types and tables. It leaves out the indexes, which cannot change an answer.
func CreateSQL(tables []*cases.Table, persistence string) (statements []string) {
	enums := map[string]bool{}
	statements = append(statements, `CREATE DOMAIN prose AS text COLLATE "und-x-icu"`)
	for _, t := range tables {
		var columns []string
		for _, c := range t.Columns {
			if c.Labels != nil && !enums[c.Type] {
				enums[c.Type] = true
				labels := cases.JoinMapped(c.Labels, quoteText)
				statements = append(statements, fmt.Sprintf("CREATE TYPE %s AS ENUM (%s)", c.Type, labels))
			}
			column := quoteName(c.Name) + " " + c.Type
			if c.Type == "text" {
				column += ` COLLATE "C.utf8"`
			}
			if !c.Nullable {
				column += " NOT NULL"
			}
			columns = append(columns, column)
		}
		columns = append(columns, LabelColumn+" text", "PRIMARY KEY ("+cases.JoinMapped(t.Key, quoteName)+")")
		statements = append(statements, fmt.Sprintf("CREATE %s TABLE %s (%s)", persistence, quoteName(t.Name),
			strings.Join(columns, ", ")))
	}
	return statements
}

func ChangeSQL(c cases.Change) string {
	table := quoteName(c.Table.Name)
	if c.Old == nil && c.New == nil {
		return "TRUNCATE " + table
	}
	var values string
	if c.New != nil {
		values = cases.JoinMapped(c.Table.Columns, func(column cases.Column) string {
			return literalSQL(&column, c.New.Values[column.Name])
		}) + ", " + quoteText(c.New.Label)
	}
	if c.Old == nil {
		return fmt.Sprintf("INSERT INTO %s VALUES (%s)", table, values)
	}
	oldValue := func(name string) string { return literalSQL(c.Table.Column(name), c.Old.Values[name]) }
	key := fmt.Sprintf("(%s) = (%s)", cases.JoinMapped(c.Table.Key, quoteName), cases.JoinMapped(c.Table.Key, oldValue))
	if c.New == nil {
		return fmt.Sprintf("DELETE FROM %s WHERE %s", table, key)
	}
	columns := cases.JoinMapped(c.Table.Columns, func(column cases.Column) string { return quoteName(column.Name) })
	return fmt.Sprintf("UPDATE %s SET (%s, %s) = (%s) WHERE %s", table, columns, LabelColumn, values, key)
}

// Translator writes one query as SQL.
type Translator struct {
	*cases.Case
	cases.Binding
	aliases int
}

// scope is one use of a table.
type scope struct {
	table *cases.Table
	alias string
	rule  bool // it is inside a rule, which sees every row
}

func (s scope) name(column any) string { return s.alias + "." + quoteName(column.(string)) }

// answer returns an expression for the query's rows, written as reference.answer writes them.
func (t *Translator) answer(q object, parent scope) string {
	if q["aggregate"] != nil {
		return t.aggregate(q, parent)
	}
	rows, s := t.rows(q, parent)
	text := s.alias + "." + LabelColumn + " || " + t.shownColumns(q, s)
	for _, name := range cases.Names(cases.Fields(q["related"])) {
		related := t.answer(cases.Fields(cases.Fields(q["related"])[name]), s)
		text += fmt.Sprintf(" || %s || %s || ')'", quoteText("("+name+": "), related)
	}
	return fmt.Sprintf("(SELECT coalesce(string_agg(%s, ' ' ORDER BY %s), '') FROM (%s) %s)",
		text, t.orderBy(q, s), rows, s.alias)
}

func (t *Translator) orderBy(q object, s scope) string {
	return cases.JoinMapped(t.Order(q), func(by cases.Sorting) string {
		return t.sorted(q, s, by.Column.Name) + map[bool]string{true: " DESC"}[by.Desc] +
			map[bool]string{true: " NULLS FIRST", false: " NULLS LAST"}[by.NullsFirst]
	})
}

func (t *Translator) rows(q object, parent scope) (string, scope) {
	t.aliases++
	s := scope{t.TableOf(q), fmt.Sprint("r", t.aliases), parent.rule}
	terms := []string{t.cond(cases.Where(q), s), t.cursor(q, s), t.having(q, s)}
	var junction string
	if q["via"] != nil {
		junction, parent = t.rows(reference.JunctionOf(q), parent)
	}
	for _, family := range slices.Sorted(maps.Keys(t.UsedFamilies(q)))[1:] {
		terms = append(terms, t.mayRead(s, family))
	}
	joins := []string{"true"}
	for _, name := range cases.Names(cases.Fields(q["on"])) {
		join := s.name(name) + " = " + parent.name(cases.Fields(q["on"])[name])
		if s.table.Column(name).Palette() == cases.Texts {
			join += ` COLLATE "C"` // the two columns may have different collations
		}
		joins = append(joins, join)
	}
	if joined := strings.Join(joins, " AND "); junction != "" {
		terms = append(terms, fmt.Sprintf("EXISTS (SELECT FROM (%s) %s WHERE %s OFFSET 0)", junction, parent.alias, joined))
	} else {
		terms = append(terms, joined)
	}
	if rule := t.Rules[s.table.Name]; !s.rule && rule == nil {
		terms = append(terms, "false")
	} else if !s.rule {
		terms = append(terms, t.cond(t.AsRule(rule), scope{s.table, s.alias, true}))
	}
	text := fmt.Sprintf("SELECT * FROM %s %s WHERE %s ORDER BY %s",
		t.from(q), s.alias, strings.Join(terms, " AND "), t.orderBy(q, s))
	if cases.Limit(q) >= 0 {
		text += fmt.Sprint(" LIMIT ", cases.Limit(q))
	}
	return text, s
}

// cursor starts from the last column: a row is later in this one, or ties and is later in the rest.
func (t *Translator) cursor(q object, s scope) string {
	after, inclusive := cases.CursorOf(q)
	if len(after) == 0 {
		return "true"
	}
	text := fmt.Sprint(inclusive)
	for _, by := range slices.Backward(t.Order(q)[:len(after)]) {
		column, value := t.sorted(q, s, by.Column.Name), literalSQL(by.Column, t.Value(after[by.Column.Name]))
		large, small := column, value
		if by.Desc {
			large, small = value, column
		}
		null, present := column, value
		if by.NullsFirst {
			null, present = value, column
		}
		text = fmt.Sprintf("(%s > %s OR %s IS NULL AND %s IS NOT NULL OR %[1]s IS NOT DISTINCT FROM %[2]s AND %[5]s)",
			large, small, null, present, text)
	}
	return text
}

func (t *Translator) cond(cond any, s scope) string {
	switch c := cond.(type) {
	case bool:
		return fmt.Sprint(c)
	case []any:
		if c[1] == "search" {
			return t.search(c, s)
		} else if other := cases.OtherColumn(c); other != "" {
			return "(" + compareColumns(s, c[0], c[1].(string), other) + ")"
		}
		if name, path, inside := cases.Subject(c); inside {
			return "(" + t.testInside(s.name(name), s.table.Column(name), path, c[1].(string), c[2]) + ")"
		}
		return "(" + t.Test(s.name(c[0]), s.table.Column(c[0]), c[1].(string), c[2]) + ")"
	}
	c := cond.(object)
	parts, text, word := cases.Items(c["or"]), "(false", " OR "
	switch {
	case c["not"] != nil:
		return "(NOT " + t.cond(c["not"], s) + ")"
	case c["exists"] != nil:
		// OFFSET keeps the planner from trying join orders, which for these tiny tables costs more than it saves.
		rows, _ := t.rows(cases.Fields(c["exists"]), s)
		return "EXISTS (" + rows + " OFFSET 0)"
	case c["and"] != nil:
		parts, text, word = cases.Items(c["and"]), "(true", " AND "
	}
	for _, part := range parts {
		text += word + t.cond(part, s)
	}
	return text + ")"
}

func (t *Translator) Test(name string, column *cases.Column, op string, operand any) string {
	if op == "in" {
		list := t.List(operand)
		if len(list) == 0 {
			return fmt.Sprintf("%s = ANY ('{}'::%s[])", name, column.Type)
		}
		return name + " IN (" + cases.JoinMapped(list, func(v any) string { return literalSQL(column, v) }) + ")"
	}
	value := literalSQL(column, t.Value(operand))
	if strings.HasSuffix(op, "like") && strings.HasPrefix(column.Type, "char(") {
		// A cast of the pattern to the column's type would cut it, and one of the column to text drop its padding.
		name, value = "textin(bpcharout("+name+"))", literalSQL(&cases.Column{Type: "text"}, t.Value(operand))
	}
	switch op {
	case "is":
		return name + " IS NOT DISTINCT FROM " + value
	case "is not":
		return name + " IS DISTINCT FROM " + value
	}
	return name + " " + op + " " + value
}

// compareColumns names a collation only where Postgres would refuse to choose between two, which are then equal by their bytes.
func compareColumns(s scope, name any, op, other string) string {
	op = cmp.Or(map[string]string{"is": "IS NOT DISTINCT FROM", "is not": "IS DISTINCT FROM"}[op], op)
	if (s.table.Column(name).Type == "prose") != (s.table.Column(other).Type == "prose") {
		return s.name(name) + " " + op + " " + s.name(other) + ` COLLATE "C"`
	}
	return s.name(name) + " " + op + " " + s.name(other)
}

// sorted returns an expression for a name in a query's order.
func (t *Translator) sorted(q object, s scope, name string) string {
	relation, column := cases.RelatedSort(q, name)
	if relation == nil {
		return s.name(name)
	} else if relation["aggregate"] != nil {
		return "(" + t.totals(relation, s) + ")"
	}
	field, _, _ := strings.Cut(name, ".")
	rows, far := t.rows(cases.Lookups(q)[field], s)
	return fmt.Sprintf("(SELECT %s FROM (%s) %s)", far.name(column), rows, far.alias)
}
