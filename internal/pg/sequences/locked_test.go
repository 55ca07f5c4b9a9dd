package sequences

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/upstream"
	"github.com/levada-sync/levada/internal/row"
)

// Both sequences have come to 40, and a tailer has recorded 30 for the locked one. A restore then sets them back.
func TestALockedSequenceIsSampledLaterAndVouchesForNothingUntilThen(t *testing.T) {
	for name, c := range map[string]struct {
		otherLine bool
		unsure    []string
		after     string
	}{
		"it is sampled in time":   {after: `{"free id": 40, "item id": 50} 51 41`},
		"the restore comes first": {otherLine: true, unsure: []string{"public.item_id_seq"}, after: `{"free id": 40} 31 41`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			ctx, path := t.Context(), filepath.Join(t.TempDir(), "ids")
			url := pgtest.Database(t, "create table item (id serial primary key); create table free (id serial primary key)")
			db, err := upstream.New(url, []upstream.Table{{Name: "item"}, {Name: "free"}}, nil)
			must(err)
			_, err = db.Installation.Apply(ctx, func(*row.Schema) error { return nil })
			must(err)
			pgtest.Exec(t, url, `select setval('item_id_seq', 40), setval('free_id_seq', 40), levada.add_cut(null);
				insert into levada.reached values ('item', 'id', 'item'::regclass, 1, 30, 30)`)
			job := pgtest.Connect(t, url)
			_, err = job.Exec(ctx, "begin; alter sequence item_id_seq as bigint; select setval('item_id_seq', 50)")
			must(err)
			killed, err := Open(path)
			must(err)
			defer killed.Close()

			must(upstream.WithConn(ctx, db, func(conn *pgx.Conn) error {
				var line Line
				must(conn.QueryRow(ctx, "select "+upstream.HistorySQL+", "+upstream.LedgerSQL).Scan(&line.History, &line.Ledger))
				must(killed.Sample(ctx, conn, line))
				if locked, err := killed.SampleLocked(ctx, conn, line); !locked || err != nil {
					t.Errorf("a sample beside the job found a lock: %v, %v", locked, err)
				}
				_, err := job.Exec(ctx, "commit")
				if must(err); c.otherLine {
					line.History++
				}
				if locked, err := killed.SampleLocked(ctx, conn, line); locked != c.otherLine || errors.Is(err, errOtherLine) != c.otherLine {
					t.Errorf("a sample after the job found a lock: %v, %v", locked, err)
				}
				return nil
			}))

			pgtest.Exec(t, url, "alter sequence item_id_seq restart; alter sequence free_id_seq restart")
			marks, err := Open(path)
			must(err)
			if unsure := marks.Unsampled(); !slices.Equal(unsure, c.unsure) {
				t.Errorf("the marks are unsure of %v", unsure)
			}
			must(upstream.WithConn(ctx, db, func(conn *pgx.Conn) error { _, err := marks.MoveOn(ctx, conn, Line{2, 1}); return err }))
			var after string
			must(job.QueryRow(ctx, `select concat_ws(' ', given, nextval('item_id_seq'), nextval('free_id_seq'))
				from levada.cut where history is null order by at desc limit 1`).Scan(&after))
			if after != c.after {
				t.Errorf("the ids that were given, and the next, are %s", after)
			}
		})
	}
}
