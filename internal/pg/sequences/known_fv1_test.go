//go:build knownbugs

package sequences

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/internal/row"
)

func TestAComputedKeyThatANodeHasSeenIsNotGivenAgain(t *testing.T) {
	const lost = 10001
	url := pgtest.Database(t, "create sequence s; create table item (id int8 primary key default 10000 + nextval('s'))")
	db, err := upstream.New(url, []upstream.Table{{Name: "item"}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	var schema *row.Schema
	_, applied := db.Installation.Apply(t.Context(), func(s *row.Schema) error { schema = s; return nil })
	marks, err := Open(filepath.Join(t.TempDir(), "ids"))
	if err := errors.Join(applied, err); err != nil {
		t.Fatal(err)
	}
	defer marks.Close()
	var next int64
	if err := upstream.WithConn(t.Context(), db, func(conn *pgx.Conn) error {
		insert := row.Op{Kind: row.Insert, Table: schema.Table("item").ID, Row: row.Row{}.Append(row.AppendInt(nil, lost))}
		seen := errors.Join(marks.Sample(t.Context(), conn, Line{1, 1}), marks.Note(schema, []row.Transaction{{Ops: []row.Op{insert}}}))
		_, moved := marks.MoveOn(t.Context(), conn, Line{2, 1})
		return errors.Join(seen, moved, conn.QueryRow(t.Context(), "insert into public.item default values returning id").Scan(&next))
	}); err != nil {
		t.Fatal(err)
	}
	if next == lost {
		t.Error("a lost key was given again")
	}
}
