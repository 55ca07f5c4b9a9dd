package sequences

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/internal/row"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestASequenceIsMovedPastTheIDsThatAKilledNodeHadSeen(t *testing.T) {
	const serial = "create table item (id serial primary key)"
	before, after := Line{1, 1}, Line{2, 1}
	for name, c := range map[string]struct {
		ddl     string
		seen    []int64
		restore string
		line    Line
		next    int64
	}{
		"a short way":               {serial, []int64{7, 3}, "", after, 8},
		"a long way":                {serial, []int64{5_000_000}, "", after, 5_000_001},
		"in its own steps":          {"create table item (id int generated always as identity (increment 10) primary key)", []int64{31}, "", after, 41},
		"that counts down":          {"create table item (id int generated always as identity (increment -1) primary key)", []int64{-7, -3, 9}, "", after, -8},
		"down from a high start":    {"create table item (id int8 generated always as identity (increment -2 maxvalue 9000000) primary key)", []int64{500}, "", after, 498},
		"up from below zero":        {"create table item (id int generated always as identity (minvalue -100) primary key)", []int64{-90}, "", after, -89},
		"that no column owns":       {"create sequence s; create table item (id int8 primary key default nextval('s'))", []int64{7}, "", after, 8},
		"of rows gone before":       {serial + "; select setval('item_id_seq', 40)", nil, "alter sequence item_id_seq restart", after, 41},
		"under an earlier name":     {serial, []int64{7}, "alter table item rename id to number", after, 8},
		"but never back":            {serial, []int64{7}, "select setval('item_id_seq', 90)", after, 91},
		"not to an id made by hand": {serial, []int64{7, math.MaxInt32 - 1}, "", after, 8},
		"nor to a client's":         {"create table item (id bigserial primary key)", []int64{clientMade, 7}, "", after, 8},
		"nor to a computed key": {"create sequence s; create table item (id int8 primary key default 20270000 + nextval('s')); select setval('s', 2)",
			[]int64{20270002}, "alter sequence s restart", after, 20270003},
		"and not without a loss": {serial, []int64{7}, "", before, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			ctx, url, path := t.Context(), pgtest.Database(t, c.ddl), filepath.Join(t.TempDir(), "ids")
			db, err := upstream.New(url, []upstream.Table{{Name: "item"}}, nil)
			must(err)
			var schema *row.Schema
			_, err = db.Installation.Apply(ctx, func(s *row.Schema) error { schema = s; return nil })
			must(err)

			killed, err := Open(path)
			must(err)
			defer killed.Close()
			must(upstream.WithConn(ctx, db, func(conn *pgx.Conn) error { return killed.Sample(ctx, conn, before) }))
			for _, id := range c.seen {
				insert := row.Op{Kind: row.Insert, Table: schema.Table("item").ID, Row: row.Row{}.Append(row.AppendInt(nil, id))}
				must(killed.Note(schema, []row.Transaction{{Ops: []row.Op{insert}}}))
			}
			text, err := os.ReadFile(path)
			must(err)
			must(os.WriteFile(path, append(text, `{"Marks":[{"Tab`...), 0o600))

			pgtest.Exec(t, url, c.restore)
			marks, err := Open(path)
			must(err)
			var next int64
			must(upstream.WithConn(ctx, db, func(conn *pgx.Conn) error {
				if denied, err := marks.MoveOn(ctx, conn, c.line); err != nil || denied != nil {
					t.Fatal(denied, err)
				}
				return conn.QueryRow(ctx, "insert into public.item default values returning *").Scan(&next)
			}))
			if next != c.next {
				t.Errorf("the next id is %d, not %d", next, c.next)
			}
		})
	}
}

func TestAnIDThatOnlyAWritesResultHasIsMarked(t *testing.T) {
	marks, err := Open(filepath.Join(t.TempDir(), "ids"))
	if err != nil {
		t.Fatal(err)
	}
	defer marks.Close()
	id := row.Column{Name: "id", Type: row.Type{Kind: row.Int, Name: "int8"}, Serial: true}
	item := &row.Table{ID: 1, Name: "item", Key: []int{0}, Columns: []row.Column{id}}
	const entries = `[{"id": 1, "code": "saved", "message": "{\"ids\": [[\"other\", \"9\"], [\"item\", \"7\"]]}"}]`
	saved := row.Op{Kind: row.Update, Table: row.LedgerTable, Row: row.Row{}.Append([]byte("c")).Append(row.AppendInt(nil, 1)).Append([]byte(entries))}
	err = errors.Join(marks.Note(&row.Schema{Tables: []*row.Table{row.Ledger(), item}}, nil),
		marks.Note(&row.Schema{Tables: []*row.Table{row.Ledger()}}, []row.Transaction{{Ops: []row.Op{saved}}}))
	if highest := marks.marks[column{"item", "id"}].Highest; err != nil || highest != 7 {
		t.Error(highest, err)
	}
}

// The table comes after the node's last sample. Two restores follow, with a sample after each.
func TestANewTablesSequenceIsNotMovedToItsComputedKey(t *testing.T) {
	for name, c := range map[string]struct {
		key  string
		seen []byte
		next string
	}{
		"a number":         {"int8 primary key default 20270000 + nextval('s')", row.AppendInt(nil, 20270007), "20270001"},
		"but a text tells": {"text primary key default 'T-' || nextval('s')", []byte("T-7"), "T-8"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, url := t.Context(), pgtest.Database(t, "create sequence s; create table item (id "+c.key+")")
			db, err := upstream.New(url, []upstream.Table{{Name: "item"}}, nil)
			if err != nil {
				t.Fatal(err)
			}
			var schema *row.Schema
			_, applied := db.Installation.Apply(ctx, func(s *row.Schema) error { schema = s; return nil })
			marks, err := Open(filepath.Join(t.TempDir(), "ids"))
			if err := errors.Join(applied, err); err != nil {
				t.Fatal(err)
			}
			defer marks.Close()
			marks.line = Line{1, 1}
			insert := row.Op{Kind: row.Insert, Table: schema.Table("item").ID, Row: row.Row{}.Append(c.seen)}
			var next string
			err = upstream.WithConn(ctx, db, func(conn *pgx.Conn) error {
				err := marks.Note(schema, []row.Transaction{{Ops: []row.Op{insert}}})
				for _, line := range []Line{{2, 1}, {3, 1}} {
					_, moved := marks.MoveOn(ctx, conn, line)
					err = errors.Join(err, moved, marks.Sample(ctx, conn, line))
				}
				return errors.Join(err, conn.QueryRow(ctx, "insert into public.item default values returning id::text").Scan(&next))
			})
			if err != nil || next != c.next {
				t.Errorf("the next key is %s, not %s: %v", next, c.next, err)
			}
		})
	}
}
