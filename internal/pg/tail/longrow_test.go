package tail_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

// lostStream says whether a Tail failed because one end took the other for silent: the tailer, or Postgres, which hangs up.
func lostStream(err error) bool {
	causes := []error{pg.ErrSilent, os.ErrDeadlineExceeded, io.ErrUnexpectedEOF, syscall.ECONNRESET, syscall.EPIPE}
	return !errors.Is(err, pg.ErrEpochEnded) && slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// The commit is read once as text and once in binary, as two tailers might, and must be the same version for both.
// The test is not parallel: under the race detector, so long a row can pause the whole process for longer than Postgres
// waits for the other tests' tailers.
func TestARowThatIsTooLongCostsOnlyItsTable(t *testing.T) {
	ddl, long := "create table other (id int primary key); create table broad (id int primary key", "9"
	for i := range 3 {
		ddl += fmt.Sprintf(", t%d text, j%[1]d jsonb, b%[1]d bytea", i)
		long += ", x, to_jsonb(x), x::bytea"
	}
	f := harness.Follow(t, pgtest.Database(t, ddl+"); insert into broad values (1)"), harness.Tables("broad", "other"))
	f.Tail.Close()
	f.Exec("insert into broad select " + long + " from repeat('x', 29 << 20) x; insert into other values (1)")
	// On a busy machine such a row can cost a tailer its stream, after which it opens another.
	firstCommit := func(next func() (row.Transaction, error)) string {
		for {
			tx, err := next()
			if lostStream(err) && f.Ctx.Err() == nil {
				t.Log(err)
				f.Retail(tail.Options{})
			} else if f.Must(err); len(tx.Ops) > 0 {
				return fmt.Sprint(tx.Version, tx.Ops)
			}
		}
	}
	f.Source.MetText().Store(true)
	f.Retail(tail.Options{})
	asText := firstCommit(func() (row.Transaction, error) { return f.Tail.Next(f.Ctx) })
	f.Source.MetText().Store(false)
	f.Retail(tail.Options{})
	if firstCommit(f.Step) != asText {
		t.Fatal("the two tailers differ")
	}
	f.Await("the backfill has met the row", func() bool {
		f.CatchUp()
		obstacles, err := snapshot.Obstacles(f.Ctx, f.DB)
		f.Must(err)
		return len(obstacles) > 0
	})
	if f.Schema.Table("broad") != nil || f.Schema.Table("other") == nil {
		t.Fatalf("the schema is %s", f.Schema.Text())
	}
	f.Exec("delete from broad where id = 9")
	f.Verify()
	if len(f.Copy) != 2 {
		t.Fatalf("%d rows are served", len(f.Copy))
	}
}

// Printing a row of a gigabyte takes Postgres seconds. Here each value only claims to be long.
func TestABackfillPrintsARowThatIsTooLongOnlyOnce(t *testing.T) {
	t.Parallel()
	const width = 30
	ddl := "create sequence prints; create table broad (id int primary key"
	for i := range width {
		ddl += fmt.Sprintf(", c%d jsonb default '1'", i)
	}
	f := harness.Follow(t, pgtest.Database(t, ddl+"); insert into broad values (1)"), harness.Tables("broad"))
	epoch, broad := f.Tail.Epoch().ID, f.Schema.Table("broad")
	f.Tail.Close()
	f.Exec(`create or replace function levada.printed_bytes(value anyelement) returns bigint
		language plpgsql stable strict as $$ begin perform nextval('public.prints'); return 30 << 20; end $$`)
	obstacle := harness.Ask[*snapshot.Obstacle](f, "select obstacle from levada.fill_next($1, 1, 'broad', 'broad'::regclass, $2, '{id}', 1, $3, null)",
		epoch, cell.SelectList(broad), cell.OversizeSQL(broad))
	if prints := harness.Ask[int](f, "select last_value from prints"); obstacle == nil || obstacle.Column != "" || prints > width+1 {
		t.Errorf("after %d values were printed, the obstacle is %v", prints, obstacle)
	}
}
