package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/extsort"
	"github.com/levada-sync/levada/internal/store/run"
)

type addRow func(primary []byte, cells row.Row, version uint64) error

// build makes a run of rows that come in the order of the primary index.
func (tune *tuning) build(dir string, spec run.Spec, rows func(addRow) error) (*run.Run, error) {
	return run.Write(spec, func(w *run.Writer) error { return tune.fill(w, dir, spec.Table, rows) })
}

// fill writes the rows, and sorts the entries of the other indexes, each led by the index's number.
func (tune *tuning) fill(w *run.Writer, dir string, t *row.Table, rows func(addRow) error) error {
	entries := extsort.New(dir)
	defer entries.Close()
	var batch extsort.Batch
	var previous, key, ref []byte
	held := 0
	err := rows(func(primary []byte, cells row.Row, version uint64) error {
		if bytes.Equal(primary, previous) {
			return fmt.Errorf("two rows of %s have the same key", t.Name)
		}
		at, err := w.AddRow(primary, cells, version)
		previous, ref = append(previous[:0], primary...), binary.AppendUvarint(ref[:0], at)
		for _, x := range t.Indexes[1:] {
			if x.Has(cells) {
				key = x.AppendEntryKey(binary.BigEndian.AppendUint16(key[:0], uint16(x.Number)), cells)
				held += batch.Add(key, ref)
			}
		}
		if held >= tune.spillBytes && err == nil {
			held, err = 0, entries.Spill(&batch)
		}
		return err
	})
	if err = cmp.Or(err, entries.Spill(&batch)); err != nil {
		return err
	}
	return entries.Merge(func(key, ref []byte) error {
		if err := w.StartIndex(int(binary.BigEndian.Uint16(key))); err != nil {
			return err
		}
		at, _ := binary.Uvarint(ref)
		return w.AddEntry(key[2:], at)
	})
}
