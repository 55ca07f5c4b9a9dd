package schema

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/row"
)

// TableShape is what the SQL function levada.table_shape returns.
type TableShape struct {
	OID       uint32 // 0 if there is no such table
	Kind      string // pg_class.relkind
	Catalog   uint32 // the file of pg_attribute, in which the cells' slots are
	Published uint32 // the OID of its membership of the publication, or 0
	Columns   []ColumnShape
	Key       []string
	Keepers   []uint32 `json:",omitempty"` // see levada.keepers; nil if no migration can avoid the event triggers
	Indexes   []indexShape
	Defaults  map[string]string // by column, a hash of its default; nil in a note from before version 27
	Triggered bool              // an insert fires a trigger or a rule
	Leaves    []LeafShape       // in the order of their OIDs
	Leaving   []uint32          `json:",omitempty"` // former partitions, whose rows may yet come in the stream
	Ghosts    []string          `json:",omitempty"` // a new one is the trace of a partition that no look may have seen
}

func (t *TableShape) column(match func(ColumnShape) bool) (ColumnShape, bool) {
	if i := slices.IndexFunc(t.Columns, match); i >= 0 {
		return t.Columns[i], true
	}
	return ColumnShape{}, false
}

func (t *TableShape) Named(name string) ColumnShape {
	c, _ := t.column(func(c ColumnShape) bool { return c.Name == name })
	return c
}

func (t *TableShape) numbered(number int) (ColumnShape, bool) {
	return t.column(func(c ColumnShape) bool { return c.Number == number })
}

func (t *TableShape) placeOf(leaf uint32) (place int, found bool) {
	return slices.BinarySearchFunc(t.Leaves, leaf, func(l LeafShape, oid uint32) int { return cmp.Compare(l.OID, oid) })
}

func (t *TableShape) Leaf(oid uint32) *LeafShape {
	if i, found := t.placeOf(oid); found {
		return &t.Leaves[i]
	}
	return nil
}

func (t *TableShape) LeafOIDs() (oids []uint32) {
	for _, leaf := range t.Leaves {
		oids = append(oids, leaf.OID)
	}
	return oids
}

type indexShape struct {
	Order     []pg.Sort
	Predicate string // a hash of it, or "" if the index is not partial
}

type ColumnShape struct {
	Name                string
	Number              int    // never used again in its table
	OID                 uint32 // of its type
	Type                cell.Shape
	Nullable, Generated bool
	Virtual             bool // it is generated, and not stored
	Keyed, Serial       bool // as in row.Column
	Refers              bool // likewise
	Always              bool // it is GENERATED ALWAYS AS IDENTITY
	Sources             []string
}

// LeafShape is a relation that holds rows: a plain table, or a partition.
type LeafShape struct {
	OID      uint32
	Name     string // quoted, with its schema
	Logged   bool
	Full     bool     // the stream has the whole old row
	Identity []string // or else these columns of it
	Default  bool     // its replica identity is its primary key, if it has one; or an index that has been dropped
	Barred   bool     // its replica identity has a generated column, so Postgres 18 refuses its updates while it is published
	Emitted  *emitted // nil unless the trigger for generated columns is on it, and fires always
	File     uint32
	Toast    uint32               `json:",omitempty"` // the OID of its TOAST table, if it has one
	Cells    map[string]cellShape // by column

	// Of a partition, which the stream leaves out while it is detached or unlogged.
	Bounds    []boundShape `json:",omitempty"` // its own and its ancestors'
	Trace     string       // the transactions that attached it and its ancestors
	Unwatched bool         // no event trigger need have seen it, so a new file is the only sign that it has been unlogged
}

type cellShape struct {
	Stamp   string
	Slot    string // where its row is in the catalog; empty if it has a default
	Place   int    // among the columns in the stream, from 1; 0 if it is generated
	Trace   string // of a generated column, the transaction that last named or altered it
	Missing string // an array of the one value, as Postgres prints it; empty for NULL, or illegible
}

