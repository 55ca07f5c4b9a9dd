package replica

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/levada-sync/levada/internal/row"
)

// A program that has not said what it Knows may be of any age, so its JSON has a renamed column under all its names.
// One more field, named by those, keeps the value as it was read. When the whole row is written back, that tells which
// was edited.
const asReadPrefix = "$read "

// CursorField is where the native core gives the rows of a page their cursors.
const CursorField = "$cursor"

// backfilled stands in JSON for a column that is being backfilled. Without it, json.Unmarshal would leave a zero.
const backfilled = `{"$levada":"absent"}`

// spelling writes a value.
type spelling = func(*row.Type, []byte, row.Cell) []byte

// MarshalJSON gives an object of the row's columns, as literals of the query language, followed by its related lists.
//
// If its query has no Knows, a renamed column is there under each of its names, and a column that is being backfilled
// has a placeholder that no number, string or time can be decoded from. A write takes the whole object as it is.
func (r Row) MarshalJSON() ([]byte, error) {
	return r.appendJSON(nil, jsonStyle{value: (*row.Type).AppendJSON, formerNames: true, placeholders: true}), nil
}

// AppendJSON writes the names of Columns alone, with a choice of how to write each value. That function may send dst on
// and return it emptied, since the text has a related row once for each parent, and can be far longer than the answer.
func (r Row) AppendJSON(dst []byte, value spelling) []byte {
	return r.appendJSON(dst, jsonStyle{value: value})
}

// AppendJSONForAnyApp also gives a renamed column under its former names, if the query has no Knows.
func (r Row) AppendJSONForAnyApp(dst []byte, value spelling) []byte {
	return r.appendJSON(dst, jsonStyle{value: value, formerNames: true})
}

type jsonStyle struct {
	value                     spelling
	formerNames, placeholders bool
}

// object writes the fields of one.
type object struct {
	text      []byte
	separator byte
	jsonStyle
}

func (o *object) name(name string) {
	o.text, o.separator = append(row.AppendString(append(o.text, o.separator), name), ':'), ','
}

func (o *object) field(name string, t *row.Type, c row.Cell) {
	o.name(name)
	o.text = o.value(t, o.text, c)
}

func (r Row) appendJSON(dst []byte, style jsonStyle) []byte {
	o := object{dst, '{', style}
	if r.reading == nil {
		r.writeColumns(&o)
	}
	for i := 0; r.reading != nil && i < len(r.reading.columns); i++ {
		if t, cell, has := r.reading.columns[i].value(r); has {
			o.field(r.reading.columns[i].Name, t, cell)
		}
	}
	for i, child := range r.query.Related {
		o.name(child.Name)
		o.text = append(o.text, '[')
		for j, related := range r.relatedAt(i) {
			if j > 0 {
				o.text = append(o.text, ',')
			}
			o.text = related.appendJSON(o.text, style)
		}
		o.text = append(o.text, ']')
	}
	if o.separator == '{' {
		o.text = append(o.text, '{')
	}
	return append(o.text, '}')
}

func (r Row) writeColumns(o *object) {
	t, rest := r.query.Table, r.data
	for i := range t.Columns {
		var c row.Cell
		if c, rest = rest.Next(); !r.has(i) {
			continue
		}
		if !r.shadowed(i) {
			o.field(t.Columns[i].Name, t.Type(i), c)
		}
		if o.formerNames {
			for _, name := range r.otherNames(i) {
				o.field(name, t.Type(i), c)
			}
		}
	}
	if o.placeholders && r.query.Select == nil && len(t.Lacks) > 0 {
		for _, name := range slices.Sorted(maps.Keys(t.Lacks)) {
			if t.Lacks[name].Passing && r.find(name) < 0 && r.relation(name) < 0 {
				o.name(name)
				o.text = append(o.text, backfilled...)
			}
		}
	}
	for _, column := range r.query.Computed {
		if c := t.Computed(column); r.has(column) {
			o.field(c.Name, &c.Type, c.Value(r.data))
		}
	}
}

// otherNames returns the former names that still stand for a column, followed by the name for its value as it was read.
func (r Row) otherNames(column int) (names []string) {
	c := &r.query.Table.Columns[column]
	for _, name := range c.Formerly {
		if r.find(name) == column && r.relation(name) < 0 {
			names = append(names, name)
		}
	}
	if names == nil || r.shadowed(column) {
		return names
	}
	all, _ := json.Marshal(append([]string{c.Name}, names...)) // strings always marshal
	return append(names, asReadPrefix+string(all))
}

// Unwrap takes out of a row that is written back all that its JSON has besides one value for each column. If two names
// of a column have been given different new values, both stay, and a node rejects the write.
func Unwrap(values Values) {
	for field, asRead := range values {
		var names []string
		if string(asRead) == backfilled || field == CursorField {
			delete(values, field)
		} else if list, is := strings.CutPrefix(field, asReadPrefix); is && json.Unmarshal([]byte(list), &names) == nil {
			delete(values, field)
			keepEdited(values, slices.DeleteFunc(names, func(name string) bool { return values[name] == nil }), asRead)
		}
	}
}

func keepEdited(values Values, names []string, asRead json.RawMessage) {
	kept := max(slices.IndexFunc(names, func(name string) bool { return !bytes.Equal(values[name], asRead) }), 0)
	for i, name := range names {
		if i != kept && (bytes.Equal(values[name], asRead) || bytes.Equal(values[name], values[names[kept]])) {
			delete(values, name)
		}
	}
}
