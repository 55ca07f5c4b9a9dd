package row

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
)

// Kind is a family of Postgres types that share an encoding and an order.
type Kind uint8

// The kinds.
const (
	Bool Kind = iota
	Int
	Float
	Numeric
	Text
	UUID
	Enum
	Date
	Time
	Timestamp
	JSON
	Bytes
	Array
)

var kindNames = []string{
	"bool", "int", "float", "numeric", "text", "uuid", "enum", "date", "time", "timestamp", "json", "bytes", "array",
}

func (k Kind) String() string { return kindNames[k] }

// MarshalText gives the kind's name in the protocol.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads the kind's name in the protocol.
func (k *Kind) UnmarshalText(name []byte) error {
	i := slices.Index(kindNames, string(name))
	if i < 0 {
		return fmt.Errorf("unknown kind %q", name)
	}
	*k = Kind(i)
	return nil
}

// Type is the type of a column.
type Type struct {
	Kind   Kind     `json:"kind"`
	Name   string   `json:"name"` // pg_type.typname, of the base type for a domain
	Labels []string `json:"labels,omitempty"`
	Elem   *Type    `json:"elem,omitempty"`
}

// Ordered reports whether values of the type can be compared, and so be used in a test, an order, a join or a key.
func (t *Type) Ordered() bool { return t.Kind != JSON && t.Kind != Array }

// Column is a synced column.
type Column struct {
	Name     string `json:"name"`
	Type     Type   `json:"type"`
	Nullable bool   `json:"nullable"`
}

// Sort is one column of an order. NULL is the largest value, as it is by default in Postgres.
type Sort struct {
	Column int  `json:"column"`
	Desc   bool `json:"desc,omitempty"`
}

// Index is an order in which the copy keeps the rows of a table.
type Index struct {
	// Order ends with those key columns that it did not already have, ascending, so no two rows tie.
	Order []Sort `json:"order"`
	// Only makes the index partial: it need have only the rows that meet all of these.
	Only []Restriction `json:"only,omitempty"`

	Table  *Table `json:"-"`
	Number int    `json:"-"` // its place in Table.Indexes
}

// Table is a synced table.
type Table struct {
	ID      uint32   `json:"id"` // its place in Schema.Tables
	Name    string   `json:"name"`
	Columns []Column `json:"columns"`
	Key     []int    `json:"key"`
	Indexes []*Index `json:"indexes,omitempty"` // the first is the primary key's
}

// The ledger is table 0 of every schema that a node has. Clients never see it as a table.
const (
	LedgerTable = 0

	LedgerClient   = 0 // text, the key
	LedgerLast     = 1 // int8
	LedgerRejected = 2 // jsonb, a list of protocol.Rejection
)

// Schema is every synced table of one epoch.
type Schema struct {
	Tables []*Table `json:"tables"`

	byName map[string]*Table
}

// NewSchema takes over tables, the ledger first. It numbers them, and completes their indexes: the primary key's is
// put first, ties are broken by the key, and repeats are dropped.
func NewSchema(tables []*Table) *Schema {
	s := &Schema{Tables: tables, byName: make(map[string]*Table, len(tables))}
	for id, t := range tables {
		t.ID = uint32(id)
		if id != LedgerTable {
			s.byName[t.Name] = t
		}
		given := append([]*Index{{}}, t.Indexes...)
		t.Indexes = nil
		for _, index := range given {
			order := t.TotalOrder(index.Order)
			if !slices.ContainsFunc(t.Indexes, func(had *Index) bool { return had.Only == nil && slices.Equal(had.Order, order) }) {
				t.Indexes = append(t.Indexes, &Index{Order: order, Only: index.Only, Table: t, Number: len(t.Indexes)})
			}
		}
	}
	return s
}

// ParseSchema reads what json.Marshal made of a Schema, or what Public returned.
func ParseSchema(text []byte) (*Schema, error) {
	var s Schema
	if err := json.Unmarshal(text, &s); err != nil {
		return nil, fmt.Errorf("schema: %w", err)
	}
	if len(s.Tables) == 0 || s.Tables[0] != nil && s.Tables[0].ID != LedgerTable {
		s.Tables = slices.Insert(s.Tables, 0, Ledger())
	}
	for id, t := range s.Tables {
		if t == nil || t.ID != uint32(id) || !t.wellFormed() {
			return nil, fmt.Errorf("schema: table %d is malformed", id)
		}
	}
	return NewSchema(s.Tables), nil
}

func (t *Table) wellFormed() bool {
	missing := func(column int) bool { return column < 0 || column >= len(t.Columns) }
	return len(t.Key) > 0 && !slices.ContainsFunc(t.Key, missing) && !slices.ContainsFunc(t.Indexes, func(x *Index) bool {
		return x == nil || slices.ContainsFunc(x.Order, func(s Sort) bool { return missing(s.Column) }) ||
			slices.ContainsFunc(x.Only, func(r Restriction) bool { return missing(r.Column) })
	})
}

// Ledger returns a new description of the synced columns of the table levada.ledger.
func Ledger() *Table {
	return &Table{Name: "levada.ledger", Key: []int{LedgerClient}, Columns: []Column{
		{Name: "client", Type: Type{Kind: Text, Name: "text"}},
		{Name: "last", Type: Type{Kind: Int, Name: "int8"}},
		{Name: "rejected", Type: Type{Kind: JSON, Name: "jsonb"}},
	}}
}

// Public returns the schema as clients get it, without the ledger and the indexes, and an id for that text.
func (s *Schema) Public() (text json.RawMessage, id string) {
	public := Schema{Tables: []*Table{}}
	for _, t := range s.Tables[LedgerTable+1:] {
		public.Tables = append(public.Tables, &Table{ID: t.ID, Name: t.Name, Columns: t.Columns, Key: t.Key})
	}
	text, _ = json.Marshal(public) // nothing in a Schema can fail to marshal
	sum := sha256.Sum256(text)
	return text, hex.EncodeToString(sum[:8])
}

// Table returns the app's table of that name, or nil.
func (s *Schema) Table(name string) *Table { return s.byName[name] }

// Column returns the place of the column of that name, or -1.
func (t *Table) Column(name string) int {
	return slices.IndexFunc(t.Columns, func(c Column) bool { return c.Name == name })
}

// Type returns the type of a column.
func (t *Table) Type(column int) *Type { return &t.Columns[column].Type }

// TotalOrder returns order with its ties broken by the key, and without repeated columns.
func (t *Table) TotalOrder(order []Sort) []Sort {
	total := make([]Sort, 0, len(order)+len(t.Key))
	add := func(s Sort) {
		if !slices.ContainsFunc(total, func(had Sort) bool { return had.Column == s.Column }) {
			total = append(total, s)
		}
	}
	for _, s := range order {
		add(s)
	}
	for _, column := range t.Key {
		add(Sort{Column: column})
	}
	return total
}

// AppendKey adds the key cells of r to dst. They are the row's identity in the log and in the protocol.
func (t *Table) AppendKey(dst, r Row) Row {
	for _, column := range t.Key {
		dst = dst.Append(r.Cell(column))
	}
	return dst
}