// Description is this process's tables as the catalog has them.
type Description struct {
	Notes     []Note
	Tables    []TableShape
	Schema    *row.Schema
	triggered bool
}

// ReadShapes reads the shapes of some tables from the catalog, and whether the event trigger is there.
func ReadShapes(ctx context.Context, conn *pgx.Conn, sources []pg.WantedTable) (notes []Note, triggered bool, err error) {
	err = conn.QueryRow(ctx, `select (levada.footing()->'triggered')::bool, jsonb_agg(jsonb_build_object(
			'wanted', wanted, 'shape', shape, 'predicates', levada.predicates((shape->>'oid')::oid))
			|| levada.admit((select note from levada.synced where name = wanted->>'name'), wanted, shape) order by place)
		from jsonb_array_elements($1) with ordinality t(wanted, place), levada.table_shape(wanted) shape`,
		sources).Scan(&triggered, &notes)
	return notes, triggered, err
}

// ReadWanted reads the catalog, and fails unless all that the configuration asks for can be synced.
func ReadWanted(ctx context.Context, db *pg.DB, conn *pgx.Conn) (*Description, error) {
	wanted, err := WithKeptOrder(ctx, conn, db.Wanted)
	if err != nil {
		return nil, err
	}
	notes, triggered, err := ReadShapes(ctx, conn, wanted)
	if err != nil {
		return nil, err
	}
	d := &Description{triggered: triggered}
	var tables []*row.Table
	var all pg.Problems
	owners := map[uint32]string{}
	for _, n := range notes {
		r := n.Prepared().Reading(nil)
		for _, column := range n.Columns().Waiting { // for the refusal of a rule or a query that uses it
			if r.Table.Lacks == nil {
				r.Table.Lacks = map[string]row.Absence{}
			}
			r.Table.Lacks[column] = row.Absence{Reason: whyWaiting(n.Wanted.Name, column)}
		}
		d.Notes = append(d.Notes, n)
		d.Tables, tables = append(d.Tables, n.Shape), append(tables, r.Table)
		all = slices.Concat(all, r.Fatal, r.Mistakes)
		for _, problem := range r.LeftOut {
			db.Log.Warn(problem)
		}
		for _, leaf := range n.Shape.Leaves {
			if other, taken := owners[leaf.OID]; taken {
				all.Add("%q and %q have rows in common: sync only one of them", other, n.Wanted.Name)
				break
			}
			owners[leaf.OID] = n.Wanted.Name
		}
	}
	if len(all) > 0 {
		return nil, pg.SetupError(all...)
	}
	if err := refuseUnnamed(ctx, db, conn); err != nil {
		return nil, err
	}
	d.Schema = row.NewSchema(tables)
	return d, CheckRelations(ctx, conn, d.Tables...)
}

// Reading turns the shape of one table into its part of the schema.
type Reading struct {
	wanted     pg.WantedTable
	Shape      TableShape
	predicates map[string]string // by hash
	Admission
	without []int // the numbers of columns to pass over

	Table    *row.Table
	Fatal    pg.Problems // with any of these the table is of no use
	Mistakes pg.Problems // of the configuration, which is refused for them, unless a migration caused them later
	LeftOut  pg.Problems // columns that cannot be synced

	untriggered []string // generated columns that are wanted, but that no trigger sends yet
}

func (n *Note) Reading(without []int) *Reading {
	r := &Reading{
		wanted: *n.Wanted, Shape: n.Shape, predicates: n.Predicates, Admission: n.Admission, without: without,
	}
	r.read()
	n.Names.addTo(r.Table)
	if n.Suspended && n.Blind {
		r.Fatal.Add(`%s came from a backup: start a node that has its data folder, or apply a list of "columns"`, n.Wanted.Quoted())
	} else if n.Suspended && n.Shape.OID != 0 {
		r.Fatal.Add("%s was replaced: once the restore or the migration has ended, run levada resume", n.Wanted.Quoted())
	}
	return r
}

