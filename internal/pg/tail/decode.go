package tail

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/stream"
	"github.com/levada-sync/levada/internal/row"
)

// decoder turns pgoutput's messages into the ops of one commit after another.
type decoder struct {
	epoch     string
	state     *schema.State
	draft     *schema.State        // has notes that no op has needed yet, so that one schema covers them all
	relations map[uint32]*relation // by OID
	piece     piece
	charset   *cell.Charset
	// missed is told of a row that has come to a key of a hidden table without all its values.
	missed func(xid uint32, t *row.Table, key row.Row) error
	// oversized is told of a column that is given up because one of its values is too long.
	oversized func(table, column string)
	// written has the names of the tables that clients have written, in all the transactions so far.
	written  map[string]bool
	chunks   uint64 // how many of backfills have come
	replaced bool   // the slot has been; see replacedPrefix

	// Of migrations that no event trigger has noted.
	late    []schema.LateNote // that have yet to be looked at, in order
	awaited map[string]uint64 // the numbers of notes that were taken before their place in the stream, by table
	sure    *schema.State     // the state before the first of them; nil if there are none
	emptied emptiedLeaves
	// wrong has, by table, the number of a note that lacks a migration and could not be replaced; see levada.note.
	wrong map[string]uint64

	// Of the open transaction.
	position            uint64    // where its commit record starts
	time                time.Time // of its commit
	xid                 uint32
	heartbeat, migrated bool
	backfilling         bool // it is ours, so its chunk is no forgery
	claimed             bool // it has changed the ledger, which a client's write does first

	old, new tuple
}

// relation is a table as the stream last described it.
type relation struct {
	*stream.Relation
	targets []*target
	mapped  *schema.State // for which the targets were made
}

// target is a table of the schema that has a relation's rows.
type target struct {
	table  *row.Table
	places []int  // for each of its columns, the place in the stream's tuples, or -1 if it is generated
	op     row.Op // the latest, whose memory serves again
	key    row.Row
}

// tuple holds values as Postgres sent them, and nil for NULL.
type tuple struct {
	values    [][]byte
	printed   []bool // the value is text, and not binary
	unchanged []bool // the value is TOASTed and the update left it alone, so it is not here
}

// commit ends a transaction, whose last ops are in the piece.
type commit struct {
	version     uint64
	time        time.Time
	noHeartbeat bool          // as in row.Transaction
	state       *schema.State // if the transaction changed it
}

func newDecoder(epoch string, s *schema.State, missed func(uint32, *row.Table, row.Row) error) *decoder {
	return &decoder{
		epoch: epoch, state: s, relations: map[uint32]*relation{},
		missed: missed, oversized: func(string, string) {}, written: map[string]bool{},
		emptied: emptiedLeaves{}, wrong: map[string]uint64{},
	}
}

// decode takes one message. It returns a commit if that ends a transaction with ops or notes, or a heartbeat, so which
// commits are versions is the same for every tailer.
func (d *decoder) decode(message []byte) (c commit, err error) {
	w := &stream.Reader{Rest: message}
	switch kind := w.Byte(); kind {
	case 'B':
		d.heartbeat, d.backfilling, d.claimed = false, false, false
		d.migrated = len(d.awaited) > 0
		d.position, d.time, d.xid = w.Uint64(), w.Time(), w.Uint32()
		d.anticipate(d.position)
	case 'C':
		c, err = d.commit(w)
	case 'M':
		err = d.message(w)
	case 'R':
		oid := w.Uint32()
		r := stream.ReadRelation(w)
		for i, column := range r.Columns {
			if r.Columns[i].Name, err = d.spelled([]byte(column.Name)); err != nil {
				return commit{}, err
			}
		}
		d.relations[oid] = &relation{Relation: r}
	case 'I', 'U', 'D':
		err = d.change(kind, w)
	case stream.LongRow:
		err = d.hideTables(w.Uint32())
	case 'T':
		err = d.truncate(w)
	case 'Y', 'O': // a type's name; a transaction's origin
	case 'A': // Postgres 18 can report the abort of a subtransaction of which it has sent nothing
	default:
		err = cell.ErrMalformed
	}
	if w.Short {
		return commit{}, cell.ErrMalformed
	}
	return c, err
}

func (d *decoder) commit(w *stream.Reader) (c commit, err error) {
	if err := d.settle(); err != nil || len(d.awaited) > 0 {
		return c, err
	}
	w.Take(1 + 8) // flags, and where the commit's record starts
	hasOps := d.piece.ops > 0
	if version, at := w.Uint64(), w.Time(); d.heartbeat || d.migrated || hasOps {
		c = commit{version: version, time: at}
		c.noHeartbeat = !d.heartbeat && !hasOps
	}
	if d.migrated {
		c.state = d.state
	}
	return c, nil
}

func (d *decoder) message(w *stream.Reader) error {
	transactional := w.Byte() == 1
	w.Take(8) // its position
	switch prefix := w.Text(); {
	case !transactional:
	case string(prefix) == pg.HeartbeatPrefix:
		d.heartbeat = true
	case string(prefix) == replacedPrefix:
		d.replaced = true
	case bytes.HasPrefix(prefix, []byte(generatedPrefix)):
		return d.generated(string(prefix), w.Value())
	case d.backfilling:
		d.chunks++
		return d.chunk(string(prefix), &stream.Reader{Rest: w.Value()})
	}
	return nil
}

