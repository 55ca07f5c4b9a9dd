package upstream

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// The last release's tailers go on after an upgrade, and take turns with this release's under one epoch.

func TestTheLastReleaseCanStillRecordStandbys(t *testing.T) {
	t.Parallel()
	f := follow(t, pgtest.Database(t, simpleTable), tables("t"))
	f.exec(`with now as (select 'a' as name, true as slot, '1/1' as timeline, 1 as servers where false)
		insert into levada.standby select * from now except select * from levada.standby`)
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
