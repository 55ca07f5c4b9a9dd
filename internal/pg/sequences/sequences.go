// Package sequences owns a node's memory of the highest id that each sequence has given to a synced row.
//
// A restore or a lossy failover puts sequences back, while the lost rows' ids live on in links, in open forms and in other
// systems. So the package promises that after MoveOn, no sequence gives out a value that was passed to Note or found by
// Sample, even if the process was killed in between. Queued writes do not rely on that: see upstream's sql/76-cuts.sql.
//
// Sample waits for no lock of the app's. For a sequence that it finds locked, the promise lags until SampleLocked has read it.
//
// One goroutine may use a Marks, and another may call SampleLocked beside Note.
package sequences

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/protocol"
)

// Line names a stretch of Postgres's life within which no commit was lost.
type Line struct {
	History uint64 // the run of the server
	Ledger  uint32 // the ledger and its turn
}

type column struct{ Table, Column string }

type mark struct {
	column
	Sequence string `json:",omitempty"` // its name, which finds it in a backup from before the table was renamed
	Falls    bool   `json:",omitempty"` // the sequence counts down, and Highest is its lowest value, negated
	Computed bool   `json:",omitempty"` // the column's values are made from the sequence's, and may be others
	Highest  int64
	// Unsampled says that the sequence has been locked since the last Sample, so the node may have shown higher ids.
	Unsampled bool   `json:",omitempty"`
	oid       uint32 // of the sequence, if this process has looked at it
}

// along turns one of the sequence's values into one that can be compared with Highest.
func (k mark) along(value int64) int64 {
	if k.Falls {
		return -value
	}
	return value
}

// Marks has a mark for each synced column that takes its values from a sequence. A mark never falls.
type Marks struct {
	mu    sync.Mutex // guards marks and file between Note and SampleLocked
	line  Line       // in which the sequences were last known to be past the marks
	marks map[column]mark
	file  journal

	schema  *row.Schema
	serials map[uint32][]int // that schema's columns that have a sequence, by table

	keys     map[string]*row.Column // of every table that it has met, if a sequence fills that
	unserved []string               // those of the tables that the schema lacks
}

// clientMade is where the ids begin that clients make themselves.
const clientMade = 1 << 40

// plausible reports whether a value may have come from the sequence. One that was chosen by hand must not use that up.
func (k mark) plausible(value int64, t *row.Type) bool {
	room := int64(clientMade)
	switch {
	case t.Kind == row.Text || k.Computed: // its digits may be a date's, and invoices must not leap to that
		room = 200
	case t.Name == "int2":
		room = math.MaxInt16 - k.Highest
	case t.Name == "int4":
		room = math.MaxInt32 - k.Highest
	}
	return value-k.Highest <= room/2+1
}

// Note takes transactions before any client is shown them. The schema is the one that holds before them.
func (m *Marks) Note(schema *row.Schema, transactions []row.Transaction) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	raised := map[column]mark{}
	m.serialsOf(schema)
	for _, transaction := range transactions {
		for _, op := range transaction.Ops {
			if op.Kind == row.Migrate {
				if schema, err = schema.Amended(op.Row); err != nil {
					return err
				}
			}
			if op.Kind != row.Insert && op.Kind != row.Update && op.Kind != row.Backfill {
				continue
			}
			for _, place := range m.serialsOf(schema)[op.Table] {
				t := schema.Tables[op.Table]
				if number, ok := t.Columns[place].Type.Number(op.Row.Cell(place)); ok {
					m.raise(t.Name, &t.Columns[place], number, raised)
				}
			}
		}
	}
	m.serialsOf(schema)
	m.noteResults(transactions, raised)
	return m.append(raised)
}

func (m *Marks) raise(table string, of *row.Column, number int64, raised map[column]mark) {
	c := column{table, of.Name}
	k := m.marks[c]
	if value := k.along(number); value > k.Highest && k.plausible(value, &of.Type) {
		k.column, k.Highest = c, value
		m.marks[c], raised[c] = k, k
	}
}

// noteResults takes the ids that clients are told of rows which the node does not get. If a tailer finds a table dropped, the
// last commits before that come without its rows.
func (m *Marks) noteResults(transactions []row.Transaction, raised map[column]mark) {
	for _, table := range m.unserved {
		for _, transaction := range transactions {
			for _, op := range transaction.Ops {
				if op.Table == row.LedgerTable && (op.Kind == row.Insert || op.Kind == row.Update) {
					for _, id := range idsMade(op.Row.Cell(row.LedgerRejected), table) {
						m.raise(table, m.keys[table], id, raised)
					}
				}
			}
		}
	}
}

