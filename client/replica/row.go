package replica

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/row"
)

// Row is one row of an answer, with its related rows.
type Row struct {
	query   *query.Query
	data    row.Row
	related [][]Row // in the order of query.Related
}

// Table returns the name of the row's table. It is empty for the answer of an aggregate.
func (r Row) Table() string { return r.query.Table.Name }

// Bytes returns the row as the protocol encodes it. The caller must not change it.
func (r Row) Bytes() []byte { return r.data }

// Columns returns the names of the row's columns, in the table's order.
func (r Row) Columns() []string {
	names := make([]string, 0, len(r.query.Table.Columns))
	for _, c := range r.query.Table.Columns {
		if c.Name != "" {
			names = append(names, c.Name)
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
	for i, child := range r.query.Related {
		if child.Name == name {
			return r.related[i]
		}
	}
	return nil
}

// Get returns a column's value, with nothing rounded. It is nil for NULL and for a column that the table lacks.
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
	i := r.query.Table.Column(column)
	if i < 0 {
		return nil
	}
	return value(r.query.Table.Type(i), r.data.Cell(i))
}

// unix2000 is where Postgres starts counting time.
const unix2000 = 946_684_800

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
	return items
}

// MarshalJSON gives an object of the row's columns, as literals of the query language, followed by its related lists.
func (r Row) MarshalJSON() ([]byte, error) { return r.appendJSON(nil), nil }

func (r Row) appendJSON(dst []byte) []byte {
	separator, rest := byte('{'), r.data
	for i, column := range r.query.Table.Columns {
		var c row.Cell
		c, rest = rest.Next()
		if column.Name == "" {
			continue
		}
		dst = r.query.Table.Type(i).AppendJSON(appendName(append(dst, separator), column.Name), c)
		separator = ','
	}
	for i, child := range r.query.Related {
		dst = append(appendName(append(dst, ','), child.Name), '[')
		for j, related := range r.related[i] {
			if j > 0 {
				dst = append(dst, ',')
			}
			dst = related.appendJSON(dst)
		}
		dst = append(dst, ']')
	}
	return append(dst, '}')
}

func appendName(dst []byte, name string) []byte {
	quoted, _ := json.Marshal(name) // a string always marshals
	return append(append(dst, quoted...), ':')
}

// Equal reports whether two answers to one query are the same.
func Equal(a, b []Row) bool {
	if len(a) > 0 && len(b) > 0 && a[0].query.Table != b[0].query.Table && !slices.Equal(a[0].Columns(), b[0].Columns()) {
		return false // the same bytes may have other names
	}
	return slices.EqualFunc(a, b, func(x, y Row) bool {
		return bytes.Equal(x.data, y.data) && slices.EqualFunc(x.related, y.related, Equal)
	})
}
