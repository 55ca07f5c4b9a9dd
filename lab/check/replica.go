package check

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"github.com/levada-sync/levada/protocol"
)

// heldRow is a row on a client. It never changes, so states share it.
type heldRow struct {
	table    *synced
	data     []byte
	families families // that are held
	sights   []sight  // by column, if a pending write has made the row
}

func (t *synced) cells(data []byte) ([]cell, error) {
	cells, err := splitCells(data)
	if want := len(t.columns) + len(t.nameless); err != nil {
		return cells, err
	} else if len(cells) != want {
		return cells, fmt.Errorf("a row of %s has %d cells, not %d", t.Name, len(cells), want)
	}
	for _, place := range slices.Backward(t.nameless) {
		cells = slices.Delete(cells, place, place+1)
	}
	return cells, err
}

func (r *heldRow) cells() []cell {
	cells, _ := r.table.cells(r.data)
	return cells
}

// place returns the name under which a replica keeps a row: the item of its key.
func (t *synced) place(cells []cell) string {
	var key []byte
	for _, position := range t.key {
		key = appendCell(key, cells[position])
	}
	return string(protocol.Items{}.Append(t.id, key))
}

func (t *synced) describeRow(cells []cell) string {
	key := make([]string, len(t.key))
	for i, position := range t.key {
		key[i], _ = t.columns[position].Type.text(cells[position])
	}
	return t.describe(key)
}

// literals returns a row from values by column, on top of an older row if there is one.
func (t *synced) literals(values map[string]json.RawMessage, older *heldRow) ([]cell, error) {
	cells := make([]cell, len(t.columns))
	if older != nil {
		cells = older.cells()
	}
	for i, c := range t.columns {
		if value, ok := values[c.Name]; ok {
			var err error
			if cells[i], err = c.Type.literal(value); err != nil {
				return nil, fmt.Errorf("%s.%s: %w", t.Name, c.Name, err)
			}
		}
	}
	return cells, nil
}

// rowSet copies in constant time, which is what lets every state of a client be kept.
type rowSet = btree.Map[string, *heldRow]

// state is a replica after one patch. It does not change once the next patch is applied, except to gain shows.
type state struct {
	client     *client
	position   protocol.Position
	schema     schema
	rows       *rowSet
	digest     uint32            // of rows
	aggregates map[string][]byte // the rows of the table of aggregates, by key
	complete   map[uint32]*asked
	claims     map[string]json.RawMessage
	settled    uint64 // the app's last write that the ledger has settled

	shows    []*show
	priority uint64 // in the sample, which keeps the lowest
	// checkAt is the version that the state must equal: its own, or for a last state, the last commit.
	checkAt uint64
	final   bool

	ofDeposedTab bool // it came on the socket of a tab that had lost the lead
}

// adopt empties the tables that a new schema has revised or lost.
func (s *state) adopt(next schema) {
	for _, old := range s.schema {
		kept := next.keeps(old)
		if kept && slices.Equal(old.nameless, next[old.id].nameless) {
			continue
		}
		places, rows := s.rows.KeyValues()
		for i, row := range rows {
			if row.table.id == old.id && kept {
				s.rows.Set(places[i], &heldRow{table: next[old.id], data: row.data, families: row.families})
			} else if row.table.id == old.id {
				s.set(places[i], nil)
			}
		}
	}
	s.schema = next
}

