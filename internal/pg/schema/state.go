package schema

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/query/declare"
	"github.com/levada-sync/levada/internal/row"
)

// Note is a row of levada.synced.
type Note struct {
	Number     uint64
	At         int64           // in Unix seconds
	Writer     uint64          `json:",omitempty"` // the id of its transaction
	Wanted     *pg.WantedTable // nil if the configuration no longer has the table
	Applied    string          // in the ledger's note, levada.meta.applied
	AppliedAt  int64           `json:",omitempty"` // and levada.applied as it then was
	AppliedIn  string          `json:",omitempty"` // and levada.place
	Kept       []declare.Kept  `json:",omitempty"` // and the declared queries that are kept for older apps
	Shape      TableShape
	Predicates map[string]string
	Exact      bool     // whatever changed in the catalog since the last note did so in this note's transaction
	Suspended  bool     `json:"Held,omitempty"` // the table is gone or is another, and is closed until levada resume
	Blind      bool     `json:",omitempty"`     // it is closed only until it is known which of a backup's columns were synced
	Hurried    bool     // the table was locked, so Predicates are those of the note before
	Empty      []uint32 // those of its new leaves that have no rows
	Rewritten  []uint32 `json:",omitempty"` // the last note's files that an event trigger saw being rewritten
	Unaltered  []uint32 `json:",omitempty"` // those that have been replaced, and not by ALTER TABLE; see levada.fate
	Emptied    []uint32 `json:",omitempty"` // those that have been replaced by empty ones
	Unretyped  []string `json:",omitempty"` // columns whose values the rewrites in Rewritten have surely left alone
	Filled     uint32   // the birth of a hidden table that has all its rows
	// Wrong is all that some rows of levada.late have. It is the number of a note under which the table must be hidden.
	Wrong uint64 `json:",omitempty"`
	// Spoiled changes for a column, by its number, when a first copy cannot read it, or a node cannot hold a row.
	Spoiled map[int]uint64 `json:",omitempty"`
	Admission
	Names Names
}

// ReadNotes returns the notes of the tables that are wanted: the ledger's first, and then by name.
func ReadNotes(ctx context.Context, conn *pgx.Conn) ([]Note, error) {
	rows, _ := conn.Query(ctx, `select note from levada.synced where note->'wanted' <> 'null'
		order by name <> $1, name collate "C"`, row.Ledger().Name)
	return pgx.CollectRows(rows, pgx.RowTo[Note])
}

// Check says why a table may not be published.
func (n *Note) Check(ctx context.Context, conn *pgx.Conn) error {
	if err := pg.SetupError(n.Reading(nil).Fatal...); err != nil {
		return err
	}
	return CheckRelations(ctx, conn, n.Shape)
}

// State is what the stream up to some commit makes of an epoch's tables. It follows from the stream alone, so every
// tailer comes to the same. Once it is sealed it never changes.
type State struct {
	Number  uint32 // of its schema
	Serial  uint32 // the last id given to a column or a birth
	Entries map[string]*Entry
	// Stored is its schema's, which is the configuration as of that schema's number. A change of it alone makes no new
	// schema, since clients would see no difference.
	Stored json.RawMessage `json:",omitempty"`

	Schema *row.Schema         `json:"-"`
	texts  *configuredTexts    // nil until they are needed
	edited map[string]*Entry   // in a draft, the entries that it has replaced by its own; nil for a new one
	pruned []pruning           // by a draft
	byLeaf map[uint32][]string // see namesOf
}

// configuredTexts are the parts of a schema that only the configuration changes, or a table's coming and going.
type configuredTexts struct{ rules, queries, stored json.RawMessage }

// Entry is one table of the configuration, or one that it had.
type Entry struct {
	Note    Note
	IDs     map[int]uint32 // of the columns that are served or being backfilled, by their numbers in Postgres
	Doubted []int          // columns that the stream has shown to differ from the note
	// Unnoted has the ids of its rows in levada.unnoted. While there is one, every note lacks a migration.
	Unnoted []string `json:",omitempty"`
	// Outrun says that rows have been written with a column that the note lacks, as by an event trigger of the app's
	// that fires before ours. That column's default is then not its value in every row.
	Outrun bool `json:",omitempty"`
	// StaleKeys says that the next backfill to end may have left rows under keys that Postgres now prints otherwise. It
	// has outlasted the writers of those, so another is made, which is right.
	StaleKeys bool `json:",omitempty"`
	// Left has the leaves of the table that it last ceased to stand for, which are in the stream until that is unpublished.
	Left []uint32 `json:",omitempty"`

	Slots  []uint32   // the ids that it has taken: the served table's, and the shadow table's
	Served *row.Table // with those columns whose cells the nodes have; nil if they lack the rows
	// Shadow is hidden, and has all the columns, while it is backfilled to take the served table's place. Its JSON name
	// is the one that databases have stored in levada.revision.
	Shadow *row.Table `json:"Twin"`

	Absence   row.Absence            // while none is served
	Lacks     map[string]row.Absence // columns
	RetiredAt int64                  // when an index last was
}

