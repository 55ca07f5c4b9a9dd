package schema

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/row"
)

// migration takes one entry from its note to the next. What the nodes already have of the table goes on being served,
// and if that is not all that is wanted, a shadow table is backfilled.
type migration struct {
	draft     *State
	e         *Entry
	was, next *Note
	sameRows  bool // the table has the rows that the stream has led the nodes to believe
}

// Take applies a note to a draft.
func (s *State) Take(name string, next Note) {
	e := s.Edit(name)
	if was := e.Note.Shape; was.OID != 0 && was.OID != next.Shape.OID {
		e.Left = was.LeafOIDs()
	}
	if e.Doubted = nil; len(e.Unnoted) > 0 {
		for _, column := range next.Shape.Key {
			e.Doubted = append(e.Doubted, next.Shape.Named(column).Number)
		}
	}
	was := e.Note
	if next.Exact { // or rows that came later, as into a default partition, could be within the bounds too
		stays := func(l LeafShape) bool { return next.Shape.Leaf(l.OID) != nil }
		if gone := slices.DeleteFunc(slices.Clone(was.Shape.Leaves), stays); s.prune(name, gone) {
			was.Shape.Leaves = slices.DeleteFunc(slices.Clone(was.Shape.Leaves), func(l LeafShape) bool { return !stays(l) })
		}
	}
	s.migrate(e, next, sameRows(&was, &next))
	e.Outrun = false
	switch {
	case e.Shadow == nil || e.Shadow.Birth != next.Filled:
	case e.StaleKeys:
		e.StaleKeys = false
		s.Refill(name)
	default:
		e.promote()
	}
}

// Doubt gives up columns that are not in the stream as the note says, until the next note.
func (s *State) Doubt(name string, columns []string) {
	e := s.Edit(name)
	for _, column := range columns {
		e.Doubted = append(e.Doubted, e.Note.Shape.Named(column).Number)
	}
	s.migrate(e, e.Note, true)
}

// Empty takes the rows of some leaves out of a table, if need be by giving up all its rows.
func (s *State) Empty(name string, leaves []LeafShape) {
	pruned := s.prune(name, leaves)
	s.migrate(s.Entries[name], s.Entries[name].Note, pruned)
}

// Refill gives up a table's rows.
func (s *State) Refill(name string) { s.migrate(s.Edit(name), s.Entries[name].Note, false) }

func sameRows(was, next *Note) bool {
	a, b := &was.Shape, &next.Shape
	sameKey := slices.EqualFunc(a.Key, b.Key, func(x, y string) bool { return a.Named(x).Number == b.Named(y).Number })
	stays := func(keeper uint32) bool { return slices.Contains(b.Keepers, keeper) }
	sameKey = sameKey && (a.Keepers == nil || next.Exact || slices.ContainsFunc(a.Keepers, stays))
	gone := func(l LeafShape) bool {
		now := b.Leaf(l.OID)
		return now == nil || now.Trace != l.Trace ||
			now.Unwatched && next.mayHaveRewritten(&l, now) && !slices.Contains(next.Rewritten, l.File)
	}
	brought := func(l LeafShape) bool { return a.Leaf(l.OID) == nil && !slices.Contains(next.Empty, l.OID) }
	passed := func(ghost string) bool { return !slices.Contains(a.Ghosts, ghost) }
	return a.OID == b.OID && a.Published == b.Published && sameKey && !slices.ContainsFunc(b.Ghosts, passed) &&
		!slices.ContainsFunc(a.Leaves, gone) && !slices.ContainsFunc(b.Leaves, brought)
}

// mayHaveRewritten reports whether an ALTER TABLE may have given a leaf the file that it has in a note. TRUNCATE, VACUUM FULL
// and CLUSTER give it a new file too, but only they leave it its TOAST table.
func (n *Note) mayHaveRewritten(was, now *LeafShape) bool {
	return was.File != now.File && (now.Toast == 0 || now.Toast != was.Toast) && !slices.Contains(n.Unaltered, was.File)
}

func (s *State) migrate(e *Entry, next Note, sameRows bool) {
	was := e.Note
	m := migration{draft: s, e: e, was: &was, next: &next, sameRows: sameRows}
	e.Note, e.StaleKeys = next, e.StaleKeys || m.reprintsKey()
	if absence, absent := m.absence(); absent {
		*e = Entry{
			Note: next, Doubted: e.Doubted, Unnoted: e.Unnoted, StaleKeys: e.StaleKeys, Left: e.Left, Absence: absence,
		}
		return
	}
	whole := m.reading(nil).Table
	whole.Partial = next.showsStopped()
	former := slices.Concat(slices.Collect(maps.Keys(e.IDs)), e.Doubted)
	unserved := m.identify(whole)
	served := m.served(whole, unserved)
	shadow := m.shadow(whole, served)
	e.Served, e.Shadow, e.Absence = served, shadow, row.Absence{Reason: "it is being backfilled", Passing: true}
	m.place()
	m.explain(whole, former)
}

