package replica

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/translate"
)

// Table is a table as a node describes it: some of the columns of the catalog's, in some order.
type Table struct {
	*pgdata.Table
	ID       uint32
	revision uint64
	Sent     []*pgdata.Column
	KeyCells []int                // positions in columns
	guarded  []int                // likewise
	Nameless []int                // the places in a row of cells that the schema says are no column's, and that no app is shown
	families []translate.Families // of each cell of a row, if the table has column families
}

type Schema map[uint32]*Table

type DescribedTable struct {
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

func ParseSchema(data json.RawMessage, tables pgdata.Catalog) (_ Schema, err error) {
	var described struct{ Tables []DescribedTable }
	if err := json.Unmarshal(data, &described); err != nil {
		return nil, err
	}
	s := Schema{}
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

func (d DescribedTable) match(tables pgdata.Catalog) (*Table, error) {
	t, err := tables.Table(d.Name)
	if err != nil {
		return nil, err
	}
	s := &Table{Table: t, ID: d.ID, revision: d.Revision}
	if s.families, err = d.undivide(); err != nil {
		return nil, err
	}
	for place, c := range d.Columns {
		if c.Name == "" {
			s.Nameless = append(s.Nameless, place)
			continue
		}
		column, err := t.Column(c.Name)
		if err != nil {
			return nil, err
		}
		if column.Type.Kind != c.Type.Kind {
			return nil, fmt.Errorf("%s.%s is of the kind %s, not %s", d.Name, c.Name, column.Type.Kind, c.Type.Kind)
		}
		if c.Guarded {
			s.guarded = append(s.guarded, len(s.Sent))
		}
		s.Sent = append(s.Sent, column)
	}
	if !slices.EqualFunc(d.Key, t.Key, func(got, want int) bool {
		return got >= 0 && got < len(d.Columns) && d.Columns[got].Name == t.Columns[want].Name
	}) {
		return nil, fmt.Errorf("the key of %s is not its primary key", d.Name)
	}
	for _, place := range d.Key {
		s.KeyCells = append(s.KeyCells, slices.IndexFunc(s.Sent, func(c *pgdata.Column) bool { return c.Name == d.Columns[place].Name }))
	}
	return s, nil
}

func (s Schema) Named(name string) (*Table, error) {
	for _, t := range s {
		if t.Name == name {
			return t, nil
		}
	}
	return nil, fmt.Errorf("the table %q is not synced", name)
}

// Keeps says whether rows of a table of an earlier schema stay under this one.
func (s Schema) Keeps(old *Table) bool {
	return s[old.ID] != nil && s[old.ID].revision == old.revision
}
