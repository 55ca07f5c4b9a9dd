package check

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/protocol"
)

// state is a replica after one patch. It does not change once the next patch is applied, except to gain shows.
type state struct {
	client     *client
	position   protocol.Position
	schema     replica.Schema
	rows       *replica.RowSet
	digest     uint32            // of rows
	aggregates map[string][]byte // the rows of the table of aggregates, by key
	complete   map[uint32]*translate.Asked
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
func (s *state) adopt(next replica.Schema) {
	for _, old := range s.schema {
		kept := next.Keeps(old)
		sameName := func(a, b *pgdata.Column) bool { return a.Name == b.Name }
		if kept && slices.Equal(old.Nameless, next[old.ID].Nameless) && slices.EqualFunc(old.Sent, next[old.ID].Sent, sameName) {
			continue
		}
		places, rows := s.rows.KeyValues()
		for i, row := range rows {
			if row.Table.ID == old.ID && kept {
				s.rows.Set(places[i], &replica.Row{Table: next[old.ID], Data: row.Data, Families: row.Families})
			} else if row.Table.ID == old.ID {
				s.set(places[i], nil)
			}
		}
	}
	s.schema = next
}

// keep leaves only the rows that a patch by content keeps, each in the table of its name in the next schema.
func (s *state) keep(patch *protocol.Patch, next replica.Schema, content protocol.Content) error {
	index, _ := content.Index()
	rows := s.rows.Values()
	s.rows, s.digest, s.schema = replica.NewRowSet(), 0, next
	for _, row := range rows {
		for _, piece := range row.Pieces() {
			if !patch.Keeps(index, index.Salt.Fingerprint(row.Table.Name, piece)) {
				continue
			}
			t, err := next.Named(row.Table.Name)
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
func (s *state) set(place string, row *replica.Row) {
	var old *replica.Row
	if row == nil {
		old, _ = s.rows.Delete(place)
	} else {
		old, _ = s.rows.Set(place, row)
	}
	for _, piece := range old.Pieces() {
		s.digest -= protocol.Hash(old.Table.ID, piece)
	}
	for _, piece := range row.Pieces() {
		s.digest += protocol.Hash(row.Table.ID, piece)
	}
}

// put takes a row or a piece. Deleted has what the same patch has deleted, by place.
func (s *state) put(t *replica.Table, piece []byte, deleted map[string]translate.Families) error {
	data, family, err := t.SplitPiece(piece)
	if err != nil {
		return err
	}
	cells, err := t.Cells(data)
	if err != nil {
		return err
	}
	place := t.Place(cells)
	if deleted[place]&family != 0 {
		return errors.New("it both deletes and puts " + t.DescribeRow(cells))
	} else if !bytes.Equal(t.Mix(data, family, nil).Data, data) {
		return errors.New("a piece has a cell of another family, in " + t.DescribeRow(cells))
	}
	older, _ := s.rows.Get(place)
	s.set(place, t.Mix(data, family, older))
	return nil
}

// delete takes out a row or a piece, and notes that in deleted.
func (s *state) delete(t *replica.Table, key []byte, deleted map[string]translate.Families) error {
	key, family, err := t.SplitPiece(key)
	place := string(protocol.Items{}.Append(t.ID, key))
	if old, _ := s.rows.Get(place); old != nil && old.Families&^family != 0 {
		s.set(place, t.Mix(old.Data, old.Families&^family, nil))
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
	key, family, _ := t.SplitPiece(key)
	held, _ := s.rows.Get(string(protocol.Items{}.Append(table, key)))
	if held == nil || held.Families&family == 0 {
		return nil
	}
	return held.Pieces()[slices.Index(held.Families.Each(), family)]
}

// apply returns the state with a patch's rows and schema, and nothing else of it.
func (s state) apply(patch *protocol.Patch, under replica.Schema, content protocol.Content) (*state, error) {
	s.rows, s.complete, s.shows = s.rows.Copy(), maps.Clone(s.complete), nil
	if patch.Reset {
		s.rows, s.digest = replica.NewRowSet(), 0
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
	deleted := map[string]translate.Families{}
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

// withWrites returns the state's rows with some writes on top. A write that cannot be run locally changes nothing.
func (s *state) withWrites(writes []*write, fitter *pgdata.Fitter) *replica.RowSet {
	rows := s.rows.Copy()
	for _, w := range writes {
		if attempt := rows.Copy(); s.schema.Run(w.ops, attempt, fitter) == nil {
			rows = attempt
		}
	}
	return rows
}
