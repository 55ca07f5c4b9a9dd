package systemtest

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/harness"
)

const positions = `create table step (pos int not null, title varchar(9) not null default '', constraint step_key unique (pos, title));
	insert into step select generate_series(1, 5)`

func TestAKeyThatWasNotUniqueBetweenTwoLooksHasItsTableBackfilled(t *testing.T) {
	harness.EachWayOfNoting(t, positions, harness.Tables("step"), func(f *harness.Fixture) {
		const without = "alter table step drop constraint step_key; %s; alter table step add constraint step_key unique (pos, title)"
		wrappings := []string{"%s"}
		if f.Tail.Status().Epoch.Triggered && f.Tail.Status().Epoch.Polled {
			wrappings = []string{"set local event_triggers = off; %s",
				"set local event_triggers = off; %s; set local event_triggers = on; create index on step (title)"}
		}
		for _, wrapping := range wrappings {
			for _, migration := range []string{
				fmt.Sprintf(without, "update step set pos = pos + 1"),
				fmt.Sprintf(without, "insert into step table step; delete from step where ctid not in (select min(ctid) from step group by pos)"),
				`alter table step alter title drop not null; insert into step values (0, null), (0, null);
					delete from step where ctid = (select min(ctid) from step where pos = 0);
					update step set title = '', pos = (select max(pos) + 1 from step) where pos = 0; alter table step alter title set not null`,
			} {
				f.Exec(fmt.Sprintf(wrapping, migration))
				f.Verify()
			}
		}
	})
}

func TestAKeyThatStaysUniqueUnderANewIndexHidesNothing(t *testing.T) {
	harness.EachWayOfNoting(t, positions, harness.Tables("step"), func(f *harness.Fixture) {
		for _, upkeep := range []string{"reindex table step", "reindex table concurrently step", "alter table step alter title type varchar(20)"} {
			f.WantUndisturbed("step", upkeep, func() { f.Exec(upkeep) })
		}
	})
}

func TestATableThatHasLeftItsNameMayLoseItsKey(t *testing.T) {
	t.Parallel()
	const ddl = `create table c (id int primary key); create table d (id int not null); create unique index d_key on d (id);
		alter table d replica identity using index d_key; insert into c values (1); insert into d values (1);` + twoPartitions
	f := harness.Follow(t, pgtest.Database(t, ddl), harness.Tables("c", "d", "m"))
	for table, loss := range map[string]string{
		"c": "alter table old drop constraint c_pkey", "d": "drop index d_key", "m": "alter table old drop constraint m_pkey",
	} {
		f.Exec(fmt.Sprintf(`alter table %s rename to old; %s; update old set id = id + 1;
			create table %[1]s (id int primary key); insert into %[1]s select distinct id from old; drop table old`, table, loss))
		f.Verify()
	}
	f.WantSameEpoch()
}