// reading leaves out the columns that are doubted or stopped, and those with these numbers.
func (m *migration) reading(without []int) *Reading {
	without = slices.Concat(m.e.Doubted, without)
	for _, column := range m.next.stopped() {
		without = append(without, m.next.Shape.Named(column).Number)
	}
	return m.next.Reading(without)
}

// reprintsKey reports whether ALTER TYPE has changed the text of the table's keys. That locks no table, so a writer that
// was open may yet commit rows under their old keys, which a backfill would not replace.
func (m *migration) reprintsKey() bool {
	return slices.ContainsFunc(m.next.Shape.Key, func(name string) bool {
		now := m.next.Shape.Named(name)
		was, _ := m.was.Shape.numbered(now.Number)
		return was.OID == now.OID && (now.Type.Enum || now.Type.Parts != nil) && !sameCells(was.Type, now.Type)
	})
}

// absence says why nothing of the table can be synced, if so. Clients read it; the reconciler tells the operator more.
func (m *migration) absence() (_ row.Absence, absent bool) {
	isKey := func(column string) bool { return slices.Contains(m.next.Shape.Key, column) }
	switch {
	case m.next.Wanted == nil:
		return row.Absence{Reason: "it was taken out of the configuration"}, true
	case m.next.Suspended:
		return row.Absence{Reason: "it was dropped, renamed or replaced, and waits for levada apply or levada resume", Passing: true}, true
	case m.next.Shape.OID == 0 && m.next.Wanted.Closed:
		return row.Absence{Reason: row.WhyClosed, Passing: true}, true
	case m.next.Shape.OID == 0:
		return row.Absence{Reason: "it was dropped or renamed"}, true
	case m.next.Names.Rival != nil, slices.ContainsFunc(m.next.stopped(), isKey):
		return awaitsAnswer, true
	case m.next.Names.Usurped:
		return row.Absence{Reason: "another table has taken its place, and its rules have yet to be applied again", Passing: true}, true
	case len(m.next.Reading(m.e.Doubted).Fatal) > 0:
		return row.Absence{Reason: "a migration has left it without a key that can be followed", Passing: true}, true
	case m.next.Shape.Published == 0:
		return row.Absence{Reason: "it is not yet published", Passing: true}, true
	}
	return row.Absence{}, false
}

// identify gives each column its id, which is a new one unless its cells are still good. It returns the numbers of the
// columns whose cells the nodes neither have nor can work out.
func (m *migration) identify(whole *row.Table) (unserved []int) {
	ids := map[int]uint32{}
	for i := range whole.Columns {
		c := &whole.Columns[i]
		shape, known := m.next.Shape.Named(c.Name), false
		if c.ID = m.e.IDs[shape.Number]; c.ID == 0 || !m.survives(shape) {
			m.draft.Serial++
			c.ID = m.draft.Serial
			c.Missing, known = m.missing(shape, &c.Type)
		} else if served := m.e.Served; served != nil {
			place := slices.IndexFunc(served.Columns, func(had row.Column) bool { return had.ID == c.ID })
			if known = place >= 0; known {
				c.Missing = served.Columns[place].Missing
			}
		}
		ids[shape.Number] = c.ID
		if !known {
			unserved = append(unserved, shape.Number)
		}
	}
	m.e.IDs = ids
	return unserved
}

// survives reports whether a column has kept its values, and their bytes. Without the event trigger a renamed one has
// not: the stream names columns, so its changes since may have gone to another.
func (m *migration) survives(c ColumnShape) bool {
	old, _ := m.was.Shape.numbered(c.Number)
	if old.Name != c.Name && !m.next.Exact || !sameCells(typeOf(m.was.Wanted, old), typeOf(m.next.Wanted, c)) ||
		m.was.Spoiled[c.Number] != m.next.Spoiled[c.Number] {
		return false
	}
	return !slices.ContainsFunc(m.next.Shape.Leaves, func(l LeafShape) bool {
		was := m.was.Shape.Leaf(l.OID)
		if was == nil {
			return false
		}
		before, now := was.Cells[old.Name], l.Cells[c.Name]
		// Between two looks, a generated column's trigger may have been off, or have sent another column under its name.
		unsent := c.Generated && !m.next.Exact && (before.Trace != now.Trace || !reflect.DeepEqual(was.Emitted, l.Emitted))
		spared := slices.Contains(m.next.Unretyped, c.Name) && slices.Contains(m.next.Rewritten, was.File)
		return unsent || !spared && m.next.mayHaveRewritten(was, &l) && m.altered(before, now)
	})
}