// idsMade returns a table's ids in the entries of a ledger's row.
func idsMade(entries []byte, table string) (ids []int64) {
	var ledger protocol.Ledger
	if !bytes.Contains(entries, []byte(table)) || ledger.AddEntries(entries) != nil {
		return nil
	}
	for _, entry := range ledger.Results {
		result, _ := ledger.Outcome(entry.ID)
		for _, made := range result.IDs {
			if id, err := strconv.ParseInt(made[1], 10, 64); made[0] == table && err == nil {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

func (m *Marks) serialsOf(schema *row.Schema) map[uint32][]int {
	if schema == m.schema {
		return m.serials
	}
	former := m.keys
	m.schema, m.serials, m.keys, m.unserved = schema, map[uint32][]int{}, map[string]*row.Column{}, nil
	for _, t := range schema.Tables {
		for place, c := range t.Columns {
			if c.Serial || c.Numbered {
				m.serials[t.ID] = append(m.serials[t.ID], place)
			}
			if c.Serial && slices.Contains(t.Key, place) {
				m.keys[t.Name] = &c
			}
		}
	}
	for table, key := range former {
		if m.keys[table] == nil {
			m.keys[table], m.unserved = key, append(m.unserved, table)
		}
	}
	return m.serials
}

// sequencesSQL lists the sequences of the synced tables' columns, but for those that go round.
const sequencesSQL = `select name, attname, sequence, way, computed from levada.numbered() join levada.sealed using (name, relation)
	where sequence is not null and not cycles`

// Sample raises the marks to where the sequences are now, which covers the rows that the node never saw come and go.
// If the line is another than the last, MoveOn must come first, unless the caller knows that no commit was lost.
func (m *Marks) Sample(ctx context.Context, conn *pgx.Conn, line Line) error {
	sampled, err := readSequences(ctx, conn)
	if err != nil {
		return err
	}
	for _, k := range sampled {
		was, known := m.marks[k.column]
		mayBeAKey := k.Computed && !was.Computed && (k.Highest != 0 || k.Unsampled) // and not the sequence's value
		if known && was.Falls == k.Falls && !mayBeAKey {
			k.Highest = max(k.Highest, was.Highest)
		}
		m.marks[k.column] = k
	}
	m.line = line
	return m.rewrite()
}

// noteGivenSQL gives the marks to the cuts that may lie behind them: the end of their run, and the latest restore.
const noteGivenSQL = `update levada.cut set given = given || (
		select coalesce(jsonb_object_agg(key, greatest("Highest", (given->key)::bigint)), '{}')
		from jsonb_to_recordset($1) m("Table" text, "Column" text, "Highest" bigint, "Unsampled" boolean),
			concat("Table", ' ', "Column") key where "Unsampled" is not true)
	where at in ((levada.run_of($2, 0)).at, (select max(at) from levada.cut where history is null))`

// forgetKeys drops the marks of the numeric columns that have become computed since the last Sample, as a new table's has.
// Note has taken their keys for the sequence's values. A text's digits count only if they are close to those anyway.
func (m *Marks) forgetKeys(ctx context.Context, conn *pgx.Conn) error {
	rows, _ := conn.Query(ctx, `select name, n.attname from levada.numbered() n
		join pg_attribute a on (attrelid, a.attnum) = (relation, n.attnum) join pg_type t on t.oid = atttypid
		where computed and typcategory = 'N'`)
	var c column
	_, err := pgx.ForEachRow(rows, []any{&c.Table, &c.Column}, func() error {
		if !m.marks[c].Computed {
			delete(m.marks, c)
		}
		return nil
	})
	return err
}

// MoveOn moves each sequence past its mark, if commits may have been lost since the last Sample. It returns the
// statements that Levada's role may not run. It waits for a locked sequence, so as to come before the app's next insert.
func (m *Marks) MoveOn(ctx context.Context, conn *pgx.Conn, line Line) (denied []string, _ error) {
	if m.InLine(line) {
		return nil, nil
	}
	if err := m.forgetKeys(ctx, conn); err != nil {
		return nil, err
	}
	err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "select from levada.seal for no key update"); err != nil { // first, so that nodes take turns
			return err
		}
		if _, err := tx.Exec(ctx, noteGivenSQL, m.list(), m.line.History); err != nil {
			return err
		}
		err := tx.QueryRow(ctx, `with s as (`+sequencesSQL+`),
			m as (select * from jsonb_to_recordset($1) m("Table" text, "Column" text, "Sequence" text, "Falls" boolean, "Highest" bigint)),
			marked as materialized (
				select sequence, way * "Highest" as reached from (
					select * from s join m on ("Table", "Column") = (name, attname collate "default")
					union select * from s join m on "Sequence" = sequence::text) matched
				where (way < 0) = ("Falls" is true))
			select array_agg(format('SELECT setval(%L, %s)', sequence, reached)) from marked
			where not levada.move_past(sequence, reached)`, m.list()).Scan(&denied)
		if err != nil {
			return fmt.Errorf("moving the sequences past lost ids, which waits for any transaction that has locked one: %w", err)
		} else if denied == nil {
			_, err = tx.Exec(ctx, "update levada.seal set moved = true")
		}
		return err
	})
	return denied, err
}