func (r *Reading) read() {
	r.Table = &row.Table{Name: r.wanted.Name, Closed: r.wanted.Closed}
	switch name := r.wanted.Quoted(); {
	case r.Shape.OID == 0:
		r.Fatal.Add("there is no table %s: create it, or take it out of the configuration's tables", name)
	case r.Shape.Kind != "r" && r.Shape.Kind != "p":
		r.Fatal.Add("%s is not a table, so its changes are not in the WAL: sync the tables behind it", name)
	case r.Shape.Kind == "r" && len(r.Shape.Leaves) > 1:
		r.Fatal.Add("other tables inherit from %s, so its key is not unique: use partitions instead", name)
	case len(r.Shape.Key) == 0:
		r.Fatal.Add("%s has no primary key, or a deferrable one, and no unique index on columns that are NOT NULL: "+
			"run ALTER TABLE %[1]s ADD PRIMARY KEY (...)", name)
	default:
		r.readColumns()
		r.readKey()
		r.Table.Divide(r.wanted.Rules)
		r.readIndexes()
		r.checkLeaves()
	}
}

func (r *Reading) readColumns() {
	const fix = `to silence this, name it under "exclude" in the configuration`
	for _, c := range r.Shape.Columns {
		switch {
		case !r.admits(c.Name) || slices.Contains(r.without, c.Number):
		case slices.ContainsFunc(r.Strayed, func(s strayed) bool { return s.exposes(c, &r.Shape) }):
			r.LeftOut.Add("column %q of %q is left out, since it may have the values of a column that a rule hides: "+
				`list it in that column's family or under "exclude", and run levada apply`, c.Name, r.wanted.Name)
		case isIllegible(c.Name):
			r.LeftOut.Add("a column of %q is left out until you rename it, since it has %s", r.wanted.Name, c.Name)
		case c.Virtual:
			r.LeftOut.Add("column %q of %q is left out, since it is generated but not stored: "+fix, c.Name, r.wanted.Name)
		case c.Type.PrintsNames():
			r.LeftOut.Add("column %q of %q is left out, since a rename can change a value of type %s unseen: "+fix,
				c.Name, r.wanted.Name, c.Type.Name)
		case c.Generated && !r.Shape.emits(c.Name):
			r.untriggered = append(r.untriggered, c.Name)
		default:
			keysBy := func(other ColumnShape) bool { return other.Keyed && slices.Contains(other.Sources, c.Name) }
			keyed := c.Keyed || slices.ContainsFunc(r.Shape.Columns, keysBy)
			r.Table.Columns = append(r.Table.Columns, row.Column{
				Name: c.Name, Attnum: c.Number, Type: typeOf(&r.wanted, c).Resolve(), Fit: c.Type.Fit(),
				Generated: c.Generated, Sources: c.Sources, Serial: c.Serial, Refers: c.Refers, Default: r.defaultOf(c),
				Nullable: c.Nullable || c.Generated, // it is NULL until its value follows, and in a client's pending insert
				Keyed:    keyed && !slices.Contains(r.Shape.Key, c.Name),
				Numbered: c.Always && !slices.Contains(r.Shape.Key, c.Name),
			})
		}
	}
	for _, name := range slices.Concat(r.wanted.Columns, r.wanted.Exclude, r.wanted.ByteOrder) {
		if !r.knowsAs(name, &r.Shape) || slices.Contains(r.wanted.ByteOrder, name) && r.Shape.Named(name).Number == 0 {
			r.Mistakes.Add(`%q has no column %q: run the migration that adds it, or take it out of "columns", "exclude" or `+
				`"byte_order" in the configuration; levada columns update does that for the first two`, r.wanted.Name, name)
		}
	}
}

