package install_test

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/pg/harness"
)

// The last release's tailers go on after an upgrade, and take turns with this release's under one epoch.

func TestAnUpgradeAwaitsWhatTheLastReleaseRecordedAndLetsItRecordOn(t *testing.T) {
	t.Parallel()
	f, _ := harness.FollowServer(t, localpg.Options{})
	f.Tail.Close()
	f.Exec("select pg_create_physical_replication_slot('archive', true)", `drop table levada.replica, levada.replica_word;
		create table levada.standby as select 'a' as name, false as slot, system_id || '/' || timeline as timeline, 2 as servers
			from levada.epoch;
		create table levada.physical_slot as select 'archive' as name;
		update levada.meta set version = 26`)
	f.Install()
	f.WantHeldBack("run levada standbys --forget name:a;")
	if servers := harness.Ask[int](f, "select servers from levada.replica where not slot"); servers != 2 {
		t.Errorf("%d servers are awaited", servers)
	}
	f.Exec(`with now as (select 'a' as name, true as slot, '1/1' as timeline, 1 as servers where false)
		insert into levada.standby select * from now except select * from levada.standby`, "table levada.physical_slot")
}