func (d *decoder) change(kind byte, w *stream.Reader) error {
	oid := w.Uint32()
	r := d.relations[oid]
	if r == nil {
		return cell.ErrMalformed
	}
	hasOld, width := len(w.Rest) > 0 && w.Rest[0] != 'N', len(r.Columns)
	if hasOld && !d.old.read(w, width) || kind != 'D' && !d.new.read(w, width) || kind == 'D' && !hasOld {
		return cell.ErrMalformed
	}
	if r.Own != "" {
		return d.ownChange(r.Own, kind)
	}
	d.emptied.changed(oid, false)
	return d.addOps(oid, r, func(t *target) error { return d.makeOp(t, kind, hasOld) })
}

// addOps adds the op that makeOp leaves in each of a relation's targets, unless that has no kind.
func (d *decoder) addOps(oid uint32, r *relation, makeOp func(*target) error) error {
	// Every op is made before any is added, since a value that fits no longer changes the schema for all of them.
	for made := false; !made; made = d.draft == nil {
		if r.mapped != d.state || d.draft != nil {
			if err := d.remap(oid, r); err != nil {
				return err
			}
		}
		for _, t := range r.targets {
			if err := makeOp(t); err != nil {
				return err
			}
		}
	}
	for _, t := range r.targets {
		if err := d.addOp(t); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) makeOp(t *target, kind byte, hasOld bool) (err error) {
	op := &t.op
	*op = row.Op{Kind: row.Delete, Table: t.table.ID, Row: op.Row[:0], Kept: op.Kept[:0]}
	if hasOld {
		if err := d.readKey(t); err != nil {
			return err
		}
		op.Key = t.key
	}
	if kind == 'D' {
		return nil
	}
	op.Kind = row.Update
	if kind == 'I' {
		op.Kind = row.Insert
	}
	if err := d.readRow(t, hasOld); err != nil || d.draft != nil {
		return err
	}
	if hasOld && bytes.Equal(op.Key, t.table.AppendKey(op.Key[len(op.Key):], op.Row)) {
		op.Key = nil
	}
	return nil
}

func (d *decoder) addOp(t *target) error {
	if t.table.ID == row.LedgerTable {
		d.claimed = true
	} else if d.claimed {
		d.written[t.table.Name] = true
	}
	op := t.op
	if op.Kind == 0 {
		return nil
	} else if op.Kind == row.Delete {
		op.Row = nil
	} else if t.table.Hidden && op.Key != nil && len(op.Kept) > 0 {
		if err := d.missed(d.xid, t.table, t.table.AppendKey(nil, op.Row)); err != nil {
			return err
		}
	}
	return d.piece.add(op)
}

func (d *decoder) readKey(t *target) (err error) {
	t.key = t.key[:0]
	for _, column := range t.table.Key {
		place := t.places[column]
		if d.old.values[place] == nil {
			return d.misfit(t.table, column, errNoKey)
		}
		if t.key, err = d.appendCell(t.key, t.table.Type(column), &d.old, place); err != nil {
			return d.misfit(t.table, column, err)
		}
	}
	return nil
}

var errNoKey = errors.New("a change came without its key")

// readRow takes an unchanged key cell from the old tuple, which Postgres sends whenever a key is TOASTed.
func (d *decoder) readRow(t *target, hasOld bool) (err error) {
	op := &t.op
	for column, place := range t.places {
		if place < 0 { // it is generated, and the trigger's message will set it
			if op.Row = op.Row.Append(nil); op.Kind == row.Update {
				op.Kept = append(op.Kept, column)
			}
			continue
		}
		from := &d.new
		switch {
		case !d.new.unchanged[place]:
			if d.new.values[place] == nil && slices.Contains(t.table.Key, column) { // NOT NULL is away, and perhaps no look will see that
				return d.misfit(t.table, column, errNoKey)
			}
		case !slices.Contains(t.table.Key, column):
			op.Kept = append(op.Kept, column)
		case hasOld:
			from = &d.old
		default:
			return d.misfit(t.table, column, errNoKey)
		}
		if op.Row, err = d.appendCell(op.Row, t.table.Type(column), from, place); err != nil {
			return d.misfit(t.table, column, err)
		}
	}
	return nil
}

// appendCell adds to a row the cell for the value at a place of a tuple.
func (d *decoder) appendCell(dst row.Row, of *row.Type, from *tuple, place int) (row.Row, error) {
	value := from.values[place]
	if from.printed[place] {
		text, err := d.charset.Text(value)
		if err != nil {
			return dst, err
		}
		return cell.AppendText(dst, of, text)
	} else if value != nil && cell.NeedsText(of) {
		return dst, ErrNeedsText
	}
	value, err := d.charset.Binary(of, value)
	if err != nil {
		return dst, err
	}
	return cell.AppendValue(dst, of, value)
}

// spelled returns a name or a text of the stream as a note has it.
func (d *decoder) spelled(stored []byte) (string, error) {
	text, err := d.charset.Text(stored)
	if errors.Is(err, cell.ErrTooLarge) {
		return schema.Illegible(stored), nil
	}
	return string(text), err
}

// read reports whether the next tuple is well formed.
func (t *tuple) read(w *stream.Reader, width int) bool {
	w.Take(1) // whether it is the old key, the old row or the new row
	if w.Int16() != width {
		return false
	}
	t.values, t.printed, t.unchanged = t.values[:0], t.printed[:0], t.unchanged[:0]
	for range width {
		var value []byte
		form := w.Byte()
		if form == 'b' || form == 't' {
			value = w.Value()
		}
		t.printed = append(t.printed, form == 't')
		t.values, t.unchanged = append(t.values, value), append(t.unchanged, form == 'u')
	}
	return !w.Short
}