func (r *Reading) readKey() {
	for _, name := range r.Shape.Key {
		column := r.Table.Column(name)
		if r.Waits(name) {
			r.Fatal.Add("key column %q of %q must be synced, but %s", name, r.wanted.Name, whyWaiting(r.wanted.Name, name))
		} else if column < 0 || !r.Table.Type(column).Ordered() || r.Table.Columns[column].Generated {
			r.Fatal.Add(`key column %q of %q must be synced, and not be JSON, an array or generated: `+
				`sync it in the configuration, or change the primary key`, name, r.wanted.Name)
		}
		r.Table.Key = append(r.Table.Key, column)
	}
}

func (r *Reading) readIndexes() {
	for _, index := range r.Shape.Indexes {
		r.addIndex(index.Order, restrictions(r.Table, r.predicates[index.Predicate]))
	}
	for _, sorts := range r.wanted.Indexes {
		if n := r.addIndex(sorts, nil); n < len(sorts) {
			r.Mistakes.Add("an index of %q in the configuration names %q: use only synced columns, and no JSON or arrays",
				r.wanted.Name, sorts[n].Column)
		}
	}
}

// addIndex adds an index on the leading columns that have an order, and returns how many those are.
func (r *Reading) addIndex(sorts []pg.Sort, only []row.Restriction) int {
	var order []row.Sort
	for _, s := range sorts {
		column := r.Table.Column(s.Column)
		if column < 0 || !r.Table.Type(column).Ordered() {
			break
		}
		order = append(order, row.Sort{Column: column, Desc: s.Desc})
	}
	if len(order) > 0 {
		r.Table.Indexes = append(r.Table.Indexes, &row.Index{Order: order, Only: only})
	}
	return len(order)
}

func (r *Reading) checkLeaves() {
	for _, leaf := range r.Shape.Leaves {
		missing := func(name string) bool { return !slices.Contains(leaf.Identity, name) }
		if isIllegible(leaf.Name) {
			r.Fatal.Add("rename the partition of %s that has %s", r.wanted.Quoted(), leaf.Name)
		} else if !leaf.Logged {
			r.Fatal.Add("%s is unlogged or foreign, so it is not in the WAL: run ALTER TABLE %[1]s SET LOGGED",
				leaf.Name)
		} else if leaf.LacksIdentity() {
			r.Fatal.Add("%s has no replica identity: it is given one in a few seconds, and is then synced by its key (%s)",
				leaf.Name, strings.Join(r.Shape.Key, ", "))
		} else if leaf.Barred {
			r.Fatal.Add("while it is published, Postgres would refuse updates of %s, whose replica identity has a "+
				"generated column: run ALTER TABLE %[1]s REPLICA IDENTITY DEFAULT", leaf.Name)
		} else if !leaf.Full && slices.ContainsFunc(r.Shape.Key, missing) {
			r.Fatal.Add("the replica identity of %s lacks its key (%s): run ALTER TABLE %[1]s REPLICA IDENTITY DEFAULT",
				leaf.Name, strings.Join(r.Shape.Key, ", "))
		}
	}
}

func NamesOfColumns(t *row.Table) (names []string) {
	for _, c := range t.Columns {
		names = append(names, c.Name)
	}
	return names
}

// SyncsGenerated reports whether a table that has this shape syncs a generated column.
func (t *TableShape) SyncsGenerated(synced *row.Table) bool {
	return slices.ContainsFunc(synced.Columns, func(c row.Column) bool { return t.Named(c.Name).Generated })
}

// typeOf returns the type that a column is synced as. The receiver may be nil.
func typeOf(s *pg.WantedTable, c ColumnShape) cell.Shape {
	switch {
	case s == nil:
	case s.Name == row.Ledger().Name: // it is the same table on every node, whatever the database's default collation
		c.Type.Collated, c.Type.Locale = false, cell.Locale{}
	case slices.Contains(s.ByteOrder, c.Name):
		c.Type.Collated, c.Type.OwnOrder = false, true
	default:
		c.Type.OwnOrder = s.LevadaOrder
	}
	return c.Type
}
