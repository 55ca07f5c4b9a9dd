package check

import (
	"bufio"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// The files of a capture's folder, beside the base.
const (
	manifestFile = "capture.json"
	commitsFile  = "commits.gob"
)

// manifest describes a finished capture.
type manifest struct {
	Catalog  catalog // at the start
	Start    uint64  // every commit that ends after this, up to End, was captured
	End      uint64  // the end of the last commit, or Start
	Gap      string  // why the capture ended before it was asked to, if it did
	BaseRows []int64 // for each table, if the base was kept
}

func readManifest(dir string) (*manifest, error) {
	data, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err != nil {
		return nil, fmt.Errorf("the capture is missing or was not finished: %w", err)
	}
	m := new(manifest)
	return m, json.Unmarshal(data, m)
}

// transaction is one commit, with values as Postgres prints them.
type transaction struct {
	End     uint64
	Micros  int64
	Changes []change
	Marks   []string

	Migration *migration // with its catalog in the order of the earlier ones
}

// The operations of a change, and the marks of its values, as pgoutput spells them.
const (
	opInsert   = 'I'
	opUpdate   = 'U'
	opDelete   = 'D'
	opTruncate = 'T'
	opMigrate  = 'M' // the lab's own

	markText      = 't'
	markNull      = 'n'
	markUnchanged = 'u' // also a generated column, which is never sent
)

type change struct {
	Table  int
	Op     byte
	Key    []string // before an update or a delete, after an insert
	Values []string // by the table's columns
	Marks  []byte
}

// newKey returns the row's key after an insert or an update.
func (c *change) newKey(t *table) []string {
	key := make([]string, len(t.Key))
	for i, position := range t.Key {
		key[i] = c.Values[position]
		if c.Marks[position] == markUnchanged {
			key[i] = c.Key[i]
		}
	}
	return key
}

// keys returns the keys that a change touches: two if it changes a row's key, none if it truncates.
func (c *change) keys(t *table) [][]string {
	if c.Op == opTruncate {
		return nil
	}
	if c.Op == opUpdate {
		if key := c.newKey(t); !slices.Equal(key, c.Key) {
			return [][]string{c.Key, key}
		}
	}
	return [][]string{c.Key}
}

func readTransactions(dir string, visit func(*transaction) error) error {
	file, err := os.Open(filepath.Join(dir, commitsFile))
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := gob.NewDecoder(bufio.NewReaderSize(file, 1<<20))
	for {
		tx := new(transaction)
		if err := decoder.Decode(tx); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", file.Name(), err)
		}
		if err := visit(tx); err != nil {
			return err
		}
	}
}

// Commit is one commit as the checker's slot saw it.
type Commit struct {
	End  uint64    // its version
	Time time.Time // Postgres's commit timestamp
	Rows []Touch   // of the app's tables; none for a heartbeat or a rejection

	Truncated []string // tables
	Migrated  []Table  // Rows then starts with every row of theirs
	Ledger    bool     // it changed the ledger, as a client's write does
	Marks     []string // its transactional messages with the prefix MarkPrefix
}

// Table is one of the app's, with the columns that Postgres streams.
type Table struct {
	Name    string
	Columns []string
	Altered []string // by a migration, which may hide those from clients for a while
}

// tables lists those that a migration left changed, or all if there is none.
func (c catalog) tables(m *migration) (all []Table) {
	for _, t := range c {
		if t.Own || m != nil && !slices.Contains(m.Tables, t.Name) {
			continue
		}
		next := Table{Name: t.Name}
		for _, column := range t.stored() {
			next.Columns = append(next.Columns, column.Name)
			if m != nil && slices.Contains(m.Altered, Column{t.Name, column.Name}) {
				next.Altered = append(next.Altered, column.Name)
			}
		}
		all = append(all, next)
	}
	return all
}

// MarkPrefix is what a writer gives pg_logical_emit_message to mark its commit.
const MarkPrefix = "levada-lab"

// Touch is a row that a commit inserted, updated, deleted or migrated. A change of key is a delete and an insert.
type Touch struct {
	Table string // as the protocol names it
	Op    byte   // 'I', 'U', 'D' or 'M'
	Key   []byte // as the protocol encodes it
	Row   []byte // likewise; nil after a delete, or if a value is unknown

	Columns []string // of Row
}

func (c *change) touches(t *table) (touches []Touch, err error) {
	for _, texts := range c.keys(t) {
		touch := Touch{Table: t.Name, Op: c.Op}
		for k, text := range texts {
			value, err := t.Columns[t.Key[k]].Type.parse(text)
			if err != nil {
				return nil, fmt.Errorf("the key of %s: %w", t.describe(texts), err)
			}
			touch.Key = appendCell(touch.Key, value)
		}
		touches = append(touches, touch)
	}
	if len(touches) == 2 {
		touches[0].Op, touches[1].Op = opDelete, opInsert
	}
	if c.Values == nil {
		return touches, nil
	}
	last := &touches[len(touches)-1]
	for i, text := range c.Values {
		var value cell
		switch {
		case t.Columns[i].Generated:
			continue
		case c.Marks[i] == markUnchanged:
			last.Row, last.Columns = nil, nil
			return touches, nil
		case c.Marks[i] == markText:
			if value, err = t.Columns[i].Type.parse(text); err != nil {
				return nil, fmt.Errorf("%s of %s: %w", t.Columns[i].Name, t.describe(c.Key), err)
			}
		}
		last.Row, last.Columns = appendCell(last.Row, value), append(last.Columns, t.Columns[i].Name)
	}
	return touches, nil
}

func (c catalog) commit(tx *transaction) (Commit, error) {
	commit := Commit{End: tx.End, Time: time.UnixMicro(tx.Micros), Marks: tx.Marks}
	changes := tx.Changes
	if m := tx.Migration; m != nil {
		c, commit.Migrated, changes = m.Catalog, m.Catalog.tables(m), slices.Concat(m.Rows, changes)
	}
	for i := range changes {
		t := c[changes[i].Table]
		if t.Own {
			commit.Ledger = commit.Ledger || t.Name == ledgerName
			continue
		}
		if changes[i].Op == opTruncate {
			commit.Truncated = append(commit.Truncated, t.Name)
		}
		touches, err := changes[i].touches(t)
		if err != nil {
			return commit, err
		}
		commit.Rows = append(commit.Rows, touches...)
	}
	return commit, nil
}

// ReadCommits visits the commits of a finished capture, in order.
func ReadCommits(dir string, visit func(Commit)) error {
	m, err := readManifest(dir)
	if err != nil {
		return err
	}
	return readTransactions(dir, func(tx *transaction) error {
		if tx.Migration != nil {
			m.Catalog = tx.Migration.Catalog
		}
		commit, err := m.Catalog.commit(tx)
		if err == nil {
			visit(commit)
		}
		return err
	})
}
