package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
)

// Of two standbys, the one that is promoted was away while the write was made.
func TestPromotingTheStandbyThatIsBehindLosesNoSavedWrite(t *testing.T) {
	primary := pgtest.Server(t, localpg.Options{})
	pgtest.Exec(t, primary.URL("postgres"), bank.ddl)
	pgtest.Standby(t, primary, "ahead", localpg.Options{})
	behind := pgtest.Standby(t, primary, "behind", localpg.Options{})
	w := start(t, app{config: bank.config}, devcluster.Options{Upstream: eitherOf(behind, primary)})
	u := w.connect(1, client.Options{})
	w.until("both standbys are known", func() bool { return w.value("SELECT count(*) FROM levada.replica WHERE servers > 0") == "2" })
	u.save(client.Insert("note", note(1001, 1, "first")))

	behind.Kill()
	write := u.write(client.Insert("note", note(1002, 1, "second")))
	w.until("the write is saved or held", func() bool { return u.Snapshot().Pending == 0 || w.stat("behind_ms") > 3000 })
	primary.Kill()
	w.must(behind.Restart(w.ctx()))
	w.must(behind.Promote(w.ctx()))
	w.db.Reset()
	w.must(write.Wait(w.ctx()))
	if w.value("SELECT count(*) FROM note WHERE id = 1002") != "1" {
		t.Error("a write that was reported saved is not on the new primary")
	}
}
