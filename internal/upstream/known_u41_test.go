//go:build knownbugs

package upstream

import "testing"

func TestAMigrationWithEventTriggersOffHidesItsColumnAtOnce(t *testing.T) {
	f := follow(t, onPostgres(t, "17", migrated), tables("m"))
	f.tail.Close()
	f.exec("set event_triggers = off; alter table m alter n type int using n + 1")
	f.wantHidden("m", "n")
}
