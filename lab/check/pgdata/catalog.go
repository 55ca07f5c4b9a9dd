// Package pgdata is what the checker knows of Postgres's tables and values: the catalog, and each type's cell, literal
// and text. A Catalog is taken from Postgres and never from a node. Once it is loaded, any goroutine may read it.
package pgdata

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

const LedgerName = "levada.ledger"

// Type is a Postgres type with domains resolved.
type Type struct {
	Kind string // as protocol/README.md names it
	Name string // in pg_type
	SQL  string // for a cast; it has no length or precision, so it never rounds
	Elem *Type
	// Fitted is SQL with the column's decimals or length, if it has such. A number has all the digits that it needs before its point.
	Fitted string

	Padded    bool   // it is a char(n), and not a bpchar without a length
	Collated  bool   // its column's collation is not by bytes
	Collation string // its column's, as SQL names it
}

type Column struct {
	Name             string
	Number           int // its attnum, which outlasts a rename and a new type
	Type             *Type
	Declared         string // the type as declared, which rounds as an insert does
	NotNull          bool
	Generated        bool
	Identity         bool
	DefaultCollation bool

	Omitted omission
	Former  []string `json:"-"` // the names that it has had in earlier catalogs
}

func (c *Column) SQL() string { return pgx.Identifier{c.Name}.Sanitize() }

type Table struct {
	Index    int    // in the catalog
	Name     string // as the protocol names it
	SQL      string
	Columns  []*Column
	Key      []int
	Own      bool // Levada's, not the app's
	Rewrites bool // a trigger may change what a statement stores
}

func (t *Table) Position(name string) int {
	return slices.IndexFunc(t.Columns, func(c *Column) bool { return c.Name == name && name != "" })
}

func (t *Table) Column(name string) (*Column, error) {
	if i := t.Position(name); i >= 0 {
		return t.Columns[i], nil
	}
	return nil, fmt.Errorf("table %s has no column %q", t.Name, name)
}

// Called is Position for a name in a client's query or write, which may be a former one.
func (t *Table) Called(name string) int {
	if i := t.Position(name); i >= 0 {
		return i
	}
	return slices.IndexFunc(t.Columns, func(c *Column) bool { return slices.Contains(c.Former, name) })
}

// ColumnCalled is Column for such a name.
func (t *Table) ColumnCalled(name string) (*Column, error) {
	if i := t.Called(name); i >= 0 {
		return t.Columns[i], nil
	}
	return t.Column(name)
}

// Follow gives each column the former names that it has by the catalog before.
func (c Catalog) Follow(earlier Catalog) {
	for _, t := range c {
		was, _ := earlier.Table(t.Name)
		for i := 0; was != nil && i < len(was.Columns); i++ {
			old := was.Columns[i]
			if at := slices.IndexFunc(t.Columns, func(c *Column) bool { return c.Number == old.Number && c.Name != "" }); at >= 0 {
				t.Columns[at].Former = slices.DeleteFunc(append(slices.Clone(old.Former), old.Name),
					func(name string) bool { return name == "" || t.Position(name) >= 0 })
			}
		}
	}
}

// Stored returns the columns that Postgres's stream has.
func (t *Table) Stored() []*Column {
	return slices.DeleteFunc(slices.Clone(t.Columns), func(c *Column) bool { return c.Generated })
}

// Describe names a row for a person.
func (t *Table) Describe(key []string) string { return t.Name + "(" + strings.Join(key, ",") + ")" }

// Catalog is what the checker knows of the tables, taken from Postgres and not from a node.
type Catalog []*Table

func (c Catalog) Table(name string) (*Table, error) {
	for _, t := range c {
		if t.Name == name && name != "" {
			return t, nil
		}
	}
	return nil, fmt.Errorf("there is no table %q with a primary key", name)
}

// Records and fences are left out: they are never in the log that nodes follow, and their commits are none of the app's.
const columnsSQL = `
SELECT n.nspname, c.relname, a.attname, a.attnum, a.atttypid, format_type(a.atttypid, a.atttypmod), a.attnotnull,
       a.attgenerated <> '', a.attidentity <> '', a.attcollation = 100,
       EXISTS (SELECT FROM pg_collation l, pg_database d WHERE l.oid = a.attcollation AND d.datname = current_database()
         AND CASE l.collprovider WHEN 'd' THEN d.datlocprovider::text || d.datcollate
             ELSE l.collprovider::text || coalesce(l.collcollate, '') END !~* '^(b|c(C|POSIX)([.]|$))'),
       coalesce(nullif(a.attcollation, 0)::regcollation::text, ''),
       coalesce(array_position(k.conkey, a.attnum), 0), cardinality(k.conkey),
       EXISTS (SELECT FROM pg_trigger g WHERE g.tgrelid = c.oid AND NOT g.tgisinternal AND g.tgtype & 3 = 3), a.atttypmod
FROM pg_class c
JOIN pg_namespace n ON n.oid = c.relnamespace
JOIN pg_constraint k ON k.conrelid = c.oid AND k.contype = 'p'
JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition AND c.relpersistence = 'p'
  AND n.nspname NOT IN ('pg_catalog', 'information_schema') AND NOT (n.nspname = 'levada' AND c.relname ~ '^(record|fence$)')
ORDER BY n.nspname, c.relname, a.attnum`

