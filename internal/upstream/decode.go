package upstream

import (
	"bytes"
	"slices"
	"time"

	"github.com/levada-sync/levada/internal/row"
)

// decoder turns pgoutput's messages, of protocol version 1 in binary, into the ops of one commit after another.
type decoder struct {
	leaves    map[uint32]*leaf // by OID
	ended     uint32           // the OID of levada.ended, once the stream has named it
	spool     *spool
	heartbeat bool // the open transaction is one

	// relationSeen is called when Postgres describes a table, which it does again after any DDL on it.
	relationSeen func() error

	old, new tuple
	key, row row.Row
	kept     []int
}

// leaf is a relation whose rows belong to a synced table.
type leaf struct {
	table  *row.Table
	shape  *tableShape
	places []int // for each of the table's columns, its place in the stream's tuples
	width  int   // of those tuples, or 0 until the stream has described them
}

// tuple holds values in Postgres's binary format, and nil for NULL.
type tuple struct {
	values    [][]byte
	unchanged []bool // the value is TOASTed and the update left it alone, so it is not here
}

// commit ends a transaction, whose ops are in the spool.
type commit struct {
	version uint64
	time    time.Time
}

var postgresEpoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

func newDecoder(schema *row.Schema, s shape, spool *spool, relationSeen func() error) *decoder {
	d := &decoder{leaves: map[uint32]*leaf{}, spool: spool, relationSeen: relationSeen}
	for i, t := range schema.Tables {
		for _, l := range s.Tables[i].Leaves {
			d.leaves[l.OID] = &leaf{table: t, shape: &s.Tables[i]}
		}
	}
	return d
}

// decode takes one message. It returns a commit if that ends a transaction with ops, or a heartbeat, so which commits
// are versions is the same for every tailer.
func (d *decoder) decode(message []byte) (c commit, err error) {
	w := &wire{rest: message}
	switch kind := w.byte(); kind {
	case 'B':
		d.heartbeat = false
	case 'C':
		w.take(1 + 8) // flags, and where the commit's record starts
		if version, micros := w.uint64(), w.uint64(); d.heartbeat || !d.spool.empty() {
			c = commit{version, postgresEpoch.Add(time.Duration(micros) * time.Microsecond)}
		}
	case 'M':
		transactional := w.byte() == 1
		w.take(8) // its position
		d.heartbeat = d.heartbeat || transactional && string(w.text()) == heartbeatPrefix
	case 'R':
		err = d.relation(w)
	case 'I', 'U', 'D':
		err = d.change(kind, w)
	case 'T':
		err = d.truncate(w)
	case 'Y', 'O': // a type's name; a transaction's origin
	default:
		err = errMalformed
	}
	if w.short {
		return commit{}, errMalformed
	}
	return c, err
}

func (d *decoder) relation(w *wire) error {
	oid, namespace, name, identity := w.uint32(), string(w.text()), string(w.text()), w.byte()
	if namespace == "levada" && name == "ended" {
		d.ended = oid
		return nil
	}
	l := d.leaves[oid]
	if l == nil {
		return ended("%s.%s is a new partition, or was added to the publication", namespace, name)
	}
	l.width, l.places = 0, slices.Repeat([]int{-1}, len(l.table.Columns))
	width := w.int16()
	for place := 0; place < width && !w.short; place++ {
		inIdentity, name, typeOID := w.byte() == 1 || identity == 'f', string(w.text()), w.uint32()
		w.take(4) // the type's modifier
		same := func(c columnShape) bool { return c.Name == name && c.OID == typeOID }
		column := l.table.Column(name)
		keyMissing := !inIdentity && slices.Contains(l.table.Key, column)
		if column >= 0 && slices.ContainsFunc(l.shape.Columns, same) && !keyMissing {
			l.places[column] = place
		}
	}
	if slices.Contains(l.places, -1) {
		return ended("the definition of %s changed", l.table.Name)
	}
	l.width = width
	return d.relationSeen()
}

