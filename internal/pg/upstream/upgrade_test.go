package upstream

import "testing"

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
