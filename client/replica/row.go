package replica

import (
	"bytes"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"
	"weak"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Row is one row of an answer, with its related rows.
type Row struct {
	query   *query.Query
	pending *Span
	data    row.Row
	absent  []int    // the columns whose value is Absent
	related [][]Row  // in the order of query.Related
	rank    *rank    // nil unless its list is a root with a Ranking
	reading *Reading // if the program has said what it knows
}

// Table returns the name of the row's table. It is empty for the answer of an aggregate.
func (r Row) Table() string {
	if r.reading != nil && r.reading.name != "" {
		return r.reading.name
	}
	return r.query.Table.Name
}

// Bytes returns the row as the protocol encodes it, with NULL in each column that it lacks. The caller must not change it.
func (r Row) Bytes() []byte {
	if r.query.Select == nil && r.query.Families == 0 {
		return r.data
	}
	var cells row.Row
	for i, rest := 0, r.data; i < len(r.query.Table.Columns); i++ {
		var c row.Cell
		if c, rest = rest.Next(); !r.has(i) {
			c = nil
		}
		cells = cells.Append(c)
	}
	return cells
}

// Has reports whether the row has a value for the column, be that NULL.
func (r Row) Has(column string) bool {
	_, _, has := r.cell(column)
	return has
}

// cell returns a column's value by a name that the program knows, or else by any that stands for the column.
func (r Row) cell(name string) (t *row.Type, c row.Cell, has bool) {
	for i := 0; r.reading != nil && i < len(r.reading.columns); i++ {
		if known := &r.reading.columns[i]; known.Name == name {
			return known.value(r)
		}
	}
	if i := r.find(name); i >= 0 && r.has(i) {
		return r.query.Table.Type(i), r.query.Table.Cell(r.data, i), true
	}
	return nil, nil, false
}

// find returns the number of a stored or a computed column, or -1.
func (r Row) find(name string) int {
	for _, column := range r.query.Computed {
		if r.query.Table.ColumnAt(column).Name == name {
			return column
		}
	}
	return r.query.Table.ColumnCalled(name)
}

// shadowed reports whether a computed column has taken a stored one's name.
func (r Row) shadowed(column int) bool {
	return r.query.Computed != nil && r.find(r.query.Table.Columns[column].Name) != column
}

func (r Row) has(column int) bool {
	if c := r.query.Table.Computed(column); c != nil {
		return !slices.ContainsFunc(c.From, func(from int) bool { return slices.Contains(r.absent, from) })
	}
	return r.shows(column) && !slices.Contains(r.absent, column)
}

// shows is false for a column that is gone, that the query did not choose, or that is hidden.
func (r Row) shows(column int) bool {
	q, t := r.query, r.query.Table
	return t.Columns[column].Name != "" && (q.Select == nil || slices.Contains(q.Select, column)) &&
		(q.Families == 0 || t.FamiliesIn(r.data)&t.FamilyOf(column) != 0)
}

// Columns returns the names of the row's columns, in the table's order. If the query has a "select", those are the chosen
// ones, with the key and the columns of the order. A column that a rule hides in this row, or that is Absent, is not among them.
// The computed columns come last. If the query has a Knows, the names and their order are those of that.
func (r Row) Columns() []string {
	names := make([]string, 0, len(r.query.Table.Columns))
	if r.reading != nil {
		for i := range r.reading.columns {
			if _, _, has := r.reading.columns[i].value(r); has {
				names = append(names, r.reading.columns[i].Name)
			}
		}
		return names
	}
	for i, c := range r.query.Table.Columns {
		if r.has(i) && !r.shadowed(i) {
			names = append(names, c.Name)
		}
	}
	for _, column := range r.query.Computed {
		if r.has(column) {
			names = append(names, r.query.Table.ColumnAt(column).Name)
		}
	}
	return names
}

// AbsentColumns returns the names of the columns that a pending write has left to Postgres.
func (r Row) AbsentColumns() (names []string) {
	for _, column := range r.absent {
		if name := r.query.Table.Columns[column].Name; name != "" {
			names = append(names, name)
		}
	}
	return names
}

// Relations returns the names of the query's related lists, sorted.
func (r Row) Relations() []string {
	names := make([]string, len(r.related))
	for i, child := range r.query.Related {
		names[i] = child.Name
	}
	return names
}

// Related returns the related rows of that name.
func (r Row) Related(name string) []Row {
	if i := r.relation(name); i >= 0 {
		return r.relatedAt(i)
	}
	return nil
}

func (r Row) relation(name string) int {
	return slices.IndexFunc(r.query.Related, func(child query.Related) bool { return child.Name == name })
}

func (r Row) relatedAt(i int) []Row { return r.reading.ofRelation(i).on(r.related[i]) }

// Get returns a column's value, with nothing rounded. It is nil only for NULL. It is Absent if the column is
// hidden, not selected or not synced, or if the row is pending and Postgres has yet to make the value.
//
//	bool                       bool
//	int                        int64
//	float                      float64; a real has the digits that Postgres prints, as in 0.1
//	numeric, text, uuid, enum  string
//	date, timestamp            time.Time in UTC, or the string "infinity" or "-infinity"
//	time                       time.Duration since midnight
//	json                       json.RawMessage
//	bytes                      []byte
//	array                      []any, nested once for each further dimension
func (r Row) Get(column string) any {
	t, c, has := r.cell(column)
	if !has {
		return Absent{}
	}
	return value(t, c)
}

// unix2000 is where Postgres starts counting time.
const unix2000 = 946_684_800

// markedNull is a JSON null, and a mark that lies beyond the end of its slice. So it reads as any other null, but can be
// told from one that json.Unmarshal has made, which may stand for SQL's NULL.
const markedNull = "null\xffjson"

// JSONNull returns a null that is known to be JSON's.
func JSONNull() json.RawMessage { return json.RawMessage(markedNull)[:len("null")] }

// IsJSONNull reports whether JSONNull has made a value.
func IsJSONNull(raw json.RawMessage) bool {
	return string(raw) == "null" && bytes.HasPrefix(raw[:cap(raw)], []byte(markedNull))
}

func value(t *row.Type, c row.Cell) any {
	if c == nil {
		return nil
	}
	switch t.Kind {
	case row.Bool:
		return c[0] != 0
	case row.Int:
		return c.Int()
	case row.Float:
		return t.Decimal(c)
	case row.UUID:
		return fmt.Sprintf("%x-%x-%x-%x-%x", c[:4], c[4:6], c[6:8], c[8:10], c[10:])
	case row.Date, row.Timestamp:
		return instant(t.Kind, c.Int())
	case row.Time:
		return time.Duration(c.Int()) * time.Microsecond
	case row.JSON:
		if string(c) == "null" {
			return JSONNull()
		}
		return json.RawMessage(bytes.Clone(c))
	case row.Bytes:
		return bytes.Clone([]byte(c))
	case row.Array:
		dims, elements := c.Array()
		return list(t.Elem, dims, &elements)
	}
	return string(c)
}

func instant(kind row.Kind, v int64) any {
	switch {
	case v == row.Infinity:
		return "infinity"
	case v == row.MinusInfinity:
		return "-infinity"
	case kind == row.Date:
		return time.Unix(unix2000+v*86_400, 0).UTC()
	}
	return time.Unix(unix2000+v/1e6, v%1e6*1e3).UTC()
}

// list consumes the elements of one array, or of one slice of a larger array.
func list(elem *row.Type, dims []row.Dimension, elements *row.Row) []any {
	if len(dims) == 0 {
		return []any{}
	}
	items := make([]any, dims[0].Length)
	for i := range items {
		if len(dims) > 1 {
			items[i] = list(elem, dims[1:], elements)
			continue
		}
		var c row.Cell
		c, *elements = elements.Next()
		items[i] = value(elem, c)
	}
	if dims[0].Lower != 1 || elem.Kind == row.JSON {
		first := weak.Make(&items[0])
		lowerBounds.Store(first, dims[0].Lower)
		runtime.AddCleanup(&items[0], lowerBounds.Delete, any(first))
	}
	return items
}

// lowerBounds has what a list cannot say of itself, by a weak pointer to its first item.
var lowerBounds sync.Map

// LowerBound returns the lower bound of a list that Row.Get has made of a dimension of an array. It knows only those that
// do not start at 1, and those of an array of JSON, in which another list could be an element.
func LowerBound(list []any) (lower int, known bool) {
	if len(list) > 0 {
		if lower, known := lowerBounds.Load(weak.Make(&list[0])); known {
			return lower.(int), true
		}
	}
	return 1, false
}

// sameColumns trusts equal data only within one schema. Under another, the same bytes may have other names, or other families.
func (r Row) sameColumns(other Row) bool {
	sameValue := func(a, b int) bool { return r.query.Table.Cell(r.data, a).Same(other.query.Table.Cell(other.data, b)) }
	return r.query.Table == other.query.Table && bytes.Equal(r.data, other.data) && slices.Equal(r.absent, other.absent) &&
		slices.Equal(r.query.Computed, other.query.Computed) ||
		bytes.Equal(r.Bytes(), other.Bytes()) && slices.Equal(r.Columns(), other.Columns()) &&
			slices.EqualFunc(r.query.Computed, other.query.Computed, sameValue)
}
