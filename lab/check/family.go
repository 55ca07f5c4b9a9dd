package check

import (
	"fmt"
	"slices"
	"strings"
)

// This file is "Column families" of protocol/README.md. The checker keeps a row's pieces joined, with NULL in the
// columns of the families that are not held. A row's tag stands for its piece of family 0, and pieceTag names the
// others.

// families is a set of one table's column families, with bit n for family n.
type families uint8

// each returns the families of the set, each as a set of its own.
func (f families) each() (single []families) {
	for family := families(1); family != 0; family <<= 1 {
		if f&family != 0 {
			single = append(single, family)
		}
	}
	return single
}

func pieceTag(tag string, family families) string {
	if family <= 1 {
		return tag
	}
	return fmt.Sprint(tag, "#", family)
}

// family is an entry of a rule's "families".
type family struct {
	Columns []string
	Read    *condition
}

// familyOf returns the family that the rules give a column.
func (r rule) familyOf(column string) families {
	return 1 << (1 + slices.IndexFunc(r.Families, func(f family) bool { return slices.Contains(f.Columns, column) }))
}

// guarded returns the families that have a read rule of their own.
func (r rule) guarded() (guarded families) {
	for i, f := range r.Families {
		if f.Read != nil {
			guarded |= 2 << i
		}
	}
	return guarded
}

// uses returns the families of the columns that a query tests, orders by, joins on or aggregates.
func (x *translation) uses(q *query) families {
	used, r := families(1), x.rules[q.From]
	use := func(columns ...string) {
		for _, column := range columns {
			used |= r.familyOf(column)
		}
	}
	joins := func(child *query) {
		if child.Via != nil {
			child = child.Via
		}
		for _, column := range child.On {
			use(column)
		}
	}
	var tests func(c *condition)
	tests = func(c *condition) {
		if c.operator == "search" {
			use(c.searched()...)
		} else if c.form == formTest {
			use(c.column)
		} else if c.form == formExists {
			joins(c.query)
		}
		for _, branch := range c.branches {
			tests(branch)
		}
	}
	tests(q.filter())
	for _, term := range q.Order {
		use(term[0])
	}
	for column := range q.On {
		use(column)
	}
	use(slices.Concat(q.Group, q.Aggregate[min(len(q.Aggregate), 1):])...)
	for _, child := range q.Related {
		joins(child)
	}
	return used
}

// shows returns the families of the columns that a query's answer shows.
func (x *translation) shows(q *query, t *table) (shown families) {
	for place, c := range t.Columns {
		if q.shows(c.Name, slices.Contains(t.Key, place)) {
			shown |= x.rules[q.From].familyOf(c.Name)
		}
	}
	return shown
}

func (q *query) shows(column string, inKey bool) bool {
	ordered := slices.ContainsFunc(q.Order, func(term []string) bool { return term[0] == column })
	return q.Select == nil || inKey || ordered || slices.Contains(q.Select, column)
}

// has says that the user may read some families of a row, or on a replica that those are held.
func (x *translation) has(s source, wanted families) string {
	r, parts := x.rules[s.table.Name], []string{"true"}
	switch {
	case s.raw || wanted <= 1:
	case x.onReplica:
		return fmt.Sprintf("%s.lab_families & %d = %[2]d", s.alias, wanted)
	default:
		s.raw = true
		for i, f := range r.Families {
			if wanted&(2<<i) != 0 && f.Read != nil {
				parts = append(parts, x.condition(f.Read, s))
			}
		}
	}
	return "(" + strings.Join(parts, " AND ") + ")"
}

// pieces returns an array with the tags of those of some families of a row that the user may read, other than family 0.
func (x *translation) pieces(s source, wanted families) string {
	tags := noEvidence
	for _, family := range (wanted &^ 1).each() {
		tags += fmt.Sprintf(" || ARRAY(SELECT %s || %s WHERE %s)", s.tag(), quote(pieceTag("", family)), x.has(s, family))
	}
	return "(" + tags + ")"
}

// undivide takes the column that names a piece's family out of the description of a table, if that has families.
func (d *describedTable) undivide() (byPlace []families, _ error) {
	divided := false
	for _, c := range d.Columns {
		byPlace, divided = append(byPlace, 1<<c.Family), divided || c.Family > 0
	}
	last := len(d.Columns) - 1
	if !divided {
		return nil, nil
	} else if d.Columns[last].Name != "" || slices.Index(d.Key, last) != len(d.Key)-1 {
		return nil, fmt.Errorf("%s has families, but its key does not end with the family", d.Name)
	}
	d.Columns, d.Key = d.Columns[:last], d.Key[:len(d.Key)-1]
	for _, place := range d.Key {
		if place >= 0 && place < last {
			byPlace[place] = everyFamily
		}
	}
	return byPlace[:last], nil
}

// everyFamily is what a key column belongs to.
const everyFamily families = 0xff

// all returns the families that a row of the table can have. An undivided table has just family 0.
func (t *synced) all() families {
	all := families(1)
	for _, family := range t.families {
		if family != everyFamily {
			all |= family
		}
	}
	return all
}

// familyOf returns the family that the node's schema gives one of t.columns.
func (t *synced) familyOf(column int) families {
	for _, place := range t.nameless {
		if place <= column {
			column++
		}
	}
	if t.families == nil {
		return 1
	}
	return t.families[column]
}

// splitPiece takes a row or a key from a patch, and returns it without the cell that names its family.
func (t *synced) splitPiece(data []byte) (rest []byte, _ families, _ error) {
	if t.families == nil {
		return data, 1, nil
	}
	n := len(data) - 2
	if n < 0 || data[n] != 2 || !slices.Contains(t.all().each(), families(data[n+1])) {
		return nil, 0, fmt.Errorf("a piece of %s names none of its families", t.Name)
	}
	return data[:n], families(data[n+1]), nil
}

// mix returns a row with the key and some families from data, and the other families of an older row, if there is one.
func (t *synced) mix(data []byte, taken families, older *heldRow) *heldRow {
	if t.families == nil {
		return &heldRow{table: t, data: data, families: 1}
	}
	mixed := &heldRow{table: t, families: taken}
	cells, _ := splitCells(data) // both rows have been checked
	kept := make([]cell, len(cells))
	if older != nil {
		kept, _ = splitCells(older.data)
		mixed.families |= older.families
	}
	for place, c := range cells {
		if t.families[place]&taken == 0 {
			c = kept[place]
		}
		mixed.data = appendCell(mixed.data, c)
	}
	return mixed
}

// pieces returns what a node has sent of a row, which may be nil.
func (r *heldRow) pieces() (pieces [][]byte) {
	if r == nil {
		return nil
	} else if r.table.families == nil {
		return [][]byte{r.data}
	}
	for _, family := range r.families.each() {
		pieces = append(pieces, appendCell(r.table.mix(r.data, family, nil).data, cell{byte(family)}))
	}
	return pieces
}

// shownBy returns a held row's cells, with NULL in those that a query does not show.
func (r *heldRow) shownBy(q *query) []cell {
	cells := r.cells()
	for i, c := range r.table.columns {
		if !q.shows(c.Name, slices.Contains(r.table.key, i)) {
			cells[i] = nil
		}
	}
	return cells
}
