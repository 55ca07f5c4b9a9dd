package upstream

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/row"
)

// tableShape is what the SQL function levada.table_shape returns.
type tableShape struct {
	OID       uint32 // 0 if there is no such table
	Kind      string // pg_class.relkind
	Catalog   uint32 // the file of pg_attribute, in which the cells' slots are
	Published uint32 // the OID of its membership of the publication, or 0
	Columns   []columnShape
	Key       []string
	Keepers   []uint32 `json:",omitempty"` // see levada.keepers; nil if no migration can avoid the event triggers
	Indexes   []indexShape
	Defaults  map[string]string // by column, a hash of its default; nil in a note from before version 27
	Triggered bool              // an insert fires a trigger or a rule
	Leaves    []leafShape       // in the order of their OIDs
	Leaving   []uint32          `json:",omitempty"` // former partitions, whose rows may yet come in the stream
	Ghosts    []string          `json:",omitempty"` // a new one is the trace of a partition that no look may have seen
}

func (t *tableShape) column(match func(columnShape) bool) (columnShape, bool) {
	if i := slices.IndexFunc(t.Columns, match); i >= 0 {
		return t.Columns[i], true
	}
	return columnShape{}, false
}

func (t *tableShape) named(name string) columnShape {
	c, _ := t.column(func(c columnShape) bool { return c.Name == name })
	return c
}

func (t *tableShape) numbered(number int) (columnShape, bool) {
	return t.column(func(c columnShape) bool { return c.Number == number })
}

func (t *tableShape) placeOf(leaf uint32) (place int, found bool) {
	return slices.BinarySearchFunc(t.Leaves, leaf, func(l leafShape, oid uint32) int { return cmp.Compare(l.OID, oid) })
}

func (t *tableShape) leaf(oid uint32) *leafShape {
	if i, found := t.placeOf(oid); found {
		return &t.Leaves[i]
	}
	return nil
}

func (t *tableShape) leafOIDs() (oids []uint32) {
	for _, leaf := range t.Leaves {
		oids = append(oids, leaf.OID)
	}
	return oids
}

type indexShape struct {
	Order     []Sort
	Predicate string // a hash of it, or "" if the index is not partial
}

type columnShape struct {
	Name                string
	Number              int    // never used again in its table
	OID                 uint32 // of its type
	Type                typeShape
	Nullable, Generated bool
	Virtual             bool // it is generated, and not stored
	Keyed, Serial       bool // as in row.Column
	Refers              bool // likewise
	Always              bool // it is GENERATED ALWAYS AS IDENTITY
	Sources             []string
}

