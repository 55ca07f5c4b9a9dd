package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// The last release's tailers go on after an upgrade, and take turns with this release's under one epoch.

func TestAnUpgradeAwaitsWhatTheLastReleaseRecordedAndLetsItRecordOn(t *testing.T) {
	t.Parallel()
	f, _ := followServer(t, localpg.Options{})
	f.tail.Close()
	f.exec("select pg_create_physical_replication_slot('archive', true)", `drop table levada.replica, levada.replica_word;
		create table levada.standby as select 'a' as name, false as slot, system_id || '/' || timeline as timeline, 2 as servers
			from levada.epoch;
		create table levada.physical_slot as select 'archive' as name;
		update levada.meta set version = 26`)
	f.install()
	f.wantHeldBack("run levada standbys --forget name:a;")
	if servers := ask[int](f, "select servers from levada.replica where not slot"); servers != 2 {
		t.Errorf("%d servers are awaited", servers)
	}
	f.exec(`with now as (select 'a' as name, true as slot, '1/1' as timeline, 1 as servers where false)
		insert into levada.standby select * from now except select * from levada.standby`, "table levada.physical_slot")
}

// The last release does not know when a configuration was applied, so the states that it stores lack that.
func TestAStateThatTheLastReleaseHasStoredCanBeCopied(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.tail.Close()
	f.exec(`update levada.revision set state = regexp_replace(state, '"(AppliedAt|Stored)":', '"Unknown":', 'g')`)
	stored, err := parseState([]byte(ask[string](f, "select state from levada.revision order by version desc limit 1")))
	f.must(err)
	f.must(stored.check(f.ctx, pgtest.Connect(t, f.url)))
}

// The last release's schemas lack row.Schema.Stored, and every tailer must give a commit the same schema number.
func TestTheStoredConfigurationAloneMakesNoNewSchema(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	draft := f.tail.state.Load().draft()
	draft.Entries["levada.ledger"].Note.AppliedAt++
	changed, err := draft.seal()
	if f.must(err); changed {
		t.Error("there is a new schema")
	}
}
