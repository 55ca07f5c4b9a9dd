package oracle

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/client/replica"
	"github.com/levada-sync/levada/internal/row"
)

// This file is "Column families" of protocol/README.md. A row of an answer that lacks some column is written with those
// that it has, as in "a{id,title}".

// FirstFamilySeed is the first seed whose case has column families and chooses columns. Earlier seeds have neither.
const FirstFamilySeed = 2 << 32

// Family is some columns of a table that are sent apart from the others, perhaps under a rule of their own.
type Family struct {
	Columns []string `json:"columns"`
	Read    any      `json:"read,omitempty"`
}

// families divides most of the case's tables, has its queries choose columns, and may divide a table anew midway.
func (g *generator) families() {
	g.c.Families = map[string][]Family{}
	for _, t := range g.c.Tables {
		if g.chance(80) {
			g.c.Families[t.Name] = g.divide(t)
		}
	}
	for _, q := range g.c.Queries {
		g.choose(q)
	}
	for i, step := range g.c.Steps {
		if t := pick(g, g.c.Tables...); i > 0 && step.Do == doCommit && step.Migration == nil && step.Stall == nil && g.chance(3) {
			g.c.Steps[i].Migration = &Migration{Table: t.Name, Does: setFamilies, Families: g.divide(t)}
		}
	}
}

func (g *generator) divide(t *Table) (families []Family) {
	for _, c := range some(g, 1+g.IntN(4), t.Columns) {
		if slices.Contains(t.Key, c.Name) {
			continue
		}
		if families == nil || g.chance(60) {
			a := &author{generator: g, subqueries: 2}
			families = append(families, Family{Read: pick(g, nil, nil, a.personalRule(t), a.rule(t, nil), a.cond(t, 1))})
		}
		last := &families[len(families)-1]
		last.Columns = append(last.Columns, c.Name)
	}
	return families
}

func (g *generator) choose(q object) {
	if t := g.c.table(q["from"]); q["aggregate"] == nil && g.chance(60) {
		chosen := []any{}
		for _, c := range some(g, g.IntN(4), t.Columns) {
			chosen = append(chosen, c.Name)
		}
		q["select"] = chosen
	}
	for _, name := range names(fields(q["related"])) {
		g.choose(fields(fields(q["related"])[name]))
	}
}

// familyOf returns the number of a column's family, or 0 for the base family.
func (c *Case) familyOf(table, column any) int {
	return 1 + slices.IndexFunc(c.Families[table.(string)], func(f Family) bool { return slices.Contains(f.Columns, column.(string)) })
}

// familyRule returns nil for a family that has no rule of its own.
func (c *Case) familyRule(table any, family int) any {
	if family == 0 {
		return nil
	}
	return c.Families[table.(string)][family-1].Read
}

// usedFamilies returns the families of the columns that a query tests, orders by, joins on or aggregates.
func (c *Case) usedFamilies(q object) map[int]bool {
	used := map[int]bool{0: true}
	use := func(column any) { used[c.familyOf(q["from"], column)] = true }
	joins := func(child object) {
		if child["via"] != nil {
			child = fields(child["via"])
		}
		for _, column := range fields(child["on"]) {
			use(column)
		}
	}
	var tests func(cond any)
	tests = func(cond any) {
		if test := items(cond); test != nil && test[1] == "search" {
			for _, name := range searchedColumns(test) {
				use(name)
			}
		} else if test != nil {
			name, _, _ := subject(test)
			use(name)
		} else if o := fields(cond); o != nil {
			joins(fields(o["exists"]))
			for _, part := range slices.Concat(items(o["and"]), items(o["or"]), []any{o["not"]}) {
				tests(part)
			}
		}
	}
	tests(q["where"])
	for _, words := range items(q["order"]) {
		use(items(words)[0])
	}
	for column := range fields(q["on"]) {
		use(column)
	}
	for _, column := range slices.Concat(items(q["group"]), items(q["aggregate"])[min(len(items(q["aggregate"])), 1):]) {
		use(column)
	}
	for _, child := range fields(q["related"]) {
		joins(fields(child))
	}
	return used
}

// chosenColumns returns those that an answer shows unless they are hidden, in the table's order.
func (c *Case) chosenColumns(q object) (chosen []string) {
	t := c.table(q["from"])
	for _, column := range t.Columns {
		ordered := slices.ContainsFunc(t.order(q), func(s sorting) bool { return s.column.Name == column.Name })
		if q["select"] == nil || ordered || slices.Contains(items(q["select"]), any(column.Name)) {
			chosen = append(chosen, column.Name)
		}
	}
	return chosen
}

// junctionOf returns the junction of a many-to-many relation, as a query that chooses no column and leads to the target.
func junctionOf(q object) object {
	junction, target := splitJunction(q)
	junction["select"], junction["related"] = []any{}, object{"": target}
	return junction
}