func LoadCatalog(ctx context.Context, conn *pgx.Conn) (Catalog, error) {
	types, err := loadTypes(ctx, conn)
	if err != nil {
		return nil, err
	}
	var (
		tables             Catalog
		schema, name       string
		collation          string
		c                  Column
		oid                uint32
		modifier           int32
		keyPlace, keyLen   int
		rewrites, collated bool
	)
	rows, _ := conn.Query(ctx, columnsSQL)
	_, err = pgx.ForEachRow(rows, []any{&schema, &name, &c.Name, &c.Number, &oid, &c.Declared, &c.NotNull,
		&c.Generated, &c.Identity, &c.DefaultCollation, &collated, &collation,
		&keyPlace, &keyLen, &rewrites, &modifier}, func() error {
		quoted := pgx.Identifier{schema, name}.Sanitize()
		if len(tables) == 0 || tables[len(tables)-1].SQL != quoted {
			if schema != "public" {
				name = schema + "." + name
			}
			tables = append(tables, &Table{Index: len(tables), Name: name, SQL: quoted, Key: make([]int, keyLen),
				Own: schema == "levada", Rewrites: rewrites})
		}
		t, added := tables[len(tables)-1], c
		if keyPlace > 0 {
			t.Key[keyPlace-1] = len(t.Columns)
		}
		added.Type = types.resolve(oid, modifier)
		added.Type.Collated, added.Type.Collation = collated, collation
		t.Columns = append(t.Columns, &added)
		return nil
	})
	for _, t := range tables {
		if err == nil && !t.Own {
			err = t.loadOmissions(ctx, conn)
		}
	}
	return tables, err
}

type pgType struct {
	name, sql  string
	enum       bool
	base, elem uint32
	modifier   int32 // of a domain's base type
}

type pgTypes map[uint32]pgType

func loadTypes(ctx context.Context, conn *pgx.Conn) (pgTypes, error) {
	types := pgTypes{}
	var oid uint32
	var t pgType
	rows, _ := conn.Query(ctx, `SELECT oid, typname, format_type(oid, -1), typtype = 'e', typbasetype,
		CASE WHEN typcategory = 'A' THEN typelem ELSE 0 END, typtypmod FROM pg_type`)
	_, err := pgx.ForEachRow(rows, []any{&oid, &t.name, &t.sql, &t.enum, &t.base, &t.elem, &t.modifier}, func() error {
		types[oid] = t
		return nil
	})
	return types, err
}

var Kinds = map[string]string{
	"bool": "bool", "int2": "int", "int4": "int", "int8": "int", "float4": "float", "float8": "float",
	"numeric": "numeric", "uuid": "uuid", "date": "date", "time": "time", "timestamp": "timestamp",
	"timestamptz": "timestamp", "json": "json", "jsonb": "json", "bytea": "bytes",
	"text": "text", "varchar": "text", "bpchar": "text", "name": "text", "citext": "text",
}

func (types pgTypes) resolve(oid uint32, modifier int32) *Type {
	t := types[oid]
	resolved := &Type{Kind: Kinds[t.name], Name: t.name, SQL: t.sql, Padded: t.name == "bpchar" && modifier >= 0}
	switch {
	case t.base != 0:
		return types.resolve(t.base, t.modifier)
	case t.elem != 0:
		resolved.Kind, resolved.Elem = "array", types.resolve(t.elem, modifier)
		if resolved.Elem.Fitted != "" {
			resolved.Fitted = resolved.Elem.Fitted + "[]"
		}
	case t.enum:
		resolved.Kind = "enum"
	case resolved.Kind == "":
		resolved.Kind = "other"
	case modifier < 0:
	case t.name == "numeric": // whose modifier ends in 11 bits of a signed scale, after 4 is taken off
		resolved.Fitted = fmt.Sprintf("numeric(1000, %d)", (modifier-4)<<21>>21)
	case t.name == "varchar":
		resolved.Fitted = fmt.Sprintf("varchar(%d)", modifier-4)
	case resolved.Kind == "time" || resolved.Kind == "timestamp":
		resolved.Fitted = fmt.Sprintf("%s(%d)", t.name, modifier)
	}
	return resolved
}

// sessionSettings make every connection print values alike, so that texts from two of them can be compared.
var sessionSettings = map[string]string{
	"application_name": "levada-check", "client_encoding": "UTF8", "DateStyle": "ISO, YMD", "TimeZone": "UTC",
	"IntervalStyle": "postgres", "extra_float_digits": "1", "bytea_output": "hex", "search_path": "public",
	"standard_conforming_strings": "on", "statement_timeout": "0", "jit": "off",
}

func ConnectionConfig(url string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	for name, value := range sessionSettings {
		config.RuntimeParams[name] = value
	}
	return config, nil
}

// Connect opens a connection and runs some statements on it.
func Connect(ctx context.Context, url string, statements ...string) (*pgx.Conn, error) {
	config, err := ConnectionConfig(url)
	if err != nil {
		return nil, err
	}
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	for _, statement := range statements {
		if _, err := conn.Exec(ctx, statement); err != nil {
			conn.Close(ctx)
			return nil, fmt.Errorf("%s: %w", statement, err)
		}
	}
	return conn, nil
}

func Quote(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// ColumnName names one.
type ColumnName struct{ Table, Name string }

func (c Catalog) Column(named ColumnName) *Column {
	if t, _ := c.Table(named.Table); t != nil && t.Position(named.Name) >= 0 {
		return t.Columns[t.Position(named.Name)]
	}
	return nil
}

// CollateClause names the order that text of the type is promised to have. ICU's root collation stands in for Levada's
// order, from which it differs only in rare characters, and in curly quotes.
func (t *Type) CollateClause() string {
	if t.Collated {
		return ` COLLATE "und-x-icu"`
	}
	return ` COLLATE "C"`
}