// leafShape is a relation that holds rows: a plain table, or a partition.
type leafShape struct {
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

// description is this process's tables as the catalog has them.
type description struct {
	notes     []note
	tables    []tableShape
	schema    *row.Schema
	triggered bool
}

// readShapes reads the shapes of some tables from the catalog, and whether the event trigger is there.
func readShapes(ctx context.Context, conn *pgx.Conn, sources []wantedTable) (notes []note, triggered bool, err error) {
	err = conn.QueryRow(ctx, `select (levada.footing()->'triggered')::bool, jsonb_agg(jsonb_build_object(
			'wanted', wanted, 'shape', shape, 'predicates', levada.predicates((shape->>'oid')::oid))
			|| levada.admit((select note from levada.synced where name = wanted->>'name'), wanted, shape) order by place)
		from jsonb_array_elements($1) with ordinality t(wanted, place), levada.table_shape(wanted) shape`,
		sources).Scan(&triggered, &notes)
	return notes, triggered, err
}

// describe reads the catalog, and fails unless all that the configuration asks for can be synced.
func (w *Wanted) describe(ctx context.Context, conn *pgx.Conn) (*description, error) {
	wanted, err := withKeptOrder(ctx, conn, w.sources)
	if err != nil {
		return nil, err
	}
	notes, triggered, err := readShapes(ctx, conn, wanted)
	if err != nil {
		return nil, err
	}
	d := &description{triggered: triggered}
	var tables []*row.Table
	var all problems
	owners := map[uint32]string{}
	for _, n := range notes {
		r := n.prepared().read(nil)
		for _, column := range n.columns().Waiting { // for the refusal of a rule or a query that uses it
			if r.table.Lacks == nil {
				r.table.Lacks = map[string]row.Absence{}
			}
			r.table.Lacks[column] = row.Absence{Reason: whyWaiting(n.Wanted.Name, column)}
		}
		d.notes = append(d.notes, n)
		d.tables, tables = append(d.tables, n.Shape), append(tables, r.table)
		all = slices.Concat(all, r.fatal, r.mistakes)
		for _, problem := range r.leftOut {
			w.log.Warn(problem)
		}
		for _, leaf := range n.Shape.Leaves {
			if other, taken := owners[leaf.OID]; taken {
				all.add("%q and %q have rows in common: sync only one of them", other, n.Wanted.Name)
				break
			}
			owners[leaf.OID] = n.Wanted.Name
		}
	}
	if len(all) > 0 {
		return nil, setupError(all...)
	}
	if err := w.refuseUnnamed(ctx, conn); err != nil {
		return nil, err
	}
	d.schema = row.NewSchema(tables)
	return d, checkRelations(ctx, conn, d.tables...)
}

// tableReader turns the shape of one table into its part of the schema.
type tableReader struct {
	wanted     wantedTable
	shape      tableShape
	predicates map[string]string // by hash
	admission
	without []int // the numbers of columns to pass over

	table    *row.Table
	fatal    problems // with any of these the table is of no use
	mistakes problems // of the configuration, which is refused for them, unless a migration caused them later
	leftOut  problems // columns that cannot be synced

	untriggered []string // generated columns that are wanted, but that no trigger sends yet
}

func (n *note) read(without []int) *tableReader {
	r := &tableReader{
		wanted: *n.Wanted, shape: n.Shape, predicates: n.Predicates, admission: n.admission, without: without,
	}
	r.read()
	if n.Held && n.Blind {
		r.fatal.add(`%s came from a backup: start a node that has its data folder, or apply a list of "columns"`, n.Wanted.quoted())
	} else if n.Held && n.Shape.OID != 0 {
		r.fatal.add("%s was replaced: once the restore or the migration has ended, run levada resume", n.Wanted.quoted())
	}
	return r
}

func (r *tableReader) read() {
	r.table = &row.Table{Name: r.wanted.Name, Closed: r.wanted.Closed}
	switch name := r.wanted.quoted(); {
	case r.shape.OID == 0:
		r.fatal.add("there is no table %s: create it, or take it out of the configuration's tables", name)
	case r.shape.Kind != "r" && r.shape.Kind != "p":
		r.fatal.add("%s is not a table, so its changes are not in the WAL: sync the tables behind it", name)
	case r.shape.Kind == "r" && len(r.shape.Leaves) > 1:
		r.fatal.add("other tables inherit from %s, so its key is not unique: use partitions instead", name)
	case len(r.shape.Key) == 0:
		r.fatal.add("%s has no primary key, or a deferrable one, and no unique index on columns that are NOT NULL: "+
			"run ALTER TABLE %[1]s ADD PRIMARY KEY (...)", name)
	default:
		r.readColumns()
		r.readKey()
		r.table.Divide(r.wanted.Rules)
		r.readIndexes()
		r.checkLeaves()
	}
}

func (r *tableReader) readColumns() {
	const fix = `to silence this, name it under "exclude" in the configuration`
	for _, c := range r.shape.Columns {
		switch {
		case !r.admits(c.Name) || slices.Contains(r.without, c.Number):
		case slices.ContainsFunc(r.Strayed, func(s strayed) bool { return s.exposes(c, &r.shape) }):
			r.leftOut.add("column %q of %q is left out, since it may have the values of a column that a rule hides: "+
				`list it in that column's family or under "exclude", and run levada apply`, c.Name, r.wanted.Name)
		case isIllegible(c.Name):
			r.leftOut.add("a column of %q is left out until you rename it, since it has %s", r.wanted.Name, c.Name)
		case c.Virtual:
			r.leftOut.add("column %q of %q is left out, since it is generated but not stored: "+fix, c.Name, r.wanted.Name)
		case c.Type.printsNames():
			r.leftOut.add("column %q of %q is left out, since a rename can change a value of type %s unseen: "+fix,
				c.Name, r.wanted.Name, c.Type.Name)
		case c.Generated && !r.shape.emits(c.Name):
			r.untriggered = append(r.untriggered, c.Name)
		default:
			keysBy := func(other columnShape) bool { return other.Keyed && slices.Contains(other.Sources, c.Name) }
			keyed := c.Keyed || slices.ContainsFunc(r.shape.Columns, keysBy)
			r.table.Columns = append(r.table.Columns, row.Column{
				Name: c.Name, Type: r.wanted.typeOf(c).resolve(),
				Generated: c.Generated, Sources: c.Sources, Serial: c.Serial, Refers: c.Refers, Default: r.defaultOf(c),
				Nullable: c.Nullable || c.Generated, // it is NULL until its value follows, and in a client's pending insert
				Keyed:    keyed && !slices.Contains(r.shape.Key, c.Name),
				Numbered: c.Always && !slices.Contains(r.shape.Key, c.Name),
			})
		}
	}
	for _, name := range slices.Concat(r.wanted.Columns, r.wanted.Exclude, r.wanted.ByteOrder) {
		if !r.knowsAs(name, &r.shape) || slices.Contains(r.wanted.ByteOrder, name) && r.shape.named(name).Number == 0 {
			r.mistakes.add(`%q has no column %q: run the migration that adds it, or take it out of "columns", "exclude" or `+
				`"byte_order" in the configuration; levada columns update does that for the first two`, r.wanted.Name, name)
		}
	}
}

func (r *tableReader) readKey() {
	for _, name := range r.shape.Key {
		column := r.table.Column(name)
		if r.waits(name) {
			r.fatal.add("key column %q of %q must be synced, but %s", name, r.wanted.Name, whyWaiting(r.wanted.Name, name))
		} else if column < 0 || !r.table.Type(column).Ordered() || r.table.Columns[column].Generated {
			r.fatal.add(`key column %q of %q must be synced, and not be JSON, an array or generated: `+
				`sync it in the configuration, or change the primary key`, name, r.wanted.Name)
		}
		r.table.Key = append(r.table.Key, column)
	}
}

func (r *tableReader) readIndexes() {
	for _, index := range r.shape.Indexes {
		r.addIndex(index.Order, restrictions(r.table, r.predicates[index.Predicate]))
	}
	for _, sorts := range r.wanted.Indexes {
		if n := r.addIndex(sorts, nil); n < len(sorts) {
			r.mistakes.add("an index of %q in the configuration names %q: use only synced columns, and no JSON or arrays",
				r.wanted.Name, sorts[n].Column)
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
		if isIllegible(leaf.Name) {
			r.fatal.add("rename the partition of %s that has %s", r.wanted.quoted(), leaf.Name)
		} else if !leaf.Logged {
			r.fatal.add("%s is unlogged or foreign, so it is not in the WAL: run ALTER TABLE %[1]s SET LOGGED",
				leaf.Name)
		} else if leaf.lacksIdentity() {
			r.fatal.add("%s has no replica identity: it is given one in a few seconds, and is then synced by its key (%s)",
				leaf.Name, strings.Join(r.shape.Key, ", "))
		} else if leaf.Barred {
			r.fatal.add("while it is published, Postgres would refuse updates of %s, whose replica identity has a "+
				"generated column: run ALTER TABLE %[1]s REPLICA IDENTITY DEFAULT", leaf.Name)
		} else if !leaf.Full && slices.ContainsFunc(r.shape.Key, missing) {
			r.fatal.add("the replica identity of %s lacks its key (%s): run ALTER TABLE %[1]s REPLICA IDENTITY DEFAULT",
				leaf.Name, strings.Join(r.shape.Key, ", "))
		}
	}
}
