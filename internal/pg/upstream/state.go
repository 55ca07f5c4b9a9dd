package upstream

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

	"github.com/levada-sync/levada/internal/row"
)

// note is a row of levada.synced.
type note struct {
	Number     uint64
	At         int64        // in Unix seconds
	Writer     uint64       `json:",omitempty"` // the id of its transaction
	Wanted     *wantedTable // nil if the configuration no longer has the table
	Applied    string       // in the ledger's note, levada.meta.applied
	AppliedAt  int64        `json:",omitempty"` // and levada.applied as it then was
	AppliedIn  string       `json:",omitempty"` // and levada.place
	Shape      tableShape
	Predicates map[string]string
	Exact      bool     // whatever changed in the catalog since the last note did so in this note's transaction
	Held       bool     `json:",omitempty"` // the table is gone or is another, and is closed until levada resume
	Hurried    bool     // the table was locked, so Predicates are those of the note before
	Empty      []uint32 // those of its new leaves that have no rows
	Rewritten  []uint32 `json:",omitempty"` // the last note's files that an event trigger saw being rewritten
	Filled     uint32   // the birth of a hidden table that has all its rows
	// Spoiled changes for a column, by its number, when a first copy has met a value that is too long in it.
	Spoiled map[int]uint64 `json:",omitempty"`
	admission
}

// readNotes returns the notes of the tables that are wanted: the ledger's first, and then by name.
func readNotes(ctx context.Context, conn *pgx.Conn) ([]note, error) {
	rows, _ := conn.Query(ctx, `select note from levada.synced where note->'wanted' <> 'null'
		order by name <> $1, name collate "C"`, row.Ledger().Name)
	return pgx.CollectRows(rows, pgx.RowTo[note])
}

// check says why a table may not be published.
func (n *note) check(ctx context.Context, conn *pgx.Conn) error {
	if err := setupError(n.read(nil).fatal...); err != nil {
		return err
	}
	return checkRelations(ctx, conn, n.Shape)
}

// state is what the stream up to some commit makes of an epoch's tables. It follows from the stream alone, so every
// tailer comes to the same. Once it is sealed it never changes.
type state struct {
	Number  uint32 // of its schema
	Serial  uint32 // the last id given to a column or a birth
	Entries map[string]*entry
	// Stored is its schema's, which is the configuration as of that schema's number. A change of it alone makes no new
	// schema, since clients would see no difference.
	Stored json.RawMessage `json:",omitempty"`

	schema *row.Schema
}