// keep leaves only the rows that a patch by content keeps, each in the table of its name in the next schema.
func (s *state) keep(patch *protocol.Patch, next schema, content protocol.Content) error {
	index, _ := content.Index()
	rows := s.rows.Values()
	s.rows, s.digest, s.schema = newRowSet(), 0, next
	for _, row := range rows {
		for _, piece := range row.pieces() {
			if !patch.Keeps(index, index.Salt.Fingerprint(row.table.Name, piece)) {
				continue
			}
			t, err := next.named(row.table.Name)
			if err == nil {
				err = s.put(t, piece, nil)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// set puts a row in its place, or with nil takes it out.
func (s *state) set(place string, row *heldRow) {
	var old *heldRow
	if row == nil {
		old, _ = s.rows.Delete(place)
	} else {
		old, _ = s.rows.Set(place, row)
	}
	for _, piece := range old.pieces() {
		s.digest -= protocol.Hash(old.table.id, piece)
	}
	for _, piece := range row.pieces() {
		s.digest += protocol.Hash(row.table.id, piece)
	}
}

// put takes a row or a piece. Deleted has what the same patch has deleted, by place.
func (s *state) put(t *synced, piece []byte, deleted map[string]families) error {
	data, family, err := t.splitPiece(piece)
	if err != nil {
		return err
	}
	cells, err := t.cells(data)
	if err != nil {
		return err
	}
	place := t.place(cells)
	if deleted[place]&family != 0 {
		return errors.New("it both deletes and puts " + t.describeRow(cells))
	} else if !bytes.Equal(t.mix(data, family, nil).data, data) {
		return errors.New("a piece has a cell of another family, in " + t.describeRow(cells))
	}
	older, _ := s.rows.Get(place)
	s.set(place, t.mix(data, family, older))
	return nil
}

// delete takes out a row or a piece, and notes that in deleted.
func (s *state) delete(t *synced, key []byte, deleted map[string]families) error {
	key, family, err := t.splitPiece(key)
	place := string(protocol.Items{}.Append(t.id, key))
	if old, _ := s.rows.Get(place); old != nil && old.families&^family != 0 {
		s.set(place, t.mix(old.data, old.families&^family, nil))
	} else {
		s.set(place, nil)
	}
	deleted[place] |= family
	return err
}

// piece returns the row or the piece with a key, or nil.
func (s *state) piece(table uint32, key []byte) []byte {
	t := s.schema[table]
	if t == nil {
		return nil
	}
	key, family, _ := t.splitPiece(key)
	held, _ := s.rows.Get(string(protocol.Items{}.Append(table, key)))
	if held == nil || held.families&family == 0 {
		return nil
	}
	return held.pieces()[slices.Index(held.families.each(), family)]
}

// apply returns the state with a patch's rows and schema, and nothing else of it.
func (s state) apply(patch *protocol.Patch, under schema, content protocol.Content) (*state, error) {
	s.rows, s.complete, s.shows = s.rows.Copy(), maps.Clone(s.complete), nil
	if patch.Reset {
		s.rows, s.digest = newRowSet(), 0
	}
	if !patch.ByContent {
		s.adopt(under)
	} else if err := s.keep(patch, under, content); err != nil {
		return nil, err
	}
	if err := patch.Expand(s.piece); err != nil {
		return nil, err
	}
	if err := s.applyAggregates(patch, content); err != nil {
		return nil, err
	}
	deleted := map[string]families{}
	for id, key := range patch.Deletes.All() {
		if t := s.schema[id]; t != nil {
			if err := s.delete(t, key, deleted); err != nil {
				return nil, err
			}
		}
	}
	for id, data := range patch.Puts.All() {
		t := s.schema[id]
		if id == aggregateTable {
			continue
		} else if t == nil {
			return nil, fmt.Errorf("it has a row of table %d, which the schema does not give to clients", id)
		}
		if err := s.put(t, data, deleted); err != nil {
			return nil, err
		}
	}
	return &s, nil
}

func newRowSet() *rowSet { return btree.NewMap[string, *heldRow](8) }

// opTarget returns an op's verb and table.
func opTarget(op protocol.Op) (verb, table string) {
	switch {
	case op.Insert != "":
		return "insert", op.Insert
	case op.Update != "":
		return "update", op.Update
	case op.Upsert != "":
		return "upsert", op.Upsert
	}
	return "delete", op.Delete
}

// withWrites returns the state's rows with some writes on top. A write that cannot be run locally changes nothing.
func (s *state) withWrites(writes []*write) *rowSet {
	rows := s.rows.Copy()
	for _, w := range writes {
		if attempt := rows.Copy(); s.schema.run(w.ops, attempt) == nil {
			rows = attempt
		}
	}
	return rows
}

// find returns the row with the key that these cells have, and its place. A numeric key has many spellings, such as 1.5
// and 1.50, which all name one row.
func (t *synced) find(rows *rowSet, cells []cell) (place string, found *heldRow) {
	place = t.place(cells)
	found, _ = rows.Get(place)
	if found != nil || !slices.ContainsFunc(t.key, func(i int) bool { return t.columns[i].Type.Kind == "numeric" }) {
		return place, found
	}
	rows.Scan(func(at string, held *heldRow) bool {
		differs := func(i int) bool { return !t.columns[i].Type.same(held.cells()[i], cells[i]) }
		if held.table.id == t.id && !slices.ContainsFunc(t.key, differs) {
			place, found = at, held
		}
		return found == nil
	})
	return place, found
}

// run passes over the tables and the columns that the schema lacks, as docs/client.md says that a client does.
func (s schema) run(ops []protocol.Op, rows *rowSet) error {
	for _, op := range ops {
		verb, name := opTarget(op)
		t, err := s.named(name)
		if err != nil {
			continue
		}
		cells, err := t.literals(op.Row, nil)
		if err != nil {
			return err
		}
		place, older := t.find(rows, cells)
		gives := func(c *column) bool { return op.Row[c.Name] != nil }
		var sights []sight
		switch {
		case verb == "delete":
			rows.Delete(place)
			continue
		case verb == "update" && older == nil, slices.ContainsFunc(t.key, func(i int) bool { return cells[i] == nil }):
			continue
		case verb != "insert" && older != nil:
			cells, _ = t.literals(op.Row, older)
			sights = older.afterUpdate(gives)
		default:
			sights = t.fillIn(verb, gives, cells)
		}
		for _, place := range t.nameless {
			cells = slices.Insert(cells, place, nil)
		}
		var data []byte
		for _, c := range cells {
			data = appendCell(data, c)
		}
		held := t.all()
		if older != nil && verb != "insert" {
			held = older.families
		}
		made := t.mix(data, held, nil)
		made.sights = sights
		rows.Set(place, made)
	}
	return nil
}
