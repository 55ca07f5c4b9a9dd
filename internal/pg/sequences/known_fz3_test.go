//go:build knownbugs

package sequences

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/internal/row"
)

// A tailer that starts updates the cuts.
func TestANodeThatWaitsForASequenceHoldsNoCut(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	url := pgtest.Database(t, "create table item (id serial primary key)")
	db, err := upstream.New(url, []upstream.Table{{Name: "item"}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	_, applied := db.Installation.Apply(ctx, func(*row.Schema) error { return nil })
	job, err := pgx.Connect(ctx, url)
	if err := errors.Join(applied, err); err != nil {
		t.Fatal(err)
	}
	defer job.Close(ctx)
	if _, err := job.Exec(ctx, "select levada.add_cut(null); commit; begin; alter sequence item_id_seq cache 1"); err != nil {
		t.Fatal(err)
	}
	id, moved := column{"item", "id"}, make(chan error, 1)
	marks := &Marks{line: Line{1, 1}, marks: map[column]mark{id: {column: id, Highest: 7}}}
	go func() {
		moved <- upstream.WithConn(ctx, db, func(conn *pgx.Conn) error {
			_, err := marks.MoveOn(ctx, conn, Line{2, 1})
			return err
		})
	}()
	const waitsSQL = "select exists (select from pg_locks where not granted and relation = 'item_id_seq'::regclass)"
	for waits := false; !waits && len(moved) == 0; time.Sleep(10 * time.Millisecond) {
		if err := job.QueryRow(ctx, waitsSQL).Scan(&waits); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := job.Exec(ctx, "select from levada.cut for no key update nowait; rollback"); err != nil {
		t.Fatalf("a tailer would wait for the node: %v", err)
	}
	if err := <-moved; err != nil {
		t.Error(err)
	}
}