func (r *reference) mayRead(of *record, family int) bool {
	rule := r.familyRule(of.table.Name, family)
	if rule == nil || r.rule {
		return true
	}
	if r.whole == nil {
		r.whole = newReference(r.Case, r.db, r.binding)
		r.whole.rule = true
	}
	return r.whole.eval(r.asRule(rule), of) == yes
}

// mayReadAll reports whether the user may read all these families of a row.
func (r *reference) mayReadAll(of *record, families map[int]bool) bool {
	return !slices.ContainsFunc(slices.Collect(maps.Keys(families)), func(family int) bool { return !r.mayRead(of, family) })
}

// sent returns what a replica holds of a row for the sake of some families: the row, or the readable ones as pieces.
func (r *reference) sent(of *record, families map[int]bool) (pieces []*record) {
	if len(r.Families[of.table.Name]) == 0 {
		return []*record{of}
	}
	for _, family := range slices.Sorted(maps.Keys(families)) {
		if r.mayRead(of, family) {
			pieces = append(pieces, r.piece(of, family))
		}
	}
	return pieces
}

// sentAsResult is sent for a row of a query's answer.
func (r *reference) sentAsResult(q object, result *record) []*record {
	families := r.usedFamilies(q)
	for _, column := range r.chosenColumns(q) {
		families[r.familyOf(q["from"], column)] = true
	}
	return r.sent(result, families)
}

// sentWhole is sent for all of a row's families.
func (r *reference) sentWhole(of *record) []*record {
	return r.sentAsResult(object{"from": of.table.Name}, of)
}

func (c *Case) piece(of *record, family int) *record {
	piece := &record{table: of.table, whole: of}
	for i, column := range of.table.Columns {
		cell := of.cells.Cell(i)
		if c.familyOf(of.table.Name, column.Name) != family && !slices.Contains(of.table.Key, column.Name) {
			cell = nil
		}
		piece.cells = piece.cells.Append(cell)
	}
	piece.label = fmt.Sprint(label(of.engine, piece.cells), "#", 1<<family)
	piece.cells = piece.cells.Append(row.Cell{1 << family})
	return piece
}

// heldLabel names a row or a piece of a client, whose schema has its table as sent.
func heldLabel(plain, sent *row.Table, cells row.Row) string {
	if sent.Families() == 0 {
		return label(plain, withoutExtra(plain, cells))
	}
	return fmt.Sprint(label(plain, withoutExtra(plain, cells[:len(cells)-2])), "#", cells[len(cells)-1])
}

// spellColumns writes the columns that a row of an answer has, unless those are all of its table's.
func spellColumns(t *Table, shown []string) string {
	if len(shown) == len(t.Columns) {
		return ""
	}
	return "{" + strings.Join(shown, ",") + "}"
}

func (r *reference) shownColumns(q object, result *record) string {
	hidden := func(column string) bool { return !r.mayRead(result, r.familyOf(q["from"], column)) }
	return spellColumns(result.table, slices.DeleteFunc(r.chosenColumns(q), hidden))
}

// labelAmong writes a client's row as that one of some records which it equals in the columns that it has.
func labelAmong(records []*record, r replica.Row) string {
	for _, candidate := range records {
		if candidate.table.Name != r.Table() {
			continue
		}
		shown := slices.DeleteFunc(r.Columns(), func(name string) bool { return candidate.table.position(name) < 0 })
		var cells row.Row
		for i, column := range candidate.table.Columns {
			cell := candidate.cells.Cell(i)
			if !slices.Contains(shown, column.Name) {
				cell = nil
			}
			cells = cells.Append(cell)
		}
		if bytes.Equal(cells, withoutExtra(candidate.engine, r.Bytes())) {
			return candidate.label + spellColumns(candidate.table, shown)
		}
	}
	text, _ := r.MarshalJSON() // it cannot fail
	return "no such row: " + string(text)
}

// mayRead returns the condition on which the user may read a family of the scope's row.
func (t *translator) mayRead(s scope, family int) string {
	rule := t.familyRule(s.table.Name, family)
	if rule == nil || s.rule {
		return "true"
	}
	return t.cond(t.asRule(rule), scope{s.table, s.alias, true})
}

// shownColumns returns an expression for what spellColumns writes.
func (t *translator) shownColumns(q object, s scope) string {
	if q["select"] == nil && t.Families[s.table.Name] == nil {
		return "''"
	}
	all := make([]string, len(s.table.Columns))
	for i, column := range s.table.Columns {
		all[i] = column.Name
	}
	shown := joinMapped(t.chosenColumns(q), func(column string) string {
		return fmt.Sprintf("CASE WHEN %s THEN %s END", t.mayRead(s, t.familyOf(s.table.Name, column)), quoteText(column))
	})
	return fmt.Sprintf("coalesce('{' || nullif(concat_ws(',', %s), %s) || '}', '')", shown, quoteText(strings.Join(all, ",")))
}
