package row

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// ErrMigrating marks the absence of a table or column that is expected back under a later schema.
var ErrMigrating = errors.New("for now")

// Absence says why a name that clients may know is not in the schema.
type Absence struct {
	Reason  string `json:"reason"`
	Passing bool   `json:"passing,omitempty"`
	// Withdrawn says that the configuration no longer lets the column leave a node, not even under an older schema.
	Withdrawn bool `json:"withdrawn,omitempty"`
}

// passing returns, without their reasons, the absences that will end by themselves, or nil.
func passing(lacks map[string]Absence) (some map[string]Absence) {
	for name, absence := range lacks {
		if !absence.Passing {
			continue
		} else if some == nil {
			some = map[string]Absence{}
		}
		some[name] = Absence{Passing: true}
	}
	return some
}

// lacksOf returns the Lacks of what is left of a table. A column that it has had or awaited, and that the later table has,
// will come back to whoever moves on to that.
func (t *Table) lacksOf(left, now *Table) map[string]Absence {
	lacks, names := maps.Clone(now.Lacks), slices.Collect(maps.Keys(passing(t.Lacks)))
	for _, c := range t.Columns {
		names = append(append(names, c.Name), c.Formerly...)
	}
	for _, name := range names {
		if left.ColumnCalled(name) >= 0 || now.ColumnCalled(name) < 0 {
			continue
		} else if lacks == nil {
			lacks = map[string]Absence{}
		}
		lacks[name] = Absence{Reason: "its rows are being sent again", Passing: true}
	}
	return lacks
}

// WhyClosed explains Table.Closed.
const WhyClosed = "Postgres has gone back to an earlier state, as after a restore, and the table's rules have yet to be applied again"

// Explain adds the reason, if there is one, to the error for a missing name.
func (a Absence) Explain(err error) error {
	switch {
	case a.Passing:
		return fmt.Errorf("%w %w: %s", err, ErrMigrating, a.Reason)
	case a.Reason != "":
		return fmt.Errorf("%w: %s", err, a.Reason)
	}
	return err
}

// Vacancy returns a table that only takes up an id.
func Vacancy() *Table { return &Table{Hidden: true, Columns: []Column{{}}, Key: []int{0}} }

// Heir returns the table that has the stored rows of one from another schema of the epoch, or nil.
func (s *Schema) Heir(old *Table) *Table {
	inherits := func(t *Table) bool { return t.Birth == old.Birth && t.Name == old.Name }
	if int(old.ID) < len(s.Tables) && inherits(s.Tables[old.ID]) {
		return s.Tables[old.ID]
	} else if i := slices.IndexFunc(s.Tables, inherits); i >= 0 {
		return s.Tables[i]
	}
	return nil
}

// Clone returns a schema that shares nothing with s.
func (s *Schema) Clone() *Schema {
	clone, _ := ParseSchema(s.Text()) // it is well formed
	return clone
}

// Backfilled returns the schema as it will be once every hidden table is served, but for the tables' ids.
func (s *Schema) Backfilled() *Schema {
	filled := s.Clone()
	for _, t := range filled.Tables {
		if t.Hidden && t.Name != "" {
			filled.byName[t.Name] = t
		}
	}
	return filled
}

// Text returns what ParseSchema reads.
func (s *Schema) Text() []byte {
	text, _ := json.Marshal(s) // nothing in a Schema can fail to marshal
	return text
}

// Usable reports whether a plan may use the index.
func (x *Index) Usable() bool { return !x.Retired && !x.Unbuilt }

// Same reports whether an index of another revision of the table has the same entries under the same keys.
func (x *Index) Same(y *Index) bool {
	var sameColumn func(a, b int) bool
	sameColumn = func(a, b int) bool {
		if p, q := x.Table.Computed(a), y.Table.Computed(b); p != nil || q != nil {
			return p != nil && q != nil && p.Key == q.Key && slices.EqualFunc(p.From, q.From, sameColumn)
		}
		p, q := &x.Table.Columns[a], &y.Table.Columns[b]
		shared := min(len(p.Type.Labels), len(q.Type.Labels)) // a label sorts by its place
		return p.ID == q.ID && slices.Equal(p.Type.Labels[:shared], q.Type.Labels[:shared])
	}
	return slices.EqualFunc(x.Order, y.Order, func(a, b Sort) bool {
		return a.Desc == b.Desc && a.NullsLow == b.NullsLow && a.Path == b.Path && sameColumn(a.Column, b.Column)
	}) && slices.EqualFunc(x.Only, y.Only, func(a, b Restriction) bool {
		return sameColumn(a.Column, b.Column) && reflect.DeepEqual(a.Ranges, b.Ranges)
	})
}

// Cast turns the rows of one revision of a table into those of another.
type Cast struct {
	Indexes []int // for each index of the target, its number in the source, or -1
	Idle    bool  // both have the same cells and the same indexes

	to        *Table
	places    []int // for each column of the target, its place in the source, or -1
	sameCells bool
}

// From returns the cast from another revision of the table.
func (t *Table) From(source *Table) *Cast {
	if known, ok := t.casts.Load(source); ok {
		return known.(*Cast)
	}
	c := &Cast{to: t, sameCells: len(t.Columns) == len(source.Columns)}
	for i, column := range t.Columns {
		place := slices.IndexFunc(source.Columns, func(other Column) bool { return other.ID == column.ID })
		c.places, c.sameCells = append(c.places, place), c.sameCells && place == i
	}
	c.Idle = c.sameCells && len(t.Indexes) == len(source.Indexes)
	for i, x := range t.Indexes {
		number := slices.IndexFunc(source.Indexes, x.Same)
		c.Indexes, c.Idle = append(c.Indexes, number), c.Idle && number == i
	}
	t.casts.Store(source, c)
	return c
}

// Row returns a row as the target has it, which is r itself if the cells are the same. No row stays no row.
func (c *Cast) Row(r Row) Row {
	if c.sameCells || r == nil {
		return r
	}
	out, rest, at := make(Row, 0, len(r)+16), r, 0
	for i, place := range c.places {
		cell := c.to.Columns[i].Missing
		if place >= 0 && place < at {
			rest, at = r, 0
		}
		for ; at <= place; at++ {
			cell, rest = rest.Next()
		}
		out = out.Append(cell)
	}
	return out
}

// ParseTable reads what json.Marshal made of one table of a schema.
func ParseTable(text []byte) (*Table, error) {
	var t *Table
	if err := json.Unmarshal(text, &t); err != nil || t == nil || !t.wellFormed() {
		return nil, cmp.Or(err, errors.New("a table is malformed"))
	}
	t.Complete()
	return t, nil
}
