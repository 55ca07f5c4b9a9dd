package upstream

import (
	"encoding/json"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg/seal"
)

func itemReadBy(rule string) []Table {
	list := tables("item")
	list[0].Rules = json.RawMessage(`{"read": ` + rule + `}`)
	return list
}

func TestAFirstEpochKeepsTheRulesThatAreStoredWhileItBegins(t *testing.T) {
	t.Parallel()
	f := newFixture(t, pgtest.Database(t, sealedDDL), itemReadBy("true"))
	_, err := f.db.Installation.Install(f.ctx)
	f.must(err)
	applying, err := pgtest.Connect(t, f.url).Begin(f.ctx)
	f.must(err)
	_, err = storeTables(f.ctx, applying.Conn(), newFixture(t, f.url, itemReadBy("false")).db.Wanted.sources)
	f.must(err)

	minted := make(chan error, 1)
	go func() {
		tail, err := f.db.Tail(f.ctx, TailOptions{})
		if err == nil {
			tail.Close()
		}
		minted <- err
	}()
	f.awaitSQL("exists (select from pg_stat_activity where datname = current_database() and wait_event_type = 'Lock')")
	f.must(applying.Commit(f.ctx))
	f.must(<-minted)
	if ask[bool](f, "select (note->'wanted'->'rules'->'read')::bool from levada.synced where name = 'item'") {
		t.Error("the tailer has put the rules of its own file back")
	}
}

func TestATailerStoresNoRulesOfItsOwnAfterARestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, pgtest.Database(t, sealedDDL), itemReadBy("true"))
	conn, err := f.db.connector.lockSlot(f.ctx)
	f.must(err)
	defer unlockAll(conn)
	f.must(f.db.Installation.runInstall(f.ctx, conn, resuming))
	_, err = (&slotClaim{db: f.db, conn: conn}).epoch(f.ctx)
	f.wantError(err, seal.ErrBroken)
	if ask[bool](f, "select exists (table levada.synced)") {
		t.Error("the tailer has stored the rules of its own file")
	}
}