// FirstState has every table served at once, since every node begins an epoch with a whole copy.
func FirstState(notes []Note) *State {
	s := &State{Entries: map[string]*Entry{}, edited: map[string]*Entry{}}
	for _, n := range notes {
		s.Take(n.Wanted.Name, n)
		e := s.Entries[n.Wanted.Name]
		if e.Shadow != nil {
			e.promote()
			e.Served.Birth = 0
		}
	}
	s.beginSchema()
	return s
}

func (s *State) beginSchema() {
	s.Stored = s.configured().stored
	s.Schema = s.assemble()
}

// Draft returns a state that may be changed, through edit.
func (s *State) Draft() *State {
	return &State{
		Number: s.Number, Serial: s.Serial, Entries: maps.Clone(s.Entries), Stored: s.Stored,
		Schema: s.Schema, texts: s.texts, edited: map[string]*Entry{},
	}
}

// Edit returns a draft's own copy of an entry, which it adds if there is none.
func (s *State) Edit(name string) *Entry {
	if !s.owns(name) {
		e := new(Entry)
		if shared := s.Entries[name]; shared != nil {
			text, _ := json.Marshal(shared) // nothing in it can fail to marshal
			_ = json.Unmarshal(text, e)
			e.complete()
		}
		s.Entries[name], s.edited[name] = e, s.Entries[name]
	}
	return s.Entries[name]
}

func (s *State) owns(name string) bool {
	_, owns := s.edited[name]
	return owns
}

// configuredAs reports whether an entry adds the same to the configuredTexts as another, which may be nil.
func (e *Entry) configuredAs(other *Entry) bool {
	return other != nil && (len(e.Tables()) > 0) == (len(other.Tables()) > 0) && pg.SameWanted(e.Note.Wanted, other.Note.Wanted) &&
		e.Note.AppliedAt == other.Note.AppliedAt && e.Note.AppliedIn == other.Note.AppliedIn
}

// complete readies an entry that has come out of JSON.
func (e *Entry) complete() {
	e.Note.inferAdmitted()
	for _, t := range e.Tables() {
		t.Complete()
	}
}

func (e *Entry) Tables() []*row.Table {
	return slices.DeleteFunc([]*row.Table{e.Served, e.Shadow}, func(t *row.Table) bool { return t == nil })
}

// Leaves returns the relations that hold the rows of one of the schema's tables.
func (s *State) Leaves(t *row.Table) []LeafShape {
	if e := s.Entries[t.Name]; e != nil {
		return e.Note.Shape.Leaves
	}
	return nil
}

// NamesOf returns the tables that have a relation as a leaf, or once had. The state may be nil, and is not a draft. Only the
// decoder's goroutine may call it.
func (s *State) NamesOf(oid uint32) []string {
	if s == nil {
		return nil
	}
	if s.byLeaf == nil {
		s.byLeaf = make(map[uint32][]string, len(s.Entries))
		for name, e := range s.Entries {
			for _, leaf := range slices.Concat(e.Note.Shape.LeafOIDs(), e.Note.Shape.Leaving, e.Left) {
				if !slices.Contains(s.byLeaf[leaf], name) {
					s.byLeaf[leaf] = append(s.byLeaf[leaf], name)
				}
			}
		}
	}
	return s.byLeaf[oid]
}

// TablesOf returns the schema's tables that have a leaf's rows, in the order of their ids.
func (s *State) TablesOf(leaf uint32) (tables []*row.Table) {
	for _, name := range s.NamesOf(leaf) {
		if e := s.Entries[name]; e.Note.Shape.Leaf(leaf) != nil {
			for _, t := range e.Tables() {
				tables = append(tables, s.Schema.Tables[t.ID])
			}
		}
	}
	slices.SortFunc(tables, func(a, b *row.Table) int { return cmp.Compare(a.ID, b.ID) })
	return tables
}

