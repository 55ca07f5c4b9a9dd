package systemtest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func TestATriggerReadsOnlyTheNewPartition(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, harness.Partitioned, harness.PartitionedColumns)
	for _, ddl := range []string{
		"create table t3 partition of t for values in (3)",
		"create table t4 (like t); alter table t attach partition t4 for values in (4)",
	} {
		if calls := f.CallsFor(ddl, "levada.cells"); calls != 1 {
			t.Errorf("%s: the trigger read %d partitions", ddl, calls)
		}
		if harness.Ask[bool](f, "select exists (select from levada.restamped() where name = 't')") {
			t.Errorf("%s: a tailer would read them all", ddl)
		}
	}
}

// A note has all of its table's partitions, and every table's commits wait while a tailer reads it.
func TestATransactionWritesOneNoteForAllItsNewPartitions(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, harness.Partitioned, harness.PartitionedColumns)
	const notes = "select (note->>'number')::int from levada.synced where name = 't'"
	before := harness.Ask[int](f, notes)
	var migration []string
	for i := 10; i < 30; i += 2 {
		migration = append(migration, fmt.Sprintf(`create table t%d partition of t for values in (%[1]d);
			create table t%d (like t); alter table t attach partition t%[2]d for values in (%[2]d)`, i, i+1))
	}
	f.Tail.Close() // so that no look adds a note of its own
	f.GoOn(f.Open(strings.Join(migration, ";")), "commit")
	if written := harness.Ask[int](f, notes) - before; written != 1 {
		t.Errorf("20 new partitions took %d notes", written)
	}
	f.Retail(tail.Options{})
	f.Verify()
}

func TestALookReadsOnlyTheNewPartition(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, false, harness.Partitioned, harness.PartitionedColumns)
	if calls := f.CallsToNoteANewPartition("levada.cells"); calls != 1 {
		t.Errorf("for one new partition, the look read %d", calls)
	}
	if harness.Ask[bool](f, "select bool_or(note->'shape' <> levada.table_shape(note->'wanted')) from levada.synced") {
		t.Error("the note is not as the catalog")
	}
	if harness.Ask[bool](f, "select exists (select from levada.restamped() where name = 't')") {
		t.Error("the next look would read them all")
	}
}

func TestANewPartitionMayBeUsedBeforeItsTransactionHasNotedIt(t *testing.T) {
	t.Parallel()
	const ddl = twoPartitions + "; alter table m add v text, add twice int generated always as (2 * id) stored"
	for name, start := range map[string]func(*testing.T) *harness.Fixture{
		"triggers": func(t *testing.T) *harness.Fixture { return harness.FollowOwnServer(t, true, ddl, harness.Tables("m")) },
		"both": func(t *testing.T) *harness.Fixture {
			return harness.Follow(t, harness.OnPostgres(t, "17", ddl), harness.Tables("m"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t)
			for i, migration := range []string{
				"ADD1; FILL1; ADD2; FILL2",
				"set constraints all immediate; ADD1; FILL1; ADD2; FILL2",
				"set local session_replication_role = replica; ADD1; FILL1",
				"set transaction isolation level serializable; ADD1; FILL1",
				"ADD1; savepoint s; ADD2; FILL2; set constraints all immediate; rollback to s; FILL1",
				"ADD1; FILL1; ADD2; FILL2; drop table LEAF1",
				"ADD1; FILL1; truncate LEAF1",
				"ADD1; FILL1; alter table m detach partition LEAF1",
				"ADD1; FILL1; alter table m add n int default 7; ADD2; FILL2",
				"ADD1; FILL1; create index on LEAF1 (v); ADD2; FILL2",
				"create table LEAF1 (like m including all); ADD2; alter table m attach partition LEAF1 BOUND1; FILL1; FILL2",
			} {
				sql := migration
				for n := 1; n <= 2; n++ {
					for word, text := range map[string]string{
						"ADD": "create table m%d partition of m for values in (%[1]d)", "FILL": "insert into m values (5, %d)",
						"LEAF": "m%d", "BOUND": "for values in (%d)",
					} {
						sql = strings.ReplaceAll(sql, fmt.Sprint(word, n), fmt.Sprintf(text, 10+2*i+n))
					}
				}
				f.WantUndisturbed("m", migration, func() {
					f.Tail.Close()
					f.GoOn(f.Open(sql), "commit")
					if harness.Ask[bool](f, `select note->'shape' <> levada.table_shape(note->'wanted') or exists (select from levada.touched)
						or levada.depended_on(note->'shape') <> array(select relation from levada.watched where name = 'm' order by 1)
						from levada.synced where name = 'm'`) {
						t.Errorf("%s: the note is behind", migration)
					}
					f.Retail(tail.Options{})
				})
				f.WantSameKeys("m")
			}
		})
	}
}

func TestANewPartitionCoversUpNoMigrationThatHadEventTriggersOff(t *testing.T) {
	t.Parallel()
	f := harness.Follow(t, harness.OnPostgres(t, "17", twoPartitions+"; alter table m add n int default 1"), harness.Tables("m"))
	const hidden = "set local event_triggers = off; alter table m alter n type int using n + 1; set local event_triggers = on;"
	const add = "create table m%d partition of m for values in (%[1]d);"
	for i, migration := range []string{hidden + add, add + hidden, "begin;" + hidden + "commit;" + add} {
		f.Tail.Confirm(f.Version)
		f.Tail.Close()
		f.Exec(fmt.Sprintf(migration, 3+i))
		f.WantHidden("m", "n")
		f.Verify()
	}
}
