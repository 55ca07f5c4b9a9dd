package row

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"sync"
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
	Other // any other type, as the text that Postgres prints
)

var kindNames = []string{
	"bool", "int", "float", "numeric", "text", "uuid", "enum", "date", "time", "timestamp", "json", "bytes", "array",
	"other",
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
	Name   string   `json:"name"` // pg_type.typname, of the base type for a domain; but see AppsType
	Labels []string `json:"labels,omitempty"`
	Elem   *Type    `json:"elem,omitempty"`

	// Collated is set for text that is in Levada's order (package collate). Other text is in the order of its bytes.
	Collated bool `json:"collated,omitempty"`
	// Unmatched is set for text that Postgres puts in another order than Levada does, and names the locale of that order.
	// Such a column can break ties, but a query cannot ask for its order. The configuration can take the mark away.
	Unmatched string `json:"unmatched,omitempty"`
	// Lower is how ilike lowercases text, or the strings in a jsonb value. It is empty for FoldSimple.
	Lower Fold `json:"lower,omitempty"`
	// Fold is set for citext, whose values are compared and ordered as if they were lowercased in this way.
	// For a bpchar without a length it is FoldSpaces.
	Fold Fold `json:"fold,omitempty"`
	// Width is the n of char(n). Its cells lack the padding, which only a pattern can see.
	Width int `json:"width,omitempty"`
	// ElemWidth is the n of an array of char(n). It only says how large Postgres makes a value that is written.
	ElemWidth int `json:"elem_width,omitempty"`
	// Collation is set for text whose equality Levada cannot reproduce, and names the collation that defines it. Such a
	// column is synced, and can be a key, but it cannot be tested or joined.
	Collation string `json:"collation,omitempty"`
	// Compares is for the kind Other.
	Compares Comparisons `json:"compares,omitempty"`
	// Namespace is the Postgres schema of a type that an extension defines. SQL needs it to find the type's operators.
	Namespace string `json:"namespace,omitempty"`
}

// Ordered reports whether values of the type have sort keys, and so can be in a key or an index. Whether a query may
// compare them is for the checks in equality.go to say.
func (t *Type) Ordered() bool { return t.Kind != JSON && t.Kind != Array }

// Same reports whether two types differ in nothing.
func (t *Type) Same(other *Type) bool { return reflect.DeepEqual(t, other) }

// Column is a synced column.
type Column struct {
	Name     string `json:"name"` // empty if the column is gone, and only its cells are left
	Type     Type   `json:"type"`
	Nullable bool   `json:"nullable"`

	// Family is the number of its column family (family.go), or 0 for the base family. Guarded says that this family has a
	// read rule of its own.
	Family  uint8 `json:"family,omitempty"`
	Guarded bool  `json:"guarded,omitempty"`

	// Generated says that Postgres computes it from the columns that Sources names, which need not be synced.
	Generated bool     `json:"generated,omitempty"`
	Sources   []string `json:"sources,omitempty"`

	// Default is what an insert that leaves the column out stores there: {"value": literal}, or Unforeseen. It is empty for
	// a column of the key, and if such an insert fails.
	Default json.RawMessage `json:"default,omitempty"`

	Refers bool `json:"refers,omitempty"` // it is in a foreign key
	Fit

	// ID stays with the column for as long as its stored cells are good, whatever its name and place become.
	ID      uint32 `json:"id,omitempty"`
	Missing Cell   `json:"missing,omitzero"` // its value in the rows that were stored before it was added

	Formerly []string `json:"formerly,omitempty"` // the former names that still stand for it; see former.go
	Attnum   int      `json:"attnum,omitempty"`   // its number in Postgres
	// Replaced says that another column had its name when the rules were applied, and Borrowed that it was synced by another.
	Replaced bool `json:"replaced,omitempty"`
	Borrowed bool `json:"borrowed,omitempty"`

	// Clients may write these columns less freely than others, unless the configuration lists them.
	// A column of the table's key is never Keyed: no update can change it, and REINDEX briefly gives it a second index.
	Keyed  bool `json:"keyed,omitempty"`  // it is in a foreign key or a unique index
	Serial bool `json:"serial,omitempty"` // Postgres takes its default from a sequence

	// Numbered says that it is GENERATED ALWAYS AS IDENTITY, and not in the key.
	Numbered bool `json:"numbered,omitempty"`
}