func (s *State) configured() *configuredTexts {
	if s.texts != nil {
		return s.texts
	}
	rules, queries := map[string]json.RawMessage{}, map[string]json.RawMessage{}
	for name, e := range s.Entries {
		if w := e.Note.Wanted; w != nil && w.Rules != nil && (len(e.Tables()) > 0 || row.HasSessionRule(w.Rules)) {
			rules[name] = e.Note.Wanted.Rules
		}
		if e.Note.Wanted != nil {
			maps.Copy(queries, e.Note.Wanted.Queries)
		}
	}
	s.texts = new(configuredTexts)
	if len(queries) > 0 {
		s.texts.queries, _ = json.Marshal(queries) // they came out of JSON
	}
	s.texts.rules, _ = json.Marshal(rules)
	s.texts.stored, _ = json.Marshal(s.configuration())
	return s.texts
}

// assemble makes the entries' schema. It shares the tables that are still as the state's last schema has them.
func (s *State) assemble() *row.Schema {
	var tables, had []*row.Table
	if s.Schema != nil {
		had = s.Schema.Tables
	}
	put := func(t *row.Table, mayDiffer bool) {
		tables = append(tables, make([]*row.Table, max(0, int(t.ID)+1-len(tables)))...)
		if int(t.ID) < len(had) && (!mayDiffer || t.Same(had[t.ID])) {
			tables[t.ID] = had[t.ID]
		} else {
			tables[t.ID] = t.Clone()
		}
	}
	schema := &row.Schema{
		Number: s.Number, Stored: s.Stored, Lacks: map[string]row.Absence{},
		Rules: s.configured().rules, Queries: s.configured().queries, Applied: s.Entries[row.Ledger().Name].Note.Applied,
	}
	if kept := s.Entries[row.Ledger().Name].Note.Kept; len(kept) > 0 {
		schema.KeptQueries, _ = json.Marshal(kept) // they came out of JSON
	}
	for name, e := range s.Entries {
		if e.Served == nil {
			schema.Lacks[name] = e.Absence
		} else if s.owns(name) {
			e.Served.Lacks = e.Note.Names.withFormer(e.Lacks)
		}
		if e.Shadow != nil && s.owns(name) { // writes go by that one
			e.Shadow.Lacks = e.Note.Names.withFormer(e.Note.stoppedAbsences())
		}
		for _, t := range e.Tables() {
			put(t, s.owns(name))
		}
	}
	s.explainFormerNames(schema.Lacks)
	for id, t := range tables {
		if t == nil {
			vacancy := row.Vacancy()
			vacancy.ID = uint32(id)
			vacancy.Complete()
			put(vacancy, true)
		}
	}
	return schema.Replacing(tables)
}

// Seal ends a draft, and reports whether its schema is another than the one that it began with.
func (s *State) Seal() (changed bool, err error) {
	if ledger := s.Entries[row.Ledger().Name]; ledger.Served == nil || ledger.Shadow != nil ||
		!reflect.DeepEqual(ledger.Served.Public().Columns, row.Ledger().Public().Columns) {
		return false, pg.Ended("the definition of levada.ledger changed")
	}
	defer func() { s.edited = nil }()
	was := s.Schema
	for name, before := range s.edited {
		e := s.Entries[name]
		if !e.configuredAs(before) {
			s.texts = nil
		}
		if e.Served == nil || name == row.Ledger().Name {
			continue
		}
		old := was.Table(name)
		e.Served.Revision = s.Number + 1
		if old != nil && sameToClients(old, e.Served) {
			e.Served.Revision = old.Revision
		}
	}
	if bytes.Equal(s.assemble().TextAfter(was), was.TextAfter(was)) {
		return false, nil
	}
	s.Number++
	s.beginSchema()
	return true, nil
}

// sameToClients reports whether a client that has rows of one table has them as the other does.
func sameToClients(a, b *row.Table) bool {
	return a.ID == b.ID && a.Birth == b.Birth && slices.EqualFunc(a.Columns, b.Columns, func(x, y row.Column) bool {
		return sameColumn(x, y) && x.Nullable == y.Nullable && x.Family == y.Family && x.Guarded == y.Guarded
	})
}

func sameColumn(a, b row.Column) bool {
	return a.ID == b.ID && a.Name == b.Name && reflect.DeepEqual(a.Type, b.Type)
}

var ErrMigrating = errors.New("the tailer has yet to follow a migration")

