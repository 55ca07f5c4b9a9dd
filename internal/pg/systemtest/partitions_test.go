package systemtest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/row"
)

const twoPartitions = `create table m (id int, part int, primary key (id, part)) partition by list (part);
	create table a partition of m for values in (1); create table b partition of m for values in (2);
	insert into m values (1, 1), (1, 2)`

func TestAMigrationMayFollowATruncationThatIsNotYetNoted(t *testing.T) {
	harness.EachMode(t, func(t *testing.T, triggered bool) {
		f := harness.FollowOwnServer(t, triggered, twoPartitions, harness.Tables("m"))
		f.Tail.Close()
		f.Exec("truncate a", "insert into m values (2, 1)", "alter table m add v int")
		f.Retail(tail.Options{})
		f.Verify()
		f.WantSameKeys("m")
	})
}

func TestAPartitionThatGoesIsPrunedAndHidesNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		kind, by, first, second, values string
		backfilled                      bool
	}{
		"numbers":  {"int", "range", "from (minvalue) to (-1)", "from (-1) to (5)", "(-9), (-2), (-1), (4), (5)", false},
		"decimals": {"numeric", "range", "from (0.5) to (1.50)", "from (1.5) to (maxvalue)", "(0.5), (1.49), (1.500), ('NaN'), (0)", false},
		"times": {"timestamptz", "range", "from ('0044-03-15 BC') to ('2026-01-01 00:00+02')", "from ('2026-01-01 00:00+02') to ('infinity')",
			"('2025-12-31 21:59:59.999999Z'), ('2025-12-31 22:00Z'), ('infinity'), ('-infinity')", false},
		"days":           {"date", "range", "from ('2026-01-01') to ('2026-01-02')", "from ('2026-01-02') to ('2026-02-01')", "('2026-01-01'), ('2026-01-02'), ('2027-01-01')", false},
		"labels":         {"text", "list", `in ('it''s, (a)', '', 'NULL', null, 'a\b')`, "in ('É')", `('it''s, (a)'), (''), ('NULL'), ('a\b'), ('É'), ('é')`, false},
		"ranges of text": {"text", "range", "from ('a') to ('C')", "from ('C') to ('x')", "('B'), ('b'), ('d'), ('z')", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fill := fmt.Sprintf("insert into m select id, k::%s from generate_series(1, 4) id, (values %s) v(k) on conflict do nothing", c.kind, c.values)
			f := harness.Follow(t, pgtest.Database(t, fmt.Sprintf(`create table m (id int, k %s, primary key (id, k)) partition by %s (k);
				create table a partition of m for values %s; create table b partition of m for values %s partition by list (id);
				create table b1 partition of b for values in (1, 2); create table b2 partition of b for values in (3, 4);
				create table rest partition of m default;`, c.kind, c.by, c.first, c.second)+fill), harness.Tables("m"))
			for _, ddl := range []string{
				"truncate a; " + fill, "truncate b1", "alter table m rename k to j; alter table m detach partition a; " + fill,
				"drop table b2", "drop table b; " + fill,
			} {
				birth, prunes := f.Schema.Table("m").Birth, 0
				f.Exec(ddl)
				for _, op := range f.CatchUp() {
					if op.Kind == row.Prune {
						prunes++
					}
				}
				// Where a session can avoid the triggers, a new file with new rows may also have been loaded while it was unlogged.
				backfilled := c.backfilled || strings.HasPrefix(ddl, "truncate a;") &&
					harness.Ask[bool](f, "select levada.avoidable() and reltoastrelid = 0 from pg_class where relname = 'a'")
				if f.Verify(); (f.Schema.Table("m").Birth != birth) != backfilled || (prunes == 0) != backfilled {
					t.Fatalf("after %q, there were %d prunes, and the table's birth went from %d to %d", ddl, prunes, birth, f.Schema.Table("m").Birth)
				}
				// The next step may refill the partition, which counts as a reload until its new file has been noted.
				f.Await("each partition's file is noted", func() bool {
					f.CatchUp()
					return harness.Ask[bool](f, `select bool_and((leaf->>'file')::oid = pg_relation_filenode((leaf->>'oid')::oid))
						from levada.synced, jsonb_array_elements(note->'shape'->'leaves') leaf where name = 'm'`)
				})
			}
		})
	}
}
