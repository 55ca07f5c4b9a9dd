//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/internal/dev/devcluster"
	"github.com/levada-sync/levada/internal/dev/localpg"
)

func TestARestoreChangesNoDecisionToKeepOrWithdrawAQuery(t *testing.T) {
	bin := postgresWithPgDump(t)
	w := start(t, declaringNotes(bank, teamNotes), devcluster.Options{Postgres: localpg.Options{Bin: bin}})
	run := w.mustRunPrograms(bin)
	run(dumpWith)
	w.release(declaringNotes(bank, teamAccounts), "--withdraw", "notes").want(0)
	w.release(declaringNotes(bank, myTally), "--keep-until", "2099-01-01").want(0)
	w.pause()
	run(inPlace)
	w.resume()
	w.settled()

	u := w.connect(1, client.Options{})
	u.agree(u.open(myTally, nil), "TABLE tally")
	if _, err := u.open(teamNotes, u.team()).Complete(w.ctx()); err == nil {
		t.Error("a withdrawn query is served again")
	}
	if _, err := u.open(teamAccounts, u.team()).Complete(w.ctx()); err != nil {
		t.Errorf("a kept query is refused: %v", err)
	}
}