// Check returns ErrMigrating unless the state has taken every note that a connection sees, and fits its catalog.
func (s *State) Check(ctx context.Context, conn *pgx.Conn) error {
	var notes map[string]struct {
		Note
		Restamped bool
	}
	err := conn.QueryRow(ctx, `select jsonb_object_agg(name, case
			when r.name is null then jsonb_build_object('number', note->'number', 'shape', jsonb_build_object('leaves', (
				select jsonb_agg(jsonb_build_object('file', file)) from jsonb_path_query(note, '$.shape.leaves[*].file') file)))
			else note || jsonb_build_object('restamped', true, 'exact', false, 'shape', levada.table_shape(note->'wanted')) end)
		from levada.synced left join levada.restamped() r using (name)`).Scan(&notes)
	if err != nil {
		return err
	}
	draft := s.Draft()
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		if e := s.Entries[name]; e == nil || e.Note.Number != notes[name].Number || len(e.Unnoted) > 0 {
			return fmt.Errorf("%w of %s", ErrMigrating, name)
		} else if s.mayLackATruncation(name, notes[name].Shape) {
			return fmt.Errorf("%w of a partition of %s", ErrMigrating, name)
		}
		if notes[name].Restamped {
			draft.Take(name, notes[name].Note)
		} else if e := s.Entries[name]; len(e.Doubted) > 0 {
			again := e.Note
			again.Exact = false
			draft.Take(name, again)
		}
	}
	changed, err := draft.Seal()
	if changed {
		return ErrMigrating
	}
	return err
}

// mayLackATruncation reports whether a partition has a new file since the table's note, and its truncation would make a new
// schema. The stream does that with no note, and only a later note shows that the tailer has come so far.
func (s *State) mayLackATruncation(name string, now TableShape) bool {
	leaves := s.Entries[name].Note.Shape.Leaves
	if len(now.Leaves) <= 1 || len(leaves) != len(now.Leaves) {
		return len(now.Leaves) > 1
	}
	var replaced []LeafShape
	for i, leaf := range leaves {
		if leaf.File != now.Leaves[i].File {
			replaced = append(replaced, leaf)
		}
	}
	if replaced == nil {
		return false
	}
	draft := s.Draft()
	draft.Empty(name, replaced)
	changed, err := draft.Seal()
	return changed || err != nil
}

// CatchUp takes a note that may have had others before it. It takes the same note again, since an earlier release may have
// made another table of that.
func (s *State) CatchUp(name string, latest Note) {
	if e := s.Entries[name]; e != nil && e.Note.Number == latest.Number && e.Shadow == nil && len(e.Doubted) == 0 {
		columns := latest.Shape.Columns // an earlier release stored less of their types
		latest = e.Note
		latest.Shape.Columns = columns
	}
	e := s.Edit(name)
	e.Shadow, e.Unnoted = nil, nil // the gap may have taken some of a backfill's rows
	latest.Exact = false
	if s.Take(name, latest); e.Shadow != nil {
		e.promote()
	}
}

// Spoil has a column hidden until it has been backfilled anew.
func (s *State) Spoil(ctx context.Context, conn *pgx.Conn, t *row.Table, column string) error {
	_, err := conn.Exec(ctx, `select levada.renote(name, jsonb_build_object('spoiled',
		coalesce(note->'spoiled', '{}') || jsonb_build_object($2::int, note->'number')), false)
		from levada.synced where name = $1`, t.Name, s.Entries[t.Name].Note.Shape.Named(column).Number)
	return err
}

func HiddenBirths(schema *row.Schema) (births []uint32) {
	for _, t := range schema.Tables {
		if t.Hidden {
			births = append(births, t.Birth)
		}
	}
	return births
}

// NextNote returns from when an entry needs another note, in Unix seconds.
func (e *Entry) NextNote() (due int64, waits bool) {
	switch {
	case len(e.Doubted) > 0:
		return 0, true
	case e.Note.Hurried:
		return e.Note.At + 1, true
	case len(e.Note.Kept) > 0:
		return slices.MinFunc(e.Note.Kept, func(a, b declare.Kept) int { return cmp.Compare(a.Until, b.Until) }).Until, true
	}
	retired := e.Served != nil && slices.ContainsFunc(e.Served.Indexes, func(x *row.Index) bool { return x.Retired })
	return e.RetiredAt + retiredFor, retired
}

// Streamed returns the columns that the stream should have for a table's leaf, in order. The state may be nil.
func (s *State) Streamed(name string, oid uint32) []string {
	if s == nil || s.Entries[name] == nil || s.Entries[name].Note.Shape.Leaf(oid) == nil {
		return nil
	}
	cells := s.Entries[name].Note.Shape.Leaf(oid).Cells
	names := slices.SortedFunc(maps.Keys(cells), func(a, b string) int { return cells[a].Place - cells[b].Place })
	return slices.DeleteFunc(names, func(name string) bool { return cells[name].Place == 0 })
}