// entry is one table of the configuration, or one that it had.
type entry struct {
	Note    note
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

// firstState has every table served at once, since every node begins an epoch with a whole copy.
func firstState(notes []note) *state {
	s := &state{Entries: map[string]*entry{}}
	for _, n := range notes {
		s.take(n.Wanted.Name, n)
		e := s.Entries[n.Wanted.Name]
		if e.Shadow != nil {
			e.promote()
			e.Served.Birth = 0
		}
	}
	s.beginSchema()
	return s
}

func (s *state) beginSchema() {
	s.Stored, _ = json.Marshal(s.configuration()) // nothing in it can fail to marshal
	s.schema = s.assemble()
}

func (s *state) text() string {
	text, _ := json.Marshal(s) // nothing in it can fail to marshal
	return string(text)
}

func parseState(text []byte) (*state, error) {
	s := new(state)
	if err := json.Unmarshal(text, s); err != nil || s.Entries[row.Ledger().Name] == nil {
		return nil, setupError("levada.revision is damaged: run DELETE FROM levada.epoch, which starts a new epoch")
	}
	for _, e := range s.Entries {
		e.Note.inferAdmitted()
		for _, t := range e.tables() {
			t.Complete()
		}
	}
	s.schema = s.assemble()
	return s, nil
}

// draft returns a copy that may be changed.
func (s *state) draft() *state {
	draft, _ := parseState([]byte(s.text())) // it is well formed
	return draft
}

func (e *entry) tables() []*row.Table {
	return slices.DeleteFunc([]*row.Table{e.Served, e.Shadow}, func(t *row.Table) bool { return t == nil })
}

// leaves returns the relations that hold the rows of one of the schema's tables.
func (s *state) leaves(t *row.Table) []leafShape {
	if e := s.Entries[t.Name]; e != nil {
		return e.Note.Shape.Leaves
	}
	return nil
}

// knows reports whether a relation is a leaf of a table that is wanted, or of one that was. The state may be nil.
func (s *state) knows(oid uint32) bool {
	return s != nil && slices.ContainsFunc(slices.Collect(maps.Values(s.Entries)), func(e *entry) bool {
		return e.Note.Shape.leaf(oid) != nil || slices.Contains(e.Left, oid)
	})
}

func (s *state) assemble() *row.Schema {
	schema := &row.Schema{Number: s.Number, Stored: s.Stored, Lacks: map[string]row.Absence{}}
	rules, queries := map[string]json.RawMessage{}, map[string]json.RawMessage{}
	for name, e := range s.Entries {
		schema.Applied = cmp.Or(schema.Applied, e.Note.Applied)
		for _, t := range e.tables() {
			for len(schema.Tables) <= int(t.ID) {
				vacancy := row.Vacancy()
				vacancy.ID, schema.Tables = uint32(len(schema.Tables)), append(schema.Tables, vacancy)
			}
			schema.Tables[t.ID] = t
		}
		if e.Served == nil {
			schema.Lacks[name] = e.Absence
		} else {
			e.Served.Lacks = e.Lacks
		}
		if len(e.tables()) > 0 && e.Note.Wanted.Rules != nil {
			rules[name] = e.Note.Wanted.Rules
		}
		if e.Note.Wanted != nil {
			maps.Copy(queries, e.Note.Wanted.Queries)
		}
	}
	if len(queries) > 0 {
		schema.Queries, _ = json.Marshal(queries) // they came out of JSON
	}
	schema.Rules, _ = json.Marshal(rules) // they came out of JSON
	return schema.Clone()
}

// seal ends a draft, and reports whether its schema is another than the one that it began with.
func (s *state) seal() (changed bool, err error) {
	if ledger := s.Entries[row.Ledger().Name]; ledger.Served == nil || ledger.Shadow != nil ||
		!reflect.DeepEqual(ledger.Served.Public().Columns, row.Ledger().Public().Columns) {
		return false, ended("the definition of levada.ledger changed")
	}
	was := s.schema
	for name, e := range s.Entries {
		if e.Served == nil || name == row.Ledger().Name {
			continue
		}
		old := was.Table(name)
		e.Served.Revision = s.Number + 1
		if old != nil && sameToClients(old, e.Served) {
			e.Served.Revision = old.Revision
		}
	}
	if bytes.Equal(s.assemble().Text(), was.Text()) {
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

var errMigrating = errors.New("the tailer has yet to follow a migration")

// check returns errMigrating unless the state has taken every note that a connection sees, and fits its catalog.
func (s *state) check(ctx context.Context, conn *pgx.Conn) error {
	var notes map[string]note
	err := conn.QueryRow(ctx, `select jsonb_object_agg(name,
		note || jsonb_build_object('shape', levada.table_shape(note->'wanted'), 'exact', false)) from levada.synced`).
		Scan(&notes)
	if err != nil {
		return err
	}
	draft := s.draft()
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		if e := s.Entries[name]; e == nil || e.Note.Number != notes[name].Number || len(e.Unnoted) > 0 {
			return fmt.Errorf("%w of %s", errMigrating, name)
		} else if e.mayLackATruncation(notes[name].Shape) {
			return fmt.Errorf("%w of a partition of %s", errMigrating, name)
		}
		draft.take(name, notes[name])
	}
	changed, err := draft.seal()
	if changed {
		return errMigrating
	}
	return err
}

// mayLackATruncation reports whether a partition has a new file since the entry's note. If it was truncated, the stream
// makes a new schema of that with no note, and only a later note shows that the tailer has come so far.
func (e *entry) mayLackATruncation(now tableShape) bool {
	return len(now.Leaves) > 1 && !slices.EqualFunc(e.Note.Shape.Leaves, now.Leaves, func(a, b leafShape) bool {
		return a.File == b.File
	})
}

// recallState finds the state at the Tail's start. The tailer that confirmed that version had recorded it first.
func (t *Tail) recallState(ctx context.Context, conn *pgx.Conn) error {
	var text []byte
	err := conn.QueryRow(ctx, "select state from levada.revision where version <= $1 order by version desc limit 1",
		t.start).Scan(&text)
	if errors.Is(err, pgx.ErrNoRows) {
		const reason = "the slot is older than any schema on record"
		if t.second {
			return ended(reason)
		}
		return errors.Join(ended(reason), endEpoch(ctx, conn, t.epoch.ID, reason))
	} else if err != nil {
		return err
	}
	s, err := parseState(text)
	if err == nil {
		t.state.Store(s)
		t.epoch.Schema = s.schema
	}
	return err
}

// recordState comes before the commit is delivered. It keeps a few states from before the slot's oldest WAL, for a
// standby's slot that lags.
func (t *Tail) recordState(c commit) error {
	was := t.state.Swap(c.state)
	if t.second {
		return nil
	}
	if c.state.Number != was.Number {
		t.db.log.Info("following a migration", "schema", c.state.Number, "version", c.version)
	}
	_, err := t.guard.barriers.conn.Exec(t.running, `
		with forgotten as (
			delete from levada.revision where version in (
				select version from levada.revision, pg_replication_slots
				where slot_name = `+slotNameSQL+` and version <= restart_lsn - '0/0' order by version desc offset 32)),
		passed as (delete from levada.late where noted < (select min(version) from levada.revision))
		insert into levada.revision select $1, $2 from levada.epoch where id = $3 for share on conflict do nothing`,
		c.version, c.state.text(), t.epoch.ID)
	return err
}