// altered reports whether a column's row in the catalog is another. A VACUUM FULL of the catalog only moves the rows.
func (m *migration) altered(was, now cellShape) bool {
	return was.Stamp != now.Stamp || was.Slot != now.Slot && m.was.Shape.Catalog == m.next.Shape.Catalog
}

// sameCells reports whether values that Postgres leaves alone as their type changes are the same cells afterwards, with
// the same sort keys.
func sameCells(was, now cell.Shape) bool {
	a, b := was.Resolve(), now.Resolve()
	if a.Kind == row.Array && b.Kind == row.Array && a.Elem.Kind != row.Other {
		return a.Elem.Fold == b.Elem.Fold && sameCells(*was.Elem, *now.Elem)
	}
	if a.Kind == row.Other || a.Kind == row.Array { // its text can change with any part of it
		was.Modifier, now.Modifier, was.OwnOrder = 0, 0, now.OwnOrder
		return reflect.DeepEqual(was, now)
	}
	kept := slices.DeleteFunc(slices.Clone(b.Labels), func(l string) bool { return !slices.Contains(a.Labels, l) })
	renamed := func(label string) bool { return was.Traces[label] != now.Traces[label] } // perhaps there and back
	return !slices.ContainsFunc(kept, renamed) && a.Kind == b.Kind && a.Fold == b.Fold && a.Collated == b.Collated &&
		(a.Name == "bpchar") == (b.Name == "bpchar") && slices.Equal(kept, a.Labels)
}

// missing returns the one value that a column has in every row, if it was added just now and without a rewrite.
func (m *migration) missing(c ColumnShape, t *row.Type) (_ row.Cell, known bool) {
	if _, old := m.was.Shape.numbered(c.Number); old || !m.next.Exact || m.e.Outrun {
		return nil, false
	}
	var array string
	for i, l := range m.next.Shape.Leaves {
		was, own := m.was.Shape.Leaf(l.OID), l.Cells[c.Name].Missing
		if was == nil || was.File != l.File || own == illegible || i > 0 && own != array {
			return nil, false
		}
		array = own
	}
	if array == "" {
		return nil, true
	}
	// The element is cut out here, since it may be an array itself, or a box, which has commas and no quotes.
	text := []byte(array[1 : len(array)-1])
	if text[0] == '"' {
		text, _ = cell.CutElement(text)
	}
	cells, err := cell.AppendText(nil, t, text)
	if err != nil {
		return nil, false
	}
	return cells.Cell(0), true
}

// served returns the table as far as the nodes have it, or nil.
func (m *migration) served(whole *row.Table, unserved []int) *row.Table {
	old := m.e.Served
	r := m.reading(unserved)
	if old == nil || !m.sameRows || len(r.Fatal) > 0 {
		return nil
	}
	t := r.Table
	for i := range t.Columns {
		t.Columns[i] = whole.Columns[whole.Column(t.Columns[i].Name)]
	}
	t.Birth, t.Partial = old.Birth, whole.Partial
	if !m.index(t, old) {
		return nil
	}
	return t
}

// shadow returns the table to be backfilled, or nil if the served one is whole. A backfill goes on if its columns are the same.
func (m *migration) shadow(whole, served *row.Table) *row.Table {
	if served != nil && len(served.Columns) == len(whole.Columns) {
		return nil
	}
	old := m.e.Shadow
	goesOn := old != nil && m.sameRows && slices.EqualFunc(old.Columns, whole.Columns, sameColumn)
	whole.Hidden = true
	if goesOn && m.index(whole, old, served) {
		whole.Birth = old.Birth
		return whole
	}
	m.draft.Serial++
	whole.Birth = m.draft.Serial
	m.index(whole, served)
	return whole
}

// index completes a table with its indexes in the order that earlier ones had them, which spares the copy a rewrite,
// and with those that are retired. It reports whether its key sorts as the first earlier one's does.
func (m *migration) index(t *row.Table, earlier ...*row.Table) (sameKey bool) {
	t.Complete()
	var kept []*row.Index
	for _, old := range earlier {
		for i := 1; old != nil && i < len(old.Indexes); i++ {
			was := old.Indexes[i]
			if place := slices.IndexFunc(t.Indexes, was.Same); place >= 0 {
				kept = append(kept, t.Indexes[place])
			} else if x := carry(was, t); x != nil && (!was.Retired || m.next.At < m.e.RetiredAt+retiredFor) {
				kept = append(kept, x)
				if !was.Retired {
					m.e.RetiredAt = m.next.At
				}
			}
		}
	}
	t.Indexes = append(kept, t.Indexes...)
	t.Complete()
	return earlier[0] != nil && earlier[0].Indexes[0].Same(t.Indexes[0])
}