func (d *decoder) change(kind byte, w *wire) error {
	oid := w.uint32()
	if oid == d.ended {
		return d.endMark(kind, w)
	}
	l := d.leaves[oid]
	if l == nil || l.width == 0 {
		return errMalformed
	}
	hasOld := len(w.rest) > 0 && w.rest[0] != 'N'
	if hasOld && !d.old.read(w, l.width) || kind != 'D' && !d.new.read(w, l.width) || kind == 'D' && !hasOld {
		return errMalformed
	}
	op := row.Op{Kind: row.Delete, Table: l.table.ID}
	if hasOld {
		if err := d.readKey(l); err != nil {
			return err
		}
		op.Key = d.key
	}
	if kind == 'D' {
		return d.spool.add(op)
	}
	if err := d.readRow(l, hasOld); err != nil {
		return err
	}
	op.Kind, op.Row, op.Kept = row.Update, d.row, d.kept
	if kind == 'I' {
		op.Kind = row.Insert
	}
	if hasOld && bytes.Equal(op.Key, l.table.AppendKey(op.Key[len(op.Key):], op.Row)) {
		op.Key = nil
	}
	return d.spool.add(op)
}

// endMark reads a change of levada.ended.
func (d *decoder) endMark(kind byte, w *wire) error {
	const width, reason = 2, 1
	if kind != 'I' {
		return nil
	}
	if !d.new.read(w, width) {
		return errMalformed
	}
	return ended("%s", d.new.values[reason])
}

func (d *decoder) readKey(l *leaf) (err error) {
	d.key = d.key[:0]
	for _, column := range l.table.Key {
		value := d.old.values[l.places[column]]
		if value == nil {
			return ended("a change of %s came without its key", l.table.Name)
		}
		if d.key, err = appendValue(d.key, l.table.Type(column), value); err != nil {
			return err
		}
	}
	return nil
}

// readRow takes an unchanged key cell from the old tuple, which Postgres sends whenever a key is TOASTed.
func (d *decoder) readRow(l *leaf, hasOld bool) (err error) {
	d.row, d.kept = d.row[:0], d.kept[:0]
	for column, place := range l.places {
		value := d.new.values[place]
		switch {
		case !d.new.unchanged[place]:
		case !slices.Contains(l.table.Key, column):
			d.kept = append(d.kept, column)
		case hasOld:
			value = d.old.values[place]
		default:
			return ended("a change of %s came without its key", l.table.Name)
		}
		if d.row, err = appendValue(d.row, l.table.Type(column), value); err != nil {
			return err
		}
	}
	return nil
}

// truncate cannot follow a TRUNCATE of only some partitions, since the copy does not know which rows they had.
func (d *decoder) truncate(w *wire) error {
	n := w.int32()
	w.take(1) // options
	var truncated []*leaf
	counts := map[*row.Table]int{}
	for ; n > 0 && !w.short; n-- {
		if l := d.leaves[w.uint32()]; l != nil {
			if counts[l.table]++; counts[l.table] == 1 {
				truncated = append(truncated, l)
			}
		}
	}
	for _, l := range truncated {
		if counts[l.table] != len(l.shape.Leaves) {
			return ended("a partition of %s was truncated", l.table.Name)
		}
		if err := d.spool.add(row.Op{Kind: row.Truncate, Table: l.table.ID}); err != nil {
			return err
		}
	}
	return nil
}

// read reports whether the next tuple is well formed. Only a type that we do not sync can come as text.
func (t *tuple) read(w *wire, width int) bool {
	w.take(1) // whether it is the old key, the old row or the new row
	if w.int16() != width {
		return false
	}
	t.values, t.unchanged = t.values[:0], t.unchanged[:0]
	for range width {
		var value []byte
		form := w.byte()
		if form == 'b' || form == 't' {
			value = w.value()
		}
		t.values, t.unchanged = append(t.values, value), append(t.unchanged, form == 'u')
	}
	return !w.short
}
