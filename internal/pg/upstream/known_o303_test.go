//go:build knownbugs

package upstream

import "testing"

// The database's owner may not drop the schema levada or the publication, so its pg_restore replaces only the app's tables.
func TestAWholeDumpThatLeavesTheLedgerAloneIsNoticedAfterAStop(t *testing.T) {
	f := followOwnServer(t, false, restoreDDL, tables("item"))
	secret := ask[string](f, secretSQL)
	f.tail.Close()
	f.pgRestore(dumpHeader, "drop table item cascade", "create table item (id int primary key, n int)")
	f.retail(TailOptions{})
	f.heartbeat()
	f.await("it is served again, or the epoch has ended", func() bool {
		_, err := f.step()
		return err != nil || f.schema.Table("item") != nil && f.schema.Table("item").Birth > 0
	})
	if ask[string](f, secretSQL) == secret && !ask[bool](f, writesWaitSQL) {
		t.Error("the restore was taken for a migration")
	}
}
