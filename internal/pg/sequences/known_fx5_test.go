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

// The migration comes after the node's last sample. The restore takes it back, and it is then run again.
func TestASequenceIsNotMovedToAKeyThatALostMigrationComputed(t *testing.T) {
	const migrate = "alter table public.item alter id set default 20270000 + nextval('public.s')"
	ctx, url := t.Context(), pgtest.Database(t, "create sequence s; create table item (id int primary key default nextval('s'))")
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
	var next int64
	if err := upstream.WithConn(ctx, db, func(conn *pgx.Conn) error {
		lost := row.Op{Kind: row.Insert, Table: schema.Table("item").ID, Row: row.Row{}.Append(row.AppendInt(nil, 20270007))}
		seen := errors.Join(marks.Sample(ctx, conn, Line{1, 1}), marks.Note(schema, []row.Transaction{{Ops: []row.Op{lost}}}))
		_, moved := marks.MoveOn(ctx, conn, Line{2, 1})
		_, migrated := conn.Exec(ctx, migrate)
		return errors.Join(seen, moved, migrated, conn.QueryRow(ctx, "insert into public.item default values returning id").Scan(&next))
	}); err != nil {
		t.Fatal(err)
	}
	if next > 20270008 {
		t.Errorf("the sequence was moved to a computed key, so the next is %d", next)
	}
}