// Two values of Column.Default.
const (
	Unforeseen  = `true` // only Postgres can tell
	DefaultNull = `{"value":null}`
)

// publicDefault keeps a guarded column's default from clients, since it may be the very value that the rule hides.
func (c *Column) publicDefault() json.RawMessage {
	if c.Guarded && c.Default != nil && string(c.Default) != DefaultNull {
		return json.RawMessage(Unforeseen)
	}
	return c.Default
}

// ReadOnly reports whether Postgres alone gives the column its values.
func (c *Column) ReadOnly() bool { return c.Generated || c.Numbered }

// Sort is one column of an order.
type Sort struct {
	Column int  `json:"column"`
	Desc   bool `json:"desc,omitempty"`
	// NullsLow makes NULL the smallest value. Otherwise it is the largest, as it is by default in Postgres.
	NullsLow bool `json:"nulls_low,omitempty"`
	// Path, if set, orders by a part of a jsonb column, roughly and only upwards (see appendPartKey). It serves range tests of
	// that part, in a node's own indexes and routes. No query has such an order.
	Path Path `json:"-"`
}

// Index is an order in which the copy keeps the rows of a table.
type Index struct {
	// Order ends with those key columns that it did not already have, ascending, so no two rows tie.
	Order []Sort `json:"order"`
	// Only makes the index partial: it need have only the rows that meet all of these.
	Only []Restriction `json:"only,omitempty"`
	// Retired says that Postgres has dropped it. The copy keeps it until the next schema, for the plans of the last.
	Retired bool `json:"retired,omitempty"`
	// Unbuilt says that this node has yet to put its older rows in it.
	Unbuilt bool `json:"-"`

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

	Revision uint32 `json:"revision,omitempty"` // the number of the schema that last changed what clients know of it
	Birth    uint32 `json:"birth,omitempty"`    // names its stored rows, which last until it is backfilled anew
	// Hidden is set while it is being backfilled, and then another table of its name may be the one that is served.
	Hidden bool               `json:"hidden,omitempty"`
	Lacks  map[string]Absence `json:"lacks,omitempty"` // columns, by name
	// Closed says that no client may read or write it until the next levada apply, for the reason WhyClosed.
	Closed bool `json:"closed,omitempty"`
	// Formerly is as in Column.
	Formerly []string `json:"formerly,omitempty"`
	// Partial says that its rows lack a column which apps expect, until the operator says what that column's name means.
	Partial bool `json:"partial,omitempty"`
	// Generation tells it from the other tables that have had its id on this node.
	Generation int `json:"-"`

	casts             *sync.Map // by source
	computed          *computedColumns
	named             []int // see Naming
	families, guarded Families
	pieces            *Table // as clients are told of it, if it has families
}

// The ledger is table 0 of every schema that a node has. Clients never see it as a table.
const (
	LedgerTable = 0

	LedgerClient   = 0 // text, the key
	LedgerLast     = 1 // int8
	LedgerRejected = 2 // jsonb, a list of protocol.Rejection
)

// Schema is every synced table, and the rules, from one commit until a later one changes them.
type Schema struct {
	Tables []*Table           `json:"tables"`
	Rules  json.RawMessage    `json:"rules,omitempty"`  // as in the configuration
	Lacks  map[string]Absence `json:"lacks,omitempty"`  // tables, by name
	Number uint32             `json:"number,omitempty"` // counts the schemas of an epoch
	// Queries are the declared queries, as in the configuration.
	Queries json.RawMessage `json:"queries,omitempty"`
	// KeptQueries are those that are kept for older apps, as a list of declare.Kept.
	KeptQueries json.RawMessage `json:"kept,omitempty"`
	// Applied names the configuration that it was made from, as Postgres does the one in force.
	Applied string `json:"applied,omitempty"`
	// Stored is that configuration, by which package install can tell that Postgres has gone back to an earlier one.
	Stored json.RawMessage `json:"stored,omitempty"`
	// Letters is UsualLetters, in a schema for clients that has a use for them. That keeps the table out of their code.
	Letters Letters `json:"letters,omitempty"`

	byName     map[string]*Table
	formerly   map[string]*Table // by each of their former names
	renamed    bool              // see HasFormerNames
	generation int
}

// NewSchema takes over tables, the ledger first. It numbers them, and completes each.
func NewSchema(tables []*Table) *Schema {
	s := &Schema{Tables: tables}
	s.complete()
	return s
}

