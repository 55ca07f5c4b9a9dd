package check

import (
	"encoding/json"
	"fmt"
	"slices"
)

// synced is a table as a node describes it: some of the columns of the catalog's, in some order.
type synced struct {
	*table
	id       uint32
	revision uint64
	columns  []*column
	key      []int      // positions in columns
	guarded  []int      // likewise
	nameless []int      // the places in a row of cells that the schema says are no column's, and that no app is shown
	families []families // of each cell of a row, if the table has column families
}

type schema map[uint32]*synced

type describedTable struct {
	ID       uint32
	Revision uint64
	Name     string
	Key      []int
	Columns  []struct {
		Name    string
		Type    struct{ Kind string }
		Family  uint8
		Guarded bool
	}
}

func parseSchema(data json.RawMessage, tables catalog) (_ schema, err error) {
	var described struct{ Tables []describedTable }
	if err := json.Unmarshal(data, &described); err != nil {
		return nil, err
	}
	s := schema{}
	for _, d := range described.Tables {
		if d.ID == 0 {
			continue // the ledger, whose rows are never sent as rows
		}
		if s[d.ID], err = d.match(tables); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (d describedTable) match(tables catalog) (*synced, error) {
	t, err := tables.table(d.Name)
	if err != nil {
		return nil, err
	}
	s := &synced{table: t, id: d.ID, revision: d.Revision}
	if s.families, err = d.undivide(); err != nil {
		return nil, err
	}
	for place, c := range d.Columns {
		if c.Name == "" {
			s.nameless = append(s.nameless, place)
			continue
		}
		column, err := t.column(c.Name)
		if err != nil {
			return nil, err
		}
		if column.Type.Kind != c.Type.Kind {
			return nil, fmt.Errorf("%s.%s is of the kind %s, not %s", d.Name, c.Name, column.Type.Kind, c.Type.Kind)
		}
		if c.Guarded {
			s.guarded = append(s.guarded, len(s.columns))
		}
		s.columns = append(s.columns, column)
	}
	if !slices.EqualFunc(d.Key, t.Key, func(got, want int) bool {
		return got >= 0 && got < len(d.Columns) && d.Columns[got].Name == t.Columns[want].Name
	}) {
		return nil, fmt.Errorf("the key of %s is not its primary key", d.Name)
	}
	for _, place := range d.Key {
		s.key = append(s.key, slices.IndexFunc(s.columns, func(c *column) bool { return c.Name == d.Columns[place].Name }))
	}
	return s, nil
}

func (s schema) named(name string) (*synced, error) {
	for _, t := range s {
		if t.Name == name {
			return t, nil
		}
	}
	return nil, fmt.Errorf("the table %q is not synced", name)
}

// keeps says whether rows of a table of an earlier schema stay under this one.
func (s schema) keeps(old *synced) bool {
	return s[old.id] != nil && s[old.id].revision == old.revision
}

// description is a schema as a node sent it, with what it last meant.
type description struct {
	text   json.RawMessage
	era    *era
	schema schema
	named  map[Column]bool
}

func newDescription(text json.RawMessage) *description {
	var described struct{ Tables []describedTable }
	_ = json.Unmarshal(text, &described) // in finds it malformed
	d := &description{text: text, named: map[Column]bool{}}
	for _, t := range described.Tables {
		for _, c := range t.Columns {
			d.named[Column{t.Name, c.Name}] = c.Name != ""
		}
	}
	return d
}

func (d *description) has(c Column) bool { return d != nil && d.named[c] }

// in returns what the description means in an era. It is an error if Postgres then lacks something that it names.
func (d *description) in(e *era) (_ schema, err error) {
	if d.era != e {
		if d.schema, err = parseSchema(d.text, e.catalog); err != nil {
			d.era = nil
			return nil, fmt.Errorf("its schema is not Postgres's at that version: %w", err)
		}
		d.era = e
	}
	return d.schema, nil
}

// describe takes the schema of a welcome or of a later message. It holds from the next patch on.
func (c *client) describe(message json.RawMessage) {
	var m struct {
		ID     string `json:"schema_id"`
		Schema json.RawMessage
	}
	if json.Unmarshal(message, &m) != nil || m.ID == "" {
		return
	}
	if c.schemas[m.ID] == nil || !isNull(m.Schema) {
		c.schemas[m.ID] = newDescription(m.Schema)
	}
	c.socket.schema = c.schemas[m.ID]
}
