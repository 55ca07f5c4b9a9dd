package upstream

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/localpg/pgtest"
)

// The commit is read once in binary and once as text, as two tailers might, and must be the same version for both.
func TestARowThatIsTooLongCostsOnlyItsTable(t *testing.T) {
	t.Parallel()
	ddl, long := "create table other (id int primary key); create table broad (id int primary key", "9"
	for i := range 3 {
		ddl += fmt.Sprintf(", t%d text, j%[1]d jsonb, b%[1]d bytea", i)
		long += ", x, to_jsonb(x), x::bytea"
	}
	f := follow(t, pgtest.Database(t, ddl+"); insert into broad values (1)"), tables("broad", "other"))
	f.tail.Close()
	f.exec("insert into broad select " + long + " from repeat('x', 29 << 20) x; insert into other values (1)")
	var versions []string
	for _, text := range []bool{false, true} {
		f.db.metText.Store(text)
		f.retail(TailOptions{})
		for len(versions) == 0 || text && len(versions) == 1 {
			tx, err := f.tail.Next(f.ctx)
			f.must(err)
			if len(tx.Ops) > 0 {
				versions = append(versions, fmt.Sprint(tx.Version, tx.Ops))
			}
		}
	}
	if versions[0] != versions[1] {
		t.Fatal("the two tailers differ")
	}
	f.db.metText.Store(false)
	f.retail(TailOptions{})
	f.await("the backfill has met the row", func() bool {
		f.catchUp()
		obstacles, err := f.db.Obstacles(f.ctx)
		f.must(err)
		return len(obstacles) > 0
	})
	if f.schema.Table("broad") != nil || f.schema.Table("other") == nil {
		t.Fatalf("the schema is %s", f.schema.Text())
	}
	f.exec("delete from broad where id = 9")
	f.verify()
	if len(f.copy) != 2 {
		t.Fatalf("%d rows are served", len(f.copy))
	}
}
