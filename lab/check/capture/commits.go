package capture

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
	"strconv"
	"time"

	"github.com/levada-sync/levada/lab/check/pgdata"
)

// The files of a capture's folder, beside the base.
const (
	manifestFile = "capture.json"
	commitsFile  = "commits.gob"
)

// Manifest describes a finished capture.
type Manifest struct {
	Catalog  pgdata.Catalog // at the start
	Start    uint64         // every commit that ends after this, up to End, was captured
	End      uint64         // the end of the last commit, or Start
	Gap      string         // why the capture ended before it was asked to, if it did
	BaseRows []int64        // for each table, if the base was kept
}

func ReadManifest(dir string) (*Manifest, error) {
	data, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err != nil {
		return nil, fmt.Errorf("the capture is missing or was not finished: %w", err)
	}
	m := new(Manifest)
	return m, json.Unmarshal(data, m)
}

// Transaction is one commit, with values as Postgres prints them.
type Transaction struct {
	End     uint64
	Micros  int64
	Changes []Change
	Marks   []string

	Migration *Migration // with its catalog in the order of the earlier ones
}

// The operations of a change, and the marks of its values, as pgoutput spells them.
const (
	OpInsert   = 'I'
	opUpdate   = 'U'
	OpDelete   = 'D'
	OpTruncate = 'T'
	opMigrate  = 'M' // the lab's own

	MarkText      = 't'
	MarkNull      = 'n'
	MarkUnchanged = 'u' // also a generated column, which is never sent
)

type Change struct {
	Table  int
	Op     byte
	Key    []string // before an update or a delete, after an insert
	Values []string // by the table's columns
	Marks  []byte
}

// NewKey returns the row's key after an insert or an update.
func (c *Change) NewKey(t *pgdata.Table) []string {
	key := make([]string, len(t.Key))
	for i, position := range t.Key {
		key[i] = c.Values[position]
		if c.Marks[position] == MarkUnchanged {
			key[i] = c.Key[i]
		}
	}
	return key
}

// Keys returns the keys that a change touches: two if it changes a row's key, none if it truncates.
func (c *Change) Keys(t *pgdata.Table) [][]string {
	if c.Op == OpTruncate {
		return nil
	}
	if c.Op == opUpdate {
		if key := c.NewKey(t); !slices.Equal(key, c.Key) {
			return [][]string{c.Key, key}
		}
	}
	return [][]string{c.Key}
}

func ReadTransactions(dir string, visit func(*Transaction) error) error {
	file, err := os.Open(filepath.Join(dir, commitsFile))
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := gob.NewDecoder(bufio.NewReaderSize(file, 1<<20))
	for {
		tx := new(Transaction)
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

	Truncated []string          // tables
	Migrated  []Table           // Rows then starts with every row of theirs
	Claims    map[string]uint64 // for each group whose ledger row it changed, the last write that is settled
	Marks     []string          // its transactional messages with the prefix MarkPrefix
}

// Table is one of the app's, with the columns that Postgres streams.
type Table struct {
	Name    string
	Columns []string
	Altered []string // by a migration, which may hide those from clients for a while
}

// tablesOf lists those that a migration left changed, or all if there is none.
func tablesOf(c pgdata.Catalog, m *Migration) (all []Table) {
	for _, t := range c {
		if t.Own || m != nil && !slices.Contains(m.Tables, t.Name) {
			continue
		}
		next := Table{Name: t.Name}
		for _, column := range t.Stored() {
			next.Columns = append(next.Columns, column.Name)
			if m != nil && slices.Contains(m.Altered, pgdata.ColumnName{Table: t.Name, Name: column.Name}) {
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

func (c *Change) Touches(t *pgdata.Table) (touches []Touch, err error) {
	for _, texts := range c.Keys(t) {
		touch := Touch{Table: t.Name, Op: c.Op}
		for k, text := range texts {
			value, err := t.Columns[t.Key[k]].Type.Parse(text)
			if err != nil {
				return nil, fmt.Errorf("the key of %s: %w", t.Describe(texts), err)
			}
			touch.Key = pgdata.AppendCell(touch.Key, value)
		}
		touches = append(touches, touch)
	}
	if len(touches) == 2 {
		touches[0].Op, touches[1].Op = OpDelete, OpInsert
	}
	if c.Values == nil {
		return touches, nil
	}
	last := &touches[len(touches)-1]
	for i, text := range c.Values {
		var value pgdata.Cell
		switch {
		case t.Columns[i].Generated:
			continue
		case c.Marks[i] == MarkUnchanged:
			last.Row, last.Columns = nil, nil
			return touches, nil
		case c.Marks[i] == MarkText:
			if value, err = t.Columns[i].Type.Parse(text); err != nil {
				return nil, fmt.Errorf("%s of %s: %w", t.Columns[i].Name, t.Describe(c.Key), err)
			}
		}
		last.Row, last.Columns = pgdata.AppendCell(last.Row, value), append(last.Columns, t.Columns[i].Name)
	}
	return touches, nil
}

func commitOf(c pgdata.Catalog, tx *Transaction) (Commit, error) {
	commit := Commit{End: tx.End, Time: time.UnixMicro(tx.Micros), Marks: tx.Marks}
	changes := tx.Changes
	if m := tx.Migration; m != nil {
		c, commit.Migrated, changes = m.Catalog, tablesOf(m.Catalog, m), slices.Concat(m.Rows, changes)
	}
	for i := range changes {
		t := c[changes[i].Table]
		if t.Name == pgdata.LedgerName && changes[i].Values != nil {
			last, _ := strconv.ParseUint(changes[i].Values[t.Position("last")], 10, 64) // the checker reports a bad one
			if commit.Claims == nil {
				commit.Claims = map[string]uint64{}
			}
			commit.Claims[changes[i].Key[0]] = last
		}
		if t.Own {
			continue
		}
		if changes[i].Op == OpTruncate {
			commit.Truncated = append(commit.Truncated, t.Name)
		}
		touches, err := changes[i].Touches(t)
		if err != nil {
			return commit, err
		}
		commit.Rows = append(commit.Rows, touches...)
	}
	return commit, nil
}

// ReadCommits visits the commits of a finished capture, in order.
func ReadCommits(dir string, visit func(Commit)) error {
	m, err := ReadManifest(dir)
	if err != nil {
		return err
	}
	return ReadTransactions(dir, func(tx *Transaction) error {
		if tx.Migration != nil {
			m.Catalog = tx.Migration.Catalog
		}
		commit, err := commitOf(m.Catalog, tx)
		if err == nil {
			visit(commit)
		}
		return err
	})
}
