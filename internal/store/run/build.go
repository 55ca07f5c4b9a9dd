package run

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"path/filepath"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/extsort"
)

// AddRow takes a row under its primary sort key.
type AddRow func(primary []byte, cells row.Row, version uint64) error

// Build makes a run of rows that come in the order of the primary index. It sorts at most spillBytes in memory.
func Build(spec Spec, spillBytes int, rows func(AddRow) error) (*Run, error) {
	return Write(spec, func(w *Writer) error { return w.fill(spillBytes, rows) })
}

// fill writes the rows, and sorts the entries of the other indexes, each led by the index's number.
func (w *Writer) fill(spillBytes int, rows func(AddRow) error) error {
	t, entries := w.spec.Table, extsort.New(filepath.Dir(w.spec.Path))
	defer entries.Close()
	var batch extsort.Batch
	var previous, key, ref []byte
	buffered := 0
	err := rows(func(primary []byte, cells row.Row, version uint64) error {
		if bytes.Equal(primary, previous) {
			return fmt.Errorf("two rows of %s have the same key", t.Name)
		}
		at, err := w.AddRow(primary, cells, version)
		previous, ref = append(previous[:0], primary...), binary.AppendUvarint(ref[:0], at)
		for _, x := range t.Indexes[1:] {
			if x.Has(cells) {
				key = x.AppendEntryKey(binary.BigEndian.AppendUint16(key[:0], uint16(x.Number)), cells)
				buffered += batch.Add(key, ref)
			}
		}
		if buffered >= spillBytes && err == nil {
			buffered, err = 0, entries.Spill(&batch)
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
