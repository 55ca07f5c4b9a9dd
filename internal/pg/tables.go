package pg

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// WithAllColumns is for a caller that lets no client read a table by what it finds.
func (db *DB) WithAllColumns() *DB {
	all := *db
	all.Wanted = slices.Clone(db.Wanted)
	for i := range all.Wanted {
		all.Wanted[i].Unnamed = false
	}
	return &all
}

func SameWanted(a, b *WantedTable) bool {
	x, _ := json.Marshal(a) // both came out of JSON
	y, _ := json.Marshal(b)
	return bytes.Equal(x, y)
}

// Table is a table to sync.
type Table struct {
	Name    string   `json:"name"`              // "issue" is public.issue; "other.t" names a schema
	Columns []string `json:"columns,omitempty"` // if empty, those that it has when it is first configured
	Exclude []string `json:"exclude,omitempty"` // columns that are not synced
	// Unnamed says that nobody has named its columns or asked for all, so it is refused unless Postgres has synced it before.
	Unnamed bool `json:"-"`
	// SyncNewColumns admits a column that a migration adds, although no configuration names it.
	SyncNewColumns bool `json:"sync_new_columns,omitempty"`
	// ByteOrder names text columns that are ordered by their bytes, whatever their collation.
	ByteOrder []string `json:"byte_order,omitempty"`
	// LevadaOrder asks for Levada's order of text in the columns that Postgres does not order by bytes.
	LevadaOrder bool `json:"levada_order,omitempty"`
	// PostgresOrder says that the file asks for the opposite, and is not just silent. See schema.WithKeptOrder.
	PostgresOrder bool     `json:"-"`
	Indexes       [][]Sort `json:"indexes,omitempty"` // beside those that Postgres has

	Rules json.RawMessage `json:"rules,omitempty"`
	// Queries are the declared queries that select from this table, by name.
	Queries map[string]json.RawMessage `json:"queries,omitempty"`
}

// Sort is one column of an index.
type Sort struct {
	Column string `json:"column"`
	Desc   bool   `json:"desc"`
}

// WantedTable is a Table as it is stored.
type WantedTable struct {
	Table
	Namespace string `json:"namespace"`
	Relation  string `json:"relation"`
	// Closed is as in row.Table. No file has it, so any apply takes it away.
	Closed bool `json:"closed,omitempty"`
}

func NewWantedTable(t Table) WantedTable {
	namespace, relation, qualified := strings.Cut(t.Name, ".")
	if !qualified {
		namespace, relation = "public", t.Name
	}
	t.Columns, t.Exclude = slices.Sorted(slices.Values(t.Columns)), slices.Sorted(slices.Values(t.Exclude))
	return WantedTable{Table: t, Namespace: namespace, Relation: relation}
}

func (s WantedTable) Quoted() string { return pgx.Identifier{s.Namespace, s.Relation}.Sanitize() }