func (s *Schema) complete() {
	for id, t := range s.Tables {
		t.ID = uint32(id)
		t.Complete()
	}
	s.index()
}

func (s *Schema) index() {
	s.byName = make(map[string]*Table, len(s.Tables))
	for id, t := range s.Tables {
		if id != LedgerTable && !t.Hidden {
			s.byName[t.Name] = t
		}
	}
	s.indexFormerNames()
}

// Complete readies a table that nobody uses yet. Columns without an id get one by their place. Among the indexes, the
// primary key's is put first, ties are broken by the key, and repeats are dropped.
func (t *Table) Complete() {
	for i := range t.Columns {
		if t.Columns[i].ID == 0 {
			t.Columns[i].ID = uint32(i + 1)
		}
	}
	t.recoverMarks()
	t.completeFamilies()
	given := append([]*Index{{}}, t.Indexes...)
	t.Indexes, t.casts, t.computed = nil, new(sync.Map), new(computedColumns)
	for _, index := range given {
		x := &Index{Order: t.TotalOrder(index.Order), Only: index.Only, Retired: index.Retired, Table: t}
		covers := func(had *Index) bool {
			return had.Same(x) || had.Only == nil && !had.Retired && !x.Retired && slices.Equal(had.Order, x.Order)
		}
		x.Number = len(t.Indexes)
		if !slices.ContainsFunc(t.Indexes, covers) {
			t.Indexes = append(t.Indexes, x)
		}
	}
}

// maxTables is as many as the header of a held row can name.
const maxTables = 1 << 16

// ParseSchema reads what Text or Public returned. The latter has no ledger, so the table of aggregates takes its id,
// and the other ids that it skips become vacancies.
func ParseSchema(text []byte) (*Schema, error) {
	var s Schema
	if err := json.Unmarshal(text, &s); err != nil {
		return nil, fmt.Errorf("schema: %w", err)
	}
	given := s.Tables
	s.Tables = nil
	if len(given) == 0 || given[0] != nil && given[0].ID != LedgerTable {
		s.Tables = append(s.Tables, newAggregates())
	}
	for _, t := range given {
		if t == nil || int(t.ID) < len(s.Tables) || t.ID >= maxTables || !t.wellFormed() {
			return nil, fmt.Errorf("schema: table %d is malformed", len(s.Tables))
		}
		for len(s.Tables) < int(t.ID) {
			s.Tables = append(s.Tables, Vacancy())
		}
		s.Tables = append(s.Tables, t)
	}
	s.complete()
	return &s, nil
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

// Public returns what clients know of a table.
func (t *Table) Public() *Table {
	public := &Table{ID: t.ID, Name: t.Name, Key: t.Key, Revision: t.Revision, Formerly: t.Formerly}
	public.Lacks = passing(t.Lacks)
	for _, c := range t.Columns {
		told := Column{
			Name: c.Name, Type: c.Type, Nullable: c.Nullable, Family: c.Family, Guarded: c.Guarded, Default: c.publicDefault(),
			Refers: c.Refers, Fit: c.Fit, Formerly: c.Formerly,
		}
		for _, source := range c.Sources {
			if t.Column(source) >= 0 {
				told.Sources = append(told.Sources, source)
			}
		}
		public.Columns = append(public.Columns, told)
	}
	if t.families != 0 {
		public.addFamilyColumn()
	}
	return public
}

// Table returns the app's table of that name, or nil.
func (s *Schema) Table(name string) *Table { return s.byName[name] }

// Column returns the place of the column of that name, or -1.
func (t *Table) Column(name string) int {
	for _, column := range t.named {
		if t.Computed(column).Name == name {
			return column
		}
	}
	return slices.IndexFunc(t.Columns, func(c Column) bool { return c.Name == name && name != "" })
}

// Type returns the type of a column.
func (t *Table) Type(column int) *Type { return &t.ColumnAt(column).Type }

// TotalOrder returns order with its ties broken by the key, and without repeated columns.
func (t *Table) TotalOrder(order []Sort) []Sort {
	total := make([]Sort, 0, len(order)+len(t.Key))
	add := func(s Sort) {
		if !slices.ContainsFunc(total, func(had Sort) bool { return had.Column == s.Column && had.Path == s.Path }) {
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
