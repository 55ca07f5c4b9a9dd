package upstream

import (
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// The mutator stays open throughout, so an upgrade that waited for it would fail, and one that held levada.meta meanwhile
// would deadlock with its write of a generated column.
func TestAnUpgradeWaitsForNoMutator(t *testing.T) {
	t.Parallel()
	f := followOwnServer(t, true, `create table t (id int primary key, n int, twice int generated always as (2 * n) stored);
		insert into t values (1, 1)`, tables("t"))
	f.tail.Close()
	f.exec("update levada.meta set version = version - 1")
	mutator := f.open("select from levada.meta; insert into levada.ledger (client, last) values ('c', 1); update t set n = 2")
	_, err := f.db.Install(f.ctx)
	f.must(err)
	f.goOn(mutator, "update t set n = 3; commit")
	if ask[int](f, "select version from levada.meta") != installVersion {
		t.Error("there was no upgrade")
	}
}

func TestAnUpgradeFromAnEarlyBuildWaitsUntilThatHasStopped(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.exec(fmt.Sprint("update levada.meta set version = ", firstRollingVersion-1))
	f.catchUp()
	_, err := f.db.Install(f.ctx)
	f.wantError(err, errEarlyBuildRuns)
	f.tail.Close()
	f.awaitSQL("not exists (select from pg_replication_slots where active and database = current_database())")
	f.install()
	if ask[int](f, "select version from levada.meta") != installVersion {
		t.Error("there was no upgrade")
	}
}

// In a rolling upgrade the tailers of two releases take turns, and must give a commit the same schema number.
func TestTheStoredConfigurationAloneMakesNoNewSchema(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	draft := f.tail.state.Load().draft()
	draft.edit("levada.ledger").Note.AppliedAt++
	changed, err := draft.seal()
	if f.must(err); changed {
		t.Error("there is a new schema")
	}
}
