//go:build cgo

package sqlite

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/internal/row"
)

// SQLite has no checksums on its pages, and in its log one bad page hides all later commits, be that a page of rows. So
// the entries, which cannot be fetched again, have a twin in a file of their own, and damage to either file costs no
// write.
//
// The twin is a header, and then a checksummed record for each commit. It is written after the database and is not
// flushed, so it is needed only if the database is damaged. A release with another store format must rewrite it first.

// twinFormat numbers the file's header and records.
const twinFormat = 1

var twinHeader = fmt.Sprintln("levada queue", twinFormat)

const (
	twinName = "queue"
	// The file is written anew when it has grown by this much, and by its own size.
	twinSlack = 1 << 20
)

// twin is the open file. It has nothing open while it is out of step, as after a failed write.
type twin struct {
	path        string
	file        *os.File
	size, limit int
}

func (f *folder) twin() twin { return twin{path: filepath.Join(f.path, twinName)} }

// appendRecord adds a length, a checksum of what follows, and three cells for each entry.
func appendRecord(dst []byte, entries []core.Entry) []byte {
	var cells row.Row
	for _, e := range entries {
		cells = cells.Append(row.Cell(e.List)).Append(row.AppendInt(nil, e.Slot)).Append(e.Text)
	}
	dst = binary.BigEndian.AppendUint64(dst, uint64(len(cells)))
	return append(binary.BigEndian.AppendUint32(dst, crc32.ChecksumIEEE(cells)), cells...)
}

// read returns the entries as of the last record before any that is torn or damaged, in the database's order.
func (t *twin) read() []core.Entry {
	type key struct {
		list string
		slot int64
	}
	const headBytes = 8 + 4
	text, _ := os.ReadFile(t.path) // a twin that cannot be read has nothing
	rest, known := bytes.CutPrefix(text, []byte(twinHeader))
	entries := map[key]core.Entry{}
	for known && len(rest) >= headBytes && binary.BigEndian.Uint64(rest) <= uint64(len(rest)-headBytes) {
		cells := row.Row(rest[headBytes:][:binary.BigEndian.Uint64(rest)])
		if n, whole := cells.Count(); crc32.ChecksumIEEE(cells) != binary.BigEndian.Uint32(rest[8:]) || !whole || n%3 != 0 {
			break
		}
		for rest = rest[headBytes+len(cells):]; len(cells) > 0; {
			var list, slot, text row.Cell
			list, cells = cells.Next()
			slot, cells = cells.Next()
			text, cells = cells.Next()
			if k := (key{string(list), slot.Int()}); text == nil {
				delete(entries, k)
			} else {
				entries[k] = core.Entry{List: k.list, Slot: k.slot, Text: text}
			}
		}
	}
	return slices.SortedFunc(maps.Values(entries), func(a, b core.Entry) int {
		return cmp.Or(cmp.Compare(a.List, b.List), cmp.Compare(a.Slot, b.Slot))
	})
}

// rewrite replaces the file by one with these entries, or leaves it as it was.
func (t *twin) rewrite(entries []core.Entry, flush bool) error {
	_ = t.close() // nothing more is wanted of that file
	next, text := t.path+".next", appendRecord([]byte(twinHeader), entries)
	file, err := os.OpenFile(next, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(text); err == nil && flush {
		err = file.Sync()
	}
	if err == nil {
		err = os.Rename(next, t.path)
	}
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(next))
	}
	t.file, t.size, t.limit = file, len(text), 2*len(text)+twinSlack
	return nil
}

// add appends a commit, and reports whether the file can take another.
func (t *twin) add(entries []core.Entry) bool {
	if t.file == nil {
		return false
	}
	n, err := t.file.Write(appendRecord(nil, entries))
	if t.size += n; err != nil {
		_ = t.close() // a record after a torn one would never be read
	}
	return err == nil && t.size < t.limit
}

func (t *twin) close() (err error) {
	if t.file != nil {
		err, t.file = t.file.Close(), nil
	}
	return err
}
