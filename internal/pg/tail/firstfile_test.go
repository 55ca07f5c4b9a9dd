package tail_test

import (
	"encoding/json"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/pg/tail"
)

func itemReadBy(rule string) []pg.Table {
	list := harness.Tables("item")
	list[0].Rules = json.RawMessage(`{"read": ` + rule + `}`)
	return list
}

func TestAFirstEpochKeepsTheRulesThatAreStoredWhileItBegins(t *testing.T) {
	t.Parallel()
	f := harness.New(t, pgtest.Database(t, harness.SealedDDL), itemReadBy("true"))
	_, err := f.Installation.Install(f.Ctx)
	f.Must(err)
	applying, err := pgtest.Connect(t, f.URL).Begin(f.Ctx)
	f.Must(err)
	_, err = install.StoreTables(f.Ctx, applying.Conn(), harness.New(t, f.URL, itemReadBy("false")).DB.Wanted, install.Unattended(false), install.Reassign{})
	f.Must(err)

	minted := make(chan error, 1)
	go func() {
		tail, err := f.Source.Tail(f.Ctx, tail.Options{})
		if err == nil {
			tail.Close()
		}
		minted <- err
	}()
	f.AwaitSQL("exists (select from pg_stat_activity where datname = current_database() and wait_event_type = 'Lock')")
	f.Must(applying.Commit(f.Ctx))
	f.Must(<-minted)
	if harness.Ask[bool](f, "select (note->'wanted'->'rules'->'read')::bool from levada.synced where name = 'item'") {
		t.Error("the tailer has put the rules of its own file back")
	}
}

func TestATailerStoresNoRulesOfItsOwnAfterARestore(t *testing.T) {
	t.Parallel()
	f := harness.New(t, pgtest.Database(t, harness.SealedDDL), itemReadBy("true"))
	conn, err := epochs.LockSlot(f.Ctx, f.DB)
	f.Must(err)
	defer pg.UnlockAll(conn)
	f.Must(f.Installation.RunInstall(f.Ctx, conn, true))
	err = tail.ClaimEpoch(f.Ctx, f.DB, conn)
	f.WantError(err, seal.ErrBroken)
	if harness.Ask[bool](f, "select exists (table levada.synced)") {
		t.Error("the tailer has stored the rules of its own file")
	}
}
