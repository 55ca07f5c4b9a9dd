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

// The sequence has come to 7 and been sampled. Each case then changes it and samples again, before a restore sets it back.
func TestASequenceIsMovedToTheLastSampleOfAComputedKey(t *testing.T) {
	const another = `create sequence other; alter table item alter id set default 10000 + nextval('other');
		drop sequence s; alter sequence other rename to s`
	for name, c := range map[string]struct {
		change    string
		otherLine bool
		next      int64
	}{
		"as it rises":                   {change: "select setval('s', 9)", next: 10010},
		"after the app has set it back": {change: "select setval('s', 2)", next: 10003},
		"but not of a dump's sequence":  {change: another, next: 10008},
		"nor of restored files":         {change: "select setval('s', 2)", otherLine: true, next: 10008},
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
			url := pgtest.Database(t, "create sequence s; create table item (id int8 primary key default 10000 + nextval('s'))")
			db, err := upstream.New(url, []upstream.Table{{Name: "item"}}, nil)
			must(err)
			var schema *row.Schema
			_, err = db.Installation.Apply(ctx, func(s *row.Schema) error { schema = s; return nil })
			must(err)
			killed, err := Open(path)
			must(err)
			defer killed.Close()

			var next int64
			must(upstream.WithConn(ctx, db, func(conn *pgx.Conn) error {
				var line Line
				must(conn.QueryRow(ctx, "select "+upstream.HistorySQL+", "+upstream.LedgerSQL).Scan(&line.History, &line.Ledger))
				must(killed.Sample(ctx, conn, line))
				pgtest.Exec(t, url, "select setval('s', 7)")
				insert := row.Op{Kind: row.Insert, Table: schema.Table("item").ID, Row: row.Row{}.Append(row.AppendInt(nil, 10007))}
				if must(killed.Note(schema, []row.Transaction{{Ops: []row.Op{insert}}})); len(killed.Computing()) == 0 {
					t.Error("no sample is due")
				}
				must(killed.SampleComputed(ctx, conn, line))

				if pgtest.Exec(t, url, c.change); c.otherLine {
					line.History++
				}
				if err := killed.SampleComputed(ctx, conn, line); !c.otherLine || !errors.Is(err, errOtherLine) {
					must(err)
				}

				pgtest.Exec(t, url, "alter sequence s restart")
				marks, err := Open(path)
				must(err)
				_, err = marks.MoveOn(ctx, conn, Line{2, 1})
				return errors.Join(err, conn.QueryRow(ctx, "insert into public.item default values returning id").Scan(&next))
			}))
			if next != c.next {
				t.Errorf("the next key is %d, not %d", next, c.next)
			}
		})
	}
}
