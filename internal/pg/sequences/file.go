package sequences

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/levada-sync/levada/internal/sys/checked"
)

// The file has a JSON entry on each checked line. Each has whole marks, so a torn or
// damaged one costs only itself. An entry is with the kernel before its ids are shown, and on the disk a moment later.
const (
	syncAfter    = time.Second
	mostAppended = 4 << 20 // bytes, after which the file is written afresh
)

type entry struct {
	Line  Line `json:",omitzero"`
	Marks []mark
}

type journal struct {
	path     string
	open     *os.File // nil until the file has been written afresh, and after a failure
	appended int
	syncing  atomic.Bool
}

// Open reads the marks in a file, which need not exist.
func Open(path string) (*Marks, error) {
	m := &Marks{marks: map[column]mark{}, file: journal{path: path}}
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for line := range bytes.Lines(text) {
		var e entry
		if json.Unmarshal(checked.Text(line), &e) != nil {
			continue
		}
		if e.Line != (Line{}) {
			m.line = e.Line
		}
		for _, k := range e.Marks {
			m.marks[k.column] = k
		}
	}
	return m, nil
}

// Close puts the marks on the disk.
func (m *Marks) Close() error {
	f := m.file.open
	if f == nil {
		return nil
	}
	m.file.open = nil
	return errors.Join(f.Sync(), f.Close())
}

func (m *Marks) list() []mark { return slices.AppendSeq([]mark{}, maps.Values(m.marks)) }

func (e entry) text() []byte {
	text, _ := json.Marshal(e) // nothing in it can fail to marshal
	return checked.Line(text)
}

func (m *Marks) append(raised map[column]mark) error {
	f := m.file.open
	if len(raised) == 0 {
		return nil
	} else if f == nil || m.file.appended > mostAppended {
		return m.rewrite()
	}
	n, err := f.Write(entry{Marks: slices.Collect(maps.Values(raised))}.text())
	if err != nil {
		return errors.Join(err, m.Close())
	}
	if m.file.appended += n; !m.file.syncing.Swap(true) {
		time.AfterFunc(syncAfter, func() {
			m.file.syncing.Store(false)
			_ = f.Sync() // if the file has been closed, it was synced then
		})
	}
	return nil
}

func (m *Marks) rewrite() error {
	_ = m.Close() // the new file has all that the old one had
	f, err := os.OpenFile(m.file.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = f.Write(entry{m.line, m.list()}.text()); err == nil {
		err = f.Sync()
	}
	if err == nil {
		err = os.Rename(f.Name(), m.file.path)
	}
	if err != nil {
		return errors.Join(err, f.Close())
	}
	m.file.open, m.file.appended = f, 0
	return nil
}
