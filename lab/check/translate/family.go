package translate

import (
	"fmt"
	"slices"
	"strings"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

// This file is "Column families" of protocol/README.md. The checker keeps a row's pieces joined, with NULL in the
// columns of the families that are not held. A row's tag stands for its piece of family 0, and pieceTag names the
// others.

// Families is a set of one table's column families, with bit n for family n.
type Families uint8

// Each returns the families of the set, each as a set of its own.
func (f Families) Each() (single []Families) {
	for family := Families(1); family != 0; family <<= 1 {
		if f&family != 0 {
			single = append(single, family)
		}
	}
	return single
}

func PieceTag(tag string, family Families) string {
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

// FamilyOf returns the family that the rules give a column.
func (r Rule) FamilyOf(column string) Families {
	return 1 << (1 + slices.IndexFunc(r.Families, func(f family) bool { return slices.Contains(f.Columns, column) }))
}

// Guarded returns the families that have a read rule of their own.
func (r Rule) Guarded() (guarded Families) {
	for i, f := range r.Families {
		if f.Read != nil {
			guarded |= 2 << i
		}
	}
	return guarded
}

// uses returns the families of the columns that a query tests, orders by, joins on, aggregates or computes from.
func (x *Translation) uses(q *Query) Families {
	used, r := Families(1), x.Rules[q.From]
	use := func(columns ...string) {
		for _, column := range columns {
			used |= r.FamilyOf(column)
		}
	}
	joins := func(child *Query) {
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
		} else if c.other != "" {
			use(c.column, c.other)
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
	use(q.computedFrom()...)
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
func (x *Translation) shows(q *Query, t *pgdata.Table) (shown Families) {
	for place, c := range t.Columns {
		if q.Shows(c.Name, slices.Contains(t.Key, place)) {
			shown |= x.Rules[q.From].FamilyOf(c.Name)
		}
	}
	return shown
}

func (q *Query) Shows(column string, inKey bool) bool {
	ordered := slices.ContainsFunc(q.Order, func(term []string) bool { return term[0] == column })
	return q.Select == nil || inKey || ordered || slices.Contains(q.Select, column)
}

// Has says that the user may read some families of a row, or on a replica that those are held.
func (x *Translation) Has(s Source, wanted Families) string {
	r, parts := x.Rules[s.Table.Name], []string{"true"}
	switch {
	case s.raw || wanted <= 1:
	case x.OnReplica:
		return fmt.Sprintf("%s.lab_families & %d = %[2]d", s.Alias, wanted)
	default:
		s.raw = true
		for i, f := range r.Families {
			if wanted&(2<<i) != 0 && f.Read != nil {
				parts = append(parts, x.Condition(f.Read, s))
			}
		}
	}
	return "(" + strings.Join(parts, " AND ") + ")"
}

// pieces returns an array with the tags of those of some families of a row that the user may read, other than family 0.
func (x *Translation) pieces(s Source, wanted Families) string {
	tags := noEvidence
	for _, family := range (wanted &^ 1).Each() {
		tags += fmt.Sprintf(" || ARRAY(SELECT %s || %s WHERE %s)", s.Tag(), pgdata.Quote(PieceTag("", family)), x.Has(s, family))
	}
	return "(" + tags + ")"
}

// EveryFamily is what a key column belongs to.
const EveryFamily Families = 0xff