// carry returns an index as a retired one of another revision of its table, or nil if that cannot have it.
func carry(was *row.Index, t *row.Table) *row.Index {
	x := &row.Index{Order: slices.Clone(was.Order), Only: slices.Clone(was.Only), Retired: true, Table: t}
	fits := true
	move := func(column *int) {
		id := was.Table.Columns[*column].ID
		*column = slices.IndexFunc(t.Columns, func(c row.Column) bool { return c.ID == id })
		fits = fits && *column >= 0
	}
	for i := range x.Order {
		move(&x.Order[i].Column)
	}
	for i := range x.Only {
		move(&x.Only[i].Column)
	}
	if !fits || !x.Same(was) {
		return nil
	}
	return x
}

// place gives the tables their ids. The served one's stays the same while another is backfilled to take its place.
func (m *migration) place() {
	e, need := m.e, 1
	if e.Shadow != nil {
		need = 2
	}
	e.Slots = e.Slots[:min(len(e.Slots), need)]
	if len(e.Slots) < need {
		taken := make([]bool, 2*len(m.draft.Entries)+need) // so the first free ones are among these
		for _, other := range m.draft.Entries {
			for _, id := range other.Slots {
				if int(id) < len(taken) {
					taken[id] = true
				}
			}
		}
		for id := uint32(0); len(e.Slots) < need; id++ {
			if !taken[id] {
				e.Slots = append(e.Slots, id)
			}
		}
	}
	if e.Served != nil {
		e.Served.ID = e.Slots[0]
	}
	if e.Shadow != nil {
		e.Shadow.ID = e.Slots[1]
	}
}

// promote has the shadow table take the served table's place.
func (e *Entry) promote() {
	e.Served, e.Shadow, e.Slots = e.Shadow, nil, e.Slots[:1]
	e.Served.ID, e.Served.Hidden = e.Slots[0], false
	for _, c := range e.Served.Columns {
		delete(e.Lacks, c.Name)
	}
}

// explain keeps the reasons for which columns are not served. Former are the numbers of those that were wanted before.
func (m *migration) explain(whole *row.Table, former []int) {
	lacks := map[string]row.Absence{}
	for _, name := range slices.Sorted(maps.Keys(m.e.Lacks)) {
		if absence := m.e.Lacks[name]; len(lacks) < maxLacks {
			if absence.Passing {
				absence = row.Absence{Reason: "a migration has removed it"}
			}
			lacks[name] = absence
		}
	}
	for _, number := range former {
		old, _ := m.was.Shape.numbered(number)
		lacks[old.Name] = m.whyGone(old, whole)
	}
	for _, name := range m.next.Reading(nil).untriggered {
		lacks[name] = row.Absence{Reason: "it is generated, and its trigger is being created", Passing: true}
	}
	maps.Copy(lacks, m.next.stoppedAbsences())
	for _, c := range whole.Columns {
		delete(lacks, c.Name)
		if m.e.Served == nil || m.e.Served.Column(c.Name) < 0 {
			lacks[c.Name] = row.Absence{Reason: "it is being backfilled, because it is new, has a new type, or has a value that is too long", Passing: true}
		}
	}
	whole.NoteMarksIn(lacks)
	m.e.Lacks = lacks
}

func (m *migration) whyGone(old ColumnShape, whole *row.Table) row.Absence {
	now, exists := m.next.Shape.numbered(old.Number)
	switch {
	case slices.Contains(m.e.Doubted, old.Number):
		return row.Absence{Reason: "a migration has changed it", Passing: true}
	case !exists:
		return row.Absence{Reason: "it was dropped"}
	case now.Name != old.Name && whole.Column(now.Name) >= 0:
		return row.Absence{Reason: fmt.Sprintf("it was renamed to %q", now.Name)}
	case now.Name != old.Name:
		return row.Absence{Reason: "it was renamed"}
	case !m.next.admits(now.Name):
		return row.Absence{Reason: "it was taken out of the configuration", Withdrawn: true}
	}
	return row.Absence{Reason: "it was changed to a type that cannot be synced"}
}

// retiredFor is how long, in seconds, the copy keeps a dropped index: until no group is left under the last schema.
const retiredFor = 300

const maxLacks = 32 // of a table's former columns, whose absence is explained
