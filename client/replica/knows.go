package replica

import (
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Knows says what a program reads of a query's rows, as the database was when the program was built. The program then
// gets each row with exactly these columns, under these names and in these types, or does not get that row.
type Knows struct {
	Table   string            `json:"table,omitempty"` // for Row.Table
	Columns []KnownColumn     `json:"columns"`
	Related map[string]*Knows `json:"related,omitempty"`
	// Params has the types for which the query's params are made, as in KnownColumn. That of a list is its items'.
	Params map[string]string `json:"params,omitempty"`
}

// KnownColumn is a stored or a computed column, or an aggregate's value.
type KnownColumn struct {
	Name string `json:"name"`
	// Type is as in pg_type, such as "int4", or "text[]" for an array. Without it, any type will do.
	Type string `json:"type,omitempty"`
	// Null says that the program can take NULL.
	Null bool `json:"null,omitempty"`
	// Absent says that the program can tell a value that a rule hides, or that Postgres has yet to make, from any
	// other.
	Absent bool `json:"absent,omitempty"`
}

// Misfit is why a row cannot be given to a program.
type Misfit struct {
	Cause   Cause
	Message string
}

// Cause says when a Misfit will pass. The longer that takes, the greater it is.
type Cause uint8

// The causes.
const (
	Unsaved    Cause = iota // a pending write has left the value to Postgres
	Backfilled              // the nodes are reading the column anew
	Outdated                // the program and the schema differ
)

// Reading is a Knows, matched with one part of a compiled query. It never changes.
type Reading struct {
	name     string // of the table, for the program
	table    *row.Table
	columns  []readColumn
	suspect  []*readColumn // those that even a saved row may lack, or have in a type that does not fit
	required []*readColumn // those that must not be NULL, by place
	related  []*Reading    // in the order of the query's; nil for a relation of which nothing is known
}

type readColumn struct {
	KnownColumn
	place int       // -1 if the query has no such column
	as    *row.Type // nil if the program reads it in the replica's type
}

// Reading is the one place where the names that a program knows are resolved for an answer.
func (q *Query) Reading(knows *Knows) *Reading { return newReading(q.root, knows) }

func newReading(q *query.Query, knows *Knows) *Reading {
	if knows == nil {
		return nil
	} else if q.Junction {
		q = q.Related[0].Query
	}
	if q.Aggregate != nil {
		q = &query.Query{Table: q.Answer()}
	}
	columns := withSelected(knows.Columns, q)
	r := &Reading{name: knows.Table, table: q.Table, columns: make([]readColumn, len(columns))}
	for i, known := range columns {
		c := &r.columns[i]
		*c = readColumn{KnownColumn: known, place: Row{query: q}.find(known.Name)}
		if c.place >= 0 && !row.IsComputed(c.place) && q.Select != nil && !slices.Contains(q.Select, c.place) {
			c.place = -1
		} else if c.place >= 0 {
			c.as = readAs(known.Type, q.Table.Type(c.place))
		}
		if c.place < 0 || c.as != nil || q.Families != 0 && !c.Absent {
			r.suspect = append(r.suspect, c)
		}
		if c.place >= 0 && !c.Null {
			r.required = append(r.required, c)
		}
	}
	slices.SortFunc(r.required, func(a, b *readColumn) int { return a.place - b.place })
	for _, child := range q.Related {
		r.related = append(r.related, newReading(child.Query, knows.Related[child.Name]))
	}
	return r
}

// withSelected adds the further columns that a "select" has for its order's sake, since the next page's cursor needs
// them.
func withSelected(columns []KnownColumn, q *query.Query) []KnownColumn {
	for _, place := range q.Select {
		isKnown := func(c KnownColumn) bool { return Row{query: q}.find(c.Name) == place }
		if name := q.Table.ColumnAt(place).Name; !slices.ContainsFunc(columns, isKnown) && (Row{query: q}).relation(name) < 0 {
			columns = append(slices.Clip(columns), KnownColumn{Name: name, Null: true, Absent: true})
		}
	}
	return columns
}

// Fit returns the rows of an answer that fit the program, as it reads them, and the most lasting reason why others do
// not. A row fits only if its related rows do, since the program would take a missing one for none.
func (r *Reading) Fit(rows []Row) (fitting []Row, worst *Misfit) {
	if r == nil || len(rows) == 0 {
		return rows, nil
	}
	fitting, lists := make([]Row, 0, len(rows)), judgedLists{}
	for _, given := range rows {
		if misfit := lists.misfit(r, given); misfit != nil {
			worst = worse(worst, misfit)
		} else {
			given.reading = r
			fitting = append(fitting, given)
		}
	}
	return fitting, worst
}

func worse(a, b *Misfit) *Misfit {
	if a == nil || b != nil && b.Cause > a.Cause {
		return b
	}
	return a
}

// judgedLists has the misfits of the lists that have relations, by their first row, since parents may share them.
type judgedLists map[*Row]*Misfit

func (lists judgedLists) misfit(r *Reading, given Row) *Misfit {
	worst := r.misfit(given)
	for i, rows := range given.related {
		related := r.related[i]
		if related == nil || len(rows) == 0 {
			continue
		}
		misfit, judged := lists[&rows[0]]
		for j := 0; !judged && j < len(rows); j++ {
			misfit = worse(misfit, lists.misfit(related, rows[j]))
		}
		if worst = worse(worst, misfit); len(related.related) > 0 {
			lists[&rows[0]] = misfit
		}
	}
	return worst
}

func (r *Reading) ofRelation(i int) *Reading {
	if r == nil {
		return nil
	}
	return r.related[i]
}

// on returns rows that are read in this way. Their related rows are given theirs when they are asked for.
func (r *Reading) on(rows []Row) []Row {
	if r == nil {
		return rows
	}
	rows = slices.Clone(rows)
	for i := range rows {
		rows[i].reading = r
	}
	return rows
}

func (r *Reading) misfit(given Row) *Misfit {
	for _, c := range r.suspect {
		switch {
		case c.place < 0 && r.table.Lacks[c.Name].Passing:
			return r.because(Backfilled, c, "which is being backfilled")
		case c.place < 0:
			return r.because(Outdated, c, "which is not synced")
		case !row.IsComputed(c.place) && !given.shows(c.place) && !c.Absent:
			return r.because(Outdated, c, "which a rule hides")
		case c.as != nil && given.has(c.place):
			held, cell := r.table.Type(c.place), r.table.Cell(given.data, c.place)
			converted, exact := convert(held, c.as, cell)
			// Two spellings of one value would be two keys, of which the program could name only one.
			if !exact || isText(held.Kind) && slices.Contains(r.table.Key, c.place) && !reread(c.as, held, converted).Same(cell) {
				return r.because(Outdated, c, "whose type has changed, and which has a value that no "+c.Type+" can be")
			}
		}
	}
	var cell row.Cell
	rest, next := given.data, 0
	for _, c := range r.required {
		for ; next <= c.place && !row.IsComputed(c.place); next++ {
			cell, rest = rest.Next()
		}
		if row.IsComputed(c.place) {
			cell = r.table.Cell(given.data, c.place)
		}
		switch {
		case cell != nil && len(given.absent) == 0:
		case !given.has(c.place) && !c.Absent, given.has(c.place) && cell == nil && !r.table.ColumnAt(c.place).Nullable:
			return r.because(Unsaved, c, "to which a pending write gives no value")
		case given.has(c.place) && cell == nil:
			return r.because(Outdated, c, "which may now be NULL")
		}
	}
	return nil
}

func (r *Reading) because(cause Cause, c *readColumn, why string) *Misfit {
	name := strings.TrimPrefix(r.table.Name+"."+c.Name, ".") // an aggregate's table has no name
	return &Misfit{cause, "the app reads " + name + ", " + why}
}

// value returns a column of a row that fits, or a stand-in other than NULL.
func (c *readColumn) value(of Row) (t *row.Type, cell row.Cell, has bool) {
	table := of.query.Table
	t, cell, has = table.Type(c.place), table.Cell(of.data, c.place), of.has(c.place)
	if !has && !c.Absent {
		cell = standInOf(table, of.data, c.place)
		has = cell != nil
	}
	if has && c.as != nil {
		cell, has = convert(t, c.as, cell)
		t = c.as
	}
	return t, cell, has
}
