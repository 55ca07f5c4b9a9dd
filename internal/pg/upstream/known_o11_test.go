//go:build knownbugs

package upstream

import "testing"

// Nothing of Levada's runs in the session, so nothing sees that it has a dump's settings.
func TestARestoreInPlaceByPsqlIsNoticedWithoutTheEventTrigger(t *testing.T) {
	f := followOwnServer(t, false, restoreDDL, tables("item"))
	f.must(f.restoreItem("psql", dumpHeader, "drop table item cascade").Close(f.ctx))
	f.heartbeat()
	f.await("it is served again, or the epoch has ended", func() bool {
		_, err := f.step()
		return err != nil || f.schema.Table("item") != nil && f.schema.Table("item").Birth > 0
	})
	if !ask[bool](f, writesWaitSQL) {
		t.Error("the restore was taken for a migration")
	}
}
