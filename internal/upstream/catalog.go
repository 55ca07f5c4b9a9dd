package upstream

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/row"
)

// shape is what the SQL function levada.shape returns. Its tables are in the order of the schema's.
type shape struct {
	Triggered bool // an event trigger ends the epoch in the very commit that changes the shape
	Tables    []tableShape
}

type tableShape struct {
	OID     uint32 // 0 if there is no such table
	Kind    string // pg_class.relkind
	Columns []columnShape
	Key     []string
	Indexes []indexShape
	Leaves  []leafShape
}

type indexShape struct {
	Order     []Sort
	Predicate string // a hash of it, or "" if the index is not partial
}

type columnShape struct {
	Name                string
	OID                 uint32 // of its type
	Type                typeShape
	Nullable, Generated bool
}

type typeShape struct {
	Name       string
	Base, Enum bool
	Labels     []string
	Elem       *typeShape
}

// leafShape is a relation that holds rows: a plain table, or a partition.
type leafShape struct {
	OID      uint32
	Name     string // quoted, with its schema
	Logged   bool
	Full     bool     // the stream has the whole old row
	Identity []string // or else these columns of it
}

// description is a shape and the schema that it gives.
type description struct {
	shape   shape
	text    json.RawMessage // of the shape
	schema  *row.Schema
	leftOut problems // columns that cannot be synced, of tables that list none
}

// describe reads the catalog, and fails if the tables cannot be synced.
func (db *DB) describe(ctx context.Context, conn *pgx.Conn) (*description, error) {
	d := &description{}
	var predicates map[string]string
	err := conn.QueryRow(ctx, `select s, s, (
			select jsonb_object_agg(indrelid || levada.predicate_hash(indpred::text), pg_get_expr(indpred, indrelid))
			from jsonb_array_elements(s->'tables') t join pg_index on indrelid = (t->>'oid')::oid
			where indpred is not null)
		from levada.shape($1) s`, db.sources).Scan(&d.shape, &d.text, &predicates)
	if err == nil {
		err = d.interpret(db.sources, predicates)
	}
	if err != nil {
		return nil, err
	}
	return d, checkRelations(ctx, conn, d.shape)
}

func (d *description) interpret(sources []source, predicates map[string]string) error {
	var tables []*row.Table
	var fatal problems
	owners := map[uint32]string{}
	for i, t := range d.shape.Tables {
		reader := tableReader{source: sources[i], shape: t, predicates: predicates, fatal: &fatal, leftOut: &d.leftOut}
		tables = append(tables, reader.read())
		for _, leaf := range t.Leaves {
			if other, taken := owners[leaf.OID]; taken {
				fatal.add("%q and %q have rows in common: sync only one of them", other, sources[i].Name)
				break
			}
			owners[leaf.OID] = sources[i].Name
		}
	}
	if len(fatal) > 0 {
		return setupError(append(fatal, d.leftOut...)...)
	}
	d.schema = row.NewSchema(tables)
	return nil
}

// tableReader turns the shape of one table into its part of the schema.
type tableReader struct {
	source         source
	shape          tableShape
	predicates     map[string]string // by table OID and hash
	table          *row.Table
	fatal, leftOut *problems
}

func (r *tableReader) read() *row.Table {
	r.table = &row.Table{Name: r.source.Name}
	switch name := r.source.quoted(); {
	case r.shape.OID == 0:
		r.fatal.add("there is no table %s: create it, or take it out of the configuration's tables", name)
	case r.shape.Kind != "r" && r.shape.Kind != "p":
		r.fatal.add("%s is not a table, so its changes are not in the WAL: sync the tables behind it", name)
	case r.shape.Kind == "r" && len(r.shape.Leaves) > 1:
		r.fatal.add("other tables inherit from %s, so its key is not unique: use partitions instead", name)
	case len(r.shape.Key) == 0:
		r.fatal.add("%s has no primary key, or a deferrable one: run ALTER TABLE %[1]s ADD PRIMARY KEY (...)", name)
	default:
		r.readColumns()
		r.readKey()
		r.readIndexes()
		r.checkLeaves()
	}
	return r.table
}

func (r *tableReader) readColumns() {
	unusable := r.leftOut
	if len(r.source.Columns) > 0 {
		unusable = r.fatal
	}
	const fix = `list the table's other columns under "columns" in the configuration`
	for _, c := range r.shape.Columns {
		switch t, supported := c.Type.resolve(); {
		case c.Generated:
			unusable.add("column %q of %q is generated, so it is not in the stream: "+fix, c.Name, r.source.Name)
		case !supported:
			unusable.add("column %q of %q has the unsupported type %s: "+fix, c.Name, r.source.Name, c.Type.Name)
		default:
			r.table.Columns = append(r.table.Columns, row.Column{Name: c.Name, Type: t, Nullable: c.Nullable})
		}
	}
	for _, name := range r.source.Columns {
		if !slices.ContainsFunc(r.shape.Columns, func(c columnShape) bool { return c.Name == name }) {
			r.fatal.add(`%q has no column %q: take it out of "columns" in the configuration`, r.source.Name, name)
		}
	}
}

func (r *tableReader) readKey() {
	for _, name := range r.shape.Key {
		column := r.table.Column(name)
		if column < 0 || !r.table.Type(column).Ordered() {
			r.fatal.add(`key column %q of %q must be synced, and neither JSON nor an array: `+
				`add it to "columns" in the configuration, or change the primary key`, name, r.source.Name)
		}
		r.table.Key = append(r.table.Key, column)
	}
}

func (r *tableReader) readIndexes() {
	for _, index := range r.shape.Indexes {
		r.addIndex(index.Order, restrictions(r.table, r.predicates[fmt.Sprint(r.shape.OID, index.Predicate)]))
	}
	for _, sorts := range r.source.Indexes {
		if n := r.addIndex(sorts, nil); n < len(sorts) {
			r.fatal.add("an index of %q in the configuration names %q: use only synced columns, and no JSON or arrays",
				r.source.Name, sorts[n].Column)
		}
	}
}

// addIndex adds an index on the leading columns that have an order, and returns how many those are.
func (r *tableReader) addIndex(sorts []Sort, only []row.Restriction) int {
	var order []row.Sort
	for _, s := range sorts {
		column := r.table.Column(s.Column)
		if column < 0 || !r.table.Type(column).Ordered() {
			break
		}
		order = append(order, row.Sort{Column: column, Desc: s.Desc})
	}
	if len(order) > 0 {
		r.table.Indexes = append(r.table.Indexes, &row.Index{Order: order, Only: only})
	}
	return len(order)
}

func (r *tableReader) checkLeaves() {
	for _, leaf := range r.shape.Leaves {
		missing := func(name string) bool { return !slices.Contains(leaf.Identity, name) }
		if !leaf.Logged {
			r.fatal.add("%s is unlogged or foreign, so it is not in the WAL: run ALTER TABLE %[1]s SET LOGGED",
				leaf.Name)
		} else if !leaf.Full && slices.ContainsFunc(r.shape.Key, missing) {
			r.fatal.add("the replica identity of %s lacks its key (%s): run ALTER TABLE %[1]s REPLICA IDENTITY DEFAULT",
				leaf.Name, strings.Join(r.shape.Key, ", "))
		}
	}
}

var baseKinds = map[string]row.Kind{
	"bool": row.Bool, "int2": row.Int, "int4": row.Int, "int8": row.Int, "float4": row.Float, "float8": row.Float,
	"numeric": row.Numeric, "text": row.Text, "varchar": row.Text, "bpchar": row.Text, "name": row.Text,
	"citext": row.Text, "uuid": row.UUID, "date": row.Date, "time": row.Time, "timestamp": row.Timestamp,
	"timestamptz": row.Timestamp, "json": row.JSON, "jsonb": row.JSON, "bytea": row.Bytes,
}

func (t typeShape) resolve() (_ row.Type, supported bool) {
	switch {
	case t.Enum:
		return row.Type{Kind: row.Enum, Name: t.Name, Labels: t.Labels}, true
	case t.Elem != nil:
		elem, supported := t.Elem.resolve()
		return row.Type{Kind: row.Array, Name: t.Name, Elem: &elem}, supported && elem.Kind != row.Array
	}
	kind, known := baseKinds[t.Name]
	return row.Type{Kind: kind, Name: t.Name}, known && t.Base
}
